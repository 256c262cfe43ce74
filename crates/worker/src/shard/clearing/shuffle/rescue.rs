//! Getting an intake shard's fragments from any operator, when our own sibling has not sent them.
//!
//! Without this, one dead worker would stall all of its operator's shards, and three dead workers
//! anywhere would stop the window.
//!
//! Every honest worker of the intake shard cuts the agreed set, in order of the sheets' ids, into
//! the same pages. The reader asks all of them for the pages' digests, and believes t + 1 that
//! agree. It then takes the pages from whoever has them.
//!
//! A window whose results were published just before a power cut may have to be cleared again, when
//! some of its intake shards have stored their records and dropped their books. So those answer from
//! the record.

use super::outbox::{Splitter, routing_of};
use crate::{
    error::Error,
    shard::local::LocalShard,
    wire::{CARRY_LIMITS, Greeting, RescueRequest},
};
use bulkhead_host::{
    DiskError, Fetcher, InOrder, Latest, Link, Overlap, Spool, Spooled, TokenBucket,
};
use bulkhead_intake::KeptSheet;
use bulkhead_primitives::{Digest, OperatorId, Shard, Window, codec};
use bulkhead_protocol::{ledger::Deployment, load::CarriedTerms, shards::Routing, timing};
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    future::pending,
    sync::Arc,
};
use tokio::sync::Semaphore;

/// How many requests of one operator a shard answers at once. If that operator has lost a worker,
/// each of its other shards asks.
const TRANSFERS_MAX: usize = 32;
/// What a request costs beyond its bytes.
const TRANSFER_BYTES: usize = 16 << 10;

fn page_digest(page: &[u8]) -> Digest {
    Digest::of("page of fragments", &page)
}

/// The pages of an intake shard's agreed set that are for our shard, however long that takes.
pub async fn fetch(local: &LocalShard, intake: Shard, spool: &Spool) -> Vec<Spooled> {
    let (digests, sources) = agreed_digests(local, intake).await;
    if digests.is_empty() {
        return Vec::new();
    }
    let download = Download {
        local,
        intake,
        spool,
        count: digests.len(),
        missing: Mutex::new(digests.into_iter().collect()),
        pages: Mutex::default(),
    };
    let fetch = InOrder {
        sources,
        overlap: Overlap::HedgedAfter(timing::HEDGE),
        pause: timing::HEDGE,
        attempt: |_, source| download.draw_on(source),
    };
    Fetcher::new(&local.process.host, &fetch).run().await
}

async fn ask(
    local: &LocalShard,
    operator: OperatorId,
    intake: Shard,
    request: RescueRequest,
) -> Option<Link> {
    let greeting = Greeting::Rescue {
        intake,
        clearing: local.index,
        request,
    };
    let shard = (local.deployment, intake.index);
    let calling = local
        .process
        .call_shard(operator, shard, CARRY_LIMITS, greeting);
    calling.await
}

/// The digests that t + 1 operators give, and the operators to ask for the pages: first those, the
/// quickest ahead.
async fn agreed_digests(local: &LocalShard, intake: Shard) -> (Vec<Digest>, Vec<OperatorId>) {
    let committee = local.process.roster.committee();
    let mut asking: FuturesUnordered<_> = committee
        .operators()
        .map(|operator| digests_of(local, operator, intake))
        .collect();
    let mut answers = BTreeMap::<Vec<Digest>, Vec<OperatorId>>::new();
    while let Some((operator, digests)) = asking.next().await {
        let vouching = answers.entry(digests.clone()).or_default();
        vouching.push(operator);
        // If t sufficed, the cheaters could make us put our peers' masks on other bids.
        if vouching.len() < committee.one_honest() {
            continue;
        }
        let mut sources = vouching.clone();
        sources.extend(committee.operators().filter(|it| !vouching.contains(it)));
        return (digests, sources);
    }
    // Only with more than t cheaters. The window's record may still come from a peer.
    pending().await
}

/// Asks until the operator answers.
async fn digests_of(
    local: &LocalShard,
    operator: OperatorId,
    intake: Shard,
) -> (OperatorId, Vec<Digest>) {
    let host = &local.process.host;
    let attempt = async || {
        let mut link = ask(local, operator, intake, RescueRequest::Digests).await?;
        let answer = host.timeout(timing::STEP_TIMEOUT, link.receiver.recv());
        CARRY_LIMITS.decode(&answer.await??).ok()
    };
    loop {
        if let Some(digests) = attempt().await {
            return (operator, digests);
        }
        host.sleep(timing::HEDGE).await;
    }
}

struct Download<'a> {
    local: &'a LocalShard,
    intake: Shard,
    spool: &'a Spool,
    count: usize,
    /// All attempts work on these together. No two pages are equal, since sheets are numbered.
    missing: Mutex<BTreeSet<Digest>>,
    pages: Mutex<Vec<Spooled>>,
}

impl Download<'_> {
    /// `None` if pages are still missing afterwards.
    async fn draw_on(&self, source: OperatorId) -> Option<Vec<Spooled>> {
        let host = &self.local.process.host;
        let mut link = ask(self.local, source, self.intake, RescueRequest::Pages).await?;
        // A cheater gets no more frames than an honest source needs.
        for _ in 0..self.count {
            let page = host
                .timeout(timing::STEP_TIMEOUT, link.receiver.recv())
                .await??;
            if !self.missing.lock().remove(&page_digest(&page)) {
                continue;
            }
            let mut pages = self.pages.lock();
            // A copy, or a small page would keep the link's whole buffer in memory.
            pages.push(self.spool.keep(page.to_vec().into()));
            if pages.len() == self.count {
                return Some(std::mem::take(&mut pages));
            }
        }
        None
    }
}

/// An agreed set in the pages that every operator makes of it, by clearing shard.
struct AgreedPages(Vec<Vec<(Digest, Spooled)>>);

impl AgreedPages {
    /// This is heavy work.
    fn of(
        mut sheets: Vec<KeptSheet>,
        window: Window,
        deployment: &Deployment,
        routing: &Routing,
        carried: CarriedTerms,
        spool: Spool,
    ) -> Result<Self, DiskError> {
        // Each operator got the sheets in an order of its own.
        sheets.sort_by_key(KeptSheet::id);
        let shards = deployment.sharding(window.round).count();
        let mut splitter = Splitter::new(shards, carried, spool);
        for sheet in &sheets {
            splitter.add(sheet, routing)?;
        }
        splitter.add_overdrawn(&[], deployment, window.round);
        let mut streams = vec![Vec::new(); shards.into()];
        for (clearing, page) in splitter.take_all() {
            streams[usize::from(clearing)].push((page_digest(&page.read()?), page));
        }
        Ok(Self(streams))
    }
}

/// What a shard keeps for answering [`fetch`].
pub struct Rescuer {
    local: Arc<LocalShard>,
    /// The windows of the backlog that somebody has asked about, with their pages once those are
    /// cut. Each is cut only once, so asking again and again gains a cheater nothing.
    windows: Latest<BTreeMap<Window, Option<Arc<AgreedPages>>>>,
    /// By operator, so that a cheater's flood delays only itself.
    limits: Vec<(Semaphore, TokenBucket)>,
}

impl Rescuer {
    pub fn new(local: Arc<LocalShard>) -> Self {
        let committee = local.process.roster.committee();
        let limits = |_| (Semaphore::new(TRANSFERS_MAX), TokenBucket::default());
        Self {
            local,
            windows: Latest::default(),
            limits: committee.operators().map(limits).collect(),
        }
    }

    /// Drops the fragments that were cut for peers in earlier windows.
    pub fn forget_before(&self, window: Window) {
        let is_old = |kept: &Window| *kept < window;
        if self.windows.read(|windows| windows.keys().any(is_old)) {
            self.windows
                .update(|windows| windows.retain(|kept, _| !is_old(kept)));
        }
    }

    /// Has the window cut, and waits for that. The cutting goes on if this is cancelled.
    async fn pages(&self, window: Window) -> Arc<AgreedPages> {
        if !self.windows.read(|windows| windows.contains_key(&window)) {
            self.windows.update(|windows| {
                windows.entry(window).or_default();
            });
        }
        let cut = self.windows.find(|windows| windows.get(&window)?.clone());
        cut.await
    }

    /// Cuts each window that is asked about, in a task of its own. To read a long record can take more
    /// time than any one reader waits, so no reader's request may carry that work.
    pub async fn cut_when_asked(self: Arc<Self>) {
        let windows = &self.windows;
        let mut cutting = BTreeMap::new();
        loop {
            windows
                .until(|asked| !asked.keys().eq(cutting.keys()))
                .await;
            let asked: BTreeSet<Window> = windows.read(|asked| asked.keys().copied().collect());
            cutting.retain(|window, _| asked.contains(window));
            for window in asked {
                let start = || self.local.process.spawn_vital(self.clone().cut(window));
                cutting.entry(window).or_insert_with(start);
            }
        }
    }

    async fn cut(self: Arc<Self>, window: Window) -> Result<(), Error> {
        let local = &self.local;
        let carried = local.carried_terms(window).await;
        let sheets = local.agreed_sheets(window).await?;
        let (deployment, routing) = routing_of(local, window).await;
        let spool = local.process.spool();
        let cut = move || AgreedPages::of(sheets, window, &deployment, &routing, carried, spool);
        let pages = local.process.host.compute(cut).await?;
        self.windows.update(|windows| {
            if let Some(place) = windows.get_mut(&window) {
                *place = Some(Arc::new(pages));
            }
        });
        Ok(())
    }

    /// Answers one request of [`fetch`].
    pub async fn answer(
        &self,
        reader: OperatorId,
        window: Window,
        clearing: u16,
        request: RescueRequest,
        mut link: Link,
    ) -> Option<()> {
        if !self.may_be_cleared(window)
            || clearing == self.local.index
            || !self.local.sharding(window).has(clearing)
        {
            return None;
        }
        let host = &self.local.process.host;
        let (transfers, allowance) = self.limits.get(reader.index())?;
        let ready = async {
            let agreed = self.pages(window).await;
            let turn = transfers.acquire().await;
            host.sleep(allowance.debt(host.now())).await;
            (agreed, turn)
        };
        let (agreed, _turn) = tokio::select! {
            biased;
            // An honest reader says nothing after its greeting. An operator may have thousands of
            // links waiting here, and each would hold all that it has sent.
            _ = link.receiver.recv() => return None,
            ready = host.timeout(timing::STEP_TIMEOUT, ready) => ready?,
        };
        allowance.charge(TRANSFER_BYTES, host.now());

        let pages = &agreed.0[usize::from(clearing)];
        match request {
            RescueRequest::Digests => {
                let digests: Vec<Digest> = pages.iter().map(|(digest, _)| *digest).collect();
                let frame = codec::encode(&digests);
                allowance.charge(frame.len(), host.now());
                link.sender.send(frame);
            }
            RescueRequest::Pages => {
                for (_, page) in pages {
                    host.sleep(allowance.debt(host.now())).await;
                    allowance.charge(page.size_bytes(), host.now());
                    let sending = link.sender.send_when_ready(page.read().ok()?);
                    if !host.timeout(timing::STEP_TIMEOUT, sending).await? {
                        return None;
                    }
                }
            }
        }
        // Closing the link first could cut the last frame short.
        host.timeout(timing::STEP_TIMEOUT, link.receiver.recv())
            .await;
        Some(())
    }

    /// Nobody clears a window again once it is past the backlog. Our ledger may be a window behind
    /// the reader's.
    fn may_be_cleared(&self, window: Window) -> bool {
        let view = self.local.process.view();
        let deployment = view.deployment(self.local.deployment);
        window >= deployment.first_in_backlog()
            && window <= deployment.first_open()
            && self.local.is_in(&view, window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_protocol::{fixtures::*, sheet::CheckedSheet};

    #[test]
    fn the_pages_of_an_agreed_set_do_not_depend_on_the_order_in_which_it_came() {
        let ledger = ledger(2);
        let deployment = &ledger.deployments()[0];
        let mut sheets = Vec::new();
        for version in 0..2_000 {
            let mut header = header(Window::first(0).shard(0), party(0), version);
            header.bids[0].auction = version as u32 % AUCTIONS;
            let sheet = CheckedSheet::from_own_disk(sheet(&ledger, header), &Digest::ZERO);
            sheets.push(KeptSheet::new(
                sheet,
                deployment.sharding(0).even_parts(),
                &Spool::in_memory(),
            ));
        }
        let digests = |sheets: &[KeptSheet]| {
            let pages = AgreedPages::of(
                sheets.to_vec(),
                Window::first(0),
                deployment,
                &deployment.routing(0).unwrap(),
                CarriedTerms::default(),
                Spool::in_memory(),
            )
            .unwrap();
            let for_second_shard = pages.0[1].iter().map(|(digest, _)| *digest);
            for_second_shard.collect::<Vec<_>>()
        };
        let in_order = digests(&sheets);
        assert!(in_order.len() > 1);
        sheets.reverse();
        assert_eq!(digests(&sheets), in_order);
    }
}
