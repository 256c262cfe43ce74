//! What a shard's records need from the worker.

use super::{clearing::output_keys::SharedKeys, mailbox::Mailbox, reach::Reach};
use crate::{process::Process, wire::Note};
use bulkhead_host::{DiskError, Latest, Mesh};
use bulkhead_mpc_core::{Seeds, output_keys::HeldOutputKeys};
use bulkhead_primitives::{DeploymentId, Instant, OperatorId, Party, Window, codec};
use bulkhead_protocol::{feed::Report, ledger::Entry};
use bulkhead_records::{RecordMessage, Records, Server, Setting};
use std::{collections::BTreeMap, sync::Arc};

pub struct RecordsServer {
    pub process: Arc<Process>,
    pub output_keys: Arc<SharedKeys>,
    pub counterparts: Mesh,
    pub live: Arc<Latest<BTreeMap<Window, Arc<Mailbox>>>>,
    pub reach: Arc<Reach>,
}

impl RecordsServer {
    pub async fn open(
        self,
        deployment: DeploymentId,
        index: u16,
        rules: &Arc<bulkhead_records::rules::Rules>,
    ) -> Result<Arc<Records>, DiskError> {
        let process = &self.process;
        let setting = Setting {
            host: process.host.clone(),
            roster: process.roster.clone(),
            me: process.me,
            key: process.key.clone(),
            view: process.view.clone(),
            spools: process.budgets.spools.clone(),
            retention: process.config.retention.clone(),
            deployment,
            index,
            rules: rules.clone(),
        };
        Records::open(setting, Box::new(self)).await
    }
}

impl Server for RecordsServer {
    fn tell(&self, peer: OperatorId, message: RecordMessage) -> usize {
        let frame = codec::encode(&Note::Records(message));
        let bytes = frame.len();
        self.counterparts.send(peer, frame);
        bytes
    }

    fn broadcast(&self, message: RecordMessage) {
        self.counterparts
            .broadcast(codec::encode(&Note::Records(message)));
    }

    fn submit(&self, entry: Entry) {
        self.process.report(&Report::Submit(entry));
    }

    fn is_live(&self, window: Window) -> bool {
        self.live.read(|live| live.contains_key(&window))
    }

    fn count_heard_since(&self, since: Instant) -> usize {
        self.reach.count_heard_since(since)
    }

    fn output_keys(
        &self,
        window: Window,
        seeds: &Arc<Seeds>,
    ) -> Box<dyn Fn(Party) -> HeldOutputKeys + Send> {
        let keys = self.output_keys.of(window.deployment, seeds);
        Box::new(keys.in_window(window, &self.process.view()))
    }

    fn count_adoption(&self) {
        self.process.counters.lock().shards_adopted += 1;
    }

    fn fail(&self, error: DiskError) {
        self.process.failures.send(error.into()).ok();
    }
}
