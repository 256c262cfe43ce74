//! A poster's own bids, sent with a posting: rules D7 and D8 of `docs/protocol/inputs.md`.

use bulkhead_primitives::Digest;
use serde::{Deserialize, Serialize};

/// A bid for slot 0 of one input, in the auction that one of the party's own postings becomes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Terms {
    pub posting: PostingId,
    pub input: u8,
}

/// Names one version of one of a party's postings for a round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PostingId {
    pub reference: u64,
    pub version: u64,
    /// A poster that has lost its disk might use a version again, for another load.
    pub parameters: Digest,
}
