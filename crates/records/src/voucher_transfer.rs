//! Passing finished vouchers on: to peers that lack one, and to the parties that prove by them.
//!
//! Each page proves itself, so it is taken from whoever sends it first. A sibling that served the
//! shard before is asked ahead of the peers, which may all be new to the shard too.

use crate::{
    RecordMessage, Records,
    archive::{Announcement, Rota},
    cold::ColdQuery,
    handover,
    record::EncodedRecord,
    voucher_store::{Need, page_in},
};
use bulkhead_host::{Answers, DiskError, Fetcher, InOrder, Latest, Overlap, TokenBucket};
use bulkhead_primitives::{AuctionId, OperatorId, Party, Window};
use bulkhead_protocol::{
    timing,
    voucher::{self, PAGE_RECIPIENTS, VoucherExcerpt, VoucherPage},
};
use futures::FutureExt;
use parking_lot::Mutex;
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
    pub answers: Answers<(Window, Option<VoucherPage>)>,
    /// The vouchers from before a disaster about which some peer was silent when it was last asked.
    undenied: Mutex<BTreeSet<Window>>,
}

/// Sends peers the pages that they ask for. A question is dropped if its asker is in debt.
pub async fn answer(records: Arc<Records>) -> Result<(), DiskError> {
    let host = &records.host;
    let questions = &records.voucher_transfer.questions;
    let mut allowances = BTreeMap::<OperatorId, TokenBucket>::new();
    loop {
        questions.until(|questions| !questions.is_empty()).await;
        for (peer, (window, number)) in questions.update(std::mem::take) {
            let allowance = allowances.entry(peer).or_default();
            if records.archive.is_cold(window) {
                // To say that we lack it could make the asker give it up.
                records
                    .archive
                    .cold_queries
                    .push(window, ColdQuery::VoucherPage(peer, number));
            } else if allowance.debt(host.now()).is_zero() {
                let page = records.vouchers.page(window, number).await?;
                // The record has been fetched, and the store may still have the voucher.
                if page.is_none() && records.archive.is_unreadable(window) {
                    continue;
                }
                let bytes = records
                    .server
                    .tell(peer, RecordMessage::VoucherPage(window, page));
                allowance.charge(ANSWER_BYTES + bytes, host.now());
            }
        }
    }
}

/// Fetches the vouchers that this disk lacks. One that nobody has holds up no other.
pub async fn fetch_missing(records: Arc<Records>) -> Result<(), DiskError> {
    let host = &records.host;
    let vouchers = &records.vouchers;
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
            fetch(&records, window).await?;
        }
        // A peer that turns out to have one may well have the others.
        if needed.is_none() && !window.is_some_and(|window| vouchers.has(window)) {
            next_remote = host.now() + REMOTE_PAUSE;
        }
    }
}

/// Goes on until the voucher is stored or set aside.
async fn fetch(records: &Arc<Records>, window: Window) -> Result<(), DiskError> {
    let host = &records.host;
    let from_sibling = handover::fetch_voucher(records, window).shared();
    // A sibling's disk may be slow or hang, so it has only a head start, and the last word.
    let fetching = async {
        let early = host.timeout(timing::HEDGE, from_sibling.clone()).await;
        if let Some(pages) = early.flatten() {
            return Some(pages);
        }
        if let Some(pages) = from_peers(records, window).await {
            return Some(pages);
        }
        let late = host.timeout(timing::STEP_TIMEOUT, from_sibling.clone());
        late.await.flatten()
    };
    let pages = tokio::select! {
        biased;
        () = records.vouchers.until_stored(window) => return Ok(()),
        pages = fetching => pages,
    };
    match pages {
        Some(pages) => records.vouchers.store(window, &pages).await?,
        None => records.vouchers.set_aside(window),
    }
    Ok(())
}

/// The voucher in the records of a sibling's journal, if it is whole and verifies.
pub async fn inherited_pages(
    records: &Records,
    journal: EncodedRecord,
) -> Option<Vec<VoucherPage>> {
    let window = journal.shard.window;
    let mut pages = Vec::new();
    for (number, record) in (0..).zip(&journal.pieces) {
        let page = page_in(&record.read().ok()?)?;
        pages.push(verified(records, window, number, page).await?);
    }
    if pages.len() != pages.first()?.pages() as usize {
        return None;
    }
    tracing::info!(path = "voucher-inherited", %window, "took a voucher from a sibling");
    Some(pages)
}

/// `None` if so many peers lack it that the others could all be cheaters.
async fn from_peers(records: &Records, window: Window) -> Option<Vec<VoucherPage>> {
    let mut pages = vec![page_from_peers(records, window, 0).await?];
    for number in 1..pages[0].pages() {
        pages.push(page_from_peers(records, window, number).await?);
    }
    Some(pages)
}

async fn page_from_peers(records: &Records, window: Window, number: u32) -> Option<VoucherPage> {
    let committee = records.roster.committee();
    let lacking = &Mutex::new(BTreeSet::new());
    // The first to be checked is most likely true, so the others wait.
    let checking = &tokio::sync::Mutex::new(());
    let fetch = InOrder {
        sources: committee.peers(records.me).collect(),
        overlap: Overlap::AllAtOnce,
        pause: timing::RETRY,
        attempt: |lap: u32, peer| async move {
            if lacking.lock().contains(&peer) {
                return None;
            }
            let patience = timing::RESEND_MAX.min(timing::HEDGE * 2u32.saturating_pow(lap - 1));
            let answers = records.voucher_transfer.answers.expect(peer);
            records.tell(peer, RecordMessage::WantVoucherPage(window, number));
            let answer = answers.next_if(|(about, page)| {
                *about == window && page.as_ref().is_none_or(|it| it.number == number)
            });
            let (_, Some(page)) = records.host.timeout(patience, answer).await? else {
                lacking.lock().insert(peer);
                return None;
            };
            let _turn = checking.lock().await;
            verified(records, window, number, page).await
        },
    };
    let is_hopeless = || {
        // With us they are a quorum, and the others may be silent for good.
        let is_lacked = lacking.lock().len() + 1 >= committee.quorum();
        // Peers whose cold stores fail are silent too. Nothing waits for the record, so nothing may for this.
        is_lacked || records.archive.is_lost(window)
    };
    let fetcher = Fetcher::new(&records.host, &fetch);
    let page = fetcher.run_until(is_hopeless).await;
    let is_denied_by_all = lacking.lock().len() + 1 == committee.size();
    let is_undenied = page.is_none() && !is_denied_by_all && records.can_be_lost(window);
    let mut undenied = records.voucher_transfer.undenied.lock();
    if !is_undenied {
        undenied.remove(&window);
    } else if undenied.insert(window) {
        tracing::warn!(shard = %records.shard(window), "a voucher from before a disaster is missing, and not every operator answers");
    }
    page
}

pub(crate) async fn verified(
    records: &Records,
    window: Window,
    number: u32,
    page: VoucherPage,
) -> Option<VoucherPage> {
    // A page of another shard or window verifies too.
    if page.certificate.statement.cleared.shard != records.shard(window) || page.number != number {
        return None;
    }
    let roster = records.roster.clone();
    let check = move || page.verify(&roster).then_some(page);
    records.host.compute(check).await
}

impl Records {
    /// Whether a peer that has not answered may have the only copy of a voucher that we lack.
    pub(crate) fn may_get_voucher_yet(&self, window: Window) -> bool {
        // The windows of format 11 never had one.
        let first = self.view().deployment(self.deployment).first_in_log();
        window >= first && self.voucher_transfer.undenied.lock().contains(&window)
    }

    /// Waits until this disk has every voucher that the log has by now, or the peers lack it too.
    pub async fn await_vouchers(&self) {
        let view = self.view();
        let deployment = view.deployment(self.deployment);
        let mut window = self.archive.horizon().max(deployment.first_in_log());
        while !deployment.takes_voucher_of(self.shard(window)) {
            if self.is_in(&view, window) {
                self.vouchers.want(window, Need::Owed);
            }
            window = self.after(window);
        }
        // A view holds seeds, which must go when they are erased.
        drop(view);
        self.vouchers.complete().await;
    }

    /// `None` if there is no voucher yet, or no such auction that the party may read.
    pub async fn voucher_excerpt(
        &self,
        announcement: Arc<Announcement>,
        party: Party,
        auction: AuctionId,
    ) -> Result<Option<VoucherExcerpt>, DiskError> {
        let window = announcement.publication.cleared.shard.window;
        if !self.vouchers.has(window) || !announcement.result_index.may_read(party, &[auction]) {
            return Ok(None);
        }
        let head = announcement.publication.head.clone();
        let look_up = move || {
            let results = &announcement.result_index.results;
            let result = &results.auctions[results.place_of(auction)? as usize];
            let mut outputs = voucher::outputs_by_recipient(&results.auctions, results.salt);
            let index = outputs
                .iter()
                .position(|(recipient, _)| *recipient == party);
            let own = index
                .map(|it| outputs.swap_remove(it).1)
                .unwrap_or_default();
            Some((result.view_size_bytes(party), own, index))
        };
        let host = &self.host;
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
