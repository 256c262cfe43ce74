//! One connection between two keys.

use crate::{
    Host, Sender,
    backend::{Acceptor, Connection, Reader},
};
use bulkhead_primitives::{PublicKey, SecretKey};
use bytes::Bytes;
use std::{future::poll_fn, io, time::Duration};

/// How long a closed link goes on trying to write its last frames.
const LINGER: Duration = Duration::from_secs(2);

/// How much memory one peer may cost.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Limits {
    /// The largest frame that we take from the peer. A larger one ends the connection.
    pub frame_bytes: usize,
    /// How much may wait to be written to the peer. An empty queue takes a frame of any size.
    pub queue_bytes: usize,
}

/// A connection. It lasts until it breaks or its receiver is dropped.
pub struct Link {
    pub peer: PublicKey,
    pub sender: Sender,
    pub receiver: Receiver,
}

pub struct Receiver {
    reader: Box<dyn Reader>,
    frame_bytes_max: usize,
    sender: Sender,
    ended: bool,
}

impl Receiver {
    /// The next frame, or `None` once the connection is over. Cancelling this loses nothing.
    pub async fn recv(&mut self) -> Option<Bytes> {
        if self.ended {
            return None;
        }
        let frame = poll_fn(|context| self.reader.poll_read(context, self.frame_bytes_max)).await;
        if frame.is_err() {
            self.ended = true;
            self.sender.close();
        }
        frame.ok()
    }

    /// Changes the limit on frames, as when a peer's first frame has said what it comes for.
    pub fn limit_frames(&mut self, frame_bytes: usize) {
        self.frame_bytes_max = frame_bytes;
    }
}

impl Drop for Receiver {
    fn drop(&mut self) {
        self.sender.close();
    }
}

/// Takes connections from anyone who proves to hold some key. Dropping it frees the address.
pub struct Listener {
    host: Host,
    acceptor: Box<dyn Acceptor>,
}

impl Listener {
    /// The address that was bound, with its port filled in.
    pub fn address(&self) -> String {
        self.acceptor.address()
    }

    /// Cancelling this loses nothing.
    pub async fn accept(&mut self) -> Incoming {
        let connection = poll_fn(|context| self.acceptor.poll_accept(context)).await;
        Incoming { host: self.host.clone(), connection }
    }
}

/// A connection of which nothing has been read yet. Drop it to turn it away.
pub struct Incoming {
    host: Host,
    connection: Connection,
}

impl Incoming {
    pub fn peer(&self) -> &PublicKey {
        &self.connection.peer
    }

    pub fn admit(self, limits: Limits) -> Link {
        let Self { host, connection: Connection { peer, reader, mut writer } } = self;
        let sender = Sender::new(limits.queue_bytes);
        let (outbox, clock) = (sender.clone(), host.clone());
        host.spawn(async move {
            tokio::select! {
                biased;
                _ = outbox.drain_into(&mut *writer, &clock) => outbox.close(),
                () = async { outbox.closed().await; clock.sleep(LINGER).await } => {}
            }
            outbox.take();
        })
        .detach();
        let receiver =
            Receiver { reader, frame_bytes_max: limits.frame_bytes, sender: sender.clone(), ended: false };
        Link { peer, sender, receiver }
    }
}

impl Host {
    /// Listens as `key` at `"host:port"`. Port 0 is any free one.
    pub async fn listen(&self, address: &str, key: &SecretKey) -> io::Result<Listener> {
        Ok(Listener { host: self.clone(), acceptor: self.backends().network.listen(address, key).await? })
    }

    /// Tries once to reach `peer` at `"host:port"`. See [`Self::dial`] for a link that mends itself.
    pub async fn connect(
        &self,
        address: &str,
        key: &SecretKey,
        peer: &PublicKey,
        limits: Limits,
    ) -> io::Result<Link> {
        let connection = self.backends().network.connect(address, key, peer).await?;
        Ok(Incoming { host: self.clone(), connection }.admit(limits))
    }
}
