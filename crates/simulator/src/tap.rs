//! Stands between a node and its network, real or simulated, to stage a fault or a lie.
//!
//! ```
//! use bulkhead_host::backend::Connection;
//! use bulkhead_simulator::{Simulation, tap::{self, Dial, Tap}};
//!
//! struct Mute;
//!
//! impl Tap for Mute {
//!     async fn dial(&self, dial: Dial<'_>) -> std::io::Result<Connection> {
//!         Ok(tap::rewrite_sent(dial.connect().await?, |_frame| None))
//!     }
//! }
//!
//! Simulation::new(7).run(|world| async move {
//!     let _host = tap::install(&world.machine("a").boot(), Mute);
//! });
//! ```

use bulkhead_host::{
    Host, LinkKind, LinkReport,
    backend::{Acceptor, Attempt, Backends, Connection, Network, Poller, Reader, Tcp, Writer},
};
use bulkhead_primitives::{PublicKey, SecretKey};
use bytes::Bytes;
use std::{
    collections::VecDeque,
    io,
    sync::Arc,
    task::{Context, Poll, ready},
};

pub trait Tap: Send + Sync + 'static {
    /// May delay, refuse or redirect the node's call, and alter the connection that it gets.
    fn dial(&self, dial: Dial<'_>) -> impl Future<Output = io::Result<Connection>> + Send;

    fn accept(&self, connection: Connection) -> Connection {
        connection
    }
}

/// The same host, but for the tap on its network.
pub fn install(host: &Host, tap: impl Tap) -> Host {
    let network = Arc::new(TappedNetwork {
        network: host.backends().network.clone(),
        tap: Arc::new(tap),
    });
    Host::new(Backends {
        network,
        ..host.backends().clone()
    })
}

/// A call that the node wants to make.
pub struct Dial<'a> {
    pub address: &'a str,
    pub peer: &'a PublicKey,
    kind: LinkKind,
    key: &'a SecretKey,
    network: &'a dyn Network,
}

impl Dial<'_> {
    pub async fn connect(&self) -> io::Result<Connection> {
        self.connect_to(self.address).await
    }

    pub async fn connect_to(&self, address: &str) -> io::Result<Connection> {
        self.network
            .connect(address, self.key, self.peer, self.kind)
            .await
    }
}

/// `rewrite` says what travels in the place of each frame that the node sends.
pub fn rewrite_sent<Frames: IntoIterator<Item = Bytes>>(
    mut connection: Connection,
    rewrite: impl FnMut(Bytes) -> Frames + Send + 'static,
) -> Connection {
    let writer = connection.writer;
    connection.writer = Box::new(RewritingWriter { writer, rewrite });
    connection
}

/// `rewrite` says what the node reads in the place of each frame that comes, or that the link ends.
pub fn rewrite_received<Frames: IntoIterator<Item = Bytes>>(
    mut connection: Connection,
    rewrite: impl FnMut(Bytes) -> io::Result<Frames> + Send + Sync + 'static,
) -> Connection {
    connection.reader = Box::new(RewritingReader {
        reader: connection.reader,
        rewrite,
        unread: VecDeque::new(),
    });
    connection
}

struct TappedNetwork<T> {
    network: Arc<dyn Network>,
    tap: Arc<T>,
}

impl<T: Tap> Network for TappedNetwork<T> {
    fn listen<'a>(
        &'a self,
        address: &'a str,
        key: &'a SecretKey,
    ) -> Attempt<'a, Box<dyn Acceptor>> {
        Box::pin(async move {
            let acceptor = self.network.listen(address, key).await?;
            let tap = self.tap.clone();
            Ok(Box::new(TappedAcceptor { acceptor, tap }) as Box<dyn Acceptor>)
        })
    }

    fn connect<'a>(
        &'a self,
        address: &'a str,
        key: &'a SecretKey,
        peer: &'a PublicKey,
        kind: LinkKind,
    ) -> Attempt<'a, Connection> {
        Box::pin(self.tap.dial(Dial {
            address,
            peer,
            kind,
            key,
            network: &*self.network,
        }))
    }

    fn time_arrivals(&self, from_now: std::ops::Range<std::time::Duration>) {
        self.network.time_arrivals(from_now);
    }

    fn watch_cuts(&self) -> Arc<dyn bulkhead_host::backend::Cuts> {
        self.network.watch_cuts()
    }

    fn links(&self) -> Vec<LinkReport> {
        self.network.links()
    }
}

struct TappedAcceptor<T> {
    acceptor: Box<dyn Acceptor>,
    tap: Arc<T>,
}

impl<T: Tap> Acceptor for TappedAcceptor<T> {
    fn address(&self) -> String {
        self.acceptor.address()
    }

    fn poll_accept(&mut self, context: &mut Context) -> Poll<Connection> {
        let connection = ready!(self.acceptor.poll_accept(context));
        Poll::Ready(self.tap.accept(connection))
    }
}

struct RewritingWriter<Rewrite> {
    writer: Box<dyn Writer>,
    rewrite: Rewrite,
}

impl<Rewrite, Frames> Writer for RewritingWriter<Rewrite>
where
    Rewrite: FnMut(Bytes) -> Frames + Send,
    Frames: IntoIterator<Item = Bytes>,
{
    fn write(&mut self, frames: Vec<Bytes>) -> Attempt<'_, ()> {
        let frames = frames.into_iter().flat_map(&mut self.rewrite).collect();
        self.writer.write(frames)
    }

    fn finish(&mut self) -> Attempt<'_, ()> {
        self.writer.finish()
    }
}

struct RewritingReader<Rewrite> {
    reader: Box<dyn Reader>,
    rewrite: Rewrite,
    unread: VecDeque<Bytes>,
}

impl<Rewrite, Frames> Reader for RewritingReader<Rewrite>
where
    Rewrite: FnMut(Bytes) -> io::Result<Frames> + Send + Sync,
    Frames: IntoIterator<Item = Bytes>,
{
    fn poll_read(
        &mut self,
        context: &mut Context,
        frame_bytes_max: usize,
    ) -> Poll<io::Result<Bytes>> {
        loop {
            if let Some(frame) = self.unread.pop_front() {
                return Poll::Ready(Ok(frame));
            }
            let frame = ready!(self.reader.poll_read(context, frame_bytes_max))?;
            self.unread.extend((self.rewrite)(frame)?);
        }
    }

    fn partial_bytes(&self) -> usize {
        self.reader.partial_bytes()
    }

    fn least_age(&self) -> std::time::Duration {
        self.reader.least_age()
    }

    fn tcp(&self) -> Option<Box<dyn Tcp>> {
        self.reader.tcp()
    }

    fn recognise(&self, peer: &PublicKey, kind: LinkKind) {
        self.reader.recognise(peer, kind);
    }

    fn look_afresh(&mut self) {
        self.reader.look_afresh();
    }

    fn watch_with(&mut self, poller: Option<&Poller>) {
        self.reader.watch_with(poller);
    }
}
