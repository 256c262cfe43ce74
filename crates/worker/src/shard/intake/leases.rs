//! Passing an agreed window's leases to the window that opens in its place: rule Q8.

use crate::{
    process::Process,
    shard::local::{LocalShard, Neighbours},
    wire::SiblingMessage,
};
use bulkhead_host::Tasks;
use bulkhead_intake::Leases;
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    ledger::{OPEN_ROUNDS, WindowState},
    timing,
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// One shard's leases between two windows.
pub struct PassedLeases {
    local: Arc<LocalShard>,
    neighbours: Neighbours<Self>,
    /// By the window that is to keep them.
    waiting: Mutex<BTreeMap<Window, Leases>>,
    sending: Mutex<Tasks>,
}

impl PassedLeases {
    pub fn new(local: Arc<LocalShard>, neighbours: Neighbours<Self>) -> Self {
        Self {
            local,
            neighbours,
            waiting: Mutex::default(),
            sending: Mutex::default(),
        }
    }

    pub fn take(&self, window: Window) -> Option<Leases> {
        self.waiting.lock().remove(&window)
    }

    pub fn add(&self, window: Window, leases: Leases) {
        self.waiting.lock().entry(window).or_default().add(leases);
    }

    pub(super) fn pass_on(&self, agreed: Window, leases: Leases) {
        let process = &self.local.process;
        self.waiting.lock().retain(|window, _| *window > agreed);
        let round = agreed.round + OPEN_ROUNDS;
        let later = Window { round, ..agreed };
        let [from, to] = [agreed, later].map(|window| self.local.sharding(window));
        if from.count() == to.count() {
            return self.add(later, leases);
        }
        let sending = keep_sending(
            process.clone(),
            self.neighbours.clone(),
            later,
            leases.reshard(from, to),
        );
        self.sending.lock().keep(process.host.spawn(sending));
    }
}

/// A sibling may not serve its shard yet, or be cut off for a while.
async fn keep_sending(
    process: Arc<Process>,
    neighbours: Neighbours<PassedLeases>,
    window: Window,
    parts: Vec<(u16, Leases)>,
) {
    let stand = || process.view().deployment(window.deployment).stand(window);
    let mut pause = timing::INTAKE_TICK;
    while matches!(stand(), WindowState::Future | WindowState::Open) {
        for (index, leases) in &parts {
            let shard = window.shard(*index);
            // That shard is on this worker or on a sibling.
            if let Some(here) = neighbours(*index) {
                here.add(window, leases.clone());
            }
            let mail = (shard, SiblingMessage::Leases(shard, leases.clone()));
            process.sibling_mail.update(|waiting| waiting.push(mail));
        }
        process.host.sleep(pause).await;
        pause *= 2;
    }
}
