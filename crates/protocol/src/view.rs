//! All that a control node has told its worker, at one moment.

use crate::{
    erasure::ErasedEpochs,
    ledger::{Deployment, Ledger},
};
use bulkhead_mpc_core::Seeds;
use bulkhead_primitives::{DeploymentId, OperatorId, SeedEpoch, Window};
use std::{collections::BTreeMap, sync::Arc};

/// Never changed once it is shared, so a task may hold one for as long as it likes. Clones are
/// cheap.
#[derive(Clone)]
pub struct FeedState {
    pub ledger: Ledger,
    pub seeds: BTreeMap<SeedEpoch, Arc<Seeds>>,
    pub erased: ErasedEpochs,
    pub routes: BTreeMap<(DeploymentId, OperatorId), Arc<[String]>>,
    /// Each operator's, by our own cluster file.
    pub gateways: Arc<[Vec<String>]>,
    /// The administrator has closed each deployment's windows up to this one.
    pub closed: BTreeMap<DeploymentId, Window>,
}

impl FeedState {
    pub fn new(ledger: Ledger) -> Self {
        Self {
            ledger,
            seeds: BTreeMap::new(),
            erased: ErasedEpochs::default(),
            routes: BTreeMap::new(),
            gateways: Arc::default(),
            closed: BTreeMap::new(),
        }
    }

    /// For a deployment that this view or an earlier one has shown. The ledger never goes back.
    pub fn deployment(&self, id: DeploymentId) -> &Deployment {
        &self.ledger.deployments()[id as usize]
    }

    /// Where an operator serves a shard.
    pub fn route(
        &self,
        operator: OperatorId,
        deployment: DeploymentId,
        index: u16,
    ) -> Option<&str> {
        let address = self
            .routes
            .get(&(deployment, operator))?
            .get(usize::from(index))?;
        (!address.is_empty()).then_some(address)
    }

    pub fn seeds_of(&self, window: Window) -> Option<Arc<Seeds>> {
        self.seeds
            .get(&self.deployment(window.deployment).epoch_of(window.round))
            .cloned()
    }
}
