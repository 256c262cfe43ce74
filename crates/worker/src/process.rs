//! What every task of a worker may use: its identity, its view of the log, and its link to the control node.
//!
//! It knows of no shard and no gateway. Those belong to the [`Worker`](crate::worker::Worker).

use crate::{
    account::Account,
    config::Config,
    door::Submission,
    error::Error,
    memory::Budgets,
    precedence::Precedence,
    waits::Waits,
    wire::{Greeting, SiblingMessage},
};
use bulkhead_host::{Host, Latest, Limits, Link, Sender, Spool, Task};
use bulkhead_mpc_core::Evidence;
use bulkhead_primitives::{
    DeploymentId, LiveRoster, OperatorId, SecretKey, Shard, Signed, Statement, Window, codec,
};
use bulkhead_protocol::{
    bidder::Reply,
    feed::{Counters, Report},
    ledger::{Entry, Ledger},
    sheet::{Refusal, Sheet},
    timing,
    view::FeedState,
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::mpsc;

pub struct Process {
    pub host: Host,
    pub config: Config,
    pub budgets: Budgets,
    pub key: SecretKey,
    pub me: OperatorId,
    pub roster: LiveRoster,
    pub view: Arc<Latest<Arc<FeedState>>>,
    /// The link to the control node, while there is one.
    pub control: Mutex<Option<Sender>>,
    /// For each deployment, the furthest that the control node has said it has published.
    pub unpublished: Mutex<BTreeMap<DeploymentId, Window>>,
    /// What the gateway is to send to the siblings that serve these shards.
    pub sibling_mail: Latest<Vec<(Shard, SiblingMessage)>>,
    pub precedence: Precedence,
    /// Has our health read again before the next heartbeat.
    pub serving_changed: tokio::sync::Notify,
    /// Kept until the log names the accused.
    evidence: Mutex<BTreeMap<OperatorId, Evidence>>,
    /// Held while looking for what a sibling's shard left on this disk. There are as many of those
    /// as shards, and each look at once would take a thread.
    pub rummaging: tokio::sync::Mutex<()>,
    pub counters: Mutex<Counters>,
    pub waits: Mutex<Waits>,
    /// For the latest windows of each shard, the bytes that they are expected to send to each peer.
    pub demands: Mutex<BTreeMap<Shard, u64>>,
    pub failures: mpsc::UnboundedSender<Error>,
}

impl Process {
    pub fn new(
        host: Host,
        config: Config,
        key: SecretKey,
        me: OperatorId,
        ledger: Ledger,
        failures: mpsc::UnboundedSender<Error>,
    ) -> Self {
        Self {
            host,
            budgets: Budgets::new(config.memory_bytes),
            config,
            key,
            me,
            roster: ledger.roster().clone().into(),
            view: Arc::new(Latest::new(Arc::new(FeedState::new(ledger)))),
            control: Mutex::default(),
            unpublished: Mutex::default(),
            sibling_mail: Latest::default(),
            precedence: Precedence::default(),
            serving_changed: Default::default(),
            evidence: Mutex::default(),
            rummaging: Default::default(),
            counters: Mutex::default(),
            waits: Mutex::default(),
            demands: Mutex::default(),
            failures,
        }
    }

    pub fn view(&self) -> Arc<FeedState> {
        self.view.read(Arc::clone)
    }

    pub async fn view_after(&self, seen: &Arc<FeedState>) -> Arc<FeedState> {
        self.view.after(seen).await
    }

    /// All of a deployment's windows before this one are published.
    pub fn first_unpublished(&self, deployment: DeploymentId) -> Window {
        // Peers have stored the windows before the backlog, whatever our control node has heard.
        let by_the_log = self.view().deployment(deployment).first_in_backlog();
        let told = self.unpublished.lock().get(&deployment).copied();
        told.map_or(by_the_log, |told| told.max(by_the_log))
    }

    pub fn spool(&self) -> Spool {
        self.host.spool(&self.budgets.spools)
    }

    pub fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::new(statement, &self.roster, self.me, &self.key)
    }

    /// Starts a task whose failure stops the worker.
    pub fn spawn_vital(
        &self,
        work: impl Future<Output = Result<(), Error>> + Send + 'static,
    ) -> Task {
        let failures = self.failures.clone();
        self.host.spawn(async move {
            if let Err(error) = work.await {
                failures.send(error).ok();
            }
        })
    }

    /// Opens a link to the worker that serves a shard at this operator, which may be our own.
    pub async fn call_shard(
        &self,
        operator: OperatorId,
        (deployment, index): (DeploymentId, u16),
        limits: Limits,
        greeting: Greeting,
    ) -> Option<Link> {
        let address = self.view().route(operator, deployment, index)?.to_owned();
        let peer = self.roster.key(operator)?;
        let connecting = self.host.connect(&address, &self.key, peer, limits);
        let link = self
            .host
            .timeout(timing::STEP_TIMEOUT, connecting)
            .await?
            .ok()?;
        link.sender.send(greeting.frame(&self.roster));
        Some(link)
    }

    /// A report may be lost, so whoever needs one to arrive sends it again.
    pub fn report(&self, report: &Report) {
        // Silence hands our shards to a spare, which can serve them while we cannot.
        if self.config.has_spares && self.host.is_disk_hanging() {
            return;
        }
        if let Some(control) = &*self.control.lock() {
            control.send(codec::encode(report));
        }
    }

    pub fn accuse(&self, evidence: Evidence) {
        let accused = evidence.accused();
        if self
            .evidence
            .lock()
            .insert(accused, evidence.clone())
            .is_none()
        {
            tracing::warn!(
                path = "accuse",
                operator = accused.0,
                "an operator has cheated"
            );
            self.report(&Report::Submit(Entry::Evidence(Box::new(evidence))));
        }
    }

    pub fn press_evidence(&self) {
        let view = self.view();
        let mut evidence = self.evidence.lock();
        evidence.retain(|accused, _| !view.ledger.blamed().contains(accused));
        for evidence in evidence.values() {
            self.report(&Report::Submit(Entry::Evidence(Box::new(evidence.clone()))));
        }
    }

    pub fn note_demand(&self, shard: Shard, bytes_a_peer: u64) {
        let mut demands = self.demands.lock();
        // Two rounds take bids at once, and only the one before them shows how many bids a whole
        // round has.
        demands.retain(|old, _| {
            let is_same_series =
                old.window.deployment == shard.window.deployment && old.index == shard.index;
            !is_same_series || old.window.round + 2 >= shard.window.round
        });
        demands.insert(shard, bytes_a_peer);
    }

    /// Waits until this worker's bidders have been sent the results of a window that has closed, or
    /// for as long as that is worth.
    pub async fn after_delivery(&self, window: Window) {
        let period = self.view().deployment(window.deployment).schedule().period;
        self.precedence.give_way(&self.host, window, period).await;
    }

    /// Tells the parties to send these again.
    pub fn put_off(&self, batch: Vec<Submission>) {
        for Submission {
            account, sheets, ..
        } in batch
        {
            self.refuse(&account, &sheets, Refusal::NotReady);
        }
    }

    pub fn refuse(&self, account: &Account, sheets: &[Sheet], reason: Refusal) {
        self.counters.lock().sheets_refused += sheets.len() as u64;
        let sheets = sheets
            .iter()
            .map(|sheet| sheet.id_in(&self.roster))
            .collect();
        account.tell(&Reply::Refused { sheets, reason });
    }
}
