//! Far from a close, and while all is well, a control node sends a heartbeat only as often as a
//! sign of life is due.
//!
//! The period is worked out anew after every event, so trouble ends a rest at once. A cheater can
//! keep its peers from resting. That costs them what they spend near a close, and no more.

use super::ControlNode;
use crate::message::DeploymentProgress;
use bulkhead_protocol::timing;
use std::time::Duration;

impl ControlNode {
    /// From one heartbeat to the next, as things stand.
    pub(super) fn heartbeat_period(&self) -> Duration {
        if self.is_at_rest() {
            self.resting_period()
        } else {
            self.context.heartbeat()
        }
    }

    pub(super) fn resting_period(&self) -> Duration {
        timing::HEARTBEAT.max(self.context.heartbeat())
    }

    fn is_at_rest(&self) -> bool {
        self.context.host.wall_clock() < self.quiet_until()
            && self.rejoin.is_caught_up()
            && !self.is_clearing()
            && !self.has_something_to_repeat()
            && self.all_serve_and_are_level()
            && self.own_standings() == self.announced
    }

    fn has_something_to_repeat(&self) -> bool {
        self.awaits_approvals()
            || self.awaits_head_votes()
            || self.awaits_seeds()
            || self.checkpoints.is_fetching()
            || !self.damaged_results().is_empty()
            || !self.workers.waiting.is_empty()
    }

    /// An operator that does not serve a shard is catching up or about to move it, and needs fresh
    /// standings for both.
    fn all_serve_and_are_level(&self) -> bool {
        let is_well = |(theirs, ours): (&DeploymentProgress, &DeploymentProgress)| {
            theirs.unpublished == ours.unpublished && !theirs.serving.contains(&false)
        };
        let peers = self.standings.values().map(|(_, standings)| standings);
        peers
            .chain([&self.announced])
            .all(|standings| standings.iter().zip(&self.announced).all(is_well))
    }
}
