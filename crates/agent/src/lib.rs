//! A bidder's own program. It holds the key, and offers a JSON API and a web page to its owner
//! alone, unless the owner lets colleagues in.
//!
//! Bids are sealed here, and results are verified and decrypted here. The page is part of this
//! executable, so no operator ever serves code that sees a bid. No bid is written to a log.
//!
//! The agent answers from its first moment, whether or not the cluster does, and says which it is.
//! It can be killed at any moment: sheets are on disk before they are sent, and results before they
//! are shown.

mod archive;
mod awards;
mod bidder;
mod bids;
mod digits;
mod guard;
mod orders;
mod page;
mod port;
pub mod postings;
mod preferences;
mod problem;
mod program;
mod proofs;
mod results;
mod routes;
mod schemas;
mod standing;
mod status;
mod successor;
#[cfg(test)]
mod tests;
mod tls;
mod tokens;

pub use port::HttpPort;
pub use preferences::NAMES_FILE;
pub use tls::{Remote, Site};

use anyhow::{Context, Result};
use bidder::AgentContext;
use bulkhead_client::{Client, Config, Focus};
use bulkhead_host::{Host, PlainListener};
use guard::Guard;
use std::{
    convert::Infallible,
    fs, io,
    net::Ipv4Addr,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    sync::Arc,
};
use tls::TlsPort;
use tokio::net::{TcpListener, UnixListener};

/// In the bidder's folder while the agent runs: where it listens.
const URL_FILE: &str = "agent.url";
/// Likewise: the whole header that carries the token, for `curl -H @FILE`. Any user can read a command line.
const HEADER_FILE: &str = "agent.header";
/// Likewise: a socket with the same API. Unlike a port, no other user can take it over when the agent has gone.
const SOCKET_FILE: &str = "agent.sock";
/// On the port, which other users of the machine can reach. The socket has no limit.
const CONNECTIONS_MAX: usize = 512;

pub struct Agent {
    context: Arc<AgentContext>,
    config: Config,
    listener: TcpListener,
    socket: Option<UnixListener>,
    tls: Option<TlsPort>,
    guard: Arc<Guard>,
    notice: Notice,
}

/// The folder in which the agent has said how to reach it. Dropping it takes that back, so that a script does
/// not send bids to whoever has the port next.
struct Notice(PathBuf);

impl Agent {
    /// Listens on the loopback interface; port 0 is any that is free. The caller has `home` to itself.
    pub async fn open(host: Host, config: Config, home: &Path, port: u16) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
        let guard = Guard::new(listener.local_addr()?.port());
        let notice = Notice(home.into());
        let header = format!("Authorization: Bearer {}", guard.token());
        for (name, line) in [(HEADER_FILE, header), (URL_FILE, guard.url())] {
            archive::write_privately(home.join(name), (line + "\n").into()).await?;
        }
        // A socket's path has about 100 bytes at most, and some file systems have no sockets.
        let socket = listen_privately(home)
            .inspect_err(|error| tracing::warn!(%error, "cannot make {SOCKET_FILE}"))
            .ok();
        Ok(Self {
            context: Arc::new(AgentContext::open(host, &config, home)?),
            config,
            listener,
            socket,
            tls: None,
            guard: Arc::new(guard),
            notice,
        })
    }

    /// Listens for other machines too, over TLS. Only colleagues' tokens count there.
    pub async fn share(&mut self, remote: Remote) -> Result<Site> {
        let (port, site) = TlsPort::open(remote, &self.notice.0).await?;
        self.tls = Some(port);
        Ok(self.context.site.get_or_init(|| site).clone())
    }

    /// The token is in the fragment, which a browser sends to nobody.
    pub fn page_address(&self) -> String {
        format!("{}/#{}", self.guard.url(), self.guard.token())
    }

    /// Gives the running agent's client, once the operators have welcomed it.
    pub fn welcomed(&self) -> impl Future<Output = Option<Client>> + use<> {
        let mut bidder = self.context.bidder.subscribe();
        async move {
            let welcomed = bidder.wait_for(Option::is_some).await.ok()?;
            Some(welcomed.as_ref()?.client.clone())
        }
    }

    /// Ends only if it cannot go on: the disk has failed, or the operators have certified two histories.
    pub async fn run(self, focus: Focus) -> Result<Infallible> {
        let port = HttpPort(PlainListener::new(self.listener, CONNECTIONS_MAX));
        let on_port = axum::serve(port, routes::for_port(self.context.clone(), self.guard));
        let on_socket = async {
            let Some(socket) = self.socket else {
                return std::future::pending().await;
            };
            axum::serve(socket, routes::for_socket(self.context.clone())).await
        };
        let on_tls = async {
            let Some(port) = self.tls else {
                return std::future::pending().await;
            };
            axum::serve(port, routes::for_tls(self.context.clone())).await
        };
        let serving = futures::future::try_join3(on_port.into_future(), on_socket, on_tls);
        tokio::select! {
            biased;
            outcome = self.context.attend(self.config, &self.notice.0, focus) => outcome,
            outcome = serving => Err(outcome.err().context("the server has stopped")?.into()),
        }
    }
}

/// Nobody but the owner has ever been able to connect to it.
fn listen_privately(home: &Path) -> io::Result<UnixListener> {
    let private = |mode| fs::Permissions::from_mode(mode);
    let hiding_place = tempfile::Builder::new()
        .prefix(".")
        .permissions(private(0o700))
        .tempdir_in(home)?;
    // The draft's path is relative if the home's is, which keeps it short.
    let draft = home
        .join(hiding_place.path().file_name().unwrap_or_default())
        .join("s");
    let socket = UnixListener::bind(&draft)?;
    fs::set_permissions(&draft, private(0o600))?;
    fs::rename(&draft, home.join(SOCKET_FILE))?;
    Ok(socket)
}

impl Drop for Notice {
    fn drop(&mut self) {
        for name in [URL_FILE, HEADER_FILE, SOCKET_FILE] {
            fs::remove_file(self.0.join(name)).ok();
        }
    }
}
