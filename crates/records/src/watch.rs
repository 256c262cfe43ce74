//! What a gateway asks of a shard for the bidders that wait for results, and what it gets.

use bulkhead_primitives::Party;
use bulkhead_protocol::{
    bidder::{Interest, Packing, Part},
    extract::Extract,
    results::SignedHead,
};
use serde::{Deserialize, Serialize};
use std::ops::Range;

/// How many different interests one party may have waiting on one window.
pub const INTERESTS_MAX: usize = 4;

/// Names a watch, among all that one gateway's process ever has.
pub type Ticket = u64;

/// One bidder's wait for one shard's results.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Watch {
    pub ticket: Ticket,
    pub party: Party,
    pub also: Interest,
    pub packing: Packing,
}

/// A shard's answer to many watches of one gateway.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ShardReport {
    pub index: u16,
    pub head: SignedHead,
    /// Rising.
    pub answered: Vec<Range<Ticket>>,
    /// For those of them that the shard has anything for, rising.
    pub parts: Vec<(Ticket, Packed)>,
}

/// What a shard has for one watch, in the watch's [`Packing`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Packed {
    Extract(Extract),
    Excerpt(Part),
}

impl Packed {
    pub fn size_bytes(&self) -> u64 {
        match self {
            Self::Extract(extract) => extract.size_bytes(),
            Self::Excerpt(part) => part.size_bytes(),
        }
    }

    pub fn has_excerpt(&self) -> bool {
        matches!(self, Self::Excerpt(part) if part.excerpt.is_some())
    }
}
