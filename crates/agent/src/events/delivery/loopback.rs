//! Plain http to a receiver on this machine. Any user can take its port while it is down, so a
//! connection is used only once the kernel has told whose it is.

use anyhow::{Context, Result, ensure};
use axum::http::Uri;
use futures::future::BoxFuture;
use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use std::{collections::BTreeSet, io::ErrorKind, task};
use tokio::net::TcpStream;
use tower_service::Service;

const LISTENING: &str = "0A";
const ROOT: u32 = 0;

/// A row of Linux's table of TCP sockets: see proc_net(5).
struct Socket {
    port: u16,
    /// `None` while it listens.
    remote_port: Option<u16>,
    user: u32,
}

impl Socket {
    /// `None` for the heading, and for a socket that no process has accepted, which passes for root's.
    fn parse(row: &str) -> Option<Self> {
        let cells = Vec::from_iter(row.split_whitespace());
        let [_, local, remote, state, _, _, _, user, _, inode, ..] = cells[..] else {
            return None;
        };
        let port = |address: &str| u16::from_str_radix(address.split_once(':')?.1, 16).ok();
        let socket = Self {
            port: port(local)?,
            remote_port: (state != LISTENING).then_some(port(remote)?),
            user: user.parse().ok()?,
        };
        (inode != "0").then_some(socket)
    }
}

struct Sockets(Vec<Socket>);

impl Sockets {
    async fn read() -> Result<Self> {
        let mut sockets = Vec::new();
        for table in ["/proc/net/tcp", "/proc/net/tcp6"] {
            let rows = match tokio::fs::read_to_string(table).await {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                rows => rows.with_context(|| format!("cannot read {table}"))?,
            };
            sockets.extend(rows.lines().filter_map(Socket::parse));
        }
        Ok(Self(sockets))
    }

    fn users(&self, port: u16, remote_port: Option<u16>) -> BTreeSet<u32> {
        let such = self
            .0
            .iter()
            .filter(|it| it.port == port && it.remote_port == remote_port);
        such.map(|it| it.user).collect()
    }
}

/// The user who listens at a plain address now.
pub async fn listening_user(url: &str) -> Option<u32> {
    let uri = url
        .parse::<Uri>()
        .ok()
        .filter(|it| it.scheme_str() == Some("http"))?;
    let users = Sockets::read()
        .await
        .ok()?
        .users(uri.port_u16().unwrap_or(80), None);
    users.first().copied().filter(|_| users.len() == 1)
}

/// Connects only to root, to the agent's own user, and to the one that the owner has chosen.
#[derive(Clone)]
pub struct Connector {
    pub chosen_user: Option<u32>,
}

impl Connector {
    async fn connect(self, uri: Uri) -> Result<TokioIo<TcpStream>> {
        let stream = HttpConnector::new().call(uri).await?;
        if cfg!(target_os = "linux") {
            self.check(stream.inner()).await?;
        }
        Ok(stream)
    }

    async fn check(&self, stream: &TcpStream) -> Result<()> {
        let ours = stream.local_addr()?.port();
        let theirs = stream.peer_addr()?.port();
        let sockets = Sockets::read().await?;
        let mut users = sockets.users(theirs, Some(ours));
        if users.is_empty() {
            // A connection that is not yet accepted would have ended with its listener.
            users = sockets.users(theirs, None);
        }
        ensure!(
            !users.is_empty(),
            "cannot tell which user has port {theirs}; if that lasts, use https"
        );
        let trusted = [
            Some(ROOT),
            Some(rustix::process::geteuid().as_raw()),
            self.chosen_user,
        ];
        for user in users {
            ensure!(
                trusted.contains(&Some(user)),
                "nothing is sent while user {user} has port {theirs}; if that is your receiver, set the webhook again"
            );
        }
        Ok(())
    }
}

impl Service<Uri> for Connector {
    type Response = TokioIo<TcpStream>;
    type Error = anyhow::Error;
    type Future = BoxFuture<'static, Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut task::Context) -> task::Poll<Result<()>> {
        task::Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        Box::pin(self.clone().connect(uri))
    }
}
