//! How long the operators have lately taken to answer, with the time in their queues.
//!
//! If timeouts went by the distance alone, a busy moment would have every bidder repeat its questions,
//! appeal and dial again, and so keep the operators busy.

#[path = "trial.rs"]
pub mod trial;
use bulkhead_primitives::{Committee, Instant, OperatorId};
use bulkhead_protocol::timing;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// Whatever is slower is an outage, and must be noticed as one.
const LAG_MAX: Duration = timing::OUTAGE_AFTER;
/// A busy moment says nothing of the time after it.
const FORGOTTEN_AFTER: Duration = timing::GIVE_UP_AFTER;

#[derive(Default)]
pub(crate) struct AnswerTimes {
    /// Each operator's last two, and when the later came.
    latest: BTreeMap<OperatorId, ([Duration; 2], Instant)>,
    lag: Duration,
    measured: Instant,
}

impl AnswerTimes {
    pub fn add(&mut self, from: OperatorId, asked: Instant, now: Instant, committee: Committee) {
        self.latest
            .retain(|_, (_, came)| now.since(*came) < FORGOTTEN_AFTER);
        let (times, came) = self.latest.entry(from).or_default();
        *times = [times[1], now.since(asked).min(LAG_MAX)];
        *came = now;
        // One slow answer may have had to wait for the log.
        let mut lags = Vec::from_iter(self.latest.values().map(|([a, b], _)| *a.min(b)));
        lags.sort_unstable();
        // The t slowest could be cheaters, who would then put off our appeals.
        let honest = lags.iter().nth_back(committee.one_honest() - 1);
        self.lag = honest.copied().unwrap_or_default();
        self.measured = now;
    }

    /// Some honest operator has just taken so long, twice in a row.
    pub fn lag(&self, now: Instant) -> Duration {
        if now.since(self.measured) < FORGOTTEN_AFTER {
            self.lag
        } else {
            Duration::ZERO
        }
    }
}

/// Whether the operators have more to do than they can. A gateway answers every probe as soon as it reads
/// it, so one that is late shows a queue, where the silence after any other question may show a loss.
#[derive(Default)]
pub(crate) struct Overload {
    /// Those whose latest probe was late, and when they answered it.
    late: BTreeMap<OperatorId, Instant>,
    /// When a late answer last came.
    confirmed: Instant,
}

impl Overload {
    pub fn note_probe(&mut self, of: OperatorId, is_late: bool, now: Instant) {
        if is_late {
            self.late.insert(of, now);
            self.confirmed = now;
        } else {
            self.late.remove(&of);
        }
    }

    /// `overdue` are those that are late with a probe now, although their machines have it.
    pub fn is_on(
        &self,
        mut overdue: BTreeSet<OperatorId>,
        now: Instant,
        committee: Committee,
    ) -> bool {
        // A bidder that waits probes more often than this.
        if overdue.is_empty() && now.since(self.confirmed) >= timing::SUSPECT_AFTER {
            return false;
        }
        let recent = (self.late.iter()).filter(|(_, at)| now.since(**at) < timing::NEAR_CLOSE);
        overdue.extend(recent.map(|(operator, _)| operator));
        // Fewer could all be cheaters, who would then put off our repeats and appeals.
        overdue.len() >= committee.one_honest()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_three_operators_that_are_slow_twice_and_it_passes() {
        let committee = Committee::of_size(7).unwrap();
        let asked = Instant::LONG_AGO + Duration::from_secs(100);
        let now = asked + Duration::from_secs(1);
        let mut times = AnswerTimes::default();
        for operator in [0, 0, 1, 1, 2, 2] {
            assert_eq!(times.lag(now), Duration::ZERO);
            times.add(OperatorId(operator), asked, now, committee);
        }
        assert_eq!(times.lag(now), Duration::from_secs(1));
        assert_eq!(times.lag(now + FORGOTTEN_AFTER), Duration::ZERO);
    }
}
