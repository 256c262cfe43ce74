//! Looking up host names, which other operators choose.
//!
//! The system's resolver blocks a thread, cannot be cancelled, and may take as long as the name's
//! owner likes. So each lookup has a thread of its own, which nothing else ever needs, and each
//! peer has only so many at once. A lookup keeps its place until the resolver returns, even if
//! nobody waits for it any more.

use bulkhead_primitives::PublicKey;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread,
};
use tokio::sync::{Notify, watch};

/// We dial only operators, so this bounds the threads of the whole process too.
const LOOKUPS_A_PEER_MAX: usize = 8;

/// Turns `"host:port"` into addresses. It may block.
pub type Resolver = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

pub fn system_resolver() -> Resolver {
    Arc::new(|address| Ok(address.to_socket_addrs()?.collect()))
}

/// `None` until the resolver has returned.
type Answer = watch::Receiver<Option<Result<Vec<SocketAddr>, String>>>;

pub struct Names {
    resolver: Resolver,
    /// For each peer, the lookups that are running.
    running: Mutex<BTreeMap<PublicKey, BTreeMap<String, Answer>>>,
    finished: Notify,
}

impl Names {
    pub fn new(resolver: Resolver) -> Arc<Self> {
        Arc::new(Self {
            resolver,
            running: Mutex::default(),
            finished: Notify::new(),
        })
    }

    /// Where `address` is. The lookup counts against `peer`, who is said to be there.
    pub async fn look_up(
        self: &Arc<Self>,
        address: &str,
        peer: &PublicKey,
    ) -> io::Result<Vec<SocketAddr>> {
        if let Ok(numeric) = address.parse() {
            return Ok(vec![numeric]);
        }
        let mut answer = loop {
            let finished = self.finished.notified();
            if let Some(answer) = self.join_or_start(address, peer)? {
                break answer;
            }
            finished.await;
        };
        let answer = answer
            .wait_for(Option::is_some)
            .await
            .map_err(io::Error::other)?
            .clone();
        answer.unwrap_or(Ok(Vec::new())).map_err(io::Error::other)
    }

    /// `None` if the peer has as many lookups running as it may.
    fn join_or_start(
        self: &Arc<Self>,
        address: &str,
        peer: &PublicKey,
    ) -> io::Result<Option<Answer>> {
        let mut running = self.running.lock();
        let lookups = running.entry(peer.clone()).or_default();
        // All links to one worker share a lookup, so an honest operator's one dead name takes one
        // place.
        if let Some(answer) = lookups.get(address) {
            return Ok(Some(answer.clone()));
        }
        if lookups.len() >= LOOKUPS_A_PEER_MAX {
            return Ok(None);
        }
        let (publish, answer) = watch::channel(None);
        let names = self.clone();
        let name = address.to_owned();
        let owner = peer.clone();
        thread::Builder::new()
            .name("lookup".into())
            .spawn(move || {
                let found = (names.resolver)(&name).map_err(|error| error.to_string());
                names.running.lock().entry(owner).or_default().remove(&name);
                publish.send_replace(Some(found));
                names.finished.notify_waiters();
            })?;
        lookups.insert(address.into(), answer.clone());
        Ok(Some(answer))
    }
}
