//! The port for other machines. There is none unless the owner asks for it.

use crate::archive;
use anyhow::{Context, Result};
use bulkhead_host::{Duplex, PlainListener};
use futures::{StreamExt, stream::FuturesUnordered};
use sha2::{Digest, Sha256};
use std::{
    io,
    net::SocketAddr,
    path::{Path, PathBuf},
    sync::Arc,
};
use tokio::net::TcpListener;
use tokio_rustls::{
    Accept, TlsAcceptor,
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
/// These are apart from the owner's own, so a flood from outside leaves the owner's page alone.
const CONNECTIONS_MAX: usize = 512;

/// How other machines are to reach the agent.
pub struct Remote {
    pub listen: SocketAddr,
    /// The host name or address that they use.
    pub name: String,
    /// PEM files with a chain of certificates, and with its key.
    pub certificate: Option<(PathBuf, PathBuf)>,
}

/// What colleagues need to know.
#[derive(Clone)]
pub struct Site {
    pub url: String,
    /// The SHA-256 hash of the certificate.
    pub fingerprint: String,
}

pub struct TlsPort {
    listener: PlainListener,
    acceptor: TlsAcceptor,
    /// They run side by side, so that a silent caller holds up nobody. The listener bounds their
    /// number, by closing the oldest connection.
    handshakes: FuturesUnordered<Accept<Duplex>>,
}

impl TlsPort {
    pub async fn open(remote: Remote, home: &Path) -> Result<(Self, Site)> {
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

        let listener = TcpListener::bind(remote.listen).await;
        let listener = listener.with_context(|| format!("cannot listen on {}", remote.listen))?;
        let number = listener.local_addr()?.port();
        let url = if remote.name.contains(':') {
            format!("https://[{}]:{number}", remote.name)
        } else {
            format!("https://{}:{number}", remote.name)
        };
        let port = Self {
            listener: PlainListener::new(listener, CONNECTIONS_MAX),
            acceptor: Arc::new(config).into(),
            handshakes: FuturesUnordered::new(),
        };
        Ok((port, Site { url, fingerprint }))
    }
}

/// It is made once, so that a phone that has been told to trust it goes on doing so.
async fn self_signed(name: &str, home: &Path) -> Result<PathBuf> {
    let file = home.join(CERTIFICATE_FILE);
    if !tokio::fs::try_exists(&file).await? {
        let made = rcgen::generate_simple_self_signed([name.to_owned()])?;
        let pem = made.cert.pem() + &made.signing_key.serialize_pem();
        archive::write_privately(file.clone(), pem.into()).await?;
    }
    Ok(file)
}

impl axum::serve::Listener for TlsPort {
    type Io = TlsStream<Duplex>;
    /// The agent has no use for a caller's address.
    type Addr = ();

    async fn accept(&mut self) -> (Self::Io, ()) {
        loop {
            tokio::select! {
                biased;
                Some(outcome) = self.handshakes.next() => {
                    if let Ok(stream) = outcome {
                        return (stream, ());
                    }
                }
                (stream, _) = self.listener.accept() => {
                    self.handshakes.push(self.acceptor.accept(stream));
                }
            }
        }
    }

    fn local_addr(&self) -> io::Result<()> {
        Ok(())
    }
}
