//! A network that loses those of the log's messages that a test picks.

use bulkhead_consensus::Message;
use bulkhead_host::{
    Host, LinkKind,
    backend::{Acceptor, Attempt, Backends, Connection, Network, Writer},
};
use bulkhead_primitives::{PublicKey, SecretKey, codec};
use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::Arc;

pub type IsLost = Arc<Mutex<Box<dyn Fn(&Message) -> bool + Send>>>;

/// A mesh sends only on the links that it dials, so those are the ones to watch.
pub fn inflict(host: &Host, is_lost: &IsLost) -> Host {
    let network = Arc::new(Lossy(host.backends().network.clone(), is_lost.clone()));
    Host::new(Backends {
        network,
        ..host.backends().clone()
    })
}

struct Lossy<T>(T, IsLost);

impl Network for Lossy<Arc<dyn Network>> {
    fn listen<'a>(
        &'a self,
        address: &'a str,
        key: &'a SecretKey,
    ) -> Attempt<'a, Box<dyn Acceptor>> {
        self.0.listen(address, key)
    }

    fn connect<'a>(
        &'a self,
        address: &'a str,
        key: &'a SecretKey,
        peer: &'a PublicKey,
        kind: LinkKind,
    ) -> Attempt<'a, Connection> {
        Box::pin(async move {
            let mut connection = self.0.connect(address, key, peer, kind).await?;
            if kind == LinkKind::Log {
                connection.writer = Box::new(Lossy(connection.writer, self.1.clone()));
            }
            Ok(connection)
        })
    }
}

impl Writer for Lossy<Box<dyn Writer>> {
    fn write(&mut self, mut frames: Vec<Bytes>) -> Attempt<'_, ()> {
        frames.retain(|frame| !codec::decode(frame).is_ok_and(|sent| self.1.lock()(&sent)));
        self.0.write(frames)
    }
}
