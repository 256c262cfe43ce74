//! Handing the stock of triples from one window to the next.
//!
//! The log says where each window starts (`bulkhead_protocol::stock`), and that alone picks the
//! masks. Everything here only saves work: a vote that is lost makes the next window found a new
//! stock, and blocks that are lost are made again.

use crate::{
    process::Process,
    shard::{clearing::live_window::LiveWindow, lifecycle::LULL},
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
pub async fn until_settled(live: &LiveWindow, computation: &Computation) {
    let local = &live.local;
    let process = &local.process;
    let Some(previous) = local.previous(live.window) else {
        return;
    };
    if local.is_in(&process.view(), previous) {
        local.archive.published(previous).await;
    } else {
        process
            .view
            .until(|view| view.deployment(local.deployment).first_open() > previous)
            .await;
    }
    process.after_delivery(previous).await;
    if computation.founder() != live.window {
        return process.host.sleep(LULL).await;
    }
    // If the log has this window go on in the old stock, whatever we have made of a new one is in
    // vain.
    let round = live.window.round;
    let period = process
        .view()
        .deployment(local.deployment)
        .schedules
        .of(round)
        .period;
    process
        .host
        .sleep(RETRY.max(period / CONTINUATION_WAIT_PARTS))
        .await;
    *live.workspace.leftovers.lock() = None;
}

/// Submits our continuation until the ledger has it, or has no use for it.
pub async fn vote(process: Arc<Process>, continuation: Continuation) {
    let entry = Entry::Continuation(process.sign(continuation));
    while process.view().ledger.allows(&entry).is_ok() {
        process.report(&Report::Submit(entry.clone()));
        process.host.sleep(RETRY).await;
    }
}

/// What the window before has left. That window keeps its blocks too, since a laggard may yet need
/// them.
pub fn inherit(live: &LiveWindow) -> Option<Leftovers> {
    let parked = live.workspace.leftovers.lock().take();
    match live.role.computation(live.local.previous(live.window)?) {
        Some(computation) => Some(computation.leftovers()),
        None => parked,
    }
}

/// Parks this window's leftovers with the next, in case the log has not yet said where that one
/// starts.
pub fn park_leftovers(live: &LiveWindow) {
    let Some(computation) = live.workspace.computation() else {
        return;
    };
    let next_window = live.local.records.after(live.window);
    let Some(next) = live.role.workspace(next_window) else {
        return;
    };
    // There is memory for one stock.
    let has_stock =
        |next: Arc<Computation>| next.founder() == computation.founder() || next.made_ands() > 0;
    if !next.computation().is_some_and(has_stock) {
        *next.leftovers.lock() = Some(computation.leftovers());
    }
}
