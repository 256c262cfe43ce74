//! Seals, and the agreed set.
//!
//! Each operator keeps a *book* for each shard: the stamps of the sheets that it answers for, in the order that
//! it took them. At the close it signs the book's length and hash. That seal enters the log once
//! five operators hold every sheet under it, and with five seals the shard is *full*. Once
//! all shards are, the window is *agreed*, and a shard's agreed set is the union of its five books.
//! Until then a [move](crate::close) can delete the seals. Five receipts and five seals share an honest operator, so every saved sheet is in
//! the set. A revoked party's later sheets are [struck](crate::party_seal) out of it, and so is any sheet with a false signature.

use crate::{incarnation::Incarnation, sheet::Stamp};
use bulkhead_primitives::{Digest, OperatorId, Shard, Signed, Statement, Time, Window};
use serde::{Deserialize, Serialize};

/// The start of a book, named by its content.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BookPrefix {
    pub sheets: u32,
    pub hash: Digest,
}

impl BookPrefix {
    pub fn of(book: &[Stamp]) -> Self {
        Self {
            sheets: book.len() as u32,
            hash: Digest::of_digests(book),
        }
    }
}

/// "I give no more receipts for this shard, and I hold this book, which has all that I gave."
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Seal {
    pub shard: Shard,
    pub incarnation: Incarnation,
    /// The [count](crate::close::Moves::count) of moves in the signer's ledger. One more makes this
    /// seal void, and only then may its signer give receipts again.
    pub moves: u64,
    pub book: BookPrefix,
    /// The signer's, as it seals. Seals from before format 13 have none.
    pub clock: Option<Time>,
}

impl Statement for Seal {
    const DOMAIN: &'static str = "seal";

    fn window(&self) -> Option<Window> {
        Some(self.shard.window)
    }
}

/// "Every sheet of this book is sighted, and I have it and them on my disk."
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

/// The median of the clocks of a full shard's seals. Cheaters are fewer than half, so it lies between honest clocks.
pub fn median_clock(seals: &[Signed<Seal>]) -> Option<Time> {
    let mut clocks = Vec::from_iter(seals.iter().map(|it| it.statement.clock));
    clocks.sort_unstable();
    *clocks.get(seals.len() / 2)?
}

/// Names the agreed set that these seals make, in the order of the log, without the
/// [struck](crate::party_seal) sheets, in the order of their ids.
pub fn agreed_set_digest(seals: &[Signed<Seal>], struck: BookPrefix) -> Digest {
    Digest::of("agreed set", &(seals, struck))
}
