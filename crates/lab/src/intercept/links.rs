//! A network whose frames pass through an [`Interceptor`].

use super::{Direction, Identity, Interceptor, Message, Peer, Stream};
use bulkhead_host::{
    Host, LinkKind,
    backend::{Attempt, Connection, Writer},
};
use bulkhead_primitives::work;
use bulkhead_simulator::tap::{self, Dial, Tap};
use bytes::Bytes;
use futures::lock::Mutex;
use std::{
    io,
    sync::{Arc, Weak},
};

/// One link of a node. A meddler may keep it, to send on it later.
#[derive(Clone)]
pub struct TappedLink {
    pub peer: Peer,
    host: Host,
    writer: Weak<Mutex<Box<dyn Writer>>>,
}

impl TappedLink {
    pub fn is_same(&self, other: &Self) -> bool {
        self.writer.ptr_eq(&other.writer)
    }

    /// Sends the peer a message of the meddler's own, unless the link has ended. No meddler sees
    /// it.
    pub fn send(&self, message: &Message) {
        if let Some(writer) = self.writer.upgrade() {
            let frame = message.encode();
            self.host
                .spawn(async move { writer.lock().await.write(vec![frame]).await })
                .detach();
        }
    }

    /// The same for many frames. It waits while the peer is slow to take them, and says whether the
    /// link still stands.
    pub async fn write(&self, frames: Vec<Bytes>) -> bool {
        let Some(writer) = self.writer.upgrade() else {
            return false;
        };
        writer.lock().await.write(frames).await.is_ok()
    }
}

#[derive(Clone)]
pub struct Intercepted {
    pub host: Host,
    pub identity: Arc<Identity>,
    pub interceptor: Interceptor,
}

impl Intercepted {
    /// `dialled` is the address, for a connection that this node made.
    fn wrap(
        &self,
        Connection {
            peer: key,
            kind,
            reader,
            writer,
        }: Connection,
        dialled: Option<&str>,
    ) -> Connection {
        let peer = self.identity.peer(&key);
        let (outward, inward) = self.streams(&peer, kind, dialled);
        let writer = Arc::new(Mutex::new(writer));
        let line = TappedLink {
            peer,
            host: self.host.clone(),
            writer: Arc::downgrade(&writer),
        };
        let way = |direction, stream| Way {
            interceptor: self.interceptor.clone(),
            line: line.clone(),
            direction,
            stream,
        };
        let writer = Box::new(Outward {
            way: way(Direction::Outgoing, outward),
            writer,
        });
        let connection = Connection {
            peer: key,
            kind,
            reader,
            writer,
        };
        let mut way_in = way(Direction::Incoming, inward);
        tap::rewrite_received(connection, move |frame| Ok(way_in.pass(frame)))
    }

    /// What the node sends on such a link, and what it gets.
    fn streams(&self, peer: &Peer, kind: LinkKind, dialled: Option<&str>) -> (Stream, Stream) {
        let Identity {
            cluster, is_worker, ..
        } = &*self.identity;
        let is_control = |address| {
            cluster
                .operators
                .iter()
                .any(|contact| contact.control == address)
        };
        match (is_worker, peer) {
            _ if matches!(
                kind,
                LinkKind::Audit | LinkKind::Registry | LinkKind::Roster
            ) =>
            {
                (Stream::Other, Stream::Other)
            }
            (false, Peer::Operator(_)) => (Stream::ControlGreeting, Stream::ControlGreeting),
            (false, Peer::Own) => (Stream::Feed, Stream::Reports),
            (true, Peer::Operator(_)) => (Stream::WorkerGreeting, Stream::WorkerGreeting),
            (true, Peer::Own) if dialled.is_some_and(is_control) => (Stream::Reports, Stream::Feed),
            (true, Peer::Outsider(_)) => (Stream::Replies, Stream::Requests),
            (false, Peer::Outsider(_)) | (true, Peer::Own) => (Stream::Other, Stream::Other),
        }
    }
}

impl Tap for Intercepted {
    async fn dial(&self, dial: Dial<'_>) -> io::Result<Connection> {
        Ok(self.wrap(dial.connect().await?, Some(dial.address)))
    }

    fn accept(&self, connection: Connection) -> Connection {
        self.wrap(connection, None)
    }
}

/// One direction of one link.
struct Way {
    interceptor: Interceptor,
    line: TappedLink,
    direction: Direction,
    stream: Stream,
}

impl Way {
    fn pass(&mut self, frame: Bytes) -> Vec<Bytes> {
        let next = self.stream.after(&frame);
        let stream = std::mem::replace(&mut self.stream, next);
        work::uncharged(|| {
            self.interceptor
                .pass(self.direction, &self.line, stream, frame)
        })
    }
}

struct Outward {
    way: Way,
    writer: Arc<Mutex<Box<dyn Writer>>>,
}

impl Writer for Outward {
    fn write(&mut self, frames: Vec<Bytes>) -> Attempt<'_, ()> {
        let frames = frames
            .into_iter()
            .flat_map(|frame| self.way.pass(frame))
            .collect();
        Box::pin(async { self.writer.lock().await.write(frames).await })
    }

    fn finish(&mut self) -> Attempt<'_, ()> {
        Box::pin(async { self.writer.lock().await.finish().await })
    }
}
