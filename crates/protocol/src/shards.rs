//! Which shard takes a party's sheets, and which clears an auction.
//!
//! The two numbers run over the same shards and seldom agree. So each has its own type.

use crate::{incarnation::Scope, motion::Program};
use bulkhead_primitives::{AuctionId, DeploymentId, Party, Shard, Window};

const INTAKE_SKEW_MAX: u64 = 4;

/// Where a party's sheets go, and so its reservations, appeals, closes and party seals.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IntakeShard(u16);

impl IntakeShard {
    /// In a deployment with so many shards.
    pub fn of(party: Party, shards: u16) -> Self {
        let sum = u64::from(party.role) + u64::from(party.number);
        Self((sum % u64::from(shards)) as u16)
    }

    pub fn index(self) -> u16 {
        self.0
    }

    pub fn in_window(self, window: Window) -> Shard {
        window.shard(self.0)
    }

    /// Where the party's versions are reserved.
    pub fn scope(self, deployment: DeploymentId) -> Scope {
        Scope::Shard {
            deployment,
            index: self.0,
        }
    }
}

/// Where an auction is computed, and so its result and its voucher.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClearingShard(u16);

impl ClearingShard {
    /// In a deployment with so many [clearing shards](Program::clearing_shards).
    pub fn of(auction: AuctionId, clearing_shards: u16) -> Self {
        Self((auction % u32::from(clearing_shards)) as u16)
    }

    pub fn index(self) -> u16 {
        self.0
    }

    pub fn in_window(self, window: Window) -> Shard {
        window.shard(self.0)
    }
}

impl Program {
    /// It never changes, so a saved sheet never turns invalid, and no bid is ever encrypted a second
    /// time for another shard.
    pub fn intake_shard(&self, party: Party) -> IntakeShard {
        IntakeShard::of(party, self.shards)
    }

    pub fn clearing_shard(&self, auction: AuctionId) -> ClearingShard {
        ClearingShard::of(auction, self.clearing_shards())
    }

    /// How many of the first shards clear auctions. A group must be in one, and any auctions may
    /// turn out to be a group. So a program with groups has all in shard 0.
    pub fn clearing_shards(&self) -> u16 {
        if self.form.group_key.is_some() {
            1
        } else {
            self.shards
        }
    }

    /// How many times a clearing shard's capacity of bids, or of postings, one intake shard has room
    /// to take. If parties are spread evenly over the shards, each takes one capacity.
    pub fn intake_skew_max(&self) -> u64 {
        INTAKE_SKEW_MAX.min(self.clearing_shards().into())
    }

    /// Those of so many listed auctions that a shard clears, rising.
    pub fn auctions_of(
        &self,
        index: u16,
        listed: u32,
    ) -> impl ExactSizeIterator<Item = AuctionId> + use<> {
        let first = if index < self.clearing_shards() {
            index.into()
        } else {
            listed
        };
        (first..listed).step_by(self.clearing_shards().into())
    }
}
