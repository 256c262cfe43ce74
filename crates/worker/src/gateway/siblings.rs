//! This worker's links to the siblings that serve its operator's other shards.
//!
//! A bidder's sheets scatter over the shards, and a packet costs about as much as checking a sheet.
//! So the more siblings a worker has, the less often it writes to each, and its packets to all of
//! them together stay few.

use crate::{
    account::Account,
    wire::{Greeting, Relayed, SIBLING_LIMITS, SiblingMessage},
    worker::Worker,
};
use bulkhead_host::{Dial, Event, Events, Sender, Task};
use bulkhead_primitives::{DeploymentId, Instant, codec};
use bulkhead_protocol::{bidder::Request, timing};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    sync::{Arc, Weak},
    time::Duration,
};

const SPACING_A_SIBLING: Duration = Duration::from_millis(2);
const SPACING_MAX: Duration = Duration::from_millis(50);
/// About how long a shard takes to check a sheet, sync it and sign for it.
const RECEIPT_TIME: Duration = Duration::from_millis(15);

pub struct Siblings {
    worker: Arc<Worker>,
    /// Those that this worker has dialled, by address.
    links: Mutex<BTreeMap<String, Sibling>>,
    /// Takes what comes back on them.
    hear: Box<dyn Fn(SiblingMessage) + Send + Sync>,
}

struct Sibling {
    sender: Sender,
    probed: Instant,
    /// When the first probe was sent that nothing has followed.
    silent_since: Option<Instant>,
    _task: Task,
}

impl Sibling {
    /// Not every request has an answer, and a link that a firewall has cut looks like an idle one.
    /// So a link in use also carries empty frames, which the sibling sends back.
    fn probe(&mut self, now: Instant) {
        if now.since(self.probed) >= timing::HEARTBEAT {
            self.probed = now;
            self.silent_since.get_or_insert(now);
            self.sender.send(Bytes::new());
        }
    }
}

impl Siblings {
    pub fn new(worker: Arc<Worker>, hear: impl Fn(SiblingMessage) + Send + Sync + 'static) -> Self {
        Self {
            worker,
            links: Mutex::default(),
            hear: Box::new(hear),
        }
    }

    pub fn spacing(&self) -> Duration {
        SPACING_MAX.min(SPACING_A_SIBLING * self.links.lock().len() as u32)
    }

    /// How far apart the shards' answers to what was sent together may come back, when all is well.
    pub fn spread(&self) -> Duration {
        2 * self.spacing() + RECEIPT_TIME
    }

    /// Whether any bidder of this deployment may be better served at another of our gateways.
    ///
    /// A sibling that lags looks silent from every gateway, and to send all their bidders round would add to
    /// the load. So it has as long as lag can excuse.
    pub fn is_cut_off(&self, deployment: DeploymentId) -> bool {
        let shards = 0..self.worker.view().deployment(deployment).most_shards();
        !self.worker.is_fed() || self.is_any_silent(deployment, shards, timing::HANG_AFTER)
    }

    /// The same for one bidder. Its sheets cannot wait that long for the sibling that takes them.
    pub fn is_cut_off_for(&self, account: &Account) -> bool {
        let view = self.worker.view();
        let deployment = view.deployment(account.deployment);
        let rounds = deployment.first_open().round..deployment.first_future_round();
        let shard_in = |round| deployment.sharding(round).intake_shard(account.party);
        let shards = rounds.map(|round| shard_in(round).index());
        self.is_cut_off(deployment.id)
            || self.is_any_silent(deployment.id, shards, timing::OUTAGE_AFTER)
    }

    /// Whether a sibling that serves one of these shards has been silent for so long.
    fn is_any_silent(
        &self,
        deployment: DeploymentId,
        shards: impl Iterator<Item = u16> + Clone,
        span: Duration,
    ) -> bool {
        let worker = &self.worker;
        let now = worker.host.now();
        let view = worker.view();
        self.links.lock().iter().any(|(address, sibling)| {
            let silence = sibling.silent_since.map(|since| now.since(since));
            let serves = |index| view.route(worker.me, deployment, index) == Some(address);
            silence >= Some(span) && shards.clone().any(serves)
        })
    }

    /// Whether the request is on its way.
    pub fn forward(self: &Arc<Self>, account: &Account, index: u16, request: &Request) -> bool {
        let relayed = Relayed {
            deployment: account.deployment,
            party: account.party,
            frame: codec::encode(request),
        };
        self.tell(account.deployment, index, &SiblingMessage::Relayed(relayed))
    }

    /// Whether the message is on its way to the sibling that serves this shard.
    pub fn tell(
        self: &Arc<Self>,
        deployment: DeploymentId,
        index: u16,
        message: &SiblingMessage,
    ) -> bool {
        let worker = &self.worker;
        let view = self.worker.view();
        let route = view.route(worker.me, deployment, index);
        let Some(address) = route.filter(|address| *address != worker.config.address) else {
            return false;
        };
        let sibling = self.sibling(address);
        sibling.space_writes(self.spacing());
        sibling.send(codec::encode(message))
    }

    fn sibling(self: &Arc<Self>, address: &str) -> Sender {
        let worker = &self.worker;
        let mut siblings = self.links.lock();
        let now = worker.host.now();
        if let Some(sibling) = siblings.get_mut(address) {
            sibling.probe(now);
            return sibling.sender.clone();
        }
        let (sender, events) = worker.host.dial(Dial {
            address: address.into(),
            key: worker.key.clone(),
            peer: worker.key.public().clone(),
            limits: SIBLING_LIMITS,
            greeting: Some(Greeting::Sibling.frame(&worker.roster)),
        });
        let passing = pass_back(Arc::downgrade(self), address.into(), events);
        let mut sibling = Sibling {
            sender: sender.clone(),
            probed: Instant::LONG_AGO,
            silent_since: None,
            _task: worker.host.spawn(passing),
        };
        sibling.probe(now);
        siblings.insert(address.into(), sibling);
        sender
    }

    /// Keeps a link to each sibling that serves a shard, so that no result waits for a handshake.
    pub async fn dial_all(self: Arc<Self>) {
        let worker = &self.worker;
        let mut view = worker.view();
        loop {
            for ((_, operator), addresses) in &view.routes {
                if *operator != worker.me {
                    continue;
                }
                for address in addresses.iter() {
                    if !address.is_empty() && *address != worker.config.address {
                        self.sibling(address);
                    }
                }
            }
            view = worker.view_after(&view).await;
        }
    }

    /// Sends what this worker's shards have for its siblings' shards.
    pub async fn send_mail(self: Arc<Self>) {
        let mail = &self.worker.sibling_mail;
        loop {
            mail.until(|waiting| !waiting.is_empty()).await;
            for (shard, message) in mail.update(std::mem::take) {
                self.tell(shard.window.deployment, shard.index, &message);
            }
        }
    }
}

async fn pass_back(siblings: Weak<Siblings>, address: String, mut events: Events) {
    loop {
        let event = events.recv().await;
        let Some(siblings) = siblings.upgrade() else {
            return;
        };
        if event != Event::Disconnected
            && let Some(sibling) = siblings.links.lock().get_mut(&address)
        {
            sibling.silent_since = None;
        }
        if let Event::Frame(frame) = event
            && let Ok(message) = codec::decode(&frame)
        {
            (siblings.hear)(message);
        }
    }
}
