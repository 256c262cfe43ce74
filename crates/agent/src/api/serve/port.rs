//! Serving HTTP on a port that strangers can reach.

use bulkhead_host::{Duplex, PlainListener};
use std::{io, net::SocketAddr};

/// Axum's own listener keeps every connection for as long as its caller likes, until the process has no file
/// descriptor left for its disk. This one keeps a bounded number.
pub struct HttpPort(pub PlainListener);

impl axum::serve::Listener for HttpPort {
    type Io = Duplex;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Duplex, SocketAddr) {
        self.0.accept().await
    }

    fn local_addr(&self) -> io::Result<SocketAddr> {
        self.0.local_addr()
    }
}
