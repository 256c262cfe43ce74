//! Deciding how much to get ready before the close: prepared products, and memory to compute in.
//!
//! Any amount is right: a stream that runs out makes more. The aim is that none does, and that little is wasted.
//! So the pool follows the bids as they arrive, and starts from what the last round was expected to take.
//!
//! Nothing here can affect what is computed.

use super::{
    clearing::Clearing,
    table::SampleRequest,
    window::{LULL, Live},
};
use bulkhead_engine::Engine;
use bulkhead_host::Host;
use bulkhead_joint::Computation;
use bulkhead_primitives::{Instant, Time};
use bulkhead_protocol::timing;
use bulkhead_sharing::Usage;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

const REVIEW: Duration = Duration::from_millis(100);
/// Far from the close there is time to catch up with any bids, and each review may cost a rehearsal.
const CALM_REVIEW: Duration = Duration::from_secs(5);
/// A rehearsal on real bids takes an eighth of the engine's work for a round, so they are kept this far apart.
const REHEARSAL_GAP: Duration = Duration::from_secs(1);
/// A product takes a bit for its correction. Our part of it, which is kept for laggards, is the spool's concern.
const PRODUCTS_A_BYTE: u64 = 8;

/// How the pool learns of the bids that have come so far.
pub struct Arrivals<'a> {
    /// For each input.
    pub bids: &'a Mutex<Vec<usize>>,
    pub samples: mpsc::Sender<SampleRequest>,
}

/// What the window is expected to use.
struct Forecast<'a> {
    live: &'a Live,
    host: &'a Host,
    has_wide_gates: bool,
    arrivals: Arrivals<'a>,
    /// The latest estimate, how many bids it was for, and when it was made.
    usage: Usage,
    bids: u64,
    made_at: Instant,
    samples_taken: usize,
}

/// Prepared products and the reserve take an eighth of `memory_bytes` at most.
///
/// The engine runs on `host`. If that contains its panics, the window can go on without a pool.
pub async fn fill(clearing: &Clearing, host: Host, computation: &Computation, arrivals: Arrivals<'_>) {
    let Clearing { live, engine, .. } = clearing;
    let memory_bytes = clearing.effort.memory_bytes;
    let (post, worker) = (&live.post, &live.post.worker);
    let most_products = memory_bytes / 16 * PRODUCTS_A_BYTE;
    // With fewer auctions than streams, the later streams get none.
    let busy_streams =
        || u8::try_from(post.listing(&worker.view(), live.window.round).len()).unwrap_or(u8::MAX);
    let want = |usage: &Usage| {
        computation.want(&usage.with_products(usage.products().min(most_products)), busy_streams())
    };
    let mut forecast = Forecast {
        live,
        host: &host,
        has_wide_gates: engine.has_wide_gates(),
        arrivals,
        usage: Usage::default(),
        bids: 0,
        made_at: Instant::default(),
        samples_taken: 0,
    };

    let ahead = async {
        if let Some(previous) = post.previous(live.window) {
            post.archive.published(previous).await;
            worker.host.sleep(LULL).await;
        }
        worker.view.until(|view| post.listing(view, live.window.round).len() > 0).await;
        let usual = post.usual_usage.lock().get(&live.window.stage).cloned().unwrap_or_default();
        let mut wanted = usual.scaled(11, 10);
        let mut reserve = Reserve::default();
        loop {
            if forecast.is_stale() {
                forecast.renew(engine).await;
                // Batches differ in which gates they take, so what any sample took stays wanted.
                wanted.cover(&forecast.usage.scaled(5, 4));
            }
            want(&wanted);
            // The allocator has kept what the last round used.
            let opened_bits = forecast.usage.opened_bits().saturating_sub(usual.opened_bits());
            reserve.grow(&worker.host, opened_bits.min(memory_bytes / 16)).await;
            worker.host.sleep(review_period(live)).await;
        }
    };
    tokio::select! {
        biased;
        () = live.mailbox.progress.until(|progress| progress.closed) => {}
        () = ahead, if !worker.config.cold => {}
    }
    if forecast.bids > 0 {
        post.usual_usage.lock().insert(live.window.stage, forecast.for_all_bids());
    }

    // The log now takes a while to agree, and the processors have nothing else to do.
    if forecast.bids == 0 {
        forecast.renew(engine).await;
    }
    want(&forecast.for_all_bids());
}

impl Forecast<'_> {
    fn bids_so_far(&self) -> u64 {
        self.arrivals.bids.lock().iter().sum::<usize>() as u64
    }

    fn is_stale(&self) -> bool {
        if self.has_wide_gates {
            let is_time = self.host.now() >= self.made_at + REHEARSAL_GAP;
            return is_time && self.bids_so_far() > self.bids + self.bids / 16;
        }
        self.bids_so_far() > self.bids + self.bids / 8
    }

    /// The latest estimate, scaled up for the bids that have come since.
    fn for_all_bids(&self) -> Usage {
        self.usage.scaled(self.bids_so_far(), self.bids)
    }

    async fn renew(&mut self, engine: &Engine) {
        let post = &self.live.post;
        let bids = self.arrivals.bids.lock().clone();
        let total = bids.iter().sum::<usize>() as u64;
        if total == 0 {
            return;
        }
        // With wide gates it matters which templates are used, and that depends on the lengths of the real lists.
        let rehearsed = if engine.has_wide_gates() { self.rehearse(engine).await } else { None };
        self.usage = match rehearsed {
            Some(usage) => usage,
            None => {
                let engine = engine.clone();
                let stage = self.live.window.stage;
                let auctions = post.listing(&post.worker.view(), self.live.window.round).len();
                self.host
                    .compute(move || engine.estimate(auctions, &bids).swap_remove(stage.into()).usage)
                    .await
            }
        };
        self.bids = total;
        self.made_at = post.worker.host.now();
    }

    /// Runs one stream's worth of the auctions with their secrets blanked, and scales that up.
    async fn rehearse(&mut self, engine: &Engine) -> Option<Usage> {
        let (answer, sample) = oneshot::channel();
        let request = SampleRequest { offset: self.samples_taken, answer };
        self.samples_taken += 1;
        self.arrivals.samples.send(request).await.ok()?;
        let sample = sample.await.ok()??;
        let engine = engine.clone();
        let window = self.live.window;
        let rehearse = move || {
            let usage = engine.usage_of(sample.lot.into_batch(window).ok()?)?;
            Some(usage.scaled(sample.all_bids, sample.bids))
        };
        self.host.compute(rehearse).await
    }
}

fn review_period(live: &Live) -> Duration {
    let post = &live.post;
    let close = post.worker.view().deployment(post.deployment).close_of(post.shard(live.window));
    // A window that is closed by hand may close at any moment.
    if close == Time::NEVER {
        return REVIEW;
    }
    let calm_left = close.since(post.worker.host.wall_clock() + timing::NEAR_CLOSE);
    calm_left.clamp(REVIEW, CALM_REVIEW)
}

/// Memory that has been touched, and goes back to the allocator at the close for the computation to find there.
/// The kernel takes longer to hand over a fresh page than the computation takes to fill it.
#[derive(Default)]
struct Reserve(Vec<Vec<u8>>);

impl Reserve {
    const PIECE_BYTES: usize = 31 << 20;
    const PIECES_MAX: u64 = 8;

    /// The computation takes about a byte for each bit that it opens.
    async fn grow(&mut self, host: &Host, bytes: u64) {
        let pieces = (bytes / Self::PIECE_BYTES as u64).min(Self::PIECES_MAX);
        while (self.0.len() as u64) < pieces {
            self.0.push(host.compute(|| vec![1; Self::PIECE_BYTES]).await);
        }
    }
}
