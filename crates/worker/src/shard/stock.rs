//! Handing the stock of prepared products from one window to the next.
//!
//! The log says where each window starts (`bulkhead_protocol::stock`), and that alone picks the masks. Everything here
//! only saves work: a vote that is lost makes the next window found a new stock, and blocks that are lost are made again.

use super::window::Live;
use crate::worker::Worker;
use bulkhead_joint::Leftovers;
use bulkhead_protocol::{feed::Report, ledger::Entry, stock::Continuation};
use std::{sync::Arc, time::Duration};

const RETRY: Duration = Duration::from_secs(1);

/// Submits our continuation until the ledger has it, or has no use for it.
pub async fn vote(worker: Arc<Worker>, continuation: Continuation) {
    let entry = Entry::Continuation(worker.sign(continuation));
    while worker.view().ledger.allows(&entry).is_ok() {
        worker.report(&Report::Submit(entry.clone()));
        worker.host.sleep(RETRY).await;
    }
}

/// What the window before has left. That window keeps its blocks too, since a laggard may yet need them.
pub fn inherit(live: &Live) -> Option<Leftovers> {
    let parked = live.mailbox.leftovers.lock().take();
    let previous = live.post.mailbox(live.post.previous(live.window)?);
    match previous.and_then(|mailbox| mailbox.computation()) {
        Some(computation) => Some(computation.leftovers()),
        None => parked,
    }
}

/// Parks this window's leftovers with the next, in case the log has not yet said where that one starts.
pub fn park_leftovers(live: &Live) {
    let Some(computation) = live.mailbox.computation() else { return };
    let Some(next) = live.post.mailbox(live.window.next(live.post.program.form.stages)) else { return };
    let has_inherited = next.computation().is_some_and(|next| next.founder() == computation.founder());
    if !has_inherited {
        *next.leftovers.lock() = Some(computation.leftovers());
    }
}
