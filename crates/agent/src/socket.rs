//! Accepting programs' connections, and knowing when those that were waiting have been.
//!
//! After a pause of the agent, thousands may wait in the kernel's queue. None of them has a
//! [`Position`] yet, so a later click on the page must not take its own before they have.

use crate::{
    arrivals::Position,
    connections::{Connection, Connections},
};
use axum::{extract::connect_info::Connected, serve::IncomingStream};
use bulkhead_host::open_file_limit;
use std::{
    collections::VecDeque,
    io,
    os::unix::net::{SocketAddr, UnixListener},
    path::Path,
    time::Duration,
};
use tokio::{
    net::{UnixSocket, UnixStream},
    sync::{mpsc, oneshot},
};

/// How long to wait after an error, such as having no file descriptor left.
const RETRY: Duration = Duration::from_millis(100);
/// How many connections the kernel is asked to queue.
const QUEUE_MAX: u32 = 4096;
/// The queue is first in, first out, so none waits through this many accepts. Linux queues one more
/// than it is asked to, and BSD half as many again.
const QUEUE_TURNOVER: u64 = 2 * QUEUE_MAX as u64;

/// Is told when the connections before it have been accepted, or dropped if they cannot be.
type Waiter = oneshot::Sender<()>;

pub struct Socket {
    listener: tokio::net::UnixListener,
    /// The same socket. Tokio knows only whether its queue was empty when the runtime last looked.
    queue: UnixListener,
    connections: Connections,
    accepted: u64,
    new_waiters: mpsc::UnboundedReceiver<Waiter>,
    /// Each with what `accepted` was when it came.
    waiters: VecDeque<(u64, Waiter)>,
}

/// The connections that have been made to a [`Socket`], and not yet accepted.
pub struct Backlog(mpsc::UnboundedSender<Waiter>);

/// Listens with a queue whose length [`Socket`] can rely on.
pub fn listen(path: impl AsRef<Path>) -> io::Result<tokio::net::UnixListener> {
    let socket = UnixSocket::new_stream()?;
    socket.bind(path)?;
    socket.listen(QUEUE_MAX)
}

impl Socket {
    /// Takes what [`listen`] gives.
    pub fn new(listener: tokio::net::UnixListener) -> io::Result<(Self, Backlog)> {
        let (sender, new_waiters) = mpsc::unbounded_channel();
        let queue = listener.into_std()?;
        let socket = Self {
            listener: tokio::net::UnixListener::from_std(queue.try_clone()?)?,
            queue,
            connections: Connections::default(),
            accepted: 0,
            new_waiters,
            waiters: VecDeque::new(),
        };
        Ok((socket, Backlog(sender)))
    }

    fn try_accept(&self) -> io::Result<(UnixStream, SocketAddr)> {
        let (stream, address) = self.queue.accept()?;
        stream.set_nonblocking(true)?;
        Ok((UnixStream::from_std(stream)?, address))
    }

    fn keep(&mut self, stream: UnixStream) -> Connection {
        self.accepted += 1;
        self.connections.add(self.accepted, stream)
    }

    /// Programs may never let the queue run empty, so a waiter also goes on once it has turned over.
    fn attend_to_waiters(&mut self) {
        while let Ok(waiter) = self.new_waiters.try_recv() {
            self.waiters.push_back((self.accepted, waiter));
        }
        let is_due = |(since, _): &mut (u64, Waiter)| self.accepted - *since >= QUEUE_TURNOVER;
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

impl axum::serve::Listener for Socket {
    type Io = Connection;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Connection, SocketAddr) {
        loop {
            tokio::task::coop::consume_budget().await;
            // The port has an eighth, and each connection may also have a file of the archive open.
            self.connections.keep_newest(open_file_limit() / 4);
            self.attend_to_waiters();
            match self.try_accept() {
                Ok((stream, address)) => return (self.keep(stream), address),
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    for (_, waiter) in self.waiters.drain(..) {
                        waiter.send(()).ok();
                    }
                    tokio::select! {
                        accepted = self.listener.accept() => {
                            if let Ok((stream, address)) = accepted {
                                return (self.keep(stream), address.into());
                            }
                        }
                        Some(waiter) = self.new_waiters.recv() => {
                            self.waiters.push_back((self.accepted, waiter));
                        }
                    }
                }
                Err(_) => {
                    self.waiters.clear();
                    tokio::time::sleep(RETRY).await;
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.queue.local_addr()
    }
}

/// The loop that accepts connections calls this for each, before it accepts the next.
impl Connected<IncomingStream<'_, Socket>> for Position {
    fn connect_info(_: IncomingStream<'_, Socket>) -> Self {
        Self::next()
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
        let listener = tokio::net::UnixListener::bind(&path).unwrap();
        let (mut socket, backlog) = Socket::new(listener).unwrap();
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
        let (mut socket, backlog) = Socket::new(listen(&path).unwrap()).unwrap();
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

    /// Finding 277. A socket that does not listen stands for one that has no descriptors.
    #[tokio::test]
    async fn a_click_is_refused_while_nothing_can_be_accepted() {
        let (not_listening, _peer) = UnixStream::pair().unwrap();
        let descriptor = std::os::fd::OwnedFd::from(not_listening.into_std().unwrap());
        let listener = tokio::net::UnixListener::from_std(descriptor.into()).unwrap();
        let (mut socket, backlog) = Socket::new(listener).unwrap();
        let click = backlog.cleared();
        let accepting = tokio::task::unconstrained(socket.accept());
        assert!(accepting.now_or_never().is_none());
        assert_eq!(click.now_or_never(), Some(false));
    }
}
