//! Passing a bidder's requests to the sibling that serves their shard.
//!
//! A bidder keeps one link to each operator, and a worker one to each sibling, so neither grows as
//! bidders times workers. Siblings trust each other to say whose request it is. Since all parties
//! share a sibling's link, it never waits for any one of them: a request that would have to is
//! dropped.
//!
//! A bidder's sheets scatter over the shards, and a packet costs about as much as checking a sheet.
//! So the more siblings a worker has, the less often it writes to each, and its packets to all of
//! them together stay few.

use super::{Gateway, bidder::shard_of, delivery::Subscriber};
use crate::{
    account::{Account, Outlet},
    door::weight_bytes,
    wire::{Greeting, Relayed, SIBLING_LIMITS, SiblingMessage},
};
use bulkhead_host::{Dial, Event, Events, Link, Sender, Task};
use bulkhead_primitives::{DeploymentId, Instant, codec};
use bulkhead_protocol::{bidder::Request, sheet::Refusal, timing};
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

/// The links that this worker has dialled, by address.
#[derive(Default)]
pub struct Siblings(Mutex<BTreeMap<String, Sibling>>);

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
    pub fn spacing(&self) -> Duration {
        SPACING_MAX.min(SPACING_A_SIBLING * self.0.lock().len() as u32)
    }

    /// How far apart the shards' answers to what was sent together may come back, when all is well.
    pub fn spread(&self) -> Duration {
        2 * self.spacing() + RECEIPT_TIME
    }
}

impl Gateway {
    /// Whether any bidder of this deployment may be better served at another of our gateways.
    ///
    /// A sibling that lags looks silent from every gateway, and to send all their bidders round would add to
    /// the load. So it has as long as lag can excuse.
    pub(super) fn is_cut_off(&self, deployment: DeploymentId) -> bool {
        let shards = 0..self.worker.view().deployment(deployment).most_shards();
        !self.worker.is_fed() || self.is_any_silent(deployment, shards, timing::HANG_AFTER)
    }

    /// The same for one bidder. Its sheets cannot wait that long for the sibling that takes them.
    pub(super) fn is_cut_off_for(&self, account: &Account) -> bool {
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
        self.siblings.0.lock().iter().any(|(address, sibling)| {
            let silence = sibling.silent_since.map(|since| now.since(since));
            let serves = |index| view.route(worker.me, deployment, index) == Some(address);
            silence >= Some(span) && shards.clone().any(serves)
        })
    }

    /// Whether the request is on its way.
    pub(super) fn forward(
        self: &Arc<Self>,
        account: &Account,
        index: u16,
        request: &Request,
    ) -> bool {
        let relayed = Relayed {
            deployment: account.deployment,
            party: account.party,
            frame: codec::encode(request),
        };
        self.tell_sibling(account.deployment, index, &SiblingMessage::Relayed(relayed))
    }

    /// Whether the message is on its way to the sibling that serves this shard.
    pub(super) fn tell_sibling(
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
        sibling.space_writes(self.siblings.spacing());
        sibling.send(codec::encode(message))
    }

    fn sibling(self: &Arc<Self>, address: &str) -> Sender {
        let worker = &self.worker;
        let mut siblings = self.siblings.0.lock();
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
}

/// Keeps a link to each sibling that serves a shard, so that no result waits for a handshake.
pub async fn dial_siblings(gateway: Arc<Gateway>) {
    let worker = &gateway.worker;
    let mut view = worker.view();
    loop {
        for ((_, operator), addresses) in &view.routes {
            if *operator != worker.me {
                continue;
            }
            for address in addresses.iter() {
                if !address.is_empty() && *address != worker.config.address {
                    gateway.sibling(address);
                }
            }
        }
        view = worker.view_after(&view).await;
    }
}

/// Sends what this worker's shards have for its siblings' shards.
pub async fn send_mail(gateway: Arc<Gateway>) {
    let mail = &gateway.worker.sibling_mail;
    loop {
        mail.until(|waiting| !waiting.is_empty()).await;
        for (shard, message) in mail.update(std::mem::take) {
            gateway.tell_sibling(shard.window.deployment, shard.index, &message);
        }
    }
}

async fn pass_back(gateway: Weak<Gateway>, address: String, mut events: Events) {
    loop {
        let event = events.recv().await;
        let Some(gateway) = gateway.upgrade() else {
            return;
        };
        if event != Event::Disconnected
            && let Some(sibling) = gateway.siblings.0.lock().get_mut(&address)
        {
            sibling.silent_since = None;
        }
        if let Event::Frame(frame) = event
            && let Ok(message) = codec::decode(&frame)
        {
            gateway.hear_shard(message);
        }
    }
}

/// Serves a link that a sibling has dialled.
pub async fn attend(gateway: &Arc<Gateway>, mut link: Link) {
    link.receiver.limit_frames(SIBLING_LIMITS.frame_bytes);
    while let Some(frame) = link.receiver.recv().await {
        if frame.is_empty() {
            link.sender.send(frame);
            continue;
        }
        link.sender.space_writes(gateway.siblings.spacing());
        match codec::decode(&frame) {
            Ok(SiblingMessage::Relayed(Relayed {
                deployment,
                party,
                frame,
            })) => {
                let account = gateway.account(deployment, party);
                if account.debt().is_zero()
                    && let Ok(request) = codec::decode(&frame)
                {
                    account.add_outlet(Outlet::Sibling(link.sender.clone()));
                    account.charge_request(&frame);
                    serve(gateway, &account, request);
                }
            }
            Ok(SiblingMessage::OutputKeys(passed)) => gateway
                .worker
                .output_keys
                .take(&gateway.worker.view(), passed),
            Ok(SiblingMessage::Leases(shard, leases)) => {
                if let Some(server) = gateway.worker.server(shard.window.deployment, shard.index) {
                    server.intake.leases.add(shard.window, leases);
                }
            }
            Ok(SiblingMessage::Subscribe(shard, watches)) => {
                if let Some(server) = gateway.worker.server(shard.window.deployment, shard.index) {
                    let subscriber = Subscriber::shared(gateway, Some(link.sender.clone()));
                    server
                        .local
                        .archive
                        .subscribe(shard.window, &subscriber, watches);
                }
            }
            _ => {}
        }
    }
}

fn serve(gateway: &Gateway, account: &Arc<Account>, request: Request) {
    let Some(shard) = shard_of(&request) else {
        return;
    };
    match (
        gateway.worker.server(account.deployment, shard.index),
        request,
    ) {
        (Some(_), Request::Submit(sheets)) => match account.try_room(weight_bytes(&sheets)) {
            Some(room) => {
                let now = gateway.worker.host.now();
                gateway.worker.let_in(account, shard, sheets, now, room);
            }
            None => gateway.worker.refuse(account, &sheets, Refusal::NotReady),
        },
        (None, Request::Submit(sheets)) => {
            gateway.worker.refuse(account, &sheets, Refusal::NotReady)
        }
        (Some(server), request) => server.ask(account, request),
        (None, _) => {}
    }
}
