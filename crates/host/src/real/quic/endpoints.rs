//! UDP sockets, and the handshakes by which a link gets its QUIC connection.

use super::{Accepted, Profile, backlog::BoundedRuntime};
use crate::{LinkKind, real::tls};
use bulkhead_primitives::PublicKey;
use parking_lot::Mutex;
use quinn::{
    ClientConfig, Connection, ConnectionError, ConnectionId, Endpoint, EndpointConfig, Incoming,
    ServerConfig,
    crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig},
};
use rustls::pki_types::CertificateDer;
use socket2::SockRef;
use std::{
    collections::BTreeMap,
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr, UdpSocket},
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::{
    runtime,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    task::JoinSet,
};

/// Six peers send a layer at once. The kernel gives no more than `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 16 << 20;
/// First packets that wait to have their tickets looked at.
const CALLS_MAX: usize = 1024;

pub type Ticket = [u8; 16];

pub fn ticket(session: &rustls::Connection) -> io::Result<Ticket> {
    session.export_keying_material([0; 16], b"EXPORTER-bulkhead-quic-ticket", None).map_err(io::Error::other)
}

fn bind(address: SocketAddr, server: Option<ServerConfig>) -> io::Result<Endpoint> {
    let socket = UdpSocket::bind(address)?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    let _inside = receiving_thread()?.enter();
    Endpoint::new(EndpointConfig::default(), server, socket, Arc::new(BoundedRuntime::default()))
}

/// A thread that only takes packets out of the sockets, and hands them to their connections' tasks. Linux's usual
/// buffer holds 3 ms of a layer, which is less than a light thread may be busy for.
fn receiving_thread() -> io::Result<&'static runtime::Runtime> {
    static THREAD: OnceLock<io::Result<runtime::Runtime>> = OnceLock::new();
    let start =
        || runtime::Builder::new_multi_thread().worker_threads(1).thread_name("udp").enable_all().build();
    THREAD.get_or_init(start).as_ref().map_err(|error| io::Error::from(error.kind()))
}

/// A process's sockets for calling, one for each version of IP. Each is made when it is first needed.
#[derive(Default)]
pub struct Dialler([Mutex<Option<Endpoint>>; 2]);

impl Dialler {
    fn endpoint_for(&self, address: SocketAddr) -> io::Result<Endpoint> {
        let mut slot = self.0[usize::from(address.is_ipv6())].lock();
        if let Some(endpoint) = &*slot {
            return Ok(endpoint.clone());
        }
        let any = if address.is_ipv6() { Ipv6Addr::UNSPECIFIED.into() } else { Ipv4Addr::UNSPECIFIED.into() };
        Ok(slot.insert(bind(SocketAddr::new(any, 0), None)?).clone())
    }

    /// Tries for as long as there is no answer. `tls` demands the key that the TCP connection proved.
    pub async fn call(
        &self,
        address: SocketAddr,
        tls: Arc<rustls::ClientConfig>,
        ticket: Ticket,
        profile: Profile,
        round_trip: Duration,
    ) -> io::Result<Accepted> {
        let endpoint = self.endpoint_for(address)?;
        let mut config =
            ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).map_err(io::Error::other)?));
        config.transport_config(profile.transport(round_trip));
        config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&ticket)));
        let name = address.ip().to_string();
        loop {
            match endpoint.connect_with(config.clone(), address, &name).map_err(io::Error::other)?.await {
                Ok(connection) => return Ok(Accepted { connection, profile, _permits: Vec::new() }),
                // Only silence is tried again, so a peer cannot make us spin.
                Err(ConnectionError::TimedOut) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
}

/// Where the first packets that carry each valid ticket go.
type Tickets = Arc<Mutex<BTreeMap<Ticket, mpsc::Sender<Box<Incoming>>>>>;

/// The UDP port beside a TCP listener.
pub struct Listener {
    tickets: Tickets,
    for_operators: Arc<ServerConfig>,
    for_bidders: Arc<ServerConfig>,
    room: Arc<Room>,
    _task: JoinSet<()>,
}

/// How many more connections each key may have, and all bidders together.
struct Room {
    of_keys: Mutex<BTreeMap<(PublicKey, Profile), Arc<Semaphore>>>,
    of_bidders: Arc<Semaphore>,
}

impl Room {
    fn take(&self, key: &PublicKey, profile: Profile) -> Option<Vec<OwnedSemaphorePermit>> {
        let mut of_keys = self.of_keys.lock();
        // Keys that have no connection any more.
        of_keys.retain(|_, room| Arc::strong_count(room) > 1);
        let all_free = || Arc::new(Semaphore::new(profile.connections_max()));
        let of_key = of_keys.entry((key.clone(), profile)).or_insert_with(all_free);
        let mut permits = vec![of_key.clone().try_acquire_owned().ok()?];
        if profile == Profile::Bidder {
            permits.push(self.of_bidders.clone().try_acquire_owned().ok()?);
        }
        Some(permits)
    }
}

/// A ticket is honoured until this is dropped.
struct Validity(Tickets, Ticket);

impl Drop for Validity {
    fn drop(&mut self) {
        self.0.lock().remove(&self.1);
    }
}

impl Listener {
    pub fn bind(
        address: SocketAddr,
        tls: Arc<rustls::ServerConfig>,
        bidders_room: Arc<Semaphore>,
    ) -> io::Result<Self> {
        let crypto = Arc::new(QuicServerConfig::try_from(tls).map_err(io::Error::other)?);
        let config_for = |profile: Profile| {
            let mut config = ServerConfig::with_crypto(crypto.clone());
            // The caller knows the round trip, and repeats its handshake. Our own guess only has to be on the safe side.
            config.transport_config(profile.transport(Duration::from_millis(100)));
            config.max_incoming(CALLS_MAX);
            config.incoming_buffer_size(0);
            // A peer whose address changes loses its TCP connection too, and calls again.
            config.migration(false);
            config
        };
        let endpoint = bind(address, Some(config_for(Profile::Operator)))?;
        let tickets = Tickets::default();
        let mut task = JoinSet::new();
        task.spawn(sort_calls(endpoint, tickets.clone()));
        Ok(Self {
            tickets,
            for_operators: Arc::new(config_for(Profile::Operator)),
            for_bidders: Arc::new(config_for(Profile::Bidder)),
            room: Arc::new(Room { of_keys: Mutex::default(), of_bidders: bidders_room }),
            _task: task,
        })
    }

    /// Honours a recognised peer's ticket for as long as the returned handshake is waited for.
    pub fn expect(
        &self,
        ticket: Ticket,
        peer: PublicKey,
        kind: LinkKind,
        profile: Profile,
    ) -> impl Future<Output = Option<Accepted>> + use<> {
        let config = match profile {
            Profile::Bidder => self.for_bidders.clone(),
            Profile::Operator => self.for_operators.clone(),
        };
        let room = self.room.clone();
        let (sender, mut calls) = mpsc::channel(1);
        self.tickets.lock().insert(ticket, sender);
        let validity = Validity(self.tickets.clone(), ticket);
        async move {
            let _validity = validity;
            loop {
                let call = calls.recv().await?;
                let Some(permits) = room.take(&peer, profile) else {
                    // The caller tries again, and may find room then.
                    call.ignore();
                    continue;
                };
                // A ticket travels in the clear, so it only says whom to expect.
                if let Ok(handshake) = call.accept_with(config.clone())
                    && let Ok(connection) = handshake.await
                    && proves(&connection, &peer, kind)
                {
                    return Some(Accepted { connection, profile, _permits: permits });
                }
            }
        }
    }
}

async fn sort_calls(endpoint: Endpoint, tickets: Tickets) {
    while let Some(call) = endpoint.accept().await {
        let ticket = Ticket::try_from(&call.orig_dst_cid()[..]).ok();
        let link = ticket.and_then(|ticket| tickets.lock().get(&ticket).cloned());
        match link.as_ref().map(mpsc::Sender::try_reserve) {
            Some(Ok(room)) => room.send(Box::new(call)),
            _ => call.ignore(),
        }
    }
}

fn proves(connection: &Connection, peer: &PublicKey, kind: LinkKind) -> bool {
    let keys = connection.peer_identity().and_then(|keys| keys.downcast::<Vec<CertificateDer>>().ok());
    let key = keys.and_then(|keys| tls::parse(keys.first()?).ok());
    let handshake = connection.handshake_data().and_then(|data| data.downcast::<HandshakeData>().ok());
    let protocol = handshake.and_then(|handshake| handshake.protocol);
    key.as_ref() == Some(peer) && protocol.as_deref() == Some(kind.alpn().as_bytes())
}

#[cfg(test)]
mod tests;
