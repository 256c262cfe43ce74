//! The port for other machines. There is none unless the owner asks for it.

use super::{
    connections::{Connection, Connections, Handle},
    socket::{Backlog, Socket, Tcp},
};
use crate::{api::Site, driver::arrivals::Position};
use anyhow::{Context, Result};
use axum::{
    extract::connect_info::Connected,
    serve::{IncomingStream, Listener},
};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use sha2::{Digest, Sha256};
use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
        version::TLS13,
    },
    server::TlsStream,
};

/// In the party's folder, unless the owner gives another: a certificate that the agent has signed
/// itself, and its key.
const CERTIFICATE_FILE: &str = "agent.pem";

/// How other machines are to reach the agent.
#[derive(Clone)]
pub struct Remote {
    pub listen: SocketAddr,
    /// The host name or address that they use.
    pub name: String,
    /// PEM files with a chain of certificates, and with its key.
    pub certificate: Option<(PathBuf, PathBuf)>,
}

/// What is known of a connection before its first request.
#[derive(Clone)]
pub struct Visit {
    /// From before the handshake, which may be slower than a later connection's.
    pub position: Position,
    pub connection: Handle,
}

type Handshake = BoxFuture<'static, (io::Result<TlsStream<Connection>>, Position)>;

pub struct TlsPort {
    listener: Socket<Tcp>,
    acceptor: TlsAcceptor,
    /// They run side by side, so that a silent caller holds up nobody. Each is a stranger's
    /// connection, which bounds their number.
    handshakes: FuturesUnordered<Handshake>,
}

impl TlsPort {
    pub async fn open(
        remote: Remote,
        home: &Path,
        connections: Connections,
    ) -> Result<(Self, Backlog, Site)> {
        let (chain_file, key_file) = match remote.certificate {
            Some(files) => files,
            None => {
                let file = self_signed(&remote.name, home).await?;
                (file.clone(), file)
            }
        };
        let no_chain = || format!("cannot read a certificate from {}", chain_file.display());
        let chain = CertificateDer::pem_file_iter(&chain_file)
            .and_then(Iterator::collect::<Result<Vec<_>, _>>)
            .with_context(no_chain)?;
        let fingerprint = hex::encode(Sha256::digest(chain.first().with_context(no_chain)?));
        let key = PrivateKeyDer::from_pem_file(&key_file)
            .with_context(|| format!("cannot read a key from {}", key_file.display()))?;
        let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
            .with_protocol_versions(&[&TLS13])?
            .with_no_client_auth()
            .with_single_cert(chain, key)
            .context("cannot use that certificate with that key")?;

        let listener = Socket::tcp(remote.listen, connections);
        let (listener, backlog) =
            listener.with_context(|| format!("cannot listen on {}", remote.listen))?;
        let number = listener.port()?;
        let url = if remote.name.contains(':') {
            format!("https://[{}]:{number}", remote.name)
        } else {
            format!("https://{}:{number}", remote.name)
        };
        let port = Self {
            listener,
            acceptor: Arc::new(config).into(),
            handshakes: FuturesUnordered::new(),
        };
        Ok((port, backlog, Site { url, fingerprint }))
    }
}

/// It is made once, so that a phone that has been told to trust it goes on doing so.
async fn self_signed(name: &str, home: &Path) -> Result<PathBuf> {
    let file = home.join(CERTIFICATE_FILE);
    if !tokio::fs::try_exists(&file).await? {
        let made = rcgen::generate_simple_self_signed([name.to_owned()])?;
        let pem = made.cert.pem() + &made.signing_key.serialize_pem();
        super::write_privately(&file, pem.as_bytes())
            .with_context(|| format!("cannot write {}", file.display()))?;
    }
    Ok(file)
}

impl Listener for TlsPort {
    type Io = TlsStream<Connection>;
    type Addr = Position;

    async fn accept(&mut self) -> (Self::Io, Position) {
        loop {
            tokio::select! {
                biased;
                Some((outcome, position)) = self.handshakes.next() => {
                    if let Ok(stream) = outcome {
                        return (stream, position);
                    }
                }
                (connection, position) = self.listener.accept() => {
                    let handshake = self.acceptor.accept(connection);
                    self.handshakes.push(handshake.map(move |it| (it, position)).boxed());
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<Position> {
        self.listener.local_addr()
    }
}

impl Connected<IncomingStream<'_, TlsPort>> for Visit {
    fn connect_info(stream: IncomingStream<'_, TlsPort>) -> Self {
        let (connection, _) = stream.io().get_ref();
        Self {
            position: *stream.remote_addr(),
            connection: connection.handle(),
        }
    }
}
