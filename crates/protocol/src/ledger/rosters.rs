//! The ledger's part in a [change of the roster](crate::roster).

#[cfg(test)]
mod tests;

use super::{Deployment, Ledger, Rejection, State, is_next, require, require_now};
use crate::{
    genesis::SignedEpoch,
    roster::{
        Addresses, Confirmation, KeyChange, LoggedChange, ROTATIONS_MAX, RosterChange,
        RosterHistory, Rotation, SignedRotation,
    },
};
use bulkhead_primitives::{Certificate, OperatorId, PublicKey, Roster, SeedEpoch, Term};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Rosters {
    /// Those that motions have put in the place of the genesis's.
    roots: BTreeMap<OperatorId, PublicKey>,
    /// How often each present root key has rotated.
    rotations: BTreeMap<OperatorId, u32>,
    /// Asked for, and not yet certified. None is ever taken back, so an honest operator signs only one
    /// for each serial.
    wanted: Vec<KeyChange>,
    history: RosterHistory,
    /// How many checkpoints there were at the last change.
    checkpoints: u64,
    /// For each newcomer, the earliest epoch whose seeds it may have.
    first_epochs: BTreeMap<OperatorId, SeedEpoch>,
    /// The latest epoch whose seeds a leaver has had.
    leavers_epoch: Option<SeedEpoch>,
}

/// The one test of a key change, for the log and for the ledger. It gives the next roster.
pub(super) fn after_key_change(
    roster: &Roster,
    change: &KeyChange,
    term: Term,
) -> Result<Roster, Rejection> {
    is_next(change.serial, roster.serial() as u32)?;
    let next = roster.with_key(change.operator, &change.key, term);
    next.ok_or(Rejection::Invalid(USED_KEY))
}

const USED_KEY: &str = "an operator has or has had that key";

impl Deployment {
    /// The epochs that an unfinished window may need.
    fn needed_epochs(&self) -> impl Iterator<Item = SeedEpoch> {
        let round = self.first_in_backlog().round.saturating_sub(1);
        self.epochs_from(round).filter(|_| !self.has_ended())
    }
}

impl Ledger {
    /// The offline key with which an operator replaces its identity key, if it has one.
    pub fn root(&self, operator: OperatorId) -> Option<&PublicKey> {
        let of_genesis = || self.genesis.roots.get(operator.index())?.as_ref();
        self.state.rosters.roots.get(&operator).or_else(of_genesis)
    }

    pub fn roster_history(&self) -> &RosterHistory {
        &self.state.rosters.history
    }

    /// The change that control nodes are to certify next.
    pub fn wanted_key_change(&self) -> Option<&KeyChange> {
        self.state.rosters.wanted.first()
    }

    /// The operator is given no seeds from before this epoch.
    pub fn first_epoch_of(&self, operator: OperatorId) -> SeedEpoch {
        self.state
            .rosters
            .first_epochs
            .get(&operator)
            .copied()
            .unwrap_or(0)
    }

    /// The first epoch whose seeds no retired key has had. `None` until the log has one.
    pub fn first_unexposed_epoch(&self) -> Option<SeedEpoch> {
        let history = self.roster_history();
        if history.awaits_confirmation() || self.wanted_key_change().is_some() {
            return None;
        }
        Some(
            history
                .confirmation
                .as_ref()
                .map_or(0, |it| it.seeds.statement.epoch),
        )
    }

    /// Whether the latest snapshot may be certified by a key that has been retired since.
    pub fn has_new_roster_since_checkpoint(&self) -> bool {
        self.roster.serial() > 0 && self.state.rosters.checkpoints == self.checkpoints()
    }

    /// A small copy that judges rotations as this one does, and is good for nothing else.
    #[must_use]
    pub fn for_rotations(&self) -> Self {
        Self {
            roster: self.roster.clone(),
            genesis: self.genesis.clone(),
            state: State {
                rosters: self.state.rosters.clone(),
                ..State::default()
            },
            has_forgotten_early: true,
        }
    }

    pub fn judges_rotations_as(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.state.rosters, &other.state.rosters)
    }

    /// The epochs that a window of a running deployment may still need, and the latest. Some may come twice.
    pub fn needed_epochs(&self) -> impl Iterator<Item = SeedEpoch> {
        let deployments = self.deployments().iter();
        let of_windows = deployments.flat_map(Deployment::needed_epochs);
        of_windows.chain([self.epoch()])
    }

    pub fn first_needed_epoch(&self) -> SeedEpoch {
        self.needed_epochs().fold(self.epoch(), SeedEpoch::min)
    }

    pub(super) fn allows_roster_change(&self, change: &RosterChange) -> Result<(), Rejection> {
        let (RosterChange::Root { operator, root, .. }
        | RosterChange::Replace { operator, root, .. }) = change;
        require(
            self.roster.committee().contains(*operator),
            "there is no such operator",
        )?;
        self.require_unused(root)?;
        match change {
            RosterChange::Root { replaces, .. } => require(
                self.root(*operator) == replaces.as_ref(),
                "the operator has got another root key since",
            ),
            RosterChange::Replace { key, addresses, .. } => {
                self.require_unused(key)?;
                require(key != root, "the root key must be a key of its own")?;
                require(
                    addresses.are_well_formed(),
                    "an operator has a control node and 1 to 256 gateways, each at a host:port",
                )?;
                // The newcomer gets the seeds that are still needed. If an earlier leaver from another
                // place has those too, the two and one more cheater could read all that is under them.
                require_now(
                    !self.has_unsettled_leaver_besides(*operator),
                    "rounds still use seeds that the last operator to leave has had; try again when each rule has closed six rounds since",
                )
            }
        }
    }

    /// A newcomer that never starts may be replaced in turn.
    fn has_unsettled_leaver_besides(&self, operator: OperatorId) -> bool {
        let rosters = &self.state.rosters;
        let logged = rosters
            .history
            .changes
            .iter()
            .map(|it| &it.certificate.statement);
        let Some(last) = logged
            .chain(&rosters.wanted)
            .rfind(|it| it.newcomer.is_some())
        else {
            return false;
        };
        let is_settled = !rosters.wanted.contains(last)
            && rosters.leavers_epoch < Some(self.first_needed_epoch());
        last.operator != operator && !is_settled
    }

    /// A key that has been on a node may have been stolen, and one in two places would count twice.
    fn require_unused(&self, key: &PublicKey) -> Result<(), Rejection> {
        let roots = self
            .roster
            .committee()
            .operators()
            .filter_map(|it| self.root(it));
        let mut taken = self
            .state
            .rosters
            .wanted
            .iter()
            .map(|it| &it.key)
            .chain(roots);
        require(
            !self.roster.has_had(key) && taken.all(|it| it != key),
            USED_KEY,
        )
    }

    pub(super) fn change_roster(&mut self, change: &RosterChange) {
        let (RosterChange::Root { operator, root, .. }
        | RosterChange::Replace { operator, root, .. }) = change;
        let rosters = Arc::make_mut(&mut self.state.rosters);
        // At once, or a leaver could rotate its way back in.
        rosters.roots.insert(*operator, root.clone());
        rosters.rotations.remove(operator);
        if let RosterChange::Replace { key, addresses, .. } = change {
            self.want_key(*operator, key, Some(addresses.clone()));
        }
    }

    pub(super) fn is_signed_by_root(&self, signed: &SignedRotation) -> bool {
        let rotation = &signed.rotation;
        let digest = rotation.digest(&self.genesis.keys);
        // The identity key has no say, since it may be the thief who holds it.
        let Some(root) = self.root(rotation.operator) else {
            return false;
        };
        root.verify(&digest, &signed.by_root) && rotation.to.verify(&digest, &signed.by_new_key)
    }

    pub(super) fn allows_rotation(&self, rotation: &Rotation) -> Result<(), Rejection> {
        let Rotation { operator, from, to } = rotation;
        let rosters = &self.state.rosters;
        let wanted = rosters.wanted.iter().rfind(|it| it.operator == *operator);
        let latest = wanted.map(|it| &it.key).or(self.roster.key(*operator));
        if latest == Some(to) {
            return Err(Rejection::Repeated);
        }
        require_now(
            self.root(*operator).is_some(),
            "the operator has no root key; `bulkhead admin root` gives it one",
        )?;
        require_now(
            latest == Some(from),
            "the key that it replaces is not the operator's present one",
        )?;
        self.require_unused(to)?;
        require_now(
            rosters
                .rotations
                .get(operator)
                .is_none_or(|count| (*count as usize) < ROTATIONS_MAX),
            "this root key has rotated 32 times; `bulkhead admin root` gives the operator another",
        )
    }

    pub(super) fn add_rotation(&mut self, rotation: &Rotation) {
        let rosters = Arc::make_mut(&mut self.state.rosters);
        *rosters.rotations.entry(rotation.operator).or_default() += 1;
        self.want_key(rotation.operator, &rotation.to, None);
    }

    fn want_key(&mut self, operator: OperatorId, key: &PublicKey, newcomer: Option<Addresses>) {
        let wanted = &mut Arc::make_mut(&mut self.state.rosters).wanted;
        wanted.push(KeyChange {
            serial: (self.roster.serial() + wanted.len() + 1) as u32,
            operator,
            key: key.clone(),
            newcomer,
        });
    }

    pub(super) fn allows_key_change(&self, change: &KeyChange) -> Result<(), Rejection> {
        after_key_change(&self.roster, change, Term::Unknown).map(drop)
    }

    pub(super) fn add_key_change(&mut self, certificate: &Certificate<KeyChange>) {
        let change = &certificate.statement;
        // A saved sheet of an open round may have a sighting under the old key.
        let ends = self
            .deployments()
            .iter()
            .map(Deployment::first_future_round);
        let term = Term::Before(ends.collect());
        let Ok(roster) = after_key_change(&self.roster, change, term.clone()) else {
            return;
        };
        self.roster = roster;
        let first_needed = self.first_needed_epoch();
        let epoch = self.epoch();
        let state = &mut self.state;
        let rosters = Arc::make_mut(&mut state.rosters);
        rosters.wanted.retain(|it| it.serial > change.serial);
        rosters.checkpoints = state.checkpoints;
        Arc::make_mut(&mut rosters.history.changes).push(LoggedChange {
            genesis: *self.roster.genesis(),
            certificate: certificate.clone(),
            term,
        });
        // Blame outlasts a rotation, or a cheater could shed it.
        if change.newcomer.is_some() {
            rosters.first_epochs.insert(change.operator, first_needed);
            rosters.leavers_epoch = Some(epoch);
            state.blamed.remove(&change.operator);
            state.worker_seats.remove(&change.operator);
            state.releases.forget(change.operator);
            self.close_inbox(change.operator);
        }
    }

    pub(super) fn confirm_roster(&mut self, seeds: &SignedEpoch) {
        if self.roster_history().awaits_confirmation() {
            Arc::make_mut(&mut self.state.rosters).history.confirmation =
                Some(Arc::new(Confirmation {
                    genesis: *self.roster.genesis(),
                    serial: self.roster.serial() as u32,
                    seeds: seeds.clone(),
                }));
        }
    }
}

impl Rosters {
    pub(super) fn roster(&self, founders: Roster) -> Option<Roster> {
        let mut roster = founders;
        for logged in self.history.changes.iter() {
            roster = after_key_change(&roster, &logged.certificate.statement, logged.term.clone())
                .ok()?;
        }
        Some(roster)
    }

    pub(super) fn changes_of(&self, operator: OperatorId) -> usize {
        let changes = self.history.changes.iter();
        changes
            .filter(|it| it.certificate.statement.operator == operator)
            .count()
    }
}
