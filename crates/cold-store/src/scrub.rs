//! Says when each thing in a store is to be read, only to see that it is still there.

use bulkhead_primitives::Instant;
use std::{ops::Range, time::Duration};

/// The bounds on the time between two checks.
const PERIOD_MIN: Duration = Duration::from_millis(100);
const PERIOD_MAX: Duration = Duration::from_secs(300);
const AT_ONCE_MAX: u32 = 64;

/// Goes round things that are numbered from 0. It goes backwards, so that new ones cannot keep it
/// from the old.
#[derive(Debug, Default)]
pub struct Scrub {
    pass_time: Duration,
    /// The checks that were due by then are done.
    done_until: Option<Instant>,
}

/// The checks that are due.
pub struct Checks {
    owed: u32,
    count: u64,
    until: Instant,
}

impl Checks {
    /// `cursor` is the number that was checked last, or else 0.
    pub fn numbers_before(&self, cursor: u64) -> Range<u64> {
        let end = if cursor == 0 {
            self.count
        } else {
            self.count.min(cursor)
        };
        end.saturating_sub(self.owed.into())..end
    }
}

impl Scrub {
    pub fn new(pass_time: Duration) -> Self {
        Self {
            pass_time,
            done_until: None,
        }
    }

    /// Of `count` things. They stay due until they are [done](Self::done).
    pub fn due(&self, count: u64, now: Instant) -> Option<Checks> {
        let share = self
            .pass_time
            .checked_div(count.try_into().unwrap_or(u32::MAX));
        let period = share?.clamp(PERIOD_MIN, PERIOD_MAX);
        let (owed, until) = match self.done_until {
            None => (1, now),
            Some(then) => match (now.since(then).as_nanos() / period.as_nanos()).try_into() {
                Ok(0) => return None,
                Ok(owed @ ..=AT_ONCE_MAX) => (owed, then + period * owed),
                _ => (AT_ONCE_MAX, now),
            },
        };
        Some(Checks { owed, count, until })
    }

    pub fn done(&mut self, checks: Checks) {
        self.done_until = Some(checks.until);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeSet;

    #[test]
    fn a_pass_checks_everything_in_its_time_through_restarts_while_more_comes() {
        let mut cursor = 0;
        let pass_s = 7000;
        let start = || Scrub::new(Duration::from_secs(pass_s));
        let mut scrub = start();
        let mut checked = Vec::new();
        for second in (0..=pass_s).step_by(10) {
            if second % 900 == 0 {
                scrub = start();
            }
            let now = Instant::default() + Duration::from_secs(second);
            if let Some(checks) = scrub.due(1000 + second / 100, now) {
                checked.extend(checks.numbers_before(cursor));
                cursor = checks.numbers_before(cursor).start;
                scrub.done(checks);
            }
        }
        assert!(checked.len() < 1100, "it reads more than it must");
        assert!(BTreeSet::from_iter(checked).is_superset(&(0..1000).collect()));
    }
}
