//! An operator's control node. It never sees a bid, and nothing that grows with their number passes
//! through it.
//!
//! It founds the cluster with its peers (`founding`, `ceremony`), keeps the operator's seeds
//! (`vault`), follows the log and keeps its ledger, and from there:
//!
//! | does | in |
//! | --- | --- |
//! | comes back after a restart, whatever the disk holds | `node::rejoining` |
//! | certifies snapshots, and starts from them | `node::checkpoints`, `snapshot_store`, `snapshot_fetch` |
//! | renews, recovers and erases seeds | `node::renewal`, `node::epochs`, `node::inbox` |
//! | certifies and follows changes of the operators' keys | `node::rosters`, `roster_desk` |
//! | gathers approvals for its administrator's motions | `node::motions` |
//! | lets only the folder that holds a worker's seat be fed | `node::seats` |
//! | places shards on its workers, and feeds them | `placement`, `node::workers` |
//! | puts the shards' results in one certified order | `node::publishing`, `result_store` |
//! | lets its administrator report and go on after a disaster | `resuming` |
//! | moves old blocks and results to the cold store | `node::cold` |
//!
//! Every message to a peer may be lost, so each heartbeat of the node repeats whatever still
//! matters.

mod ceremony;
mod endpoint;
mod founding;
#[cfg(test)]
mod golden;
mod judge;
pub mod message;
pub mod migration;
mod node;
mod placement;
pub mod refounding;
mod result_store;
pub mod resuming;
mod room;
mod roster_desk;
mod snapshot_fetch;
mod snapshot_store;
mod vault;

pub use snapshot_store::store_snapshot;

use bulkhead_cold_store::Retention;
use bulkhead_consensus::Judge;
use bulkhead_folder::{OwnFolder, Owner};
use bulkhead_host::{DiskError, Host};
use bulkhead_primitives::{Committee, Digest, OperatorId, PublicKey, Roster, SecretKey};
use bulkhead_protocol::{
    admin::{Hindrance, Status},
    genesis::Cluster,
    operator::{Operator, Policy},
    release::{LacksProtocol, Release},
    timing,
};
use std::{convert::Infallible, io, time::Duration};
use tokio::sync::watch;

#[derive(Debug, Clone)]
pub struct Config {
    pub cluster: Cluster,
    pub listen: String,
    pub admin: PublicKey,
    /// The addresses of the workers to expect. Others may come and go without being listed.
    pub workers: Vec<String>,
    pub policy: Policy,
    /// This build's, unless it is simulated.
    pub release: Release,
    /// `None` keeps every block and result on the disk.
    pub retention: Option<Retention>,
}

impl Config {
    /// The caller opens the cold store.
    pub fn new(operator: &Operator, cluster: Cluster) -> Self {
        Self {
            cluster,
            listen: operator.control.listen().into(),
            admin: operator.admin.clone(),
            workers: operator
                .workers
                .iter()
                .map(|worker| worker.address.clone())
                .collect(),
            policy: operator.policy,
            release: bulkhead_deployment::this_release().clone(),
            retention: None,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Config(&'static str),
    #[error("cannot listen on {address}: {source}")]
    Listen { address: String, source: io::Error },
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(
        "this node's {0} cannot be read; keep this folder, and make a new one with `bulkhead folder`"
    )]
    Damaged(&'static str),
    #[error(
        "this disk is in another format ({0}) than this release reads; keep it, and run the release that wrote it"
    )]
    OtherFormat(u32),
    #[error(
        "this operator has reported after a disaster, and its log goes on only by a plan. Go on with `bulkhead refound finish`"
    )]
    Fenced,
    #[error(transparent)]
    Protocol(#[from] LacksProtocol),
    #[error(transparent)]
    Log(#[from] bulkhead_consensus::Error),
    #[error(transparent)]
    Folder(#[from] bulkhead_folder::Error),
}

/// Runs the node until it is dropped or cannot go on. Stopping it at any moment is safe.
pub async fn run(host: Host, config: Config, key: SecretKey) -> Result<Infallible, Error> {
    run_watched(host, config, key, watch::Sender::default()).await
}

/// The same, with its status kept up to date in `status`.
pub async fn run_watched(
    host: Host,
    config: Config,
    key: SecretKey,
    status: watch::Sender<Status>,
) -> Result<Infallible, Error> {
    run_judged(host, config, key, status, Box::new(|judge| judge)).await
}

/// Is given the ledger's judge of the log's entries, and gives the one that the log is to have.
pub type WrapJudge = Box<dyn FnOnce(Box<dyn Judge>) -> Box<dyn Judge> + Send>;

/// The same, with the log's judge wrapped, as the host may be.
pub async fn run_judged(
    host: Host,
    config: Config,
    key: SecretKey,
    status: watch::Sender<Status>,
    wrap_judge: WrapJudge,
) -> Result<Infallible, Error> {
    let context = NodeContext::new(host, config, key, status)?;
    let address = &context.config.cluster.operators[context.me.index()].control;
    tracing::info!(
        operator = context.me.0,
        address,
        listen = context.config.listen,
        "the control node has started"
    );
    let owner = Owner::control(context.config.cluster.operators[context.me.index()].first_key());
    let mut folder = OwnFolder::open(&context.host, owner).await?;
    // A plan counts on our having no part in the old consensus epoch after our report.
    if resuming::Fence::find(&context.host).await?.is_some() {
        return Err(Error::Fenced);
    }
    // A process that finds its address taken must stop before it touches the other's witness.
    let (mut endpoint, mut log_links) = endpoint::Endpoint::open(&context).await?;
    // Results are kept for good, and prove themselves. The folder's record is open already.
    let watches = |journal: &str| journal.starts_with("vault-") || journal.starts_with("log-");
    let key = &context.key;
    let node = bulkhead_folder::witness_name(address);
    context.host.call_witness(key, &node, watches).await?;
    let mut vault = vault::Vault::open(&context.host).await?;
    let founded = founding::found(&context, &mut folder, &mut vault, &mut endpoint).await?;
    endpoint.keep_to(&founded.genesis, &mut log_links);
    context.host.note_start().await?;
    let _watching = context
        .host
        .spawn(watch_disk(context.host.clone(), context.status.clone()));
    node::ControlNode::open(
        context, folder, vault, endpoint, log_links, founded, wrap_judge,
    )
    .await?
    .run()
    .await
}

/// A node that waits for its disk writes no new status, so its last one would stand for good.
async fn watch_disk(host: Host, status: watch::Sender<Status>) {
    loop {
        host.sleep(timing::HEARTBEAT).await;
        if host.is_disk_hanging() {
            status.send_modify(|status| status.hindrance = Some(Hindrance::DiskHangs));
        }
    }
}

/// Who and where this node is.
struct NodeContext {
    host: Host,
    config: Config,
    key: SecretKey,
    me: OperatorId,
    committee: Committee,
    status: watch::Sender<Status>,
}

impl NodeContext {
    fn new(
        host: Host,
        config: Config,
        key: SecretKey,
        status: watch::Sender<Status>,
    ) -> Result<Self, Error> {
        let roster = Roster::new(Digest::ZERO, config.cluster.keys()).ok_or(Error::Config(
            "the cluster file must list 4 or 7 operators, with different keys",
        ))?;
        let me = roster
            .operator(key.public())
            .ok_or(Error::Config("this key is not in the cluster file. After a change of the roster, run `bulkhead roster update`"))?;
        if roster.operator(&config.admin).is_some() {
            return Err(Error::Config(
                "the administrator needs a key of its own, not an operator's",
            ));
        }
        if config.policy.pulse_ms == 0 || config.policy.leader_slack_ms == 0 {
            return Err(Error::Config(
                "pulse_ms and leader_slack_ms must be at least 1",
            ));
        }
        Ok(Self {
            host,
            config,
            key,
            me,
            committee: roster.committee(),
            status,
        })
    }

    fn peers(&self) -> impl Iterator<Item = OperatorId> + Clone + use<> {
        self.committee.peers(self.me)
    }

    fn heartbeat(&self) -> Duration {
        Duration::from_millis(self.config.policy.pulse_ms)
    }
}
