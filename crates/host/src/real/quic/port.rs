//! A UDP port that many links share, without any of them waiting for another.
//!
//! `quinn` puts an endpoint's packets into an unbounded queue for each connection, and a peer
//! chooses both how many it sends and how long each takes us. So each link has an endpoint of its
//! own, and we share out the packets. All of a link's connection ids begin with its *route*. Its
//! packets wait in a bounded inbox, and what does not fit there is dropped, as by a router. The
//! socket itself is always read.

use bytes::Bytes;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use quinn::{
    AsyncTimer, AsyncUdpSocket, ConnectionId, ConnectionIdGenerator, Endpoint, EndpointConfig,
    Runtime, ServerConfig, TokioRuntime, UdpPoller,
    udp::{BATCH_SIZE, RecvMeta, Transmit},
};
use socket2::SockRef;
use std::{
    collections::{BTreeMap, VecDeque, btree_map::Entry},
    future::poll_fn,
    io::{self, IoSliceMut},
    net::{SocketAddr, UdpSocket},
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll},
    time::{Duration, Instant},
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
/// What fits an Ethernet frame. Our endpoints tell their peers so.
const PACKET_BYTES_MAX: u16 = 1472;
/// Every path carries this much, so a full packet is no shorter.
const FULL_PACKET_BYTES_MIN: usize = 1200;
/// The room in an inbox that has no endpoint yet. A caller's first flight is two packets.
const FIRST_PACKETS_MAX: usize = 4;

const ROUTE_BYTES: usize = 6;
/// A route, and two bytes that tell a link's ids apart.
const ID_BYTES: usize = ROUTE_BYTES + 2;

pub type Ticket = [u8; 16];
/// The start of a link's ticket. Nobody off the link's path can guess it.
type Route = [u8; ROUTE_BYTES];
type Routes = Arc<Mutex<BTreeMap<Route, Arc<Queue>>>>;
type Task = Pin<Box<dyn Future<Output = ()> + Send>>;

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
        let _inside = receiving_thread()?.enter();
        let socket = TokioRuntime.wrap_udp_socket(socket)?;
        let routes = Routes::default();
        let mut task = JoinSet::new();
        task.spawn(share_out(socket.clone(), routes.clone()));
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
            packets_max: FIRST_PACKETS_MAX,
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

async fn share_out(socket: Arc<dyn AsyncUdpSocket>, routes: Routes) {
    let mut space = vec![0; BATCH_SIZE * MESSAGE_BYTES_MAX];
    let mut buffers: Vec<IoSliceMut> = space
        .chunks_mut(MESSAGE_BYTES_MAX)
        .map(IoSliceMut::new)
        .collect();
    let mut messages = [RecvMeta::default(); BATCH_SIZE];
    loop {
        let count =
            match poll_fn(|context| socket.poll_recv(context, &mut buffers, &mut messages)).await {
                Ok(count) => count,
                // Anybody can cause this one, with a forged ICMP message.
                Err(error) if error.kind() == io::ErrorKind::ConnectionReset => continue,
                Err(error) => return tracing::warn!(%error, "cannot read a UDP socket"),
            };
        for (message, buffer) in messages.iter().zip(&buffers).take(count) {
            deliver(&routes, message, &buffer[..message.len]);
        }
    }
}

/// The packets of one message come from one address and are of one length, but may be for several
/// links.
fn deliver(routes: &Routes, message: &RecvMeta, mut bytes: &[u8]) {
    let stride = message.stride.max(1);
    if stride.min(bytes.len()) > PACKET_BYTES_MAX.into() {
        return;
    }
    while !bytes.is_empty() {
        let route = route_of(&bytes[..stride.min(bytes.len())]);
        let count = bytes
            .chunks(stride)
            .take_while(|packet| route_of(packet) == route)
            .count();
        let (run, rest) = bytes.split_at(bytes.len().min(count * stride));
        if let Some(queue) = route.and_then(|route| routes.lock().get(route).cloned()) {
            queue.push(message, run);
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

impl Queue {
    /// Drops the packets that there is no room for.
    fn push(&self, message: &RecvMeta, run: &[u8]) {
        let stride = message.stride.max(1);
        let mut waiting = self.waiting.lock();
        let room_bytes = (waiting.packets_max - waiting.packets.len()) * stride;
        // They leave the inbox in order, so they can share an allocation.
        let mut run = Bytes::copy_from_slice(&run[..run.len().min(room_bytes)]);
        while !run.is_empty() {
            let packet = run.split_to(stride.min(run.len()));
            waiting.packets.push_back((
                RecvMeta {
                    len: packet.len(),
                    stride: packet.len(),
                    ..*message
                },
                packet,
            ));
        }
        drop(waiting);
        self.reader.wake();
    }
}

#[derive(Debug)]
struct Waiting {
    packets: VecDeque<(RecvMeta, Bytes)>,
    packets_max: usize,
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
        self.queue.waiting.lock().packets.clear();
    }

    /// Starts the link's endpoint. The inbox then has room for all that an honest peer can have in
    /// flight.
    pub fn open(
        mut self,
        server: Option<ServerConfig>,
        window_bytes: usize,
        permits: Vec<OwnedSemaphorePermit>,
    ) -> io::Result<Endpoint> {
        self._permits = permits;
        self.queue.waiting.lock().packets_max = window_bytes / FULL_PACKET_BYTES_MIN;
        let route = self.route;
        let mut config = EndpointConfig::default();
        config
            .max_udp_payload_size(PACKET_BYTES_MAX)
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
        let count = waiting.packets.len().min(buffers.len());
        for (index, (meta, packet)) in waiting.packets.drain(..count).enumerate() {
            buffers[index][..packet.len()].copy_from_slice(&packet);
            messages[index] = meta;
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

/// Tokio, except that an endpoint and its connections all run in [`take_turns`].
#[derive(Debug)]
struct OneTask(mpsc::UnboundedSender<Task>);

impl Runtime for OneTask {
    fn new_timer(&self, at: Instant) -> Pin<Box<dyn AsyncTimer>> {
        TokioRuntime.new_timer(at)
    }

    fn spawn(&self, task: Task) {
        self.0.send(task).ok();
    }

    fn wrap_udp_socket(&self, socket: UdpSocket) -> io::Result<Arc<dyn AsyncUdpSocket>> {
        TokioRuntime.wrap_udp_socket(socket)
    }
}

/// In its turn the endpoint takes a few dozen packets from the inbox, and then the connection works
/// through all of them. So the queue between the two never grows, and other tasks get the thread
/// between turns.
async fn take_turns(mut spawned: mpsc::UnboundedReceiver<Task>) {
    let mut tasks = Vec::new();
    poll_fn(|context| {
        while let Poll::Ready(Some(task)) = spawned.poll_recv(context) {
            tasks.push(task);
        }
        tasks.retain_mut(|task| task.as_mut().poll(context).is_pending());
        if tasks.is_empty() {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    })
    .await;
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
        );
        let too_long = packet_for(2).repeat(15);
        deliver(
            &port.routes,
            &RecvMeta {
                stride: too_long.len(),
                ..RecvMeta::default()
            },
            &too_long,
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
