//! Evidence that a sheet was made in time.

use bulkhead_primitives::{OperatorId, Signature, merkle};
use serde::{Deserialize, Serialize};

/// One operator's sighting of one sheet.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SheetSighting {
    pub signer: OperatorId,
    pub signature: Signature,
    /// The sheet's, in its group.
    pub index: u32,
    pub proof: merkle::Proof,
}
