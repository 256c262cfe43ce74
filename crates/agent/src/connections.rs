//! Keeping only so many of programs' connections, so that descriptors are left for the disk.
//!
//! As on the page's port, a new connection displaces the oldest. If it were turned away instead, a
//! program that leaks streams would keep every later bid out.

use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::UnixStream,
};

/// Those that are open, by serial number, and so from the oldest.
#[derive(Clone, Default)]
pub struct Connections(Arc<Mutex<BTreeMap<u64, Open>>>);

struct Open {
    stream: UnixStream,
    /// Of the one task that serves it.
    waker: Waker,
}

/// It fails at everything once it has been displaced.
pub struct Connection {
    connections: Connections,
    serial: u64,
}

impl Connections {
    /// The serial must be higher than any before.
    pub fn add(&self, serial: u64, stream: UnixStream) -> Connection {
        let waker = Waker::noop().clone();
        self.0.lock().insert(serial, Open { stream, waker });
        Connection {
            connections: self.clone(),
            serial,
        }
    }

    /// The descriptors of the others are free when this returns.
    pub fn keep_newest(&self, count: usize) {
        let mut open = self.0.lock();
        while open.len() > count {
            if let Some((_, oldest)) = open.pop_first() {
                oldest.waker.wake();
            }
        }
    }
}

impl Connection {
    fn poll<T>(
        &self,
        context: &mut Context,
        action: impl FnOnce(Pin<&mut UnixStream>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let mut connections = self.connections.0.lock();
        let Some(open) = connections.get_mut(&self.serial) else {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        };
        open.waker.clone_from(context.waker());
        action(Pin::new(&mut open.stream), context)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.connections.0.lock().remove(&self.serial);
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.poll(context, |stream, context| stream.poll_read(context, buffer))
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll(context, |stream, context| stream.poll_write(context, bytes))
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll(context, |stream, context| stream.poll_flush(context))
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        self.poll(context, |stream, context| stream.poll_shutdown(context))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::io::AsyncReadExt;

    /// Finding 279.
    #[tokio::test]
    async fn only_the_oldest_is_closed_and_its_task_ends() {
        let connections = Connections::default();
        let connect = |serial| {
            let (ours, theirs) = UnixStream::pair().unwrap();
            (connections.add(serial, ours), theirs)
        };
        let (mut oldest, mut its_program) = connect(0);
        let _newest = connect(1);
        // One that has ended takes no room.
        drop(connect(2));
        let serving = tokio::spawn(async move { oldest.read_u8().await });
        tokio::task::yield_now().await;

        connections.keep_newest(1);
        assert_eq!(Vec::from_iter(connections.0.lock().keys()), [&1]);
        assert!(its_program.read_u8().await.is_err());
        assert!(serving.await.unwrap().is_err());
    }
}
