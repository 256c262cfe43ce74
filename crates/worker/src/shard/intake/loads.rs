//! Reporting to the ledger what a round has asked for and awarded: rule D3.
//!
//! All that is submitted here follows from the agreed sets and the certified results. So nothing is
//! kept on disk, and a process that comes back starts again from its books or from the stored records.

use crate::{error::Error, process::Process, shard::local::LocalShard};
use bulkhead_host::DiskError;
use bulkhead_intake::KeptSheet;
use bulkhead_primitives::{AuctionId, Instant, Shard, Window};
use bulkhead_protocol::{
    feed::Report,
    ledger::{Deployment, Entry},
    load::{LoadsPage, LoadsVote, ReportedRow, RoundReport, RunEnd},
    timing,
    view::FeedState,
};
use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

/// How many of a shard's pages may be on their way to the log. They share the link to the control
/// node with seals and results, and a full link drops what comes next.
const ENTRIES_AT_ONCE: usize = 8;

/// Waits until a round's loads are listed. Gives the moment from which bidders have had
/// all of the round's auctions, or that of the call if it is later.
pub async fn until_listed(local: &LocalShard, round: u64) -> Instant {
    let process = &local.process;
    let called = process.host.now();
    let adds_auctions = process
        .view
        .find(|view| {
            let deployment = view.deployment(local.deployment);
            let adds_auctions = || has_runs(deployment, round);
            deployment.has_loads_for(round).then(adds_auctions)
        })
        .await;
    // A wait that has added nothing has cost no bidder any time, so it must not move the close.
    if adds_auctions {
        process.host.now()
    } else {
        called
    }
}

fn has_runs(deployment: &Deployment, round: u64) -> bool {
    let loads = deployment.loads_of(round);
    loads.is_some_and(|loads| !loads.runs.is_empty())
}

/// Reports on round after round, whenever the ledger lacks the report.
pub async fn report_all(local: Arc<LocalShard>) -> Result<(), Error> {
    let view = &local.process.view;
    loop {
        let shard = view
            .find(|view| {
                let deployment = view.deployment(local.deployment);
                let shard = local.shard(deployment.window_to_report()?);
                deployment.lacks_report_of(shard).then_some(shard)
            })
            .await;
        // The counterparts may well be done before we are.
        let done = view.until(|view| !view.deployment(local.deployment).lacks_report_of(shard));
        tokio::select! {
            biased;
            () = done => {}
            outcome = submit(&local, shard) => match outcome? {},
        }
    }
}

async fn submit(local: &LocalShard, shard: Shard) -> Result<Infallible, DiskError> {
    let process = &local.process;
    let pages = report_on(local, shard).await?;
    let vote = Entry::LoadsVote(process.sign(LoadsVote::on(shard, &pages)));
    submit_until_logged(process, &[vote], timing::RETRY).await;
    let is_confirmed = |view: &Arc<FeedState>| {
        view.deployment(local.deployment)
            .has_confirmed_report_of(shard)
    };
    process.view.until(is_confirmed).await;
    let pages: Vec<_> = pages.into_iter().map(Entry::LoadsPage).collect();
    submit_until_logged(process, &pages, timing::RESEND_MIN).await;
    pending().await
}

/// Submits entries in order, [`ENTRIES_AT_ONCE`] ahead of the log, until it wants none of them.
///
/// They are repeated only while the log takes none, and ever more seldom. Otherwise a slow log would
/// be made slower by the copies, which its nodes pass on to each other.
async fn submit_until_logged(process: &Process, entries: &[Entry], first_pause: Duration) {
    let submit_wanted = |entries: &[Entry]| {
        let view = process.view();
        for entry in entries {
            if view.ledger.allows(entry).is_ok() {
                process.report(&Report::Submit(entry.clone()));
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
            let logged = process
                .view
                .until(|view| view.ledger.allows(entry).is_err());
            if process.host.timeout(pause, logged).await.is_some() {
                break;
            }
            submit_wanted(&entries[next..end]);
            pause = timing::RESEND_MAX.min(2 * pause);
        }
    }
}

/// `shard` is in the round's last window.
async fn report_on(local: &LocalShard, shard: Shard) -> Result<Vec<LoadsPage>, DiskError> {
    let process = &local.process;
    // Until the report is in, nothing changes the loads.
    let deployment = process.view().deployment(local.deployment).clone();
    if !deployment.lacks_report_of(shard) {
        return pending().await;
    }
    let mut sheets = Vec::new();
    for stage in 0..=shard.window.stage {
        let window = Window {
            stage,
            ..shard.window
        };
        let agreed = local.agreed_sheets(window).await?.into_iter();
        sheets.extend(agreed.filter(|it| it.summary().postings + it.summary().cancellations > 0));
    }
    let mut report = RoundReport::default();
    // The next round must not list a load that this one has awarded. Without runs it need not wait.
    if has_runs(&deployment, shard.window.round) {
        report.run_ends = run_ends(local, shard.window).await;
    }
    if sheets.is_empty() && report.run_ends.is_empty() {
        return Ok(Vec::new());
    }
    // The pages fill the log, and every bidder then fetches the new listing.
    process.after_delivery(shard.window).await;
    let cut = move || {
        report.rows = rows_of(sheets, &deployment)?;
        Ok(report.pages(shard, &deployment.program_of(shard.window.round).form))
    };
    process.host.compute(cut).await
}

/// How the shard's runs of a round have ended. Waits until this window, the round's last, is published.
async fn run_ends(local: &LocalShard, window: Window) -> Vec<(AuctionId, RunEnd)> {
    let announcement = local.archive.announcement(window).await;
    announcement.result_index.results.loads.run_ends.clone()
}

/// This is heavy work.
fn rows_of(
    mut sheets: Vec<KeptSheet>,
    deployment: &Deployment,
) -> Result<Vec<ReportedRow>, DiskError> {
    sheets.sort_by_key(KeptSheet::party);
    let mut rows = Vec::new();
    for own in sheets.chunk_by(|one, other| one.party() == other.party()) {
        let read: Result<Vec<_>, _> = own.iter().map(KeptSheet::read).collect();
        rows.extend(deployment.resolve_rows(own[0].party(), &read?));
    }
    Ok(rows)
}
