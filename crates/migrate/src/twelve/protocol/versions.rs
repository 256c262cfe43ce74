//! How a bidder's process gets versions above all that its party has used: rules V1 to V6 of
//! `docs/protocol/inputs.md`.

use crate::twelve::protocol::draws::Draw;
use bulkhead_primitives::Signature;
use serde::{Deserialize, Serialize};

/// Random bytes with which all of one process's nonces begin.
pub type Mark = [u8; 8];

/// The versions that a quorum has granted to one process.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct VersionRange {
    /// The version after which the `RANGE` begins.
    pub floor: u64,
    pub mark: Mark,
    /// The index of the shard that has granted it. No other knows of its rivals.
    pub shard: u16,
}

/// A range of versions in the party's intake shard of every window. The party signs it, so that no operator can
/// make one up and use up the party's versions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    pub number: u64,
    /// Tells the process that asks from an earlier one that asked for the same number.
    pub nonce: [u8; 16],
    pub draw: Option<Draw>,
    pub signature: Signature,
}
