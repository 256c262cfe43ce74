//! The handshakes by which a link gets its QUIC connection.

use super::{
    Accepted, Path, Penalty, Profile, Room, Side,
    port::{Port, Ticket},
};
use crate::{LinkKind, wire::tls};
use bulkhead_primitives::PublicKey;
use parking_lot::Mutex;
use quinn::{
    ClientConfig, Connection, ConnectionError, ConnectionId, ServerConfig,
    crypto::rustls::{HandshakeData, QuicClientConfig, QuicServerConfig},
};
use rustls::pki_types::CertificateDer;
use std::{
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
};
use tokio::sync::OwnedSemaphorePermit;

/// The rest of a caller's first flight, which waits while its first packet is looked at.
const FIRST_FLIGHT_BYTES: u64 = 4 << 10;

pub fn ticket(session: &rustls::Connection) -> io::Result<Ticket> {
    session
        .export_keying_material([0; 16], b"EXPORTER-bulkhead-quic-ticket", None)
        .map_err(io::Error::other)
}

/// A process's sockets for calling, one for each version of IP. Each is made when it is first
/// needed.
#[derive(Default)]
pub struct Dialler([Mutex<Option<Arc<Port>>>; 2]);

impl Dialler {
    fn port_for(&self, address: SocketAddr) -> io::Result<Arc<Port>> {
        let mut slot = self.0[usize::from(address.is_ipv6())].lock();
        if let Some(port) = &*slot {
            return Ok(port.clone());
        }
        let any = if address.is_ipv6() {
            Ipv6Addr::UNSPECIFIED.into()
        } else {
            Ipv4Addr::UNSPECIFIED.into()
        };
        Ok(slot.insert(Port::bind(SocketAddr::new(any, 0))?).clone())
    }

    /// Tries for as long as there is no answer. `tls` demands the key that the TCP connection
    /// proved, and `permits` are from [`Room::take_for_call`].
    pub async fn call(
        &self,
        address: SocketAddr,
        tls: Arc<rustls::ClientConfig>,
        ticket: Ticket,
        profile: Profile,
        path: Path,
        permits: Vec<OwnedSemaphorePermit>,
    ) -> io::Result<Accepted> {
        let window_bytes = profile.window_bytes(Side::Caller);
        let inbox = self.port_for(address)?.inbox(ticket)?;
        let endpoint = inbox.open(
            None,
            window_bytes,
            profile.packet_bytes_max(Side::Caller),
            permits,
        )?;
        let mut config = ClientConfig::new(Arc::new(
            QuicClientConfig::try_from(tls).map_err(io::Error::other)?,
        ));
        config.transport_config(profile.transport(Side::Caller, path));
        config.initial_dst_cid_provider(Arc::new(move || ConnectionId::new(&ticket)));
        let name = address.ip().to_string();
        loop {
            match endpoint
                .connect_with(config.clone(), address, &name)
                .map_err(io::Error::other)?
                .await
            {
                Ok(connection) => {
                    return Ok(Accepted {
                        connection,
                        profile,
                        window_bytes,
                    });
                }
                // Only silence is tried again, so a peer cannot make us spin.
                Err(ConnectionError::TimedOut) => {}
                Err(error) => return Err(error.into()),
            }
        }
    }
}

/// The UDP port beside a TCP listener.
pub struct Listener {
    port: Arc<Port>,
    crypto: Arc<QuicServerConfig>,
    room: Arc<Room>,
}

impl Listener {
    pub fn bind(
        address: SocketAddr,
        tls: Arc<rustls::ServerConfig>,
        room: Arc<Room>,
    ) -> io::Result<Self> {
        let crypto = Arc::new(QuicServerConfig::try_from(tls).map_err(io::Error::other)?);
        Ok(Self {
            port: Port::bind(address)?,
            crypto,
            room,
        })
    }

    pub fn penalty(&self, peer: &PublicKey) -> Penalty {
        self.room.penalty(peer)
    }

    /// Honours a recognised peer's ticket for as long as the returned handshake is waited for.
    pub fn expect(
        &self,
        ticket: Ticket,
        peer: PublicKey,
        kind: LinkKind,
        profile: Profile,
    ) -> impl Future<Output = Option<Accepted>> + use<> {
        let crypto = self.crypto.clone();
        let room = self.room.clone();
        let inbox = self.port.inbox(ticket);
        async move {
            let inbox = inbox.ok()?;
            let permits = loop {
                inbox.until_called().await;
                if let Some(permits) = room.take_for_caller(&peer, kind) {
                    break permits;
                }
                // The caller tries again, and may find room then.
                inbox.clear();
            };
            let config = server_config(crypto, profile);
            let window_bytes = profile.window_bytes(Side::Listener);
            let packet_bytes_max = profile.packet_bytes_max(Side::Listener);
            let endpoint = inbox
                .open(Some(config), window_bytes, packet_bytes_max, permits)
                .ok()?;
            loop {
                let call = endpoint.accept().await?;
                // A failed handshake's connection lingers for a few round trips, and there is room
                // for only one.
                if endpoint.open_connections() > 0 {
                    call.ignore();
                    continue;
                }
                // A ticket travels in plaintext, so it only says whom to expect.
                if let Ok(handshake) = call.accept()
                    && let Ok(connection) = handshake.await
                    && proves(&connection, &peer, kind)
                {
                    endpoint.set_server_config(None);
                    return Some(Accepted {
                        connection,
                        profile,
                        window_bytes,
                    });
                }
            }
        }
    }
}

fn server_config(crypto: Arc<QuicServerConfig>, profile: Profile) -> ServerConfig {
    let mut config = ServerConfig::with_crypto(crypto);
    // The caller knows the round trip, and repeats its handshake. Our own guess only has to be on
    // the safe side.
    config.transport_config(profile.transport(Side::Listener, Path::UNKNOWN));
    config.max_incoming(1);
    config.incoming_buffer_size(FIRST_FLIGHT_BYTES);
    // A peer whose address changes loses its TCP connection too, and calls again.
    config.migration(false);
    config
}

fn proves(connection: &Connection, peer: &PublicKey, kind: LinkKind) -> bool {
    let keys = connection
        .peer_identity()
        .and_then(|keys| keys.downcast::<Vec<CertificateDer>>().ok());
    let key = keys.and_then(|keys| tls::parse(keys.first()?).ok());
    let handshake = connection
        .handshake_data()
        .and_then(|data| data.downcast::<HandshakeData>().ok());
    let protocol = handshake.and_then(|handshake| handshake.protocol);
    key.as_ref() == Some(peer) && protocol.as_deref() == Some(kind.alpn().as_bytes())
}

#[cfg(test)]
mod tests;
