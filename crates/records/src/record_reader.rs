//! Answering questions about stored windows.
//!
//! One task reads the records, and keeps only the one that it read last, so memory does not grow
//! with the number of rounds. Whoever makes it read pays for that out of their own allowance.
//! Each reading answers all the questions that wait about its window, and the `query_queue` says
//! which window is next. Pieces of records are for the `piece_reader`. Pages of a long record
//! that has been dropped are cut by its `page_index`.
//!
//! Between questions it *scrubs*: it reads one stored record after another, so that a damaged one is
//! fetched again while the peers' copies are still good.

use crate::{
    Records,
    archive::{Announcement, record_journal},
    askers::{Account, Room, Subscriber},
    page_index::{PageIndex, PageIndexes},
    query_queue::{Asker, Queued, WAITING_MAX},
    record::{self, EncodedRecord, Unreadable},
    watch::Watch,
    watchers,
};
use bulkhead_host::{DiskError, Spooled, TokenBucket};
use bulkhead_intake::KeptSheet;
use bulkhead_primitives::{AuctionId, OperatorId, Party, Window};
use bulkhead_protocol::{
    bidder::Reply,
    page::{PAGE_BYTES, PieceName},
    receipt::{Basis, Receipt},
    record::PIECE_BYTES,
    registry::DirectoryRequest,
    sheet::{CheckedSheet, Refusal, SheetId},
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::oneshot;

/// How long the record that was read last stays in memory unused.
const CACHE_TIME: Duration = Duration::from_secs(20);
/// A watch can list many auctions, so it gets no further back in its queue than this.
const WATCH_PLACE_MAX: usize = 8;
/// A record of up to this size gets no index, and a longer result is not read beside another record.
const SHORT_RECORD_BYTES: u64 = 2 * PAGE_BYTES;

/// An operator that reads a carry or a stream, and its allowance for that.
pub type CarryReader = (OperatorId, Arc<TokenBucket>);

/// A question about a stored window.
pub enum Query {
    Watch(Arc<dyn Account>, Subscriber, Watch),
    Page(Arc<dyn Account>, PieceName),
    Verdicts(Arc<dyn Account>, Vec<SheetId>, Room),
    MySheets(Arc<dyn Account>, Option<SheetId>),
    Voucher(Arc<dyn Account>, AuctionId),
    Counterparties(Arc<dyn Account>, DirectoryRequest),
    /// For our own use, or for an operator that reads a carry and pays for it.
    Announcement(Option<CarryReader>, oneshot::Sender<Arc<Announcement>>),
    /// The agreed set: for our own use, or for an operator that lacks a stream and pays for it.
    Sheets(Option<CarryReader>, oneshot::Sender<Vec<KeptSheet>>),
}

impl Query {
    /// Whose allowance a reading comes out of.
    pub fn payer(&self) -> Option<&TokenBucket> {
        match self {
            Query::Watch(account, ..)
            | Query::Verdicts(account, ..)
            | Query::MySheets(account, _)
            | Query::Voucher(account, _)
            | Query::Counterparties(account, _)
            | Query::Page(account, _) => Some(account.allowance()),
            Query::Announcement(reader, _) | Query::Sheets(reader, _) => {
                reader.as_ref().map(|(_, allowance)| &**allowance)
            }
        }
    }
}

impl Queued for Query {
    fn asker(&self) -> Asker {
        match self {
            Self::Watch(account, ..)
            | Self::Voucher(account, _)
            | Self::Counterparties(account, _)
            | Self::Page(account, _)
            | Self::Verdicts(account, ..)
            | Self::MySheets(account, _) => Asker::Bidder(account.party()),
            Self::Announcement(reader, _) | Self::Sheets(reader, _) => {
                Asker::Operator(reader.as_ref().map(|(operator, _)| *operator))
            }
        }
    }

    fn place_max(&self) -> usize {
        match self {
            Self::Watch(..) => WATCH_PLACE_MAX,
            // These are not repeated. Our own tasks ask them, and each waits for its answer.
            Self::Announcement(..) | Self::Sheets(..) => usize::MAX,
            _ => WAITING_MAX,
        }
    }
}

/// A record that has been read back.
struct LoadedRecord {
    record: EncodedRecord,
    sheets: BTreeMap<SheetId, KeptSheet>,
    announcement: Arc<Announcement>,
    /// See [`Archive::rewrites`](crate::archive::Archive::rewrites).
    rewrites: u64,
}

impl LoadedRecord {
    /// `None`, and the window is missing again, if its journal turns out to be damaged.
    async fn read(records: &Arc<Records>, window: Window) -> Result<Option<Arc<Self>>, DiskError> {
        let host = &records.host;
        let shard = records.shard(window);
        tracing::info!(path = "record-read", %shard, "reading a stored record");
        let archive = &records.archive;
        let records = records.clone();
        let spool = records.spool();
        let mut record = EncodedRecord::new(shard, spool.clone());
        let name = record_journal(shard);
        let turn = archive.take_turn(window).await;
        match host
            .replay_finished_journal(&name, |piece| record.push(piece))
            .await
        {
            // No piece has been read, so the record is found malformed below.
            Err(error) if error.is_damage => {}
            outcome => outcome?,
        }
        let rewrites = archive.rewrites();
        drop(turn);
        let decode = move || {
            let mut sheets = BTreeMap::new();
            let even_parts = records.sharding(record.shard.window).even_parts();
            let rest = record.read(|sheet| {
                let genesis = records.roster.genesis_of(sheet.header.shard.window);
                let sheet = CheckedSheet::from_own_disk(sheet, genesis);
                sheets.insert(sheet.id(), KeptSheet::new(sheet, even_parts, &spool));
            })?;
            let announcement = Arc::new(Announcement::of(rest, &records));
            Ok(Arc::new(Self {
                record,
                sheets,
                announcement,
                rewrites,
            }))
        };
        let volume = match host.compute(decode).await {
            Ok(volume) => Some(volume),
            Err(Unreadable::Malformed) => None,
            Err(Unreadable::Disk(error)) => return Err(error),
        };
        if volume.is_none() {
            archive.lose(shard);
        }
        Ok(volume)
    }

    fn size_bytes(&self) -> usize {
        self.record.pieces.iter().map(Spooled::size_bytes).sum()
    }

    async fn answer(&self, records: &Records, query: Query) -> Result<(), DiskError> {
        match query {
            Query::Watch(_, subscriber, watch) => {
                watchers::report_now(&self.announcement.attested(), &subscriber, vec![watch])
            }
            Query::Page(account, name) => self.announcement.attested().send_piece(&*account, name),
            Query::Verdicts(account, ids, _) => {
                let (counted, late): (Vec<_>, Vec<_>) =
                    ids.into_iter().partition(|id| self.sheets.contains_key(id));
                if !late.is_empty() {
                    account.tell(&Reply::Refused {
                        sheets: late,
                        reason: Refusal::Late,
                    });
                }
                let counted = counted.into_iter().map(|id| ((), id)).collect();
                let signer = (&*records.roster, records.me, &records.key);
                for ((), receipt) in
                    Receipt::issue(counted, self.record.shard, Basis::AgreedSet, signer)
                {
                    account.tell(&Reply::Receipt(Box::new(receipt)));
                }
            }
            Query::MySheets(account, after) => {
                account.charge(8 * self.sheets.len());
                let own = self
                    .sheets
                    .values()
                    .filter(|sheet| sheet.party() == account.party());
                let (sheets, is_last) = record::page_of(own, after)?;
                account.tell(&Reply::MySheets {
                    shard: self.record.shard,
                    after,
                    sheets,
                    is_last,
                });
            }
            Query::Voucher(account, auction) => {
                // It takes a read of the disk, and a pass over the shard's results.
                account.charge(PIECE_BYTES);
                let announcement = self.announcement.clone();
                let excerpt = records.voucher_excerpt(announcement, account.party(), auction);
                if let Some(excerpt) = excerpt.await? {
                    account.tell(&Reply::Voucher {
                        shard: self.record.shard,
                        auction,
                        excerpt: Box::new(excerpt),
                    });
                }
            }
            Query::Counterparties(account, request) => {
                let results = &self.announcement.result_index.results;
                records.tell_counterparties_in(results, &*account, &request);
            }
            Query::Announcement(_, answer) => drop(answer.send(self.announcement.clone())),
            Query::Sheets(_, answer) => drop(answer.send(self.sheets.values().cloned().collect())),
        }
        Ok(())
    }
}

/// Answers questions about stored windows, one window after another.
pub async fn answer(records: Arc<Records>) -> Result<(), DiskError> {
    let queries = &records.archive.queries;
    let host = &records.host;
    let mut reader = Reader {
        cached: None,
        indexes: PageIndexes::default(),
        records: records.clone(),
    };
    let mut next_pruning = host.now() + CACHE_TIME;
    loop {
        if host.now() >= next_pruning {
            reader.indexes.prune(records.archive.rewrites(), host.now());
            next_pruning = host.now() + CACHE_TIME;
        }
        let Some((window, query)) = host.timeout(CACHE_TIME, queries.next()).await else {
            reader.cached = None;
            continue;
        };
        reader.answer(window, query).await?;
        if reader.has_read(window) {
            for query in queries.take_all_about(window) {
                reader.answer(window, query).await?;
                host.yield_now().await;
            }
        }
        host.yield_now().await;
    }
}

struct Reader {
    records: Arc<Records>,
    cached: Option<Arc<LoadedRecord>>,
    indexes: PageIndexes,
}

impl Reader {
    async fn index(&mut self, loaded: Arc<LoadedRecord>, party: Party) {
        let host = &self.records.host;
        let record_bytes = loaded.size_bytes() as u64;
        if record_bytes <= SHORT_RECORD_BYTES {
            return;
        }
        if loaded.rewrites != self.records.archive.rewrites() {
            // Its index would be of no use, and would be made again for each question.
            self.cached = None;
            return;
        }
        let window = loaded.record.shard.window;
        if let Some(index) = self.indexes.get(window, party, loaded.rewrites, host.now()) {
            return index.admit(party, loaded.announcement.result_index.own_places(party));
        }
        let index = move || {
            let attestation = loaded.announcement.publication.clone().into();
            let whole = &loaded.announcement.result_index;
            let mut index =
                PageIndex::new(attestation, &whole.results, record_bytes, loaded.rewrites);
            index.is_public = whole.is_public();
            index.admit(party, whole.own_places(party));
            index
        };
        let index = host.compute(index).await;
        self.indexes.insert(host, index, party).await;
    }

    fn has_read(&self, window: Window) -> bool {
        let cached = self.cached.as_ref();
        cached.is_some_and(|loaded| loaded.record.shard.window == window)
    }

    /// Drops the question if its asker is in debt, or waits no more.
    async fn answer(&mut self, window: Window, query: Query) -> Result<(), DiskError> {
        let records = &self.records;
        let host = &records.host;
        let payer = query.payer();
        let is_dropped = match &query {
            // An operator has waited for its debt before it asked.
            Query::Announcement(_, answer) => answer.is_closed(),
            Query::Sheets(_, answer) => answer.is_closed(),
            _ => payer.is_some_and(|payer| !payer.debt(host.now()).is_zero()),
        };
        if is_dropped || !records.archive.is_on_disk(window) {
            return Ok(());
        }
        let has_read = self.has_read(window);
        let rewrites = records.archive.rewrites();
        let mut indexless_party = None;
        if let Query::Watch(account, ..) | Query::Page(account, _) = &query {
            let recalling = self.indexes.recall(host, window, account.party(), rewrites);
            account.charge(recalling.await?);
            let index = self
                .indexes
                .get(window, account.party(), rewrites, host.now());
            match (index, &query) {
                (Some(index), Query::Page(_, name))
                    if !has_read && index.knows(account.party()) =>
                {
                    if !index.is_open_to(account.party(), name)
                        && !records.is_auditor(account.party())
                    {
                        return Ok(());
                    }
                    if index.longest_reading_bytes(account.party(), name) > SHORT_RECORD_BYTES {
                        self.cached = None;
                    }
                    return index.send_piece(records, &**account, name.clone()).await;
                }
                (Some(index), _) if index.knows(account.party()) => {}
                _ => indexless_party = Some(account.party()),
            }
        }
        if !has_read {
            // Two records are never in memory at once.
            self.cached = None;
            self.cached = LoadedRecord::read(records, window).await?;
            if let (Some(payer), Some(loaded)) = (payer, &self.cached) {
                payer.charge(loaded.size_bytes(), host.now());
            }
        }
        let Some(loaded) = self.cached.clone() else {
            return Ok(());
        };
        loaded.answer(records, query).await?;
        if let Some(party) = indexless_party {
            self.index(loaded, party).await;
        }
        Ok(())
    }
}
