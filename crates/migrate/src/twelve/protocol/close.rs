//! When a window closes, and how the log moves that after an outage.

use crate::twelve::protocol::{ledger::OPEN_ROUNDS, motion::Schedule};
use bulkhead_primitives::{Committee, Shard, Signed, Statement, Time, Window};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

impl Schedule {
    pub fn least_time(&self) -> Duration {
        LEAST_TIME_MAX.min(self.period / 2)
    }
}

const LEAST_TIME_MAX: Duration = Duration::from_secs(15);
const CLOCK_SKEW_MAX: Duration = Duration::from_secs(5);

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
    /// The count of moves in the signer's ledger. So a report serves for one move
    /// only, even if the administrators then put the close back.
    pub moves: u64,
    /// The close that would give the shard its least time.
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
    pub fn is_sufficient(&self, close: Time, moves: u64, committee: Committee) -> bool {
        let new_close = self.new_close();
        let is_in_agreement = |report: &Signed<OutageReport>| {
            let report = &report.statement;
            report.shard == self.shard
                && report.close == close
                && report.moves == moves
                && new_close.since(report.proposed) <= CLOCK_SKEW_MAX
        };
        self.reports.len() == committee.one_honest()
            && self
                .reports
                .is_sorted_by(|earlier, later| earlier.signer < later.signer)
            && self.reports.iter().all(is_in_agreement)
    }

    pub fn new_close(&self) -> Time {
        self.reports
            .iter()
            .map(|report| report.statement.proposed)
            .max()
            .unwrap_or_default()
    }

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
    pub recent: BTreeMap<Window, Moved>,
    /// How many have been dropped from `recent`.
    pub spent: u64,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moved {
    pub close: Time,
    pub times: u64,
    /// Whether any of those moves was for an outage. A further move does not undo
    /// this, or a later window would close sooner than bidders have been told.
    pub had_outage: bool,
}

impl Moved {
    fn earliest_close(&self, schedule: &Schedule, own: Window, later: Window, stages: u8) -> Time {
        let position = |window: Window| {
            u128::from(window.round) * u128::from(stages) + u128::from(window.stage)
        };
        let mut rushes = position(later).saturating_sub(position(own));
        if !self.had_outage {
            // A round's first stage waits for no results. Were it put off too, a program that is
            // behind its schedule would lose a least time in each round.
            let first_stages = later.round.saturating_sub(own.round);
            rushes = rushes.saturating_sub(first_stages.into());
        }
        let times =
            |span: Duration, count: u128| span.saturating_mul(count.try_into().unwrap_or(u32::MAX));
        let mut close = self.close + times(schedule.least_time(), rushes);
        if self.had_outage {
            // A round that opens only after the move has had no time for bids before its rush. With
            // half a period for each of its windows, the closes still catch up with the schedule.
            let still_open = u128::from(own.round) + u128::from(OPEN_ROUNDS);
            let unopened = (position(later) + 1).saturating_sub(still_open * u128::from(stages));
            close = close + times(schedule.period / 2 - schedule.least_time(), unopened);
        }
        close
    }
}

impl Moves {
    pub fn close_of(&self, schedule: &Schedule, window: Window, stages: u8) -> Time {
        let mut close = schedule.close_of(window, stages);
        for (earlier, moved) in self.recent.range(..=window) {
            close = close.max(moved.earliest_close(schedule, *earlier, window, stages));
        }
        close
    }

    pub fn count(&self, window: Window) -> u64 {
        let recent = self.recent.range(..=window).map(|(_, moved)| moved.times);
        recent.fold(self.spent, u64::saturating_add)
    }

    pub fn add(&mut self, window: Window, close: Time, cause: Cause) {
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

    pub fn cancel(&mut self) {
        for moved in self.recent.values_mut() {
            moved.close = Time::default();
            moved.had_outage = false;
        }
    }

    pub fn void_seals(&mut self, window: Window) {
        self.count_move(window);
    }

    pub fn drop_spent(&mut self, schedule: &Schedule, first_open: Window, stages: u8) {
        let scheduled = schedule.close_of(first_open, stages);
        self.recent.retain(|window, moved| {
            let is_in_force = *window >= first_open
                || moved.earliest_close(schedule, *window, first_open, stages) > scheduled;
            if !is_in_force {
                self.spent += moved.times;
            }
            is_in_force
        });
    }
}
