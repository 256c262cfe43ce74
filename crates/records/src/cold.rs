//! Moving old windows to the operator's cold store, and back when somebody asks: rules F1 to F4, and F6.
//!
//! The store has every window before a *horizon*, and says so in a note. It is the store that is
//! believed, never the worker's own copy of that note: a store that has been emptied is then found
//! out, and its windows are fetched from the peers as those of an empty disk are. A new disk beside
//! a good store fetches none of them.
//!
//! No reader knows of the store. A question about a cold window waits here, while the window is
//! *thawed*: copied back to the disk. One task does all of it, so a slow store holds up nothing else.

use crate::{
    Records,
    archive::shard_named,
    cold_layout::{Contents, WindowLayout},
    piece_reader::{self, PieceQuery},
    query_queue::{Asker, Queued, WAITING_MAX},
    record::EncodedRecord,
    record_reader::Query,
    voucher_store::Need,
};
use bulkhead_cold_store::{Failure, Keeper, LOOK_PERIOD, Layout};
use bulkhead_host::{DiskError, Task, TokenBucket};
use bulkhead_primitives::{OperatorId, Window, codec};
use bulkhead_protocol::timing;
use futures::FutureExt;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

const THAWED_MAX: usize = 16;
/// Only so many unreadable windows are fetched, until the store has taken or given one of them.
const REPLACEMENTS_MAX: usize = 4;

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
    Disk(#[from] DiskError),
}

/// Gives the shard's task, if the operator has a cold store. Until the store answers, the worker
/// goes by the horizon that it last saw. So an outage of the store costs no fetching.
pub async fn start(records: &Arc<Records>) -> Result<Option<Task>, DiskError> {
    let Some(retention) = &records.retention else {
        return Ok(None);
    };
    records.searches.set_store_unheard(true);
    let journal = format!("horizon-d{}-{}", records.deployment, records.index);
    let remembered = match records.host.open_journal(&journal).await {
        Ok((_, mut records)) => records.pop().and_then(|it| codec::decode(&it).ok()),
        Err(error) if error.is_damage => None,
        Err(error) => return Err(error),
    };
    let journals = records.host.journals().await?;
    let intakes = journals.iter().filter_map(|it| shard_named(it, "intake"));
    let unfinished = intakes
        .filter(|it| (it.window.deployment, it.index) == (records.deployment, records.index))
        .map(|it| it.window);
    let layout = WindowLayout::new(records, retention);
    let store = layout.parts.store.clone();
    let mover = Mover {
        records: records.clone(),
        keeper: Keeper::with_layout(layout, store, retention.scrub_time),
        keep_rounds: retention.keep_rounds,
        journal,
        unfinished: unfinished.collect(),
        thawed: VecDeque::new(),
        allowances: BTreeMap::new(),
        lost: BTreeSet::new(),
        put_off: BTreeSet::new(),
    };
    if let Some(horizon) = remembered {
        mover.keeper.remember_horizon(mover.number_of(horizon));
        mover.believe(horizon);
    }
    Ok(Some(records.spawn_vital(mover.run())))
}

/// Moves windows between the disk and the store, and has the archive follow what the keeper finds there.
struct Mover {
    records: Arc<Records>,
    keeper: Keeper<WindowLayout>,
    keep_rounds: u64,
    /// It has our copy of the horizon.
    journal: String,
    /// These had an intake journal when the worker started.
    unfinished: BTreeSet<Window>,
    /// The longest here is the first.
    thawed: VecDeque<Window>,
    allowances: BTreeMap<OperatorId, TokenBucket>,
    /// The keeper's losses, as the archive last heard of them.
    lost: BTreeSet<u64>,
    /// Leftovers that could not be put back. They wait until there is nothing else to move.
    put_off: BTreeSet<Window>,
}

impl Mover {
    async fn run(mut self) -> Result<(), DiskError> {
        let records = self.records.clone();
        let host = &records.host;
        let questions = &records.archive.cold_queries;
        let mut next_look = host.now();
        loop {
            if host.now() >= next_look && survive(self.look().await)? != Some(true) {
                next_look = host.now() + LOOK_PERIOD;
                self.put_off.clear();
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

    /// Takes one step, if one is due. Says whether it did.
    async fn look(&mut self) -> Result<bool, Trouble> {
        let records = self.records.clone();
        let reading = self.keeper.read_horizon().await;
        records.searches.set_store_failing(reading.is_err());
        let number = reading?;
        let horizon = self.follow_horizon().await?;
        records.searches.set_store_unheard(false);
        self.keeper.inspect(number, records.host.now()).await;
        self.follow_faults();

        // An intake journal goes when its window's record is stored, and nobody fetches a cold one.
        // An old disk has such journals, and so has one that crashed in a thaw.
        while let Some(&window) = self.unfinished.range(..horizon).next() {
            let is_live = records.server.is_live(window);
            if !is_live && records.archive.is_cold(window) {
                records.archive.lose_cold(window);
            }
            self.unfinished.remove(&window);
        }

        // A crash has left these here, or they have been fetched again.
        let count = THAWED_MAX + self.put_off.len() + 1;
        let mut leftovers = records.archive.on_disk_before(horizon, count);
        leftovers.extend(records.vouchers.stored_before(horizon, count));
        leftovers.retain(|it| !self.thawed.contains(it) && records.archive.is_stored(*it));
        if let Some(&window) = leftovers.iter().find(|it| !self.put_off.contains(it)) {
            // One window that the store neither gives nor takes must not keep the disk from being relieved.
            if survive(self.put_back(window).await)? != Some(true) {
                self.put_off.insert(window);
            }
            return Ok(true);
        }
        self.freeze_if_due(horizon).await
    }

    /// Says whether the window has left the disk.
    async fn put_back(&mut self, window: Window) -> Result<bool, Trouble> {
        let is_whole = self.keeper.check(self.number_of(window)).await.is_ok();
        if !is_whole && !self.upload(window).await? {
            return Ok(false);
        }
        Ok(self.evict_if_claimed(window).await?)
    }

    /// Says whether the window at the horizon has left the disk.
    async fn freeze_if_due(&mut self, window: Window) -> Result<bool, Trouble> {
        let records = self.records.clone();
        let first_to_remember = records
            .view()
            .deployment(records.deployment)
            .first_to_remember();
        let is_due = window.round < first_to_remember.round.saturating_sub(self.keep_rounds);
        // Its voucher may still have to go into the log.
        let now = records.host.now();
        let is_in_use = records.vouching.holds_seeds_of(window, now);
        if !is_due || is_in_use {
            return Ok(false);
        }
        // A record that nobody has must not keep all later ones on the disk.
        if records.archive.is_lost(window) {
            self.keeper.pass_lost(self.number_of(window)).await?;
        } else if !self.has_shard(window) {
            self.keeper.pass(self.number_of(window)).await?;
        } else if !self.upload(window).await? {
            return Ok(false);
        }
        if !self.evict_if_claimed(window).await? {
            return Ok(false);
        }
        self.unfinished.remove(&window);
        tracing::info!(path = "window-frozen", shard = %records.shard(window), "moved a window to the cold store");
        Ok(true)
    }

    /// Says whether it did. The store may have been emptied while it took the window.
    async fn evict_if_claimed(&mut self, window: Window) -> Result<bool, DiskError> {
        let is_claimed = window < self.follow_horizon().await?;
        // A window that still counted as unreadable would be fetched once more.
        self.follow_faults();
        if is_claimed {
            self.evict(window).await?;
        }
        Ok(is_claimed)
    }

    /// Has the archive go by the horizon that the keeper last saw, and gives that.
    async fn follow_horizon(&self) -> Result<Window, DiskError> {
        let number = self.keeper.horizon().unwrap_or(0);
        let horizon = self.keeper.layout.window_numbered(number);
        if horizon == self.records.archive.horizon() {
            return Ok(horizon);
        }
        self.believe(horizon);
        // A crash in between loses our copy, and the store still has its own.
        let host = &self.records.host;
        host.destroy_journal(&self.journal).await?;
        let (mut journal, _) = host.open_journal(&self.journal).await?;
        journal.append(codec::encode(&horizon));
        journal.sync().await?;
        Ok(horizon)
    }

    /// Has the windows fetched that are lost or unreadable, and no longer those that the store has after all.
    fn follow_faults(&mut self) {
        let Records {
            archive, vouchers, ..
        } = &*self.records;
        let window_of = |number: &u64| self.keeper.layout.window_numbered(*number);
        let lost = self.keeper.lost();
        for window in lost.difference(&self.lost).map(window_of) {
            // A copy on the disk becomes a leftover, which is put back.
            self.thawed.retain(|it| *it != window);
            if archive.is_cold(window) {
                archive.lose_cold(window);
                vouchers.want(window, Need::Owed);
            }
        }
        for window in self.lost.difference(&lost).map(window_of) {
            if window < archive.horizon() {
                archive.find_cold(window);
                vouchers.forget_needs(window..self.records.after(window));
            }
        }
        self.lost = lost;
        let unreadable = self.keeper.unreadable(REPLACEMENTS_MAX);
        archive.set_unreadable(unreadable.iter().map(window_of).collect());
    }

    fn number_of(&self, window: Window) -> u64 {
        self.keeper.layout.number_of(window)
    }

    fn has_shard(&self, window: Window) -> bool {
        self.keeper.layout.has_shard(window)
    }

    fn believe(&self, horizon: Window) {
        let records = &self.records;
        let before = records.archive.set_horizon(horizon);
        if horizon >= before {
            return records.vouchers.forget_needs(before..horizon);
        }
        self.keeper.layout.parts.store.count_loss();
        tracing::warn!(path = "cold-store-lost", from = %horizon, to = %before, "the cold store has lost windows, which will be fetched again");
        let mut window = horizon;
        while window < before {
            if self.has_shard(window) {
                records.archive.require(window);
                records.vouchers.want(window, Need::Owed);
            }
            window = records.after(window);
        }
    }

    /// Says whether the store has all of the window now. It has not if this disk lacks some.
    async fn upload(&self, window: Window) -> Result<bool, Trouble> {
        let records = &self.records;
        let host = &records.host;
        if !records.archive.is_on_disk(window) {
            return Ok(false);
        }
        let Some(has_voucher) = host
            .timeout(timing::STEP_TIMEOUT, records.vouchers.obtain(window))
            .await
        else {
            return Ok(false);
        };
        if !has_voucher && records.awaits_remade_voucher(window) {
            return Ok(false);
        }
        // Nobody looks for the voucher of a cold window.
        if !has_voucher && records.may_get_voucher_yet(window) {
            return Ok(false);
        }
        let Some(folder) = self.keeper.layout.folder(self.number_of(window)) else {
            return Ok(false);
        };
        let mut contents = Contents::default();
        let rewrites = records.archive.rewrites();
        let mut count = 1;
        while contents.record.len() < count {
            let number = contents.record.len() as u32;
            let Some(piece) = piece_reader::read(records, window, number).await? else {
                return Ok(false);
            };
            count = piece.of as usize;
            contents.record.push(folder.put_piece(piece.bytes).await?);
        }
        count = usize::from(has_voucher);
        while contents.voucher.len() < count {
            let number = contents.voucher.len() as u32;
            let Some(page) = records.vouchers.page(window, number).await? else {
                return Ok(false);
            };
            count = page.pages() as usize;
            contents
                .voucher
                .push(folder.put_piece(codec::encode(&page)).await?);
        }
        // Two copies of one record differ in who has signed them, so their pieces do not mix.
        if rewrites != records.archive.rewrites() {
            return Ok(false);
        }
        self.keeper
            .finish(self.number_of(window), &contents)
            .await?;
        Ok(true)
    }

    async fn evict(&self, window: Window) -> Result<(), DiskError> {
        self.records
            .archive
            .evict(self.records.shard(window))
            .await?;
        self.records.vouchers.evict(window).await
    }

    /// Whoever has a window thawed pays for its bytes, and a question is dropped if its asker is in
    /// debt.
    async fn answer(&mut self, window: Window, query: ColdQuery) -> Result<(), Trouble> {
        if !self.has_shard(window) {
            return Ok(());
        }
        let records = self.records.clone();
        let host = &records.host;
        if records.archive.is_cold(window) {
            if self
                .payer(&query)
                .is_some_and(|it| !it.debt(host.now()).is_zero())
            {
                return Ok(());
            }
            let thawing = self.thaw(window).await;
            if let Err(Trouble::Store(Failure::Lost)) = thawing {
                self.follow_faults();
                return Ok(());
            }
            let bytes = thawing?;
            if let Some(payer) = self.payer(&query) {
                payer.charge(bytes, host.now());
            }
        }
        match query {
            ColdQuery::Record(query) => records.archive.ask(window, query),
            ColdQuery::Piece(query) => records.archive.ask_for_piece(window, query),
            ColdQuery::VoucherPage(peer, number) => {
                let questions = &records.voucher_transfer.questions;
                questions.update(|questions| questions.insert(peer, (window, number)));
            }
        }
        Ok(())
    }

    fn payer<'a>(&'a mut self, query: &'a ColdQuery) -> Option<&'a TokenBucket> {
        match query {
            ColdQuery::Record(query) => query.payer(),
            ColdQuery::Piece(PieceQuery::Party(account, ..) | PieceQuery::News(account, _)) => {
                Some(account.allowance())
            }
            ColdQuery::Piece(PieceQuery::Peer(peer, _)) | ColdQuery::VoucherPage(peer, _) => {
                Some(self.allowances.entry(*peer).or_default())
            }
        }
    }

    /// Gives the record's length.
    async fn thaw(&mut self, window: Window) -> Result<usize, Trouble> {
        let records = self.records.clone();
        let number = self.number_of(window);
        let contents = self.keeper.contents(number).await?;
        let mut record = EncodedRecord::new(records.shard(window), records.spool());
        let mut bytes = 0;
        for digest in contents.record {
            let piece = self.keeper.piece(number, digest).await?;
            bytes += piece.len();
            record.push(piece);
        }
        let mut pages = Vec::new();
        for digest in contents.voucher {
            let page = self.keeper.piece(number, digest).await?;
            pages.push(codec::decode(&page).or(Err(Failure::Lost))?);
        }
        // The voucher comes first, or a peer could be told in between that we lack it.
        if !pages.is_empty() {
            records.vouchers.store(window, &pages).await?;
        }
        records.archive.store_fetched(record).await?;
        tracing::info!(path = "window-thawed", shard = %records.shard(window), "read a window from the cold store");
        self.thawed.push_back(window);
        // It stays if the store has lost it meanwhile.
        if self.thawed.len() > THAWED_MAX
            && let Some(oldest) = self.thawed.pop_front()
            && oldest < records.archive.horizon()
            && self.keeper.contents(self.number_of(oldest)).await.is_ok()
        {
            self.evict(oldest).await?;
        }
        Ok(bytes)
    }
}

/// `None` if the store has failed. Nothing is lost by that, and it is tried again.
fn survive<T>(outcome: Result<T, Trouble>) -> Result<Option<T>, DiskError> {
    match outcome {
        Ok(value) => Ok(Some(value)),
        Err(Trouble::Store(failure)) => {
            tracing::warn!(path = "cold-store-unreachable", "{failure}");
            Ok(None)
        }
        Err(Trouble::Disk(error)) => Err(error),
    }
}
