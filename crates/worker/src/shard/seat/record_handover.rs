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
    Error,
    shard::{
        ShardServer,
        records::{
            archive::{record_journal, shard_named},
            record::EncodedRecord,
            state_sync,
            voucher_store::voucher_journal,
            voucher_transfer::inherited_pages,
        },
    },
    wire::{Greeting, SIBLING_LIMITS},
    worker::Worker,
};
use bulkhead_host::{DiskError, Link, Sender};
use bulkhead_primitives::{DeploymentId, Shard, Window, codec};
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
pub(in crate::shard) enum Want {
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
pub(in crate::shard) enum Answer {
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

/// Offers this disk's records of a shard, until its new home needs none.
pub async fn offer(worker: &Worker, deployment: DeploymentId, index: u16) -> Result<(), Error> {
    let host = &worker.host;
    let journals = journals_on_disk(worker, deployment, index).await?;
    loop {
        let calling = host.timeout(timing::STEP_TIMEOUT, call(worker, deployment, index));
        if let Some(link) = calling.await.flatten()
            && answer(worker, index, &journals, link).await?.is_break()
        {
            return Ok(());
        }
        host.sleep(timing::RETRY).await;
    }
}

async fn journals_on_disk(
    worker: &Worker,
    deployment: DeploymentId,
    index: u16,
) -> Result<BTreeSet<String>, DiskError> {
    let _turn = worker.rummaging.lock().await;
    let mut journals = BTreeSet::new();
    for journal in worker.host.journals().await? {
        if let Some(shard) = shard_named(&journal, "record").or(shard_named(&journal, "voucher"))
            && shard.window.deployment == deployment
            && shard.index == index
        {
            journals.insert(journal);
        }
    }
    Ok(journals)
}

async fn call(worker: &Worker, deployment: DeploymentId, index: u16) -> Option<Link> {
    let new_owner = worker
        .view()
        .route(worker.me, deployment, index)?
        .to_owned();
    let link = worker
        .host
        .connect(&new_owner, &worker.key, worker.key.public(), SIBLING_LIMITS)
        .await
        .ok()?;
    link.sender
        .send(codec::encode(&Greeting::Records { deployment, index }));
    Some(link)
}

/// Breaks once nothing is wanted, and continues if the link ends or falls silent.
async fn answer(
    worker: &Worker,
    index: u16,
    journals: &BTreeSet<String>,
    mut link: Link,
) -> Result<ControlFlow<()>, DiskError> {
    let mut record = None;
    loop {
        let answer = match receive(worker, &mut link).await {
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
                    read = read(worker, shard, &name, journals) => read?,
                    never = keep_alive(worker, &link.sender, Answer::Reading) => match never {},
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
    worker: &Worker,
    shard: Shard,
    name: &str,
    journals: &BTreeSet<String>,
) -> Result<EncodedRecord, DiskError> {
    let mut record = EncodedRecord::new(shard, worker.spool());
    if journals.contains(name) {
        let push = |piece| record.push(piece);
        match worker.host.replay_finished_journal(name, push).await {
            Err(error) if error.is_damage => record.pieces.clear(),
            outcome => outcome?,
        }
    }
    Ok(record)
}

async fn keep_alive(worker: &Worker, link: &Sender, sign: impl Serialize) -> Infallible {
    let sign = codec::encode(&sign);
    loop {
        worker.host.sleep(timing::HEARTBEAT).await;
        link.send(sign.clone());
    }
}

/// `None` if the link ends or falls silent.
pub(in crate::shard) async fn receive<T: DeserializeOwned>(
    worker: &Worker,
    link: &mut Link,
) -> Option<T> {
    let receiving = worker
        .host
        .timeout(timing::STEP_TIMEOUT, link.receiver.recv());
    codec::decode(&receiving.await??).ok()
}

impl ShardServer {
    /// Answers [`offer`].
    pub async fn take_offer_of_records(&self, mut link: Link) {
        link.receiver.limit_frames(SIBLING_LIMITS.frame_bytes);
        if self.has_caught_up() {
            // A voucher that the peers lack does not keep us from serving, and this disk may have it.
            if self.take_missing_vouchers(&mut link).await.is_none() {
                return;
            }
            link.sender.send(codec::encode(&Want::Nothing));
            // Closing the link first could cut that short.
            receive::<Answer>(&self.worker, &mut link).await;
            return;
        }
        let mut idle = self.record_offers.idle.lock();
        idle.retain(|link| !link.sender.is_closed());
        idle.push_back(link);
    }

    /// `None` if the link fails, and its sibling will call again.
    async fn take_missing_vouchers(&self, link: &mut Link) -> Option<()> {
        for window in self.vouchers.missing() {
            let want = Want::Voucher(window);
            let mut patience = Patience(Patience::MAX);
            let downloading =
                download(&self.worker, self.shard(window), &want, link, &mut patience);
            if let Some(pages) = inherited_pages(self, downloading.await?).await
                && let Err(error) = self.vouchers.store(window, &pages).await
            {
                self.worker.failures.send(error.into()).ok();
                return None;
            }
        }
        Some(())
    }
}

/// Fetches and announces a window's record, if a sibling offers it now.
pub async fn fetch(server: &Arc<ShardServer>, window: Window) -> Option<EncodedRecord> {
    let check = |record| state_sync::check(server, record);
    let record = take(server, window, Want::Record(window), check).await?;
    tracing::info!(path = "record-inherited", %window, "took a record from a sibling");
    Some(record)
}

/// The window's verified voucher, if a sibling offers it now.
pub async fn fetch_voucher(server: &ShardServer, window: Window) -> Option<Vec<VoucherPage>> {
    let check = |journal| inherited_pages(server, journal);
    take(server, window, Want::Voucher(window), check).await
}

/// Asks one sibling after another, until `check` accepts what one gives.
async fn take<T, Checking: Future<Output = Option<T>>>(
    server: &ShardServer,
    window: Window,
    want: Want,
    check: impl Fn(EncodedRecord) -> Checking,
) -> Option<T> {
    let offers = &server.record_offers;
    let mut patience = offers.turn.lock().await;
    let siblings = offers.idle.lock().len();
    for _ in 0..siblings {
        let mut link = offers.idle.lock().pop_front()?;
        // A link that fails is dropped, and its sibling calls again.
        let shard = server.shard(window);
        let Some(record) = download(&server.worker, shard, &want, &mut link, &mut patience).await
        else {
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

/// As [`fetch`], however long it takes until a sibling offers it.
pub async fn fetch_when_offered(server: &Arc<ShardServer>, window: Window) -> EncodedRecord {
    loop {
        if let Some(record) = fetch(server, window).await {
            return record;
        }
        server.worker.host.sleep(timing::RETRY).await;
    }
}

async fn download(
    worker: &Worker,
    shard: Shard,
    want: &Want,
    link: &mut Link,
    patience: &mut Patience,
) -> Option<EncodedRecord> {
    link.sender.send(codec::encode(want));
    let pieces = loop {
        match receive(worker, link).await? {
            Answer::Reading => {}
            Answer::Pieces(pieces) => break pieces,
            Answer::Piece(_) => return None,
        }
    };
    let mut record = EncodedRecord::new(shard, worker.spool());
    for number in 0..pieces {
        link.sender.send(codec::encode(&Want::Piece(number)));
        let frame = tokio::select! {
            biased;
            frame = worker.host.timeout(patience.0, link.receiver.recv()) => frame,
            never = keep_alive(worker, &link.sender, Want::Waiting) => match never {},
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
