//! Leaving a cluster for the successor that its operators have founded after a disaster: rule G9.
//!
//! The machines that were thought lost may run on, and with cheaters they can still sign receipts and
//! results. So a party's disk remembers each cluster that it has seen given up, and no client on it
//! goes back to one.

use crate::{Client, Error, SheetWithValues, bidding::JournalRecord};
use bulkhead_host::{Condition, DiskError, Host};
use bulkhead_primitives::{Committee, Digest, Lineage, OperatorId};
use bulkhead_protocol::genesis::Genesis;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};
use tokio::sync::watch;

/// There is a journal of this name for each cluster that is given up. Several clients may share a disk.
fn journal_name(genesis: &Digest) -> String {
    format!("given-up-{genesis}")
}

pub(crate) struct Succession {
    host: Host,
    committee: Committee,
    /// As they were when the client started.
    journals: BTreeSet<String>,
    /// What each operator has last named as its cluster's ancestors.
    claims: watch::Sender<BTreeMap<OperatorId, Lineage>>,
    /// Set once the disk knows that our own cluster is given up.
    is_over: watch::Sender<bool>,
}

impl Succession {
    pub async fn open(host: &Host, committee: Committee) -> Result<Arc<Self>, DiskError> {
        let mut journals = BTreeSet::from_iter(host.journals().await?);
        journals.retain(|name| name.starts_with("given-up-"));
        Ok(Arc::new(Self {
            host: host.clone(),
            committee,
            journals,
            claims: watch::Sender::default(),
            is_over: watch::Sender::default(),
        }))
    }

    /// Takes the genesis in an operator's welcome.
    pub fn hear(&self, operator: OperatorId, genesis: &Genesis) {
        if let Some(predecessor) = &genesis.predecessor {
            self.claims.send_modify(|claims| {
                claims.insert(operator, predecessor.ancestors.clone());
            });
        }
    }

    /// The word of a retired key must not count beside that of t cheaters.
    pub fn forget(&self, operator: OperatorId) {
        self.claims
            .send_modify(|claims| _ = claims.remove(&operator));
    }

    pub fn is_given_up(&self, genesis: &Genesis) -> bool {
        let claims = self.claims.borrow();
        if claims.is_empty() && self.journals.is_empty() {
            return false;
        }
        let id = genesis.id();
        let successors = claims.values().filter(|lineage| lineage.contains(&id));
        // On fewer words than these, cheaters could lock a party out of its cluster.
        successors.count() >= self.committee.one_honest()
            || self.journals.contains(&journal_name(&id))
    }

    pub async fn remember(&self, genesis: &Digest) -> Result<(), DiskError> {
        let name = journal_name(genesis);
        if self.journals.contains(&name)
            || self.host.check_journal(&name).await? != Condition::Absent
        {
            return Ok(());
        }
        self.host.mark_journal(&name).await
    }

    /// Waits until this cluster is given up, and then ends the client's tasks.
    pub async fn watch(self: Arc<Self>, ours: Genesis) {
        let mut claims = self.claims.subscribe();
        while !self.is_given_up(&ours) {
            claims.changed().await.ok();
        }
        if let Err(error) = self.remember(&ours.id()).await {
            tracing::error!(%error, "cannot note that the cluster is given up");
        }
        tracing::warn!(
            path = "cluster-given-up",
            "the operators have founded a successor"
        );
        self.is_over.send_replace(true);
    }

    pub async fn over(&self) {
        self.is_over.subscribe().wait_for(|it| *it).await.ok();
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
        for record in self.0.journal_names.read_void(round).await? {
            if let JournalRecord::Sheet(sheet) = record {
                sheets.push(sheet);
            }
        }
        Ok(sheets)
    }
}
