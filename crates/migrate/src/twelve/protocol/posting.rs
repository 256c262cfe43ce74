//! Auctions that parties post themselves: rules D1 to D6 of `docs/protocol/inputs.md`.

use bulkhead_primitives::{AuctionId, Digest, Party, Shard, Statement};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The most words that the parameters of a posted auction may have. So any posting fits a page, and
/// any page fits an operator's share of a block.
pub const PARAMETER_WORDS_MAX: usize = 4096;
/// A party may bring so many keys of persistent state into being, over all rounds, for each posting
/// of its quota for one round.
pub const STATE_KEYS_A_POSTING: u64 = 16;

/// An auction that a party asks for, a change to it, or its withdrawal.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Posting {
    /// The poster's own name for the auction. It holds for one round.
    pub reference: u64,
    /// A higher version replaces a lower one with the same reference.
    pub version: u64,
    /// `None` withdraws.
    pub parameters: Option<Vec<u64>>,
}

/// What an agreed set says of one reference of one party.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resolved {
    pub party: Party,
    pub reference: u64,
    /// The highest in the set.
    pub version: u64,
    pub resolution: Resolution,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Resolution {
    Stands(Vec<u64>),
    Withdrawn,
    Equivocated,
}

/// "The postings in this shard's agreed set resolve to the pages with these digests."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostingsVote {
    pub shard: Shard,
    pub pages: Vec<Digest>,
}

impl Statement for PostingsVote {
    const DOMAIN: &'static str = "postings";
}

/// Part of a shard's resolved postings. Nobody signs it, so all operators submit the same bytes,
/// and the log carries them once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostingsPage {
    pub shard: Shard,
    pub number: u32,
    /// An encoded list of `Resolved`. It is decoded only once it is known to be honest, so a
    /// false page costs one hash.
    pub bytes: Bytes,
}

impl PostingsPage {
    pub fn digest(&self) -> Digest {
        Digest::of("page of postings", &self.bytes)
    }
}

/// What became of one of a party's postings.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Posted {
    pub reference: u64,
    /// The highest in the agreed set.
    pub version: u64,
    pub fate: PostingFate,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PostingFate {
    /// It is the auction with this number.
    Listed(AuctionId),
    Withdrawn,
    /// Two sheets gave one version of it, so none of its versions counts.
    Equivocated,
    /// It is not listed, because this auction has the same key of persistent state.
    KeyTaken(AuctionId),
    /// It is not listed, because its key of persistent state is new and its party may add no more.
    TooManyKeys,
    /// None of its party's postings is listed, since they are more than an honest party signs.
    Overdrawn,
}

/// What became of all the postings for one round.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostedRound {
    /// How many auctions the round had once they were added.
    pub listed: u32,
    /// In order of party and reference.
    pub postings: Vec<(Party, Posted)>,
}
