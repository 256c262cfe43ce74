//! A UDP port that many links share, without any of them waiting for another.
//!
//! `quinn` puts an endpoint's packets into an unbounded queue for each connection, and a peer
//! chooses both how many it sends and how long each takes us. So each link has an endpoint of its
//! own, and we share out the packets. All of a link's connection ids begin with its *route*. Its
//! packets wait in a bounded inbox, and what does not fit there is dropped, as by a router. The
//! socket itself is always read.

use super::one_task::{OneTask, take_turns};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use quinn::{
    AsyncUdpSocket, ConnectionId, ConnectionIdGenerator, Endpoint, EndpointConfig, Runtime,
    ServerConfig, TokioRuntime, UdpPoller,
    udp::{BATCH_SIZE, RecvMeta, Transmit},
};
use socket2::SockRef;
use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    future::poll_fn,
    io::{self, IoSliceMut, Read},
    net::{SocketAddr, UdpSocket},
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    runtime,
    sync::{OwnedSemaphorePermit, mpsc},
    task::JoinSet,
};

/// Six peers send a layer at once. The kernel gives no more than `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 16 << 20;
/// The kernel hands over a run of packets as one message, of up to this length.
const MESSAGE_BYTES_MAX: usize = 64 << 10;
/// What fits an Ethernet frame.
pub const PACKET_BYTES: u16 = 1472;
/// For a path with jumbo frames. `quinn` sends ten packets as one message, which must fit 64 KiB.
pub const JUMBO_PACKET_BYTES: u16 = 6400;
/// Every path carries this much, so a full packet is no shorter.
const FULL_PACKET_BYTES_MIN: usize = 1200;
/// The room in an inbox that has no endpoint yet. A caller's first flight is two packets.
const FIRST_PACKETS_MAX: usize = 4;
/// An inbox keeps so much memory while it is empty.
const KEPT_BYTES: usize = 64 << 10;

/// In a run of full packets, the socket is left alone for so long between reads. Each packet would
/// otherwise wake two threads, which costs several times what the packet does.
const GATHERING_MAX: Duration = Duration::from_micros(500);
/// At 10 Gbit/s, with the kernel's overhead, so much of a socket's buffer fills in a microsecond.
const BUFFER_BYTES_A_MICROSECOND: usize = 2_500;

const ROUTE_BYTES: usize = 6;
/// A route, and two bytes that tell a link's ids apart.
const ID_BYTES: usize = ROUTE_BYTES + 2;

pub type Ticket = [u8; 16];
/// The start of a link's ticket. Nobody off the link's path can guess it.
type Route = [u8; ROUTE_BYTES];
type Routes = Arc<Mutex<BTreeMap<Route, Arc<Queue>>>>;

#[derive(Debug)]
pub struct Port {
    socket: Arc<dyn AsyncUdpSocket>,
    routes: Routes,
    _task: JoinSet<()>,
}

impl Port {
    pub fn bind(address: SocketAddr) -> io::Result<Arc<Self>> {
        let socket = UdpSocket::bind(address)?;
        SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
        SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
        let full_after_us = SockRef::from(&socket).recv_buffer_size()? / BUFFER_BYTES_A_MICROSECOND;
        let gathering = GATHERING_MAX.min(Duration::from_micros(full_after_us as u64));
        let _inside = receiving_thread()?.enter();
        let socket = TokioRuntime.wrap_udp_socket(socket)?;
        let routes = Routes::default();
        let mut task = JoinSet::new();
        task.spawn(share_out(socket.clone(), routes.clone(), gathering));
        Ok(Arc::new(Self {
            socket,
            routes,
            _task: task,
        }))
    }

    /// Takes in the packets of the link that has this ticket. Fails if another link has its route.
    pub fn inbox(self: &Arc<Self>, ticket: Ticket) -> io::Result<Inbox> {
        let route = std::array::from_fn(|index| ticket[index]);
        let mut routes = self.routes.lock();
        let Entry::Vacant(entry) = routes.entry(route) else {
            return Err(io::ErrorKind::AddrInUse.into());
        };
        let waiting = Waiting {
            packets: VecDeque::new(),
            bytes: VecDeque::new(),
            packets_max: FIRST_PACKETS_MAX,
            packet_bytes_max: PACKET_BYTES.into(),
        };
        let queue = entry.insert(Arc::new(Queue {
            waiting: Mutex::new(waiting),
            reader: AtomicWaker::new(),
        }));
        Ok(Inbox {
            port: self.clone(),
            route,
            queue: queue.clone(),
            _permits: Vec::new(),
        })
    }
}

/// A thread that only takes packets out of the sockets, and puts them into inboxes. Linux's usual
/// buffer holds 3 ms of a layer, which is less than a light thread may be busy for.
fn receiving_thread() -> io::Result<&'static runtime::Runtime> {
    static THREAD: OnceLock<io::Result<runtime::Runtime>> = OnceLock::new();
    let start = || {
        runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("udp")
            .enable_all()
            .build()
    };
    THREAD
        .get_or_init(start)
        .as_ref()
        .map_err(|error| io::Error::from(error.kind()))
}

async fn share_out(socket: Arc<dyn AsyncUdpSocket>, routes: Routes, gathering: Duration) {
    let mut space = vec![0; BATCH_SIZE * MESSAGE_BYTES_MAX];
    let mut buffers: Vec<IoSliceMut> = space
        .chunks_mut(MESSAGE_BYTES_MAX)
        .map(IoSliceMut::new)
        .collect();
    let mut messages = [RecvMeta::default(); BATCH_SIZE];
    let mut filled = Vec::new();
    loop {
        let count =
            match poll_fn(|context| socket.poll_recv(context, &mut buffers, &mut messages)).await {
                Ok(count) => count,
                // Anybody can cause this one, with a forged ICMP message.
                Err(error) if error.kind() == io::ErrorKind::ConnectionReset => continue,
                Err(error) => return tracing::warn!(%error, "cannot read a UDP socket"),
            };
        for (message, buffer) in messages.iter().zip(&buffers).take(count) {
            deliver(&routes, message, &buffer[..message.len], &mut filled);
        }
        // Only now, so that each link takes its share of the batch in one turn.
        for queue in filled.drain(..) {
            queue.reader.wake();
        }
        let is_in_a_run = messages[..count]
            .last()
            .is_some_and(|last| last.len >= FULL_PACKET_BYTES_MIN);
        if is_in_a_run && count < BATCH_SIZE {
            // Tokio's timers are too coarse. The thread's other sockets gather meanwhile, and are
            // read next.
            std::thread::sleep(gathering);
            tokio::task::yield_now().await;
        }
    }
}

/// The packets of one message come from one address and are of one length, but may be for several
/// links. The inboxes that were empty are added to `filled`.
fn deliver(routes: &Routes, message: &RecvMeta, mut bytes: &[u8], filled: &mut Vec<Arc<Queue>>) {
    let stride = message.stride.max(1);
    while !bytes.is_empty() {
        let route = route_of(&bytes[..stride.min(bytes.len())]);
        let count = bytes
            .chunks(stride)
            .take_while(|packet| route_of(packet) == route)
            .count();
        let (run, rest) = bytes.split_at(bytes.len().min(count * stride));
        if let Some(route) = route
            && let Some(queue) = routes.lock().get(route)
        {
            let mut waiting = queue.waiting.lock();
            if waiting.packets.is_empty() {
                filled.push(queue.clone());
            }
            waiting.push(message, run);
        }
        bytes = rest;
    }
}

/// The start of a packet's destination id (RFC 8999, section 5).
fn route_of(packet: &[u8]) -> Option<&Route> {
    let has_long_header = packet.first()? & 0x80 != 0;
    // A long header has the version and the id's length before the id.
    let start = if has_long_header { 6 } else { 1 };
    packet.get(start..)?.first_chunk()
}

#[derive(Debug)]
struct Queue {
    waiting: Mutex<Waiting>,
    reader: AtomicWaker,
}

#[derive(Debug)]
struct Waiting {
    packets: VecDeque<RecvMeta>,
    /// Of all those packets, end to end.
    bytes: VecDeque<u8>,
    packets_max: usize,
    packet_bytes_max: usize,
}

impl Waiting {
    /// Drops the packets that there is no room for.
    fn push(&mut self, message: &RecvMeta, run: &[u8]) {
        let stride = message.stride.clamp(1, run.len());
        if stride > self.packet_bytes_max {
            return;
        }
        let bytes_max = self.packets_max * usize::from(PACKET_BYTES);
        let free_places = self.packets_max - self.packets.len();
        let fitting = free_places.min((bytes_max - self.bytes.len()) / stride);
        let run = &run[..run.len().min(fitting * stride)];
        let needed_bytes = self.bytes.len() + run.len();
        if needed_bytes > self.bytes.capacity() {
            // Plain doubling could take twice what the link is allowed.
            self.bytes
                .reserve_exact(bytes_max.min(2 * needed_bytes) - self.bytes.len());
        }
        self.bytes.extend(run);
        self.packets
            .extend(run.chunks(stride).map(|packet| RecvMeta {
                len: packet.len(),
                stride: packet.len(),
                ..*message
            }));
    }

    fn pop(&mut self, buffer: &mut [u8]) -> Option<RecvMeta> {
        let packet = self.packets.pop_front()?;
        self.bytes
            .read_exact(&mut buffer[..packet.len])
            .expect("each packet has its bytes");
        if self.packets.is_empty() {
            self.bytes.shrink_to(KEPT_BYTES);
        }
        Some(packet)
    }
}

/// One link's share of a port. To the link's endpoint it is a socket.
#[derive(Debug)]
pub struct Inbox {
    port: Arc<Port>,
    route: Route,
    queue: Arc<Queue>,
    /// The link's places in the process's [`Room`](super::Room). They are free once its last
    /// connection's memory is.
    _permits: Vec<OwnedSemaphorePermit>,
}

impl Inbox {
    pub async fn until_called(&self) {
        poll_fn(|context| self.poll_waiting(context)).await;
    }

    pub fn clear(&self) {
        let mut waiting = self.queue.waiting.lock();
        waiting.packets.clear();
        waiting.bytes.clear();
    }

    /// Starts the link's endpoint. The inbox then has room for all that an honest peer can have in
    /// flight. The endpoint tells its peer of `packet_bytes_max`.
    pub fn open(
        mut self,
        server: Option<ServerConfig>,
        window_bytes: usize,
        packet_bytes_max: u16,
        permits: Vec<OwnedSemaphorePermit>,
    ) -> io::Result<Endpoint> {
        self._permits = permits;
        let mut waiting = self.queue.waiting.lock();
        waiting.packets_max = window_bytes / FULL_PACKET_BYTES_MIN;
        waiting.packet_bytes_max = packet_bytes_max.into();
        drop(waiting);
        let route = self.route;
        let mut config = EndpointConfig::default();
        config
            .max_udp_payload_size(packet_bytes_max)
            .map_err(io::Error::other)?;
        config.cid_generator(move || Box::new(Ids(route)));

        let (spawner, spawned) = mpsc::unbounded_channel();
        let runtime = Arc::new(OneTask(spawner));
        let endpoint = Endpoint::new_with_abstract_socket(config, server, Arc::new(self), runtime)?;
        // Tokio would otherwise end a connection's turn after 128 packets, with its queue not
        // empty.
        tokio::spawn(tokio::task::unconstrained(take_turns(spawned)));
        Ok(endpoint)
    }

    fn poll_waiting(&self, context: &mut Context) -> Poll<()> {
        self.queue.reader.register(context.waker());
        if self.queue.waiting.lock().packets.is_empty() {
            Poll::Pending
        } else {
            Poll::Ready(())
        }
    }
}

impl Drop for Inbox {
    fn drop(&mut self) {
        self.port.routes.lock().remove(&self.route);
    }
}

impl AsyncUdpSocket for Inbox {
    /// Gives one packet for each buffer. `quinn` makes one allocation of each, and a byte that
    /// waits to be read keeps the whole of its allocation.
    fn poll_recv(
        &self,
        context: &mut Context,
        buffers: &mut [IoSliceMut],
        messages: &mut [RecvMeta],
    ) -> Poll<io::Result<usize>> {
        std::task::ready!(self.poll_waiting(context));
        let mut waiting = self.queue.waiting.lock();
        let mut count = 0;
        while let Some(buffer) = buffers.get_mut(count)
            && let Some(packet) = waiting.pop(buffer)
        {
            messages[count] = packet;
            count += 1;
        }
        Poll::Ready(Ok(count))
    }

    fn create_io_poller(self: Arc<Self>) -> Pin<Box<dyn UdpPoller>> {
        self.port.socket.clone().create_io_poller()
    }

    fn try_send(&self, transmit: &Transmit) -> io::Result<()> {
        self.port.socket.try_send(transmit)
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.port.socket.local_addr()
    }

    fn max_transmit_segments(&self) -> usize {
        self.port.socket.max_transmit_segments()
    }

    fn may_fragment(&self) -> bool {
        self.port.socket.may_fragment()
    }
}

/// The ids by which a peer addresses one link's endpoint.
struct Ids(Route);

impl ConnectionIdGenerator for Ids {
    fn generate_cid(&mut self) -> ConnectionId {
        let mut id: [u8; ID_BYTES] = rand::random();
        id[..ROUTE_BYTES].copy_from_slice(&self.0);
        ConnectionId::new(&id)
    }

    fn cid_len(&self) -> usize {
        ID_BYTES
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn packet_for(route: u8) -> [u8; 100] {
        let mut packet = [route; 100];
        packet[0] = 0x40;
        packet
    }

    #[test]
    fn jumbo_packets_take_no_more_memory_than_a_full_inbox_of_ordinary_ones() {
        let stride = usize::from(JUMBO_PACKET_BYTES);
        let mut waiting = Waiting {
            packets: VecDeque::new(),
            bytes: VecDeque::new(),
            packets_max: 10,
            packet_bytes_max: stride,
        };
        let message = RecvMeta {
            stride,
            ..RecvMeta::default()
        };
        for _ in 0..3 {
            waiting.push(&message, &vec![0; 10 * stride]);
        }
        assert_eq!(waiting.bytes.len(), 2 * stride);
    }

    #[test]
    fn a_flood_fills_only_its_own_inbox_whatever_shares_a_message_with_it() {
        let port = Port::bind("127.0.0.2:0".parse().unwrap()).unwrap();
        let flooded = port.inbox([1; 16]).unwrap();
        let quiet = port.inbox([2; 16]).unwrap();
        assert!(port.inbox([2; 16]).is_err());

        let mut bytes = packet_for(1).repeat(50);
        bytes.extend([packet_for(3), packet_for(2), packet_for(1)].concat());
        bytes.push(0x80);
        deliver(
            &port.routes,
            &RecvMeta {
                stride: 100,
                ..RecvMeta::default()
            },
            &bytes,
            &mut Vec::new(),
        );
        let too_long = packet_for(2).repeat(15);
        deliver(
            &port.routes,
            &RecvMeta {
                stride: too_long.len(),
                ..RecvMeta::default()
            },
            &too_long,
            &mut Vec::new(),
        );
        assert_eq!(
            flooded.queue.waiting.lock().packets.len(),
            FIRST_PACKETS_MAX
        );
        assert_eq!(quiet.queue.waiting.lock().packets.len(), 1);

        drop((flooded, quiet));
        assert!(port.routes.lock().is_empty());
    }
}
