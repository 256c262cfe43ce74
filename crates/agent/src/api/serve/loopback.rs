//! Plain http to a receiver on this machine. Any user can take its port while it is down, so a
//! connection is used only once the kernel has told whose it is.

use anyhow::{Context, Result, ensure};
use axum::http::Uri;
use futures::future::BoxFuture;
use hyper_util::{client::legacy::connect::HttpConnector, rt::TokioIo};
use socket2::{Domain, Socket, Type};
use std::{
    io::{self, Read},
    net::{IpAddr, SocketAddr},
    task,
};
use tokio::net::TcpStream;
use tower_service::Service;

const ROOT: u32 = 0;

/// The user whose TCP socket at `local` is connected to `remote`, or listens if there is no `remote`.
/// `None` if there is no such socket, or no process has accepted it yet. The layouts are those of
/// sock_diag(7), which answers at once, where `/proc/net/tcp` takes tens of milliseconds.
fn user_of(local: SocketAddr, remote: Option<SocketAddr>) -> io::Result<Option<u32>> {
    const AF_NETLINK: i32 = 16;
    const NETLINK_SOCK_DIAG: i32 = 4;
    const SOCK_DIAG_BY_FAMILY: u16 = 20;
    const NLM_F_REQUEST: u16 = 1;
    const IPPROTO_TCP: u8 = 6;
    const REQUEST_BYTES: u32 = 72;
    const USER_OFFSET: usize = 80;
    const INODE_OFFSET: usize = 84;

    let remote = remote.unwrap_or(SocketAddr::new(local.ip(), 0));
    let family = i32::from(Domain::for_address(local)) as u8;
    // struct nlmsghdr
    let mut request = Vec::from(REQUEST_BYTES.to_ne_bytes());
    request.extend(SOCK_DIAG_BY_FAMILY.to_ne_bytes());
    request.extend(NLM_F_REQUEST.to_ne_bytes());
    request.extend([0; 8]);
    // struct inet_diag_req_v2, for any state, interface and cookie
    request.extend([family, IPPROTO_TCP, 0, 0]);
    request.extend([u8::MAX; 4]);
    request.extend(local.port().to_be_bytes());
    request.extend(remote.port().to_be_bytes());
    for address in [local.ip(), remote.ip()] {
        match address {
            IpAddr::V4(it) => request.extend(it.octets().into_iter().chain([0; 12])),
            IpAddr::V6(it) => request.extend(it.octets()),
        }
    }
    request.extend([0; 4]);
    request.extend([u8::MAX; 8]);

    let mut kernel = Socket::new(
        AF_NETLINK.into(),
        Type::DGRAM,
        Some(NETLINK_SOCK_DIAG.into()),
    )?;
    kernel.send(&request)?;
    let mut answer = [0; 256];
    let length = kernel.read(&mut answer)?;
    if length < INODE_OFFSET + 4 || answer[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() {
        return Ok(None);
    }
    let word =
        |offset: usize| u32::from_ne_bytes(std::array::from_fn(|index| answer[offset + index]));
    // One that is not accepted passes for root's.
    Ok((word(INODE_OFFSET) != 0).then_some(word(USER_OFFSET)))
}

/// The user who listens at a plain address now.
pub fn listening_user(url: &str) -> Option<u32> {
    let uri = url.parse::<Uri>().ok()?;
    if !cfg!(target_os = "linux") || uri.scheme_str() != Some("http") {
        return None;
    }
    let address = uri.host()?.trim_matches(['[', ']']).parse().ok()?;
    user_of(SocketAddr::new(address, uri.port_u16().unwrap_or(80)), None).ok()?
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
            self.check(stream.inner())?;
        }
        Ok(stream)
    }

    fn check(&self, stream: &TcpStream) -> Result<()> {
        let theirs = stream.peer_addr()?;
        let unknown = || format!("cannot tell which user has {theirs}; if that lasts, use https");
        // In this order, since a connection that is not yet accepted ends with its listener.
        let listener = user_of(theirs, None).with_context(unknown)?;
        let acceptor = user_of(theirs, Some(stream.local_addr()?)).with_context(unknown)?;
        let user = acceptor.or(listener).with_context(unknown)?;
        let own = rustix::process::geteuid().as_raw();
        ensure!(
            user == ROOT || user == own || Some(user) == self.chosen_user,
            "nothing is sent while user {user} has {theirs}; if that is your receiver, set the webhook again"
        );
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
