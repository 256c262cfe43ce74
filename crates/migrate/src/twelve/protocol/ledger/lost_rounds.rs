//! The rounds whose records a refounding's plan has called lost: rule G10.

use super::Ledger;
use bulkhead_primitives::{DeploymentId, Digest, Window};

impl Ledger {
    pub fn is_declared_lost(&self, window: Window) -> bool {
        let fact = fact_of_loss(window.deployment, window.round);
        self.state.enacted.contains(&fact)
    }
}

fn fact_of_loss(deployment: DeploymentId, round: u64) -> Digest {
    Digest::of("lost round", &(deployment, round))
}
