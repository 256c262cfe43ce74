//! The timers that depend on each other, or that several parts share.
//!
//! No timer decides a result or guilt. But one that is too short beside another makes a healthy
//! node look dead, so each such relation is asserted here, and a change that breaks one does not
//! compile. A timer that concerns one module alone stays there.
//!
//! Where a timer that is too short does harm, and does not merely repeat a small message, its
//! figure here is a floor. It grows with the [measured round trip](RoundTrips).

use bulkhead_primitives::{Committee, OperatorId};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::RangeInclusive,
    time::Duration,
};

// Asking again.

/// The first pause before dialling or sending again, and the pause between two looks at something
/// local.
pub const BACKOFF_MIN: Duration = Duration::from_millis(50);
/// The longest pause before dialling again.
pub const BACKOFF_MAX: Duration = Duration::from_secs(2);
/// How long a small message waits for its answer before it is taken for lost.
pub const RETRY: Duration = Duration::from_millis(250);
/// How long one source has to send something large, before another is asked as well.
pub const HEDGE: Duration = Duration::from_millis(500);
/// How long after a window is agreed a sibling has to end its stream of bids, before other operators
/// are asked for them as well. It may first have to fetch sheets, and ask a second source.
pub const MANIFEST_WAIT: Duration = HEDGE.saturating_mul(2);
/// How long an operator may answer none of a bidder's sheets, before it is sent the latest again. The wait
/// doubles each time up to [`RESEND_MAX`], so that a cluster that is merely busy is not made busier.
pub const RESEND_MIN: Duration = Duration::from_secs(2);
pub const RESEND_MAX: Duration = Duration::from_secs(8);

/// [`RESEND_MAX`], but for a rush that may be shorter than [`LEAST_TIME_MAX`]. A sheet must be sent again
/// in time once the operators take bids, even if no close moves to tell of that.
pub fn resend_max(least_time: Duration) -> Duration {
    let millis = RESEND_MAX.as_millis() * least_time.as_millis() / LEAST_TIME_MAX.as_millis();
    Duration::from_millis(millis as u64).clamp(RESEND_MIN, RESEND_MAX)
}

/// The first and the longest pause before an appeal is repeated. Workers forget it when the rush is near,
/// and must have it again by the time that begins.
pub const APPEAL_PAUSES: RangeInclusive<Duration> = RETRY..=HEARTBEAT;

/// How long a bidder waits for an answer or a handshake: `least`, or longer if the operators are far away.
pub fn timeout(least: Duration, round_trip: Duration) -> Duration {
    least.max(3 * round_trip)
}

/// How much later than the others an honest operator may reach one bidder with the results of so many
/// auctions, since it has many others to reach.
pub fn delivery_spread(auctions: u32) -> Duration {
    HEARTBEAT.min(Duration::from_micros(50) * auctions)
}

/// From a close until its results have left, other work is held back for so long at most.
pub const DELIVERY_TIME_MAX: Duration = Duration::from_secs(5);

/// How long after its close the results of so many auctions are not yet overdue.
pub fn clearing_time(auctions: u32) -> Duration {
    STEP_TIMEOUT.min(HEDGE + Duration::from_millis(1) * auctions)
}

/// How long a connection waits for the other side's next step.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a gateway's question about the log may take, with its wait behind those of the
/// operator's other gateways.
pub const LOG_ANSWER_TIMEOUT: Duration = Duration::from_secs(20);

const _: () =
    assert!(is_less(BACKOFF_MIN, RETRY) && is_less(RETRY, HEDGE) && is_less(HEDGE, RESEND_MIN));
const _: () = assert!(is_less(RESEND_MIN, RESEND_MAX) && is_less(BACKOFF_MAX, STEP_TIMEOUT));

// Signs of life.

/// From one sign of life to the next: a worker's report, a bidder's roll call, an attempt to
/// replace a silent link.
pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// Whoever has been silent for this long is not counted on, and users are told so.
pub const SUSPECT_AFTER: Duration = Duration::from_secs(3);
/// After this long a silent link is given up, and a control node that hears no quorum takes itself
/// for cut off.
pub const GIVE_UP_AFTER: Duration = Duration::from_secs(5);
/// A new cluster's first rule waits this long at most for the cluster to raise its protocol.
pub const FIRST_RAISE_WAIT: Duration = Duration::from_secs(15);
/// A worker that has a spare gives a sign of life this often.
pub const SPARED_HEARTBEAT: Duration = Duration::from_millis(250);
/// If rounds wait for a worker that has been silent for this long, its spare takes over.
pub const TAKE_OVER_AFTER: Duration = Duration::from_millis(1500);
/// How often a worker asks its counterparts in each shard for a sign of life.
pub const REACH_PROBE: Duration = Duration::from_secs(2);
/// A worker that too few of them have answered for this long says that it does not serve the shard.
pub const UNREACHABLE_AFTER: Duration = Duration::from_secs(10);

const _: () = assert!(
    is_less(
        REACH_PROBE.saturating_mul(2).saturating_add(GIVE_UP_AFTER),
        UNREACHABLE_AFTER
    ),
    "one question may be lost, and the next be answered slowly"
);
const _: () = assert!(
    is_less(HEARTBEAT.saturating_mul(2), SUSPECT_AFTER),
    "one lost heartbeat is no silence"
);
const _: () = assert!(is_less(
    SUSPECT_AFTER.saturating_add(HEARTBEAT),
    GIVE_UP_AFTER
));

// The close.

/// The longest rush that a shard is owed: long enough for every bidder to connect again and resend,
/// and short enough to wait for a result.
pub const LEAST_TIME_MAX: Duration = Duration::from_secs(15);
/// For this long before a close, intake, the log and idle bidders all keep their full pace.
pub const NEAR_CLOSE: Duration = Duration::from_secs(30);
/// Rounds up to this long are *short*: a close is always near, and an idle party dozes through them.
pub const SHORT_ROUND_MAX: Duration = Duration::from_secs(60);
/// Clocks that differ by no more than this agree. An operator whose clock is further ahead goes by
/// its peers'.
pub const CLOCK_SKEW_MAX: Duration = Duration::from_secs(5);
/// How often an intake ticks near the close.
pub const INTAKE_TICK: Duration = Duration::from_millis(100);
/// In the rush, counterparts send each other a heartbeat at every so many ticks.
pub const RUSH_HEARTBEAT_TICKS: u32 = 2;
/// If the close finds a quorum silent for this long, an outage may have begun. The operator waits for the next
/// heartbeats, which come at every tick by then. A bid is in good time if it leaves so long before the close.
pub const LAST_MOMENT: Duration = Duration::from_millis(250);
/// A bid that leaves its client so long before the close counts, whoever stands still meanwhile. If need be, the
/// close moves.
pub const LAST_SECOND: Duration = Duration::from_secs(1);
/// The longest way from a client to a worker for which that holds.
const ONE_WAY_MAX: Duration = Duration::from_millis(300);
/// The close also waits for a commit or an appeal that has taken this long. And an operator that is silent for this
/// long in the [`LAST_SECOND`] may have missed a timely bid.
pub const OUTAGE_SUSPECTED_AFTER: Duration = Duration::from_millis(700);
/// A quorum that is silent for this long is an outage. A busy peer is far quicker, and distance
/// delays heartbeats without spacing them out. Heartbeats begin this long before the rush, so that
/// all are in touch when it starts.
pub const OUTAGE_AFTER: Duration = Duration::from_secs(2);
/// Being short of cores excuses so much of one silence at most.
pub const HANG_AFTER: Duration = Duration::from_secs(10);
/// The least that a move leaves bidders, to dial again and resend.
pub const TAIL_MIN: Duration = Duration::from_secs(3);
/// A worker whose ledger is behind its peers' for longer than this counts as silent from then on. In the last
/// [`OUTAGE_AFTER`] before the close, it does so at once.
pub const LAG_MAX: Duration = Duration::from_secs(2);
/// The least that a proposed close allows for the move's way through the log.
pub const MOVE_TIME: Duration = Duration::from_secs(1);

const _: () = assert!(
    is_less(INTAKE_TICK.saturating_mul(2), LAST_MOMENT),
    "one lost heartbeat must not delay a close"
);
const _: () = assert!(
    !is_less(
        LAST_SECOND,
        ONE_WAY_MAX.saturating_add(OUTAGE_SUSPECTED_AFTER)
    ),
    "a standstill from a timely bid's arrival until the close is noticed"
);
const _: () = assert!(
    is_less(
        INTAKE_TICK.saturating_mul(3 * RUSH_HEARTBEAT_TICKS),
        OUTAGE_SUSPECTED_AFTER
    ),
    "two lost heartbeats must not move a close"
);
const _: () = assert!(
    is_less(LAST_SECOND, OUTAGE_SUSPECTED_AFTER.saturating_mul(2)),
    "a silence counts for twice its length after its end, which must cover the last second"
);
const _: () =
    assert!(is_less(LAST_MOMENT, OUTAGE_SUSPECTED_AFTER) && is_less(LAST_SECOND, OUTAGE_AFTER));
const _: () = assert!(
    is_less(OUTAGE_AFTER, SUSPECT_AFTER),
    "an honest peer denies an outage in time, or has seen it"
);
const _: () = assert!(
    is_less(
        LEAST_TIME_MAX
            .saturating_add(OUTAGE_AFTER)
            .saturating_add(CLOCK_SKEW_MAX),
        NEAR_CLOSE
    ),
    "the rush's heartbeats need the full pace, by every clock"
);
const _: () = assert!(
    is_less(LEAST_TIME_MAX.saturating_add(STEP_TIMEOUT), NEAR_CLOSE),
    "an idle bidder can replace a dead link before the rush"
);
const _: () = assert!(
    is_less(
        RESEND_MAX
            .saturating_add(BACKOFF_MAX)
            .saturating_add(SUSPECT_AFTER),
        LEAST_TIME_MAX
    ),
    "within one rush, a bidder notices an outage, dials and resends"
);
const _: () = assert!(
    is_less(BACKOFF_MAX, TAIL_MIN),
    "after a short outage, a bidder dials in time"
);
const _: () = assert!(
    is_less(MOVE_TIME, CLOCK_SKEW_MAX),
    "honest proposals of a close must agree"
);

const fn is_less(shorter: Duration, longer: Duration) -> bool {
    shorter.as_nanos() < longer.as_nanos()
}

/// The latest round trips to each operator.
#[derive(Default)]
pub struct RoundTrips(BTreeMap<OperatorId, VecDeque<Duration>>);

impl RoundTrips {
    const SAMPLES: usize = 3;

    /// An answer that took longer than any link is waited for may have sat out an outage. It says
    /// nothing of the distance, unless a new link has just been about as slow.
    pub fn add(&mut self, operator: OperatorId, round_trip: Duration) {
        let latest = self.0.get(&operator).and_then(VecDeque::front);
        let is_far =
            latest.is_some_and(|&latest| GIVE_UP_AFTER < latest && round_trip <= 2 * latest);
        if round_trip <= GIVE_UP_AFTER || is_far {
            self.add_fresh(operator, round_trip);
        }
    }

    /// One that was measured on a new link, and so counts however long it is.
    pub fn add_fresh(&mut self, operator: OperatorId, round_trip: Duration) {
        let samples = self.0.entry(operator).or_default();
        samples.push_front(round_trip);
        samples.truncate(Self::SAMPLES);
    }

    /// With passing delays left out. It is zero until the operator has answered.
    pub fn to(&self, operator: OperatorId) -> Duration {
        let samples = self.0.get(&operator).into_iter().flatten();
        samples.min().copied().unwrap_or_default()
    }

    /// How long it takes to hear from so many operators, with passing delays left out. Once that
    /// many honest ones have answered, cheaters cannot push it above an honest operator's. Until so
    /// many have answered, it is zero.
    pub fn to_nearest(&self, operators: usize) -> Duration {
        let mut quickest: Vec<Duration> = self
            .0
            .values()
            .filter_map(|samples| samples.iter().min().copied())
            .collect();
        quickest.sort_unstable();
        quickest
            .get(operators.saturating_sub(1))
            .copied()
            .unwrap_or_default()
    }
}

/// How long a source may take over the next piece of a record. It doubles once t + 1 operators have
/// been too slow, since one of them is honest and our own line may be the cause.
pub struct PieceTimeout {
    committee: Committee,
    timeout: Duration,
    too_slow: BTreeSet<OperatorId>,
}

impl PieceTimeout {
    const MIN: Duration = Duration::from_secs(30);
    pub const MAX: Duration = Duration::from_secs(480);

    pub fn new(committee: Committee) -> Self {
        Self {
            committee,
            timeout: Self::MIN,
            too_slow: BTreeSet::new(),
        }
    }

    pub fn get(&self) -> Duration {
        self.timeout
    }

    pub fn note_too_slow(&mut self, source: OperatorId) {
        self.too_slow.insert(source);
        if self.too_slow.len() >= self.committee.one_honest() {
            self.too_slow.clear();
            self.timeout = Self::MAX.min(2 * self.timeout);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_slow_operators_do_not_lengthen_the_wait_for_a_piece() {
        let mut timeout = PieceTimeout::new(crate::fixtures::ledger(1).roster().committee());
        for source in [0, 1, 0, 1] {
            timeout.note_too_slow(OperatorId(source));
        }
        assert_eq!(timeout.get(), PieceTimeout::MIN);
        timeout.note_too_slow(OperatorId(2));
        assert_eq!(timeout.get(), 2 * PieceTimeout::MIN);
    }

    #[test]
    fn neither_two_slow_operators_nor_one_stall_of_all_lengthens_the_round_trip() {
        let mut trips = RoundTrips::default();
        let mut hear_all = |millis: [u64; 7]| {
            for (operator, millis) in (0..).zip(millis) {
                trips.add(OperatorId(operator), Duration::from_millis(millis));
            }
            trips.to_nearest(5).as_millis()
        };
        assert_eq!(hear_all([4_000, 4_000, 10, 20, 30, 40, 50]), 50);
        assert_eq!([(); 3].map(|()| hear_all([2_000; 7])), [50, 50, 2_000]);
    }
}
