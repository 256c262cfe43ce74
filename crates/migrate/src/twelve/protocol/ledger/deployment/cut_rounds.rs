//! Ending a round after the stages that a disaster has left whole: rule G11.

use crate::twelve::protocol::ledger::Ledger;
use bulkhead_primitives::{Digest, Window};

impl Ledger {
    pub fn is_cut(&self, window: Window) -> bool {
        self.roster.lineage().genesis_of(window).is_some()
            && self.state.enacted.contains(&self.fact_of_cut(window))
    }

    fn fact_of_cut(&self, window: Window) -> Digest {
        Digest::of("cut window", &(self.roster.genesis_of(window), window))
    }
}
