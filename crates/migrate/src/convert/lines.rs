//! In format 12 each version of a rule was a deployment, and they ran side by side. Each goes on as a market
//! of its own, with all its rounds, parties and state.

use crate::twelve::protocol::ledger::{Deployment, Line, State};
use bulkhead_primitives::{DeploymentId, Party};
use bulkhead_protocol::genesis::MigratedMarket;
use std::collections::BTreeSet;

/// For each deployment, the parties whose numbers a registrar gave out, there or in an earlier version.
pub type Registered = Vec<BTreeSet<Party>>;

/// An agent goes on reading the other versions of its rule, as it did.
pub fn markets(deployments: &[Deployment]) -> Vec<MigratedMarket> {
    let market = |deployment: &Deployment| {
        let mut last_version = deployment.id;
        while let Some(successor) = deployments[last_version as usize].successor() {
            last_version = successor.id;
        }
        let open = deployment.first_open;
        MigratedMarket {
            name: deployment.program.name.clone(),
            first_round_of_loads: open.round + u64::from(open.stage > 0),
            last_version,
        }
    };
    deployments.iter().map(market).collect()
}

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
