//! A network that loses or rewrites the very messages that a test picks.

use bulkhead_consensus::Message;
use bulkhead_host::{
    Host, LinkKind,
    backend::{Acceptor, Attempt, Backends, Connection, Network, Writer},
};
use bulkhead_primitives::{PublicKey, SecretKey, codec};
use bytes::Bytes;
use parking_lot::Mutex;
use std::sync::Arc;

/// Says what travels in place of a message from one machine to another.
type Rewrite = Box<dyn FnMut(usize, usize, Message) -> Vec<Message> + Send>;
pub type Filter = Arc<Mutex<Option<Rewrite>>>;

/// A mesh sends only on the links that it dials, so those are the ones to filter.
pub fn apply(host: &Host, from: usize, filter: &Filter) -> Host {
    let network = Filtered {
        inner: host.backends().network.clone(),
        from,
        filter: filter.clone(),
    };
    Host::new(Backends {
        network: Arc::new(network),
        ..host.backends().clone()
    })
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
    fn listen<'a>(
        &'a self,
        address: &'a str,
        key: &'a SecretKey,
    ) -> Attempt<'a, Box<dyn Acceptor>> {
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
            let writer = FilteredWriter {
                inner: connection.writer,
                from: self.from,
                to,
                filter: self.filter.clone(),
            };
            Ok(Connection {
                writer: Box::new(writer),
                ..connection
            })
        })
    }
}

impl Writer for FilteredWriter {
    fn write(&mut self, mut frames: Vec<Bytes>) -> Attempt<'_, ()> {
        if let Some(rewrite) = &mut *self.filter.lock() {
            for frame in std::mem::take(&mut frames) {
                match codec::decode(&frame) {
                    Ok(sent) => {
                        frames.extend(rewrite(self.from, self.to, sent).iter().map(codec::encode))
                    }
                    Err(_) => frames.push(frame),
                }
            }
        }
        self.inner.write(frames)
    }
}
