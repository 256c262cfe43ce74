//! Stands between a node and its links, and lets [`Meddler`]s see and change every message.
//!
//! The node runs the product's own code and knows nothing of this. A meddler has the operator's
//! key, so it can sign whatever a corrupt operator could.

mod links;
mod message;

pub use links::TappedLink;
pub use message::{Message, MpcAddress};

use message::Stream;

use bulkhead_host::{Host, Rng};
use bulkhead_primitives::{
    DeploymentId, OperatorId, PublicKey, SecretKey, Shard, Signed, Statement,
};
use bulkhead_protocol::{
    feed::{Feed, Report},
    genesis::Cluster,
    ledger::{Entry, Ledger},
};
use bulkhead_simulator::tap;
use bulkhead_worker::wire::{Greeting, Note};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Each method gives the messages that go on in the place of the one that it was shown.
pub trait Meddler: Send {
    /// The node is sending this on that line.
    fn outgoing(
        &mut self,
        _insider: &mut Insider,
        _line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        vec![message]
    }

    /// This has arrived on that line, and the node has not seen it yet.
    fn incoming(
        &mut self,
        _insider: &mut Insider,
        _line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        vec![message]
    }
}

/// Who is at the other end of a link.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Peer {
    /// Another process of the same operator.
    Own,
    Operator(OperatorId),
    /// A bidder or an administrator.
    Outsider(PublicKey),
}

/// Which process of which operator a node is.
#[derive(Clone)]
pub struct Identity {
    pub cluster: Cluster,
    pub key: SecretKey,
    pub is_worker: bool,
    /// Operators' keys that the cluster file may lack.
    pub later_keys: Arc<Mutex<BTreeMap<PublicKey, OperatorId>>>,
}

impl Identity {
    pub fn operator(&self, key: &PublicKey) -> Option<OperatorId> {
        if let Some(operator) = self.later_keys.lock().get(key) {
            return Some(*operator);
        }
        let index = self
            .cluster
            .operators
            .iter()
            .position(|contact| contact.key == *key)?;
        Some(OperatorId(index as u8))
    }

    pub fn peer(&self, key: &PublicKey) -> Peer {
        if key == self.key.public() {
            return Peer::Own;
        }
        match self.operator(key) {
            Some(operator) => Peer::Operator(operator),
            None => Peer::Outsider(key.clone()),
        }
    }
}

/// What a meddler knows by sitting inside an operator.
pub struct Insider {
    pub host: Host,
    pub identity: Identity,
    pub me: OperatorId,
    pub random: Rng,
    /// As the feed between control node and workers shows it. `None` until that has begun.
    pub ledger: Option<Ledger>,
    /// A worker's latest lines to its control node, and to its counterpart in each shard at each
    /// operator.
    control: Option<TappedLink>,
    counterparts: BTreeMap<(DeploymentId, u16, OperatorId), TappedLink>,
    confessed: BTreeSet<&'static str>,
}

impl Insider {
    /// `None` while the cluster's genesis is not known.
    pub fn sign<T: Statement>(&self, statement: T) -> Option<Signed<T>> {
        Some(Signed::new(
            statement,
            self.ledger.as_ref()?.roster(),
            self.me,
            &self.identity.key,
        ))
    }

    /// Sends a note to another operator's worker for this shard, if this worker serves it.
    pub fn tell(&self, peer: OperatorId, shard: Shard, note: Note) {
        if let Some(line) = self
            .counterparts
            .get(&(shard.window.deployment, shard.index, peer))
        {
            line.send(&Message::Note(note));
        }
    }

    /// The index of the shard whose counterpart is at the other end of a line.
    pub fn shard_served_on(&self, line: &TappedLink) -> Option<u16> {
        let (&(_, index, _), _) = self
            .counterparts
            .iter()
            .find(|(_, known)| known.is_same(line))?;
        Some(index)
    }

    /// From a worker to the log. The control node checks no signatures of its own workers'.
    pub fn submit(&self, entry: Entry) {
        if let Some(line) = &self.control {
            line.send(&Message::Report(Report::Submit(entry)));
        }
    }

    /// Counts a misdeed among a simulation's paths, once for each process, so that a test can tell
    /// that it was done.
    pub fn confess(&mut self, misdeed: &'static str) {
        if self.confessed.insert(misdeed) {
            tracing::info!(path = format!("cheated: {misdeed}"));
        }
    }

    pub fn peers(&self) -> Vec<OperatorId> {
        let all = (0..self.identity.cluster.operators.len() as u8).map(OperatorId);
        all.filter(|operator| *operator != self.me).collect()
    }

    /// The shards that this worker has served, in every window that is open.
    pub fn open_shards(&self) -> Vec<Shard> {
        let served: BTreeSet<_> = self
            .counterparts
            .keys()
            .map(|&(id, index, _)| (id, index))
            .collect();
        let open = |(id, index)| {
            let deployment = self.ledger.as_ref()?.deployment(id)?;
            let windows = deployment
                .windows()
                .filter(|window| *window >= deployment.first_open());
            Some(windows.map(move |window| window.shard(index)))
        };
        served.into_iter().filter_map(open).flatten().collect()
    }

    fn note_line(&mut self, line: &TappedLink, stream: Stream, frame: &Bytes) {
        match (stream, &line.peer) {
            (Stream::Reports, _) => self.control = Some(line.clone()),
            (Stream::WorkerGreeting, Peer::Operator(peer)) => {
                if let Ok(Greeting::Counterpart { deployment, index }) = message::greeting(frame) {
                    self.counterparts
                        .insert((deployment, index, *peer), line.clone());
                }
            }
            _ => {}
        }
    }

    fn follow(&mut self, feed: &Feed) {
        match (feed, &mut self.ledger) {
            (Feed::Start { ledger: start, .. }, known) => {
                let ledgers = known
                    .take()
                    .into_iter()
                    .chain(Ledger::restore((**start).clone()));
                *known = ledgers.max_by_key(Ledger::height);
            }
            (Feed::Entry(entry), Some(ledger)) => {
                ledger.replay(entry).ok();
                if let Entry::KeyChange(change) = entry {
                    let mut later_keys = self.identity.later_keys.lock();
                    later_keys.insert(change.statement.key.clone(), change.statement.operator);
                }
            }
            _ => {}
        }
    }
}

/// One node's meddlers. There are none at first.
#[derive(Clone)]
pub struct Interceptor(Arc<Mutex<Plot>>);

struct Plot {
    insider: Insider,
    meddlers: Vec<Box<dyn Meddler>>,
}

#[derive(Clone, Copy)]
enum Direction {
    Outgoing,
    Incoming,
}

impl Interceptor {
    /// Also gives the host to run the node on. `None` if the key is not an operator's.
    pub fn wrap(host: &Host, identity: Identity) -> Option<(Self, Host)> {
        let me = identity.operator(identity.key.public())?;
        let insider = Insider {
            host: host.clone(),
            identity: identity.clone(),
            me,
            random: host.rng(),
            ledger: None,
            control: None,
            counterparts: BTreeMap::new(),
            confessed: BTreeSet::new(),
        };
        let interceptor = Self(Arc::new(Mutex::new(Plot {
            insider,
            meddlers: Vec::new(),
        })));
        let links = links::Intercepted {
            host: host.clone(),
            identity: Arc::new(identity),
            interceptor: interceptor.clone(),
        };
        Some((interceptor, tap::install(host, links)))
    }

    /// A message passes through them in order.
    pub fn set_meddlers(&self, meddlers: Vec<Box<dyn Meddler>>) {
        self.0.lock().meddlers = meddlers;
    }

    fn pass(
        &self,
        direction: Direction,
        line: &TappedLink,
        stream: Stream,
        frame: Bytes,
    ) -> Vec<Bytes> {
        if matches!(
            (direction, stream),
            (
                Direction::Outgoing,
                Stream::Reports | Stream::WorkerGreeting
            )
        ) {
            self.0.lock().insider.note_line(line, stream, &frame);
        }
        let is_idle = self.0.lock().meddlers.is_empty();
        if is_idle && stream != Stream::Feed {
            return vec![frame];
        }
        let mut messages = vec![stream.decode(frame)];
        let mut guard = self.0.lock();
        let Plot { insider, meddlers } = &mut *guard;
        if let [Message::Feed(_, feed)] = &messages[..] {
            insider.follow(feed);
        }
        for meddler in meddlers {
            let meddle = |message| match direction {
                Direction::Outgoing => meddler.outgoing(insider, line, message),
                Direction::Incoming => meddler.incoming(insider, line, message),
            };
            messages = messages.into_iter().flat_map(meddle).collect();
        }
        drop(guard);
        messages.iter().map(Message::encode).collect()
    }
}
