//! Links over WebSocket, with the same TLS inside as over TCP.

use super::platform::{Outcome, Socket, bytes_of, failure, outcome};
use crate::{
    LinkKind,
    backend::{Acceptor, Attempt, Connection, Network, Reader, Writer},
    wire::{
        PAGE_MESSAGE_BYTES_MAX,
        frames::{Frames, length_prefix},
        tls,
    },
};
use bulkhead_primitives::{PublicKey, SecretKey};
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use rustls::ClientConnection;
use std::{
    io::{self, ErrorKind, Write},
    net::Ipv4Addr,
    sync::Arc,
    task::{Context, Poll, ready},
};
use wasm_bindgen::JsValue;

pub struct WebSockets {
    /// As for [`host`](super::host).
    pub url_of: js_sys::Function,
}

impl WebSockets {
    fn dial(&self, address: &str) -> io::Result<Socket> {
        let url = self.url_of.call1(&JsValue::NULL, &address.into());
        let url = url.map_err(failure)?.as_string();
        Socket::new(&url.ok_or(ErrorKind::AddrNotAvailable)?).map_err(failure)
    }
}

impl Network for WebSockets {
    fn listen<'a>(&'a self, _: &'a str, _: &'a SecretKey) -> Attempt<'a, Box<dyn Acceptor>> {
        Box::pin(async { Err(ErrorKind::Unsupported.into()) })
    }

    fn connect<'a>(
        &'a self,
        address: &'a str,
        key: &'a SecretKey,
        peer: &'a PublicKey,
        kind: LinkKind,
    ) -> Attempt<'a, Connection> {
        Box::pin(async move {
            // The server's name is neither sent nor checked.
            let mut client = tls::client(key, peer, kind)
                .and_then(|config| ClientConnection::new(config, Ipv4Addr::UNSPECIFIED.into()))
                .map_err(io::Error::other)?;
            client.set_buffer_limit(None);
            let session = Arc::new(Session {
                socket: self.dial(address)?,
                tls: Mutex::new(client.into()),
            });
            outcome(session.socket.opened()).await?;
            let mut inward = Inward {
                session: session.clone(),
                frames: Frames::default(),
                message: None,
            };
            session.flush().await?;
            while session.tls.lock().is_handshaking() {
                std::future::poll_fn(|context| inward.poll_message(context, 0)).await?;
                session.flush().await?;
            }
            let kind = tls::kind(&session.tls.lock()).map_err(io::Error::other)?;
            Ok(Connection {
                peer: peer.clone(),
                kind,
                reader: Box::new(inward),
                writer: Box::new(session),
            })
        })
    }
}

/// By this kind a bidder knows that a busy node has turned it away, and backs off.
fn hung_up(error: io::Error) -> io::Error {
    io::Error::new(ErrorKind::ConnectionReset, error)
}

struct Session {
    socket: Socket,
    tls: Mutex<rustls::Connection>,
}

impl Session {
    async fn flush(&self) -> io::Result<()> {
        while self.tls.lock().wants_write() {
            let mut records = Vec::new();
            self.tls.lock().write_tls(&mut records)?;
            for message in records.chunks(PAGE_MESSAGE_BYTES_MAX) {
                outcome(self.socket.send(message)).await.map_err(hung_up)?;
            }
        }
        Ok(())
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.socket.close();
    }
}

impl Writer for Arc<Session> {
    fn write(&mut self, frames: Vec<Bytes>) -> Attempt<'_, ()> {
        Box::pin(async move {
            let mut gathered = Vec::new();
            for frame in frames {
                gathered.extend(length_prefix(&frame)?);
                gathered.extend_from_slice(&frame);
            }
            self.tls.lock().writer().write_all(&gathered)?;
            self.flush().await
        })
    }
}

struct Inward {
    session: Arc<Session>,
    frames: Frames,
    /// The next, once it has been asked for.
    message: Option<Outcome>,
}

impl Inward {
    fn poll_message(
        &mut self,
        context: &mut Context,
        frame_bytes_max: usize,
    ) -> Poll<io::Result<()>> {
        let ask = || outcome(self.session.socket.receive());
        let message = ready!(self.message.get_or_insert_with(ask).poll_unpin(context));
        self.message = None;
        let message = bytes_of(message.map_err(hung_up)?);
        let mut tls = self.session.tls.lock();
        let decrypted = self.frames.decrypt(&mut tls, &message, frame_bytes_max);
        // By this kind a bidder knows that the node may have a new key.
        Poll::Ready(decrypted.map_err(|error| io::Error::new(ErrorKind::InvalidData, error)))
    }
}

impl Reader for Inward {
    fn poll_read(
        &mut self,
        context: &mut Context,
        frame_bytes_max: usize,
    ) -> Poll<io::Result<Bytes>> {
        loop {
            if let Some(frame) = self.frames.next(frame_bytes_max)? {
                return Poll::Ready(Ok(frame));
            }
            // Nothing can come over QUIC, so frames would pile up behind either mark for ever.
            if self.frames.take_move_mark() || self.frames.awaits_detour() {
                return Poll::Ready(Err(ErrorKind::InvalidData.into()));
            }
            ready!(self.poll_message(context, frame_bytes_max))?;
        }
    }

    fn buffered_bytes(&self) -> usize {
        self.frames.buffered_bytes()
    }

    fn partial_bytes(&self) -> usize {
        self.frames.partial_bytes()
    }
}
