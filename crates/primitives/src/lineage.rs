//! Which genesis each round belongs to, in a cluster that has been refounded after a disaster.
//!
//! The rounds that a refounding keeps stay under the genesis in which they were agreed. So their
//! sheets, receipts, heads and vouchers hold as they are, however many there are and wherever they
//! are stored. Nothing that the old cluster has signed about a later round counts.

use crate::{DeploymentId, Digest, OperatorId, PublicKey, Window};
use serde::{Deserialize, Serialize};

/// A cluster that has been given up.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ancestor {
    pub genesis: Digest,
    /// For each deployment, the first round that its successor has declared void.
    pub void_from: Vec<u64>,
    /// Each key that had replaced another by then, in order. The successor's log starts under those.
    pub new_keys: Vec<(OperatorId, PublicKey)>,
}

impl Ancestor {
    /// All rounds are void in a deployment that the successor was not shown.
    pub fn first_void_round(&self, deployment: DeploymentId) -> u64 {
        let known = self.void_from.get(deployment as usize);
        known.copied().unwrap_or(0)
    }
}

/// A cluster's ancestors, the oldest first.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Lineage(pub Vec<Ancestor>);

impl Lineage {
    /// The ancestor's genesis under which this window was agreed. `None` if it is the cluster's own.
    pub fn genesis_of(&self, window: Window) -> Option<&Digest> {
        // A later refounding may have voided a round that an earlier one had kept.
        let is_kept = |it: &&Ancestor| window.round < it.first_void_round(window.deployment);
        let oldest = self.0.iter().rev().take_while(is_kept).last()?;
        Some(&oldest.genesis)
    }

    pub fn contains(&self, genesis: &Digest) -> bool {
        self.0.iter().any(|it| it.genesis == *genesis)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_belongs_to_the_last_cluster_that_opened_it() {
        let genesis = |number: u8| Digest::of("test", &number);
        let ancestor = |number, round| Ancestor {
            genesis: genesis(number),
            void_from: vec![round],
            new_keys: Vec::new(),
        };
        let lineage = Lineage(vec![ancestor(0, 10), ancestor(1, 8), ancestor(2, 12)]);
        let of = |deployment, round| {
            let window = Window {
                deployment,
                round,
                stage: 1,
            };
            lineage.genesis_of(window).copied()
        };
        assert_eq!(of(0, 7), Some(genesis(0)));
        assert_eq!(of(0, 8), Some(genesis(2)));
        assert_eq!(of(0, 11), Some(genesis(2)));
        assert_eq!(of(0, 12), None);
        assert_eq!(of(1, 0), None);
    }
}
