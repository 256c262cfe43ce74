//! Sharing out the process's file descriptors.
//!
//! Callers may have three quarters of them, less those of the links that we dialled. The rest are
//! for the disk, for name lookups and for plain HTTP, which therefore never run out because of a
//! caller.
//!
//! When the callers' share is used up, a new caller is not turned away, since a flood would then
//! keep everybody out. It displaces an old one, by max-min fairness: of the [`Class`] that has the
//! most sockets, the key that has the most loses its oldest. So a class keeps a third of the share
//! against any flood, and a key as many as any other of its class.

use super::delivery::{self, Delivery};
use bulkhead_primitives::PublicKey;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io::{self, IoSlice},
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
};

/// However many descriptors there are. Each unfinished handshake also takes memory.
pub const STRANGERS_MAX: usize = 4096;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    /// We dialled it. It is counted, and never displaced.
    Dialled,
    /// An operator's node, or the administrator.
    Node,
    Bidder,
    /// A caller that the listener has not recognised. Anybody can make keys, so these count as one.
    Stranger,
}

/// Whom a socket counts against.
type Owner = (Class, Option<PublicKey>);

pub struct Sockets {
    sockets_max: usize,
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    next_serial: u64,
    /// Each owner's sockets by serial number, and so from the oldest.
    owned: BTreeMap<Owner, BTreeMap<u64, Weak<Socket>>>,
    counts: BTreeMap<Class, usize>,
}

impl Table {
    fn count(&self, class: Class) -> usize {
        self.counts.get(&class).copied().unwrap_or(0)
    }

    fn insert(&mut self, owner: Owner, serial: u64, socket: Weak<Socket>) {
        *self.counts.entry(owner.0).or_default() += 1;
        self.owned.entry(owner).or_default().insert(serial, socket);
    }

    /// `None` if it has been displaced already.
    fn remove(&mut self, owner: &Owner, serial: u64) -> Option<Weak<Socket>> {
        let sockets = self.owned.get_mut(owner)?;
        let socket = sockets.remove(&serial)?;
        if sockets.is_empty() {
            self.owned.remove(owner);
        }
        *self.counts.entry(owner.0).or_default() -= 1;
        Some(socket)
    }

    /// Takes out the socket that has to go before another caller may come, if one has to.
    fn displace(&mut self, sockets_max: usize) -> Option<Weak<Socket>> {
        let class = if self.count(Class::Stranger) >= STRANGERS_MAX {
            Class::Stranger
        } else if self.counts.values().sum::<usize>() >= sockets_max {
            [Class::Node, Class::Bidder, Class::Stranger]
                .into_iter()
                .max_by_key(|class| self.count(*class))?
        } else {
            return None;
        };
        // Among keys that have equally many, the earliest goes, so that a newcomer has time to do
        // its business.
        let of_class = self
            .owned
            .range((class, None)..)
            .take_while(|(owner, _)| owner.0 == class);
        let (owner, sockets) =
            of_class.max_by_key(|(_, sockets)| (sockets.len(), Reverse(sockets.keys().next())))?;
        let oldest = *sockets.keys().next()?;
        self.remove(&owner.clone(), oldest)
    }
}

impl Sockets {
    pub fn new(sockets_max: usize) -> Arc<Self> {
        Arc::new(Self {
            sockets_max,
            table: Mutex::default(),
        })
    }

    /// Counts a new socket, and closes another if that is needed to make room.
    pub fn open(self: &Arc<Self>, stream: TcpStream, class: Class) -> Arc<Socket> {
        let (inward, outward) = stream.into_split();
        let mut table = self.table.lock();
        let displaced = table.displace(self.sockets_max);
        let serial = table.next_serial;
        table.next_serial += 1;
        let socket = Arc::new_cyclic(|this| Socket {
            this: this.clone(),
            is_watched: Mutex::new(false),
            sockets: self.clone(),
            serial,
            owner: Mutex::new((class, None)),
            inward: Half::new(inward),
            outward: Half::new(outward),
        });
        table.insert((class, None), serial, Arc::downgrade(&socket));
        // If we come to hold the last reference to the displaced socket, dropping it takes this
        // lock.
        drop(table);
        if let Some(displaced) = displaced.and_then(|displaced| displaced.upgrade()) {
            tracing::debug!("closing a caller's connection to make room for another");
            displaced.close();
        }
        socket
    }
}

/// A connection whose descriptor can be taken away at once, whatever its user is waiting for.
pub struct Socket {
    this: Weak<Self>,
    /// Whether a task looks after the delivery of what was written.
    is_watched: Mutex<bool>,
    sockets: Arc<Sockets>,
    serial: u64,
    owner: Mutex<Owner>,
    inward: Half<OwnedReadHalf>,
    outward: Half<OwnedWriteHalf>,
}

impl Socket {
    /// From now on it counts against the key that the caller has proved.
    pub fn recognise(&self, class: Class, key: &PublicKey) {
        let mut table = self.sockets.table.lock();
        let mut owner = self.owner.lock();
        if let Some(socket) = table.remove(&owner, self.serial) {
            *owner = (class, Some(key.clone()));
            table.insert(owner.clone(), self.serial, socket);
        }
    }

    pub fn poll_read(&self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.inward
            .poll(context, |half, context| half.poll_read(context, buffer))
    }

    pub fn poll_write(&self, context: &mut Context, pieces: &[IoSlice]) -> Poll<io::Result<usize>> {
        let written = self.outward.poll(context, |half, context| {
            half.poll_write_vectored(context, pieces)
        });
        // This follows the write, so a watch that has just ended has missed none of its bytes.
        let mut is_watched = self.is_watched.lock();
        if !std::mem::replace(&mut *is_watched, true) {
            tokio::spawn(Self::watch(self.this.clone()));
        }
        written
    }

    /// Ends the connection if it [stalls](Delivery::Stalled) before all that was written has
    /// arrived. An idle connection is not watched, and so never wakes the process.
    async fn watch(socket: Weak<Self>) {
        loop {
            tokio::time::sleep(delivery::CHECK_INTERVAL).await;
            let Some(socket) = socket.upgrade() else {
                return;
            };
            let mut is_watched = socket.is_watched.lock();
            match socket.delivery() {
                Delivery::UnderWay => {}
                Delivery::Complete => {
                    *is_watched = false;
                    return;
                }
                Delivery::Stalled => return socket.abort(),
            }
        }
    }

    fn delivery(&self) -> Delivery {
        let outward = self.outward.stream.lock();
        (outward.as_ref()).map_or(Delivery::Complete, |half| Delivery::of(half.as_ref()))
    }

    /// Closes the connection, and has the kernel forget what it has not delivered.
    fn abort(&self) {
        if let Some(half) = &*self.outward.stream.lock() {
            let socket = socket2::SockRef::from(half.as_ref());
            socket.set_linger(Some(Duration::ZERO)).ok();
        }
        self.close();
    }

    pub fn close(&self) {
        self.inward.close();
        self.outward.close();
    }

    /// Tells the peer that nothing more will be written.
    pub fn end_writing(&self) {
        self.outward.close();
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.sockets
            .table
            .lock()
            .remove(self.owner.get_mut(), self.serial);
    }
}

struct Half<Stream> {
    /// `None` once it is closed.
    stream: Mutex<Option<Stream>>,
    user: AtomicWaker,
}

impl<Stream: Unpin> Half<Stream> {
    fn new(stream: Stream) -> Self {
        Self {
            stream: Mutex::new(Some(stream)),
            user: AtomicWaker::new(),
        }
    }

    fn poll<T>(
        &self,
        context: &mut Context,
        call: impl FnOnce(Pin<&mut Stream>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let mut guard = self.stream.lock();
        let Some(stream) = guard.as_mut() else {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        };
        let outcome = call(Pin::new(stream), context);
        if outcome.is_pending() {
            // Under the lock, so that `close` cannot come between the call and this.
            self.user.register(context.waker());
        }
        outcome
    }

    fn close(&self) {
        self.stream.lock().take();
        self.user.wake();
    }
}

/// A socket in the shape that TLS and HTTP libraries want.
pub struct Duplex(pub(super) Arc<Socket>);

impl AsyncRead for Duplex {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        self.0.poll_read(context, buffer)
    }
}

impl AsyncWrite for Duplex {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.0.poll_write(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context,
        pieces: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.0.poll_write(context, pieces)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.0.end_writing();
        Poll::Ready(Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_primitives::SecretKey;

    fn owner(class: Class, number: u8) -> Owner {
        (
            class,
            Some(SecretKey::from_seed(&[number; 32]).public().clone()),
        )
    }

    #[test]
    fn floods_displace_only_themselves() {
        const SOCKETS_MAX: usize = 60;
        let honest = [
            (owner(Class::Node, 0), 4),
            (owner(Class::Bidder, 1), 1),
            ((Class::Dialled, None), 10),
        ];
        let floods = [
            (Class::Stranger, None),
            owner(Class::Node, 6),
            owner(Class::Bidder, 7),
        ];
        let mut table = Table::default();
        let mut serials = 0..;
        let mut arrive = |owner: &Owner| {
            table.displace(SOCKETS_MAX);
            table.insert(owner.clone(), serials.next().unwrap(), Weak::new());
        };
        for (owner, sockets) in &honest {
            for _ in 0..*sockets {
                arrive(owner);
            }
        }
        for flood in &floods {
            for _ in 0..1_000 {
                arrive(flood);
            }
        }
        assert_eq!(table.counts.values().sum::<usize>(), SOCKETS_MAX);
        for (owner, sockets) in &honest {
            assert_eq!(table.owned[owner].len(), *sockets);
        }
        assert!(
            table.count(Class::Stranger) >= 16,
            "a newcomer needs time for its handshake"
        );
    }
}
