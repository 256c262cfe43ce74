//! One auction's result, as one bidder is shown it.

use bulkhead_primitives::{AuctionId, Digest, Outcome, Party, merkle};
use serde::{Deserialize, Serialize};

/// The fields are those of `AuctionResult`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultView {
    pub auction: AuctionId,
    pub parameters: Vec<u64>,
    /// Without the openings, and with only some of the private outputs if there is a `stretch`.
    pub outcome: Outcome,
    pub blamed: Vec<Party>,
    pub openings: Option<Digest>,
    pub stretch: Option<Box<Stretch>>,
}

/// Where the private outputs that are shown lie among all. They are next to one another.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stretch {
    pub first: u32,
    pub proof: merkle::Proof,
}
