//! Accepting programs' connections, and knowing when those that were waiting have been.
//!
//! After a pause of the agent, thousands may wait in the kernel's queue. None of them has a
//! [`Position`] yet, so a later click on the page must not take its own before they have. That holds
//! for the owner's socket and for the colleagues' port alike.

use super::connections::{Connection, Connections, Peer, Stream};
use crate::driver::arrivals::Position;
use axum::{extract::connect_info::Connected, serve::IncomingStream};
use std::{collections::VecDeque, io, net::SocketAddr, path::Path, time::Duration};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream, UnixListener, UnixSocket, UnixStream},
    sync::{mpsc, oneshot},
};

/// How long to wait after an error, such as having no file descriptor left.
const RETRY: Duration = Duration::from_millis(100);

/// Is told when the connections before it have been accepted, or dropped if they cannot be.
type Waiter = oneshot::Sender<()>;

/// The kernel's queue of connections to one address.
pub trait Queue: Send + Sync + 'static {
    type Stream: Stream;
    /// How many connections the kernel is asked to queue.
    const LENGTH_MAX: u32;
    /// The queue is first in, first out, so none waits through this many accepts. Linux queues one
    /// more than it is asked to, and BSD half as many again.
    const TURNOVER: u64 = 2 * Self::LENGTH_MAX as u64;

    /// Who has made a connection, for all that is known when it is accepted.
    fn peer(stream: &Self::Stream) -> Peer;
    /// Asks the kernel. Tokio knows only whether the queue was empty when the runtime last looked.
    fn try_accept(&self) -> io::Result<Self::Stream>;
    fn accept(&self) -> impl Future<Output = io::Result<Self::Stream>> + Send;
}

/// One socket, as Tokio and as the standard library have it.
pub struct Unix(UnixListener, std::os::unix::net::UnixListener);
/// Likewise.
pub struct Tcp(TcpListener, std::net::TcpListener);

impl Queue for Unix {
    type Stream = UnixStream;
    const LENGTH_MAX: u32 = 4096;

    fn peer(_: &UnixStream) -> Peer {
        Peer::Known
    }

    fn try_accept(&self) -> io::Result<UnixStream> {
        let (stream, _) = self.1.accept()?;
        stream.set_nonblocking(true)?;
        UnixStream::from_std(stream)
    }

    async fn accept(&self) -> io::Result<UnixStream> {
        Ok(self.0.accept().await?.0)
    }
}

impl Queue for Tcp {
    type Stream = TcpStream;
    /// Short, since strangers can keep it full, and every click waits for it to turn over.
    const LENGTH_MAX: u32 = 128;

    fn peer(stream: &TcpStream) -> Peer {
        Peer::Stranger(stream.peer_addr().ok().map(|address| address.ip()))
    }

    fn try_accept(&self) -> io::Result<TcpStream> {
        let (stream, _) = self.1.accept()?;
        stream.set_nonblocking(true)?;
        TcpStream::from_std(stream)
    }

    async fn accept(&self) -> io::Result<TcpStream> {
        Ok(self.0.accept().await?.0)
    }
}

pub struct Socket<Q> {
    queue: Q,
    connections: Connections,
    accepted: u64,
    new_waiters: mpsc::UnboundedReceiver<Waiter>,
    /// Each with what `accepted` was when it came.
    waiters: VecDeque<(u64, Waiter)>,
}

/// The connections that have been made to a [`Socket`], and not yet accepted.
#[derive(Clone)]
pub struct Backlog(mpsc::UnboundedSender<Waiter>);

/// Listens with a queue whose length [`Socket`] can rely on.
pub fn listen(path: impl AsRef<Path>) -> io::Result<UnixListener> {
    let socket = UnixSocket::new_stream()?;
    socket.bind(path)?;
    socket.listen(Unix::LENGTH_MAX)
}

impl Socket<Unix> {
    /// Takes what [`listen`] gives.
    pub fn unix(listener: UnixListener, connections: Connections) -> io::Result<(Self, Backlog)> {
        let plain = listener.into_std()?;
        let queue = Unix(UnixListener::from_std(plain.try_clone()?)?, plain);
        Ok(Self::new(queue, connections))
    }
}

impl Socket<Tcp> {
    pub fn tcp(address: SocketAddr, connections: Connections) -> io::Result<(Self, Backlog)> {
        let socket = match address {
            SocketAddr::V4(_) => TcpSocket::new_v4()?,
            SocketAddr::V6(_) => TcpSocket::new_v6()?,
        };
        socket.set_reuseaddr(true)?;
        // Connections inherit it. Without it, an answer waits for the ack of the handshake.
        socket.set_nodelay(true)?;
        socket.bind(address)?;
        let plain = socket.listen(Tcp::LENGTH_MAX)?.into_std()?;
        let queue = Tcp(TcpListener::from_std(plain.try_clone()?)?, plain);
        Ok(Self::new(queue, connections))
    }

    pub fn port(&self) -> io::Result<u16> {
        Ok(self.queue.0.local_addr()?.port())
    }
}

impl<Q: Queue> Socket<Q> {
    fn new(queue: Q, connections: Connections) -> (Self, Backlog) {
        let (sender, new_waiters) = mpsc::unbounded_channel();
        let socket = Self {
            queue,
            connections,
            accepted: 0,
            new_waiters,
            waiters: VecDeque::new(),
        };
        (socket, Backlog(sender))
    }

    fn keep(&mut self, stream: Q::Stream) -> (Connection, Position) {
        self.accepted += 1;
        let peer = Q::peer(&stream);
        (self.connections.add(stream, peer), Position::next())
    }

    /// Programs may never let the queue run empty, so a waiter also goes on once it has turned over.
    fn attend_to_waiters(&mut self) {
        while let Ok(waiter) = self.new_waiters.try_recv() {
            self.waiters.push_back((self.accepted, waiter));
        }
        let is_due = |(since, _): &mut (u64, Waiter)| self.accepted - *since >= Q::TURNOVER;
        while let Some((_, waiter)) = self.waiters.pop_front_if(is_due) {
            waiter.send(()).ok();
        }
    }
}

impl Backlog {
    /// Ends with true once every connection that was made before this call has its position, and
    /// with false if they cannot be accepted now.
    pub fn cleared(&self) -> impl Future<Output = bool> + use<> {
        let (waiter, told) = oneshot::channel();
        self.0.send(waiter).ok();
        async { told.await.is_ok() }
    }
}

impl<Q: Queue> axum::serve::Listener for Socket<Q> {
    type Io = Connection;
    /// It stands where a caller's address would, for which the agent has no use.
    type Addr = Position;

    async fn accept(&mut self) -> (Connection, Position) {
        loop {
            tokio::task::coop::consume_budget().await;
            self.attend_to_waiters();
            match self.queue.try_accept() {
                Ok(stream) => return self.keep(stream),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    for (_, waiter) in self.waiters.drain(..) {
                        waiter.send(()).ok();
                    }
                    tokio::select! {
                        accepted = self.queue.accept() => {
                            if let Ok(stream) = accepted {
                                return self.keep(stream);
                            }
                        }
                        Some(waiter) = self.new_waiters.recv() => {
                            self.waiters.push_back((self.accepted, waiter));
                        }
                    }
                }
                // Its caller has hung up, which says nothing of the next.
                Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {
                    self.accepted += 1
                }
                Err(_) => {
                    self.waiters.clear();
                    tokio::time::sleep(RETRY).await;
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<Position> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

impl Connected<IncomingStream<'_, Socket<Unix>>> for Position {
    fn connect_info(stream: IncomingStream<'_, Socket<Unix>>) -> Self {
        *stream.remote_addr()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use axum::serve::Listener;
    use futures::FutureExt;

    /// Finding 277. All that came before the click is accepted at once.
    #[tokio::test]
    async fn a_click_does_not_wait_for_connections_that_come_after_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("socket");
        let listener = UnixListener::bind(&path).unwrap();
        let (mut socket, backlog) = Socket::unix(listener, Connections::default()).unwrap();
        let mut click = Box::pin(backlog.cleared());
        for _ in 0..10_000 {
            if let Some(is_cleared) = (&mut click).now_or_never() {
                assert!(is_cleared);
                return;
            }
            let _program = UnixStream::connect(&path).await.unwrap();
            socket.accept().await;
        }
        panic!("the click still waits");
    }

    /// Findings 269 and 277 together.
    #[tokio::test]
    async fn but_it_waits_for_a_full_queue_that_never_runs_empty() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("socket");
        let (mut socket, backlog) =
            Socket::unix(listen(&path).unwrap(), Connections::default()).unwrap();
        let mut earlier = 0;
        while UnixStream::connect(&path).await.is_ok() {
            earlier += 1;
        }
        assert!(earlier > 0);
        let mut click = Box::pin(backlog.cleared());
        // The last of them has no position until the call that gives it has returned.
        for _ in 0..earlier {
            socket.accept().await;
            UnixStream::connect(&path).await.ok();
            assert!((&mut click).now_or_never().is_none());
        }
    }

    /// Only Linux has a second loopback address by default.
    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn one_machines_connections_keep_no_other_machine_out() {
        use tokio::io::AsyncWriteExt;

        let connections = Connections::new(|| 4, || 4);
        let (mut socket, _backlog) = Socket::tcp(([127, 0, 0, 1], 0).into(), connections).unwrap();
        let address = SocketAddr::from(([127, 0, 0, 1], socket.port().unwrap()));
        let mut ends = Vec::new();
        for machine in [1].into_iter().chain([2; 20]) {
            let caller = TcpSocket::new_v4().unwrap();
            caller.bind(([127, 0, 0, machine], 0).into()).unwrap();
            let theirs = caller.connect(address).await.unwrap();
            ends.push((socket.accept().await.0, theirs));
        }
        let mut open = Vec::new();
        for (index, (ours, _)) in ends.iter_mut().enumerate() {
            if ours.write_u8(0).await.is_ok() {
                open.push(index);
            }
        }
        assert_eq!(open, [0, 18, 19, 20]);
    }

    /// Finding 277. A socket that does not listen stands for one that has no descriptors.
    #[tokio::test]
    async fn a_click_is_refused_while_nothing_can_be_accepted() {
        let (not_listening, _peer) = UnixStream::pair().unwrap();
        let descriptor = std::os::fd::OwnedFd::from(not_listening.into_std().unwrap());
        let listener = UnixListener::from_std(descriptor.into()).unwrap();
        let (mut socket, backlog) = Socket::unix(listener, Connections::default()).unwrap();
        let click = backlog.cleared();
        let accepting = tokio::task::unconstrained(socket.accept());
        assert!(accepting.now_or_never().is_none());
        assert_eq!(click.now_or_never(), Some(false));
    }
}
