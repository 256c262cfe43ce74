//! The stages that a refounding of format 12 has *cut*: they count as over, and nothing was computed or signed
//! for them. No stage is cut any more.

use crate::ledger::Ledger;
use bulkhead_primitives::{Digest, Window};

impl Ledger {
    pub fn is_cut(&self, window: Window) -> bool {
        let Some(genesis) = self.roster.lineage().genesis_of(window) else {
            return false;
        };
        let fact = Digest::of("cut window", &(genesis, window));
        self.state.enacted.contains(&fact)
    }
}
