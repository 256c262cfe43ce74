//! What a [`Resumption`] does to the ledger: rule G7. All that it does not name stays as it was.

#[cfg(test)]
mod tests;

use super::{Deployment, Entry, Ledger, price::Kind};
use crate::{
    incarnation::{Incarnation, NewIncarnation, Scope},
    resumption::Resumption,
};
use bulkhead_primitives::{DeploymentId, Digest, OperatorId, Window};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Resumptions {
    /// The oldest first.
    branches: Vec<Branch>,
    /// The rest is of the latest resumption.
    survivors: BTreeSet<OperatorId>,
    /// For each operator, what stands for its control node's announcement until it makes one.
    named: Vec<NewIncarnation>,
    shard_incarnations: BTreeMap<(Scope, OperatorId), Incarnation>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
struct Branch {
    id: Digest,
    /// Of each deployment that there was.
    first_open: Vec<Window>,
    /// See [`Resumption::first_windows`].
    first_windows: Vec<Window>,
}

impl Branch {
    fn has(&self, window: Window) -> bool {
        let first = self.first_windows.get(window.deployment as usize);
        first.is_none_or(|first| *first <= window)
    }
}

impl Entry {
    /// Whether these bytes claim to be a [`Resumption`], which only administrators may put into the log.
    pub fn is_resumption(bytes: &[u8]) -> bool {
        Kind::of(bytes) == Some(Kind::Resumption)
    }
}

impl Ledger {
    /// How many there have been.
    pub fn resumptions(&self) -> usize {
        self.state.resumptions.branches.len()
    }

    /// The [id](Resumption::id) of the latest resumption. It names the masks of gates, since each branch may
    /// compute any window under circuits of its own.
    pub fn branch(&self) -> Option<Digest> {
        Some(self.state.resumptions.branches.last()?.id)
    }

    /// The branch in which a window's agreement became final, or will. It names the window's pads and random values. An
    /// earlier window keeps its own, and so gets the same results and the same head wherever it is computed.
    pub fn branch_of(&self, window: Window) -> Option<Digest> {
        let mut branches = self.state.resumptions.branches.iter();
        Some(branches.rfind(|it| it.has(window))?.id)
    }

    /// Whether this ledger could be an earlier state of that one, for all that resumptions show.
    pub fn may_lead_to(&self, later: &Self) -> bool {
        let ours = &self.state.resumptions.branches;
        let Some(since) = later.state.resumptions.branches.strip_prefix(&ours[..]) else {
            return false;
        };
        let is_no_further = |it: &Deployment| {
            let first_open = since
                .first()
                .map(|next| next.first_open.get(it.id as usize));
            first_open.is_none_or(|then| then.is_some_and(|then| it.first_open() <= *then))
        };
        self.genesis() == later.genesis() && self.deployments().iter().all(is_no_further)
    }

    /// Whether most operators have lost their disks since the window was agreed. Without that, some honest
    /// operator has its record and its voucher.
    pub fn has_outlived_disks(&self, window: Window) -> bool {
        self.deployment(window.deployment)
            .is_some_and(|it| window < it.first_since_disaster())
            || self.roster.lineage().genesis_of(window).is_some()
    }

    /// Whether a plan has said that no survivor has the records of this window's round: rule G10.
    pub fn is_declared_lost(&self, window: Window) -> bool {
        let fact = fact_of_loss(window.deployment, window.round);
        self.state.enacted.contains(&fact)
    }

    /// Whether a disaster has ended the deployment, so that none of its windows will ever be computed.
    pub fn is_stopped(&self, deployment: &Deployment) -> bool {
        let last = deployment.first_open().previous(deployment.rules());
        deployment.has_ended() && last.is_some_and(|it| self.is_declared_lost(it))
    }

    /// The survivors of the latest resumption, if this is the operator's first incarnation in the shard since.
    /// All that it has promised is then older than the resumption, and an honest one of them has it.
    pub fn survivors_for(
        &self,
        scope: Scope,
        operator: OperatorId,
        incarnation: Incarnation,
    ) -> Option<&BTreeSet<OperatorId>> {
        let resumptions = &self.state.resumptions;
        let before = resumptions.shard_incarnations.get(&(scope, operator));
        let is_first = incarnation.checked_sub(1) == Some(before.copied().unwrap_or(0));
        (is_first && self.resumptions() > 0).then_some(&resumptions.survivors)
    }

    pub(super) fn named_by_resumption(&self, operator: OperatorId) -> Option<&NewIncarnation> {
        self.state.resumptions.named.get(operator.index())
    }

    pub(super) fn resume(&mut self, resumption: &Resumption) {
        let operators = self.roster.committee().operators();
        let named = operators.map(|it| resumption.replacement_of(self.control_announcement(it)));
        let named = named.collect();
        let state = &mut self.state;
        state
            .incarnations
            .retain(|(scope, _), _| *scope != Scope::Control);
        let incarnations = state.incarnations.iter();
        let resumptions = Arc::make_mut(&mut state.resumptions);
        resumptions.named = named;
        resumptions.survivors = resumption.survivors.clone();
        resumptions.shard_incarnations = incarnations
            .map(|(key, it)| (*key, it.statement.incarnation))
            .collect();
        resumptions.branches.push(Branch {
            id: resumption.id(),
            first_open: state.deployments.iter().map(|it| it.first_open()).collect(),
            first_windows: resumption.first_windows.clone(),
        });
        for deployment in &mut state.deployments {
            if resumption.stopped.contains(&deployment.id) {
                deployment.stop();
            }
            deployment.resume();
            for operator in self.roster.committee().operators() {
                if !resumption.survivors.contains(&operator) {
                    deployment.note_replacement(operator);
                }
            }
        }
        for &(id, round) in &resumption.lost_rounds {
            self.declare_lost(id, round);
        }
    }

    fn declare_lost(&mut self, id: DeploymentId, round: u64) {
        let Some(deployment) = self.state.deployments.get_mut(id as usize) else {
            return;
        };
        self.state.enacted.note(fact_of_loss(id, round));
        deployment.lose_loads_in(round);
        // No worker computes a window that is forgotten, or waits for it before a close.
        deployment.forget_before(Window {
            round: round.saturating_add(1),
            ..Window::first(id)
        });
    }
}

fn fact_of_loss(deployment: DeploymentId, round: u64) -> Digest {
    Digest::of("lost round", &(deployment, round))
}
