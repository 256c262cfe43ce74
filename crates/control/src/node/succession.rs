//! Which of the processes that call from one worker's address have been replaced.
//!
//! A worker that was replaced while only cut off may reach us again. If it were fed, it would take its shards back,
//! and its successor's disk would then lack a life: the operator would be as if it had lost that disk. So a process
//! is kept out while a younger one has lately reported. Ages come from stopwatches, since clocks may be set wrong.
//!
//! Safety does not rest on this, since receipts name their life. So none of it is kept on disk.

use bulkhead_primitives::Digest;
use std::{collections::VecDeque, time::Duration};

/// After this long a silence of the younger process, we take it that the older one is meant to serve after all.
const ABSENCE_MAX: Duration = Duration::from_secs(60);
const CALLERS_MAX: usize = 64;

#[derive(Default)]
pub(super) struct Succession {
    callers: VecDeque<Caller>,
    /// The last process that reported, and when. A call alone replaces nobody: it may be a dead process's late word.
    incumbent: Option<(Digest, Duration)>,
}

struct Caller {
    process: Digest,
    /// How old it said that it was, when it first called.
    age: Duration,
    called: Duration,
}

/// Every `now` is a reading of our stopwatch.
impl Succession {
    pub fn note_call(&mut self, process: Digest, age: Duration, now: Duration) {
        if self.age(process, now).is_some() {
            return;
        }
        if self.callers.len() == CALLERS_MAX {
            self.callers.pop_front();
        }
        self.callers.push_back(Caller { process, age, called: now });
    }

    pub fn note_report(&mut self, process: Digest, now: Duration) {
        self.incumbent = Some((process, now));
    }

    /// Never true of a process that started after the incumbent died, however late any message was: the incumbent
    /// reported in answer to its feed, so its call had reached us by then.
    pub fn keeps_out(&self, process: Digest, now: Duration) -> bool {
        let Some((incumbent, reported)) = self.incumbent else { return false };
        if now.saturating_sub(reported) >= ABSENCE_MAX {
            return false;
        }
        self.is_older(process, incumbent, now)
    }

    pub fn is_older(&self, process: Digest, other: Digest, now: Duration) -> bool {
        match (self.age(process, now), self.age(other, now)) {
            (Some(age), Some(others_age)) => age > others_age,
            _ => false,
        }
    }

    fn age(&self, process: Digest, now: Duration) -> Option<Duration> {
        let caller = self.callers.iter().find(|caller| caller.process == process)?;
        Some(caller.age.saturating_add(now.saturating_sub(caller.called)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OLD: Digest = Digest([1; 32]);
    const NEW: Digest = Digest([2; 32]);
    const SECOND: Duration = Duration::from_secs(1);

    #[test]
    fn the_older_process_is_let_in_once_the_younger_has_been_silent_for_long() {
        let mut succession = Succession::default();
        succession.note_call(NEW, Duration::ZERO, SECOND);
        succession.note_report(NEW, SECOND);
        succession.note_call(OLD, 5 * SECOND, 2 * SECOND);
        assert!(succession.keeps_out(OLD, 2 * SECOND));
        assert!(!succession.keeps_out(NEW, 2 * SECOND));
        assert!(!succession.keeps_out(OLD, SECOND + ABSENCE_MAX));
    }

    #[test]
    fn the_late_call_of_a_dead_process_keeps_nobody_out() {
        let mut succession = Succession::default();
        succession.note_call(NEW, Duration::ZERO, SECOND);
        succession.note_report(NEW, SECOND);
        succession.note_call(OLD, Duration::ZERO, 2 * SECOND);
        assert!(!succession.keeps_out(NEW, 3 * SECOND));
    }
}
