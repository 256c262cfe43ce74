//! Changing a deployment's number of shards: rules J1 and J5 of `docs/protocol/governance.md`.

use super::{BACKLOG_ROUNDS, Deployment, Rejection, require, require_now};
use crate::twelve::protocol::{limits::Capacity, shards::Sharding};
use bulkhead_primitives::{Party, Shard, Window};
use std::collections::BTreeSet;

impl Deployment {
    pub fn sharding(&self, round: u64) -> Sharding {
        self.shard_plan.sharding(&self.program, round)
    }

    pub fn next_sharding(&self) -> Sharding {
        self.sharding(self.first_future_round())
    }

    pub fn most_shards(&self) -> u16 {
        self.shard_plan.most(&self.program)
    }

    pub fn has_shard(&self, Shard { window, index }: Shard) -> bool {
        window.stage < self.program.form.stages && self.sharding(window.round).has(index)
    }

    pub fn intake_shard(&self, party: Party, window: Window) -> Shard {
        self.sharding(window.round)
            .intake_shard(party)
            .in_window(window)
    }

    pub fn resharded(&self, shards: u16, capacity: Capacity) -> Self {
        let mut changed = self.clone();
        changed.reshard(shards, capacity);
        changed
    }

    pub fn allows_resharding(&self, shards: u16, capacity: Capacity) -> Result<(), Rejection> {
        require(shards > 0, "a deployment needs a shard")?;
        require(
            !self.shard_plan.is_full(),
            "the number of shards has been changed too often; name a successor",
        )?;
        let changed = self.resharded(shards, capacity);
        changed.allows_limits(None, &[])?;
        require_now(
            changed.load(self.first_future_round(), &[]).auctions <= capacity.auctions,
            "more auctions are listed or may be posted than so many shards have room for",
        )
    }

    pub fn reshard(&mut self, shards: u16, capacity: Capacity) {
        // A sheet names its shard, and the open rounds may have saved sheets.
        let first_round = self.first_future_round();
        self.shard_plan.add(first_round, shards);
        let unfinished = self.first_in_backlog().round..=first_round;
        let counts = BTreeSet::from_iter(unfinished.map(|round| self.sharding(round).count()));
        self.admissions.sort_for(counts);
        self.set_limits(Some(capacity), &[]);
    }

    pub fn awaits_ended_shards(&self, round: u64) -> bool {
        let Some(old_round) = round.checked_sub(BACKLOG_ROUNDS) else {
            return false;
        };
        let last_window = Window {
            deployment: self.id,
            round: old_round,
            stage: self.program.form.stages - 1,
        };
        let mut ended = self.sharding(round).count()..self.sharding(old_round).count();
        last_window >= self.first_in_log()
            && ended.any(|index| self.takes_voucher_of(last_window.shard(index)))
    }
}
