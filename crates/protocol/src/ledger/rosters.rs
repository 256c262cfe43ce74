//! The operators' root keys.

use super::{Ledger, Rejection, require};
use crate::roster::RosterChange;
use bulkhead_primitives::{OperatorId, PublicKey};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Rosters {
    /// Those that motions have put in the place of the genesis's.
    roots: BTreeMap<OperatorId, PublicKey>,
}

impl Ledger {
    /// The offline key with which an operator replaces its identity key, if it has one.
    pub fn root(&self, operator: OperatorId) -> Option<&PublicKey> {
        let of_genesis = || self.genesis.roots.get(operator.index())?.as_ref();
        self.state.rosters.roots.get(&operator).or_else(of_genesis)
    }

    pub(super) fn allows_roster_change(&self, change: &RosterChange) -> Result<(), Rejection> {
        let RosterChange::Root {
            operator,
            replaces,
            root,
        } = change;
        require(
            self.roster.committee().contains(*operator),
            "there is no such operator",
        )?;
        require(
            self.root(*operator) == replaces.as_ref(),
            "the operator has got another root key since",
        )?;
        self.require_unused(root)
    }

    /// A key that has been on a node may have been stolen, and one in two places would count twice.
    fn require_unused(&self, key: &PublicKey) -> Result<(), Rejection> {
        let roots = self
            .roster
            .committee()
            .operators()
            .filter_map(|it| self.root(it));
        let mut used = self.roster.keys().iter().chain(roots);
        require(
            used.all(|it| it != key),
            "an operator has or has had that key",
        )
    }

    pub(super) fn change_roster(&mut self, change: &RosterChange) {
        let RosterChange::Root { operator, root, .. } = change;
        let rosters = Arc::make_mut(&mut self.state.rosters);
        rosters.roots.insert(*operator, root.clone());
    }
}
