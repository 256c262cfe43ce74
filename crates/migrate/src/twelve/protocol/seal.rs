//! Seals, and the agreed set.

use crate::twelve::protocol::incarnation::Incarnation;
use bulkhead_primitives::{Digest, OperatorId, Shard, Signed, Statement, Window};
use serde::{Deserialize, Serialize};

/// The start of a book, named by its content.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BookPrefix {
    pub sheets: u32,
    pub hash: Digest,
}

/// "I give no more receipts for this shard, and I hold this book, which has all that I gave."
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    pub shard: Shard,
    pub incarnation: Incarnation,
    /// The count of moves in the signer's ledger. One more makes this
    /// seal void, and only then may its signer give receipts again.
    pub moves: u64,
    pub book: BookPrefix,
}

impl Statement for Seal {
    const DOMAIN: &'static str = "seal";

    fn window(&self) -> Option<Window> {
        Some(self.shard.window)
    }
}

/// "I have checked every sheet of this book, and have it and them on my disk."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AvailabilityAck {
    pub author: OperatorId,
    pub seal: Seal,
    /// The holder's own. The log refuses an ack from an incarnation that has ended.
    pub incarnation: Incarnation,
}

impl Statement for AvailabilityAck {
    const DOMAIN: &'static str = "hold";

    fn window(&self) -> Option<Window> {
        Some(self.seal.shard.window)
    }
}

/// A seal that is ready for the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertifiedSeal {
    pub seal: Signed<Seal>,
    /// From enough other operators to make a quorum with the seal's signer, in rising order.
    pub acks: Vec<Signed<AvailabilityAck>>,
}
