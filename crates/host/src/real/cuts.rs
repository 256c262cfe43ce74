//! Telling a counterpart that is cut off from one that is short of cores. Its kernel acknowledges what we send
//! however far behind its process is, and ours sends a keep-alive whenever our process has been silent for a second.

use super::{keep_alive, sockets::Socket};
use crate::backend::{CUT_MIN, Cuts};
use bulkhead_primitives::PublicKey;
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::Duration,
};

const NAP: Duration = Duration::from_millis(100);

/// The connections that we have dialled to counterparts.
#[derive(Clone, Default)]
pub struct Lines(Arc<Mutex<Vec<Line>>>);

type Line = (PublicKey, Weak<Socket>);

#[derive(Default)]
struct Watch(Mutex<BTreeSet<PublicKey>>);

impl Lines {
    pub fn add(&self, peer: &PublicKey, socket: &Arc<Socket>) {
        socket.with_stream(keep_alive::set_watchful);
        let mut lines = self.0.lock();
        lines.retain(|(_, socket)| socket.strong_count() > 0);
        lines.push((peer.clone(), Arc::downgrade(socket)));
    }

    /// The kernel forgets a cut once it is over. So a thread looks until the watch is dropped, since a task may be late.
    pub fn watch(&self) -> Arc<dyn Cuts> {
        let watch = Arc::new(Watch::default());
        let weak = Arc::downgrade(&watch);
        let lines = self.clone();
        let keep_watch = move || {
            while weak.upgrade().map(|it| lines.note_cuts(&it)).is_some() {
                std::thread::sleep(NAP);
            }
        };
        let thread = std::thread::Builder::new().name("cuts".into());
        if let Err(error) = thread.spawn(keep_watch) {
            tracing::warn!(%error, "cannot start a thread");
        }
        watch
    }

    fn note_cuts(&self, watch: &Watch) {
        let lines = self.0.lock().clone();
        for (peer, socket) in lines {
            if socket.upgrade().is_some_and(|it| it.is_cut_for(CUT_MIN)) {
                watch.0.lock().insert(peer);
            }
        }
    }
}

impl Cuts for Watch {
    fn take(&self) -> BTreeSet<PublicKey> {
        std::mem::take(&mut *self.0.lock())
    }
}
