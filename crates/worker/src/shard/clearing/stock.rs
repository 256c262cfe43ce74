//! Handing the stock of triples from one window to the next.
//!
//! The log says where each window starts (`bulkhead_protocol::stock`), and that alone picks the
//! masks. Everything here only saves work: a vote that is lost makes the next window found a new
//! stock, and blocks that are lost are made again.

use crate::{
    shard::{lifecycle::LULL, window::WindowTask},
    worker::Worker,
};
use bulkhead_mpc_net::{Computation, Leftovers};
use bulkhead_protocol::{feed::Report, ledger::Entry, stock::Continuation};
use std::{sync::Arc, time::Duration};

const RETRY: Duration = Duration::from_secs(1);
/// The log is given this part of a period to say where the next window starts, and a second at
/// least.
const CONTINUATION_WAIT_PARTS: u32 = 8;

/// Waits for the time to prepare: when the window before is over, and the stock is unlikely to
/// change.
pub async fn until_settled(live: &WindowTask, computation: &Computation) {
    let server = &live.server;
    let worker = &server.worker;
    let Some(previous) = server.previous(live.window) else {
        return;
    };
    if server.is_in(&worker.view(), previous) {
        server.archive.published(previous).await;
    } else {
        worker
            .view
            .until(|view| view.deployment(server.deployment).first_open() > previous)
            .await;
    }
    worker.after_delivery(previous).await;
    if computation.founder() != live.window {
        return worker.host.sleep(LULL).await;
    }
    // If the log has this window go on in the old stock, whatever we have made of a new one is in
    // vain.
    let round = live.window.round;
    let period = worker
        .view()
        .deployment(server.deployment)
        .schedules
        .of(round)
        .period;
    worker
        .host
        .sleep(RETRY.max(period / CONTINUATION_WAIT_PARTS))
        .await;
    *live.mailbox.leftovers.lock() = None;
}

/// Submits our continuation until the ledger has it, or has no use for it.
pub async fn vote(worker: Arc<Worker>, continuation: Continuation) {
    let entry = Entry::Continuation(worker.sign(continuation));
    while worker.view().ledger.allows(&entry).is_ok() {
        worker.report(&Report::Submit(entry.clone()));
        worker.host.sleep(RETRY).await;
    }
}

/// What the window before has left. That window keeps its blocks too, since a laggard may yet need
/// them.
pub fn inherit(live: &WindowTask) -> Option<Leftovers> {
    let parked = live.mailbox.leftovers.lock().take();
    let previous = live.server.mailbox(live.server.previous(live.window)?);
    match previous.and_then(|mailbox| mailbox.computation()) {
        Some(computation) => Some(computation.leftovers()),
        None => parked,
    }
}

/// Parks this window's leftovers with the next, in case the log has not yet said where that one
/// starts.
pub fn park_leftovers(live: &WindowTask) {
    let Some(computation) = live.mailbox.computation() else {
        return;
    };
    let next_window = live.server.records.after(live.window);
    let Some(next) = live.server.mailbox(next_window) else {
        return;
    };
    // There is memory for one stock.
    let has_stock =
        |next: Arc<Computation>| next.founder() == computation.founder() || next.made_ands() > 0;
    if !next.computation().is_some_and(has_stock) {
        *next.leftovers.lock() = Some(computation.leftovers());
    }
}
