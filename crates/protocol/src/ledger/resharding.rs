//! Changing a deployment's number of shards: rules J1 and J5 of `docs/protocol/governance.md`.

use super::{BACKLOG_ROUNDS, Deployment, Rejection, require, require_now};
use crate::{
    limits::Capacity,
    motion::Program,
    shards::{Routing, ShardPlan, Sharding},
};
use bulkhead_primitives::{Party, Shard, Window};
use std::collections::BTreeSet;

impl Deployment {
    pub fn shard_plan(&self) -> &ShardPlan {
        &self.shard_plan
    }

    /// Final for any round that is not in the future.
    pub fn sharding(&self, round: u64) -> Sharding {
        self.shard_plan.sharding(self.program_of(round), round)
    }

    /// That of the rounds that are not open yet.
    pub fn next_sharding(&self) -> Sharding {
        self.sharding(self.first_future_round())
    }

    /// Every index below this needs a worker. It never falls.
    pub fn most_shards(&self) -> u16 {
        self.shard_plan.most(&self.program)
    }

    pub fn has_shard(&self, Shard { window, index }: Shard) -> bool {
        self.has_stage(window) && self.sharding(window.round).has(index)
    }

    /// Whether no round from this one on is to have a shard of this index.
    pub fn has_shard_ended(&self, index: u16, round: u64) -> bool {
        let mut rounds = round..=round.max(self.first_future_round());
        rounds.all(|round| !self.sharding(round).has(index))
    }

    pub fn intake_shard(&self, party: Party, window: Window) -> Shard {
        self.sharding(window.round)
            .intake_shard(party)
            .in_window(window)
    }

    /// `None` if the round is forgotten, whose listing would read as empty.
    pub fn routing(&self, round: u64) -> Option<Routing> {
        if round < self.first_remembered().round {
            return None;
        }
        let listing = self.listings.get(&round).cloned().unwrap_or_default();
        Some(Routing::new(
            self.sharding(round),
            &self.program_of(round).form,
            listing,
        ))
    }

    /// The program as if it had been deployed with the shards of the rounds that are not open yet. A
    /// capacity is priced for that.
    pub fn next_program(&self) -> Program {
        Program {
            shards: self.next_sharding().count(),
            ..self.program.clone()
        }
    }

    /// As it would be after the change, whether or not that is allowed.
    pub fn resharded(&self, shards: u16, capacity: Capacity) -> Self {
        let mut changed = self.clone();
        changed.reshard(shards, capacity);
        changed
    }

    pub(super) fn allows_resharding(
        &self,
        shards: u16,
        capacity: Capacity,
    ) -> Result<(), Rejection> {
        require(shards > 0, "a deployment needs a shard")?;
        require(
            !self.shard_plan.is_full(),
            "the number of shards has been changed too often; deploy the rule under another name",
        )?;
        let changed = self.resharded(shards, capacity);
        changed.allows_limits(None, &[], &[])?;
        require_now(
            changed.bounds(self.first_future_round(), &[]).auctions <= capacity.auctions,
            "more auctions are listed or may be posted than so many shards have room for",
        )
    }

    pub(super) fn reshard(&mut self, shards: u16, capacity: Capacity) {
        // A sheet names its shard, and the open rounds may have saved sheets.
        let first_round = self.first_future_round();
        self.shard_plan.add(first_round, shards);
        let unfinished = self.first_in_backlog().round..=first_round;
        let counts = BTreeSet::from_iter(unfinished.map(|round| self.sharding(round).count()));
        self.admissions.sort_for(counts);
        self.set_limits(Some(capacity), &[], &[]);
    }

    /// A worker closes no round until it has stored the one [`BACKLOG_ROUNDS`] before, and so the log
    /// shows that nobody will have to compute that one again. A shard that has ended closes nothing. Its
    /// voucher shows the same.
    pub(super) fn awaits_ended_shards(&self, round: u64) -> bool {
        let Some(old_round) = round.checked_sub(BACKLOG_ROUNDS) else {
            return false;
        };
        let last_window = Window {
            deployment: self.id,
            round: old_round,
            stage: self.rules().of(old_round).stages - 1,
        };
        let mut ended = self.sharding(round).count()..self.sharding(old_round).count();
        last_window >= self.first_in_log()
            && ended.any(|index| self.takes_voucher_of(last_window.shard(index)))
    }
}

#[cfg(test)]
mod tests;
