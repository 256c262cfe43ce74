//! Decides when the engine's clock ticks.
//!
//! Simplex never rests: a leader with nothing to say is timed out, so a view must outlast the gap
//! between heartbeats, and every dead leader costs that long. Its safety does not depend on time,
//! though, so we give it a clock of our own. On that clock it gives up on a silent leader one tick
//! into a view, gives up on the view after two, and repeats itself at each tick after that. We
//! tick:
//!
//! - while there is work, once for each span of *timeout*: a round trip (the entry's way to the
//!   leader, and the block's way back) and a margin. The margin is for jitter, for flushes and for
//!   busy processors, and peers say how long their flushes take. A leader whose block has come is alive, and gets a margin more;
//! - sooner in the view after the first that failed. Its leader has the entries already, so it gets
//!   one hop and the margin, or the margin alone if it did not even vote against that view;
//! - at once, work or no work, if the leader looks dead or slow, so an idle log waits at a good
//!   leader;
//! - at once if too few voters are left for a quorum, and at the next heartbeat if anyone has given
//!   up on the view.
//!
//! Up to t views in a row may fail because of their leaders. If more do, the fault is in our
//! guesses: the timeout doubles with each, and after a full turn of leaders none is passed over any
//! more.
//!
//! A final block does not show that the guesses are good: cheaters may let only their own views
//! succeed. So until the blocks of t + 1 leaders have become final, the timeout also doubles with
//! each full turn of leaders, and after two turns nothing is guessed any more.

use crate::{Timing, View, leader, peers::RoundTrips};
use bulkhead_primitives::{Committee, Instant, OperatorId};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// For so many turns without a sure sign of an honest block, views are still given up on a guess.
const GUESSING_TURNS: usize = 2;
const DOUBLINGS_MAX: usize = 8;
const FLUSH_MAX: Duration = Duration::from_secs(1);

pub(crate) struct Pacemaker {
    committee: Committee,
    timing: Timing,
    view: View,
    /// Ticks given in this view.
    ticks: u32,
    /// When we last ticked, in whichever view.
    ticked: Instant,
    /// When the span that ends with the next tick began; `None` while there is no work.
    waiting_since: Option<Instant>,
    /// When the work began, or a block last became final if that is later.
    working_since: Option<Instant>,
    /// Whether we had to tick, with work undone, in the view before this one.
    follows_failure: bool,
    /// Views left with work undone since a block last became final.
    misses: usize,
    since_honest_block: SinceHonestBlock,
    /// How long our disk has been taking, which is our best guess at the leader's.
    flush: Duration,
    /// Who has given up on this view and the next, by the engine's numbering.
    quitters: BTreeMap<View, BTreeSet<OperatorId>>,
}

/// What has happened since we last knew that an honest leader's block had become final.
#[derive(Default)]
struct SinceHonestBlock {
    /// Views left with work undone.
    views: usize,
    /// Whose blocks have become final. They are at most t, and so may all be cheaters.
    leaders: BTreeSet<OperatorId>,
}

/// What the pace depends on.
#[derive(Clone, Copy)]
pub(crate) struct PacemakerInput {
    pub now: Instant,
    pub has_work: bool,
    pub has_block: bool,
    pub leader_is_suspect: bool,
    pub leader_last_voted: Instant,
    /// How many peers are in no state to vote, not counting those who have given up on this view.
    pub absent: usize,
    pub round_trips: RoundTrips,
}

impl Pacemaker {
    pub fn new(committee: Committee, timing: Timing, view: View) -> Self {
        Self {
            committee,
            timing,
            view,
            ticks: 0,
            ticked: Instant::default(),
            waiting_since: None,
            working_since: None,
            follows_failure: false,
            misses: 0,
            since_honest_block: SinceHonestBlock::default(),
            flush: Duration::ZERO,
            quitters: BTreeMap::new(),
        }
    }

    /// A new engine starts in this view. What we know of our disk carries over. So does the count
    /// since an honest block, because a cheater can end the epoch in each block of its own.
    pub fn restart(&mut self, view: View) {
        let since_honest_block = std::mem::take(&mut self.since_honest_block);
        *self = Self {
            flush: self.flush,
            since_honest_block,
            ..Self::new(self.committee, self.timing, view)
        };
    }

    pub fn view(&self) -> View {
        self.view
    }

    pub fn enter(&mut self, view: View) {
        if view <= self.view {
            return;
        }
        self.follows_failure = self.ticks > 0 && self.waiting_since.is_some();
        self.misses += usize::from(self.waiting_since.is_some());
        self.since_honest_block.views += usize::from(self.waiting_since.is_some());
        self.view = view;
        self.ticks = 0;
        self.waiting_since = None;
        self.quitters = self.quitters.split_off(&view);
    }

    /// Enters a view that an earlier process had reached. The one that we leave has not failed us,
    /// and says nothing of our timeouts.
    pub fn replay(&mut self, view: View) {
        if view > self.view {
            self.waiting_since = None;
            self.enter(view);
        }
    }

    pub fn has_missed(&self) -> bool {
        self.misses > 0
    }

    /// Notes that the block of this view is final.
    pub fn finalized(&mut self, view: View) {
        self.misses = 0;
        self.working_since = None;
        self.since_honest_block
            .leaders
            .insert(leader(self.committee, view));
        if self.since_honest_block.leaders.len() >= self.committee.one_honest() {
            self.since_honest_block = SinceHonestBlock::default();
        }
    }

    /// How many full turns of leaders have passed without a sure sign of an honest block.
    fn dry_turns(&self) -> usize {
        self.since_honest_block.views / self.committee.size()
    }

    /// The estimate rises quickly and falls slowly. One stall of the disk, or of the clock, counts
    /// for little.
    pub fn flushed(&mut self, span: Duration) {
        let span = span
            .min(4 * (self.flush + self.timing.slack))
            .min(FLUSH_MAX);
        self.flush = if span > self.flush {
            (self.flush + span) / 2
        } else {
            (3 * self.flush + span) / 4
        };
    }

    pub fn quit(&mut self, view: View, voter: OperatorId) {
        if (self.view..=self.view + 1).contains(&view) {
            self.quitters.entry(view).or_default().insert(voter);
        }
    }

    pub fn has_quit(&self, voter: OperatorId) -> bool {
        self.quitters
            .get(&self.view)
            .is_some_and(|quitters| quitters.contains(&voter))
    }

    fn quitters(&self) -> usize {
        self.quitters.get(&self.view).map_or(0, BTreeSet::len)
    }

    /// All that a leader may count on, since its voters may have seen fewer views fail than it has.
    pub fn least_timeout(&self, round_trips: RoundTrips) -> Duration {
        round_trips
            .shortest
            .saturating_add(self.margin(round_trips))
    }

    /// On a steady network a quarter of a round trip, and on an unsteady one up to a whole.
    fn margin(&self, round_trips: RoundTrips) -> Duration {
        let RoundTrips {
            shortest,
            longest,
            flush_time,
        } = round_trips;
        let jitter = longest.saturating_sub(shortest).saturating_mul(2);
        let for_network = jitter.clamp(shortest / 4, shortest);
        // The slack covers a peer's disk that is only a little slower than ours.
        let flush = self.flush.max(flush_time.saturating_sub(self.timing.slack));
        for_network
            .saturating_add(2 * flush)
            .saturating_add(self.timing.slack)
    }

    /// Entries come in bunches, so a leader waits this long after the first for the rest.
    pub fn gathering(&self, round_trip: Duration) -> Duration {
        self.timing.slack / 12 + round_trip / 16
    }

    /// Whether to tick now. If not, when to ask again at the latest.
    pub fn poll(&mut self, input: PacemakerInput) -> Result<(), Instant> {
        let PacemakerInput { now, has_work, .. } = input;
        if has_work {
            // `min` is for a clock that was set back.
            self.waiting_since = Some(self.waiting_since.unwrap_or(now).min(now));
            self.working_since = Some(self.working_since.unwrap_or(now).min(now));
        } else {
            self.waiting_since = None;
            self.working_since = None;
        }
        let due = self
            .waiting_since
            .map_or(Instant::NEVER, |since| since + self.span(input));
        if !self.is_hopeless(input) && now < due {
            return Err(due);
        }
        self.ticks = self.ticks.saturating_add(1);
        self.ticked = now;
        self.waiting_since = if has_work { Some(now) } else { None };
        Ok(())
    }

    /// How long it is from the last tick to the next.
    fn span(&self, input: PacemakerInput) -> Duration {
        let margin = self.margin(input.round_trips);
        let timeout = self.least_timeout(input.round_trips);
        let doublings = self.misses.saturating_sub(self.committee.faults());
        let doublings = doublings.max(self.dry_turns()).min(DOUBLINGS_MAX);
        // Only while the failures may all be the leaders' own, so that a wrong guess here costs one
        // view.
        let is_second_try =
            self.follows_failure && (1..self.committee.faults()).contains(&self.misses);
        // An honest leader voted against the last view at about the time that a quorum did.
        let has_sat_out = self
            .working_since
            .is_some_and(|since| input.leader_last_voted < since);
        // If ours was the last vote against that view, we are in this one a hop before its leader
        // can be.
        let hop = input.round_trips.shortest / 2;
        let head_start = (self.ticked + hop)
            .since(self.waiting_since.unwrap_or(input.now))
            .min(hop);
        let span = match self.ticks {
            0 if input.has_block => timeout.saturating_add(margin),
            0 if is_second_try && has_sat_out => margin,
            0 if is_second_try => margin.saturating_add(hop).saturating_add(head_start),
            _ => timeout,
        };
        let span = span.saturating_mul(1 << doublings);
        if self.ticks < 2 {
            span
        } else {
            span.max(self.timing.heartbeat)
        }
    }

    fn is_hopeless(&self, input: PacemakerInput) -> bool {
        let may_guess = self.misses < self.committee.size() && self.dry_turns() < GUESSING_TURNS;
        if self.ticks == 0 && input.leader_is_suspect && may_guess {
            return true;
        }
        // With t operators away, one that has given up leaves the view a vote short.
        let counts_absent = may_guess && input.has_work && self.quitters() > 0;
        let absent = if counts_absent { input.absent } else { 0 };
        // An engine that has the leader's vote gives up only at the second tick.
        let ticks_needed = if input.has_block { 2 } else { 1 };
        self.ticks < ticks_needed && self.quitters() + absent >= self.committee.one_honest()
    }

    /// Whether to tick at a heartbeat. A view that some have given up on may be short of a quorum
    /// when the next entry comes, so an idle log moves on from it, slowly enough that a cheater
    /// cannot make it spin.
    pub fn tidy(&mut self) -> bool {
        let spoiled = self.is_spoiled();
        self.ticks = self.ticks.saturating_add(spoiled.into());
        spoiled
    }

    /// Whether nothing waits for this view, and some have given up on it.
    pub fn is_spoiled(&self) -> bool {
        self.waiting_since.is_none() && self.quitters() > 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const IDLE: PacemakerInput = PacemakerInput {
        now: Instant::LONG_AGO,
        has_work: false,
        has_block: false,
        leader_is_suspect: false,
        leader_last_voted: Instant::NEVER,
        absent: 0,
        round_trips: RoundTrips {
            shortest: Duration::ZERO,
            longest: Duration::ZERO,
            flush_time: Duration::ZERO,
        },
    };
    const BUSY: PacemakerInput = PacemakerInput {
        has_work: true,
        ..IDLE
    };

    fn pace() -> Pacemaker {
        Pacemaker::new(Committee::Seven, Timing::default(), 1)
    }

    #[test]
    fn an_idle_log_ticks_only_to_get_past_a_suspect() {
        let mut pace = pace();
        assert_eq!(pace.poll(IDLE), Err(Instant::NEVER));
        let suspicious = PacemakerInput {
            leader_is_suspect: true,
            ..IDLE
        };
        assert_eq!(pace.poll(suspicious), Ok(()));
        assert_eq!(pace.poll(suspicious), Err(Instant::NEVER));
    }

    #[test]
    fn two_failed_views_cost_no_timeout_and_a_third_doubles_it() {
        let (mut pace, slack) = (pace(), Timing::default().slack);
        for (view, factor) in [(2, 1), (3, 1), (4, 1), (5, 2), (6, 4)] {
            assert_eq!(pace.poll(BUSY), Err(BUSY.now + slack * factor));
            pace.enter(view);
        }
        pace.finalized(6);
        assert_eq!(pace.poll(BUSY), Err(BUSY.now + slack));
    }

    #[test]
    fn views_that_are_replayed_from_the_disk_do_not_lengthen_the_timeout() {
        let (mut pace, slack) = (pace(), Timing::default().slack);
        for view in 2..=20 {
            assert_eq!(pace.poll(BUSY), Err(BUSY.now + slack));
            pace.replay(view);
        }
    }

    #[test]
    fn timeout_grows_across_epochs_until_three_leaders_have_had_a_block_final() {
        let (mut pace, slack) = (pace(), Timing::default().slack);
        for view in 1..=21 {
            assert!(pace.poll(BUSY).is_err());
            pace.enter(view + 1);
            if matches!(view % 7, 0 | 3) {
                pace.finalized(view);
                pace.restart(view + 1);
            }
        }
        assert_eq!(pace.poll(BUSY), Err(BUSY.now + slack * 8));
        pace.finalized(22);
        assert_eq!(pace.poll(BUSY), Err(BUSY.now + slack));
    }

    #[test]
    fn with_two_away_one_that_gives_up_ends_the_view() {
        let mut pace = pace();
        let input = PacemakerInput {
            has_block: true,
            absent: 2,
            ..BUSY
        };
        assert!(pace.poll(input).is_err());
        pace.quit(1, OperatorId(0));
        assert!(pace.poll(PacemakerInput { absent: 1, ..input }).is_err());
        assert_eq!(
            [(); 3].map(|()| pace.poll(input).is_ok()),
            [true, true, false]
        );
    }

    #[test]
    fn jitter_buys_a_leader_up_to_a_round_trip_more() {
        let timeout_ms = |longest_ms| {
            let shortest = Duration::from_millis(60);
            let longest = Duration::from_millis(longest_ms);
            pace()
                .least_timeout(RoundTrips {
                    shortest,
                    longest,
                    ..IDLE.round_trips
                })
                .as_millis()
        };
        assert_eq!([60, 75, 500].map(timeout_ms), [87, 102, 132]);
    }

    #[test]
    fn two_cheaters_cannot_hurry_a_view() {
        let mut pace = pace();
        [0, 1, 1]
            .into_iter()
            .for_each(|voter| pace.quit(1, OperatorId(voter)));
        assert!(pace.poll(BUSY).is_err());
        pace.quit(1, OperatorId(2));
        assert!(pace.poll(BUSY).is_ok());
    }
}
