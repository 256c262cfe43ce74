//! Auctions that parties post themselves: rules D1 to D6 of `docs/protocol/inputs.md`.
//!
//! A [`Posting`] is a row of a sheet, so it is saved as a bid is. The postings in the agreed sets
//! of round r's first stage become auctions of round r + 1. Control nodes never see a sheet, so the
//! workers tell the ledger: each [resolves](crate::ledger::Deployment::resolve_postings) its shard's postings into one canonical list,
//! and submits a [`PostingsVote`] on it. One of t + 1 equal votes is honest, so the ledger then
//! takes the list's [pages](PostingsPage) from anybody.

use bulkhead_primitives::{AuctionId, Digest, Party, Shard, Statement, codec};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The most words that the parameters of a posted auction may have. So any posting fits a page, and
/// any page fits an operator's share of a block.
pub const PARAMETER_WORDS_MAX: usize = 4096;
/// A page ends with the posting that brings it to this size.
const PAGE_BYTES: usize = 64 << 10;
/// What an encoded [`Resolved`] can take, without the words of its parameters.
const RESOLVED_BYTES_MAX: u64 = 32;
const WORD_BYTES_MAX: u64 = 10;
/// How many of its own postings a party is told of in one reply.
pub const REPLY_POSTINGS_MAX: usize = 8192;
/// A party may bring so many keys of persistent state into being, over all rounds, for each posting
/// of its quota for one round.
pub const STATE_KEYS_A_POSTING: u64 = 16;

/// What a posting with so many words of parameters can take, in a sheet or in a page.
pub fn encoded_bytes_max(words: usize) -> u64 {
    RESOLVED_BYTES_MAX + WORD_BYTES_MAX * words as u64
}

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

impl Posting {
    /// About what it takes in memory.
    pub fn weight_bytes(&self) -> usize {
        let words = self.parameters.as_ref().map_or(0, Vec::len);
        size_of::<Self>() + words * size_of::<u64>()
    }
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

/// Takes the postings of an agreed set in any order, and each sheet's only once. The answer is in
/// order of party and reference.
pub fn resolve(mut postings: Vec<(Party, Posting)>) -> Vec<Resolved> {
    postings.sort_by_key(|(party, posting)| (*party, posting.reference, posting.version));
    let same_reference = |one: &(Party, Posting), other: &(Party, Posting)| {
        one.0 == other.0 && one.1.reference == other.1.reference
    };
    let mut resolved = Vec::new();
    for versions in postings.chunk_by(same_reference) {
        let (party, latest) = &versions[versions.len() - 1];
        // To choose between two sheets with one version would let their order decide the listing.
        let has_equivocated = versions
            .windows(2)
            .any(|pair| pair[0].1.version == pair[1].1.version);
        let resolution = match &latest.parameters {
            _ if has_equivocated => Resolution::Equivocated,
            Some(parameters) => Resolution::Stands(parameters.clone()),
            None => Resolution::Withdrawn,
        };
        resolved.push(Resolved {
            party: *party,
            reference: latest.reference,
            version: latest.version,
            resolution,
        });
    }
    resolved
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

impl PostingsVote {
    pub fn on(shard: Shard, pages: &[PostingsPage]) -> Self {
        Self {
            shard,
            pages: pages.iter().map(PostingsPage::digest).collect(),
        }
    }
}

/// Part of a shard's resolved postings. Nobody signs it, so all operators submit the same bytes,
/// and the log carries them once.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostingsPage {
    pub shard: Shard,
    pub number: u32,
    /// An encoded list of [`Resolved`]. It is decoded only once it is known to be honest, so a
    /// false page costs one hash.
    pub bytes: Bytes,
}

impl PostingsPage {
    /// An empty list has no page.
    pub fn all_of(shard: Shard, resolved: &[Resolved]) -> Vec<Self> {
        let mut pages = Vec::new();
        let mut start = 0;
        let mut page_bytes = 0;
        for (index, posting) in resolved.iter().enumerate() {
            page_bytes += codec::encode(posting).len();
            if page_bytes >= PAGE_BYTES || index + 1 == resolved.len() {
                pages.push(Self {
                    shard,
                    number: pages.len() as u32,
                    bytes: codec::encode(&resolved[start..=index]),
                });
                start = index + 1;
                page_bytes = 0;
            }
        }
        pages
    }

    /// How many pages so many postings can fill, each with so many words of parameters.
    pub fn count_max(postings: u64, words: usize) -> u64 {
        postings
            .saturating_mul(encoded_bytes_max(words))
            .div_ceil(PAGE_BYTES as u64)
    }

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
    /// It is not listed, because its round runs another version of the rule than it was signed for.
    NewVersion,
}

/// What became of all the postings for one round.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PostedRound {
    /// How many auctions the round had once they were added.
    pub listed: u32,
    /// In order of party and reference.
    pub postings: Vec<(Party, Posted)>,
}

impl PostedRound {
    /// Whether any posting became an auction.
    pub fn has_auctions(&self) -> bool {
        self.postings
            .iter()
            .any(|(_, posted)| matches!(posted.fate, PostingFate::Listed(_)))
    }

    /// One party's, in order of reference.
    pub fn of_party(&self, party: Party) -> &[(Party, Posted)] {
        let start = self.postings.partition_point(|(other, _)| *other < party);
        let end = self.postings.partition_point(|(other, _)| *other <= party);
        &self.postings[start..end]
    }
}
