//! The end of moves. Without one, a network that fails every few seconds would keep a shard open for ever.

use super::{Outages, Phase, Situation};
use bulkhead_protocol::timing;

/// Once the shard has been open past the scheduled close for so many least times in all, we see no
/// more outages.
const OVERTIME_LEAST_TIMES: u32 = 3;

impl Outages {
    pub(super) fn is_owed_time(&self, situation: Situation) -> bool {
        !situation.is_closed && self.overtime < self.least_time * OVERTIME_LEAST_TIMES
    }

    /// Whether the present moment brings the end of moves nearer. It does by the clock while a quorum is up, be
    /// it able or not, and the shard is open or waits for something that may never come.
    pub(super) fn is_overtime(&self, situation: Situation) -> bool {
        let committee = situation.committee();
        // An earlier window's move can put a close off by many least times, and any peer can make us
        // send heartbeats all through them. Our own moves are nearer, unless the log is slow.
        let is_near = self.time_left() <= self.least_time + 2 * timing::CLOCK_SKEW_MAX;
        if self.clock <= self.scheduled_close || !is_near {
            return false;
        }
        let is_quorum_up = self.live_peers().count() + 1 >= committee.quorum();
        if !is_quorum_up || situation.is_recovering || self.ready_since.is_none() {
            return false;
        }
        self.phase(situation) == Phase::Open
            || (self.proposing.has_made_up && self.proposing.pressed_since.is_some())
            || (self.steady_since().is_some() && self.are_reports_at_odds(committee))
    }
}
