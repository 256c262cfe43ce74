//! How much of its rush a shard has had, and so how much a move must give it.
//!
//! A move gives back what the outage took. Bidders must also find the workers again and resend, so it leaves
//! at least a *tail*. That grows with the outage, as their pauses do.

use super::{Outages, Situation};
use bulkhead_primitives::{Instant, Time};
use bulkhead_protocol::timing;
use std::time::Duration;

/// From one [probe of the disk](Outages::is_disk_probe_due) to the next.
const PROBE_TICKS: u64 = 10;

/// The rush before the present close.
#[derive(Default)]
pub(super) struct Rush {
    /// A least time, or less after a move.
    length: Duration,
    /// So much of it we have not seen a quorum take bids in.
    left: Duration,
    counted_until: Instant,
    /// A close, and what an earlier process had left of its rush.
    recalled: Option<(Time, Duration)>,
}

impl Outages {
    pub fn rush_left(&self) -> (Time, Duration) {
        (self.close, self.rush.left)
    }

    /// What [`Self::rush_left`] gave in an earlier process.
    pub fn recall_rush(&mut self, close: Time, left: Duration) {
        self.rush.recalled = Some((close, left));
    }

    pub fn is_rush_near(&self) -> bool {
        self.clock + timing::OUTAGE_AFTER + self.least_time >= self.close
    }

    /// Each second of the rush is journaled, so that a restart costs only the time that it takes. Towards the end
    /// so is each heartbeat, which shows a disk that hangs before a grant waits for it. The last moments are left
    /// free for the seal.
    pub fn is_disk_probe_due(&self, ticks: u64) -> bool {
        let Outages {
            clock,
            close,
            least_time,
            ..
        } = *self;
        let is_in_rush =
            clock + least_time >= close && clock + timing::OUTAGE_SUSPECTED_AFTER < close;
        let period = if clock + timing::OUTAGE_AFTER < close {
            PROBE_TICKS
        } else {
            timing::RUSH_HEARTBEAT_TICKS.into()
        };
        is_in_rush && ticks.is_multiple_of(period)
    }

    /// Whether we know that a quorum has taken bids all through the rush, and up to its end.
    pub(super) fn is_rush_whole(&self, situation: Situation) -> bool {
        let end = self.close_instant().max(self.doubted_clock_at);
        let steady = self.steady();
        steady.is_some_and(|it| self.covers_rush(Some(it.since)))
            && self.has_touch_lasted(end, situation)
    }

    /// When the close comes or came, by our own clock.
    pub(super) fn close_instant(&self) -> Instant {
        self.now + self.time_left() - self.clock.since(self.close)
    }

    /// Whether a state that began then, or else begins now, covers the rush.
    pub(super) fn covers_rush(&self, since: Option<Instant>) -> bool {
        let began = self.clock - self.now.since(since.unwrap_or(self.now));
        began + self.rush.length <= self.close
    }

    /// For a close that has just changed.
    pub(super) fn begin_rush(&mut self, owed: Duration) {
        // Peers may have been a moment later than we to get in touch.
        let room = self.time_left().saturating_sub(timing::MOVE_TIME);
        self.rush.length = owed.max(room).min(self.least_time);
        self.rush.left = self.rush.length;
        self.rush.counted_until = self.now;
    }

    pub(super) fn count_rush(&mut self, situation: Situation) {
        let (close, steady) = (self.close_instant(), self.steady());
        let rush = &mut self.rush;
        if let Some((_, left)) = rush.recalled.take_if(|(of, _)| *of == self.close) {
            rush.left = rush.left.min(left);
        }
        let Some(steady) = steady else {
            return;
        };
        let from = (steady.since.max(rush.counted_until)).max(close - rush.length);
        let appealed = self.now - situation.appeal_open_for.unwrap_or_default();
        let until = steady.until.min(appealed).min(close);
        if until > from {
            rush.left = rush.left.saturating_sub(until.since(from));
            rush.counted_until = until;
        }
    }

    /// For how long the shard must take bids from now on.
    pub(super) fn owed(&self) -> Duration {
        if self.proposing.is_proposal_bare {
            return self.least_time;
        }
        let overrun = (self.steady_since().unwrap_or(self.now)).since(self.close_instant());
        let owed = self.rush.left.max(timing::TAIL_MIN + overrun / 2);
        owed.max(self.time_left()).min(self.least_time)
    }

    /// The least of that which makes another move needless. Only the tail has time to spare.
    pub(super) fn needed(&self) -> Duration {
        let owed = self.owed();
        let unspared = owed.min(self.rush.left);
        unspared.max(owed.saturating_sub(timing::MOVE_TIME))
    }
}
