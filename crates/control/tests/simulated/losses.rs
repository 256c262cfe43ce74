//! A network that loses those of the log's messages that a test picks.

use bulkhead_consensus::LogMessage;
use bulkhead_host::{Host, LinkKind, backend::Connection};
use bulkhead_primitives::codec;
use bulkhead_simulator::tap::{self, Dial, Tap};
use parking_lot::Mutex;
use std::{io, sync::Arc};

pub type IsLost = Arc<Mutex<Box<dyn Fn(&LogMessage) -> bool + Send>>>;

/// A mesh sends only on the links that it dials, so those are the ones to watch.
pub fn inflict(host: &Host, is_lost: &IsLost) -> Host {
    tap::install(host, Lossy(is_lost.clone()))
}

struct Lossy(IsLost);

impl Tap for Lossy {
    async fn dial(&self, dial: Dial<'_>) -> io::Result<Connection> {
        let connection = dial.connect().await?;
        if connection.kind != LinkKind::Log {
            return Ok(connection);
        }
        let is_lost = self.0.clone();
        Ok(tap::rewrite_sent(connection, move |frame| {
            let is_lost = codec::decode(&frame).is_ok_and(|sent| is_lost.lock()(&sent));
            (!is_lost).then_some(frame)
        }))
    }
}
