//! An epoch whose seeds are *awaited*: rounds have opened under it, and no ceremony has made them yet.
//!
//! A cluster starts with one if its administrators have agreed on its genesis, since no cheater can
//! hold up a ceremony once there is a log. Nobody can bid in its rounds meanwhile, for want of pad keys.

use super::{Ledger, Rejection};
use bulkhead_primitives::SeedEpoch;
use std::cmp::Ordering;

impl Ledger {
    /// Whether the seeds of [`Self::epoch`] are still to be made.
    pub fn awaits_seeds(&self) -> bool {
        self.state.awaits_seeds
    }

    /// The epoch whose seeds the next ceremony makes.
    pub fn next_epoch(&self) -> SeedEpoch {
        self.state.epochs.len() as SeedEpoch
    }

    pub(super) fn allows_epoch(&self, epoch: SeedEpoch) -> Result<(), Rejection> {
        match epoch.cmp(&self.next_epoch()) {
            Ordering::Less => Err(Rejection::Repeated),
            Ordering::Equal => Ok(()),
            Ordering::Greater => Err(Rejection::OutOfTurn),
        }
    }
}
