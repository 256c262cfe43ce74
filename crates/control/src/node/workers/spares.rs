//! Spare workers, which have no shard until a sibling is lost.
//!
//! A spare has cores of its own, so a move to it slows no clearing and need not wait for one. If it has
//! the shard's mirror it needs only four peers, so the move need not wait for five others either.

use super::Worker;
use crate::{
    node::ControlNode,
    placement::{Health, ShardKey, Survey},
};
use bulkhead_protocol::{feed::Feed, timing};
use std::time::Duration;

impl ControlNode {
    pub(super) fn spares(&self) -> Vec<String> {
        let count = self.context.config.policy.spares;
        let health = self.workers.health(self.context.host.now(), Duration::ZERO);
        let spares = self.vault.contents.layout.spares(&health, count);
        spares.into_iter().map(String::from).collect()
    }

    pub(super) fn feed_spares(&mut self) {
        if self.context.config.policy.spares > 0 {
            self.workers.feed(&Feed::Spares(self.spares()));
        }
    }

    /// How long rounds wait for a silent worker whose shards a spare could take.
    fn patience_with(&self, owner: &Worker) -> Duration {
        // It has yet to call after our restart, or its reports may be waiting for us.
        if !owner.has_been_fed || self.workers.has_stood_still {
            timing::SUSPECT_AFTER
        } else if owner.link.is_none() {
            // One that is alive has dialled again by then.
            timing::HEDGE
        } else {
            timing::TAKE_OVER_AFTER
        }
    }

    /// Where the shard is to go at once, if its worker is silent.
    pub(super) fn spare_for(
        &self,
        shard: ShardKey,
        spares: &[String],
        survey: &Survey,
    ) -> Option<String> {
        let layout = &self.vault.contents.layout;
        let home = layout.homes.get(&shard)?;
        let owner = self.workers.all.iter().find(|it| it.address == *home)?;
        let is_calling = self.workers.waiting.iter().any(|it| it.address == *home);
        let silence = survey.now.since(owner.presence.heard);
        if is_calling || silence < self.patience_with(owner) + self.workers.allowance(survey.now) {
            return None;
        }
        let alive = self.workers.all.iter().filter(|it| it.is_alive(survey.now));
        let mut fit = alive.filter(|it| layout.has_room(&it.address, shard, survey));
        let chosen = if (survey.may_move)(shard) {
            // Rounds go on meanwhile, so its worker has some more time to restart.
            let health = self.workers.health(survey.now, Duration::ZERO);
            if !health.contains(&(home, Health::Lost)) {
                return None;
            }
            let idle = fit.filter(|it| spares.contains(&it.address));
            idle.max_by_key(|it| it.mirrors.contains(&shard))
        } else {
            // Nobody else can bring the shard back, so this one does even if it has taken another.
            // But it must have outlived the owner.
            let is_heard = |it: &Worker| survey.now.since(it.presence.heard) < timing::HEDGE;
            fit.find(|it| it.mirrors.contains(&shard) && is_heard(it))
        };
        Some(chosen?.address.clone())
    }
}
