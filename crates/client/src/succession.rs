//! Leaving a cluster for the successor that its operators have founded after a disaster: rule G9.
//!
//! The machines that were thought lost may run on, and with cheaters they can still sign receipts and
//! results. So a party's disk remembers each cluster that it has seen given up, and no client on it
//! goes back to one.
//!
//! A party that has been away may still trust a key that is retired, and with that key the cheaters are
//! t + 1. So until a quorum has been heard, the disk has only which key said what, and a key's word
//! lapses with the key.

use crate::{Client, Error, SheetWithValues, bidding::JournalRecord, roster::KnownOperators};
use bulkhead_host::{Condition, DiskError, Host};
use bulkhead_primitives::{Committee, Digest, Lineage, OperatorId, PublicKey};
use bulkhead_protocol::genesis::Genesis;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::sync::{SetOnce, watch};

const PREFIX: &str = "given-up-";

/// There is a journal of this name for each cluster that is given up. Several clients may share a disk.
fn final_mark(genesis: &Digest) -> String {
    format!("{PREFIX}{genesis}")
}

/// The journal that stands for one key's word that a cluster is given up.
fn word_mark(genesis: &Digest, key: &PublicKey) -> String {
    let word = Digest::of("word of a successor", &(genesis, key));
    format!("{PREFIX}{word}")
}

fn ancestors(genesis: &Genesis) -> Lineage {
    let predecessor = genesis.predecessor.as_ref();
    predecessor.map_or_else(Lineage::default, |it| it.ancestors.clone())
}

pub(crate) struct Succession {
    host: Host,
    committee: Committee,
    operators: Arc<KnownOperators>,
    /// Those that were there when the client started, and those that it has made.
    marks: Mutex<BTreeSet<String>>,
    /// What each operator has last named as its cluster's ancestors, and under which key.
    claims: watch::Sender<BTreeMap<OperatorId, (PublicKey, Lineage)>>,
    /// Set once the disk knows that our own cluster is given up.
    is_over: SetOnce<()>,
}

impl Succession {
    pub async fn open(
        host: &Host,
        committee: Committee,
        operators: Arc<KnownOperators>,
    ) -> Result<Arc<Self>, DiskError> {
        let mut marks = BTreeSet::from_iter(host.journals().await?);
        marks.retain(|name| name.starts_with(PREFIX));
        Ok(Arc::new(Self {
            host: host.clone(),
            committee,
            operators,
            marks: Mutex::new(marks),
            claims: watch::Sender::default(),
            is_over: SetOnce::new(),
        }))
    }

    /// Takes the genesis in a welcome that an operator has sent under this key.
    pub fn hear(&self, operator: OperatorId, key: &PublicKey, genesis: &Genesis) {
        self.claims.send_modify(|claims| {
            claims.insert(operator, (key.clone(), ancestors(genesis)));
        });
    }

    /// Those that were made under the operators' present keys.
    fn valid_claims(&self) -> Vec<(PublicKey, Lineage)> {
        let keys = self.operators.keys();
        let claims = self.claims.borrow();
        let valid = claims
            .iter()
            .filter(|(operator, (key, _))| keys[operator.index()] == *key);
        valid.map(|(_, claim)| claim.clone()).collect()
    }

    fn knows_of_no_successor(&self) -> bool {
        let claims = self.claims.borrow();
        claims.values().all(|(_, lineage)| lineage.0.is_empty()) && self.marks.lock().is_empty()
    }

    pub fn is_given_up(&self, genesis: &Genesis) -> bool {
        !self.knows_of_no_successor() && self.has_successor(&genesis.id())
    }

    fn has_successor(&self, genesis: &Digest) -> bool {
        let (claims, mut witnesses) = (self.valid_claims(), self.operators.keys());
        let marks = self.marks.lock();
        witnesses.retain(|key| {
            let says_so = |(by, lineage): &(_, Lineage)| by == key && lineage.contains(genesis);
            claims.iter().any(says_so) || marks.contains(&word_mark(genesis, key))
        });
        // On fewer words than these, cheaters could lock a party out of its cluster.
        witnesses.len() >= self.committee.one_honest() || marks.contains(&final_mark(genesis))
    }

    async fn remember(&self, genesis: &Digest) -> Result<(), DiskError> {
        let claims = self.valid_claims();
        if self.marks.lock().contains(&final_mark(genesis)) || !self.has_successor(genesis) {
            return Ok(());
        }
        // An honest gateway tells of retired keys before its welcome.
        if claims.len() >= self.committee.quorum() {
            return self.mark(final_mark(genesis)).await;
        }
        for (key, lineage) in claims {
            if lineage.contains(genesis) {
                self.mark(word_mark(genesis, &key)).await?;
            }
        }
        Ok(())
    }

    async fn mark(&self, name: String) -> Result<(), DiskError> {
        let is_known = self.marks.lock().contains(&name);
        if !is_known && self.host.check_journal(&name).await? == Condition::Absent {
            self.host.mark_journal(&name).await?;
        }
        self.marks.lock().insert(name);
        Ok(())
    }

    /// Syncs what has been heard of the clusters that came before ours.
    pub async fn remember_ancestors(&self, ours: &Genesis) -> Result<(), DiskError> {
        for ancestor in ancestors(ours).0 {
            self.remember(&ancestor.genesis).await?;
        }
        Ok(())
    }

    /// Waits until this cluster is given up, and then ends the client's tasks.
    pub async fn watch(self: Arc<Self>, ours: Genesis) {
        let report = |noted: Result<(), DiskError>| {
            if let Err(error) = noted {
                tracing::error!(%error, "cannot note that a cluster is given up");
            }
        };
        let mut claims = self.claims.subscribe();
        while !self.is_given_up(&ours) {
            report(self.remember_ancestors(&ours).await);
            claims.changed().await.ok();
        }
        report(self.remember(&ours.id()).await);
        tracing::warn!(
            path = "cluster-given-up",
            "the operators have founded a successor"
        );
        self.is_over.set(()).ok();
    }

    pub async fn over(&self) {
        self.is_over.wait().await;
    }

    /// Runs a task for as long as the cluster is not given up.
    pub fn during<F: Future>(self: &Arc<Self>, task: F) -> impl Future<Output = ()> + use<F> {
        let succession = self.clone();
        // Otherwise the new future would have room for two copies of it.
        let task = Box::pin(task);
        async move {
            tokio::select! {
                biased;
                () = succession.over() => {}
                _ = task => {}
            }
        }
    }
}

impl Client {
    /// Whether this client's cluster is given up, so that its calls fail. A new one finds the successor.
    pub fn is_refounded(&self) -> bool {
        self.0.succession.is_over.initialized()
    }

    /// The round from which the operators' latest refounding has declared all bids, postings and results
    /// void. It has opened again, and so have the later ones. `None` if there has been no disaster.
    pub fn first_void_round(&self) -> Option<u64> {
        let latest = self.roster().lineage().0.last()?;
        latest
            .void_from
            .get(self.welcome().deployment as usize)
            .copied()
    }

    /// The sheets that this folder signed for a round before a refounding declared it void. They do not
    /// count, even if they were saved, and [`Self::sheets`] leaves them out.
    pub async fn void_sheets(&self, round: u64) -> Result<Vec<Arc<SheetWithValues>>, Error> {
        let mut sheets = Vec::new();
        for (_, record) in self.0.journal_names.read_void(round).await? {
            if let JournalRecord::Sheet(sheet) = record {
                sheets.push(sheet);
            }
        }
        Ok(sheets)
    }

    /// The rounds that have [void sheets](Self::void_sheets), and perhaps some others.
    pub async fn void_rounds(&self) -> Result<BTreeSet<u64>, Error> {
        Ok(self.0.journal_names.void_rounds().await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::{Certificate, Term};
    use bulkhead_protocol::{
        fixtures::{bidder_key, ledger, operator_key, party, refounded, sign},
        genesis::{Cluster, Contact},
        roster::{KeyChange, LoggedChange, RosterHistory},
    };
    use bulkhead_simulator::Simulation;

    /// A client's, on whatever the disk has.
    async fn start(host: &Host) -> Arc<Succession> {
        let contact = |key: &PublicKey| Contact {
            key: key.clone(),
            root: None,
            former: Vec::new(),
            control: String::new(),
            gateways: Vec::new(),
        };
        let roster = ledger(1).roster().clone();
        let operators = roster.keys().iter().map(contact).collect();
        let known = KnownOperators::open(host, &Cluster { operators }).await;
        let opening = Succession::open(host, roster.committee(), known.unwrap().into());
        opening.await.unwrap()
    }

    fn retirement_of(operator: OperatorId) -> RosterHistory {
        let ledger = ledger(1);
        let change = KeyChange {
            serial: 1,
            operator,
            key: bidder_key(party(99)).public().clone(),
            newcomer: None,
        };
        let committee = ledger.roster().committee();
        let vote = |signer| sign(&ledger, signer, change.clone());
        let votes = Vec::from_iter(committee.operators().map(vote));
        let logged = LoggedChange {
            genesis: ledger.genesis().id(),
            certificate: Certificate::gather(&change, &votes, committee).unwrap(),
            term: Term::Unknown,
        };
        RosterHistory {
            changes: vec![logged].into(),
            confirmation: None,
        }
    }

    /// Operators 0 to 2 show a successor, and so many others the old cluster. Then the client learns
    /// that a key is retired, and is started again.
    fn stays_given_up(others: u8, retired: u8) -> bool {
        let old = ledger(1);
        let new = refounded(&old, &[0]);
        Simulation::new(0).run(async |world| {
            let host = world.machine("bidder").boot();
            let first = start(&host).await;
            for operator in (0..3 + others).map(OperatorId) {
                let shown = if operator.0 < 3 { &new } else { &old };
                first.hear(operator, operator_key(operator).public(), shown.genesis());
            }
            first.clone().watch(old.genesis().clone()).await;
            assert!(start(&host).await.is_given_up(old.genesis()));

            let history = retirement_of(OperatorId(retired));
            first.operators.learn(&history).await;
            let second = start(&host).await;
            assert_eq!(second.operators.history(), history);
            second.is_given_up(old.genesis())
        })
    }

    #[test]
    fn a_retired_key_and_two_cheaters_lock_no_party_out() {
        assert!(!stays_given_up(1, 0));
    }

    #[test]
    fn three_words_outlast_a_change_of_another_key() {
        assert!(stays_given_up(0, 6));
    }

    #[test]
    fn once_a_quorum_has_been_heard_no_change_of_a_key_leads_back() {
        assert!(stays_given_up(2, 0));
    }
}
