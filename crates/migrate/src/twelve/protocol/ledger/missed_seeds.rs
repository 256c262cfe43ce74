//! Which operators may lack an epoch's seeds.

use super::Ledger;
use crate::twelve::protocol::{genesis::NewEpoch, release::ProtocolVersion};

const NOTED_SINCE: ProtocolVersion = 13;

impl Ledger {
    pub fn note_missed_seeds(&mut self, new: &NewEpoch) {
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
