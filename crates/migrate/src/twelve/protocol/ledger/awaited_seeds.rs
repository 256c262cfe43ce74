//! An epoch whose seeds are *awaited*: rounds have opened under it, and no ceremony has made them yet.

use super::{Ledger, Rejection};
use bulkhead_primitives::SeedEpoch;
use std::cmp::Ordering;

impl Ledger {
    pub fn awaits_seeds(&self) -> bool {
        self.state.awaits_seeds
    }

    pub fn next_epoch(&self) -> SeedEpoch {
        self.state.epochs.len() as SeedEpoch
    }

    pub fn allows_epoch(&self, epoch: SeedEpoch) -> Result<(), Rejection> {
        match epoch.cmp(&self.next_epoch()) {
            Ordering::Less => Err(Rejection::Repeated),
            Ordering::Equal => Ok(()),
            Ordering::Greater => Err(Rejection::OutOfTurn),
        }
    }
}
