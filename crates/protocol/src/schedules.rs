//! Which schedule each of a deployment's rounds closes by.
//!
//! A schedule holds from its round on, so the rounds before keep the closes that bidders have been told.

use crate::motion::Schedule;
use bulkhead_primitives::{Stages, Time, Window};
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedules {
    /// It also counts back, for the rounds before its own.
    first: Schedule,
    /// By rising round.
    later: Vec<Schedule>,
}

impl From<Schedule> for Schedules {
    fn from(first: Schedule) -> Self {
        Self {
            first,
            later: Vec::new(),
        }
    }
}

impl Schedules {
    /// Every calendar carries them all.
    pub const COUNT_MAX: usize = 16;

    pub fn of(&self, round: u64) -> Schedule {
        let begun = self.later.iter().rfind(|it| it.round <= round);
        begun.copied().unwrap_or(self.first)
    }

    /// The one that was set last.
    pub fn latest(&self) -> Schedule {
        self.of(u64::MAX)
    }

    pub fn close_of(&self, window: Window, stages: impl Stages) -> Time {
        self.of(window.round).close_of(window, stages)
    }

    /// That of a round, and all that begin after it.
    pub fn from_round(&self, round: u64) -> impl Iterator<Item = Schedule> {
        let coming = self.later.iter().filter(move |it| it.round > round);
        std::iter::once(self.of(round)).chain(coming.copied())
    }

    /// Among the rounds from this one on that close by the clock. Zero if none does.
    pub fn shortest_period_from(&self, round: u64) -> Duration {
        let periods = self.from_round(round).map(|it| it.period);
        periods.filter(|it| !it.is_zero()).min().unwrap_or_default()
    }

    pub(crate) fn count(&self) -> usize {
        1 + self.later.len()
    }

    /// With `new` in the place of all that held from its round on, and without those that ended before `first_needed`.
    pub(crate) fn followed_by(&self, new: Schedule, first_needed: u64) -> Self {
        let coming = self.from_round(first_needed).skip(1);
        let kept = coming.filter(|it| it.round < new.round);
        Self {
            first: self.of(first_needed),
            later: kept.chain([new]).collect(),
        }
    }

    /// Whether the first window of each schedule after this round closes at least half a period after the window
    /// before it, by the shorter of the two periods. A [move](crate::close) leaves as much between two closes.
    pub(crate) fn are_in_order_after(&self, start: Window, stages: impl Stages) -> bool {
        let mut coming = self.later.iter().filter(|it| it.round > start.round);
        coming.all(|schedule| {
            let round = schedule.round - 1;
            let last = Window {
                round,
                stage: stages.stages_of(round) - 1,
                ..start
            };
            let before = self.of(round);
            before.close_of(last, stages) + before.period.min(schedule.period) / 2 <= schedule.close
        })
    }

    /// Has the first count back from no later round than this, so that other stages from there on move no earlier close.
    pub(crate) fn anchor_by(&mut self, window: Window, stages: impl Stages) {
        if self.first.round > window.round {
            self.first.close = self.first.close_of(window, stages);
            self.first.round = window.round;
        }
    }
}
