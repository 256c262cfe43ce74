//! Telling the ledger which auctions this shard's parties have posted: rule D3.
//!
//! All that is submitted here follows from the agreed set. So nothing is kept on disk, and a
//! process that comes back starts again from its books or from the stored record.

use crate::{Error, shard::ShardServer, view::FeedState, worker::Worker};
use bulkhead_host::DiskError;
use bulkhead_intake::KeptSheet;
use bulkhead_primitives::{Instant, Shard, Window};
use bulkhead_protocol::{
    feed::Report,
    ledger::{Deployment, Entry},
    posting::{PostedRound, PostingsPage, PostingsVote},
    terms::ListedPostings,
    timing,
};
use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

/// How many of a shard's pages may be on their way to the log. They share the link to the control
/// node with seals and results, and a full link drops what comes next.
const ENTRIES_AT_ONCE: usize = 8;

/// Waits until the postings for a round are listed. Gives the moment from which bidders have had
/// all of the round's auctions, or that of the call if it is later.
pub async fn until_listed(server: &ShardServer, round: u64) -> Instant {
    let worker = &server.worker;
    let called = worker.host.now();
    let adds_auctions = worker
        .view
        .find(|view| {
            let deployment = view.deployment(server.deployment);
            let adds_auctions = || {
                deployment
                    .posted(round)
                    .is_some_and(PostedRound::has_auctions)
            };
            deployment.has_postings_for(round).then(adds_auctions)
        })
        .await;
    // A wait that has added nothing has cost no bidder any time, so it must not move the close.
    if adds_auctions {
        worker.host.now()
    } else {
        called
    }
}

impl ShardServer {
    /// Waits until the postings for the window's round are listed, and for ever if it is forgotten.
    pub async fn listed_postings(&self, window: Window) -> ListedPostings {
        let view = &self.worker.view;
        view.find(|view| view.deployment(self.deployment).listed_postings(window))
            .await
    }
}

/// Submits the postings of window after window, whenever the ledger lacks them.
pub async fn submit_all(server: Arc<ShardServer>) -> Result<(), Error> {
    let view = &server.worker.view;
    loop {
        let shard = view
            .find(|view| {
                let deployment = view.deployment(server.deployment);
                let shard = server.shard(deployment.window_to_list()?);
                deployment.lacks_postings_of(shard).then_some(shard)
            })
            .await;
        // The counterparts may well be done before we have the agreed set.
        let done = view.until(|view| !view.deployment(server.deployment).lacks_postings_of(shard));
        tokio::select! {
            biased;
            () = done => {}
            outcome = submit(&server, shard) => match outcome? {},
        }
    }
}

async fn submit(server: &ShardServer, shard: Shard) -> Result<Infallible, DiskError> {
    let worker = &server.worker;
    let mut sheets = server.agreed_sheets(shard.window).await?;
    sheets.retain(|sheet| sheet.summary().postings > 0);
    let mut pages = Vec::new();
    if !sheets.is_empty() {
        // Their pages fill the log, and every bidder then fetches the new listing.
        worker.after_delivery(shard.window).await;
        let deployment = worker.view().deployment(server.deployment).clone();
        let cut = move || pages_of(shard, sheets, &deployment);
        pages = worker.host.compute(cut).await?;
    }

    let vote = Entry::PostingsVote(worker.sign(PostingsVote::on(shard, &pages)));
    submit_until_logged(worker, &[vote], timing::RETRY).await;
    let is_confirmed = |view: &Arc<FeedState>| {
        view.deployment(server.deployment)
            .has_confirmed_postings_of(shard)
    };
    worker.view.until(is_confirmed).await;
    let pages: Vec<_> = pages.into_iter().map(Entry::PostingsPage).collect();
    submit_until_logged(worker, &pages, timing::RESEND_MIN).await;
    pending().await
}

/// Submits entries in order, [`ENTRIES_AT_ONCE`] ahead of the log, until it wants none of them.
///
/// They are repeated only while the log takes none, and ever more seldom. Otherwise a slow log would
/// be made slower by the copies, which its nodes pass on to each other.
async fn submit_until_logged(worker: &Worker, entries: &[Entry], first_pause: Duration) {
    let submit_wanted = |entries: &[Entry]| {
        let view = worker.view();
        for entry in entries {
            if view.ledger.allows(entry).is_ok() {
                worker.report(&Report::Submit(entry.clone()));
            }
        }
    };
    let mut submitted = 0;
    for (next, entry) in entries.iter().enumerate() {
        let end = entries.len().min(next + ENTRIES_AT_ONCE);
        submit_wanted(&entries[submitted..end]);
        submitted = end;
        let mut pause = first_pause;
        loop {
            let logged = worker.view.until(|view| view.ledger.allows(entry).is_err());
            if worker.host.timeout(pause, logged).await.is_some() {
                break;
            }
            submit_wanted(&entries[next..end]);
            pause = timing::RESEND_MAX.min(2 * pause);
        }
    }
}

/// This is heavy work.
fn pages_of(
    shard: Shard,
    mut sheets: Vec<KeptSheet>,
    deployment: &Deployment,
) -> Result<Vec<PostingsPage>, DiskError> {
    sheets.sort_by_key(KeptSheet::party);
    let mut resolved = Vec::new();
    for own_sheets in sheets.chunk_by(|one, other| one.party() == other.party()) {
        let mut postings = Vec::new();
        for sheet in own_sheets {
            for posting in &sheet.read()?.header.postings {
                postings.push((sheet.party(), posting.clone()));
            }
        }
        resolved.extend(deployment.resolve_postings(shard.window.round, postings));
    }
    Ok(PostingsPage::all_of(shard, &resolved))
}
