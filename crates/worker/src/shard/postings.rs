//! Telling the ledger which auctions this shard's parties have posted: rule D3.
//!
//! All that is submitted here follows from the agreed set. So nothing is kept on disk, and a
//! process that comes back starts again from its books or from the stored record.

use super::ShardServer;
use crate::Error;
use bulkhead_host::DiskError;
use bulkhead_intake::KeptSheet;
use bulkhead_primitives::{Instant, Shard, Window};
use bulkhead_protocol::{
    feed::Report,
    ledger::Entry,
    posting::{self, PostedRound, PostingsPage, PostingsVote},
    terms::ListedPostings,
    timing,
};
use std::{convert::Infallible, sync::Arc};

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
    let mut sheets = server.agreed_sheets(shard.window).await;
    sheets.retain(|sheet| sheet.summary().postings > 0);
    let mut pages = Vec::new();
    if !sheets.is_empty() {
        pages = worker
            .host
            .compute(move || pages_of(shard, &sheets))
            .await?;
    }

    let vote = Entry::PostingsVote(worker.sign(PostingsVote::on(shard, &pages)));
    loop {
        submit_if_wanted(server, &vote);
        let confirmed = worker.view.until(|view| {
            view.deployment(server.deployment)
                .has_confirmed_postings_of(shard)
        });
        let waited = worker.host.timeout(timing::RETRY, confirmed).await;
        if waited.is_some() {
            break;
        }
    }
    let pages: Vec<_> = pages.into_iter().map(Entry::PostingsPage).collect();
    loop {
        for page in &pages {
            submit_if_wanted(server, page);
        }
        worker.host.sleep(timing::HEDGE).await;
    }
}

fn submit_if_wanted(server: &ShardServer, entry: &Entry) {
    let worker = &server.worker;
    if worker.view().ledger.allows(entry).is_ok() {
        worker.report(&Report::Submit(entry.clone()));
    }
}

fn pages_of(shard: Shard, sheets: &[KeptSheet]) -> Result<Vec<PostingsPage>, DiskError> {
    let mut postings = Vec::new();
    for sheet in sheets {
        for posting in &sheet.read()?.header.postings {
            postings.push((sheet.party(), posting.clone()));
        }
    }
    Ok(PostingsPage::all_of(shard, &posting::resolve(postings)))
}
