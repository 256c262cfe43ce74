//! Ending a round after the stages that a disaster has left whole: rule G11.
//!
//! To open such a round again would give those stages a second result. To run only the rest of it would
//! take its old genesis and seeds, under which the lost machines may have run that rest already. So its later
//! stages are *cut*: they count as over, and the successor signs and computes nothing for them.
//!
//! So are all the stages of an agreed round that the survivors can neither serve nor finish, since bidders
//! may have read its results.
//!
//! State passes from a round to the next only through its last stage. So a rule with state is *stopped* at a cut.

use super::{Deployment, OPEN_ROUNDS};
use crate::{ledger::Ledger, release::ProtocolVersion};
use bulkhead_primitives::{DeploymentId, Digest, Window};
use std::ops::Range;

const CUTS_SINCE: ProtocolVersion = 13;

impl Ledger {
    /// Cuts these windows, which end with a round. Only [`Self::successor`] may follow, which must void
    /// the next round.
    pub fn cut(&mut self, windows: Range<Window>) {
        // A node of an earlier protocol would compute them, with no bids.
        if self.protocol() < CUTS_SINCE {
            self.state.releases.raise_protocol(CUTS_SINCE);
        }
        let deployment = &mut self.state.deployments[windows.start.deployment as usize];
        deployment.cut(&windows);
        let stages = &deployment.rules().clone();
        let mut window = windows.start;
        while window < windows.end {
            let fact = self.fact_of_cut(window);
            self.state.enacted.note(fact);
            window = window.next(stages);
        }
    }

    /// Ends a deployment with its last agreed round. Only [`Self::successor`] may follow.
    pub fn stop(&mut self, deployment: DeploymentId) {
        let deployment = &mut self.state.deployments[deployment as usize];
        deployment.retire();
        deployment.first_future_round = deployment.first_open.round;
    }

    /// The ledger never forgets this.
    pub fn is_cut(&self, window: Window) -> bool {
        self.roster.lineage().genesis_of(window).is_some()
            && self.state.enacted.contains(&self.fact_of_cut(window))
    }

    /// It names the genesis, since a later refounding may void the whole round, which then has every stage.
    fn fact_of_cut(&self, window: Window) -> Digest {
        Digest::of("cut window", &(self.roster.genesis_of(window), window))
    }
}

impl Deployment {
    fn cut(&mut self, windows: &Range<Window>) {
        let first = windows.start;
        self.first_open = windows.end;
        if !self.retired {
            self.first_future_round = self.first_open.round + OPEN_ROUNDS;
        }
        self.seals.retain(|shard, _| shard.window < first);
        self.party_seals.retain(|shard, _| shard.window < first);
        // Later rounds would wait for the last voucher of each shard that ends here.
        for round in first.round..windows.end.round {
            let last = Window {
                round,
                stage: self.rules().of(round).stages - 1,
                ..first
            };
            for index in self.sharding(round + 1).count()..self.sharding(round).count() {
                self.vouched.insert(index, last);
            }
        }
    }
}
