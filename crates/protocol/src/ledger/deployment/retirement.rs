//! Which round is a retired deployment's last.
//!
//! A load may be saved for the round after the open ones, and the ledger learns of it only later. So
//! where parties post, a retirement lets that one round open too.

use super::{Deployment, OPEN_ROUNDS};

impl Deployment {
    /// Once the deployment is retired, the last round that takes bids. No later one will ever open.
    pub fn last_round(&self) -> Option<u64> {
        self.last_round
    }

    /// False once its last round is open.
    pub fn has_rounds_to_open(&self) -> bool {
        self.last_round
            .is_none_or(|last| last >= self.first_future_round)
    }

    /// Whether it is retired, all its windows are agreed, and all its loads have ended.
    pub fn has_ended(&self) -> bool {
        self.last_round
            .is_some_and(|last| last < self.first_open.round && self.has_loads_for(last + 1))
    }

    pub(in crate::ledger) fn retire(&mut self) {
        let further_rounds = u64::from(self.takes_loads(self.first_future_round - 1));
        // Bidders take a last round for final.
        self.last_round
            .get_or_insert(self.first_future_round - 1 + further_rounds);
    }

    /// The first round that may not be open beside the earliest open one.
    pub(super) fn horizon(&self) -> u64 {
        let horizon = self.first_open.round + OPEN_ROUNDS;
        self.last_round
            .map_or(horizon, |last| horizon.min(last.saturating_add(1)))
    }
}
