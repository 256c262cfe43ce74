//! Lag is no death: how much longer than usual a silent worker is waited for.
//!
//! A worker that is short of cores, or whose line is full, looks like one that is lost. To move its
//! shard adds to the load that made it late, and its successor then looks lost too. So the wait grows
//! with the silences that workers have lately come back from, as in the eventually perfect failure
//! detector of Chandra and Toueg (1996). It decides nothing that is safe or unsafe: see rule Z4.

use bulkhead_primitives::Instant;
use bulkhead_protocol::timing;
use std::{collections::VecDeque, time::Duration};

/// How long a late report is remembered.
const MEMORY: Duration = Duration::from_secs(120);
/// The next report may be so many times as late.
const MARGIN: u32 = 3;

/// Of one worker.
#[derive(Default)]
pub(super) struct Lateness {
    /// When each late report came, and how late it was. Oldest first.
    reports: VecDeque<(Instant, Duration)>,
}

impl Lateness {
    /// A process has reported again. `has_cost_a_shard` says that we took it for lost meanwhile, and acted on that.
    pub fn note(&mut self, late: Duration, has_cost_a_shard: bool, now: Instant) {
        self.reports.retain(|(at, _)| now.since(*at) < MEMORY);
        // A longer silence was a hang or a cut, which says nothing of the load.
        if !(timing::RETRY..timing::HANG_AFTER).contains(&late) {
            return;
        }
        self.reports.push_back((now, late));
        // One mistake is enough to go by.
        if has_cost_a_shard {
            self.reports.push_back((now, late));
        }
    }

    /// It goes by the second worst report, since a single stall is no lag.
    pub fn allowance(&self, now: Instant) -> Duration {
        let mut worst = Duration::ZERO;
        let mut second_worst = Duration::ZERO;
        for &(_, late) in self
            .reports
            .iter()
            .filter(|(at, _)| now.since(*at) < MEMORY)
        {
            second_worst = second_worst.max(worst.min(late));
            worst = worst.max(late);
        }
        timing::HANG_AFTER.min(MARGIN * second_worst)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    fn allowance_after(reports: &[(u32, bool)], since: Duration) -> Duration {
        let now = Instant::LONG_AGO;
        let mut lateness = Lateness::default();
        for &(seconds, has_cost_a_shard) in reports {
            lateness.note(seconds * SECOND, has_cost_a_shard, now);
        }
        lateness.allowance(now + since)
    }

    #[test]
    fn a_single_stall_and_long_hangs_leave_the_wait_as_it_is() {
        let reports = [(5, false), (60, true), (60, false), (0, false)];
        assert_eq!(allowance_after(&reports, SECOND), Duration::ZERO);
    }

    #[test]
    fn repeated_lag_or_one_needless_move_lengthens_the_wait_within_bounds_and_for_a_while() {
        let lag = [(1, false), (5, false), (2, false)];
        assert_eq!(allowance_after(&lag, SECOND), 6 * SECOND);
        assert_eq!(allowance_after(&lag, MEMORY), Duration::ZERO);
        assert_eq!(allowance_after(&[(9, true)], SECOND), timing::HANG_AFTER);
    }
}
