//! What each party may send, and what all of that may add up to.
//!
//! There is no shared pool. Every party has a [`Quota`] of its own, and the ledger lets the quotas
//! of a round add up to the deployment's [`Capacity`] at most. So nothing that one party sends can
//! use up the room of another.

use serde::{Deserialize, Serialize};

/// What one party may send to one shard of one window.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Quota {
    /// An amendment or a withdrawal counts as one more.
    pub bids: u64,
    pub sheets: u64,
    /// The party may use only the slots below this, however many an input has.
    pub slots: u16,
}

impl Quota {
    /// For a deployment that states no capacity.
    pub const UNLIMITED: Self = Self {
        bids: u64::MAX,
        sheets: u64::MAX,
        slots: 256,
    };
}

/// What one shard of one window has room for. All parties' quotas may add up to its bids and its
/// sheets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Capacity {
    pub bids: u64,
    pub sheets: u64,
    /// An auction has a listing and a result even if nobody bids in it.
    ///
    /// It also bounds the keys of persistent state that all rounds and shards have ever listed,
    /// since all of them can come to wait in one shard.
    pub auctions: u64,
    /// For a rule with an output to every sender: how many pairs of a party and an auction that it
    /// bids in there may be.
    pub sender_entries: u64,
    /// What a worker needs for one shard at that load. An operator whose workers have less does not
    /// approve it.
    pub memory_bytes: u64,
    /// The same for the disk that the shard's unfinished rounds take.
    pub disk_bytes: u64,
    /// The part of that which it needs at any load.
    pub fixed_disk_bytes: u64,
}

impl Capacity {
    /// For rehearsals and benchmarks, in which one player speaks for every bidder.
    pub const UNLIMITED: Self = Self {
        bids: u64::MAX,
        sheets: u64::MAX,
        auctions: u64::MAX,
        sender_entries: u64::MAX,
        memory_bytes: 0,
        disk_bytes: 0,
        fixed_disk_bytes: 0,
    };
}
