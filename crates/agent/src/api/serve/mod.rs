//! The agent as a process, which serves its API on a port, on a socket and perhaps over TLS.

mod channel;
mod colleagues;
mod connections;
mod guard;
pub mod loopback;
mod page;
mod page_port;
mod port;
mod socket;
mod tls;
mod webhook;

pub use page::PageSource;
pub use page_port::PagePort;
pub use port::HttpPort;
pub use tls::Remote;

use super::{Caller, NAMES_FILE, NamesFile, Site, api};
use crate::driver::{AgentContext, Duty, arrivals::Position};
use anyhow::{Context, Result};
use axum::{
    Extension, Router,
    http::header,
    middleware::{from_fn, from_fn_with_state, map_response},
    response::Response,
    routing::{get, post_service},
};
use bulkhead_client::{Client, Config, Focus};
use bulkhead_host::Host;
use colleagues::Colleagues;
use connections::Connections;
use page_port::through_channel;
use socket::{Backlog, Socket, Unix};
use std::{
    convert::Infallible,
    fs,
    io::{self, Write},
    os::{fd::AsRawFd, unix::fs::PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
};
use tls::{TlsPort, Visit};
use tokio::net::UnixListener;

/// In the bidder's folder while the agent runs. It is all that programs are told of: unlike a port, no other
/// user can take it over when the agent has gone.
pub const SOCKET_FILE: &str = "agent.sock";
/// In the bidder's folder. It has no address and no secret in it.
const PAGE_FILE: &str = "page.html";

pub struct Agent {
    context: Arc<AgentContext>,
    site: Option<Site>,
    port: PagePort,
    socket: Option<Socket<Unix>>,
    tls: Option<(TlsPort, Backlog)>,
    backlog: Option<Backlog>,
    connections: Connections,
    notice: Notice,
}

/// The folder that has the agent's socket. Dropping it removes the socket.
struct Notice(PathBuf);

impl Agent {
    /// Listens on the loopback interface; port 0 is any that is free. The caller has `home` to itself.
    pub async fn open(host: Host, config: Config, home: &Path, port: u16) -> Result<Self> {
        let port = PagePort::open(port).await?;
        let notice = Notice(home.into());
        let connections = Connections::default();
        // Some file systems have no sockets. The page works without one.
        let (socket, backlog) = listen_privately(home)
            .and_then(|listener| Socket::unix(listener, connections.clone()))
            .inspect_err(|error| tracing::warn!(%error, "cannot make {SOCKET_FILE}"))
            .ok()
            .unzip();
        let context = Arc::new(AgentContext::open(host, config, Some(home)).await?);
        let folder = home.to_owned();
        context
            .could_start
            .get_or_init(|| Arc::new(move || could_start(&folder)));
        Ok(Self {
            context,
            site: None,
            port,
            socket,
            tls: None,
            backlog,
            connections,
            notice,
        })
    }

    /// Listens for other machines too, over TLS. Only colleagues' tokens count there.
    pub async fn share(&mut self, remote: Remote) -> Result<Site> {
        let connections = self.connections.clone();
        let (port, backlog, site) = TlsPort::open(remote, &self.notice.0, connections).await?;
        self.tls = Some((port, backlog));
        Ok(self.site.insert(site).clone())
    }

    /// Puts the page into the bidder's folder, and gives its address there.
    pub fn write_page(&self) -> Result<String> {
        let address = self.port.write_page(page::BOARD, &self.notice.0, PAGE_FILE);
        address.context("cannot put the page into the bidder's folder")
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
        let (tls, tls_backlog) = self.tls.unzip();
        let backlogs: Vec<_> = self.backlog.into_iter().chain(tls_backlog).collect();
        let names = NamesFile(Some(self.notice.0.join(NAMES_FILE)));
        let routes = api(self.context.clone(), names).layer(Extension(self.site));
        let on_port = self.port.serve_after(routes.clone(), backlogs.clone());
        let socket = self.socket;
        let for_socket = for_socket(routes.clone());
        let on_socket = async move {
            let Some(socket) = socket else {
                return std::future::pending().await;
            };
            let api = for_socket.into_make_service_with_connect_info::<Position>();
            axum::serve(socket, api).await
        };
        let context = self.context.clone();
        let on_tls = async move {
            let Some(port) = tls else {
                return std::future::pending().await;
            };
            let api = for_tls(context, routes, backlogs);
            axum::serve(port, api.into_make_service_with_connect_info::<Visit>()).await
        };
        // In a task of its own it runs beside its connection, so an event need not wake this thread too.
        let context = self.context.clone();
        let delivering = async move { webhook::deliver(&context).await };
        let delivery = self.context.host.spawn(delivering);
        let serving = futures::future::try_join3(on_port, on_socket, on_tls);
        // A bid by hand must not wait for whatever else the agent is working out.
        let serving = self.context.host.spawn(serving);
        tokio::select! {
            biased;
            outcome = self.context.attend(focus, Duty::Standing) => outcome,
            outcome = delivery => outcome,
            outcome = serving => Err(outcome.err().context("the server has stopped")?.into()),
        }
    }
}

/// The socket's permissions are its guard, and no web page can reach one.
fn for_socket(api: Router) -> Router {
    for_programs(api).layer(Extension(Caller::Owner))
}

/// Without a token, a caller gets only the page.
fn for_tls(context: Arc<AgentContext>, api: Router, backlogs: Vec<Backlog>) -> Router {
    let colleagues = Arc::new(Colleagues::new(context, backlogs));
    Router::new()
        .route("/", post_service(through_channel(api.clone())))
        .route("/channel-key", get(colleagues::channel_key))
        .fallback_service(for_programs(api))
        .layer(from_fn_with_state(colleagues, colleagues::demand_token))
        .route("/", get(page::for_colleagues))
        .layer(from_fn(colleagues::refuse_other_pages))
}

/// Nothing would show when a second request on a connection was sent: see [`crate::driver::arrivals`].
fn for_programs(api: Router) -> Router {
    let end_connection = async |response: Response| ([(header::CONNECTION, "close")], response);
    api.layer(map_response(end_connection))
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

/// Replaces a file whole, with one that only its owner has ever been able to read.
fn write_privately(file: &Path, bytes: &[u8]) -> io::Result<()> {
    let mut folder = std::path::absolute(file)?;
    folder.pop();
    let mut draft = tempfile::NamedTempFile::new_in(&folder)?;
    draft.write_all(bytes)?;
    draft.as_file().sync_all()?;
    draft.persist(file)?;
    fs::File::open(folder)?.sync_all()
}

/// Writes as much as a start does, to a file that has no name.
fn could_start(home: &Path) -> bool {
    let write = |mut file: fs::File| {
        file.write_all(page::as_one_file(page::BOARD).as_bytes())?;
        file.sync_all()
    };
    tempfile::tempfile_in(home).and_then(write).is_ok()
}

impl Drop for Notice {
    fn drop(&mut self) {
        fs::remove_file(self.0.join(SOCKET_FILE)).ok();
    }
}
