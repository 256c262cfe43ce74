//! The rounds whose records a refounding's plan has called lost: rule G10.

use super::Ledger;
use crate::release::ProtocolVersion;
use bulkhead_primitives::{DeploymentId, Digest, Window};

pub const LOSSES_NOTED_SINCE: ProtocolVersion = 13;

impl Ledger {
    /// Only [`Self::successor`] may follow.
    pub fn declare_lost(&mut self, deployment: DeploymentId, round: u64) {
        if self.protocol() >= LOSSES_NOTED_SINCE {
            self.state.enacted.note(fact_of_loss(deployment, round));
        }
    }

    pub fn is_declared_lost(&self, window: Window) -> bool {
        let fact = fact_of_loss(window.deployment, window.round);
        self.state.enacted.contains(&fact)
    }
}

fn fact_of_loss(deployment: DeploymentId, round: u64) -> Digest {
    Digest::of("lost round", &(deployment, round))
}
