//! Moves of a close, which each shard had on its own.

use crate::twelve::protocol::motion::Schedule;
use bulkhead_primitives::{Roster, Shard, Signed, Statement, Time, Window};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

pub const OPEN_ROUNDS: u64 = 2;
const LEAST_TIME_MAX: Duration = Duration::from_secs(15);
const CLOCK_SKEW_MAX: Duration = Duration::from_secs(5);

#[derive(Serialize, Deserialize)]
struct OutageReport {
    shard: Shard,
    close: Time,
    moves: u64,
    proposed: Time,
    is_for_late_results: bool,
}

impl Statement for OutageReport {
    const DOMAIN: &'static str = "outage report";
}

#[derive(Deserialize)]
pub struct MoveClose {
    pub shard: Shard,
    reports: Vec<Signed<OutageReport>>,
}

/// Those of one shard.
#[derive(Default)]
pub struct Moves {
    recent: BTreeMap<Window, Moved>,
    spent: u64,
}

#[derive(Default)]
struct Moved {
    close: Time,
    times: u64,
    had_outage: bool,
}

impl Moved {
    fn earliest_close(&self, schedule: &Schedule, own: Window, later: Window, stages: u8) -> Time {
        let position =
            |it: Window| u128::from(it.round) * u128::from(stages) + u128::from(it.stage);
        let times =
            |span: Duration, count: u128| span.saturating_mul(count.try_into().unwrap_or(u32::MAX));
        let least_time = LEAST_TIME_MAX.min(schedule.period / 2);
        let rushes = position(later).saturating_sub(position(own));
        if !self.had_outage {
            let first_stages = later.round.saturating_sub(own.round);
            return self.close + times(least_time, rushes.saturating_sub(first_stages.into()));
        }
        let still_open = u128::from(own.round) + u128::from(OPEN_ROUNDS);
        let unopened = (position(later) + 1).saturating_sub(still_open * u128::from(stages));
        self.close + times(least_time, rushes) + times(schedule.period / 2 - least_time, unopened)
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
        self.spent + recent.sum::<u64>()
    }

    /// Makes the move, if its reports suffice to put off this close.
    pub fn take(&mut self, wanted: &MoveClose, close: Time, roster: &Roster) {
        let MoveClose { shard, reports } = wanted;
        let proposals = reports.iter().map(|it| it.statement.proposed);
        let new_close = proposals.max().unwrap_or_default();
        let agrees = |signed: &Signed<OutageReport>| {
            let report = &signed.statement;
            (report.shard, report.close, report.moves) == (*shard, close, self.count(shard.window))
                && new_close.since(report.proposed) <= CLOCK_SKEW_MAX
                && signed.verify(roster)
        };
        if reports.len() == roster.committee().one_honest()
            && reports.is_sorted_by(|earlier, later| earlier.signer < later.signer)
            && reports.iter().all(agrees)
            && new_close > close
        {
            let moved = self.recent.entry(shard.window).or_default();
            moved.times += 1;
            moved.close = new_close;
            moved.had_outage |= reports.iter().any(|it| !it.statement.is_for_late_results);
        }
    }

    pub fn reschedule(&mut self, first_unsealed: Window) {
        for moved in self.recent.values_mut() {
            moved.close = Time::default();
            moved.had_outage = false;
        }
        self.recent.entry(first_unsealed).or_default().times += 1;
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
