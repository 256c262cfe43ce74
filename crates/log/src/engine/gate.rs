//! No signature of ours leaves the engine before it is on the disk.
//!
//! Simplex syncs before it sends anything, certificates too: five syncs in a row for each block. Only the
//! three that precede a vote are needed, since a certificate that we forget can be fetched or made again. So
//! the engine never waits for the disk. Instead, all that could carry its signature queues here: votes, the
//! certificates that they may have gone into, and news of those certificates. Once it has voted, nothing
//! passes until the [store](super::store) is flushed.
//!
//! This rests on the engine's voter writing a vote and then sending it, in one step, before it can see any
//! certificate that includes the vote; and on every certificate passing through the voter on its way out.

use super::{Call, Store};
use bulkhead_host::{DiskError, Host, Mesh};
use bulkhead_primitives::OperatorId;
use bytes::Bytes;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};
use tokio::sync::mpsc;

/// Only a disk that stands still fills the queue. What does not fit is as good as lost on the way.
const QUEUE_MAX: usize = 4096;

pub(super) enum Output {
    Frame(Vec<OperatorId>, Bytes),
    Call(Call),
}

#[derive(Clone)]
pub(super) struct Gate {
    has_voted: Arc<AtomicBool>,
    queue: mpsc::Sender<Output>,
}

impl Gate {
    /// Also gives the work of keeping it, which ends once nobody takes `calls` and the queue is empty.
    pub fn new(
        host: Host,
        mut store: Store,
        mesh: Mesh,
        calls: mpsc::UnboundedSender<Call>,
    ) -> (Self, impl Future<Output = Result<(), DiskError>>) {
        let (queue, mut outputs) = mpsc::channel(QUEUE_MAX);
        let has_voted = Arc::new(AtomicBool::new(false));
        let gate = Self { has_voted: has_voted.clone(), queue };
        let keep = async move {
            loop {
                let output = tokio::select! {
                    biased;
                    Some(output) = outputs.recv() => output,
                    () = calls.closed() => return Ok(()),
                };
                if has_voted.swap(false, SeqCst) {
                    let start = host.now();
                    store.flush().await?;
                    calls.send(Call::Flushed(host.now().since(start))).ok();
                }
                match output {
                    Output::Frame(to, frame) => {
                        to.into_iter().for_each(|peer| _ = mesh.send(peer, frame.clone()))
                    }
                    Output::Call(call) => _ = calls.send(call),
                }
                if outputs.is_empty() && store.is_overgrown() {
                    store.compact().await?;
                }
            }
        };
        (gate, keep)
    }

    pub fn note_vote(&self) {
        self.has_voted.store(true, SeqCst);
    }

    pub fn pass(&self, output: Output) {
        self.queue.try_send(output).ok();
    }
}
