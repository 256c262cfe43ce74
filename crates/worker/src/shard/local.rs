//! One shard, as this process has it: all that its intake and its clearing may both use.

use super::{incarnation::DiskEvidence, mailbox::Mailbox};
use crate::{process::Process, wire::Note};
use bulkhead_host::{DiskError, Latest, Mesh};
use bulkhead_intake::{KeptSheet, replaced_among};
use bulkhead_primitives::{AuctionId, DeploymentId, OperatorId, Shard, Window, codec};
use bulkhead_protocol::{
    circuits::Stall,
    incarnation::{Incarnation, Scope},
    load::CarriedTerms,
    shards::Sharding,
    view::FeedState,
};
use bulkhead_records::{Records, archive::Archive, rules::Rule};
use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

/// Finds a part of another shard of the deployment, by its index, if this worker serves that one too.
pub type Neighbours<T> = Arc<dyn Fn(u16) -> Option<Arc<T>> + Send + Sync>;

pub struct LocalShard {
    pub process: Arc<Process>,
    pub deployment: DeploymentId,
    pub index: u16,
    pub counterparts: Mesh,
    /// The windows that are open, or agreed and not yet in the archive.
    pub live: Arc<Latest<BTreeMap<Window, Arc<Mailbox>>>>,
    pub records: Arc<Records>,
    /// That of the records.
    pub archive: Arc<Archive>,
    /// Set once the log has ordered it, and the disk's grants have been read.
    pub incarnation: OnceLock<Incarnation>,
}

impl LocalShard {
    pub fn scope(&self) -> Scope {
        Scope::Shard {
            deployment: self.deployment,
            index: self.index,
        }
    }

    pub fn shard(&self, window: Window) -> Shard {
        window.shard(self.index)
    }

    pub fn is_in(&self, view: &FeedState, window: Window) -> bool {
        self.records.is_in(view, window)
    }

    /// The window's round must have opened.
    pub fn sharding(&self, window: Window) -> Sharding {
        self.process
            .view()
            .deployment(self.deployment)
            .sharding(window.round)
    }

    pub fn previous(&self, window: Window) -> Option<Window> {
        window.previous(self.process.view().deployment(self.deployment).rules())
    }

    /// The round must have opened.
    pub async fn rule_of(&self, round: u64) -> Arc<Rule> {
        let index = self
            .process
            .view()
            .deployment(self.deployment)
            .rules()
            .index_of(round);
        self.records
            .rules
            .find(|rules| rules.get(index).cloned())
            .await
    }

    /// This shard's auctions with their parameters, as far as they are listed.
    pub fn listing<'a>(&self, view: &'a FeedState, round: u64) -> Vec<(AuctionId, &'a [u64])> {
        let deployment = view.deployment(self.deployment);
        let Some(routing) = deployment.routing(round) else {
            return Vec::new();
        };
        let all = deployment.auctions(round);
        routing
            .auctions_of(self.index)
            .map(|(number, _)| (number, &*all[number as usize]))
            .collect()
    }

    /// Waits until the loads of the window's round are listed, and for ever if it is forgotten.
    pub async fn carried_terms(&self, window: Window) -> CarriedTerms {
        let view = &self.process.view;
        view.find(|view| view.deployment(self.deployment).carried_terms(window))
            .await
    }

    pub fn mailbox(&self, window: Window) -> Option<Arc<Mailbox>> {
        self.live.read(|live| live.get(&window).cloned())
    }

    pub fn mailboxes(&self) -> Vec<Arc<Mailbox>> {
        self.live.read(|live| live.values().cloned().collect())
    }

    /// Waits for a window's agreed set: from the intake while the window is live, and from the record
    /// afterwards. Struck and replaced sheets are left out.
    pub async fn agreed_sheets(&self, window: Window) -> Result<Vec<KeptSheet>, DiskError> {
        let from_intake = async {
            let mailbox = self.live.find(|live| live.get(&window).cloned()).await;
            let agreed = mailbox.agreed_set().await;
            agreed.sheets.iter().map(|(_, it)| it.clone()).collect()
        };
        let mut sheets: Vec<KeptSheet> = tokio::select! {
            biased;
            sheets = from_intake => sheets,
            sheets = self.archive.stored_sheets(window, None) => sheets,
        };
        let view = self.process.view();
        let replaced = replaced_among(sheets.iter(), view.deployment(self.deployment))?;
        sheets.retain(|it| !replaced.contains(&it.id()));
        Ok(sheets)
    }

    /// Whether the rule has ended, and no window is left to compute.
    pub fn is_finished(&self, view: &FeedState) -> bool {
        view.deployment(self.deployment).has_ended() && self.live.read(BTreeMap::is_empty)
    }

    /// The earliest window that cannot be computed here, and why.
    pub fn first_stall(&self) -> Option<Stall> {
        for (window, mailbox) in self.live.read(Clone::clone) {
            let reason = mailbox.read(|lifecycle| lifecycle.stall().map(ToString::to_string));
            if let Some(reason) = reason {
                let shard = self.shard(window);
                return Some(Stall { shard, reason });
            }
        }
        None
    }

    /// This shard's part of the worker's memory, which the shards of all deployments share equally.
    pub fn share_of(&self, memory_bytes: u64) -> u64 {
        let process = &self.process;
        let view = process.view();
        let mut our_shards = 0;
        for deployment in view.ledger.deployments() {
            if deployment.has_ended() && deployment.id != self.deployment {
                continue;
            }
            let is_ours = |index: &u16| {
                view.route(process.me, deployment.id, *index) == Some(&process.config.address)
                    && !deployment
                        .has_shard_ended(*index, process.first_unpublished(deployment.id).round)
            };
            our_shards += (0..deployment.most_shards()).filter(is_ours).count();
        }
        let spare_bytes = memory_bytes.saturating_sub(bulkhead_deployment::sizing::FIXED_BYTES);
        spare_bytes / our_shards.max(1) as u64
    }

    pub fn evidence(&self) -> DiskEvidence<'_> {
        DiskEvidence::of(&self.process, self.deployment, self.index)
    }

    pub fn tell(&self, peer: OperatorId, note: &Note) {
        self.counterparts.send(peer, codec::encode(note));
    }
}
