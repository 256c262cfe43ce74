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
//!
//! But a bidder that lost its only link would dial again, and displace the next. So when bidders with one
//! link each have filled all but the room for handshakes, a further one is refused once its key is known.

use super::{
    delivery::{self, Delivery},
    keep_alive,
    poller::{Poller, Watch},
    timekeeper::{Arrivals, Mark, Timekeeper},
    websocket::Framing,
};
use bulkhead_primitives::PublicKey;
use futures::task::AtomicWaker;
use parking_lot::{Mutex, RwLock};
use std::{
    cmp::Reverse,
    collections::BTreeMap,
    io::{self, IoSlice, Read},
    net::{Shutdown, TcpStream},
    os::fd::AsRawFd,
    pin::Pin,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    task::{Context, Poll, ready},
    time::{Duration, Instant},
};
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf, unix::AsyncFd};

/// However many descriptors there are. Each unfinished handshake also takes memory.
pub const STRANGERS_MAX: usize = 4096;
/// A sheet that finds the buffer full waits in the bidder's machine, where it may miss the close. The usual
/// buffer holds about 100 KB. This takes memory only while so much is unread.
const BIDDERS_UNREAD_BYTES: usize = 1 << 20;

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
    /// The sockets whose writes may not all have arrived. `None` while no task looks after any.
    undelivered: Mutex<Option<Vec<Weak<Socket>>>>,
    pub timekeeper: Timekeeper,
}

#[derive(Default)]
struct Table {
    next_serial: u64,
    /// Each owner's sockets by serial number, and so from the oldest.
    owned: BTreeMap<Owner, BTreeMap<u64, Weak<Socket>>>,
    counts: BTreeMap<Class, usize>,
    /// The last of each class is the next to lose a socket.
    ranking: BTreeMap<Rank, Owner>,
}

/// An owner's class, how many sockets it has, and its oldest. Among keys that have equally many, the
/// earliest goes, so that a newcomer has time to do its business.
type Rank = (Class, usize, Reverse<u64>);

/// What bidders leave for callers that are not recognised yet.
fn room_for_handshakes(sockets_max: usize) -> usize {
    STRANGERS_MAX.min(sockets_max.div_ceil(8))
}

impl Table {
    fn count(&self, class: Class) -> usize {
        self.counts.get(&class).copied().unwrap_or(0)
    }

    fn rank(&self, owner: &Owner) -> Option<Rank> {
        let sockets = self.owned.get(owner)?;
        Some((owner.0, sockets.len(), Reverse(*sockets.keys().next()?)))
    }

    fn change<T>(
        &mut self,
        owner: &Owner,
        change: impl FnOnce(&mut BTreeMap<u64, Weak<Socket>>) -> T,
    ) -> T {
        if let Some(rank) = self.rank(owner) {
            self.ranking.remove(&rank);
        }
        let count = self.counts.entry(owner.0).or_default();
        let sockets = self.owned.entry(owner.clone()).or_default();
        *count -= sockets.len();
        let outcome = change(sockets);
        *count += sockets.len();
        match self.rank(owner) {
            Some(rank) => drop(self.ranking.insert(rank, owner.clone())),
            None => drop(self.owned.remove(owner)),
        }
        outcome
    }

    fn insert(&mut self, owner: Owner, serial: u64, socket: Weak<Socket>) {
        self.change(&owner, |sockets| sockets.insert(serial, socket));
    }

    /// `None` if it has been displaced already.
    fn remove(&mut self, owner: &Owner, serial: u64) -> Option<Weak<Socket>> {
        self.change(owner, |sockets| sockets.remove(&serial))
    }

    /// The owner in the class that has the most sockets, how many, and the oldest's serial number.
    fn richest(&self, class: Class) -> Option<(Owner, usize, u64)> {
        let ranks = (class, 0, Reverse(0))..=(class, usize::MAX, Reverse(0));
        let (&(_, count, Reverse(oldest)), owner) = self.ranking.range(ranks).next_back()?;
        Some((owner.clone(), count, oldest))
    }

    fn has_spare_bidder_link(&self) -> bool {
        self.richest(Class::Bidder)
            .is_some_and(|(_, count, _)| count > 1)
    }

    /// Takes out the socket that has to go before another caller may come, if one has to.
    fn displace(&mut self, sockets_max: usize) -> Option<Weak<Socket>> {
        let strangers = self.count(Class::Stranger);
        let mut class = if strangers >= STRANGERS_MAX {
            Class::Stranger
        } else if self.counts.values().sum::<usize>() >= sockets_max {
            [Class::Node, Class::Bidder, Class::Stranger]
                .into_iter()
                .max_by_key(|class| self.count(*class))?
        } else {
            return None;
        };
        // With fewer strangers than that, operators' links have taken the room since the bidders came.
        if class == Class::Bidder
            && !self.has_spare_bidder_link()
            && strangers >= room_for_handshakes(sockets_max).div_ceil(2)
        {
            class = Class::Stranger;
        }
        let (owner, _, oldest) = self.richest(class)?;
        self.remove(&owner, oldest)
    }

    /// Takes out the socket that has to go now that this bidder's is recognised, if one has to: a spare
    /// one, or else the newcomer itself.
    fn limit_bidders(
        &mut self,
        newcomer: &Owner,
        serial: u64,
        sockets_max: usize,
    ) -> Option<Weak<Socket>> {
        let known = self.counts.values().sum::<usize>() - self.count(Class::Stranger);
        // An operator that floods must not keep bidders out. Its links are displaced in their turn.
        if known + room_for_handshakes(sockets_max) <= sockets_max
            || self.count(Class::Bidder) <= self.count(Class::Node).max(sockets_max / 3)
        {
            return None;
        }
        match self.richest(Class::Bidder)? {
            (owner, 2.., oldest) => self.remove(&owner, oldest),
            _ => self.remove(newcomer, serial),
        }
    }
}

impl Sockets {
    pub fn new(sockets_max: usize) -> Arc<Self> {
        Arc::new(Self {
            sockets_max,
            table: Mutex::default(),
            undelivered: Mutex::default(),
            timekeeper: Timekeeper::default(),
        })
    }

    /// Counts a new socket, and closes another if that is needed to make room.
    pub fn open(self: &Arc<Self>, stream: tokio::net::TcpStream, class: Class) -> Arc<Socket> {
        // If this fails, the socket is one that was closed at once.
        let stream = stream.into_std().and_then(|it| Stream::new(it, None)).ok();
        let mut table = self.table.lock();
        let displaced = table.displace(self.sockets_max);
        let serial = table.next_serial;
        table.next_serial += 1;
        let socket = Arc::new_cyclic(|this| Socket {
            this: this.clone(),
            is_undelivered: Mutex::new(false),
            sockets: self.clone(),
            serial,
            owner: Mutex::new((class, None)),
            stream: RwLock::new(stream),
            framing: OnceLock::new(),
            has_quic_beside: AtomicBool::new(false),
            arrivals: OnceLock::new(),
            must_look: AtomicBool::new(false),
            reader: AtomicWaker::new(),
            writer: AtomicWaker::new(),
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

    fn note_undelivered(self: &Arc<Self>, socket: Weak<Socket>) {
        let mut undelivered = self.undelivered.lock();
        if undelivered.is_none() {
            tokio::spawn(self.clone().end_stalled());
        }
        undelivered.get_or_insert_default().push(socket);
    }

    /// Ends each connection that [stalls](Delivery::Stalled) before all that was written has
    /// arrived. They share one timer, and while all are idle nothing wakes the process.
    async fn end_stalled(self: Arc<Self>) {
        loop {
            tokio::time::sleep(delivery::CHECK_INTERVAL).await;
            let sockets = self.undelivered.lock().replace(Vec::new());
            for socket in sockets.iter().flatten().filter_map(Weak::upgrade) {
                socket.check_delivery();
                tokio::task::consume_budget().await;
            }
            if self
                .undelivered
                .lock()
                .take_if(|it| it.is_empty())
                .is_some()
            {
                return;
            }
        }
    }
}

/// A connection whose descriptor can be taken away at once, whatever its user is waiting for.
pub struct Socket {
    this: Weak<Self>,
    /// Whether it is in [`Sockets::undelivered`].
    is_undelivered: Mutex<bool>,
    sockets: Arc<Sockets>,
    serial: u64,
    owner: Mutex<Owner>,
    /// `None` once it is closed.
    stream: RwLock<Option<Stream>>,
    /// Only if the caller speaks WebSocket.
    framing: OnceLock<Box<Mutex<Framing>>>,
    /// Whether its link has a QUIC connection too. Each read and write asks, and has this at hand.
    has_quic_beside: AtomicBool,
    /// Only for a bidder's.
    arrivals: OnceLock<Mutex<Arrivals>>,
    /// See [`Self::look_afresh`].
    must_look: AtomicBool,
    reader: AtomicWaker,
    writer: AtomicWaker,
}

struct Stream {
    /// If there is one, Tokio watches only for room to write. It is dropped before `fd`.
    watch: Option<Watch>,
    fd: AsyncFd<TcpStream>,
}

impl Stream {
    #[expect(
        deprecated,
        reason = "we own the descriptor, which is all that the unsafe successor asks"
    )]
    fn new(stream: TcpStream, poller: Option<&Poller>) -> io::Result<Self> {
        // Where a poller cannot be had, Tokio does as well, at a higher cost.
        let watch = poller.and_then(|it| it.watch(stream.as_raw_fd()).ok());
        let interest = match watch {
            Some(_) => Interest::WRITABLE,
            None => Interest::READABLE | Interest::WRITABLE,
        };
        let fd = AsyncFd::try_with_interest(stream, interest);
        match fd {
            Ok(fd) => Ok(Self { watch, fd }),
            Err(failure) => {
                drop(watch);
                Err(failure.into())
            }
        }
    }

    fn poll_read(&self, context: &mut Context, room: &mut [u8]) -> Poll<io::Result<usize>> {
        let room_bytes = room.len();
        if let Some(watch) = &self.watch {
            return watch.poll_read(context, room_bytes, || self.fd.get_ref().read(room));
        }
        loop {
            let mut readiness = ready!(self.fd.poll_read_ready(context))?;
            if let Ok(outcome) = readiness.try_io(|fd| fd.get_ref().read(room)) {
                // A short read has emptied the socket, which spares a second system call.
                if matches!(outcome, Ok(bytes) if 0 < bytes && bytes < room_bytes) {
                    readiness.clear_ready();
                }
                return Poll::Ready(outcome);
            }
        }
    }

    fn poll_write(&self, context: &mut Context, pieces: &[IoSlice]) -> Poll<io::Result<usize>> {
        // Unlike `writev`, these do not pass through the kernel's layer for files.
        let socket = socket2::SockRef::from(self.fd.get_ref());
        let send = |_: &_| match pieces {
            [piece] => socket.send(piece),
            _ => socket.send_vectored(pieces),
        };
        loop {
            if let Ok(outcome) = ready!(self.fd.poll_write_ready(context))?.try_io(send) {
                return Poll::Ready(outcome);
            }
        }
    }

    /// Registers no waker, which would take the place of the writer's.
    fn write_if_room(&self, bytes: &[u8]) -> Poll<io::Result<usize>> {
        match socket2::SockRef::from(self.fd.get_ref()).send(bytes) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Poll::Pending,
            outcome => Poll::Ready(outcome),
        }
    }
}

impl Socket {
    /// From now on it counts against the key that the caller has proved.
    pub fn recognise(&self, class: Class, key: &PublicKey) {
        let mut table = self.sockets.table.lock();
        let mut owner = self.owner.lock();
        let Some(socket) = table.remove(&owner, self.serial) else {
            return;
        };
        *owner = (class, Some(key.clone()));
        table.insert(owner.clone(), self.serial, socket);
        if class != Class::Bidder {
            return;
        }
        let surplus = table.limit_bidders(&owner, self.serial, self.sockets.sockets_max);
        // As in `Sockets::open`.
        drop((table, owner));
        if let Some(surplus) = surplus.and_then(|surplus| surplus.upgrade()) {
            tracing::debug!("closing a bidder's connection, since there is no room for more");
            surplus.close();
        }
        self.time_arrivals();
    }

    fn time_arrivals(&self) {
        let Some(stream) = &*self.stream.read() else {
            return;
        };
        let arrivals = Mutex::new(Arrivals::new(Instant::now()));
        if self.arrivals.set(arrivals).is_ok() {
            delivery::make_room(stream.fd.get_ref(), BIDDERS_UNREAD_BYTES).ok();
            (self.sockets.timekeeper).add(self.serial, stream.fd.as_raw_fd(), self.this.clone());
        }
    }

    /// Notes how much has come so far. The timekeeper knows of all that came before `looked_at`.
    pub fn mark_arrivals(&self, looked_at: Instant) {
        let (Some(arrivals), Some(stream)) = (self.arrivals.get(), &*self.stream.read()) else {
            return;
        };
        // In this order a read or a pause between the steps can only make bytes later than they were.
        let read_bytes = arrivals.lock().read().bytes;
        let Ok(unread_bytes) = rustix::io::ioctl_fionread(stream.fd.get_ref()) else {
            return;
        };
        let silence = if looked_at.elapsed() > delivery::SILENCE_ERROR_MAX {
            delivery::silence(stream.fd.get_ref())
        } else {
            Duration::ZERO
        };
        let now = Instant::now();
        arrivals.lock().add(Mark {
            bytes: read_bytes + unread_bytes,
            time: now.checked_sub(silence).unwrap_or(now),
        });
    }

    /// See [`Reader::look_afresh`](crate::backend::Reader::look_afresh).
    pub fn look_afresh(&self) {
        self.must_look.store(true, SeqCst);
    }

    /// Whether the connection is over, with nothing left to read.
    pub fn has_ended(&self) -> bool {
        let Some(stream) = &*self.stream.read() else {
            return true;
        };
        match stream.fd.get_ref().peek(&mut [0]) {
            Ok(bytes) => bytes == 0,
            Err(error) => error.kind() != io::ErrorKind::WouldBlock,
        }
    }

    /// See [`Reader::watch_with`](crate::backend::Reader::watch_with). A failure closes the socket.
    pub fn watch_with(&self, poller: Option<&Poller>) {
        let mut stream = self.stream.write();
        if let Some(Stream { watch, fd }) = stream.take() {
            drop(watch);
            *stream = Stream::new(fd.into_inner(), poller).ok();
        }
        drop(stream);
        // Tokio has forgotten it. The reader is the caller.
        self.writer.wake();
    }

    pub fn note_quic_beside(&self) {
        self.has_quic_beside.store(true, SeqCst);
    }

    pub fn has_quic_beside(&self) -> bool {
        self.has_quic_beside.load(SeqCst)
    }

    /// From now on, what is read and written is the payload of WebSocket's frames.
    pub fn speak_websocket(&self) {
        let framing = Framing::new(Instant::now());
        self.framing.get_or_init(|| Box::new(Mutex::new(framing)));
    }

    /// The next byte, which stays unread. The socket must not be in a [`Poller`].
    pub fn poll_peek(&self, context: &mut Context) -> Poll<io::Result<u8>> {
        let mut byte = [0];
        let peeked = self.poll(&self.reader, context, |it, context| {
            loop {
                let mut readiness = ready!(it.fd.poll_read_ready(context))?;
                if let Ok(outcome) = readiness.try_io(|fd| fd.get_ref().peek(&mut byte)) {
                    return Poll::Ready(outcome);
                }
            }
        });
        Poll::Ready(match ready!(peeked)? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            _ => Ok(byte[0]),
        })
    }

    pub fn poll_read(&self, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let room = buffer.initialize_unfilled();
        let read = self.poll(&self.reader, context, |it, context| {
            let Some(framing) = self.framing.get() else {
                return self.poll_piece(it, context, room);
            };
            let read = |room: &mut [u8]| self.poll_piece(it, context, room);
            let write = |bytes: &[u8]| it.write_if_room(bytes);
            framing.lock().poll_read(Instant::now(), room, read, write)
        });
        read.map_ok(|bytes| buffer.advance(bytes))
    }

    /// Reads no further than the next mark, so that all of the piece has one time.
    fn poll_piece(
        &self,
        stream: &Stream,
        context: &mut Context,
        room: &mut [u8],
    ) -> Poll<io::Result<usize>> {
        let arrivals = self.arrivals.get();
        let bytes_max = arrivals.map_or(usize::MAX, |it| it.lock().until_next_mark());
        let room_bytes = room.len().min(bytes_max);
        let room = &mut room[..room_bytes];
        let looked = (self.must_look.load(SeqCst)).then(|| stream.fd.get_ref().read(room));
        let bytes = match looked {
            Some(Err(error)) if error.kind() == io::ErrorKind::WouldBlock => {
                self.must_look.store(false, SeqCst);
                ready!(stream.poll_read(context, room))?
            }
            Some(outcome) => outcome?,
            None => ready!(stream.poll_read(context, room))?,
        };
        if let Some(arrivals) = arrivals {
            arrivals.lock().note_read(bytes, Instant::now());
        }
        Poll::Ready(Ok(bytes))
    }

    pub fn poll_write(&self, context: &mut Context, pieces: &[IoSlice]) -> Poll<io::Result<usize>> {
        let written = self.poll(&self.writer, context, |it, context| {
            let Some(framing) = self.framing.get() else {
                return it.poll_write(context, pieces);
            };
            let write = |bytes: &[u8]| it.poll_write(context, &[IoSlice::new(bytes)]);
            framing.lock().poll_write(pieces, write)
        });
        // This follows the write, so a check that has just ended has missed none of its bytes.
        let mut is_undelivered = self.is_undelivered.lock();
        if !std::mem::replace(&mut *is_undelivered, true) {
            self.sockets.note_undelivered(self.this.clone());
        }
        written
    }

    fn poll(
        &self,
        user: &AtomicWaker,
        context: &mut Context,
        call: impl FnOnce(&Stream, &mut Context) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let guard = self.stream.read();
        let Some(stream) = guard.as_ref() else {
            return Poll::Ready(Err(io::ErrorKind::ConnectionAborted.into()));
        };
        let outcome = call(stream, context);
        if outcome.is_pending() {
            // Under the lock, so that `close` cannot come between the call and this.
            user.register(context.waker());
        }
        outcome
    }

    fn check_delivery(&self) {
        let mut is_undelivered = self.is_undelivered.lock();
        let delivery = self.with_stream(Delivery::of);
        match delivery {
            Some(Delivery::UnderWay) => self.sockets.note_undelivered(self.this.clone()),
            Some(Delivery::Complete) | None => *is_undelivered = false,
            Some(Delivery::Stalled) => self.abort(),
        }
    }

    /// See [`Sender::is_acknowledged`](crate::Sender::is_acknowledged).
    pub fn is_acknowledged(&self) -> bool {
        self.with_stream(delivery::is_acknowledged) == Some(true)
    }

    /// See [`Sender::send_keep_alive`](crate::Sender::send_keep_alive).
    pub fn send_keep_alive(self: Arc<Self>) -> bool {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else {
            return false;
        };
        if !(self.stream.read().as_ref()).is_some_and(|it| keep_alive::hurry(it.fd.get_ref())) {
            return false;
        }
        runtime.spawn(async move {
            tokio::time::sleep(keep_alive::HURRY_TIME).await;
            if let Some(stream) = &*self.stream.read() {
                keep_alive::set_usual(stream.fd.get_ref().into()).ok();
            }
        });
        true
    }

    /// Whether the peer's machine has answered nothing for so long, although ours has tried again.
    pub fn is_cut_for(&self, span: Duration) -> bool {
        self.with_stream(|it| delivery::is_cut_for(it, span)) == Some(true)
    }

    /// `None` once it is closed.
    pub fn with_stream<T>(&self, call: impl FnOnce(&TcpStream) -> T) -> Option<T> {
        Some(call(self.stream.read().as_ref()?.fd.get_ref()))
    }

    /// All that has been read came at least so long ago.
    pub fn least_age(&self) -> Duration {
        let silence = self.with_stream(delivery::silence);
        let timed = (self.arrivals.get()).map(|it| it.lock().read().time.elapsed());
        silence.max(timed).unwrap_or_default()
    }

    /// `None` once it is closed, and where the kernel does not say.
    pub fn segments(&self) -> Option<delivery::Segments> {
        self.with_stream(delivery::Segments::of)?
    }

    /// Closes the connection, and has the kernel forget what it has not delivered.
    fn abort(&self) {
        if let Some(stream) = &*self.stream.read() {
            let socket = socket2::SockRef::from(stream.fd.get_ref());
            socket.set_linger(Some(Duration::ZERO)).ok();
        }
        self.close();
    }

    pub fn close(&self) {
        self.end_writing();
        self.stream.write().take();
        self.reader.wake();
        self.writer.wake();
    }

    /// Tells the peer that nothing more will be written.
    pub fn end_writing(&self) {
        if let Some(stream) = &*self.stream.read() {
            if let Some(framing) = self.framing.get() {
                framing.lock().close(|bytes| stream.write_if_room(bytes));
            }
            stream.fd.get_ref().shutdown(Shutdown::Write).ok();
        }
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.sockets
            .table
            .lock()
            .remove(self.owner.get_mut(), self.serial);
        if self.arrivals.get().is_some() {
            self.sockets.timekeeper.remove(self.serial);
        }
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
    fn a_bidder_gives_up_a_spare_link_for_a_newcomer_but_not_its_only_one() {
        const SOCKETS_MAX: usize = 80;
        let stranger = (Class::Stranger, None);
        let mut table = Table::default();
        for (serial, number) in (0..).zip([0, 0].into_iter().chain(1..200)) {
            table.displace(SOCKETS_MAX);
            table.insert(stranger.clone(), 2 * serial, Weak::new());
            let bidder = owner(Class::Bidder, number);
            table.displace(SOCKETS_MAX);
            table.insert(bidder.clone(), 2 * serial + 1, Weak::new());
            table.limit_bidders(&bidder, 2 * serial + 1, SOCKETS_MAX);
        }
        for number in 0..200 {
            let links = table.owned.get(&owner(Class::Bidder, number));
            assert_eq!(links.map_or(0, BTreeMap::len), usize::from(number < 70));
        }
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
