//! A network that loses the very messages that a test picks.

use bulkhead_host::{
    Host, LinkKind,
    backend::{Acceptor, Attempt, Backends, Connection, Network, Writer},
};
use bulkhead_log::Message;
use bulkhead_primitives::{PublicKey, SecretKey, codec};
use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::Arc;

/// Says whether a message from one machine to another is lost.
type IsLost = Box<dyn FnMut(usize, usize, &Message) -> bool + Send>;
pub type Filter = Arc<Mutex<Option<IsLost>>>;

/// A mesh sends only on the links that it dials, so those are the ones to filter.
pub fn apply(host: &Host, from: usize, filter: &Filter) -> Host {
    let network = Filtered { inner: host.backends().network.clone(), from, filter: filter.clone() };
    Host::new(Backends { network: Arc::new(network), ..host.backends().clone() })
}

struct Filtered {
    inner: Arc<dyn Network>,
    from: usize,
    filter: Filter,
}

struct FilteredWriter {
    inner: Box<dyn Writer>,
    from: usize,
    to: usize,
    filter: Filter,
}

impl Network for Filtered {
    fn listen<'a>(&'a self, address: &'a str, key: &'a SecretKey) -> Attempt<'a, Box<dyn Acceptor>> {
        self.inner.listen(address, key)
    }

    fn connect<'a>(
        &'a self,
        address: &'a str,
        key: &'a SecretKey,
        peer: &'a PublicKey,
        kind: LinkKind,
    ) -> Attempt<'a, Connection> {
        Box::pin(async move {
            let connection = self.inner.connect(address, key, peer, kind).await?;
            let to = address[1..2].parse().unwrap();
            let writer =
                FilteredWriter { inner: connection.writer, from: self.from, to, filter: self.filter.clone() };
            Ok(Connection { writer: Box::new(writer), ..connection })
        })
    }
}

impl Writer for FilteredWriter {
    fn write(&mut self, mut frames: Vec<Bytes>) -> Attempt<'_, ()> {
        if let Some(is_lost) = &mut *self.filter.lock() {
            frames.retain(|frame| !codec::decode(frame).is_ok_and(|sent| is_lost(self.from, self.to, &sent)));
        }
        self.inner.write(frames)
    }
}
