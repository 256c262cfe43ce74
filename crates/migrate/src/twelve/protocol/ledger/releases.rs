//! Which release each operator runs, and when the cluster moves on to what they have.

use super::{Ledger, Rejection, is_next, require, require_now};
use crate::twelve::protocol::{
    circuits::Circuits,
    genesis::FORMAT,
    release::{NewRelease, ProtocolVersion, Release},
};
use bulkhead_primitives::{DeploymentId, OperatorId, Signed};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Releases {
    /// An image starts with it, under every protocol.
    pub protocol: ProtocolVersion,
    pub logged: Arc<BTreeMap<OperatorId, NewRelease>>,
}

impl Default for Releases {
    fn default() -> Self {
        Self {
            protocol: FORMAT,
            logged: Arc::default(),
        }
    }
}

impl Releases {
    pub fn protocol(&self) -> ProtocolVersion {
        self.protocol
    }

    pub fn log(&mut self, new: &Signed<NewRelease>) {
        Arc::make_mut(&mut self.logged).insert(new.signer, new.statement.clone());
    }

    pub fn forget(&mut self, leaver: OperatorId) {
        Arc::make_mut(&mut self.logged).remove(&leaver);
    }

    pub fn raise_protocol(&mut self, version: ProtocolVersion) {
        self.protocol = version;
    }
}

impl Ledger {
    pub fn protocol(&self) -> ProtocolVersion {
        self.state.releases.protocol
    }

    pub fn count_releases(&self, is_such: impl Fn(&Release) -> bool) -> usize {
        let logged = self.state.releases.logged.values();
        logged.filter(|it| is_such(&it.release)).count()
    }

    fn release_serial(&self, operator: OperatorId) -> u32 {
        let logged = self.state.releases.logged.get(&operator);
        logged.map_or(0, |it| it.serial)
    }

    pub fn allows_release(&self, new: &Signed<NewRelease>) -> Result<(), Rejection> {
        is_next(new.statement.serial, self.release_serial(new.signer))?;
        require(
            new.statement.release.is_well_formed(),
            "that is no name for a release",
        )
    }

    pub fn allows_protocol(&self, version: ProtocolVersion) -> Result<(), Rejection> {
        require(
            version > self.protocol(),
            "the cluster is on that protocol already, or a later one",
        )?;
        let having = self.count_releases(|release| release.protocols.has(version));
        require_now(
            having >= self.roster().committee().quorum(),
            "too few operators run a release that has that protocol",
        )
    }

    pub fn allows_switch(
        &self,
        deployment: DeploymentId,
        circuits: &Circuits,
    ) -> Result<(), Rejection> {
        self.known(deployment)?.allows_circuits(circuits, None)?;
        let having = self.count_releases(|release| release.has_circuits(circuits.hash));
        require_now(
            having >= self.roster().committee().quorum(),
            "too few operators run a release that has those circuits",
        )
    }

    pub fn follow_releases(&mut self) {
        // Of fewer than all, two could be lying, and the rest too few to compute.
        let all = self.roster().committee().size();
        let logged = self.state.releases.logged.values().map(|it| &it.release);
        let Some(oldest) = logged.min_by_key(|it| it.protocols.newest).cloned() else {
            return;
        };
        let version = oldest.protocols.newest;
        if version > self.protocol() && self.count_releases(|it| it.protocols.has(version)) >= all {
            self.state.releases.raise_protocol(version);
        }
        let Some(previous) = oldest.previous_circuits else {
            return;
        };
        let has_both = |it: &Release| it.circuits == oldest.circuits && it.has_circuits(previous);
        if self.count_releases(has_both) >= all {
            for deployment in &mut self.state.deployments {
                deployment.raise_circuits(previous, oldest.circuits);
            }
        }
    }
}
