//! The operators' time. Closes go by their clocks, and a bidder's own may be minutes off.
//!
//! It decides which window is shown as open, and never what counts.

use crate::Client;
use bulkhead_host::Host;
use bulkhead_primitives::{Committee, OperatorId, Time};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    timing,
};
use futures::{StreamExt, stream::FuturesUnordered};
use rand::RngExt;
use std::{
    convert::Infallible,
    sync::atomic::{AtomicI64, Ordering::Relaxed},
    time::Duration,
};

const ASK_AGAIN: Duration = Duration::from_secs(3600);
/// If the wall clock gains or loses this much on the monotonic one, it has been set, or the machine has slept.
const JUMP: Duration = Duration::from_secs(1);
/// Clocks that differ by less agree.
const TOLERANCE: Duration = Duration::from_millis(250);
/// While they do not, either may be set right at any moment. A time service may slew ours by a twelfth, and the
/// monotonic clock with it, so only the operators can tell.
const ASK_AGAIN_WHILE_APART: Duration = Duration::from_secs(60);
const ASK_AGAIN_IN_THE_RUSH: Duration = Duration::from_secs(5);
/// Between two operators that each keep within a second of the true time.
const SPREAD_MAX: Duration = Duration::from_secs(2);

/// How far the operators' time is ahead of this machine's.
#[derive(Default)]
pub(crate) struct Offset {
    micros: AtomicI64,
}

impl Offset {
    pub fn now(&self, host: &Host) -> Time {
        let own = host.wall_clock().unix_micros;
        Time {
            unix_micros: own.saturating_add_signed(self.micros.load(Relaxed)),
        }
    }
}

/// The least that our clock can be off by, if an operator has `told` this time between two of our own.
fn least_offset(told: Time, asked: Time, answered: Time) -> i64 {
    micros(told.since(answered)) - micros(asked.since(told))
}

fn micros(span: Duration) -> i64 {
    i64::try_from(span.as_micros()).unwrap_or(i64::MAX)
}

/// Of the clock by which windows close, given those of a quorum or more. That is the (t + 1)th fastest, since the
/// others follow t + 1 that have closed. It lies between two honest ones.
fn closing_offset(mut offsets: Vec<i64>, committee: Committee) -> i64 {
    offsets.sort_unstable_by(|one, other| other.cmp(one));
    let faults = committee.faults();
    let mut offset = offsets[faults];
    // No operator closes far ahead of t + 1 peers. With fewer answers, that next one may be a cheater's.
    if offsets.len() > 2 * faults + 1 {
        offset = offset.min(offsets[faults + 1].saturating_add(micros(timing::CLOCK_SKEW_MAX)));
    }
    // Those who have not answered may be the fastest. A close that is told too early costs no timely bid.
    let silent = committee.size() - offsets.len();
    let mut candidates = offsets[faults.saturating_sub(silent)..faults]
        .iter()
        .copied();
    let plausible = offset..=offset.saturating_add(micros(SPREAD_MAX));
    candidates
        .find(|it| plausible.contains(it))
        .unwrap_or(offset)
}

/// From one question to the next. Cheaters have some say in the offset, so no change of it may hasten that further.
fn pause(offset: i64, time_left: Duration) -> Duration {
    if Duration::from_micros(offset.unsigned_abs()) < TOLERANCE {
        ASK_AGAIN
    } else if time_left <= timing::LEAST_TIME_MAX {
        ASK_AGAIN_IN_THE_RUSH
    } else {
        ASK_AGAIN_WHILE_APART
    }
}

impl Client {
    /// This machine's time, as [corrected](Self::set_clock) by the operators'.
    pub fn exchange_time(&self) -> Time {
        self.0.subscription.clock.now(&self.0.host)
    }

    /// Waits until a quorum of operators have told their time. A clock that agrees with theirs is left as it is.
    pub async fn set_clock(&self) {
        let host = &self.0.host;
        let offset = loop {
            let patience = self.0.rpc.timeout(timing::STEP_TIMEOUT);
            let began = host.now();
            let offset = host.timeout(patience, self.ask_the_time()).await;
            // An answer that was long awaited, or lay unread during a pause, says little of the time.
            if let Some(offset) = offset.filter(|_| host.now().since(began) <= patience) {
                break offset;
            }
        };
        self.0.subscription.clock.micros.store(offset, Relaxed);
    }

    async fn ask_the_time(&self) -> i64 {
        let committee = self.committee();
        let mut asking =
            FuturesUnordered::from_iter(committee.operators().map(|it| self.offset_from(it)));
        let mut offsets: Vec<_> = asking.by_ref().take(committee.quorum()).collect().await;
        let others = self.reachable().len().saturating_sub(offsets.len());
        let grace = self.0.host.sleep(timing::RETRY);
        let later: Vec<_> = asking.take(others).take_until(grace).collect().await;
        offsets.extend(later);
        closing_offset(offsets, committee)
    }

    async fn offset_from(&self, operator: OperatorId) -> i64 {
        let asked = self.0.host.wall_clock();
        // After a pause, the answers to an earlier question may still be waiting.
        let ours = self.0.host.rng().random();
        let is_answer = move |reply: &Reply| matches!(reply, Reply::Clock { question, .. } if *question == ours);
        let request = Request::Clock { question: ours };
        let (_, reply) = self.0.rpc.ask([operator], &request, is_answer).next().await;
        match *reply {
            Reply::Clock { time, .. } => least_offset(time, asked, self.0.host.wall_clock()),
            _ => 0,
        }
    }

    /// Sets the clock now, and again whenever it may have gone wrong.
    pub async fn keep_time(&self) -> Infallible {
        let host = &self.0.host;
        loop {
            let began = host.now();
            let wall_began = host.wall_clock();
            self.set_clock().await;
            let offset = || self.0.subscription.clock.micros.load(Relaxed);
            let is_steady = || {
                let expected = wall_began + host.now().since(began);
                let wall = host.wall_clock();
                wall.since(expected).max(expected.since(wall)) < JUMP
            };
            while is_steady()
                && host.now().since(began) < pause(offset(), self.time_to_next_close())
            {
                host.sleep(timing::HEARTBEAT).await;
            }
        }
    }

    /// A close that has passed is none, or an outage would have every bidder ask all through it.
    fn time_to_next_close(&self) -> Duration {
        let now = self.exchange_time();
        let next = self.current_window().filter(|(_, close)| *close > now);
        next.map_or(Duration::MAX, |(_, close)| close.since(now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR: i64 = 3_600_000;

    /// All in milliseconds.
    fn closing(offsets: &[i64]) -> i64 {
        let committee = bulkhead_protocol::fixtures::ledger(1).roster().committee();
        closing_offset(offsets.iter().map(|it| it * 1_000).collect(), committee) / 1_000
    }

    #[test]
    fn the_close_goes_by_the_third_fastest_clock_whichever_two_are_silent() {
        let clocks = [950, 950, 950, -950, -950, -950, -950];
        assert_eq!(closing(&clocks), 950);
        for one in 0..7 {
            for other in 0..7 {
                let heard = (0..7).filter(|it| ![one, other].contains(it));
                assert_eq!(closing(&Vec::from_iter(heard.map(|it| clocks[it]))), 950);
            }
        }
        assert_eq!(closing(&[950, 950, 0, 0, 0, 0, 0]), 0);
    }

    #[test]
    fn two_cheaters_move_it_by_two_seconds_at_most() {
        for lie in [-HOUR, -2_000, 2_000, 2_001, HOUR] {
            for honest in 3..=5 {
                let offset = closing(&[vec![lie; 2], vec![0; honest]].concat());
                assert!((0..=2_000).contains(&offset), "{lie} beside {honest}");
            }
        }
    }

    #[test]
    fn three_clocks_that_are_far_ahead_close_nothing_by_themselves() {
        assert_eq!(closing(&[HOUR, HOUR, HOUR, 0, 0, 0, 0]), 5_000);
    }

    /// A clock is 4 s fast, and is slewed by a twelfth from some moment on. The close is at 600 s.
    #[test]
    fn a_clock_that_is_slewed_is_followed_whenever_that_begins() {
        for slewed_from in 0..600 {
            let offset_at =
                |second: i64| ((second - slewed_from).max(0) * 83_333 - 4_000_000).min(0);
            let mut asked_at = 0;
            for second in 0..600 {
                let time_left = Duration::from_secs(600 - second as u64);
                if second - asked_at >= pause(offset_at(asked_at), time_left).as_secs() as i64 {
                    asked_at = second;
                }
            }
            let error = Duration::from_micros(offset_at(asked_at).abs_diff(offset_at(600)));
            assert!(
                error < timing::LAST_SECOND / 2,
                "{error:?} from {slewed_from}"
            );
        }
    }

    #[test]
    fn a_clock_that_agrees_is_checked_once_an_hour() {
        assert_eq!(pause(20_000, Duration::ZERO), ASK_AGAIN);
    }
}
