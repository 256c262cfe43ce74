//! Which release each operator runs, and when the cluster moves on to what they have.

#[cfg(test)]
mod tests;

use super::{Ledger, Rejection, is_next, require, require_now};
use crate::{
    circuits::Circuits,
    release::{FIRST_PROTOCOL, NewRelease, PROTOCOLS, ProtocolVersion, Release},
    snapshot::Image,
};
use bulkhead_primitives::{DeploymentId, Digest, OperatorId, Signed, Window, codec};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Releases {
    /// An image starts with it, under every protocol.
    protocol: ProtocolVersion,
    logged: Arc<BTreeMap<OperatorId, NewRelease>>,
}

impl Default for Releases {
    fn default() -> Self {
        Self {
            protocol: FIRST_PROTOCOL,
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

    /// A leaver's word must raise no version that the newcomer may lack.
    pub fn forget(&mut self, leaver: OperatorId) {
        Arc::make_mut(&mut self.logged).remove(&leaver);
    }
}

impl Image {
    /// Any release can tell this, even if it cannot read the rest.
    pub fn protocol(&self) -> ProtocolVersion {
        codec::decode_start(self.bytes()).map_or(FIRST_PROTOCOL, |(version, _)| version)
    }
}

impl Ledger {
    pub fn protocol(&self) -> ProtocolVersion {
        self.state.releases.protocol
    }

    /// Whether the window's round opened under this protocol or a later one. Once it is open, that never changes.
    pub fn opened_under(&self, version: ProtocolVersion, window: Window) -> bool {
        let was_open_before = (0..u64::BITS).any(|level| {
            let fact = fact_of_rounds(version, window.deployment, level, window.round >> level);
            self.state.enacted.contains(&fact)
        });
        self.protocol() >= version && !was_open_before
    }

    pub(super) fn raise_protocol(&mut self, newest: ProtocolVersion) {
        let state = &mut self.state;
        // Later ones are of releases that we cannot follow.
        for version in state.releases.protocol + 1..=newest.min(PROTOCOLS.newest) {
            for deployment in &state.deployments {
                // The rounds before this one are a block for each of its bits.
                let end = deployment.first_future_round();
                for level in (0..u64::BITS).filter(|level| end >> level & 1 == 1) {
                    let block = (end >> level) - 1;
                    let fact = fact_of_rounds(version, deployment.id, level, block);
                    state.enacted.note(fact);
                }
            }
        }
        state.releases.protocol = newest;
    }

    /// What the operator last said that it runs.
    pub fn release(&self, operator: OperatorId) -> Option<&Release> {
        let logged = self.state.releases.logged.get(&operator);
        logged.map(|it| &it.release)
    }

    /// What an operator signs to say that it runs this now.
    pub fn next_release(&self, operator: OperatorId, release: Release) -> NewRelease {
        let serial = self.release_serial(operator).saturating_add(1);
        NewRelease { serial, release }
    }

    /// How many operators have logged such a release.
    pub fn count_releases(&self, is_such: impl Fn(&Release) -> bool) -> usize {
        let logged = self.state.releases.logged.values();
        logged.filter(|it| is_such(&it.release)).count()
    }

    /// Whether no operator has ever logged another.
    pub fn has_only_run(&self, release: &Release) -> bool {
        let mut logged = self.state.releases.logged.values();
        logged.all(|it| it.serial == 1 && it.release == *release)
    }

    /// Whether the first release that the operator has logged is its only one, and has this protocol.
    pub fn began_with(&self, operator: OperatorId, version: ProtocolVersion) -> bool {
        let has_it = |release: &Release| release.protocols.has(version);
        self.release_serial(operator) == 1 && self.release(operator).is_some_and(has_it)
    }

    fn release_serial(&self, operator: OperatorId) -> u32 {
        let logged = self.state.releases.logged.get(&operator);
        logged.map_or(0, |it| it.serial)
    }

    pub(super) fn allows_release(&self, new: &Signed<NewRelease>) -> Result<(), Rejection> {
        is_next(new.statement.serial, self.release_serial(new.signer))?;
        require(
            new.statement.release.is_well_formed(),
            "that is no name for a release",
        )
    }

    pub(super) fn allows_protocol(&self, version: ProtocolVersion) -> Result<(), Rejection> {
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

    pub(super) fn allows_switch(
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

    /// Moves on to whatever every operator has.
    pub(super) fn follow_releases(&mut self) {
        // Of fewer than all, two could be lying, and the rest too few to compute.
        let all = self.roster().committee().size();
        let logged = self.state.releases.logged.values().map(|it| &it.release);
        let Some(oldest) = logged.min_by_key(|it| it.protocols.newest).cloned() else {
            return;
        };
        let version = oldest.protocols.newest;
        if version > self.protocol() && self.count_releases(|it| it.protocols.has(version)) >= all {
            self.raise_protocol(version);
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

/// "The rounds of this block of `2^level` had opened before the raise to this version." An image has no field for a
/// round, and can gain none within a format.
fn fact_of_rounds(
    version: ProtocolVersion,
    deployment: DeploymentId,
    level: u32,
    block: u64,
) -> Digest {
    Digest::of(
        "rounds before a raise",
        &(version, deployment, level, block),
    )
}
