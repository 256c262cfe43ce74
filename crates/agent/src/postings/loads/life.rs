//! When a load is posted, and when it ends. This has no I/O, so that a test can try every order of events.
//!
//! A folder posts a load for round R + 1 only if, since the load was made,
//!
//! 1. the verified results of every round before R show no award of it,
//! 2. the final listing of round R has no auction of it, and
//! 3. no final listing has ended it. If one is lost, the load is held, and only its owner lifts that.
//!
//! A load ends only by such a result or listing. All of that is the operators' word, and none is the
//! folder's memory. So a restored folder, or a second one, comes to the same end or holds the load.

use serde::{Deserialize, Serialize};
use std::fmt;
use utoipa::ToSchema;

#[derive(
    Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum LoadState {
    /// For its first auction, or its next.
    Waiting,
    /// Its auction takes bids, or has no result yet.
    Open,
    /// It is not posted until it is resumed, since it may have been cancelled, or its inputs were changed by hand.
    Held,
    Awarded,
    Expired,
    Cancelled,
    /// An auction that cannot be told from its own was awarded, or may have been. It runs no more.
    Unknown,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Run {
    pub round: u64,
    pub auction: u32,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Life {
    pub state: LoadState,
    /// Its latest auction. Null before the first.
    pub run: Option<Run>,
    /// It may still be awarded, until its state is `cancelled` or `expired`.
    pub cancel_requested: bool,
    /// The first round whose results are not yet in `state`.
    pub unread_round: u64,
}

/// What a round's final listing has under the load's reference.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Listed {
    Auction(u32),
    Withdrawal,
    Nothing,
    Forgotten,
}

/// What a round's results say of the load.
#[derive(Clone, Copy)]
pub enum Finding {
    Awarded,
    /// Some award of the round may be the load's.
    Unclear,
    Unawarded,
    /// It has no award, and its auction may have had other values than the load's.
    Amended,
}

/// Whether the load may run in the next round. That may go by a clock, so no end follows from it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Timing {
    Early,
    Due,
    Late,
}

/// What the next round's listing should have of the load.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Posting,
    Withdrawal,
    /// Its [expiry mark](super::span).
    Expiry,
}

impl LoadState {
    pub fn is_live(self) -> bool {
        matches!(self, Self::Waiting | Self::Open | Self::Held)
    }
}

/// As in JSON.
impl fmt::Display for LoadState {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&format!("{self:?}").to_lowercase())
    }
}

impl Life {
    pub fn new(round: u64) -> Self {
        Self {
            state: LoadState::Waiting,
            run: None,
            cancel_requested: false,
            unread_round: round,
        }
    }

    pub fn is_at(&self, round: u64) -> bool {
        self.state.is_live() && self.unread_round == round
    }

    /// Its auction in its unread round, if it has been seen to have one.
    pub fn auction(&self) -> Option<u32> {
        let run = self.run.filter(|run| run.round == self.unread_round)?;
        Some(run.auction)
    }

    /// Takes in the listing of its unread round, once or again. `is_last` is whether every folder can tell that
    /// the load runs in no later one.
    pub fn see(&mut self, listed: Listed, is_last: bool) {
        match listed {
            Listed::Auction(auction) => {
                let round = self.unread_round;
                self.run = Some(Run { round, auction });
                // An auction lifts no hold. It may be from before the listing that was lost, or posted by hand.
                if self.state != LoadState::Held {
                    self.state = LoadState::Open;
                }
            }
            Listed::Withdrawal => self.state = LoadState::Cancelled,
            Listed::Nothing if is_last => self.state = LoadState::Expired,
            Listed::Nothing => {}
            // It may have ended the load, and another folder may have said so.
            Listed::Forgotten => self.state = LoadState::Held,
        }
    }

    /// Takes in the results of its unread round, whose listing it has seen.
    pub fn read(&mut self, finding: Finding, is_last: bool) {
        if !self.state.is_live() {
            return;
        }
        self.unread_round += 1;
        self.state = match finding {
            Finding::Awarded => LoadState::Awarded,
            Finding::Unclear => LoadState::Unknown,
            Finding::Unawarded | Finding::Amended if is_last => LoadState::Expired,
            Finding::Amended if !self.cancel_requested => LoadState::Held,
            Finding::Unawarded | Finding::Amended if self.state == LoadState::Held => {
                LoadState::Held
            }
            Finding::Unawarded | Finding::Amended => LoadState::Waiting,
        };
    }

    /// For the round after `round`, whose listing it has seen.
    pub fn step(&self, round: u64, timing: Timing) -> Option<Step> {
        // An earlier auction may yet turn out to be awarded.
        if !self.is_at(round) {
            return None;
        }
        match timing {
            _ if self.cancel_requested => Some(Step::Withdrawal),
            Timing::Late => Some(Step::Expiry),
            Timing::Due if self.state == LoadState::Waiting => Some(Step::Posting),
            Timing::Due | Timing::Early => None,
        }
    }

    pub fn cancel(&mut self) {
        self.cancel_requested |= self.state.is_live();
    }

    pub fn hold(&mut self) {
        if self.state.is_live() {
            self.state = LoadState::Held;
        }
    }

    pub fn resume(&mut self) {
        if self.state == LoadState::Held {
            self.state = match self.auction() {
                Some(_) => LoadState::Open,
                None => LoadState::Waiting,
            };
        }
    }

    /// A refounding has undone the listings and results from this round on. One of them may have ended the load.
    pub fn void_from(&mut self, round: u64) {
        let has_lost_run = self.run.take_if(|run| run.round >= round).is_some();
        if self.state.is_live() || (self.state == LoadState::Awarded && has_lost_run) {
            self.state = LoadState::Held;
            self.unread_round = self.unread_round.min(round);
        }
    }
}
