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
mod arrivals;
mod awards;
mod batches;
mod bidder;
mod bids;
mod channel;
mod colleagues;
mod connections;
mod digits;
mod events;
mod files;
mod following;
mod guard;
mod orders;
mod page;
mod port;
pub mod postings;
mod preferences;
mod problem;
mod profiles;
mod program;
mod proofs;
mod results;
mod routes;
mod schemas;
mod socket;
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
use arrivals::Position;
use bidder::AgentContext;
use bulkhead_client::{Client, Config, Focus};
use bulkhead_host::{Host, PlainListener};
use channel::{Channel, ChannelKey};
use connections::Connections;
use guard::Guard;
use socket::{Backlog, Socket, Unix};
use std::{
    convert::Infallible,
    fs,
    io::{self, Write},
    net::Ipv4Addr,
    os::{
        fd::AsRawFd,
        unix::{ffi::OsStrExt, fs::PermissionsExt},
    },
    path::{Path, PathBuf},
    sync::Arc,
};
use tls::{TlsPort, Visit};
use tokio::net::{TcpListener, UnixListener};

/// In the bidder's folder while the agent runs. It is all that programs are told of: unlike a port, no other
/// user can take it over when the agent has gone.
const SOCKET_FILE: &str = "agent.sock";
/// In the bidder's folder. It has no address and no secret in it.
const PAGE_FILE: &str = "page.html";
/// On the port, which other users of the machine can reach.
const CONNECTIONS_MAX: usize = 512;

pub struct Agent {
    context: Arc<AgentContext>,
    config: Config,
    listener: TcpListener,
    socket: Option<Socket<Unix>>,
    tls: Option<(TlsPort, Backlog)>,
    backlog: Option<Backlog>,
    connections: Connections,
    guard: Arc<Guard>,
    key: ChannelKey,
    notice: Notice,
}

/// The folder that has the agent's socket. Dropping it removes the socket.
struct Notice(PathBuf);

impl Agent {
    /// Listens on the loopback interface; port 0 is any that is free. The caller has `home` to itself.
    pub async fn open(host: Host, config: Config, home: &Path, port: u16) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
        let guard = Guard::new(listener.local_addr()?);
        let notice = Notice(home.into());
        let connections = Connections::default();
        // Some file systems have no sockets. The page works without one.
        let (socket, backlog) = listen_privately(home)
            .and_then(|listener| Socket::unix(listener, connections.clone()))
            .inspect_err(|error| tracing::warn!(%error, "cannot make {SOCKET_FILE}"))
            .ok()
            .unzip();
        Ok(Self {
            context: Arc::new(AgentContext::open(host, &config, home)?),
            config,
            listener,
            socket,
            tls: None,
            backlog,
            connections,
            guard: Arc::new(guard),
            key: ChannelKey::random(),
            notice,
        })
    }

    /// Listens for other machines too, over TLS. Only colleagues' tokens count there.
    pub async fn share(&mut self, remote: Remote) -> Result<Site> {
        let connections = self.connections.clone();
        let (port, backlog, site) = TlsPort::open(remote, &self.notice.0, connections).await?;
        self.tls = Some((port, backlog));
        Ok(self.context.site.get_or_init(|| site).clone())
    }

    /// Puts the page into the bidder's folder, and gives its address there. The agent's own address and
    /// the secrets are in the fragment, which a browser sends to nobody.
    pub fn write_page(&self) -> Result<String> {
        let write = || {
            let home = self.notice.0.canonicalize()?;
            let file = home.join(PAGE_FILE);
            let mut draft = tempfile::NamedTempFile::new_in(&home)?;
            draft.write_all(page::as_one_file().as_bytes())?;
            draft.persist(&file)?;
            io::Result::Ok(file)
        };
        let file = write().context("cannot put the page into the bidder's folder")?;
        let path = page::escaped(file.as_os_str().as_bytes());
        let Guard { address, token } = &*self.guard;
        let key = self.key.for_the_page();
        Ok(format!("file://{path}#{address}/{token}/{key}"))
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
        let (tls, tls_backlog) = self.tls.unzip();
        let backlogs: Vec<_> = self.backlog.into_iter().chain(tls_backlog).collect();
        let channel = Channel::new(self.key, backlogs.clone());
        let for_port = routes::for_port(self.context.clone(), self.guard, channel);
        let on_port = axum::serve(port, for_port);
        let on_socket = async {
            let Some(socket) = self.socket else {
                return std::future::pending().await;
            };
            let api = routes::for_socket(self.context.clone());
            let api = api.into_make_service_with_connect_info::<Position>();
            axum::serve(socket, api).await
        };
        let on_tls = async {
            let Some(port) = tls else {
                return std::future::pending().await;
            };
            let api = routes::for_tls(self.context.clone(), backlogs);
            axum::serve(port, api.into_make_service_with_connect_info::<Visit>()).await
        };
        let serving = futures::future::try_join3(on_port.into_future(), on_socket, on_tls);
        tokio::select! {
            biased;
            outcome = self.context.attend(self.config, &self.notice.0, focus) => outcome,
            outcome = self.context.webhook.deliver(&self.context.events) => outcome,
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
    // A socket's path has about 100 bytes at most. On Linux an open folder has a short name too.
    let socket = socket::listen(&draft).or_else(|_| {
        let folder = fs::File::open(hiding_place.path())?;
        socket::listen(format!("/proc/self/fd/{}/s", folder.as_raw_fd()))
    })?;
    fs::set_permissions(&draft, private(0o600))?;
    fs::rename(&draft, home.join(SOCKET_FILE))?;
    Ok(socket)
}

impl Drop for Notice {
    fn drop(&mut self) {
        fs::remove_file(self.0.join(SOCKET_FILE)).ok();
    }
}
