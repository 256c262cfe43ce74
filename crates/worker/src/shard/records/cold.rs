//! Moving old windows to the operator's cold store, and back when somebody asks: rules F1 to F4.
//!
//! The store has every window before a *horizon*, and says so in a note. It is the store that is
//! believed, never the worker's own copy of that note: a store that has been emptied is then found
//! out, and its windows are fetched from the peers as those of an empty disk are. A new disk beside
//! a good store fetches none of them.
//!
//! No reader knows of the store. A question about a cold window waits here, while the window is
//! *thawed*: copied back to the disk. One task does all of it, so a slow store holds up nothing else.

use crate::{
    Error,
    gateway::TokenBucket,
    shard::{
        ShardServer,
        records::{
            archive::shard_named,
            piece_reader::{self, PieceQuery},
            query_queue::{Asker, Queued, WAITING_MAX},
            record::EncodedRecord,
            record_reader::Query,
            voucher_store::Need,
        },
    },
};
use bulkhead_cold_store::{ColdStore, Failure, HORIZON, LOOK_PERIOD, Losses, Scrub};
use bulkhead_host::{DiskError, Task};
use bulkhead_primitives::{Digest, OperatorId, Window, codec};
use bulkhead_protocol::timing;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

/// Says that each ancestor's part of the store has had a horizon.
const ADOPTED: &str = "ancestors-adopted";
const CONTENTS: &str = "contents";
const THAWED_MAX: usize = 16;

/// The pieces of one window.
#[derive(Default, Serialize, Deserialize)]
pub(in crate::shard) struct Contents {
    record: Vec<Digest>,
    /// One for each page. Empty if a quorum lacked the voucher.
    voucher: Vec<Digest>,
}

/// A question that waits for its window to be thawed.
pub enum ColdQuery {
    Record(Query),
    Piece(PieceQuery),
    VoucherPage(OperatorId, u32),
}

impl Queued for ColdQuery {
    fn asker(&self) -> Asker {
        match self {
            Self::Record(query) => query.asker(),
            Self::Piece(query) => query.asker(),
            Self::VoucherPage(peer, _) => Asker::Operator(Some(*peer)),
        }
    }

    fn place_max(&self) -> usize {
        match self {
            Self::Record(query) => query.place_max(),
            Self::Piece(_) | Self::VoucherPage(..) => WAITING_MAX,
        }
    }
}

/// Only a failure of the disk stops the worker.
#[derive(Debug, thiserror::Error)]
enum Trouble {
    #[error(transparent)]
    Store(#[from] Failure),
    #[error(transparent)]
    Worker(#[from] Error),
}

impl From<DiskError> for Trouble {
    fn from(error: DiskError) -> Self {
        Self::Worker(error.into())
    }
}

/// Gives the shard's task, if the operator has a cold store. Until the store answers, the worker
/// goes by the horizon that it last saw. So an outage of the store costs no fetching.
pub async fn start(server: &Arc<ShardServer>) -> Result<Option<Task>, Error> {
    let worker = &server.worker;
    let Some(retention) = &worker.config.retention else {
        return Ok(None);
    };
    let shard = format!("d{}-{}", server.deployment, server.index);
    let journal = format!("horizon-{shard}");
    let remembered = match worker.host.open_journal(&journal).await {
        Ok((_, mut records)) => records.pop().and_then(|it| codec::decode(&it).ok()),
        Err(error) if error.is_damage => None,
        Err(error) => return Err(error.into()),
    };
    let journals = worker.host.journals().await?;
    let intakes = journals.iter().filter_map(|it| shard_named(it, "intake"));
    let unfinished = intakes
        .filter(|it| (it.window.deployment, it.index) == (server.deployment, server.index))
        .map(|it| it.window);
    let store_of = |genesis: &Digest| retention.of(genesis, worker.me).store.within(&shard);
    let store = store_of(worker.roster.genesis());
    let ancestors = worker.roster.lineage().0.iter();
    let keeper = Keeper {
        server: server.clone(),
        scrub: Scrub::new(store.clone(), retention.scrub_time),
        losses: Losses::new(store.clone()),
        store,
        ancestors: ancestors
            .map(|it| (it.genesis, store_of(&it.genesis)))
            .collect(),
        keep_rounds: retention.keep_rounds,
        journal,
        unfinished: unfinished.collect(),
        thawed: VecDeque::new(),
        allowances: BTreeMap::new(),
        has_checked_suspects: false,
    };
    if let Some(horizon) = remembered {
        keeper.believe(horizon);
    }
    Ok(Some(worker.spawn_vital(keeper.run())))
}

struct Keeper {
    server: Arc<ShardServer>,
    store: ColdStore,
    /// The part of the store that each cluster before a refounding had. Its windows stay there.
    ancestors: BTreeMap<Digest, ColdStore>,
    keep_rounds: u64,
    /// It has our copy of the horizon.
    journal: String,
    /// These had an intake journal when the worker started.
    unfinished: BTreeSet<Window>,
    /// The longest here is the first.
    thawed: VecDeque<Window>,
    allowances: BTreeMap<OperatorId, TokenBucket>,
    scrub: Scrub,
    losses: Losses,
    has_checked_suspects: bool,
}

impl Keeper {
    async fn run(mut self) -> Result<(), Error> {
        let server = self.server.clone();
        let host = &server.worker.host;
        let questions = &server.archive.cold_queries;
        let mut next_look = host.now();
        loop {
            if host.now() >= next_look && survive(self.look().await)? != Some(true) {
                next_look = host.now() + LOOK_PERIOD;
            }
            let mut question = questions.next().now_or_never();
            if question.is_none() {
                question = host
                    .timeout(next_look.since(host.now()), questions.next())
                    .await;
            }
            if let Some((window, query)) = question {
                survive(self.answer(window, query).await)?;
            }
            host.yield_now().await;
        }
    }

    /// Moves one window, if one is due. Says whether it did.
    async fn look(&mut self) -> Result<bool, Trouble> {
        let server = self.server.clone();
        let horizon = self.stored_horizon().await?;
        let horizon = self.check_ancestors_horizons(horizon).await?;
        self.set_horizon(horizon).await?;
        self.losses.reconcile(self.number_of(horizon)).await?;
        // One object that cannot be read must not keep the disk from being relieved.
        if let Err(failure) = self.scrub_if_due(horizon).await {
            failure.report();
        }

        // An intake journal goes when its window's record is stored, and nobody fetches a cold one.
        // An old disk has such journals, and so has one that crashed in a thaw.
        while let Some(&window) = self.unfinished.range(..horizon).next() {
            let is_live = server.live.read(|live| live.contains_key(&window));
            if !is_live && server.archive.is_cold(window) {
                server.archive.lose_cold(window);
            }
            self.unfinished.remove(&window);
        }

        // A crash has left these here, or they have been fetched again.
        let mut leftovers = server.archive.on_disk_before(horizon, THAWED_MAX + 1);
        leftovers.extend(server.vouchers.stored_before(horizon, THAWED_MAX + 1));
        leftovers.retain(|it| !self.thawed.contains(it) && server.archive.is_stored(*it));
        if let Some(&window) = leftovers.first() {
            let is_cold = self.is_whole(window).await? || self.upload(window).await?;
            if is_cold {
                self.losses.remove(self.number_of(window));
                self.evict(window).await?;
            }
            return Ok(is_cold);
        }

        let first_to_remember = server
            .worker
            .view()
            .deployment(server.deployment)
            .first_to_remember();
        let is_due = horizon.round < first_to_remember.round.saturating_sub(self.keep_rounds);
        // Its voucher may still have to go into the log.
        let now = server.worker.host.now();
        let is_in_use = server.vouching.holds_seeds_of(horizon, now);
        if !is_due || is_in_use {
            return Ok(false);
        }
        // A record that nobody has must not keep all later ones on the disk.
        if server.archive.is_lost(horizon) {
            self.losses.add(self.number_of(horizon)).await;
        } else if self.has_shard(horizon) && !self.upload(horizon).await? {
            return Ok(false);
        }
        self.unfinished.remove(&horizon);
        let next = horizon.next(server.program.form.stages);
        self.store.put_note(HORIZON, &next).await?;
        self.set_horizon(next).await?;
        self.evict(horizon).await?;
        tracing::info!(path = "window-frozen", shard = %server.shard(horizon), "moved a window to the cold store");
        Ok(true)
    }

    async fn set_horizon(&self, horizon: Window) -> Result<(), DiskError> {
        if horizon == self.server.archive.horizon() {
            return Ok(());
        }
        self.believe(horizon);
        // A crash in between loses our copy, and the store still has its own.
        let host = &self.server.worker.host;
        host.destroy_journal(&self.journal).await?;
        let (mut journal, _) = host.open_journal(&self.journal).await?;
        journal.append(codec::encode(&horizon));
        journal.sync().await
    }

    fn believe(&self, horizon: Window) {
        let server = &self.server;
        let before = server.archive.set_horizon(horizon);
        if horizon >= before {
            return server.vouchers.forget_needs(before..horizon);
        }
        self.store.count_loss();
        tracing::warn!(path = "cold-store-lost", from = %horizon, to = %before, "the cold store has lost windows, which will be fetched again");
        let mut window = horizon;
        while window < before {
            if self.has_shard(window) {
                server.archive.require(window);
                server.vouchers.want(window, Need::Owed);
            }
            window = window.next(server.program.form.stages);
        }
    }

    /// Until we have moved a window ourselves, an ancestor's horizon holds for the rounds that are kept.
    async fn stored_horizon(&self) -> Result<Window, Failure> {
        let roster = &self.server.worker.roster;
        let first = Window::first(self.server.deployment);
        let mut ancestors = roster.lineage().0.iter().rev();
        let mut store = &self.store;
        let mut round = u64::MAX;
        loop {
            match store.note::<Window>(HORIZON).await {
                Err(Failure::Lost) => {}
                outcome => return Ok(outcome?.min(Window { round, ..first })),
            }
            let Some(ancestor) = ancestors.next() else {
                return Ok(first);
            };
            store = &self.ancestors[&ancestor.genesis];
            round = round.min(ancestor.first_void_round(first.deployment));
        }
    }

    /// A kept round's objects are in an ancestor's part of the store. If the horizon beside them goes,
    /// ours falls too. Gives what it is then.
    async fn check_ancestors_horizons(&self, mut horizon: Window) -> Result<Window, Failure> {
        if self.ancestors.is_empty() {
            return Ok(horizon);
        }
        let is_adopted = exists(self.store.note::<()>(ADOPTED).await)?;
        for part in self.ancestors.values() {
            if exists(part.note::<Window>(HORIZON).await)? {
                continue;
            }
            // Until then, the ancestor may simply never have moved a window.
            if is_adopted {
                horizon = Window::first(horizon.deployment);
            }
            self.store.put_note(HORIZON, &horizon).await?;
            part.put_note(HORIZON, &horizon).await?;
        }
        if !is_adopted {
            self.store.put_note(ADOPTED, &()).await?;
        }
        Ok(horizon)
    }

    /// The horizon also passes the windows that have no shard of our index. Nothing of them can be lost.
    fn has_shard(&self, window: Window) -> bool {
        self.server.is_in(&self.server.worker.view(), window)
    }

    fn folder_of(&self, window: Window) -> ColdStore {
        let genesis = self.server.worker.roster.genesis_of(window);
        self.ancestors
            .get(genesis)
            .unwrap_or(&self.store)
            .within(&format!("r{:012}-s{}", window.round, window.stage))
    }

    /// Says whether the store has all of the window now. It has not if this disk lacks some.
    async fn upload(&self, window: Window) -> Result<bool, Trouble> {
        let server = &self.server;
        let host = &server.worker.host;
        if !server.archive.is_on_disk(window) {
            return Ok(false);
        }
        let Some(has_voucher) = host
            .timeout(timing::STEP_TIMEOUT, server.vouchers.obtain(window))
            .await
        else {
            return Ok(false);
        };
        let folder = self.folder_of(window);
        let mut contents = Contents::default();
        let rewrites = server.archive.rewrites();
        let mut count = 1;
        while contents.record.len() < count {
            let number = contents.record.len() as u32;
            let Some(piece) = piece_reader::read(server, window, number).await? else {
                return Ok(false);
            };
            count = piece.of as usize;
            contents.record.push(folder.put_piece(piece.bytes).await?);
        }
        count = usize::from(has_voucher);
        while contents.voucher.len() < count {
            let number = contents.voucher.len() as u32;
            let Some(page) = server.vouchers.page(window, number).await? else {
                return Ok(false);
            };
            count = page.pages() as usize;
            contents
                .voucher
                .push(folder.put_piece(codec::encode(&page)).await?);
        }
        // Two copies of one record differ in who has signed them, so their pieces do not mix.
        if rewrites != server.archive.rewrites() {
            return Ok(false);
        }
        folder.put_note(CONTENTS, &contents).await?;
        Ok(true)
    }

    /// Reads all of a window in the store. If it is lost, and not on the disk either, it is fetched
    /// again.
    async fn is_whole(&self, window: Window) -> Result<bool, Failure> {
        if !self.has_shard(window) {
            return Ok(true);
        }
        let folder = self.folder_of(window);
        let reading = async {
            let contents: Contents = folder.note(CONTENTS).await?;
            for digest in contents.record.iter().chain(&contents.voucher) {
                folder.piece(*digest).await?;
            }
            Ok(!contents.voucher.is_empty() || !self.server.vouchers.has(window))
        };
        match reading.await {
            Ok(false) | Err(Failure::Lost) => {
                self.lose(window).await;
                Ok(false)
            }
            outcome => outcome,
        }
    }

    async fn lose(&self, window: Window) {
        let server = &self.server;
        if server.archive.is_cold(window) {
            self.store.count_loss();
            tracing::warn!(path = "cold-window-lost", shard = %server.shard(window), "the cold store has lost a window, which will be fetched again");
            server.archive.lose_cold(window);
            server.vouchers.want(window, Need::Owed);
            self.losses.add(self.number_of(window)).await;
        }
    }

    async fn scrub_if_due(&mut self, horizon: Window) -> Result<(), Failure> {
        if !self.has_checked_suspects {
            self.check_suspects(horizon).await?;
            self.has_checked_suspects = true;
        }
        let now = self.server.worker.host.now();
        let Some(checks) = self.scrub.due(self.number_of(horizon), now).await? else {
            return Ok(());
        };
        for number in checks.numbers.clone() {
            self.check_from(self.window_numbered(number), horizon)
                .await?;
        }
        self.scrub.done(checks).await
    }

    /// Checks the windows that are the likeliest to be lost.
    async fn check_suspects(&self, horizon: Window) -> Result<(), Failure> {
        for number in self.losses.numbers() {
            if self.is_whole(self.window_numbered(number)).await? {
                self.losses.remove(number);
            }
        }
        // A store that lets objects expire loses the oldest first.
        self.check_from(Window::first(horizon.deployment), horizon)
            .await?;
        // A copy that was made while the node ran lacks the newest.
        for number in (0..self.number_of(horizon)).rev() {
            let window = self.window_numbered(number);
            if self.has_shard(window) && self.is_whole(window).await? {
                break;
            }
        }
        Ok(())
    }

    fn number_of(&self, window: Window) -> u64 {
        window.round * u64::from(self.server.program.form.stages) + u64::from(window.stage)
    }

    fn window_numbered(&self, number: u64) -> Window {
        let stages = u64::from(self.server.program.form.stages);
        Window {
            deployment: self.server.deployment,
            round: number / stages,
            stage: (number % stages) as u8,
        }
    }

    /// Losses come in runs, so the window after a lost one is checked at once.
    async fn check_from(&self, mut window: Window, horizon: Window) -> Result<(), Failure> {
        while window < horizon && !self.is_whole(window).await? {
            window = window.next(self.server.program.form.stages);
        }
        Ok(())
    }

    async fn evict(&self, window: Window) -> Result<(), DiskError> {
        self.server.archive.evict(self.server.shard(window)).await?;
        self.server.vouchers.evict(window).await
    }

    /// Whoever has a window thawed pays for its bytes, and a question is dropped if its asker is in
    /// debt.
    async fn answer(&mut self, window: Window, query: ColdQuery) -> Result<(), Trouble> {
        if !self.has_shard(window) {
            return Ok(());
        }
        let server = self.server.clone();
        let host = &server.worker.host;
        if server.archive.is_cold(window) {
            if self
                .payer(&query)
                .is_some_and(|it| !it.debt(host.now()).is_zero())
            {
                return Ok(());
            }
            let thawing = self.thaw(window).await;
            if let Err(Trouble::Store(Failure::Lost)) = thawing {
                self.lose(window).await;
                return Ok(());
            }
            let bytes = thawing?;
            if let Some(payer) = self.payer(&query) {
                payer.charge(bytes, host.now());
            }
        }
        match query {
            ColdQuery::Record(query) => server.archive.ask(window, query),
            ColdQuery::Piece(query) => server.archive.ask_for_piece(window, query),
            ColdQuery::VoucherPage(peer, number) => {
                let questions = &server.voucher_transfer.questions;
                questions.update(|questions| questions.insert(peer, (window, number)));
            }
        }
        Ok(())
    }

    fn payer<'a>(&'a mut self, query: &'a ColdQuery) -> Option<&'a TokenBucket> {
        match query {
            ColdQuery::Record(query) => query.payer(),
            ColdQuery::Piece(PieceQuery::Party(account, ..)) => Some(&account.allowance),
            ColdQuery::Piece(PieceQuery::Peer(peer, _)) | ColdQuery::VoucherPage(peer, _) => {
                Some(self.allowances.entry(*peer).or_default())
            }
        }
    }

    /// Gives the record's length.
    async fn thaw(&mut self, window: Window) -> Result<usize, Trouble> {
        let server = self.server.clone();
        let folder = self.folder_of(window);
        let contents: Contents = folder.note(CONTENTS).await?;
        let mut record = EncodedRecord::new(server.shard(window), server.worker.spool());
        let mut bytes = 0;
        for digest in contents.record {
            let piece = folder.piece(digest).await?;
            bytes += piece.len();
            record.push(piece);
        }
        let mut pages = Vec::new();
        for digest in contents.voucher {
            pages.push(codec::decode(&folder.piece(digest).await?).or(Err(Failure::Lost))?);
        }
        // The voucher comes first, or a peer could be told in between that we lack it.
        if !pages.is_empty() {
            server.vouchers.store(window, &pages).await?;
        }
        server.archive.store_fetched(record).await?;
        tracing::info!(path = "window-thawed", shard = %server.shard(window), "read a window from the cold store");
        self.thawed.push_back(window);
        // It stays if the store has lost it meanwhile.
        if self.thawed.len() > THAWED_MAX
            && let Some(oldest) = self.thawed.pop_front()
            && oldest < server.archive.horizon()
            && self
                .folder_of(oldest)
                .note::<Contents>(CONTENTS)
                .await
                .is_ok()
        {
            self.evict(oldest).await?;
        }
        Ok(bytes)
    }
}

fn exists<T>(note: Result<T, Failure>) -> Result<bool, Failure> {
    match note {
        Err(Failure::Lost) => Ok(false),
        found => found.map(|_| true),
    }
}

/// `None` if the store has failed. Nothing is lost by that, and it is tried again.
fn survive<T>(outcome: Result<T, Trouble>) -> Result<Option<T>, Error> {
    match outcome {
        Ok(value) => Ok(Some(value)),
        Err(Trouble::Store(failure)) => {
            tracing::warn!(path = "cold-store-unreachable", "{failure}");
            Ok(None)
        }
        Err(Trouble::Worker(error)) => Err(error),
    }
}
