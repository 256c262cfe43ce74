//! Passing finished vouchers on: to peers that lack one, and to the parties that prove by them.
//!
//! Each page proves itself, so it is taken from whoever sends it first. A sibling that served the
//! shard before is asked ahead of the peers, which may all be new to the shard too.

use crate::{
    Error,
    gateway::TokenBucket,
    latest::Latest,
    shard::{
        ShardServer,
        records::{
            archive::{Announcement, Rota},
            cold::ColdQuery,
            record::EncodedRecord,
            voucher_store::{Need, page_in},
        },
        seat::record_handover,
    },
    wire::Note,
};
use bulkhead_host::DiskError;
use bulkhead_primitives::{AuctionId, OperatorId, Party, Window, codec};
use bulkhead_protocol::{
    timing,
    voucher::{self, PAGE_RECIPIENTS, VoucherExcerpt, VoucherPage},
};
use futures::FutureExt;
use rand::RngExt;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

/// What an answer costs the asker's allowance beyond its bytes, since it takes a read of the disk.
const ANSWER_BYTES: usize = 64 << 10;
/// Between two questions about vouchers that most peers lack.
const REMOTE_PAUSE: Duration = Duration::from_secs(20);

/// Each peer has one place in each, so no peer can crowd out another.
#[derive(Default)]
pub struct Inboxes {
    pub questions: Latest<BTreeMap<OperatorId, (Window, u32)>>,
    /// `None` says that the peer lacks the voucher.
    pub answers: Latest<BTreeMap<OperatorId, (Window, Option<VoucherPage>)>>,
}

/// Sends peers the pages that they ask for. A question is dropped if its asker is in debt.
pub async fn answer(server: Arc<ShardServer>) -> Result<(), Error> {
    let host = &server.worker.host;
    let questions = &server.voucher_transfer.questions;
    let mut allowances = BTreeMap::<OperatorId, TokenBucket>::new();
    loop {
        questions.until(|questions| !questions.is_empty()).await;
        for (peer, (window, number)) in questions.update(std::mem::take) {
            let allowance = allowances.entry(peer).or_default();
            if server.archive.is_cold(window) {
                // To say that we lack it could make the asker give it up.
                server
                    .archive
                    .cold_queries
                    .push(window, ColdQuery::VoucherPage(peer, number));
            } else if allowance.debt(host.now()).is_zero() {
                let page = server.vouchers.page(window, number).await?;
                // The record has been fetched, and the store may still have the voucher.
                if page.is_none() && server.archive.is_unreadable(window) {
                    continue;
                }
                let frame = codec::encode(&Note::VoucherPage(window, page));
                allowance.charge(ANSWER_BYTES + frame.len(), host.now());
                server.counterparts.send(peer, frame);
            }
        }
    }
}

/// Fetches the vouchers that this disk lacks. One that nobody has holds up no other.
pub async fn fetch_missing(server: Arc<ShardServer>) -> Result<(), Error> {
    let host = &server.worker.host;
    let vouchers = &server.vouchers;
    let mut rota = Rota::From(host.rng().random());
    let mut next_remote = host.now() + REMOTE_PAUSE;
    loop {
        let needed = tokio::select! {
            biased;
            window = vouchers.most_needed() => Some(window),
            () = host.sleep_until(next_remote) => None,
        };
        let window = needed.or_else(|| vouchers.missing_in_turn(&mut rota));
        if let Some(window) = window {
            fetch(&server, window).await?;
        }
        // A peer that turns out to have one may well have the others.
        if needed.is_none() && !window.is_some_and(|window| vouchers.has(window)) {
            next_remote = host.now() + REMOTE_PAUSE;
        }
    }
}

/// Goes on until the voucher is stored or set aside.
async fn fetch(server: &Arc<ShardServer>, window: Window) -> Result<(), DiskError> {
    let host = &server.worker.host;
    let from_sibling = record_handover::fetch_voucher(server, window).shared();
    // A sibling's disk may be slow or hang, so it has only a head start, and the last word.
    let fetching = async {
        let early = host.timeout(timing::HEDGE, from_sibling.clone()).await;
        if let Some(pages) = early.flatten() {
            return Some(pages);
        }
        if let Some(pages) = from_peers(server, window).await {
            return Some(pages);
        }
        let late = host.timeout(timing::STEP_TIMEOUT, from_sibling.clone());
        late.await.flatten()
    };
    let pages = tokio::select! {
        biased;
        () = server.vouchers.until_stored(window) => return Ok(()),
        pages = fetching => pages,
    };
    match pages {
        Some(pages) => server.vouchers.store(window, &pages).await?,
        None => server.vouchers.set_aside(window),
    }
    Ok(())
}

/// The voucher in the records of a sibling's journal, if it is whole and verifies.
pub async fn inherited_pages(
    server: &ShardServer,
    journal: EncodedRecord,
) -> Option<Vec<VoucherPage>> {
    let window = journal.shard.window;
    let mut pages = Vec::new();
    for (number, record) in (0..).zip(&journal.pieces) {
        let page = page_in(&record.read().ok()?)?;
        pages.push(verified(server, window, number, page).await?);
    }
    if pages.len() != pages.first()?.pages() as usize {
        return None;
    }
    tracing::info!(path = "voucher-inherited", %window, "took a voucher from a sibling");
    Some(pages)
}

/// `None` if so many peers lack it that the others could all be cheaters.
async fn from_peers(server: &ShardServer, window: Window) -> Option<Vec<VoucherPage>> {
    let mut pages = vec![page_from_peers(server, window, 0).await?];
    for number in 1..pages[0].pages() {
        pages.push(page_from_peers(server, window, number).await?);
    }
    Some(pages)
}

async fn page_from_peers(server: &ShardServer, window: Window, number: u32) -> Option<VoucherPage> {
    let worker = &server.worker;
    let committee = worker.roster.committee();
    let answers = &server.voucher_transfer.answers;
    let mut lacking = BTreeSet::new();
    let mut pause = timing::HEDGE;
    loop {
        for peer in committee.peers(worker.me) {
            if !lacking.contains(&peer) {
                server.tell(peer, &Note::WantVoucherPage(window, number));
            }
        }
        let mut overdue = worker.host.sleep(pause);
        while lacking.len() < committee.size() - 1 {
            tokio::select! {
                biased;
                () = &mut overdue => break,
                () = answers.until(|answers| !answers.is_empty()) => {}
            }
            for (peer, (about, page)) in answers.update(std::mem::take) {
                if about != window {
                    continue;
                }
                let Some(page) = page else {
                    lacking.insert(peer);
                    continue;
                };
                if let Some(page) = verified(server, window, number, page).await {
                    return Some(page);
                }
            }
        }
        // With us they are a quorum, and the others may be silent for good.
        if lacking.len() + 1 >= committee.quorum() {
            return None;
        }
        // Peers whose cold stores fail are silent too. Nothing waits for the record, so nothing may for this.
        if server.archive.is_lost(window) {
            return None;
        }
        pause = timing::RESEND_MAX.min(2 * pause);
    }
}

async fn verified(
    server: &ShardServer,
    window: Window,
    number: u32,
    page: VoucherPage,
) -> Option<VoucherPage> {
    // A page of another shard or window verifies too.
    if page.certificate.statement.cleared.shard != server.shard(window) || page.number != number {
        return None;
    }
    let roster = server.worker.roster.clone();
    let check = move || page.verify(&roster).then_some(page);
    server.worker.host.compute(check).await
}

impl ShardServer {
    /// Waits until this disk has every voucher that the log has by now, or the peers lack it too.
    pub(in crate::shard) async fn await_vouchers(&self) {
        let view = self.worker.view();
        let deployment = view.deployment(self.deployment);
        let mut window = self.archive.horizon().max(deployment.first_in_log());
        while !deployment.takes_voucher_of(self.shard(window)) {
            if self.is_in(&view, window) {
                self.vouchers.want(window, Need::Owed);
            }
            window = window.next(self.program.form.stages);
        }
        // A view holds seeds, which must go when they are erased.
        drop(view);
        self.vouchers.complete().await;
    }

    /// `None` if there is no voucher yet, or no such auction.
    pub(in crate::shard) async fn voucher_excerpt(
        &self,
        announcement: Arc<Announcement>,
        party: Party,
        auction: AuctionId,
    ) -> Result<Option<VoucherExcerpt>, DiskError> {
        let window = announcement.publication.cleared.shard.window;
        if !self.vouchers.has(window) {
            return Ok(None);
        }
        let head = announcement.publication.head.clone();
        let look_up = move || {
            let results = &announcement.result_index.results.auctions;
            let result = results.iter().find(|result| result.auction == auction)?;
            let mut outputs = voucher::outputs_by_recipient(results);
            let index = outputs.keys().position(|recipient| *recipient == party);
            let own = outputs.remove(&party).unwrap_or_default();
            Some((result.view_size_bytes(party), own, index))
        };
        let host = &self.worker.host;
        let Some((view_bytes, outputs, index)) = host.compute(look_up).await else {
            return Ok(None);
        };
        let number = index.unwrap_or(0) / PAGE_RECIPIENTS;
        let Some(page) = self.vouchers.page(window, number as u32).await? else {
            return Ok(None);
        };
        let excerpt = move || VoucherExcerpt {
            head,
            place: index.map(|index| page.place((index % PAGE_RECIPIENTS) as u32)),
            voucher: page.certificate,
            view_bytes,
            outputs,
        };
        Ok(Some(host.compute(excerpt).await))
    }
}
