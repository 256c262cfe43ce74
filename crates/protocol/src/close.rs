//! When a window closes, and how the log moves that after an outage.
//!
//! A window that closes by the clock is owed its *least time*: an unbroken stretch before its close in which a
//! quorum of operators takes bids. That stretch is the window's *rush*. An operator that saw it broken signs an
//! [`OutageReport`], and a quorum of reports is a [`MoveClose`], an entry of the log. The log takes it if
//!
//! - t + 1 of the signers have not sealed, so that no five seals can be had without one of them;
//! - none of the shard's seals is in the log, and the shard has moved the close fewer than [`MOVES_MAX`] times.
//!
//! Those who have sealed stay sealed, and sign as witnesses. We ask for a quorum, and not just for the t + 1,
//! because two cheaters and one honest operator that was down alone would be t + 1.
//!
//! Each later window then closes at least its least time after the one before, until the schedule has caught up.

use crate::motion::Schedule;
use bulkhead_primitives::{Committee, Shard, Signed, Statement, Time, Window};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};

/// How often one shard's outages can move the close of its window. Shards come back from one outage at different
/// times, so if they shared this number, the early ones would leave none for the last.
pub const MOVES_MAX: u8 = 3;
/// Long enough for every bidder to connect again and resend, and short enough to wait for a result.
const LEAST_TIME_MAX: Duration = Duration::from_secs(15);

impl Schedule {
    /// How long a window takes bids at least. It is under a period, so that late windows catch up.
    pub fn least_time(&self) -> Duration {
        LEAST_TIME_MAX.min(self.period / 2)
    }
}

/// "Since this shard's rush began, I have not been in touch with a quorum all the time. I am now."
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutageReport {
    pub shard: Shard,
    /// The close that is to move. So a report serves for one move only.
    pub close: Time,
    /// The close that would give the window its least time, by the signer's clock.
    pub proposed: Time,
    pub has_sealed: bool,
}

impl Statement for OutageReport {
    const DOMAIN: &'static str = "outage report";
}

/// An entry of the log that moves a window's close.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveClose {
    pub shard: Shard,
    /// From a quorum of operators, in rising order.
    pub reports: Vec<Signed<OutageReport>>,
}

impl MoveClose {
    /// Whether these are enough reports to move that close. Their signatures are checked elsewhere.
    pub fn is_sufficient(&self, close: Time, committee: Committee) -> bool {
        let is_about_it = |report: &Signed<OutageReport>| {
            report.statement.shard == self.shard && report.statement.close == close
        };
        let unsealed = self.reports.iter().filter(|report| !report.statement.has_sealed).count();
        self.reports.len() == committee.quorum()
            && self.reports.is_sorted_by(|earlier, later| earlier.signer < later.signer)
            && self.reports.iter().all(is_about_it)
            && unsealed >= committee.witnesses()
    }

    /// The median of the proposals. Of a quorum, it lies between two honest ones, whatever cheaters propose.
    pub fn new_close(&self) -> Time {
        let mut proposals: Vec<Time> = self.reports.iter().map(|report| report.statement.proposed).collect();
        proposals.sort_unstable();
        proposals.get(proposals.len() / 2).copied().unwrap_or_default()
    }
}

/// The moves that still put off the close of some window that is not agreed.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Moves(BTreeMap<Window, Moved>);

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Moved {
    close: Time,
    /// By the index of the shard that asked.
    times: BTreeMap<u16, u8>,
}

impl Moves {
    /// When a window that is not agreed closes.
    pub fn close_of(&self, schedule: &Schedule, window: Window, stages: u8) -> Time {
        let mut close = schedule.close_of(window, stages);
        for (earlier, moved) in self.0.range(..=window) {
            close = close.max(moved.close + least_time_between(schedule, *earlier, window, stages));
        }
        close
    }

    /// How often this shard has moved its window's close.
    pub fn times(&self, shard: Shard) -> u8 {
        let Some(moved) = self.0.get(&shard.window) else { return 0 };
        moved.times.get(&shard.index).copied().unwrap_or(0)
    }

    pub(crate) fn add(&mut self, shard: Shard, close: Time) {
        let moved = self.0.entry(shard.window).or_default();
        moved.close = close;
        *moved.times.entry(shard.index).or_default() += 1;
    }

    /// Drops the moves of agreed windows with which the schedule has caught up.
    pub(crate) fn drop_spent(&mut self, schedule: &Schedule, first_open: Window, stages: u8) {
        let scheduled = schedule.close_of(first_open, stages);
        self.0.retain(|window, moved| {
            *window >= first_open
                || moved.close + least_time_between(schedule, *window, first_open, stages) > scheduled
        });
    }
}

/// The least time from one window's close to that of a later window.
fn least_time_between(schedule: &Schedule, earlier: Window, later: Window, stages: u8) -> Duration {
    let index = |window: Window| u128::from(window.round) * u128::from(stages) + u128::from(window.stage);
    let windows = index(later).saturating_sub(index(earlier));
    schedule.least_time().saturating_mul(windows.try_into().unwrap_or(u32::MAX))
}
