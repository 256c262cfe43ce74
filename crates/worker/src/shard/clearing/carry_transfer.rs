//! Reading the carry of another shard, or its resting terms, from any operator.
//!
//! A carry is public, and the window's certified head covers it, so nobody has to be trusted for
//! it. The reader greets with the shard that it wants. It gets that shard's [`Publication`] and the
//! digests of the carry's pages, and then the next page for each frame that it sends. It reads them
//! all, so a key cannot be hidden from it.

use crate::{
    shard::local::LocalShard,
    wire::{CARRY_LIMITS, Greeting},
};
use bulkhead_host::{Fetcher, InOrder, Link, Overlap, TokenBucket};
use bulkhead_primitives::{Committee, OperatorId, Shard, Window, codec};
use bulkhead_protocol::{record::Carry, resting::HandOver, results::Publication, timing};
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use tokio::sync::Semaphore;

/// How many other shards are searched at once.
pub const SHARDS_AT_ONCE: usize = 8;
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

/// Which part of all that a shard hands on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Section {
    State,
    Resting,
}

type Wanted<'a> = &'a (dyn Fn(&[u8]) -> bool + Sync);

/// How long the first frame of each operator that has been slow is waited for.
type Waits = Mutex<BTreeMap<OperatorId, Duration>>;

/// The `wanted` entries of a published shard, however long that takes.
pub async fn fetch(
    local: &LocalShard,
    shard: Shard,
    section: Section,
    wanted: Wanted<'_>,
) -> Vec<Vec<u8>> {
    let waits = Waits::default();
    let process = &local.process;
    // Our own operator is the nearest, so it is asked first. Going on from there spreads the
    // readers over the others.
    let mut sources = Vec::from_iter(process.roster.committee().operators());
    sources.rotate_left(process.me.index());
    let fetch = InOrder {
        sources,
        overlap: Overlap::HedgedAfter(timing::RETRY),
        pause: timing::HEDGE,
        attempt: |_, operator| fetch_from(local, operator, shard, section, wanted, &waits),
    };
    Fetcher::new(&process.host, &fetch).run().await
}

/// `None` unless the operator gives us the whole of the certified carry.
async fn fetch_from(
    local: &LocalShard,
    operator: OperatorId,
    shard: Shard,
    section: Section,
    wanted: Wanted<'_>,
    waits: &Waits,
) -> Option<Vec<Vec<u8>>> {
    let process = &local.process;
    let host = &process.host;
    let greeting = match section {
        Section::State => Greeting::Carry(shard),
        Section::Resting => Greeting::Resting(shard),
    };
    let place = (local.deployment, shard.index);
    let calling = process.call_shard(operator, place, CARRY_LIMITS, greeting);
    let mut link = calling.await?;

    let wait = *waits.lock().entry(operator).or_insert(timing::STEP_TIMEOUT);
    let Some(frame) = host.timeout(wait, link.receiver.recv()).await else {
        let longer = (2 * wait).min(2 * READING_TIME_MAX);
        waits.lock().insert(operator, longer);
        return None;
    };
    let frame = frame?;
    let (publication, handed_over): (Publication, HandOver) =
        codec::decode_within(&frame, DECODED_BYTES_MAX).ok()?;
    // An earlier window's carry is certified too, and would turn a key's state or a load's terms back.
    let is_certified = publication.cleared.shard == shard
        && publication.cleared.carry == handed_over.digest()
        && publication.verify(&process.roster);
    if !is_certified {
        tracing::warn!(path = "carry-refused", %operator, %shard, "a carry is not the certified one");
        return None;
    }

    let page_digests = match section {
        Section::State => handed_over.carry,
        Section::Resting => handed_over.resting,
    };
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
        found.extend(page.iter().filter(|it| wanted(it)).map(|it| it.to_vec()));
    }
    if operator != process.me {
        tracing::info!(path = "carry-from-peer", %shard, "read a carry from another operator");
    }
    Some(found)
}

impl Readers {
    /// Answers [`fetch`].
    pub async fn answer(
        &self,
        local: &LocalShard,
        reader: OperatorId,
        window: Window,
        section: Section,
        mut link: Link,
    ) -> Option<()> {
        let host = &local.process.host;
        let view = local.process.view();
        let deployment = view.deployment(local.deployment);
        let form = &deployment.program_of(window.round).form;
        let may_have_any = match section {
            Section::State => form.state_key.is_some(),
            Section::Resting => form.poster.is_some(),
        };
        if !may_have_any || window.stage != form.stages - 1 || window >= deployment.first_open() {
            return None;
        }
        // Only the next window needs a carry. But the reader may have to compute that window again,
        // long after our own shard's record of it is stored. Past the backlog it adopts a record,
        // so nobody can make us read old windows.
        let is_needed = deployment.after(window) >= deployment.first_in_backlog();
        if !is_needed {
            return None;
        }

        let (transfers, allowance) = self.0.get(reader.index())?;
        let turn = async {
            let turn = host
                .timeout(timing::STEP_TIMEOUT, transfers.acquire())
                .await?
                .ok()?;
            host.sleep(allowance.debt(host.now())).await;
            let published = local.archive.published(window);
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
        let reading = local.archive.announcement_for(window, payer);
        let announcement = host.timeout(READING_TIME_MAX, reading).await?;
        // To charge for readers that have given up would keep the next ones waiting as long.
        if link.receiver.recv().now_or_never().is_some() {
            return None;
        }
        let results = &announcement.result_index.results;
        // All of it is hashed, whichever section is sent.
        let hashed_bytes = codec::encoded_bytes(&(&results.carry, &results.loads));
        allowance.charge(TRANSFER_BYTES + hashed_bytes, host.now());

        let opening = (&announcement.publication, results.hand_over());
        link.sender.send(codec::encode(&opening));
        let carry = match section {
            Section::State => &results.carry,
            Section::Resting => &results.loads.resting,
        };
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
