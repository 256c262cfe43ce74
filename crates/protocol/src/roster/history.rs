//! Following the changes of the roster without a ledger.

use super::KeyChange;
use crate::genesis::{Cluster, SignedEpoch};
use bulkhead_primitives::{Certificate, Digest, OperatorId, PublicKey, Roster, Term};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Every change of a key so far. It proves itself to whoever has the cluster file of any time.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterHistory {
    pub changes: Arc<Vec<LoggedChange>>,
    pub confirmation: Option<Arc<Confirmation>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedChange {
    /// Of the log that took it.
    pub genesis: Digest,
    /// By the roster before it.
    pub certificate: Certificate<KeyChange>,
    /// Of the key that it retires. Only a confirmation vouches for this.
    pub term: Term,
}

/// The first seeds after a change. Their makers have signed the [id](Roster::id) of their roster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    pub genesis: Digest,
    pub serial: u32,
    pub seeds: SignedEpoch,
}

impl RosterHistory {
    /// How many of the changes have been followed by new seeds.
    pub fn confirmed(&self) -> usize {
        self.confirmation
            .as_ref()
            .map_or(0, |it| it.serial as usize)
    }

    /// Whether a retired key has had the seeds that the next round will use.
    pub fn awaits_confirmation(&self) -> bool {
        self.confirmed() < self.changes.len()
    }

    /// Each key that has replaced another, in order.
    pub fn new_keys(&self) -> Vec<(OperatorId, PublicKey)> {
        let changes = self.changes.iter().map(|it| &it.certificate.statement);
        changes.map(|it| (it.operator, it.key.clone())).collect()
    }

    /// It rises with each entry that adds to the history.
    pub fn progress(&self) -> (usize, usize) {
        (self.changes.len(), self.confirmed())
    }

    /// What the first `serial` changes make of the founders' roster.
    pub fn roster_at(&self, founders: Roster, serial: usize) -> Option<Roster> {
        let mut roster = founders;
        for logged in self.changes.get(..serial)? {
            let term = if roster.serial() < self.confirmed() {
                logged.term.clone()
            } else {
                Term::Unknown
            };
            let change = &logged.certificate.statement;
            roster = roster.with_key(change.operator, &change.key, term)?;
        }
        Some(roster)
    }

    /// The latest roster, for someone who trusts the founders'. `None` if the history is false.
    pub fn verify(&self, founders: &Roster) -> Option<Roster> {
        self.verify_beyond(founders, 0)
    }

    /// The certificates of so many changes have been checked before.
    fn verify_beyond(&self, founders: &Roster, checked: usize) -> Option<Roster> {
        let mut keys = founders.keys().to_vec();
        for (serial, logged) in (1..).zip(&*self.changes) {
            let change = &logged.certificate.statement;
            let signers = Roster::new(logged.genesis, keys.clone())?;
            let is_new = serial as usize > checked;
            // With fewer than a quorum, a thief and t cheaters could lead a bidder to keys of their own.
            if change.serial != serial || (is_new && !logged.certificate.verify(&signers)) {
                return None;
            }
            *keys.get_mut(change.operator.index())? = change.key.clone();
        }
        if let Some(confirmation) = &self.confirmation {
            let founders = Roster::new(confirmation.genesis, founders.keys().to_vec())?;
            if !confirmation
                .seeds
                .verify(&self.roster_at(founders, self.confirmed())?)
            {
                return None;
            }
        }
        self.roster_at(founders.clone(), self.changes.len())
    }
}

/// Who the operators are and where, as far as a process knows.
#[derive(Debug, Clone)]
pub struct Directory {
    cluster: Cluster,
    /// It is empty until one is found that is as late as the cluster file.
    history: RosterHistory,
}

impl Directory {
    pub fn new(cluster: Cluster) -> Self {
        let history = RosterHistory::default();
        Self { cluster, history }
    }

    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    pub fn history(&self) -> &RosterHistory {
        &self.history
    }

    /// How many changes it knows of.
    pub fn serial(&self) -> usize {
        let operators = self.cluster.operators.iter();
        operators.map(|contact| contact.former.len()).sum()
    }

    /// Takes a history from anybody. Returns whether it is true and has news.
    pub fn learn(&mut self, history: &RosterHistory) -> bool {
        if history.progress() <= self.history.progress()
            || history.confirmed() < self.history.confirmed()
        {
            return false;
        }
        let serial = self.serial();
        let founders = Roster::new(Digest::ZERO, self.cluster.first_keys());
        let Some(known) = founders.and_then(|it| history.roster_at(it, serial)) else {
            return false;
        };
        // It must lead through the keys that we trust. Those before them may all be in other hands by now.
        if known.keys() != self.cluster.keys() {
            return false;
        }
        let pairs = history.changes.iter().zip(&*self.history.changes);
        let checked = pairs.take_while(|(theirs, ours)| theirs == ours).count();
        if history
            .verify_beyond(&known.of_founders(), checked)
            .is_none()
        {
            return false;
        }
        for logged in &history.changes[serial..] {
            let change = &logged.certificate.statement;
            let Some(contact) = self.cluster.operators.get_mut(change.operator.index()) else {
                continue;
            };
            let retired = std::mem::replace(&mut contact.key, change.key.clone());
            contact.former.push(retired);
            if let Some(addresses) = &change.newcomer {
                contact.root = None;
                contact.control.clone_from(&addresses.control);
                contact.gateways.clone_from(&addresses.gateways);
            }
        }
        self.history = history.clone();
        true
    }
}
