//! Which shard takes a party's sheets, and which clears an auction.

use crate::twelve::protocol::motion::Program;
use bulkhead_primitives::{Party, Shard, Window};
use serde::{Deserialize, Serialize};

const INTAKE_SKEW_MAX: u64 = 4;

/// Where a party's sheets go, and so its reservations, appeals, closes and party seals.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct IntakeShard(pub u16);

impl IntakeShard {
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
}

/// How one round's work is divided.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Sharding {
    pub count: u16,
    pub has_groups: bool,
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

    pub fn intake_shard(self, party: Party) -> IntakeShard {
        IntakeShard::of(party, self.count)
    }

    pub fn even_parts(self) -> u16 {
        if self.has_groups { 1 } else { self.count }
    }

    pub fn intake_skew_max(self) -> u64 {
        INTAKE_SKEW_MAX.min(self.even_parts().into())
    }
}

/// The changes of a deployment's number of shards, in order, each with its first round.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardPlan(pub Vec<(u64, u16)>);

impl ShardPlan {
    /// Every calendar has them all.
    pub const CHANGES_MAX: usize = 256;

    pub fn sharding(&self, program: &Program, round: u64) -> Sharding {
        let change = self.before(round.saturating_add(1)).last();
        Sharding {
            count: change.map_or(program.shards, |(_, count)| *count),
            has_groups: program.form.group_key.is_some(),
        }
    }

    pub fn most(&self, program: &Program) -> u16 {
        self.0
            .iter()
            .map(|(_, count)| *count)
            .fold(program.shards, u16::max)
    }

    pub fn before(&self, round: u64) -> &[(u64, u16)] {
        &self.0[..self.0.partition_point(|(first, _)| *first < round)]
    }

    pub fn add(&mut self, first_round: u64, count: u16) {
        let earliest = |(round, _): &mut (u64, u16)| *round = first_round.min(*round);
        self.0.iter_mut().for_each(earliest);
        self.0.push((first_round, count));
    }

    pub fn is_full(&self) -> bool {
        self.0.len() >= Self::CHANGES_MAX
    }

    pub fn is_possible(&self) -> bool {
        self.0.is_sorted_by_key(|(round, _)| round) && self.0.iter().all(|(_, count)| *count > 0)
    }
}

impl From<&[(u64, u16)]> for ShardPlan {
    fn from(changes: &[(u64, u16)]) -> Self {
        Self(changes.to_vec())
    }
}
