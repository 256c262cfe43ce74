//! Listening and connecting over TCP.

use super::{
    names::Names,
    sockets::{Class, Duplex, STRANGERS_MAX, Sockets},
    stream, tls,
};
use crate::{
    LinkKind,
    backend::{Acceptor, Attempt, Connection, Network},
};
use bulkhead_primitives::{PublicKey, SecretKey};
use rustls::pki_types::ServerName;
use socket2::{SockRef, TcpKeepalive};
use std::{
    io,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
    time::{Sleep, sleep, timeout},
};
use tokio_rustls::{TlsAcceptor, TlsConnector};

const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
/// The kernel's own probes find a peer that has vanished, so an idle link never wakes the process.
/// They are rare, since a gateway has thousands of idle links.
const SILENCE_BEFORE_PROBES: Duration = Duration::from_secs(60);
/// How long what was sent may go unacknowledged.
#[cfg(target_os = "linux")]
const ACKNOWLEDGEMENT_PATIENCE: Duration = Duration::from_secs(15);

pub struct Tcp {
    pub names: Arc<Names>,
    pub sockets: Arc<Sockets>,
}

impl Network for Tcp {
    fn listen<'a>(&'a self, address: &'a str, key: &'a SecretKey) -> Attempt<'a, Box<dyn Acceptor>> {
        Box::pin(async move {
            let addresses = self.names.look_up(address, key.public()).await?;
            let address = *addresses.first().ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            let listener = socket.listen(STRANGERS_MAX as u32)?;
            Ok(Box::new(Door {
                address: listener.local_addr()?.to_string(),
                listener,
                tls: tls::server(key).map_err(io::Error::other)?.into(),
                handshakes: JoinSet::new(),
                sockets: self.sockets.clone(),
                rest: None,
            }) as Box<dyn Acceptor>)
        })
    }

    fn connect<'a>(
        &'a self,
        address: &'a str,
        key: &'a SecretKey,
        peer: &'a PublicKey,
        kind: LinkKind,
    ) -> Attempt<'a, Connection> {
        let attempt = async move {
            let addresses = self.names.look_up(address, peer).await?;
            let socket = TcpStream::connect(addresses.as_slice()).await?;
            tune(&socket)?;
            let name = ServerName::from(socket.peer_addr()?.ip());
            let connector = TlsConnector::from(tls::client(key, peer, kind).map_err(io::Error::other)?);
            let socket = Duplex(self.sockets.open(socket, Class::Dialled));
            let (Duplex(socket), session) = connector.connect(name, socket).await?.into_inner();
            stream::split(peer.clone(), socket, session.into())
        };
        Box::pin(async { timeout(HANDSHAKE_TIME_MAX, attempt).await? })
    }
}

fn tune(socket: &TcpStream) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let socket = SockRef::from(socket);
    // Without this a connection backs off for minutes during a partition, and idles long after it.
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(Some(ACKNOWLEDGEMENT_PATIENCE))?;
    socket.set_tcp_keepalive(
        &TcpKeepalive::new().with_time(SILENCE_BEFORE_PROBES).with_interval(Duration::from_secs(2)),
    )
}

struct Door {
    address: String,
    listener: TcpListener,
    tls: TlsAcceptor,
    handshakes: JoinSet<io::Result<Connection>>,
    sockets: Arc<Sockets>,
    rest: Option<Pin<Box<Sleep>>>,
}

impl Door {
    fn poll_socket(&mut self, context: &mut Context) -> Poll<TcpStream> {
        loop {
            if let Some(rest) = &mut self.rest {
                ready!(rest.as_mut().poll(context));
                self.rest = None;
            }
            match ready!(self.listener.poll_accept(context)) {
                Ok((socket, _)) => return Poll::Ready(socket),
                Err(error) => {
                    // Most likely the process is out of files, and trying again at once would spin.
                    tracing::warn!(%error, "cannot accept a connection");
                    self.rest = Some(Box::pin(sleep(Duration::from_millis(100))));
                }
            }
        }
    }

    fn begin_handshake(&mut self, socket: TcpStream) {
        let tuned = tune(&socket);
        let socket = Duplex(self.sockets.open(socket, Class::Stranger));
        let tls = self.tls.clone();
        self.handshakes.spawn(async move {
            tuned?;
            let (Duplex(socket), session) =
                timeout(HANDSHAKE_TIME_MAX, tls.accept(socket)).await??.into_inner();
            let peer = tls::peer(&session).map_err(io::Error::other)?;
            stream::split(peer, socket, session.into())
        });
    }
}

impl Acceptor for Door {
    fn address(&self) -> String {
        self.address.clone()
    }

    fn poll_accept(&mut self, context: &mut Context) -> Poll<Connection> {
        loop {
            match self.handshakes.poll_join_next(context) {
                Poll::Ready(Some(Ok(Ok(connection)))) => return Poll::Ready(connection),
                Poll::Ready(Some(Ok(Err(error)))) => tracing::debug!(%error, "a handshake failed"),
                Poll::Ready(Some(Err(error))) => tracing::warn!(%error, "a handshake was cut short"),
                Poll::Ready(None) | Poll::Pending => {
                    let socket = ready!(self.poll_socket(context));
                    self.begin_handshake(socket);
                }
            }
        }
    }
}
