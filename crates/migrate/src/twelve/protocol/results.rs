//! Results, and the chain that puts them in one order.

use crate::twelve::protocol::{record::RecordSize, result_view::ResultView};
use bulkhead_primitives::{
    AuctionId, Certificate, Digest, Outcome, Party, Shard, Statement, Window, merkle,
};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuctionResult {
    pub auction: AuctionId,
    pub parameters: Vec<u64>,
    pub outcome: Outcome,
    /// So many of the outcome's first public bytes are the openings of commitments, which bidders
    /// are not sent.
    pub openings_bytes: u64,
    /// The bidders who provably cheated in this auction, in bidder order.
    pub blamed: Vec<Party>,
}

/// Nothing here may depend on the circuits. A window can be computed under two
/// sets of them, and must have one head all the same.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardResult {
    pub shard: Shard,
    /// Of the sheets that this shard took: see `crate::twelve::protocol::seal::agreed_set_digest`. Its results follow
    /// from those of all shards, which the head covers.
    pub agreed_set: Digest,
    /// The Merkle root of the shard's results, in order of auction.
    pub results: Digest,
    /// The hash of what the shard hands on to the next window.
    pub carry: Digest,
    /// The hash of the shard's `Participation`.
    pub participation: Digest,
    pub record: RecordSize,
}

impl Statement for ShardResult {
    const DOMAIN: &'static str = "cleared";

    fn window(&self) -> Option<Window> {
        Some(self.shard.window)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    pub window: Window,
    /// The `Head::link` of the window before, or zero.
    pub previous: Digest,
    pub auctions: u32,
    /// The Merkle root of every shard's `ShardResult::leaf`.
    pub shards: Digest,
}

impl Statement for Head {
    const DOMAIN: &'static str = "head";

    fn window(&self) -> Option<Window> {
        Some(self.window)
    }
}

impl Head {
    pub fn superseded(window: Window) -> Self {
        Self {
            window,
            previous: Digest::ZERO,
            auctions: 0,
            shards: Digest::ZERO,
        }
    }
}

/// One shard's place in a certified window.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Publication {
    pub head: Certificate<Head>,
    pub cleared: ShardResult,
    pub proof: merkle::Proof,
}

/// Some of one shard's results, as one party is shown them. The head is sent apart, once for all
/// shards.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProvedResults {
    pub cleared: ShardResult,
    /// From the shard up to the head.
    pub shard_proof: merkle::Proof,
    /// In order of auction.
    pub results: Vec<ResultView>,
    /// The place of each among the shard's. A leaf names its auction, so a false place proves nothing.
    pub places: Vec<u32>,
    /// From the results up to the shard.
    pub proof: merkle::Proof,
}
