//! Links to all the other operators, with one inbox.
//!
//! Each operator dials each other one and sends on the link that it dialled. It hears on the links
//! that the others dialled, which its listener hands over with [`Mesh::adopt`].

use crate::{
    Dial, Event, FairQueue, Host, Limits, Link, LinkKind, Sender, Task,
    dial::{Delivery, PeerInlet},
};
use bulkhead_primitives::{Instant, OperatorId, PublicKey, SecretKey};
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::sync::{Notify, mpsc};

/// An operator has more than one link to us while an old one lingers, or while it moves a shard.
const ADOPTED_MAX: usize = 4;
/// So much in one go may keep a link busy, and is taken to do so for this long.
const BULK_BYTES: usize = 128 << 10;
const BULK_TIME: Duration = Duration::from_secs(10);

/// The sending side. Clones share it, and all links end when the last one is dropped.
#[derive(Clone)]
pub struct Mesh(Arc<Links>);

struct Links {
    host: Host,
    key: SecretKey,
    limits: Limits,
    greeting: Mutex<Option<Bytes>>,
    deliveries: mpsc::UnboundedSender<Delivery<OperatorId>>,
    routes: RwLock<BTreeMap<OperatorId, Route>>,
    adopted: Mutex<BTreeMap<OperatorId, Adopted>>,
    /// Frames outlast their link in the inbox. So the room belongs to the operator, or each new
    /// link would add to it.
    inlets: Mutex<BTreeMap<(OperatorId, Caller), PeerInlet<OperatorId>>>,
}

/// The links that one operator has dialled.
#[derive(Default)]
struct Adopted {
    links: VecDeque<(PublicKey, Task)>,
    /// See [`Mesh::insist_on`].
    only_key: Option<PublicKey>,
}

/// Who dialled a link. Ours have room of their own, so that a full inbox does not keep us from
/// dialling again.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Caller {
    We,
    Peer,
}

struct Route {
    address: String,
    peer: PublicKey,
    kind: LinkKind,
    sender: Sender,
    back: Arc<Notify>,
    _task: Task,
    bypass: Mutex<Bypass>,
}

/// See [`Mesh::overtake`].
#[derive(Default)]
struct Bypass {
    wanted_until: Instant,
    link: Option<(Sender, Task)>,
}

/// What the other operators send. A peer can fill `queue_bytes` of it over all the links that it
/// dials, and as much over ours. It cannot take more than its share of the reader's time while
/// others wait: this is a [`FairQueue`].
pub struct Inbox(FairQueue<OperatorId, Delivery<OperatorId>>);

impl Inbox {
    /// `Connected` and `Disconnected` are about the link on which we send to that operator.
    /// Cancelling this loses nothing.
    pub fn recv(&mut self) -> impl Future<Output = (OperatorId, Event)> {
        self.0
            .recv()
            .map(|delivery| (delivery.from, delivery.event))
    }

    pub fn try_recv(&mut self) -> Option<(OperatorId, Event)> {
        self.0
            .try_recv()
            .map(|delivery| (delivery.from, delivery.event))
    }

    /// See [`FairQueue::cap_senders`].
    pub fn cap_peers(&mut self) {
        self.0.cap_senders();
    }

    /// See [`FairQueue::end_turn`].
    pub fn end_turn(&mut self) {
        self.0.end_turn();
    }
}

impl Mesh {
    /// A mesh with no routes yet. The greeting tells a peer's listener which mesh a link is for.
    pub fn new(
        host: &Host,
        key: &SecretKey,
        limits: Limits,
        greeting: Option<Bytes>,
    ) -> (Self, Inbox) {
        let (deliveries, inbox) = mpsc::unbounded_channel();
        let links = Links {
            host: host.clone(),
            key: key.clone(),
            limits,
            greeting: Mutex::new(greeting),
            deliveries,
            routes: RwLock::default(),
            adopted: Mutex::default(),
            inlets: Mutex::default(),
        };
        (
            Self(Arc::new(links)),
            Inbox(FairQueue::new(host, inbox, |delivery| delivery.from)),
        )
    }

    /// Says where an operator is, from now on. Saying the same again changes nothing.
    pub fn route(&self, operator: OperatorId, address: &str, peer: &PublicKey) {
        self.route_as(self.0.limits.kind, operator, address, peer);
    }

    /// The same, on a link of another kind than the mesh's limits name.
    pub fn route_as(&self, kind: LinkKind, operator: OperatorId, address: &str, peer: &PublicKey) {
        let mut routes = self.0.routes.write();
        if routes.get(&operator).is_some_and(|route| {
            route.address == address && route.peer == *peer && route.kind == kind
        }) {
            return;
        }
        let back = Arc::<Notify>::default();
        let (sender, task) = self.dial(kind, operator, address, peer, back.clone());
        routes.insert(
            operator,
            Route {
                address: address.into(),
                peer: peer.clone(),
                kind,
                sender,
                back,
                _task: task,
                bypass: Mutex::default(),
            },
        );
    }

    fn dial(
        &self,
        kind: LinkKind,
        operator: OperatorId,
        address: &str,
        peer: &PublicKey,
        back: Arc<Notify>,
    ) -> (Sender, Task) {
        let dial = Dial {
            address: address.into(),
            key: self.0.key.clone(),
            peer: peer.clone(),
            limits: Limits {
                kind,
                ..self.0.limits
            },
            greeting: self.0.greeting.lock().clone(),
        };
        self.0
            .host
            .dial_into(dial, self.inlet(operator, Caller::We), back)
    }

    /// Ends every link, and dials again with another greeting.
    pub fn greet_anew(&self, greeting: Bytes) {
        *self.0.greeting.lock() = Some(greeting);
        self.0.adopted.lock().clear();
        let routes = std::mem::take(&mut *self.0.routes.write());
        for (operator, route) in routes {
            self.route_as(route.kind, operator, &route.address, &route.peer);
        }
    }

    /// Drops our link to an operator, until it is routed again.
    pub fn forget(&self, operator: OperatorId) {
        self.0.routes.write().remove(&operator);
    }

    /// Ends every link with an operator that is under another key, and adopts no such link again.
    pub fn insist_on(&self, operator: OperatorId, key: &PublicKey) {
        let mut adopted = self.0.adopted.lock();
        let adopted = adopted.entry(operator).or_default();
        if adopted.only_key.as_ref() == Some(key) {
            return;
        }
        adopted.only_key = Some(key.clone());
        adopted.links.retain(|(peer, _)| peer == key);
        let mut routes = self.0.routes.write();
        routes.retain(|other, route| *other != operator || route.peer == *key);
    }

    /// Hears `operator` on a link that it dialled. The caller has checked that the key is that
    /// operator's.
    pub fn adopt(&self, operator: OperatorId, link: Link) {
        let mut adopted = self.0.adopted.lock();
        let Adopted { links, only_key } = adopted.entry(operator).or_default();
        // The key may have been retired since the caller checked it.
        if only_key.as_ref().is_some_and(|key| *key != link.peer) {
            return;
        }
        // It is evidently up, so if we have been failing to reach it, now is the time to try.
        self.0
            .routes
            .read()
            .get(&operator)
            .inspect(|route| route.back.notify_one());
        let inlet = self.inlet(operator, Caller::Peer);
        let mut receiver = link.receiver;
        receiver.limit_frames(self.0.limits.frame_bytes);
        let task = self.0.host.spawn(async move {
            while let Some(frame) = receiver.recv().await {
                inlet.deliver(Event::Frame(frame)).await;
            }
        });
        links.retain(|(_, task)| !task.is_finished());
        if links.len() == ADOPTED_MAX {
            links.pop_front();
        }
        links.push_back((link.peer, task));
    }

    /// Queues a frame. Returns false if it was dropped for want of a route or of room.
    pub fn send(&self, to: OperatorId, frame: Bytes) -> bool {
        let routes = self.0.routes.read();
        let Some(route) = routes.get(&to) else {
            return false;
        };
        self.note_bulk(route, frame.len());
        route.sender.send(frame)
    }

    /// See [`Sender::send_now`].
    pub fn send_now(&self, to: OperatorId, frames: impl IntoIterator<Item = Bytes>) {
        let frames = Vec::from_iter(frames);
        if let Some(route) = self.0.routes.read().get(&to) {
            self.note_bulk(route, frames.iter().map(Bytes::len).sum());
            route.sender.send_now(frames);
        }
    }

    fn note_bulk(&self, route: &Route, new_bytes: usize) {
        if route.sender.unwritten_bytes() + new_bytes >= BULK_BYTES {
            route.bypass.lock().wanted_until = self.0.host.now() + BULK_TIME;
        }
    }

    /// For a small frame that is also sent in the usual way, and must not wait behind large ones. If
    /// there have been any lately, a copy goes on a connection of its own. A place at the head of the
    /// queue would not do, since the large ones may be in the kernel or a router by now.
    pub fn overtake(&self, to: OperatorId, frame: &Bytes) {
        let routes = self.0.routes.read();
        let Some(route) = routes.get(&to) else { return };
        let mut bypass = route.bypass.lock();
        if self.0.host.now() < bypass.wanted_until {
            let dial = || {
                self.dial(
                    LinkKind::Archive,
                    to,
                    &route.address,
                    &route.peer,
                    Arc::default(),
                )
            };
            let (sender, _) = bypass.link.get_or_insert_with(dial);
            sender.send(frame.clone());
        }
    }

    /// Queues a frame for every operator that has a route.
    pub fn broadcast(&self, frame: Bytes) {
        for route in self.0.routes.read().values() {
            route.sender.send(frame.clone());
        }
    }

    fn inlet(&self, operator: OperatorId, caller: Caller) -> PeerInlet<OperatorId> {
        let new = || PeerInlet::new(operator, self.0.deliveries.clone(), self.0.limits);
        self.0
            .inlets
            .lock()
            .entry((operator, caller))
            .or_insert_with(new)
            .clone()
    }
}
