//! Which round is a retired deployment's last.
//!
//! Each open round takes postings for the one after it, and the ledger cannot know whether any is saved.
//! So where parties post, a retirement lets one more round open. Whoever sees that round open also sees
//! that it is the last, and posts nothing in it.

use super::{Deployment, OPEN_ROUNDS};
use crate::release::ProtocolVersion;

const ONE_MORE_ROUND_SINCE: ProtocolVersion = 13;

impl Deployment {
    /// Once the deployment is retired, the last round that takes bids. No later one will ever open.
    pub fn last_round(&self) -> Option<u64> {
        if self.awaits_last_round {
            Some(self.first_future_round)
        } else if self.retired {
            Some(self.first_future_round - 1)
        } else {
            None
        }
    }

    /// Whether it is retired, and all its windows are agreed.
    pub fn has_ended(&self) -> bool {
        self.last_round()
            .is_some_and(|last| last < self.first_open.round)
    }

    pub(in crate::ledger) fn retire(&mut self, protocol: ProtocolVersion) {
        // Bidders take a last round for final.
        if self.retired {
            return;
        }
        self.retired = true;
        self.awaits_last_round =
            self.program.form.poster.is_some() && protocol >= ONE_MORE_ROUND_SINCE;
    }

    /// The first round that may not be open beside the earliest open one.
    pub(super) fn horizon(&self) -> u64 {
        let horizon = self.first_open.round + OPEN_ROUNDS;
        self.last_round()
            .map_or(horizon, |last| horizon.min(last + 1))
    }

    pub(super) fn open_up_to_horizon(&mut self) {
        let horizon = self.horizon();
        if self.last_round().is_some_and(|last| last < horizon) {
            self.awaits_last_round = false;
        }
        self.first_future_round = horizon;
    }
}
