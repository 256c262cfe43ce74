//! Links to all the other operators, with one inbox.
//!
//! Each operator dials each other one and sends on the link that it dialled. It hears on the links
//! that the others dialled, which its listener hands over with [`Mesh::adopt`].

use crate::{
    Dial, Event, FairQueue, Host, Limits, Link, LinkKind, Sender, Task,
    dial::{Delivery, PeerInlet},
};
use bulkhead_primitives::{OperatorId, PublicKey, SecretKey};
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::{Mutex, RwLock};
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};
use tokio::sync::{Notify, mpsc};

/// An operator has more than one link to us while an old one lingers, or while it moves a shard.
const ADOPTED_MAX: usize = 4;

/// The sending side. Clones share it, and all links end when the last one is dropped.
#[derive(Clone)]
pub struct Mesh(Arc<Links>);

struct Links {
    host: Host,
    key: SecretKey,
    limits: Limits,
    greeting: Option<Bytes>,
    deliveries: mpsc::UnboundedSender<Delivery<OperatorId>>,
    routes: RwLock<BTreeMap<OperatorId, Route>>,
    adopted: Mutex<BTreeMap<OperatorId, VecDeque<Task>>>,
    /// Frames outlast their link in the inbox. So the room belongs to the operator, or each new
    /// link would add to it.
    inlets: Mutex<BTreeMap<(OperatorId, Caller), PeerInlet<OperatorId>>>,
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
            greeting,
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
        let Links {
            host,
            key,
            limits,
            greeting,
            routes,
            ..
        } = &*self.0;
        let mut routes = routes.write();
        if routes.get(&operator).is_some_and(|route| {
            route.address == address && route.peer == *peer && route.kind == kind
        }) {
            return;
        }
        let dial = Dial {
            address: address.into(),
            key: key.clone(),
            peer: peer.clone(),
            limits: Limits { kind, ..*limits },
            greeting: greeting.clone(),
        };
        let back = Arc::<Notify>::default();
        let (sender, task) = host.dial_into(dial, self.inlet(operator, Caller::We), back.clone());
        routes.insert(
            operator,
            Route {
                address: address.into(),
                peer: peer.clone(),
                kind,
                sender,
                back,
                _task: task,
            },
        );
    }

    /// Drops our link to an operator, until it is routed again.
    pub fn forget(&self, operator: OperatorId) {
        self.0.routes.write().remove(&operator);
    }

    /// Hears `operator` on a link that it dialled. The caller has checked that the key is that
    /// operator's.
    pub fn adopt(&self, operator: OperatorId, link: Link) {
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
        let mut adopted = self.0.adopted.lock();
        let tasks = adopted.entry(operator).or_default();
        tasks.retain(|task| !task.is_finished());
        if tasks.len() == ADOPTED_MAX {
            tasks.pop_front();
        }
        tasks.push_back(task);
    }

    /// Queues a frame. Returns false if it was dropped for want of a route or of room.
    pub fn send(&self, to: OperatorId, frame: Bytes) -> bool {
        self.0
            .routes
            .read()
            .get(&to)
            .is_some_and(|route| route.sender.send(frame))
    }

    /// See [`Sender::send_now`].
    pub fn send_now(&self, to: OperatorId, frames: impl IntoIterator<Item = Bytes>) {
        if let Some(route) = self.0.routes.read().get(&to) {
            route.sender.send_now(frames);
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
