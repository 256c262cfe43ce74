//! The port through which a page on this machine reaches the process that wrote it.
//!
//! The page is a [file](super::page). A [guard] keeps strangers off the port, and all that
//! passes through it is [encrypted](super::channel).

use super::{
    HttpPort,
    channel::{self, Channel, ChannelKey},
    guard::{self, Guard},
    page::{self, PageSource},
    socket::Backlog,
    write_privately,
};
use crate::api::Caller;
use anyhow::{Context, Result};
use axum::{
    Extension, Router,
    middleware::{from_fn, from_fn_with_state},
};
use bulkhead_host::PlainListener;
use std::{io, net::Ipv4Addr, os::unix::ffi::OsStrExt, path::Path, sync::Arc};
use tokio::net::TcpListener;

/// Other users of the machine can reach the port.
const CONNECTIONS_MAX: usize = 512;

pub struct PagePort {
    listener: TcpListener,
    guard: Arc<Guard>,
    key: ChannelKey,
}

impl PagePort {
    /// Listens on the loopback interface. Port 0 is any that is free.
    pub async fn open(port: u16) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await;
        let listener = listener.with_context(|| format!("cannot listen on port {port}"))?;
        Ok(Self {
            guard: Arc::new(Guard::new(listener.local_addr()?)),
            listener,
            key: ChannelKey::random(),
        })
    }

    /// Writes a page to a file, and gives the address to open. The port and the secrets are in the
    /// fragment, which a browser sends to nobody.
    pub fn write_page(&self, source: PageSource, folder: &Path, name: &str) -> io::Result<String> {
        let file = folder.canonicalize()?.join(name);
        write_privately(&file, page::as_one_file(source).as_bytes())?;
        let path = page::escaped(file.as_os_str().as_bytes());
        let Guard { address, token } = &*self.guard;
        let key = self.key.for_the_page();
        Ok(format!("file://{path}#{address}/{token}/{key}"))
    }

    /// Answers the page's requests by these routes. The page also asks for `/v1/status`, with any answer.
    pub async fn serve(self, routes: Router) -> io::Result<()> {
        self.serve_after(routes, Vec::new()).await
    }

    /// A change from the page comes after all that waits in these backlogs.
    pub(super) async fn serve_after(
        self,
        routes: Router,
        backlogs: Vec<Backlog>,
    ) -> io::Result<()> {
        let guarded = through_channel(routes)
            .layer(Extension(Arc::new(Channel::new(self.key, backlogs))))
            .layer(Extension(Caller::Owner))
            .layer(from_fn_with_state(self.guard, guard::refuse_strangers));
        let port = HttpPort(PlainListener::new(self.listener, CONNECTIONS_MAX));
        axum::serve(port, guarded).await
    }
}

/// The API routes by the request that was inside the message.
pub(super) fn through_channel(api: Router) -> Router {
    Router::new()
        .fallback_service(api)
        .layer(from_fn(channel::translate))
}
