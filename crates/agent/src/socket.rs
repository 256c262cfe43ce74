//! Accepting programs' connections, and knowing when none is left waiting.
//!
//! After a pause of the agent, thousands may wait in the kernel's queue. None of them has a
//! [`Position`] yet, so a later click on the page must not take its own before they have.

use crate::arrivals::Position;
use axum::{extract::connect_info::Connected, serve::IncomingStream};
use std::{
    io,
    os::unix::net::{SocketAddr, UnixListener},
    time::Duration,
};
use tokio::{
    net::UnixStream,
    sync::{mpsc, oneshot},
};

/// How long to wait after an error, such as having no file descriptor left.
const RETRY: Duration = Duration::from_millis(100);

/// Dropped to say that the queue has been seen empty.
type Waiter = oneshot::Sender<()>;

pub struct Socket {
    listener: tokio::net::UnixListener,
    /// The same socket. Tokio knows only whether its queue was empty when the runtime last looked.
    queue: UnixListener,
    new_waiters: mpsc::UnboundedReceiver<Waiter>,
    waiter: Option<Waiter>,
}

/// The connections that have been made to a [`Socket`], and not yet accepted.
pub struct Backlog(mpsc::UnboundedSender<Waiter>);

impl Socket {
    pub fn new(listener: tokio::net::UnixListener) -> io::Result<(Self, Backlog)> {
        let (sender, new_waiters) = mpsc::unbounded_channel();
        let queue = listener.into_std()?;
        let socket = Self {
            listener: tokio::net::UnixListener::from_std(queue.try_clone()?)?,
            queue,
            new_waiters,
            waiter: None,
        };
        Ok((socket, Backlog(sender)))
    }

    fn try_accept(&self) -> io::Result<(UnixStream, SocketAddr)> {
        let (stream, address) = self.queue.accept()?;
        stream.set_nonblocking(true)?;
        Ok((UnixStream::from_std(stream)?, address))
    }
}

impl Backlog {
    /// Ends once every connection that was made before this call has its position.
    pub async fn cleared(&self) {
        let (waiter, dropped) = oneshot::channel();
        self.0.send(waiter).ok();
        dropped.await.ok();
    }
}

impl axum::serve::Listener for Socket {
    type Io = UnixStream;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (UnixStream, SocketAddr) {
        loop {
            tokio::task::coop::consume_budget().await;
            match self.try_accept() {
                Ok(connection) => return connection,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.waiter = None;
                    tokio::select! {
                        accepted = self.listener.accept() => {
                            if let Ok((stream, address)) = accepted {
                                return (stream, address.into());
                            }
                        }
                        Some(waiter) = self.new_waiters.recv() => self.waiter = Some(waiter),
                    }
                }
                Err(_) => tokio::time::sleep(RETRY).await,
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

    /// Finding 277, which is open. All that came before the click is accepted at once.
    #[tokio::test]
    #[should_panic(expected = "the click still waits")]
    async fn a_click_does_not_wait_for_connections_that_come_after_it() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("socket");
        let listener = tokio::net::UnixListener::bind(&path).unwrap();
        let (mut socket, backlog) = Socket::new(listener).unwrap();
        let mut click = Box::pin(backlog.cleared());
        for _ in 0..10_000 {
            if (&mut click).now_or_never().is_some() {
                return;
            }
            let _program = UnixStream::connect(&path).await.unwrap();
            socket.accept().await;
        }
        panic!("the click still waits");
    }
}
