//! In format 12 each version of a rule was a deployment, and they ran side by side. Each goes on as a market
//! of its own, with all its rounds, parties and state.

use crate::twelve::protocol::ledger::{Line, State};
use bulkhead_primitives::{DeploymentId, Party};
use std::collections::BTreeSet;

/// For each deployment, the parties whose numbers a registrar gave out, there or in an earlier version.
pub type Registered = Vec<BTreeSet<Party>>;

/// Writes into each deployment and account what used to follow from the links between versions.
pub fn dissolve(state: &mut State) -> Registered {
    let deployments = &mut state.deployments;
    for id in 0..deployments.len() as DeploymentId {
        // Protocol 12 let a revoked key live on in a later version.
        for (version, party) in Line::of(deployments, &[id]).escaped() {
            deployments[version as usize].revoke(party);
        }
    }
    // The registrar of the latest version could correct a company's name, and still must be able to.
    for place in 0..state.accounts.all.len() {
        let home = &mut state.accounts.all[place].home;
        while let Some(successor) = deployments[*home as usize].successor() {
            *home = successor.id;
        }
    }
    let chosen = &state.additions.chosen_numbers;
    let given = |version| state.accounts.given_from(chosen, deployments, version, 0);
    Vec::from_iter(deployments.iter().map(given).map(BTreeSet::from_iter))
}
