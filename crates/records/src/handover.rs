//! Handing a shard's records and vouchers to the sibling that it has moved to.
//!
//! As a rule the new owner can fetch them from its counterparts. But only a timer keeps all
//! operators from moving one shard at once, and then the old disks alone have its records. So a
//! worker offers those of a shard that is no longer its own, until the new owner serves it.
//!
//! The old worker calls, and the new owner keeps the link for when it needs a record. It asks for
//! one piece at a time, and checks the whole as it would any peer's. A piece that has not come
//! in time gets twice as long when it is next asked for, so a slow link costs only time.

use crate::{
    Records, archive::record_journal, record::EncodedRecord, state_sync,
    voucher_store::voucher_journal, voucher_transfer::inherited_pages,
};
use bulkhead_host::{DiskError, Host, Link, Sender, SpoolBudget};
use bulkhead_primitives::{Shard, Window, codec};
use bulkhead_protocol::{timing, voucher::VoucherPage};
use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{
    collections::{BTreeSet, VecDeque},
    convert::Infallible,
    ops::ControlFlow,
    sync::Arc,
    time::Duration,
};

/// From the new owner.
#[derive(Serialize, Deserialize)]
pub enum Want {
    /// It serves the shard.
    Nothing,
    Record(Window),
    /// Its pages count as pieces.
    Voucher(Window),
    /// Of what it asked for last.
    Piece(u32),
    /// Repeated for as long as a piece is awaited.
    Waiting,
}

/// From the old worker.
#[derive(Serialize, Deserialize)]
pub enum Answer {
    /// Repeated for as long as the record is being read from the disk.
    Reading,
    /// How many pieces the record has, which is none if the disk lacks it.
    Pieces(u32),
    Piece(Bytes),
}

/// The links of the siblings that have served this shard before.
#[derive(Default)]
pub struct Offers {
    idle: Mutex<VecDeque<Link>>,
    /// One record comes at a time, so that no window finds every link taken by others.
    turn: tokio::sync::Mutex<Patience>,
}

/// How long a piece is waited for.
struct Patience(Duration);

impl Patience {
    /// A sibling that has stopped keeps the others waiting for so long.
    const MAX: Duration = Duration::from_secs(320);

    fn double(&mut self) {
        self.0 = Self::MAX.min(2 * self.0);
    }
}

impl Default for Patience {
    fn default() -> Self {
        Self(timing::STEP_TIMEOUT)
    }
}

/// Breaks once nothing is wanted, and continues if the link ends or falls silent.
pub async fn answer(
    host: &Host,
    spools: &SpoolBudget,
    index: u16,
    journals: &BTreeSet<String>,
    mut link: Link,
) -> Result<ControlFlow<()>, DiskError> {
    let mut record = None;
    loop {
        let answer = match receive(host, &mut link).await {
            None => return Ok(ControlFlow::Continue(())),
            Some(Want::Nothing) => return Ok(ControlFlow::Break(())),
            Some(Want::Waiting) => continue,
            Some(want @ (Want::Record(window) | Want::Voucher(window))) => {
                drop(record.take());
                let shard = window.shard(index);
                let name = match want {
                    Want::Voucher(_) => voucher_journal(shard),
                    _ => record_journal(shard),
                };
                let read = tokio::select! {
                    biased;
                    read = read(host, spools, shard, &name, journals) => read?,
                    never = keep_alive(host, &link.sender, Answer::Reading) => match never {},
                };
                Answer::Pieces(record.insert(read).pieces.len() as u32)
            }
            Some(Want::Piece(number)) => {
                let pieces = record.as_ref().map(|record| &record.pieces);
                let Some(piece) = pieces.and_then(|pieces| pieces.get(number as usize)) else {
                    return Ok(ControlFlow::Continue(()));
                };
                Answer::Piece(piece.read()?)
            }
        };
        link.sender.send(codec::encode(&answer));
    }
}

/// A journal that is not there, or is damaged, has no pieces.
async fn read(
    host: &Host,
    spools: &SpoolBudget,
    shard: Shard,
    name: &str,
    journals: &BTreeSet<String>,
) -> Result<EncodedRecord, DiskError> {
    let mut record = EncodedRecord::new(shard, host.spool(spools));
    if journals.contains(name) {
        let push = |piece| record.push(piece);
        match host.replay_finished_journal(name, push).await {
            Err(error) if error.is_damage => record.pieces.clear(),
            outcome => outcome?,
        }
    }
    Ok(record)
}

async fn keep_alive(host: &Host, link: &Sender, sign: impl Serialize) -> Infallible {
    let sign = codec::encode(&sign);
    loop {
        host.sleep(timing::HEARTBEAT).await;
        link.send(sign.clone());
    }
}

/// `None` if the link ends or falls silent.
pub async fn receive<T: DeserializeOwned>(host: &Host, link: &mut Link) -> Option<T> {
    let receiving = host.timeout(timing::STEP_TIMEOUT, link.receiver.recv());
    codec::decode(&receiving.await??).ok()
}

impl Records {
    /// Keeps a sibling's link for when a record is needed.
    pub fn keep_offer(&self, link: Link) {
        let mut idle = self.offers.idle.lock();
        idle.retain(|link| !link.sender.is_closed());
        idle.push_back(link);
    }

    /// Tells a sibling that we serve the shard without it.
    pub async fn decline_offer(&self, mut link: Link) {
        // A voucher that the peers lack does not keep us from serving, and this disk may have it.
        if self.take_missing_vouchers(&mut link).await.is_none() {
            return;
        }
        link.sender.send(codec::encode(&Want::Nothing));
        // Closing the link first could cut that short.
        receive::<Answer>(&self.host, &mut link).await;
    }

    /// `None` if the link fails, and its sibling will call again.
    async fn take_missing_vouchers(&self, link: &mut Link) -> Option<()> {
        for window in self.vouchers.missing() {
            let want = Want::Voucher(window);
            let mut patience = Patience(Patience::MAX);
            let downloading = download(self, self.shard(window), &want, link, &mut patience);
            if let Some(pages) = inherited_pages(self, downloading.await?).await
                && let Err(error) = self.vouchers.store(window, &pages).await
            {
                self.server.fail(error);
                return None;
            }
        }
        Some(())
    }
}

/// Fetches and announces a window's record, if a sibling offers it now.
pub async fn fetch(records: &Arc<Records>, window: Window) -> Option<EncodedRecord> {
    let check = |record| state_sync::check(records, record);
    let record = take(records, window, Want::Record(window), check).await?;
    tracing::info!(path = "record-inherited", %window, "took a record from a sibling");
    Some(record)
}

/// The window's verified voucher, if a sibling offers it now.
pub async fn fetch_voucher(records: &Records, window: Window) -> Option<Vec<VoucherPage>> {
    let check = |journal| inherited_pages(records, journal);
    take(records, window, Want::Voucher(window), check).await
}

/// Asks one sibling after another, until `check` accepts what one gives.
async fn take<T, Checking: Future<Output = Option<T>>>(
    records: &Records,
    window: Window,
    want: Want,
    check: impl Fn(EncodedRecord) -> Checking,
) -> Option<T> {
    let offers = &records.offers;
    let mut patience = offers.turn.lock().await;
    let siblings = offers.idle.lock().len();
    for _ in 0..siblings {
        let mut link = offers.idle.lock().pop_front()?;
        // A link that fails is dropped, and its sibling calls again.
        let shard = records.shard(window);
        let Some(record) = download(records, shard, &want, &mut link, &mut patience).await else {
            continue;
        };
        offers.idle.lock().push_back(link);
        if !record.pieces.is_empty()
            && let Some(checked) = check(record).await
        {
            return Some(checked);
        }
    }
    None
}

async fn download(
    records: &Records,
    shard: Shard,
    want: &Want,
    link: &mut Link,
    patience: &mut Patience,
) -> Option<EncodedRecord> {
    link.sender.send(codec::encode(want));
    let pieces = loop {
        match receive(&records.host, link).await? {
            Answer::Reading => {}
            Answer::Pieces(pieces) => break pieces,
            Answer::Piece(_) => return None,
        }
    };
    let mut record = EncodedRecord::new(shard, records.spool());
    for number in 0..pieces {
        link.sender.send(codec::encode(&Want::Piece(number)));
        let frame = tokio::select! {
            biased;
            frame = records.host.timeout(patience.0, link.receiver.recv()) => frame,
            never = keep_alive(&records.host, &link.sender, Want::Waiting) => match never {},
        };
        let Some(frame) = frame else {
            patience.double();
            return None;
        };
        let Answer::Piece(piece) = codec::decode(&frame?).ok()? else {
            return None;
        };
        record.push(piece);
    }
    Some(record)
}
