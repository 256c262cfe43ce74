//! A port without TLS, for the monitor and the agent, whose callers prove nothing before they hold
//! a descriptor.

use super::{
    open_file_limit,
    sockets::{Class, Duplex, Sockets},
};
use std::{io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::net::TcpListener;

/// Keeps only so many connections, and closes the oldest to make room for a new one.
pub struct PlainListener {
    listener: TcpListener,
    sockets: Arc<Sockets>,
}

impl PlainListener {
    /// It never takes more than an eighth of the process's descriptors, which is half of what links
    /// leave.
    pub fn new(listener: TcpListener, connections_max: usize) -> Self {
        Self {
            listener,
            sockets: Sockets::new(connections_max.min(open_file_limit() / 8)),
        }
    }

    pub fn local_addr(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    pub async fn accept(&self) -> (Duplex, SocketAddr) {
        loop {
            match self.listener.accept().await {
                Ok((stream, caller)) => {
                    return (Duplex(self.sockets.open(stream, Class::Stranger)), caller);
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}
