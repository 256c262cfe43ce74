//! The node's one listener. A caller's key says what it is: a peer, one of our workers, or our
//! administrator.

use crate::{
    Error, NodeContext,
    message::{self, ControlMessage, Greeting, RATE_LIMITER_BYTES, RATE_LIMITER_PERIOD},
    roster_desk::RosterDesk,
};
use bulkhead_host::{
    Event, Host, Inbox, Incoming, Limits, Link, LinkKind, Listener, Mesh, RateLimiter, Sender, Task,
};
use bulkhead_primitives::{Digest, Instant, OperatorId, PublicKey, codec};
use bulkhead_protocol::{
    admin,
    feed::{Homes, Report},
    folder::FolderId,
    genesis::{Cluster, Contact, SignedGenesis},
    log, timing,
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};

/// A worker's first frame is the whole ledger.
const WORKER_LIMITS: Limits = Limits {
    kind: LinkKind::Feed,
    frame_bytes: 4 << 20,
    // The feed starts with the whole ledger, which may be as long as a worker's longest frame.
    queue_bytes: 1 << 30,
};
const ADMIN_LIMITS: Limits = Limits {
    kind: LinkKind::Admin,
    frame_bytes: admin::FRAME_BYTES_MAX,
    queue_bytes: 16 << 20,
};
const GATEWAY_LIMITS: Limits = Limits {
    kind: LinkKind::Audit,
    frame_bytes: 1 << 10,
    queue_bytes: 1 << 10,
};
const GREETING_BYTES: usize = 16;
/// Room for the one answer that a link can get before it is adopted.
const GENESIS_BYTES: usize = message::LIMITS.frame_bytes;
const UNGREETED_PER_PEER_MAX: usize = 4;
const ADMIN_LINKS_MAX: usize = 256;
const WORKER_LINKS_MAX: usize = 4096;
/// For questions about the roster, of all callers together.
const STRANGER_LINKS_MAX: usize = 256;

pub(crate) enum Inbound {
    Peer(OperatorId, Box<ControlMessage>),
    /// What we sent this peer before may have been lost.
    Connected(OperatorId),
    Admin(admin::Request, Sender),
    Gateway(GatewayQuestion),
    Worker(WorkerLink),
    /// From the worker link of this number; `None` once it has closed.
    Report(u64, Option<Report>),
}

/// A party's question about the log, which one of our gateways has passed on.
pub(crate) struct GatewayQuestion {
    pub question: log::Question,
    /// Takes the encoded [`log::Answer`].
    pub answer: oneshot::Sender<Bytes>,
    /// No other gateway's question comes until this is dropped.
    pub turn: OwnedSemaphorePermit,
}

pub(crate) struct WorkerLink {
    pub number: u64,
    pub address: String,
    pub folder: FolderId,
    pub process: Digest,
    pub homes: Homes,
    pub sender: Sender,
}

pub(crate) struct Endpoint {
    pub roster_desk: Arc<RosterDesk>,
    keys: Arc<Mutex<Vec<PublicKey>>>,
    log: Mesh,
    mesh: Mesh,
    inbox: Inbox,
    host: Host,
    rate_limiter: RateLimiter<(OperatorId, &'static str)>,
    queue: mpsc::Receiver<Inbound>,
    successor: watch::Sender<Option<Successor>>,
    _acceptor: Task,
}

/// A cluster that was founded after a disaster.
#[derive(Clone)]
struct Successor {
    /// See [`Roster::link_mark`](bulkhead_primitives::Roster::link_mark).
    mark: Vec<u8>,
    /// The message with its genesis.
    founded: Bytes,
}

fn marked(greeting: Greeting, mark: &[u8]) -> Bytes {
    [&codec::encode(&greeting)[..], mark].concat().into()
}

struct Acceptor {
    host: Host,
    me: OperatorId,
    keys: Arc<Mutex<Vec<PublicKey>>>,
    roster_desk: Arc<RosterDesk>,
    admin: PublicKey,
    control: Mesh,
    log: Mesh,
    successor: watch::Receiver<Option<Successor>>,
    gateways_turn: Arc<Semaphore>,
    queue: mpsc::Sender<Inbound>,
}

impl Endpoint {
    /// Also gives the links for the log.
    pub async fn open(context: &NodeContext) -> Result<(Self, (Mesh, Inbox)), Error> {
        let NodeContext {
            host,
            config,
            key,
            me,
            ..
        } = context;
        let listener = host.listen(&config.listen, key).await;
        let listener = listener.map_err(|source| Error::Listen {
            address: config.listen.clone(),
            source,
        })?;
        let connect = |greeting: Greeting, limits| {
            let (mesh, mut inbox) = Mesh::new(host, key, limits, Some(codec::encode(&greeting)));
            // An honest peer asks little of a control node, and each vote passes through several
            // tasks that need a core.
            inbox.cap_peers();
            for peer in context.peers() {
                let contact = &config.cluster.operators[peer.index()];
                mesh.route(peer, &contact.control, &contact.key);
            }
            (mesh, inbox)
        };
        let (mesh, inbox) = connect(Greeting::Control, message::LIMITS);
        let log = connect(Greeting::Log, bulkhead_consensus::LIMITS);
        let (sender, queue) = mpsc::channel(64);
        let successor = watch::Sender::default();
        let acceptor = Acceptor {
            successor: successor.subscribe(),
            host: host.clone(),
            me: *me,
            keys: Arc::new(Mutex::new(config.cluster.keys())),
            roster_desk: Arc::default(),
            admin: config.admin.clone(),
            control: mesh.clone(),
            log: log.0.clone(),
            gateways_turn: Arc::new(Semaphore::new(1)),
            queue: sender,
        };
        let rate_limiter = RateLimiter::new(RATE_LIMITER_PERIOD);
        Ok((
            Self {
                roster_desk: acceptor.roster_desk.clone(),
                keys: acceptor.keys.clone(),
                log: log.0.clone(),
                mesh,
                inbox,
                host: host.clone(),
                rate_limiter,
                queue,
                successor,
                _acceptor: host.spawn(acceptor.run(listener)),
            },
            log,
        ))
    }

    /// If the cluster has ancestors, hears none of their nodes from now on.
    pub fn keep_to(&mut self, genesis: &SignedGenesis, log: &mut (Mesh, Inbox)) {
        let roster = genesis.statement.roster();
        let Some(mark @ [_, ..]) = roster.as_ref().map(|it| it.link_mark()) else {
            return;
        };
        self.successor.send_replace(Some(Successor {
            mark: mark.into(),
            founded: codec::encode(&ControlMessage::Founded(genesis.clone())),
        }));
        self.mesh.greet_anew(marked(Greeting::Control, mark));
        log.0.greet_anew(marked(Greeting::Log, mark));
        for inbox in [&mut self.inbox, &mut log.1] {
            while inbox.try_recv().is_some() {}
        }
    }

    /// Cancelling this loses nothing.
    ///
    /// Our own workers and administrator come first, and the peers share the rest of the time.
    pub fn next(&mut self) -> impl Future<Output = Inbound> {
        // Whatever the node does before it polls us is not the last peer's doing.
        self.inbox.end_turn();
        async move {
            loop {
                let (from, event) = tokio::select! {
                    biased;
                    Some(inbound) = self.queue.recv() => return inbound,
                    heard = self.inbox.recv() => heard,
                };
                if let Some(inbound) = self.inbound_of(from, event) {
                    return inbound;
                }
            }
        }
    }

    /// Something that is waiting already, unless the deadline has come.
    pub fn waiting_before(&mut self, deadline: Instant) -> Option<Inbound> {
        self.inbox.end_turn();
        while self.host.now() < deadline {
            if let Ok(inbound) = self.queue.try_recv() {
                return Some(inbound);
            }
            let (from, event) = self.inbox.try_recv()?;
            if let Some(inbound) = self.inbound_of(from, event) {
                return Some(inbound);
            }
        }
        None
    }

    fn inbound_of(&mut self, from: OperatorId, event: Event) -> Option<Inbound> {
        match event {
            Event::Connected => Some(Inbound::Connected(from)),
            Event::Disconnected => None,
            Event::Frame(frame) => Some(Inbound::Peer(from, self.admit(from, &frame)?)),
        }
    }

    fn admit(&mut self, from: OperatorId, frame: &[u8]) -> Option<Box<ControlMessage>> {
        let now = self.host.now();
        if !self
            .rate_limiter
            .take(now, (from, "bytes"), frame.len(), RATE_LIMITER_BYTES)
        {
            return None;
        }
        let message: Box<ControlMessage> = message::LIMITS.decode(frame).ok()?;
        let (kind, limit) = message.rate_limiter();
        if !self.rate_limiter.take(now, (from, kind), 1, limit) {
            return None;
        }
        Some(message)
    }

    /// From now on, nothing goes to any other key than these, and nothing more is read from one.
    pub fn follow(&self, cluster: &Cluster, peers: impl Iterator<Item = OperatorId>) {
        *self.keys.lock() = cluster.keys();
        for peer in peers {
            let contact = &cluster.operators[peer.index()];
            for mesh in [&self.mesh, &self.log] {
                mesh.insist_on(peer, &contact.key);
                mesh.route(peer, &contact.control, &contact.key);
            }
        }
    }

    pub fn dial_anew(&self, peer: OperatorId, contact: &Contact) {
        self.mesh.forget(peer);
        self.mesh.route(peer, &contact.control, &contact.key);
    }

    /// For a task that sends by itself.
    pub fn mesh(&self) -> Mesh {
        self.mesh.clone()
    }

    pub fn send(&self, to: OperatorId, message: &ControlMessage) {
        self.mesh.send(to, codec::encode(message));
    }

    /// For a short message that would otherwise wake a task of its own.
    pub fn send_now(&self, to: OperatorId, message: &ControlMessage) {
        self.mesh.send_now(to, [codec::encode(message)]);
    }

    pub fn broadcast(&self, message: &ControlMessage) {
        self.mesh.broadcast(codec::encode(message));
    }
}

impl Acceptor {
    async fn run(self, mut listener: Listener) {
        let mut links: BTreeMap<Option<PublicKey>, VecDeque<Task>> = BTreeMap::new();
        for number in 0.. {
            let incoming = listener.accept().await;
            let caller =
                Some(incoming.peer().clone()).filter(|_| incoming.kind() != LinkKind::Roster);
            let Some((task, links_max)) = self.admit(incoming, number) else {
                continue;
            };
            let tasks = links.entry(caller).or_default();
            tasks.retain(|task| !task.is_finished());
            if tasks.len() == links_max {
                tasks.pop_front();
            }
            tasks.push_back(task);
        }
    }

    /// The task that serves a caller, and how many such that caller may have.
    fn admit(&self, incoming: Incoming, number: u64) -> Option<(Task, usize)> {
        let queue = self.queue.clone();
        if incoming.kind() == LinkKind::Roster {
            let desk = self.roster_desk.clone();
            let answering = self
                .host
                .clone()
                .answer_about_roster(incoming, move |it| desk.answer(&it));
            return Some((self.host.spawn(answering), STRANGER_LINKS_MAX));
        }
        if *incoming.peer() == self.admin {
            incoming.recognise();
            let link = incoming.admit(ADMIN_LIMITS);
            return Some((
                self.host
                    .spawn(hear_admin(link, self.roster_desk.clone(), queue)),
                ADMIN_LINKS_MAX,
            ));
        }
        let place = self
            .keys
            .lock()
            .iter()
            .position(|key| key == incoming.peer());
        let operator = OperatorId(place? as u8);
        incoming.recognise();
        if operator == self.me && incoming.kind() == LinkKind::Audit {
            let link = incoming.admit(GATEWAY_LIMITS);
            let hearing = hear_gateway(link, self.gateways_turn.clone(), queue);
            let host = self.host.clone();
            let task = self.host.spawn(async move {
                host.timeout(timing::LOG_ANSWER_TIMEOUT, hearing).await;
            });
            return Some((task, WORKER_LINKS_MAX));
        }
        if operator == self.me {
            let task = self
                .host
                .spawn(hear_worker(incoming.admit(WORKER_LIMITS), number, queue));
            return Some((task, WORKER_LINKS_MAX));
        }
        let kind = incoming.kind();
        let (greeting, mesh) = match kind {
            LinkKind::Control => (Greeting::Control, self.control.clone()),
            LinkKind::Log => (Greeting::Log, self.log.clone()),
            _ => return None,
        };
        let mut link = incoming.admit(Limits {
            kind,
            frame_bytes: GREETING_BYTES,
            queue_bytes: GENESIS_BYTES,
        });
        let successor = self.successor.clone();
        let task = self.host.spawn(async move {
            let greeted = link.receiver.recv().await;
            let successor = successor.borrow().clone();
            let mark = successor.as_ref().map_or(&[][..], |it| &it.mark);
            if greeted == Some(marked(greeting, mark)) {
                mesh.adopt(operator, link);
            } else if let Some(successor) = successor.filter(|_| kind == LinkKind::Control) {
                // A node on a new disk joins on this, and one of an ancestor stops.
                link.sender.send(successor.founded);
                std::future::pending::<()>().await;
            }
        });
        Some((task, UNGREETED_PER_PEER_MAX))
    }
}

async fn hear_admin(mut link: Link, desk: Arc<RosterDesk>, queue: mpsc::Sender<Inbound>) {
    let mut told = (0, 0);
    while let Some(Ok(request)) = link
        .receiver
        .recv()
        .await
        .map(|frame| codec::decode(&frame))
    {
        if let Some(history) = desk.history()
            && history.progress() != told
        {
            told = history.progress();
            link.sender
                .send(codec::encode(&admin::Reply::Roster(history)));
        }
        queue
            .send(Inbound::Admin(request, link.sender.clone()))
            .await
            .ok();
    }
}

/// Answers the one question that such a link carries.
async fn hear_gateway(
    mut link: Link,
    turn: Arc<Semaphore>,
    queue: mpsc::Sender<Inbound>,
) -> Option<()> {
    let question = codec::decode(&link.receiver.recv().await?).ok()?;
    let answering = async {
        let turn = turn.acquire_owned().await.ok()?;
        let (answer, answered) = oneshot::channel();
        let asked = GatewayQuestion {
            question,
            answer,
            turn,
        };
        queue.send(Inbound::Gateway(asked)).await.ok()?;
        answered.await.ok()
    };
    let answer = tokio::select! {
        biased;
        // A question that outlasted its link would keep its place, and those could pile up.
        _ = link.receiver.recv() => return None,
        answer = answering => answer?,
    };
    link.sender.send(answer);
    // The gateway hangs up once it has the answer.
    link.receiver.recv().await;
    Some(())
}

async fn hear_worker(
    Link {
        sender,
        mut receiver,
        ..
    }: Link,
    number: u64,
    queue: mpsc::Sender<Inbound>,
) {
    let hello = receiver.recv().await.map(|frame| codec::decode(&frame));
    let Some(Ok(Report::Hello {
        address,
        folder,
        process,
        homes,
    })) = hello
    else {
        return;
    };
    queue
        .send(Inbound::Worker(WorkerLink {
            number,
            address,
            folder,
            process,
            homes,
            sender,
        }))
        .await
        .ok();
    while let Some(Ok(report)) = receiver.recv().await.map(|frame| codec::decode(&frame)) {
        queue.send(Inbound::Report(number, Some(report))).await.ok();
    }
    queue.send(Inbound::Report(number, None)).await.ok();
}
