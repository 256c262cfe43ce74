//! Ending a round after the stages that a disaster has left whole: rule G11.
//!
//! To open such a round again would give those stages a second result. To run only the rest of it would
//! take its old genesis and seeds, under which the lost machines may have run that rest already. So its later
//! stages are *cut*: they count as over, and the successor signs and computes nothing for them.

use super::{Deployment, OPEN_ROUNDS};
use crate::{ledger::Ledger, release::ProtocolVersion};
use bulkhead_primitives::{Digest, Window};

const CUTS_SINCE: ProtocolVersion = 13;

impl Ledger {
    /// State passes from a round to the next only through its last stage.
    pub fn may_cut_rounds_of(&self, deployment: &Deployment) -> bool {
        self.protocol() >= CUTS_SINCE && deployment.program.form.state_key.is_none()
    }

    /// Cuts this window and the rest of its round. Only [`Self::successor`] may follow, which must void
    /// the next round.
    pub fn cut_round_from(&mut self, first: Window) {
        let deployment = &mut self.state.deployments[first.deployment as usize];
        deployment.cut_round_from(first);
        for stage in first.stage..deployment.program.form.stages {
            let fact = self.fact_of_cut(Window { stage, ..first });
            self.state.enacted.note(fact);
        }
    }

    /// The ledger never forgets this.
    pub fn is_cut(&self, window: Window) -> bool {
        window.stage > 0
            && self.roster.lineage().genesis_of(window).is_some()
            && self.state.enacted.contains(&self.fact_of_cut(window))
    }

    /// It names the genesis, since a later refounding may void the whole round, which then has every stage.
    fn fact_of_cut(&self, window: Window) -> Digest {
        Digest::of("cut window", &(self.roster.genesis_of(window), window))
    }
}

impl Deployment {
    fn cut_round_from(&mut self, first: Window) {
        self.first_open = Window {
            round: first.round + 1,
            stage: 0,
            ..first
        };
        if !self.retired {
            self.first_future_round = self.first_open.round + OPEN_ROUNDS;
        }
        self.seals.retain(|shard, _| shard.window < first);
        self.party_seals.retain(|shard, _| shard.window < first);
        // Later rounds would wait for the last voucher of each shard that ends here.
        let last = Window {
            stage: self.program.form.stages - 1,
            ..first
        };
        for index in self.sharding(first.round + 1).count()..self.sharding(first.round).count() {
            self.vouched.insert(index, last);
        }
    }
}
