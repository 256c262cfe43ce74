//! Reading the carry of another shard, from any operator.
//!
//! A carry is public, and the window's certified head covers it, so nobody has to be trusted for
//! it. The reader greets with the shard that it wants. It gets that shard's [`Publication`] and the
//! digests of the carry's pages, and then the next page for each frame that it sends. It reads them
//! all, so a key cannot be hidden from it.

use crate::{
    gateway::TokenBucket,
    shard::ShardServer,
    wire::{CARRY_LIMITS, Greeting},
};
use bulkhead_host::{Fetch, Fetcher, Link, Overlap};
use bulkhead_language::interface::StateKey;
use bulkhead_primitives::{Committee, Digest, OperatorId, Shard, Window, codec};
use bulkhead_protocol::{record::Carry, results::Publication, timing};
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::sync::Semaphore;

/// How many transfers one operator may have under way with one shard.
const TRANSFERS_MAX: usize = 4;
/// What a frame may take once it is decoded. A page of the shortest entries takes a quarter of
/// this.
const DECODED_BYTES_MAX: usize = 16 << 20;
/// What a transfer costs beyond its bytes.
const TRANSFER_BYTES: usize = 16 << 10;
/// How long a source may take to read its record. The reader's wait doubles until it covers that,
/// and the debt for an earlier reading.
const READING_TIME_MAX: Duration = Duration::from_secs(150);

/// What each operator may cost us by reading carries, so that a cheater's flood delays only itself.
pub struct Readers(Vec<(Semaphore, Arc<TokenBucket>)>);

impl Readers {
    pub fn new(committee: Committee) -> Self {
        Self(
            committee
                .operators()
                .map(|_| (Semaphore::new(TRANSFERS_MAX), Arc::default()))
                .collect(),
        )
    }
}

type Wanted<'a> = &'a (dyn Fn(&StateKey) -> bool + Sync);

/// Those of a published shard's carries that are for the `wanted` keys, however long that takes.
pub async fn fetch(server: &ShardServer, shard: Shard, wanted: Wanted<'_>) -> Vec<Vec<u8>> {
    let download = CarryDownload {
        server,
        shard,
        wanted,
        waits: Mutex::default(),
    };
    Fetcher::new(&server.worker.host, &download).run().await
}

struct CarryDownload<'a> {
    server: &'a ShardServer,
    shard: Shard,
    wanted: Wanted<'a>,
    /// How long the first frame of each operator that has been slow is waited for.
    waits: Mutex<BTreeMap<OperatorId, Duration>>,
}

impl Fetch for CarryDownload<'_> {
    type Data = Vec<Vec<u8>>;
    type Offer = ();

    fn overlap(&self) -> Overlap {
        Overlap::HedgedAfter(timing::RETRY)
    }

    fn pause(&self) -> Duration {
        timing::HEDGE
    }

    /// Our own operator is the nearest, so it is asked first. Going on from there spreads the
    /// readers over the others.
    async fn choose(&self, _lap: u32, asked: &BTreeSet<OperatorId>) -> Option<(OperatorId, ())> {
        let worker = &self.server.worker;
        let size = worker.roster.committee().size();
        for turn in 0..size {
            let operator = OperatorId(((worker.me.index() + turn) % size) as u8);
            if !asked.contains(&operator) {
                return Some((operator, ()));
            }
        }
        None
    }

    async fn attempt(&self, _lap: u32, operator: OperatorId, (): ()) -> Option<Vec<Vec<u8>>> {
        let shard = self.shard;
        let carries = fetch_from(self, operator).await?;
        if operator != self.server.worker.me {
            tracing::info!(path = "carry-from-peer", %shard, "read a carry from another operator");
        }
        Some(carries)
    }
}

/// `None` unless the operator gives us the whole of the certified carry.
async fn fetch_from(download: &CarryDownload<'_>, operator: OperatorId) -> Option<Vec<Vec<u8>>> {
    let CarryDownload {
        server,
        shard,
        wanted,
        ref waits,
    } = *download;
    let worker = &server.worker;
    let host = &worker.host;
    let address = worker
        .view()
        .route(operator, server.deployment, shard.index)?
        .to_owned();
    let connecting = host.connect(
        &address,
        &worker.key,
        worker.roster.key(operator)?,
        CARRY_LIMITS,
    );
    let mut link = host.timeout(timing::STEP_TIMEOUT, connecting).await?.ok()?;
    link.sender.send(codec::encode(&Greeting::Carry(shard)));

    let wait = *waits.lock().entry(operator).or_insert(timing::STEP_TIMEOUT);
    let Some(frame) = host.timeout(wait, link.receiver.recv()).await else {
        let longer = (2 * wait).min(2 * READING_TIME_MAX);
        waits.lock().insert(operator, longer);
        return None;
    };
    let frame = frame?;
    let (publication, page_digests): (Publication, Vec<Digest>) =
        codec::decode_within(&frame, DECODED_BYTES_MAX).ok()?;
    // An earlier window's carry is certified too, and would turn a key's state back.
    let is_certified = publication.cleared.shard == shard
        && publication.cleared.carry == Carry::digest_of_pages(&page_digests)
        && publication.verify(&worker.roster);
    if !is_certified {
        tracing::warn!(path = "carry-refused", %operator, %shard, "a carry is not the certified one");
        return None;
    }

    let rule = server.rule_of(shard.window.round).await;
    let engine = rule.engine.as_ref().ok()?;
    let mut found = Vec::new();
    for digest in page_digests {
        link.sender.send(codec::encode(&true));
        let frame = host
            .timeout(timing::STEP_TIMEOUT, link.receiver.recv())
            .await??;
        let page: Vec<Bytes> = codec::decode_within(&frame, DECODED_BYTES_MAX).ok()?;
        if Carry::page_digest(&page) != digest {
            tracing::warn!(path = "carry-refused", %operator, %shard, "a page is not the certified one");
            return None;
        }
        for carry in page {
            if engine
                .key_of_carry(&carry)
                .ok()?
                .is_some_and(|key| wanted(&key))
            {
                found.push(carry.to_vec());
            }
        }
    }
    Some(found)
}

impl ShardServer {
    /// Answers [`fetch`].
    pub async fn send_carry(
        &self,
        reader: OperatorId,
        window: Window,
        mut link: Link,
    ) -> Option<()> {
        let host = &self.worker.host;
        let view = self.worker.view();
        let deployment = view.deployment(self.deployment);
        let form = &deployment.program_of(window.round).form;
        if form.state_key.is_none()
            || window.stage != form.stages - 1
            || window >= deployment.first_open()
        {
            return None;
        }
        // Only the next window needs a carry. But the reader may have to compute that window again,
        // long after our own shard's record of it is stored. Past the backlog it adopts a record,
        // so nobody can make us read old windows.
        let is_needed = deployment.after(window) >= deployment.first_in_backlog();
        if !is_needed {
            return None;
        }

        let (transfers, allowance) = self.clearing.carry_readers.0.get(reader.index())?;
        let turn = async {
            let turn = host
                .timeout(timing::STEP_TIMEOUT, transfers.acquire())
                .await?
                .ok()?;
            host.sleep(allowance.debt(host.now())).await;
            let published = self.archive.published(window);
            host.timeout(timing::STEP_TIMEOUT, published).await?;
            Some(turn)
        };
        let _transfer = tokio::select! {
            biased;
            // An honest reader says nothing until it is answered. An operator may have thousands of
            // links waiting here, and each would hold all that it has sent.
            _ = link.receiver.recv() => return None,
            turn = turn => turn?,
        };
        let payer = Some((reader, allowance.clone()));
        let reading = self.archive.announcement_for(window, payer);
        let announcement = host.timeout(READING_TIME_MAX, reading).await?;
        // To charge for readers that have given up would keep the next ones waiting as long.
        if link.receiver.recv().now_or_never().is_some() {
            return None;
        }
        let carry = &announcement.result_index.results.carry;
        allowance.charge(
            TRANSFER_BYTES + carry.0.iter().map(Bytes::len).sum::<usize>(),
            host.now(),
        );

        link.sender.send(codec::encode(&(
            &announcement.publication,
            carry.page_digests(),
        )));
        for page in carry.pages() {
            host.timeout(timing::STEP_TIMEOUT, link.receiver.recv())
                .await??;
            link.sender.send(codec::encode(&page));
        }
        // Closing the link first could cut the last page short.
        host.timeout(timing::STEP_TIMEOUT, link.receiver.recv())
            .await;
        Some(())
    }
}
