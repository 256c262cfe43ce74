//! Which operators may lack an epoch's seeds.
//!
//! Each seed has five holders, so four lost disks can leave it with one. If that one has missed it, nothing
//! of the epoch can be computed again.

use super::Ledger;
use crate::{genesis::NewEpoch, release::ProtocolVersion};
use bulkhead_primitives::{OperatorId, SeedEpoch};

const NOTED_SINCE: ProtocolVersion = 13;

impl Ledger {
    /// Whether the operator took no part in the epoch's ceremony. It may have fetched the seeds since.
    pub fn has_missed_seeds(&self, epoch: SeedEpoch, operator: OperatorId) -> bool {
        let missed = &self.state.additions.missed_seeds;
        self.protocol() >= NOTED_SINCE
            && (missed.contains(&(epoch, operator)) || epoch < self.first_epoch_of(operator))
    }

    pub(super) fn note_missed_seeds(&mut self, new: &NewEpoch) {
        if self.protocol() < NOTED_SINCE {
            return;
        }
        for operator in self.roster.committee().operators() {
            if new.participants.iter().all(|(it, _)| *it != operator) {
                let missed = &mut self.state.additions.missed_seeds;
                missed.insert((new.epoch, operator));
            }
        }
    }
}
