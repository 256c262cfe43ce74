//! One shard's records: their state, their tasks, and what they need from the worker.

use crate::{
    RecordMessage,
    archive::Archive,
    batches, handover, losses,
    news_index::{self, NewsIndex},
    piece_reader, record_reader, scrub, state_sync,
    voucher_store::VoucherStore,
    voucher_transfer, vouching,
};
use bulkhead_cold_store::Retention;

use bulkhead_host::{DiskError, Host, Latest, Spool, SpoolBudget, Task, Tasks};
use bulkhead_mpc_core::{Seeds, output_keys::HeldOutputKeys};
use bulkhead_primitives::{
    DeploymentId, Instant, LiveRoster, OperatorId, Party, SecretKey, Shard, Signed, Statement,
    Window,
};
use bulkhead_protocol::{ledger::Entry, shards::Sharding, view::FeedState};
use std::sync::Arc;

/// What only the worker that serves the shard can do or know.
pub trait Server: Send + Sync {
    /// Gives the bytes that it takes.
    fn tell(&self, peer: OperatorId, message: RecordMessage) -> usize;
    fn broadcast(&self, message: RecordMessage);
    /// Hands an entry to the control node, for the log. It may be lost.
    fn submit(&self, entry: Entry);
    /// Whether the window is still being taken or cleared here.
    fn is_live(&self, window: Window) -> bool;
    /// How many operators have answered since then, counting this one.
    fn count_heard_since(&self, since: Instant) -> usize;
    /// The keys that each party's outputs in an agreed window are under.
    fn output_keys(
        &self,
        window: Window,
        seeds: &Arc<Seeds>,
    ) -> Box<dyn Fn(Party) -> HeldOutputKeys + Send>;
    /// A record has been taken from a peer, and not computed.
    fn count_adoption(&self);
    /// Stops the worker.
    fn fail(&self, error: DiskError);
}

/// Which shard it is, and whose.
pub struct Setting {
    pub host: Host,
    pub roster: LiveRoster,
    pub me: OperatorId,
    pub key: SecretKey,
    pub view: Arc<Latest<Arc<FeedState>>>,
    pub spools: SpoolBudget,
    /// `None` keeps every window on the disk.
    pub retention: Option<Retention>,
    pub deployment: DeploymentId,
    pub index: u16,
    pub rules: Arc<crate::rules::Rules>,
}

pub struct Records {
    setting: Setting,
    pub archive: Arc<Archive>,
    pub(crate) server: Box<dyn Server>,
    pub(crate) vouchers: VoucherStore,
    pub(crate) news_index: NewsIndex,
    pub(crate) vouching: vouching::Vouching,
    pub(crate) voucher_transfer: voucher_transfer::Inboxes,
    pub(crate) downloads: state_sync::Downloads,
    pub(crate) batches: batches::Inboxes,
    pub(crate) searches: losses::Searches,
    pub(crate) offers: handover::Offers,
}

impl std::ops::Deref for Records {
    type Target = Setting;

    fn deref(&self) -> &Setting {
        &self.setting
    }
}

impl Records {
    pub async fn open(setting: Setting, server: Box<dyn Server>) -> Result<Arc<Self>, DiskError> {
        let archive = Archive::open(&setting.host, setting.deployment, setting.index).await?;
        let vouchers = VoucherStore::open(&setting.host, setting.deployment, setting.index).await?;
        let news_index = NewsIndex::open(&setting.host, setting.deployment, setting.index).await?;
        Ok(Arc::new(Self {
            setting,
            archive: Arc::new(archive),
            server,
            vouchers,
            news_index,
            vouching: Default::default(),
            voucher_transfer: Default::default(),
            downloads: Default::default(),
            batches: Default::default(),
            searches: Default::default(),
            offers: Default::default(),
        }))
    }

    /// Nothing is answered, fetched or vouched for until this is called.
    pub fn start(self: &Arc<Self>, tasks: &mut Tasks) {
        tasks.keep(self.spawn_vital(record_reader::answer(self.clone())));
        tasks.keep(self.spawn_vital(scrub::scrub(self.clone())));
        tasks.keep(self.spawn_vital(piece_reader::answer(self.clone())));
        tasks.keep(self.spawn_vital(state_sync::fill_gaps(self.clone())));
        tasks.keep(self.spawn_vital(batches::answer(self.clone())));
        tasks.keep(self.spawn_vital(vouching::vouch(self.clone())));
        tasks.keep(self.spawn_vital(voucher_transfer::answer(self.clone())));
        tasks.keep(self.spawn_vital(voucher_transfer::fetch_missing(self.clone())));
        tasks.keep(self.spawn_vital(news_index::keep(self.clone())));
    }

    /// Whether no record or voucher is known to be missing.
    pub fn is_complete(&self) -> bool {
        self.archive.is_complete() && self.vouchers.is_complete()
    }

    /// Whether a window's seeds should be kept for its voucher's sake.
    pub fn holds_seeds_of(&self, window: Window, now: Instant) -> bool {
        self.vouching.holds_seeds_of(window, now)
    }

    /// Whether the window has a shard of our index, and is not cut. That is final once its round has opened.
    pub fn is_in(&self, view: &FeedState, window: Window) -> bool {
        view.deployment(self.deployment)
            .has_shard(self.shard(window))
            && !view.ledger.is_cut(window)
    }

    /// Starts a task whose failure stops the worker.
    pub(crate) fn spawn_vital(
        self: &Arc<Self>,
        work: impl Future<Output = Result<(), DiskError>> + Send + 'static,
    ) -> Task {
        let records = self.clone();
        self.host.spawn(async move {
            if let Err(error) = work.await {
                records.server.fail(error);
            }
        })
    }

    pub(crate) fn view(&self) -> Arc<FeedState> {
        self.view.read(Arc::clone)
    }

    pub(crate) fn is_auditor(&self, party: Party) -> bool {
        let view = self.view();
        view.ledger
            .is_auditor(view.deployment(self.deployment), party)
    }

    pub(crate) fn spool(&self) -> Spool {
        self.host.spool(&self.spools)
    }

    pub(crate) fn sign<T: Statement>(&self, statement: T) -> Signed<T> {
        Signed::new(statement, &self.roster, self.me, &self.key)
    }

    pub(crate) fn tell(&self, peer: OperatorId, message: RecordMessage) {
        self.server.tell(peer, message);
    }

    pub(crate) fn shard(&self, window: Window) -> Shard {
        window.shard(self.index)
    }

    /// The window's round must have opened.
    pub fn after(&self, window: Window) -> Window {
        self.view().deployment(self.deployment).after(window)
    }

    /// The version of a round that has opened. `None` while it is being loaded.
    pub fn loaded_rule(&self, round: u64) -> Option<Arc<crate::rules::Rule>> {
        let index = self
            .view()
            .deployment(self.deployment)
            .rules()
            .index_of(round);
        self.rules.read(|rules| rules.get(index).cloned())
    }

    /// The window's round must have opened.
    pub(crate) fn sharding(&self, window: Window) -> Sharding {
        let view = self.view();
        view.deployment(self.deployment).sharding(window.round)
    }
}
