//! Passing an agreed window's leases to the window that opens in its place: rule Q8.

use crate::{shard::ShardServer, wire::SiblingMessage, worker::Worker};
use bulkhead_host::Tasks;
use bulkhead_intake::Leases;
use bulkhead_primitives::{Shard, Window};
use bulkhead_protocol::{
    ledger::{OPEN_ROUNDS, WindowState},
    timing,
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// One shard's leases between two windows.
#[derive(Default)]
pub struct PassedLeases {
    /// By the window that is to keep them.
    waiting: Mutex<BTreeMap<Window, Leases>>,
    sending: Mutex<Tasks>,
}

impl PassedLeases {
    pub fn take(&self, window: Window) -> Option<Leases> {
        self.waiting.lock().remove(&window)
    }

    fn add(&self, window: Window, leases: Leases) {
        self.waiting.lock().entry(window).or_default().add(leases);
    }
}

impl ShardServer {
    pub(super) fn pass_on_leases(&self, agreed: Window, leases: Leases) {
        let worker = &self.worker;
        let passed = &self.intake.leases;
        passed.waiting.lock().retain(|window, _| *window > agreed);
        let round = agreed.round + OPEN_ROUNDS;
        let later = Window { round, ..agreed };
        let [from, to] = [agreed, later].map(|window| self.sharding(window));
        if from.count() == to.count() {
            return passed.add(later, leases);
        }
        let sending = keep_sending(worker.clone(), later, leases.reshard(from, to));
        passed.sending.lock().keep(worker.host.spawn(sending));
    }
}

/// A sibling may not serve its shard yet, or be cut off for a while.
async fn keep_sending(worker: Arc<Worker>, window: Window, parts: Vec<(u16, Leases)>) {
    let stand = || worker.view().deployment(window.deployment).stand(window);
    let mut pause = timing::INTAKE_TICK;
    while matches!(stand(), WindowState::Future | WindowState::Open) {
        for (index, leases) in &parts {
            let shard = window.shard(*index);
            // That shard is on this worker or on a sibling.
            worker.take_leases(shard, leases.clone());
            let mail = (shard, SiblingMessage::Leases(shard, leases.clone()));
            worker.sibling_mail.update(|waiting| waiting.push(mail));
        }
        worker.host.sleep(pause).await;
        pause *= 2;
    }
}

impl Worker {
    pub fn take_leases(&self, shard: Shard, leases: Leases) {
        if let Some(server) = self.server(shard.window.deployment, shard.index) {
            server.intake.leases.add(shard.window, leases);
        }
    }
}
