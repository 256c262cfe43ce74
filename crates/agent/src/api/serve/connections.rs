//! Keeping only so many connections of programs and colleagues, so that descriptors are left for the
//! disk.
//!
//! As on the page's port, a new connection displaces the oldest. If it were turned away instead, a
//! program that leaks streams would keep every later bid out. A connection to the TLS port is a
//! stranger's until it has shown a token, and a stranger displaces only strangers. Those lose
//! theirs from the address that has the most, so one machine cannot keep the others out. An address
//! that has shown a token keeps a few, so no number of machines keeps a colleague from coming back.

use crate::driver::arrivals::next_serial;
use bulkhead_host::open_file_limit;
use parking_lot::Mutex;
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    io,
    net::IpAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const STRANGERS_MAX: usize = 512;
const FAMILIAR_ADDRESSES_MAX: usize = 256;
/// As many as a browser opens at once.
const KEPT_FOR_A_FAMILIAR_ADDRESS: usize = 6;

pub trait Stream: AsyncRead + AsyncWrite + Send + 'static {}

impl<T: AsyncRead + AsyncWrite + Send + 'static> Stream for T {}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Peer {
    Known,
    /// With its address, unless it has hung up already.
    Stranger(Option<IpAddr>),
}

#[derive(Clone)]
pub struct Connections(Arc<Mutex<Groups>>);

struct Groups {
    known: Group,
    strangers: Group,
}

struct Group {
    /// By serial number, and so from the oldest.
    open: BTreeMap<u64, Open>,
    /// The peers that have shown a token, with the latest last.
    familiar: VecDeque<Peer>,
    /// Asked each time, since the limit on open files can be lowered while the agent runs.
    count_max: fn() -> usize,
    next_displaced: fn(&Self) -> Option<u64>,
}

struct Open {
    stream: Pin<Box<dyn Stream>>,
    peer: Peer,
    /// Of the one task that serves it.
    waker: Waker,
}

/// It fails at everything once it has been displaced.
pub struct Connection(Handle);

/// Names a connection, and does not keep it open.
#[derive(Clone)]
pub struct Handle {
    connections: Connections,
    serial: u64,
}

impl Group {
    /// The descriptors of those that it displaces are free when this returns.
    fn insert(&mut self, serial: u64, open: Open) {
        while self.open.len() >= (self.count_max)()
            && let Some(displaced) = (self.next_displaced)(self)
            && let Some(displaced) = self.open.remove(&displaced)
        {
            displaced.waker.wake();
        }
        self.open.insert(serial, open);
    }

    fn oldest(&self) -> Option<u64> {
        self.open.keys().next().copied()
    }

    fn oldest_of_busiest_peer(&self) -> Option<u64> {
        let mut counts = BTreeMap::<Peer, usize>::new();
        for open in self.open.values() {
            *counts.entry(open.peer).or_default() += 1;
        }
        for peer in &self.familiar {
            if let Some(count) = counts.get_mut(peer) {
                *count = count.saturating_sub(KEPT_FOR_A_FAMILIAR_ADDRESS);
            }
        }
        let open = self.open.iter();
        let (serial, _) = open.min_by_key(|(_, open)| Reverse(counts[&open.peer]))?;
        Some(*serial)
    }
}

impl Default for Connections {
    /// The page's port has an eighth of the descriptors, and each known connection may also have a
    /// file of the archive open.
    fn default() -> Self {
        Self::new(
            || open_file_limit() / 4,
            || STRANGERS_MAX.min(open_file_limit() / 16),
        )
    }
}

impl Connections {
    pub fn new(known_max: fn() -> usize, strangers_max: fn() -> usize) -> Self {
        let group = |count_max, next_displaced: fn(&Group) -> Option<u64>| Group {
            open: BTreeMap::new(),
            familiar: VecDeque::new(),
            count_max,
            next_displaced,
        };
        Self(Arc::new(Mutex::new(Groups {
            known: group(known_max, Group::oldest),
            strangers: group(strangers_max, Group::oldest_of_busiest_peer),
        })))
    }

    pub fn add(&self, stream: impl Stream, peer: Peer) -> Connection {
        let serial = next_serial();
        let open = Open {
            stream: Box::pin(stream),
            peer,
            waker: Waker::noop().clone(),
        };
        let mut groups = self.0.lock();
        match peer {
            Peer::Known => groups.known.insert(serial, open),
            Peer::Stranger(_) => groups.strangers.insert(serial, open),
        }
        Connection(Handle {
            connections: self.clone(),
            serial,
        })
    }
}

impl Handle {
    /// From now on no stranger displaces it.
    pub fn mark_known(&self) {
        let mut groups = self.connections.0.lock();
        if let Some(open) = groups.strangers.open.remove(&self.serial) {
            let familiar = &mut groups.strangers.familiar;
            familiar.retain(|it| *it != open.peer);
            familiar.push_back(open.peer);
            if familiar.len() > FAMILIAR_ADDRESSES_MAX {
                familiar.pop_front();
            }
            groups.known.insert(self.serial, open);
        }
    }
}

impl Connection {
    pub fn handle(&self) -> Handle {
        self.0.clone()
    }

    fn poll<T>(
        &self,
        context: &mut Context,
        action: impl FnOnce(Pin<&mut dyn Stream>, &mut Context) -> Poll<io::Result<T>>,
    ) -> Poll<io::Result<T>> {
        let serial = &self.0.serial;
        let Groups { known, strangers } = &mut *self.0.connections.0.lock();
        let open = known.open.get_mut(serial);
        let Some(open) = open.or_else(|| strangers.open.get_mut(serial)) else {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        };
        open.waker.clone_from(context.waker());
        action(open.stream.as_mut(), context)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        let mut groups = self.0.connections.0.lock();
        groups.known.open.remove(&self.0.serial);
        groups.strangers.open.remove(&self.0.serial);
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
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::UnixStream,
    };

    fn connect(connections: &Connections, peer: Peer) -> (Connection, UnixStream) {
        let (ours, theirs) = UnixStream::pair().unwrap();
        (connections.add(ours, peer), theirs)
    }

    async fn is_open(connection: &mut Connection) -> bool {
        connection.write_u8(0).await.is_ok()
    }

    #[tokio::test]
    async fn no_number_of_addresses_keeps_a_colleague_from_coming_back() {
        let connections = Connections::new(|| 2, || 4);
        let from = |last| connect(&connections, Peer::Stranger(Some([192, 0, 2, last].into())));
        from(0).0.handle().mark_known();
        let mut colleague = from(0);
        let _strangers = Vec::from_iter((1..9).map(from));
        assert!(is_open(&mut colleague.0).await);
    }

    #[tokio::test]
    #[should_panic(expected = "strangers have ended a colleague's handshake")]
    async fn no_number_of_addresses_keeps_out_a_colleague_at_a_new_one() {
        let connections = Connections::new(|| 2, || 4);
        let from = |last| connect(&connections, Peer::Stranger(Some([192, 0, 2, last].into())));
        let mut all = Vec::from_iter((0..9).map(from));
        assert!(
            is_open(&mut all[0].0).await,
            "strangers have ended a colleague's handshake"
        );
    }

    /// Finding 279.
    #[tokio::test]
    async fn only_the_oldest_is_closed_and_its_task_ends() {
        let connections = Connections::new(|| 2, || 1);
        let (mut oldest, mut its_program) = connect(&connections, Peer::Known);
        // One that has ended takes no room.
        drop(connect(&connections, Peer::Known));
        let mut second = connect(&connections, Peer::Known);
        assert!(is_open(&mut oldest).await);
        its_program.read_u8().await.unwrap();
        let serving = tokio::spawn(async move { oldest.read_u8().await });
        tokio::task::yield_now().await;

        let mut newest = connect(&connections, Peer::Known);
        assert!(its_program.read_u8().await.is_err());
        assert!(serving.await.unwrap().is_err());
        assert!(is_open(&mut second.0).await && is_open(&mut newest.0).await);
    }

    #[tokio::test]
    async fn strangers_displace_only_strangers_and_colleagues_count_with_programs() {
        let connections = Connections::new(|| 2, || 2);
        let mut program = connect(&connections, Peer::Known);
        let mut colleague = connect(&connections, Peer::Stranger(None));
        colleague.0.handle().mark_known();
        let mut strangers = [(); 5].map(|()| connect(&connections, Peer::Stranger(None)));
        for (index, (stranger, _)) in strangers.iter_mut().enumerate() {
            assert_eq!(is_open(stranger).await, index >= 3);
        }
        assert!(is_open(&mut program.0).await && is_open(&mut colleague.0).await);

        strangers[4].0.handle().mark_known();
        assert!(!is_open(&mut program.0).await);
        assert!(is_open(&mut colleague.0).await);
    }
}
