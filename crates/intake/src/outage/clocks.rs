//! Checking our clock against the peers'. No operator closes, or proposes a close, on its own alone.

use super::Outages;
use bulkhead_primitives::{Committee, Time};
use bulkhead_protocol::timing;

impl Outages {
    /// Whether our clock is far ahead of t + 1 others.
    pub fn is_clock_fast(&self, committee: Committee) -> bool {
        self.is_outvoted(self.clock, committee)
    }

    /// Whether t + 1 live operators are far behind this clock, so that some honest clock is wrong.
    pub(super) fn is_outvoted(&self, clock: Time, committee: Committee) -> bool {
        let live_clocks = self.live_peers().map(|last| last.clock);
        let behind = live_clocks
            .chain([self.clock])
            .filter(|other| clock.since(*other) > timing::CLOCK_SKEW_MAX);
        behind.count() >= committee.one_honest()
    }

    /// Our own clock, unless it is far ahead of a time that t + 1 peers have reached. Then it is
    /// that time, which cheaters can hold back but not advance. So a time ahead of the truth takes
    /// two honest clocks that are wrong.
    pub(super) fn checked_clock(&self, committee: Committee) -> Option<Time> {
        let reached = self.time_reached_by(committee.one_honest())?;
        Some(if self.clock.since(reached) <= timing::CLOCK_SKEW_MAX {
            self.clock
        } else {
            reached
        })
    }

    /// Our own clock, unless it is far behind a time that t + 2 peers have reached. Then it is that
    /// time, or our report would agree with no other. As in [`Self::checked_clock`], a time ahead of
    /// the truth takes two honest clocks that are wrong.
    pub(super) fn caught_up_clock(&self, committee: Committee) -> Time {
        let reached = self.time_reached_by(committee.one_honest() + 1);
        let far_ahead = reached.filter(|it| it.since(self.clock) > timing::CLOCK_SKEW_MAX);
        far_ahead.unwrap_or(self.clock)
    }

    fn time_reached_by(&self, peers: usize) -> Option<Time> {
        let mut clocks = Vec::from_iter(self.heard.values().map(|(_, last)| last.clock));
        clocks.sort_unstable();
        clocks.into_iter().nth_back(peers - 1)
    }
}
