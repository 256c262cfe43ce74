//! UDP sockets, and the handshakes by which a link gets its QUIC connection.

use super::{Accepted, Profile};
use crate::{LinkKind, real::tls};
use bulkhead_primitives::PublicKey;
use parking_lot::Mutex;
use quinn::{
    ClientConfig, Connection, ConnectionError, ConnectionId, Endpoint, EndpointConfig, Incoming,
    ServerConfig, TokioRuntime,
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
    sync::{Semaphore, mpsc},
    task::JoinSet,
};

/// Six peers send a layer at once. The kernel gives no more than `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 16 << 20;
/// First packets that wait to have their tickets looked at.
const CALLS_MAX: usize = 1024;
/// A worker has two links from each operator for each shard. Any more than this stay on TCP.
const OPERATOR_CONNECTIONS_MAX: usize = 16;

pub type Ticket = [u8; 16];

pub fn ticket(session: &rustls::Connection) -> io::Result<Ticket> {
    session.export_keying_material([0; 16], b"EXPORTER-bulkhead-quic-ticket", None).map_err(io::Error::other)
}

fn bind(address: SocketAddr, server: Option<ServerConfig>) -> io::Result<Endpoint> {
    let socket = UdpSocket::bind(address)?;
    SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    let _inside = receiving_thread()?.enter();
    Endpoint::new(EndpointConfig::default(), server, socket, Arc::new(TokioRuntime))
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
                Ok(connection) => return Ok(Accepted { connection, profile, _permit: None }),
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
    /// How many more connections each operator may have, and all bidders together.
    operators_room: Mutex<BTreeMap<PublicKey, Arc<Semaphore>>>,
    bidders_room: Arc<Semaphore>,
    _task: JoinSet<()>,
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
            operators_room: Mutex::default(),
            bidders_room,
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
        let (config, room) = match profile {
            Profile::Bidder => (self.for_bidders.clone(), self.bidders_room.clone()),
            Profile::Operator => (self.for_operators.clone(), self.room_of_operator(&peer)),
        };
        let (sender, mut calls) = mpsc::channel(1);
        self.tickets.lock().insert(ticket, sender);
        let validity = Validity(self.tickets.clone(), ticket);
        async move {
            let _validity = validity;
            loop {
                let call = calls.recv().await?;
                let Ok(permit) = room.clone().try_acquire_owned() else {
                    // The caller tries again, and may find room then.
                    call.ignore();
                    continue;
                };
                // A ticket travels in the clear, so it only says whom to expect.
                if let Ok(handshake) = call.accept_with(config.clone())
                    && let Ok(connection) = handshake.await
                    && proves(&connection, &peer, kind)
                {
                    return Some(Accepted { connection, profile, _permit: Some(permit) });
                }
            }
        }
    }

    fn room_of_operator(&self, key: &PublicKey) -> Arc<Semaphore> {
        let mut rooms = self.operators_room.lock();
        // Keys that have no link any more.
        rooms.retain(|_, room| Arc::strong_count(room) > 1);
        rooms.entry(key.clone()).or_insert_with(|| Arc::new(Semaphore::new(OPERATOR_CONNECTIONS_MAX))).clone()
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
mod tests {
    use super::*;
    use bulkhead_primitives::SecretKey;

    #[tokio::test]
    async fn a_stolen_ticket_gets_no_other_key_and_no_other_kind_of_link_in() {
        let [own, peer, thief] = [0, 1, 2].map(|number| SecretKey::from_seed(&[number; 32]));
        for (caller, kind, is_let_in) in
            [(&thief, LinkKind::Joint, false), (&peer, LinkKind::Log, false), (&peer, LinkKind::Joint, true)]
        {
            let address = UdpSocket::bind("127.0.0.2:0").unwrap().local_addr().unwrap();
            let listener =
                Listener::bind(address, tls::server(&own).unwrap(), Arc::new(Semaphore::new(0))).unwrap();
            let expected =
                listener.expect([7; 16], peer.public().clone(), LinkKind::Joint, Profile::Operator);
            let call = async {
                let tls = tls::client(caller, own.public(), kind).unwrap();
                let dialler = Dialler::default();
                let called =
                    dialler.call(address, tls, [7; 16], Profile::Operator, Duration::from_millis(10)).await;
                called.unwrap().connection.closed().await
            };
            tokio::select! {
                accepted = expected => assert!(is_let_in && accepted.is_some()),
                _ = call => assert!(!is_let_in),
            }
        }
    }
}
