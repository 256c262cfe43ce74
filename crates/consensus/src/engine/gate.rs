//! No signature of ours leaves the engine before it is on the disk.
//!
//! Simplex syncs before it sends anything, certificates too: five syncs in a row for each block.
//! Only the three that precede a vote are needed, since a certificate that we forget can be fetched
//! or made again. So the engine never waits for the disk. Instead, all that could carry its
//! signature queues here: votes, the certificates that they may have gone into, and news of those
//! certificates. Once it has voted, nothing passes until the [store](super::store) is flushed.
//!
//! **The log's safety therefore rests on the order of steps inside the pinned Simplex**, which its
//! interface does not promise:
//!
//! 1. Its voter writes a vote to the store before it sends it. Otherwise our flush would miss the
//!    vote.
//! 2. It sends the vote before any certificate that includes it is sent or reported. Otherwise the
//!    signature would pass here before we knew that a flush was due.
//!
//! If either changed, a node could forget a vote in a power cut and then contradict it. The test in
//! `order` watches both. Read Simplex's voter again before raising the pin.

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
    /// Votes go only to the node, which decides whether to send them.
    pub holds_votes: bool,
    has_voted: Arc<AtomicBool>,
    /// Called in the engine's own task, at the moment that it lets something out.
    outlet: Arc<dyn Fn(Output) + Send + Sync>,
}

impl Gate {
    /// Also gives the work of keeping it, which ends once nobody takes `calls` and the queue is
    /// empty.
    pub fn new(
        host: Host,
        mut store: Store,
        mesh: Mesh,
        calls: mpsc::UnboundedSender<Call>,
    ) -> (Self, impl Future<Output = Result<(), DiskError>>) {
        let (queue, mut outputs) = mpsc::channel(QUEUE_MAX);
        let gate = Self::with_outlet(move |output| _ = queue.try_send(output));
        let has_voted = gate.has_voted.clone();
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
                        for peer in to {
                            _ = mesh.send(peer, frame.clone());
                        }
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

    pub fn with_outlet(outlet: impl Fn(Output) + Send + Sync + 'static) -> Self {
        Self {
            holds_votes: false,
            has_voted: Arc::default(),
            outlet: Arc::new(outlet),
        }
    }

    pub fn note_vote(&self) {
        self.has_voted.store(true, SeqCst);
    }

    pub fn pass(&self, output: Output) {
        (self.outlet)(output);
    }
}
