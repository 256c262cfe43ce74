//! Deciding how much to get ready before the close: triples, and memory to compute in.
//!
//! Any amount is right: a stream that runs out makes more, and what a window leaves goes to the
//! next (`stock`). The pool starts from what the last round was expected to take, and follows the
//! bids as they arrive. When it has all that, it adds enough for a burst that comes with no
//! warning. So a later round makes about as much as it uses.
//!
//! A bid that is kept waiting at the close is lost, and a triple only costs time. So nothing is made
//! for a burst during the closing rush.
//!
//! Nothing here can affect what is computed.

use crate::shard::{
    clearing::{Clearing, busy_streams, stock, table::SampleRequest},
    window::{Lifecycle, WindowTask},
};
use bulkhead_engine::{Engine, RoundSize};
use bulkhead_host::Host;
use bulkhead_mpc_core::Usage;
use bulkhead_mpc_net::Computation;
use bulkhead_primitives::{Instant, Time};
use bulkhead_protocol::timing;
use parking_lot::Mutex;
use std::{collections::BTreeMap, time::Duration};
use tokio::sync::{mpsc, oneshot};

const REVIEW: Duration = Duration::from_millis(100);
/// Far from the close there is time to catch up with any bids, and each review may cost a dry run.
const CALM_REVIEW: Duration = Duration::from_secs(5);
/// A dry run on real bids takes an eighth of the engine's work for a round, so they are kept this
/// far apart.
const DRY_RUN_GAP: Duration = Duration::from_secs(1);
/// A product takes a bit for its correction. Our part of it, which is kept for laggards, is the
/// spool's concern.
const PRODUCTS_A_BYTE: u64 = 8;

/// A burst has so many times the usual bids, in the usual auctions or in as many times more.
const BURST_FACTOR: usize = 5;
/// A rule that takes more for a burst would keep the links busy for minutes on end.
const BURST_PRODUCTS_MAX: u64 = 1 << 31;

/// The size of one shard of one window.
#[derive(Clone, Default)]
struct Load {
    auctions: usize,
    /// For each input.
    bids: Vec<usize>,
}

impl Load {
    fn all_bids(&self) -> usize {
        self.bids.iter().sum()
    }

    fn is_close_to(&self, other: &Self) -> bool {
        let is_close = |one: usize, other: usize| one.abs_diff(other) <= one / 8;
        is_close(self.auctions, other.auctions) && is_close(self.all_bids(), other.all_bids())
    }
}

/// What the latest windows of one stage were like.
#[derive(Clone, Default)]
pub struct Demand {
    /// What the last one was expected to use.
    usage: Usage,
    /// Of the last two that had bids, by round.
    loads: BTreeMap<u64, Load>,
    /// The latest estimate for a burst, and the usual load that it was made from.
    burst: Option<(Load, Usage)>,
}

impl Demand {
    fn note(&mut self, round: u64, load: Load, usage: Usage) {
        self.usage = usage;
        self.loads.insert(round, load);
        if self.loads.len() > 2 {
            self.loads.pop_first();
        }
    }

    /// The smaller of the last two, so that one burst does not call for another on top of it.
    fn usual_load(&self) -> Option<&Load> {
        self.loads.values().min_by_key(|load| load.all_bids())
    }
}

/// The corrections of so many products take a sixteenth of the memory.
pub fn products_max(memory_bytes: u64) -> u64 {
    memory_bytes / 16 * PRODUCTS_A_BYTE
}

/// How the pool learns of the bids that have come so far.
pub struct Arrivals<'a> {
    /// For each input.
    pub bids: &'a Mutex<Vec<usize>>,
    pub samples: mpsc::Sender<SampleRequest>,
}

/// What the window is expected to use.
struct Forecast<'a> {
    live: &'a WindowTask,
    host: &'a Host,
    has_wide_gates: bool,
    arrivals: Arrivals<'a>,
    /// The latest estimate, how many bids it was for, and when it was made.
    usage: Usage,
    bids: u64,
    made_at: Instant,
    samples_taken: usize,
}

/// Triples and the reserve take an eighth of `memory_bytes` at most.
///
/// The engine runs on `host`. If that contains its panics, the window can go on without a pool.
pub async fn fill(
    clearing: &Clearing,
    host: Host,
    computation: &Computation,
    arrivals: Arrivals<'_>,
) {
    let Clearing { live, engine, .. } = clearing;
    let memory_bytes = clearing.bytes_before_the_close();
    let server = &live.server;
    let worker = &live.server.worker;
    let most_products = products_max(memory_bytes);
    let streams_for = |bids: usize| {
        busy_streams(
            server,
            engine,
            server.listing(&worker.view(), live.window.round).len(),
            bids,
        )
    };
    let want = |usage: &Usage, streams: u8, burst: &Usage, burst_streams: u8| {
        // Half the room is left for templates that this window's own bids turn out to call for.
        let burst = burst.with_products(
            burst
                .products()
                .min(most_products / 2)
                .min(BURST_PRODUCTS_MAX),
        );
        let usage = usage.with_products(usage.products().min(most_products));
        computation.want_with_spare(&usage, streams, &burst, burst_streams);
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
        stock::until_settled(live, computation).await;
        worker
            .view
            .until(|view| server.listing(view, live.window.round).len() > 0)
            .await;
        let demand = server
            .demand
            .lock()
            .entry(live.window.stage)
            .or_default()
            .clone();
        let last_bids = demand.loads.values().next_back().map_or(0, Load::all_bids);
        let burst_bids = BURST_FACTOR * demand.usual_load().map_or(0, Load::all_bids);
        let usual = demand.usage;
        let burst = estimate_burst(live, engine, &host).await;
        let mut wanted = usual.scaled(11, 10);
        let mut reserve = Reserve::default();
        loop {
            if forecast.is_stale() {
                forecast.renew(engine).await;
                // Batches differ in which gates they take, so what any sample took stays wanted.
                wanted.cover(&forecast.usage.scaled(5, 4));
            }
            let spare = if is_rush(live) {
                &Usage::default()
            } else {
                &burst
            };
            let expected_bids = last_bids.max(forecast.bids as usize);
            want(
                &wanted,
                streams_for(expected_bids),
                spare,
                streams_for(burst_bids),
            );
            // The allocator has kept what the last round used.
            let opened_bits = forecast
                .usage
                .opened_bits()
                .saturating_sub(usual.opened_bits());
            reserve
                .grow(&worker.host, opened_bits.min(memory_bytes / 16))
                .await;
            worker.host.sleep(review_period(live)).await;
        }
    };
    tokio::select! {
        biased;
        () = live.mailbox.until(Lifecycle::is_closed) => {}
        () = ahead, if !worker.config.cold => {}
    }
    if forecast.bids > 0 {
        let auctions = server.listing(&worker.view(), live.window.round).len();
        let load = Load {
            auctions,
            bids: forecast.arrivals.bids.lock().clone(),
        };
        let usage = forecast.for_all_bids();
        server
            .demand
            .lock()
            .entry(live.window.stage)
            .or_default()
            .note(live.window.round, load, usage);
    }

    // The log now takes a while to agree, and the processors have nothing else to do.
    if forecast.bids == 0 {
        forecast.renew(engine).await;
    }
    let streams = streams_for(forecast.bids_so_far() as usize);
    want(
        &forecast.for_all_bids(),
        streams,
        &Usage::default(),
        streams,
    );
}

/// What either kind of burst would take. Longer lists take other templates, so this is no multiple
/// of the usual need.
async fn estimate_burst(live: &WindowTask, engine: &Engine, host: &Host) -> Usage {
    let stage = live.window.stage;
    let demand = live.server.demand.lock().entry(stage).or_default().clone();
    let Some(usual) = demand.usual_load().cloned() else {
        return Usage::default();
    };
    // Each new estimate has its own mix of templates, and would add those to the stock.
    if let Some((load, usage)) = demand.burst
        && load.is_close_to(&usual)
    {
        return usage;
    }
    let engine = engine.clone();
    let auctions = usual.auctions;
    let bids: Vec<_> = usual.bids.iter().map(|bids| BURST_FACTOR * bids).collect();
    let estimate = move || {
        let mut usage = Usage::default();
        for auctions in [auctions, BURST_FACTOR * auctions] {
            usage.cover(
                &engine
                    .estimate(auctions, &bids)
                    .swap_remove(stage.into())
                    .usage,
            );
        }
        usage.scaled(9, 8)
    };
    let usage = host.compute(estimate).await;
    live.server.demand.lock().entry(stage).or_default().burst = Some((usual, usage.clone()));
    usage
}

impl Forecast<'_> {
    fn bids_so_far(&self) -> u64 {
        self.arrivals.bids.lock().iter().sum::<usize>() as u64
    }

    fn is_stale(&self) -> bool {
        // With wide gates a few more bids may call for other templates.
        let parts = if self.has_wide_gates { 16 } else { 8 };
        let is_time = self.host.now() >= self.made_at + DRY_RUN_GAP;
        is_time && self.bids_so_far() > self.bids + self.bids / parts
    }

    /// The latest estimate, scaled up for the bids that have come since.
    fn for_all_bids(&self) -> Usage {
        self.usage.scaled(self.bids_so_far(), self.bids)
    }

    async fn renew(&mut self, engine: &Engine) {
        let server = &self.live.server;
        let bids = self.arrivals.bids.lock().clone();
        let total = bids.iter().sum::<usize>() as u64;
        if total == 0 {
            return;
        }
        // The counts alone do not tell: the need depends on the lengths of the real lists, and on
        // how many senders each has.
        self.usage = match self.rehearse(engine).await {
            Some(usage) => usage,
            None => {
                let engine = engine.clone();
                let stage = self.live.window.stage;
                let auctions = server
                    .listing(&server.worker.view(), self.live.window.round)
                    .len();
                self.host
                    .compute(move || {
                        engine
                            .estimate(auctions, &bids)
                            .swap_remove(stage.into())
                            .usage
                    })
                    .await
            }
        };
        // A product takes one bit to prepare. Openings may be folded to half of this.
        let bits_a_peer = self
            .usage
            .products()
            .saturating_add(self.usage.opened_bits());
        server
            .worker
            .note_demand(self.live.window.shard(server.index), bits_a_peer / 8);
        self.bids = total;
        self.made_at = server.worker.host.now();
    }

    /// Runs one stream's worth of the auctions with their secrets blanked, and scales that up.
    async fn rehearse(&mut self, engine: &Engine) -> Option<Usage> {
        let (answer, sample) = oneshot::channel();
        let request = SampleRequest {
            offset: self.samples_taken,
            answer,
        };
        self.samples_taken += 1;
        self.arrivals.samples.send(request).await.ok()?;
        let sample = sample.await.ok()??;
        let engine = engine.clone();
        let window = self.live.window;
        let server = &self.live.server;
        let size = RoundSize {
            auctions: server.listing(&server.worker.view(), window.round).len(),
            bids: sample.all_bids as usize,
        };
        let rehearse = move || {
            let usage = engine.usage_of(sample.lot.into_batch(window).ok()?, size)?;
            Some(usage.scaled(sample.all_bids, sample.bids))
        };
        self.host.compute(rehearse).await
    }
}

/// Whether the window closes within its least time.
fn is_rush(live: &WindowTask) -> bool {
    let worker = &live.server.worker;
    let view = worker.view();
    let deployment = view.deployment(live.server.deployment);
    worker.host.wall_clock() + deployment.schedule.least_time() >= deployment.close_of(live.window)
}

fn review_period(live: &WindowTask) -> Duration {
    let server = &live.server;
    let close = server
        .worker
        .view()
        .deployment(server.deployment)
        .close_of(live.window);
    // A window that is closed by hand may close at any moment.
    if close == Time::NEVER {
        return REVIEW;
    }
    let calm_left = close.since(server.worker.host.wall_clock() + timing::NEAR_CLOSE);
    calm_left.clamp(REVIEW, CALM_REVIEW)
}

/// Memory that has been touched, and goes back to the allocator at the close for the computation to
/// find there. The kernel takes longer to hand over a fresh page than the computation takes to fill
/// it.
#[derive(Default)]
struct Reserve(Vec<Vec<u8>>);

impl Reserve {
    const PIECE_BYTES: usize = 31 << 20;
    const PIECES_MAX: u64 = 8;

    /// The computation takes about a byte for each bit that it opens.
    async fn grow(&mut self, host: &Host, bytes: u64) {
        let pieces = (bytes / Self::PIECE_BYTES as u64).min(Self::PIECES_MAX);
        while (self.0.len() as u64) < pieces {
            self.0
                .push(host.compute(|| vec![1; Self::PIECE_BYTES]).await);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_burst_is_not_the_usual_load_and_two_are() {
        let mut demand = Demand::default();
        for (round, bids, usual) in [
            (0, 100, 100),
            (1, 500, 100),
            (2, 100, 100),
            (3, 500, 100),
            (4, 500, 500),
        ] {
            demand.note(
                round,
                Load {
                    auctions: 1,
                    bids: vec![bids],
                },
                Usage::default(),
            );
            assert_eq!(demand.usual_load().map(Load::all_bids), Some(usual));
        }
    }
}
