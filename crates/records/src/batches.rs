//! Fetching many short records and their vouchers at a time, from all peers at once.
//!
//! An empty disk may lack a year of quiet rounds, and `state_sync` takes two round trips and a dozen flushes
//! for each. So a *sweep* runs beside it. Each peer is asked for a batch of windows, and gives those whose
//! records are of one piece. They are checked and stored side by side, so that flushes are shared.
//!
//! Nothing depends on a sweep. The windows go round in a ring, so what one peer withholds comes to another.
//! A peer is asked no more once it has given nothing, and what is left at the end is for `state_sync`.

use crate::{
    RecordMessage, Records, piece_reader, record::EncodedRecord, state_sync, voucher_transfer,
};
use bulkhead_host::{Answers, DiskError, Latest, TokenBucket};
use bulkhead_primitives::{OperatorId, Window, codec};
use bulkhead_protocol::{record::PIECE_BYTES, timing, voucher::VoucherPage};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

/// Fewer are left to `state_sync`.
const SWEEP_WINDOWS_MIN: usize = 32;
pub const BATCH_WINDOWS_MAX: usize = 128;
/// An answer ends with the record that takes it beyond this.
const ANSWER_BYTES: usize = PIECE_BYTES;
/// Or beyond this much reading, with the records that turn out to be long.
const READING_BYTES: usize = 8 * PIECE_BYTES;
const READS_AT_ONCE: usize = 8;
/// For each peer.
const STORES_AT_ONCE: usize = 32;

/// A record of one piece.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortRecord {
    pub window: Window,
    pub bytes: Bytes,
    /// `None` if the sender lacks it, or it has further pages.
    pub voucher: Option<VoucherPage>,
}

/// Each peer has one place in each.
#[derive(Default)]
pub struct Inboxes {
    questions: Latest<BTreeMap<OperatorId, Vec<Window>>>,
    pub answers: Answers<Vec<ShortRecord>>,
}

impl Inboxes {
    pub fn hear_question(&self, from: OperatorId, windows: Vec<Window>) {
        if windows.len() <= BATCH_WINDOWS_MAX {
            self.questions.update(|it| it.insert(from, windows));
        }
    }
}

pub async fn answer(records: Arc<Records>) -> Result<(), DiskError> {
    let peers = records.roster.committee().peers(records.me);
    try_join_all(peers.map(|peer| answer_peer(&records, peer))).await?;
    Ok(())
}

async fn answer_peer(records: &Records, peer: OperatorId) -> Result<(), DiskError> {
    let host = &records.host;
    let questions = &records.batches.questions;
    let allowance = TokenBucket::default();
    loop {
        questions.until(|it| it.contains_key(&peer)).await;
        host.sleep(allowance.debt(host.now())).await;
        let windows = questions.update(|it| it.remove(&peer)).unwrap_or_default();
        let mut batch = Vec::new();
        let mut answer_bytes = 0;
        let mut read_bytes = 0;
        let mut reads = stream::iter(windows)
            .map(|window| read(records, window))
            .buffered(READS_AT_ONCE);
        while answer_bytes < ANSWER_BYTES
            && read_bytes < READING_BYTES
            && let Some((short, bytes)) = reads.try_next().await?
        {
            allowance.charge(2 * piece_reader::OPENING_BYTES + bytes, host.now());
            read_bytes += bytes;
            if let Some(short) = short {
                answer_bytes += bytes;
                batch.push(short);
            }
        }
        records.tell(peer, RecordMessage::Batch(batch));
    }
}

/// Also gives the bytes that were read.
async fn read(
    records: &Records,
    window: Window,
) -> Result<(Option<ShortRecord>, usize), DiskError> {
    if !records.archive.is_on_disk(window) {
        return Ok((None, 0));
    }
    let Some(piece) = piece_reader::read(records, window, 0).await? else {
        return Ok((None, 0));
    };
    if piece.of > 1 {
        return Ok((None, piece.bytes.len()));
    }
    let page = records.vouchers.page(window, 0).await?;
    let bytes = piece.bytes.len() + codec::encoded_bytes(&page);
    let short = ShortRecord {
        window,
        bytes: piece.bytes,
        voucher: page.filter(|it| it.pages() == 1),
    };
    Ok((Some(short), bytes))
}

struct Sweep<'a> {
    records: &'a Arc<Records>,
    ring: Mutex<VecDeque<Window>>,
    is_over: Latest<bool>,
}

/// Stores as many of these windows' records as come in batches.
pub async fn sweep(records: &Arc<Records>, windows: VecDeque<Window>) -> Result<(), DiskError> {
    // A cold store takes the windows in order, and the disk may have no room for the rest meanwhile.
    if windows.len() < SWEEP_WINDOWS_MIN || records.retention.is_some() {
        return Ok(());
    }
    let sweep = Sweep {
        records,
        ring: Mutex::new(windows),
        is_over: Latest::default(),
    };
    let peers = records.roster.committee().peers(records.me);
    try_join_all(peers.map(|peer| sweep.draw_on(peer))).await?;
    Ok(())
}

impl Sweep<'_> {
    fn is_wanted(&self, window: Window) -> bool {
        !self.records.archive.has_copy(window) && !self.records.server.is_live(window)
    }

    fn next_batch(&self) -> Vec<Window> {
        let mut ring = self.ring.lock();
        let mut batch = Vec::new();
        while batch.len() < BATCH_WINDOWS_MAX
            && let Some(window) = ring.pop_front()
        {
            if self.is_wanted(window) {
                batch.push(window);
            }
        }
        ring.extend(&batch);
        batch
    }

    async fn draw_on(&self, peer: OperatorId) -> Result<(), DiskError> {
        loop {
            let windows = self.next_batch();
            if windows.is_empty() {
                self.is_over.update(|it| *it = true);
                return Ok(());
            }
            let mut asked = BTreeSet::from_iter(windows.iter().copied());
            let mut batch = self.ask(peer, windows).await.unwrap_or_default();
            batch.retain(|it| asked.remove(&it.window) && it.bytes.len() <= PIECE_BYTES);
            let stores = stream::iter(batch).map(|short| self.take(short));
            let verdicts: Vec<bool> = stores
                .buffer_unordered(STORES_AT_ONCE)
                .try_collect()
                .await?;
            if verdicts.is_empty() || verdicts.contains(&false) {
                return Ok(());
            }
        }
    }

    async fn ask(&self, peer: OperatorId, windows: Vec<Window>) -> Option<Vec<ShortRecord>> {
        let records = self.records;
        let answers = records.batches.answers.expect(peer);
        records.tell(peer, RecordMessage::WantBatch(windows));
        tokio::select! {
            biased;
            batch = answers.next() => Some(batch),
            () = self.is_over.until(|it| *it) => None,
            () = records.host.sleep(timing::GIVE_UP_AFTER) => None,
        }
    }

    /// `false` if the record is false.
    async fn take(&self, short: ShortRecord) -> Result<bool, DiskError> {
        let records = self.records;
        let window = short.window;
        if !self.is_wanted(window) {
            return Ok(true);
        }
        let mut encoded = EncodedRecord::new(records.shard(window), records.spool());
        encoded.push(short.bytes);
        let Some(record) = state_sync::check(records, encoded).await else {
            return Ok(false);
        };
        let store_voucher = async {
            if let Some(page) = short.voucher.filter(|it| it.pages() == 1)
                && let Some(page) = voucher_transfer::verified(records, window, 0, page).await
            {
                records.vouchers.store(window, &[page]).await?;
            }
            Ok(())
        };
        futures::try_join!(records.archive.store_fetched(record), store_voucher)?;
        records.searches.end(window);
        Ok(true)
    }
}
