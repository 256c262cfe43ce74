//! Changing who the operators are, and which keys they have.

use bulkhead_primitives::{OperatorId, PublicKey};
use serde::{Deserialize, Serialize};

/// What a motion can change about an operator.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum RosterChange {
    /// Gives an operator its first root key, or one in the place of a lost one.
    Root {
        operator: OperatorId,
        /// So a motion that lies in wait cannot undo a later one.
        replaces: Option<PublicKey>,
        root: PublicKey,
    },
}
