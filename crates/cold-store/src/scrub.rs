//! Says when each thing in a store is to be read, only to see that it is still there.

use crate::{ColdStore, Failure};
use bulkhead_primitives::Instant;
use parking_lot::Mutex;
use std::{ops::Range, time::Duration};

const CURSOR: &str = "scrubbed";
/// The bounds on the time between two checks.
const PERIOD_MIN: Duration = Duration::from_millis(100);
const PERIOD_MAX: Duration = Duration::from_secs(300);
const AT_ONCE_MAX: u32 = 64;

/// Goes round things that are numbered from 0. It goes backwards, so that new ones cannot keep it
/// from the old. Its place is in the store, so neither a restart nor a new disk sets it back.
#[derive(Debug)]
pub struct Scrub {
    store: ColdStore,
    pass_time: Duration,
    /// The checks that were due by then are done.
    done_until: Mutex<Option<Instant>>,
}

/// The checks that are due.
pub struct Checks {
    pub numbers: Range<u64>,
    until: Instant,
}

impl Scrub {
    pub fn new(store: ColdStore, pass_time: Duration) -> Self {
        Self {
            store,
            pass_time,
            done_until: Mutex::default(),
        }
    }

    /// Of `count` things. They stay due until they are [done](Self::done).
    pub async fn due(&self, count: u64, now: Instant) -> Result<Option<Checks>, Failure> {
        let share = self
            .pass_time
            .checked_div(count.try_into().unwrap_or(u32::MAX));
        let Some(period) = share.map(|share| share.clamp(PERIOD_MIN, PERIOD_MAX)) else {
            return Ok(None);
        };
        let done_until = *self.done_until.lock();
        let (owed, until) = match done_until {
            None => (1, now),
            Some(then) => match (now.since(then).as_nanos() / period.as_nanos()).try_into() {
                Ok(0) => return Ok(None),
                Ok(owed @ ..=AT_ONCE_MAX) => (owed, then + period * owed),
                _ => (AT_ONCE_MAX, now),
            },
        };
        let end = match self.store.note(CURSOR).await {
            Ok(0) | Err(Failure::Lost) => count,
            cursor => count.min(cursor?),
        };
        let numbers = end.saturating_sub(owed.into())..end;
        Ok(Some(Checks { numbers, until }))
    }

    pub async fn done(&self, checks: Checks) -> Result<(), Failure> {
        self.store.put_note(CURSOR, &checks.numbers.start).await?;
        *self.done_until.lock() = Some(checks.until);
        self.store.usage.lock().scrubbed += checks.numbers.count() as u64;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::Memory;
    use futures::executor::block_on;
    use std::{collections::BTreeSet, sync::Arc};

    #[test]
    fn a_pass_checks_everything_in_its_time_through_restarts_while_more_comes() {
        let store = ColdStore::new(Arc::new(Memory::default()));
        let pass_s = 7000;
        let start = || Scrub::new(store.clone(), Duration::from_secs(pass_s));
        let mut scrub = start();
        let mut checked = Vec::new();
        for second in (0..=pass_s).step_by(10) {
            if second % 900 == 0 {
                scrub = start();
            }
            let now = Instant::default() + Duration::from_secs(second);
            if let Some(checks) = block_on(scrub.due(1000 + second / 100, now)).unwrap() {
                checked.extend(checks.numbers.clone());
                block_on(scrub.done(checks)).unwrap();
            }
        }
        assert!(checked.len() < 1100, "it reads more than it must");
        assert!(BTreeSet::from_iter(checked).is_superset(&(0..1000).collect()));
    }
}
