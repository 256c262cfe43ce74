//! When a window closes, and how the log moves that after an outage.
//!
//! A window has one close, so rivals in an auction have the same time to bid whichever shards take
//! their sheets. If it closes by the clock, each shard is owed its *least time*: a stretch
//! before the close in which a quorum of operators takes bids. That stretch is the *rush*. An
//! operator that saw it broken in its shard, and whose peers do not refute that, signs an
//! [`OutageReport`]. Reports from t + 1 operators in one shard are a [`MoveClose`], an entry of the
//! log.
//!
//! A move opens every shard of the window again. Each later window then closes at least its least
//! time after the one before, until the schedule has caught up. In a round that was not yet open,
//! that is half a period.
//!
//! The rush of a later stage also has to follow the results of the stage before. If only those were
//! late, the next round has been taking bids all along, and its first stage is owed no more time.
//! See [`Cause`].
//!
//! The log orders moves and seals, so all the seals of an agreed window follow its last move:
//!
//! - it takes a move only from a shard that has no seal, and no seal before the previous window's
//!   shard has one;
//! - a move deletes all seals of its window and of later ones, so nothing is final until the window
//!   is agreed;
//! - a seal names how many moves its signer had seen, and the log refuses one that a move has
//!   overtaken;
//! - a new schedule counts as a move of each of its windows that has no seal, and cannot put off the
//!   close of one that has.

use crate::{ledger::OPEN_ROUNDS, motion::Schedule, schedules::Schedules, timing};
use bulkhead_primitives::{Committee, Shard, Signed, Stages, Statement, Time, Window};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

impl Schedule {
    /// How long a shard takes bids at least. It is under a period, so that late windows catch up.
    pub fn least_time(&self) -> Duration {
        least_time(self.period)
    }
}

fn least_time(period: Duration) -> Duration {
    timing::LEAST_TIME_MAX.min(period / 2)
}

/// What broke a rush.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cause {
    /// Bidders may have been unable to bid, for this window and for later ones.
    Outage,
    /// A quorum took bids throughout, but this later stage was waiting for earlier results.
    LateResults,
}

/// "This shard's rush was broken, and too few of my peers say otherwise."
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutageReport {
    pub shard: Shard,
    /// Its window's close, which is to move.
    pub close: Time,
    /// The [count](Moves::count) of moves in the signer's ledger. So a report serves for one move
    /// only, even if the administrators then put the close back.
    pub moves: u64,
    /// The close that would give the shard what it lacks of its least time.
    pub proposed: Time,
    pub cause: Cause,
}

impl Statement for OutageReport {
    const DOMAIN: &'static str = "outage report";

    fn window(&self) -> Option<Window> {
        Some(self.shard.window)
    }
}

/// An entry of the log that moves a window's close.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveClose {
    /// Where the outage was.
    pub shard: Shard,
    /// From t + 1 operators, in rising order.
    pub reports: Vec<Signed<OutageReport>>,
}

impl MoveClose {
    /// Whether these are enough reports to move that close. Their signatures are checked elsewhere.
    pub fn is_sufficient(&self, close: Time, moves: u64, committee: Committee) -> bool {
        let new_close = self.new_close();
        let is_in_agreement = |report: &Signed<OutageReport>| {
            let report = &report.statement;
            report.shard == self.shard
                && report.close == close
                && report.moves == moves
                && new_close.since(report.proposed) <= timing::CLOCK_SKEW_MAX
        };
        self.reports.len() == committee.one_honest()
            && self
                .reports
                .is_sorted_by(|earlier, later| earlier.signer < later.signer)
            && self.reports.iter().all(is_in_agreement)
    }

    /// The latest proposal. One of them is honest, so cheaters cannot shorten the time, and add
    /// little to it.
    pub fn new_close(&self) -> Time {
        self.reports
            .iter()
            .map(|report| report.statement.proposed)
            .max()
            .unwrap_or_default()
    }

    /// Late results only if every report says so. One of them is honest, so cheaters cannot pass
    /// an outage off as late results, and take from later windows the time that it gives them.
    pub fn cause(&self) -> Cause {
        let mut causes = self.reports.iter().map(|report| report.statement.cause);
        if causes.all(|cause| cause == Cause::LateResults) {
            Cause::LateResults
        } else {
            Cause::Outage
        }
    }
}

/// The moves of a deployment's closes.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moves {
    /// Those that still put off the close of some window that is not agreed.
    recent: BTreeMap<Window, Moved>,
    /// How many have been dropped from `recent`.
    spent: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Moved {
    close: Time,
    times: u64,
    /// Whether any of those moves was for an [outage](Cause::Outage). A further move does not undo
    /// this, or a later window would close sooner than bidders have been told.
    had_outage: bool,
}

impl Moved {
    /// The earliest close that this move of one window leaves to a later one.
    fn earliest_close(
        &self,
        schedules: &Schedules,
        own: Window,
        later: Window,
        stages: impl Stages,
    ) -> Time {
        let between = |period, from, to| {
            let owed = |window| self.time_owed(period, own, window, stages);
            owed(to).saturating_sub(owed(from))
        };
        let mut close = self.close;
        let mut from = own;
        let mut period = schedules.of(own.round).period;
        let coming = schedules.from_round(own.round).skip(1);
        for next in coming.take_while(|it| it.round <= later.round) {
            let first = Window {
                round: next.round,
                stage: 0,
                ..own
            };
            let last = first.previous(stages).unwrap_or(own);
            close = close + between(period, from, last);
            from = last;
            // A longer one would add to the delay, and take that back once the move is spent.
            period = period.min(next.period);
        }
        close + between(period, from, later)
    }

    /// How long after the moved window a later one closes at least, if all windows had this period.
    fn time_owed(
        &self,
        period: Duration,
        own: Window,
        later: Window,
        stages: impl Stages,
    ) -> Duration {
        let mut rushes = later.position(stages).saturating_sub(own.position(stages));
        if !self.had_outage {
            // A round's first stage waits for no results. Were it put off too, a program that is
            // behind its schedule would lose a least time in each round.
            let first_stages = later.round.saturating_sub(own.round);
            rushes = rushes.saturating_sub(first_stages.into());
        }
        let times =
            |span: Duration, count: u128| span.saturating_mul(count.try_into().unwrap_or(u32::MAX));
        let mut owed = times(least_time(period), rushes);
        if self.had_outage {
            // A round that opens only after the move has had no time for bids before its rush. With
            // half a period for each of its windows, the closes still catch up with the schedule.
            let still_open = stages.windows_before(own.round.saturating_add(OPEN_ROUNDS));
            let unopened = (later.position(stages) + 1).saturating_sub(still_open);
            owed = owed.saturating_add(times(period / 2 - least_time(period), unopened));
        }
        owed
    }
}

impl Moves {
    /// When a window that is not agreed closes.
    pub fn close_of(&self, schedules: &Schedules, window: Window, stages: impl Stages) -> Time {
        let mut close = schedules.close_of(window, stages);
        for (earlier, moved) in self.recent.range(..=window) {
            close = close.max(moved.earliest_close(schedules, *earlier, window, stages));
        }
        close
    }

    /// How many moves there have been of this window and of earlier ones. It only grows, and means
    /// nothing once the window is agreed.
    pub fn count(&self, window: Window) -> u64 {
        let recent = self.recent.range(..=window).map(|(_, moved)| moved.times);
        recent.fold(self.spent, u64::saturating_add)
    }

    /// How many moves there have been in all. Each move and each new schedule raises this, and
    /// nothing lowers it.
    pub fn total(&self) -> u64 {
        let recent = self.recent.values().map(|moved| moved.times);
        recent.fold(self.spent, u64::saturating_add)
    }

    pub(crate) fn add(&mut self, window: Window, close: Time, cause: Cause) {
        let moved = self.count_move(window);
        moved.close = close;
        if cause == Cause::Outage {
            moved.had_outage = true;
        }
    }

    fn count_move(&mut self, window: Window) -> &mut Moved {
        let moved = self.recent.entry(window).or_default();
        moved.times += 1;
        moved
    }

    pub(crate) fn first_window(&self) -> Option<Window> {
        self.recent.keys().next().copied()
    }

    /// Takes back the moves of this window and of later ones. The counts stay, or a seal that was void
    /// would be good again.
    pub(crate) fn cancel_from(&mut self, window: Window) {
        for (_, moved) in self.recent.range_mut(window..) {
            moved.close = Time::default();
            moved.had_outage = false;
        }
    }

    /// Counts a move that puts off no close, and so voids the seals of this window and of later
    /// ones.
    pub(crate) fn void_seals(&mut self, window: Window) {
        self.count_move(window);
    }

    /// Drops the moves of agreed windows with which the schedule has caught up.
    pub(crate) fn drop_spent(
        &mut self,
        schedules: &Schedules,
        first_open: Window,
        stages: impl Stages,
    ) {
        let scheduled = schedules.close_of(first_open, stages);
        self.recent.retain(|window, moved| {
            let is_in_force = *window >= first_open
                || moved.earliest_close(schedules, *window, first_open, stages) > scheduled;
            if !is_in_force {
                self.spent += moved.times;
            }
            is_in_force
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures;
    use bulkhead_primitives::OperatorId;

    const STAGES: u8 = 3;
    /// Its least time is 10 s.
    const SCHEDULE: Schedule = Schedule {
        round: 0,
        close: Time { unix_micros: 0 },
        period: Duration::from_secs(20),
    };

    fn window(round: u64, stage: u8) -> Window {
        Window {
            deployment: 0,
            round,
            stage,
        }
    }

    fn at(seconds: u64) -> Time {
        SCHEDULE.close + Duration::from_secs(seconds)
    }

    /// The closes of the four windows from the second stage of round 0 on.
    fn closes(moves: &Moves) -> [Time; 4] {
        [window(0, 1), window(0, 2), window(1, 0), window(1, 1)]
            .map(|window| moves.close_of(&SCHEDULE.into(), window, STAGES))
    }

    #[test]
    fn late_results_give_a_least_time_to_later_stages_but_not_to_the_next_first_one() {
        let mut moves = Moves::default();
        moves.add(window(0, 1), at(100), Cause::LateResults);
        assert_eq!(closes(&moves), [100, 110, 110, 120].map(at));
    }

    #[test]
    fn late_results_do_not_take_back_the_time_that_an_outage_gave() {
        let mut moves = Moves::default();
        moves.add(window(0, 1), at(100), Cause::Outage);
        assert_eq!(closes(&moves), [100, 110, 120, 130].map(at));
        moves.add(window(0, 1), at(101), Cause::LateResults);
        assert_eq!(closes(&moves), [101, 111, 121, 131].map(at));
    }

    #[test]
    fn after_an_outage_the_rounds_that_were_not_open_close_half_a_period_apart() {
        let schedule = Schedule {
            period: Duration::from_secs(100),
            ..SCHEDULE
        };
        let mut moves = Moves::default();
        moves.add(window(0, 0), at(200), Cause::Outage);
        let closes =
            [0, 1, 2, 3, 4].map(|round| moves.close_of(&schedule.into(), window(round, 0), 1));
        assert_eq!(closes, [200, 215, 265, 315, 400].map(at));
    }

    #[test]
    fn one_report_of_an_outage_outweighs_two_of_late_results() {
        let ledger = fixtures::ledger(1);
        let shard = window(0, 1).shard(0);
        let cause_of = |causes: [Cause; 3]| {
            let mut reports = Vec::new();
            for (signer, cause) in (0..).zip(causes) {
                let report = OutageReport {
                    shard,
                    close: at(20),
                    moves: 0,
                    proposed: at(100),
                    cause,
                };
                reports.push(fixtures::sign(&ledger, OperatorId(signer), report));
            }
            MoveClose { shard, reports }.cause()
        };
        assert_eq!(cause_of([Cause::LateResults; 3]), Cause::LateResults);
        for honest in 0..3 {
            let mut causes = [Cause::LateResults; 3];
            causes[honest] = Cause::Outage;
            assert_eq!(cause_of(causes), Cause::Outage);
        }
    }
}
