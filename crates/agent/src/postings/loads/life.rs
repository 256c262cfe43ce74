//! When a load is posted, and when it ends. This has no I/O, so that a test can try every order of events.
//!
//! A load is posted for round R + 1 only if
//!
//! 1. the verified results of every round before R show that it was not awarded, and
//! 2. the final listing of round R lacks it.
//!
//! So no two of its auctions both end in an award. Both facts are the operators' word, and neither is
//! the folder's memory, so that holds for a restored folder too.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LoadState {
    /// For its first auction, or its next.
    Waiting,
    /// Its auction takes bids, or has no result yet.
    Open,
    Awarded,
    Expired,
    Cancelled,
    /// An auction just like it was awarded, and the operators no longer say under which reference. It runs no more.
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
    /// An auction that is listed already may still award it.
    pub cancel_requested: bool,
    /// The first round whose results are not yet in `state`.
    pub unread_round: u64,
}

/// What one round's results say of a load.
#[derive(Clone, Copy)]
pub enum Finding {
    Awarded(u32),
    Unawarded(u32),
    /// None is known to be its auction, but one with its parameters and no known reference was awarded.
    Lookalike,
    Nothing,
}

/// The last thing that the party has signed under the load's id, for the next round.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Signed {
    Posting,
    Withdrawal,
}

/// Whether the load may run in the next round.
#[derive(Clone, Copy)]
pub enum Timing {
    Early,
    Due,
    Late,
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

    pub fn is_live(&self) -> bool {
        matches!(self.state, LoadState::Waiting | LoadState::Open)
    }

    pub fn is_at(&self, round: u64) -> bool {
        self.is_live() && self.unread_round == round
    }

    /// Takes in the results of its unread round.
    pub fn read(&mut self, finding: Finding) {
        let round = self.unread_round;
        self.unread_round += 1;
        if let Finding::Awarded(auction) | Finding::Unawarded(auction) = finding {
            self.run = Some(Run { round, auction });
        }
        self.state = match finding {
            Finding::Awarded(_) => LoadState::Awarded,
            Finding::Lookalike => LoadState::Unknown,
            Finding::Unawarded(_) | Finding::Nothing => LoadState::Waiting,
        };
    }

    /// What to sign for the round after `round`, whose final listing has the load as auction `listed`.
    pub fn decide(
        &mut self,
        round: u64,
        listed: Option<u32>,
        signed: Option<Signed>,
        timing: Timing,
    ) -> Option<Signed> {
        if !self.is_at(round) {
            return None;
        }
        if let Some(auction) = listed {
            self.state = LoadState::Open;
            self.run = Some(Run { round, auction });
            return None;
        }
        // Only the next listing says which version has counted, so the load cannot end before that.
        if let Some(signed) = signed {
            let must_withdraw = self.cancel_requested && signed == Signed::Posting;
            return must_withdraw.then_some(Signed::Withdrawal);
        }
        match timing {
            _ if self.cancel_requested => self.state = LoadState::Cancelled,
            Timing::Late => self.state = LoadState::Expired,
            Timing::Due => return Some(Signed::Posting),
            Timing::Early => {}
        }
        None
    }
}
