//! Which shard takes a party's sheets, and which clears an auction.
//!
//! The two numbers run over the same shards and seldom agree. So each has its own type. How many
//! shards there are is fixed for each round when it opens.

use crate::{
    incarnation::Scope, input_schema::InputSchema, motion::Program, parameters::Parameters,
};
use bulkhead_primitives::{AuctionId, DeploymentId, Party, Shard, Window};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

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
    /// Keys such as 0, 1, 2 and so on fall into the shards in turn, which a hash would not give. The key alone
    /// decides, so a group's persistent state stays where it is.
    fn of_group(key: &[u64], shards: u16) -> Self {
        let bytes = key.iter().flat_map(|word| word.to_le_bytes());
        Self((bytes.map(u64::from).sum::<u64>() % u64::from(shards)) as u16)
    }

    /// In a round of so many [even parts](Sharding::even_parts).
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

/// How one round's work is divided.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Sharding {
    count: u16,
    has_groups: bool,
}

impl Sharding {
    pub fn count(self) -> u16 {
        self.count
    }

    pub fn has(self, index: u16) -> bool {
        index < self.count
    }

    pub fn shards_of(self, window: Window) -> impl ExactSizeIterator<Item = Shard> + Clone {
        (0..self.count).map(move |index| window.shard(index))
    }

    /// It never changes once the round is open. So a saved sheet never turns invalid, and no bid is ever
    /// encrypted a second time for another shard.
    pub fn intake_shard(self, party: Party) -> IntakeShard {
        IntakeShard::of(party, self.count)
    }

    /// `None` if that depends on the auction's group: see [`Routing`].
    pub fn clearing_shard(self, auction: AuctionId) -> Option<ClearingShard> {
        (self.even_parts() == self.count).then(|| ClearingShard::of(auction, self.count))
    }

    /// Those of so many listed auctions that a shard clears, rising. `None` if that depends on their groups.
    pub fn auctions_of(self, index: u16, listed: u32) -> Option<impl Iterator<Item = AuctionId>> {
        (self.even_parts() == self.count).then(|| (index.into()..listed).step_by(self.count.into()))
    }

    /// Into how many equal parts the auctions are sure to fall. Quotas and capacities are for one part.
    /// Any auctions may turn out to be one group, so with groups every shard needs room for all.
    pub fn even_parts(self) -> u16 {
        if self.has_groups { 1 } else { self.count }
    }

    /// How many times a clearing shard's capacity of bids, or of postings, one intake shard has room
    /// to take. If parties are spread evenly over the shards, each takes one capacity.
    pub fn intake_skew_max(self) -> u64 {
        INTAKE_SKEW_MAX.min(self.even_parts().into())
    }
}

impl Program {
    /// That of its first round. For any other, ask the [`ShardPlan`].
    pub fn first_sharding(&self) -> Sharding {
        ShardPlan::default().sharding(self, 0)
    }
}

/// Which shard clears each of a round's auctions, as far as they are listed. Cheap to clone.
#[derive(Debug, Clone)]
pub struct Routing {
    sharding: Sharding,
    form: Arc<InputSchema>,
    listing: Arc<Vec<Parameters>>,
}

impl Routing {
    pub fn new(sharding: Sharding, form: &InputSchema, listing: Arc<Vec<Parameters>>) -> Self {
        let form = Arc::new(form.clone());
        Self {
            sharding,
            form,
            listing,
        }
    }

    pub fn form(&self) -> &InputSchema {
        &self.form
    }

    pub fn shards(&self) -> u16 {
        self.sharding.count
    }

    pub fn intake_shard(&self, party: Party) -> IntakeShard {
        self.sharding.intake_shard(party)
    }

    /// `None` if that depends on the auction's group, and it is not listed.
    pub fn clearing_shard(&self, auction: AuctionId) -> Option<ClearingShard> {
        if let Some(shard) = self.sharding.clearing_shard(auction) {
            return Some(shard);
        }
        let key = self.form.group_of(self.listing.get(auction as usize)?)?;
        Some(ClearingShard::of_group(&key, self.sharding.count))
    }

    /// Those that a shard clears, rising, with their parameters.
    pub fn auctions_of(&self, index: u16) -> impl Iterator<Item = (AuctionId, &[u64])> {
        let parts = self.sharding.even_parts();
        let numbers = (u32::from(index % parts)..self.listing.len() as u32).step_by(parts.into());
        numbers
            .filter(move |auction| self.clearing_shard(*auction) == Some(ClearingShard(index)))
            .map(|auction| (auction, &*self.listing[auction as usize]))
    }
}

/// The changes of a deployment's number of shards, in order, each with its first round.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlan(Vec<(u64, u16)>);

impl ShardPlan {
    /// Every calendar has them all.
    pub const CHANGES_MAX: usize = 256;

    /// Final for any round that is not in the future.
    pub fn sharding(&self, program: &Program, round: u64) -> Sharding {
        Sharding {
            count: self.count(program.shards, round),
            has_groups: program.form.group_key.is_some(),
        }
    }

    /// How many shards a round has, if the deployment began with `first`.
    pub fn count(&self, first: u16, round: u64) -> u16 {
        let change = self.before(round.saturating_add(1)).last();
        change.map_or(first, |(_, count)| *count)
    }

    /// The most that any round has, or is to have. A shard that has ended still serves its records.
    pub fn most(&self, program: &Program) -> u16 {
        self.0
            .iter()
            .map(|(_, count)| *count)
            .fold(program.shards, u16::max)
    }

    /// The changes that hold for the rounds before this one.
    pub fn before(&self, round: u64) -> &[(u64, u16)] {
        &self.0[..self.0.partition_point(|(first, _)| *first < round)]
    }

    /// A change for the same round is overridden but stays, since workers may have begun on its shards.
    pub fn add(&mut self, first_round: u64, count: u16) {
        let earliest = |(round, _): &mut (u64, u16)| *round = first_round.min(*round);
        self.0.iter_mut().for_each(earliest);
        self.0.push((first_round, count));
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= Self::CHANGES_MAX
    }

    pub(crate) fn is_possible(&self) -> bool {
        self.0.is_sorted_by_key(|(round, _)| round) && self.0.iter().all(|(_, count)| *count > 0)
    }
}

impl From<&[(u64, u16)]> for ShardPlan {
    fn from(changes: &[(u64, u16)]) -> Self {
        Self(changes.to_vec())
    }
}
