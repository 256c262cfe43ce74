//! One operator's part in the secure multi-party computation (MPC) of one shard of one window.
//!
//! The network is asynchronous, and t of the 3t + 1 operators may be Byzantine. Preprocessing makes
//! Beaver triples, and the online phase spends them, with one robust opening for a layer of gates.
//!
//! A [`Computation`] makes triples with the operator's counterparts, ahead of need or on demand.
//! Once the shard's inputs are agreed it hands out [`Stream`]s, each of which is an
//! [`MpcBackend`](bulkhead_mpc_core::MpcBackend). The algebra is in `bulkhead_mpc_core`. This crate
//! decides what to send when, and promises:
//!
//! - **It finishes whatever t operators do**, and however frames are lost, repeated or reordered.
//!   Whoever lacks something asks again, and everyone answers for as long as its computation lives.
//!   So keep it until the shard is certified, even when its own streams are done: a laggard may
//!   turn out to be needed.
//! - **It keeps no durable state.** All that it signs is a pure function of the seeds and the
//!   inputs, so a computation that is started again from nothing sends the same bytes.
//! - **Timers decide only what is tried**: when to ask again, and when to stop waiting for all
//!   operators and prove instead. No value and no accusation depends on one.
//! - **A peer's reach is limited.** It can make us buffer, for each stream, a few megabytes or a
//!   few times what the declared link holds in flight. It can make us resend what we sent at a
//!   limited rate, and prove or answer once for each block that an honest operator wants. Work on a
//!   block that this window is not expected to use waits its turn, and never runs beside the
//!   streams.
//!
//! A window takes its products from a [stock](bulkhead_mpc_core::StockName) that earlier windows
//! may have drawn on, and their [`Leftovers`] save making its blocks again. Nothing else passes
//! from one computation to the next.
//!
//! Being blamed lowers no threshold. A blamed operator's word is looked at last, and only if the
//! others' does not suffice. It gets our vectors only once a stream has ended or stalled.
//!
//! What was sent is kept for laggards to ask for: a bit for each product and each opened bit. It
//! goes into a [`Spool`], so beyond that spool's budget memory grows only by some tens of bytes for
//! each block and each vector.

mod audit;
mod context;
mod exchange;
#[cfg(test)]
mod golden;
mod jobs;
mod leftovers;
mod per_operator;
mod pool;
mod retry_timer;
mod sent;
mod stream;
mod supply;
mod triple_block;
pub mod wire;

pub use leftovers::Leftovers;
pub use stream::{Stream, Waited};
pub use wire::FRAME_BYTES_MAX;

use bulkhead_host::{Host, Spool, Task};
use bulkhead_mpc_core::{
    CarryPads, CircuitsSerial, Evidence, PadCache, Seeds, StockCursor, TripleLayout, Usage,
};
use bulkhead_primitives::{Digest, LiveRoster, OperatorId, SecretKey, Shard, Window};
use bytes::Bytes;
use context::Context;
use exchange::Exchange;
use parking_lot::Mutex;
use pool::TriplePool;
use std::{sync::Arc, time::Duration};
use tokio::sync::Notify;
use wire::{MpcMessage, Part, Series, Want};

/// How often we look for what is overdue.
const RETRY_TICK: Duration = Duration::from_millis(100);

pub struct Config {
    pub host: Host,
    pub roster: LiveRoster,
    pub key: SecretKey,
    /// This operator's, of the window's epoch. They give the masks of gates and proofs.
    pub seeds: Arc<Seeds>,
    /// The same, for the window's random values and the pads on its carry. Those must be the same whenever
    /// it is computed, so they may be of an earlier [branch](Seeds::in_branch).
    pub window_seeds: Arc<Seeds>,
    pub shard: Shard,
    /// The caller runs these very circuits, and delivers only frames that were sent under this
    /// serial.
    pub serial: CircuitsSerial,
    pub shape: TripleLayout,
    /// The caller delivers only frames that were sent for this stock. It may prepare on a guess,
    /// but evaluates only once the log has made the cursor final.
    pub cursor: StockCursor,
    /// Until the streams are handed out we hold no more than this, whatever we want and whatever
    /// the peers make.
    pub products_max: u64,
    pub network: Network,
    /// Goes in front of every frame, so that the caller can route frames without copying them.
    pub prefix: Bytes,
    /// Keeps what we have sent.
    pub spool: Spool,
}

/// The links between operators, as the deployment declares them. It sets paces, timers and the form
/// of vectors, and decides no value. All operators must be given the same.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Network {
    pub round_trip: Duration,
    /// What one operator can send to all its peers together.
    pub bytes_a_second: u64,
}

impl Network {
    /// One machine, or one data centre.
    pub const LOCAL: Self = Self {
        round_trip: Duration::from_millis(1),
        bytes_a_second: 1_250_000_000,
    };

    /// Folding halves the bytes of an opening and costs some arithmetic, which only a slower link
    /// repays.
    fn is_worth_folding(self) -> bool {
        self.bytes_a_second < Self::LOCAL.bytes_a_second
    }
}

/// Where a computation's output goes. Neither method may block, or call back into the computation.
pub trait Sink: Send + Sync + 'static {
    /// Sends a frame to that operator's counterpart, or loses it.
    fn send(&self, to: OperatorId, frame: Bytes);

    /// Called at most once for each operator, with evidence that holds.
    fn accuse(&self, evidence: Evidence);
}

/// Dropping it stops all its work. Drop its streams with it, since they would wait for ever.
pub struct Computation {
    shared: Arc<Shared>,
    _tasks: Vec<Task>,
}

/// What the computation's tasks and streams share. Nothing heavy is done under a lock.
struct Shared {
    context: Context,
    pool: Mutex<TriplePool>,
    signals: pool::Signals,
    streams: Vec<Channel>,
}

/// One stream's openings.
struct Channel {
    exchange: Mutex<Exchange>,
    /// Enough vectors may have arrived for the next opening.
    arrived: Notify,
}

impl Computation {
    /// Frames that were sent to us before this call need not be kept: they are asked for again.
    ///
    /// Leftovers of any other stock are ignored.
    pub fn start(config: Config, leftovers: Option<Leftovers>, sink: impl Sink) -> Self {
        let host = config.host.clone();
        let streams = config.shape.streams();
        let channel = |stream| Channel {
            exchange: Mutex::new(Exchange::new(stream)),
            arrived: Notify::new(),
        };
        let context = Context::new(config, Arc::new(sink));
        let shared = Arc::new(Shared {
            pool: Mutex::new(TriplePool::new(&context, leftovers)),
            context,
            signals: pool::Signals::new(streams),
            streams: (0..streams).map(channel).collect(),
        });
        let mut tasks: Vec<_> = (0..pool::task_count(&shared.context))
            .map(|_| host.spawn_heavy(pool::work(shared.clone())))
            .collect();
        tasks.push(host.spawn(pool::time_out_stragglers(shared.clone())));
        tasks.push(host.spawn(pool::pace(shared.clone())));
        tasks.push(host.spawn(retry(shared.clone())));
        shared.context.broadcast(&MpcMessage::Hello);
        // A peer may have inherited fewer blocks than we have.
        for peer in shared.context.peers() {
            shared.start_afresh(peer);
        }
        Self {
            shared,
            _tasks: tasks,
        }
    }

    pub fn serial(&self) -> CircuitsSerial {
        self.shared.context.serial
    }

    /// The window that founded the stock.
    pub fn founder(&self) -> Window {
        self.shared.context.stock.founder.window
    }

    /// The finished blocks that the streams have not used up. The computation keeps them too.
    pub fn leftovers(&self) -> Leftovers {
        self.shared.pool.lock().leftovers(&self.shared.context)
    }

    /// Takes a frame, without its prefix, from a link that only `from` can have written to. It is
    /// quick.
    pub fn deliver(&self, from: OperatorId, frame: Bytes) {
        let context = &self.shared.context;
        if context.peers().any(|peer| peer == from)
            && let Ok(message) = MpcMessage::decode(frame)
            && message.fits(from, context.shard, context.shape)
        {
            self.shared.receive(from, message);
        }
    }

    /// Says that the link to a peer is new, so that both ask at once for the vectors that the old
    /// one lost.
    pub fn reconnected(&self, to: OperatorId) {
        self.shared.context.send(to, &MpcMessage::Hello);
        self.shared.start_afresh(to);
    }

    /// Prepares for so many gates in all, evenly over the first `streams`, in place of whatever was
    /// wanted before. Operators need not want the same: each joins in whatever t + 1 others are
    /// making.
    pub fn want(&self, usage: &Usage, streams: u8) {
        self.want_with_spare(usage, streams, &Usage::default(), streams);
    }

    /// As [`Self::want`]. After that, and until the streams are handed out, it prepares enough for
    /// `burst` in all.
    pub fn want_with_spare(&self, usage: &Usage, streams: u8, burst: &Usage, burst_streams: u8) {
        let wanted = self.blocks_for(usage, streams);
        let spare = self.blocks_for(burst, burst_streams);
        self.shared
            .with_pool(|pool, turn| pool.want(turn, &wanted, &spare));
    }

    /// For each series, the first block that these gates would not touch.
    fn blocks_for(&self, usage: &Usage, streams: u8) -> Vec<(Series, u32)> {
        let Context { shape, start, .. } = &self.shared.context;
        let streams = streams.min(shape.streams());
        let mut all = Vec::new();
        for (template, groups) in usage.scaled(1, streams.into()).groups() {
            if groups == 0 {
                continue;
            }
            for stream in 0..streams {
                let end = groups.saturating_add(start.get(stream, template).into());
                let blocks = end.div_ceil(shape.gate_groups(template) as u64);
                let blocks = u32::try_from(blocks).unwrap_or(u32::MAX);
                all.push((Series { stream, template }, blocks));
            }
        }
        all
    }

    /// How many products are made and not yet taken by a stream.
    pub fn ready_ands(&self) -> u64 {
        self.shared
            .pool
            .lock()
            .ready_products(self.shared.context.shape)
    }

    /// How many products this computation has begun to make. Inherited ones do not count.
    pub fn made_ands(&self) -> u64 {
        self.shared.pool.lock().made_products
    }

    /// Says that there is evidence against an operator.
    pub fn blame(&self, operator: OperatorId) {
        self.shared.context.blame(operator);
    }

    /// The shard's streams, in order; `None` if they were handed out before, since masks serve only
    /// once.
    ///
    /// Call it only when the log has fixed the cursor, and the inputs of the whole window. `inputs`
    /// must be a hash of all that decides the streams' calls under this serial. `previous` are the
    /// carry pads of the window before, under that window's own epoch; they may be absent only if
    /// nothing reads them.
    pub fn evaluate(
        &self,
        inputs: Digest,
        pads: Arc<PadCache>,
        previous: Option<CarryPads>,
    ) -> Option<Vec<Stream>> {
        // A second set of streams would start at the same masks, perhaps with other inputs.
        let is_first = self.shared.with_pool(TriplePool::begin_evaluation);
        if !is_first {
            return None;
        }
        let previous = previous.map(Arc::new);
        let mut streams = Vec::new();
        for number in 0..self.shared.context.shape.streams() {
            let shared = self.shared.clone();
            streams.push(Stream::new(
                shared,
                number,
                inputs,
                pads.clone(),
                previous.clone(),
            ));
        }
        Some(streams)
    }
}

impl Shared {
    fn channel(&self, stream: u8) -> &Channel {
        &self.streams[usize::from(stream)]
    }

    fn receive(&self, from: OperatorId, message: MpcMessage) {
        let context = &self.context;
        if message.is_request() && !context.admit_request(from) {
            return;
        }
        match message {
            MpcMessage::Hello => self.start_afresh(from),
            MpcMessage::Progress {
                stream,
                blocks,
                vectors,
            } => {
                for (template, blocks) in blocks {
                    self.with_pool(|pool, turn| {
                        pool.note_missed(turn, from, Series { stream, template }, blocks)
                    });
                }
                self.channel(stream)
                    .exchange
                    .lock()
                    .note_missed(context, from, vectors);
            }
            MpcMessage::Block {
                series,
                index,
                part,
            } => {
                let has_lost_bulk = matches!(part, Part::Want(Want::Products | Want::TripleProof));
                self.with_pool(|pool, turn| pool.receive(turn, from, series, index, part));
                if has_lost_bulk {
                    self.tell_progress(from, series.stream);
                }
            }
            MpcMessage::Vector {
                name,
                signature,
                shares,
            } => {
                let channel = self.channel(name.stream);
                let vector = exchange::Received {
                    sender: from,
                    signature,
                    shares,
                };
                if channel.exchange.lock().receive(context, name.index, vector) {
                    channel.arrived.notify_one();
                }
            }
            MpcMessage::WantVectors {
                stream,
                first,
                count,
            } => {
                self.channel(stream)
                    .exchange
                    .lock()
                    .resend(context, from, first, count);
                self.tell_progress(from, stream);
            }
            MpcMessage::ProbeVectors { stream } => {
                let vectors = self.channel(stream).exchange.lock().sent_vectors();
                context.send(
                    from,
                    &MpcMessage::Progress {
                        stream,
                        blocks: Vec::new(),
                        vectors,
                    },
                );
            }
        }
    }

    /// Whatever was on its way between us and this peer may be lost.
    fn start_afresh(&self, peer: OperatorId) {
        for stream in 0..self.context.shape.streams() {
            self.channel(stream)
                .exchange
                .lock()
                .forget_requests(&self.context, peer);
            self.tell_progress(peer, stream);
        }
    }

    /// Lets a peer that has fallen behind ask for each thing at once, and not after a wait.
    fn tell_progress(&self, to: OperatorId, stream: u8) {
        let blocks = self.pool.lock().started_blocks(stream);
        let vectors = self.channel(stream).exchange.lock().sent_vectors();
        if !blocks.is_empty() || vectors > 0 {
            self.context.send(
                to,
                &MpcMessage::Progress {
                    stream,
                    blocks,
                    vectors,
                },
            );
        }
    }
}

async fn retry(shared: Arc<Shared>) {
    loop {
        if shared.pool.lock().is_at_rest() {
            shared.signals.busy.notified().await;
        }
        shared.context.host.sleep(RETRY_TICK).await;
        shared.with_pool(TriplePool::retry);
        for channel in &shared.streams {
            let settled = channel.exchange.lock().retry(&shared.context);
            for opening in &settled {
                audit::audit(&shared.context, opening);
            }
        }
    }
}
