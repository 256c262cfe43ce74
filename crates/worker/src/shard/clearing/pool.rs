//! Deciding how much to get ready before the close: triples, and memory to compute in.
//!
//! Any amount is right: a stream that runs out makes more, and what a window leaves goes to the
//! next (`stock`). The pool starts from what the last round took, and follows the bids
//! once they pass those of that round, or the close is near. When it has all that, it adds enough for a burst that comes with no
//! warning. So a later round makes about as much as it uses.
//!
//! If the administrators expect far more bids than the last round had, it prepares for those at once. It
//! then takes no notice of the smaller sizes that the round passes through, which call for other templates.
//!
//! A bid that is kept waiting at the close is lost, and a triple only costs time. So nothing is made
//! for a burst during the closing rush.
//!
//! Nothing here can affect what is computed.

use crate::shard::{
    clearing::{
        demand::Load, live_window::LiveWindow, stock, streams::busy_streams, table::SampleRequest,
    },
    mailbox::Lifecycle,
};
use bulkhead_engine::{Engine, RoundSize, Unevenness};
use bulkhead_host::Host;
use bulkhead_language::interface::Input;
use bulkhead_mpc_core::{Positions, Usage};
use bulkhead_mpc_net::Computation;
use bulkhead_primitives::Instant;
use bulkhead_protocol::timing;
use parking_lot::Mutex;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

const REVIEW: Duration = Duration::from_millis(100);
/// One part in so many is made beyond each forecast.
const MARGIN_PARTS: u64 = 4;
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
    live: &'a LiveWindow,
    host: &'a Host,
    has_wide_gates: bool,
    arrivals: Arrivals<'a>,
    /// The latest estimate, how many bids it was for, and when it was made.
    usage: Usage,
    bids: u64,
    made_at: Instant,
    samples_taken: usize,
    /// The same of the last window that had bids.
    last_usage: Usage,
    last_bids: u64,
    /// The bids that the administrators expect, or zero if the last window is as good a guide.
    expected_bids: u64,
    /// In a first window with groups, what a burst on top of the bids so far would take. Such a round
    /// takes more products than the rush leaves time to make, and of other templates than its start.
    first_burst: Usage,
    /// What lets any one stream clear the crowded auctions. The rest of it stays in stock.
    for_crowd: Usage,
}

/// Triples and the reserve take an eighth of `memory_bytes` at most.
///
/// The engine runs on `host`. If that contains its panics, the window can go on without a pool.
pub async fn fill(
    live: &LiveWindow,
    engine: &Engine,
    memory_bytes: u64,
    host: Host,
    computation: &Computation,
    arrivals: Arrivals<'_>,
) {
    let mut pool = Pool {
        live,
        engine,
        memory_bytes,
        computation,
        is_stock_settled: false,
        forecast: Forecast {
            live,
            host: &host,
            has_wide_gates: engine.has_wide_gates(),
            arrivals,
            usage: Usage::default(),
            bids: 0,
            made_at: Instant::default(),
            samples_taken: 0,
            last_usage: Usage::default(),
            last_bids: 0,
            expected_bids: 0,
            first_burst: Usage::default(),
            for_crowd: Usage::default(),
        },
    };
    loop {
        tokio::select! {
            biased;
            () = live.mailbox.until(Lifecycle::is_closed) => {}
            () = pool.follow_bids(), if !live.local.process.config.cold => {}
        }
        pool.close().await;
        // The log may yet move the close.
        live.mailbox.until(|it| !it.is_closed()).await;
    }
}

/// The window has been computed, and has taken the stock from `start` to `end`. No forecast is as good a
/// guide to the next.
pub fn note_use(live: &LiveWindow, start: &Positions, end: &Positions) {
    let usage = Usage::between(start, end);
    report_traffic(live, &usage);
    if let Some(demand) = live.role.demand.lock().get_mut(&demand_key(live))
        && demand.loads.keys().next_back() == Some(&live.window.round)
    {
        demand.usage = usage;
        demand.at_most = Usage::at_most_between(start, end);
    }
}

fn demand_key(live: &LiveWindow) -> (u64, u8) {
    (live.rule.first_round, live.window.stage)
}

fn report_traffic(live: &LiveWindow, usage: &Usage) {
    // A product takes one bit to prepare. Openings may be folded to half of this.
    let bits_a_peer = usage.products().saturating_add(usage.opened_bits());
    let local = &live.local;
    local
        .process
        .note_demand(local.shard(live.window), bits_a_peer / 8);
}

/// Tells one computation what to make.
struct Pool<'a> {
    live: &'a LiveWindow,
    engine: &'a Engine,
    memory_bytes: u64,
    computation: &'a Computation,
    forecast: Forecast<'a>,
    is_stock_settled: bool,
}

impl Pool<'_> {
    async fn follow_bids(&mut self) {
        let Self { live, engine, .. } = *self;
        let local = &live.local;
        let process = &local.process;
        // After a move of the close there is no time to wait again.
        if !self.is_stock_settled {
            stock::until_settled(live, self.computation).await;
            self.is_stock_settled = true;
        }
        process
            .view
            .until(|view| !local.listing(view, live.window.round).is_empty())
            .await;
        let demand = live
            .role
            .demand
            .lock()
            .entry(demand_key(live))
            .or_default()
            .clone();
        let last_bids = demand.loads.values().next_back().map_or(0, Load::all_bids);
        let burst_bids = BURST_FACTOR * demand.usual_load().map_or(0, Load::all_bids);
        self.forecast.last_bids = last_bids as u64;
        self.forecast.last_usage = demand.usage;
        let mut burst = estimate_burst(live, engine, self.forecast.host).await;
        let mut wanted = demand.at_most.scaled(11, 10);
        let mut reserve = Reserve::default();
        let mut expected = Usage::default();
        loop {
            if let Some(usage) = self.forecast.renew_expected(engine).await {
                wanted.cover(&usage.scaled(9, 8));
                expected = usage;
            }
            if self.forecast.is_stale() {
                self.forecast.renew(engine).await;
                // Batches differ in which gates they take, so what any sample took stays wanted.
                wanted.cover(&self.forecast.usage.scaled(MARGIN_PARTS + 1, MARGIN_PARTS));
                wanted.cover(
                    &self
                        .forecast
                        .for_crowd
                        .scaled(MARGIN_PARTS + 1, MARGIN_PARTS),
                );
                burst.cover(&self.forecast.first_burst.scaled(9, 8));
            }
            let spare = if is_rush(live) {
                &Usage::default()
            } else {
                &burst
            };
            let bids = self.forecast.bids.max(self.forecast.expected_bids);
            self.want(&wanted, last_bids.max(bids as usize), spare, burst_bids);
            let opened_bits = (self.forecast.usage.opened_bits()).max(expected.opened_bits());
            let room_bytes = self.memory_bytes / 16;
            reserve
                .grow(&process.host, opened_bits.min(room_bytes))
                .await;
            process.host.sleep(REVIEW.max(live.gathering_pause())).await;
        }
    }

    async fn close(&mut self) {
        let Self { live, engine, .. } = *self;
        if self.forecast.bids > 0 {
            let load = Load {
                auctions: self.forecast.auctions(),
                bids: self.forecast.arrivals.bids.lock().clone(),
            };
            let mut demands = live.role.demand.lock();
            let demand = demands.entry(demand_key(live)).or_default();
            demand.note(live.window.round, load, self.forecast.for_all_bids());
        }
        if self.forecast.is_outgrown() {
            // The log now takes a while to agree, and the processors have nothing else to do.
            self.forecast.renew(engine).await;
        }
        let bids = self.forecast.bids_so_far() as usize;
        self.want(&self.forecast.for_all_bids(), bids, &Usage::default(), bids);
    }

    fn want(&self, usage: &Usage, bids: usize, burst: &Usage, burst_bids: usize) {
        let Self { live, engine, .. } = *self;
        let auctions = self.forecast.auctions();
        let streams_for = |bids| busy_streams(&live.rule.program, engine, auctions, bids);
        let most_products = products_max(self.memory_bytes);
        // Half the room is left for templates that this window's own bids turn out to call for.
        let most_spare = BURST_PRODUCTS_MAX.min(most_products / 2);
        self.computation.want_with_spare(
            &usage.with_products(usage.products().min(most_products)),
            streams_for(bids),
            &burst.with_products(burst.products().min(most_spare)),
            streams_for(burst_bids),
        );
    }
}

/// What made-up auctions take. Even ones would take other templates than a real round, for up to half of
/// its products.
fn estimate(engine: &Engine, stage: u8, auctions: usize, bids: &[usize]) -> Usage {
    let mut stages = engine.estimate_with(Unevenness::Market, auctions, bids);
    stages.swap_remove(stage.into()).usage
}

/// What either kind of burst would take. Longer lists take other templates, so this is no multiple
/// of the usual need.
async fn estimate_burst(live: &LiveWindow, engine: &Engine, host: &Host) -> Usage {
    let stage = live.window.stage;
    let demand = live
        .role
        .demand
        .lock()
        .entry(demand_key(live))
        .or_default()
        .clone();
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
    let estimating = move || {
        let mut usage = Usage::default();
        for auctions in [auctions, BURST_FACTOR * auctions] {
            usage.cover(&estimate(&engine, stage, auctions, &bids));
        }
        usage.scaled(9, 8)
    };
    let usage = host.compute(estimating).await;
    live.role
        .demand
        .lock()
        .entry(demand_key(live))
        .or_default()
        .burst = Some((usual, usage.clone()));
    usage
}

impl Forecast<'_> {
    fn auctions(&self) -> usize {
        let local = &self.live.local;
        local
            .listing(&local.process.view(), self.live.window.round)
            .len()
    }

    fn bids_so_far(&self) -> u64 {
        self.arrivals.bids.lock().iter().sum::<usize>() as u64
    }

    /// What the bids that the administrators expect would take, whenever their number has changed. They
    /// speak of a first stage, whose lists share them evenly.
    async fn renew_expected(&mut self, engine: &Engine) -> Option<Usage> {
        let LiveWindow { local, window, .. } = self.live;
        let in_auction = local
            .process
            .view()
            .deployment(local.deployment)
            .expected_bids;
        if in_auction == 0 || window.stage > 0 {
            return None;
        }
        let auctions = self.auctions();
        let bids = u64::from(in_auction) * auctions as u64;
        if 2 * bids <= 3 * self.last_bids || bids.abs_diff(self.expected_bids) <= bids / 8 {
            return None;
        }
        self.expected_bids = bids;

        let interface = engine.interface();
        let is_list = |it: &Input| it.stage == 0 && !it.of_group && !interface.is_single(it);
        let lists = interface.inputs.iter().filter(|it| is_list(it)).count();
        let of_input = |it| {
            if is_list(it) {
                bids as usize / lists
            } else {
                auctions
            }
        };
        let load = Load {
            auctions,
            bids: interface.inputs.iter().map(of_input).collect(),
        };
        let key = demand_key(self.live);
        let known = self
            .live
            .role
            .demand
            .lock()
            .get(&key)
            .and_then(|it| it.expected.clone());
        if let Some((_, usage)) = known.filter(|(known, _)| known.is_close_to(&load)) {
            return Some(usage);
        }
        let (engine, bids) = (engine.clone(), load.bids.clone());
        let usage = self
            .host
            .compute(move || estimate(&engine, 0, auctions, &bids))
            .await;
        let mut demands = self.live.role.demand.lock();
        demands.entry(key).or_default().expected = Some((load, usage.clone()));
        Some(usage)
    }

    /// Whether it is too far from the bids to be scaled to them. A few bids take far more products each
    /// than many do, since every layer takes whole groups.
    fn is_outgrown(&self) -> bool {
        self.bids == 0 || 2 * self.bids_so_far() > 3 * self.bids.max(self.last_bids)
    }

    fn is_stale(&self) -> bool {
        let bids = self.bids_so_far();
        let is_near_close = self.live.time_left() <= timing::NEAR_CLOSE;
        // What the last window took is wanted already.
        let is_covered = bids <= self.last_bids;
        let parts = match (is_near_close, is_covered) {
            // So is most of what the expected bids will take.
            _ if 4 * bids < 3 * self.expected_bids => return false,
            _ if bids < self.expected_bids => MARGIN_PARTS,
            (false, true) => return false,
            // A window that stays much smaller may call for other templates.
            (true, true) => 2,
            (false, false) => MARGIN_PARTS,
            // With wide gates even a few more bids may do so.
            (true, false) if self.has_wide_gates => 16,
            (true, false) => 8,
        };
        let is_time = self.host.now() >= self.made_at + DRY_RUN_GAP;
        is_time && bids > self.bids + self.bids / parts
    }

    /// The latest estimate or what the last window took, whichever was for more nearly as many bids,
    /// scaled to those that have come.
    fn for_all_bids(&self) -> Usage {
        let bids = self.bids_so_far();
        if bids.abs_diff(self.last_bids) < bids.abs_diff(self.bids) {
            return self.last_usage.scaled(bids, self.last_bids);
        }
        self.usage.scaled(bids, self.bids)
    }

    async fn renew(&mut self, engine: &Engine) {
        let local = &self.live.local;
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
                let auctions = self.auctions();
                let estimating = move || estimate(&engine, stage, auctions, &bids);
                self.host.compute(estimating).await
            }
        };
        report_traffic(self.live, &self.usage);
        self.bids = total;
        self.made_at = local.process.host.now();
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
        let local = &self.live.local;
        let size = RoundSize {
            auctions: local.listing(&local.process.view(), window.round).len(),
            bids: sample.all_bids as usize,
        };
        let streams = busy_streams(&self.live.rule.program, &engine, size.auctions, size.bids);
        let looks_ahead = engine.has_groups()
            && self.has_wide_gates
            && self.last_bids == 0
            && !is_rush(self.live);
        let room_bytes = local.share_of(local.process.config.memory_bytes) / 4;
        let rehearse = move || {
            let batch = sample.lot.into_batch(window).ok()?;
            let burst = if looks_ahead {
                engine.usage_with_more_bids(&batch, BURST_FACTOR, room_bytes)
            } else {
                None
            };
            let usage = engine.usage_of(batch, size)?;
            let crowd = sample
                .crowd
                .and_then(|lot| engine.usage_of(lot.into_batch(window).ok()?, size));
            Some((usage.scaled(sample.all_bids, sample.bids), burst, crowd))
        };
        let (mut usage, burst, crowd) = self.host.compute(rehearse).await?;
        if crowd.is_some() && streams > 1 {
            // The other auctions have a stream fewer.
            usage = usage.scaled(streams.into(), u64::from(streams) - 1);
        }
        let crowd = crowd.unwrap_or_default().scaled(streams.into(), 1);
        self.for_crowd = crowd.with_products(crowd.products().min(usage.products()));
        self.first_burst = burst.unwrap_or_default();
        Some(usage)
    }
}

/// Whether the window closes within its least time.
fn is_rush(live: &LiveWindow) -> bool {
    let process = &live.local.process;
    let view = process.view();
    let deployment = view.deployment(live.local.deployment);
    let least_time = deployment.schedules.of(live.window.round).least_time();
    process.host.wall_clock() + least_time >= deployment.close_of(live.window)
}

/// Memory that has been touched, and goes back to the allocator at the close for the computation to
/// find there. The kernel takes longer to hand over a fresh page than the computation takes to fill
/// it. What the last computation has freed is not enough, since results and new sheets have taken some of that.
#[derive(Default)]
struct Reserve(Vec<Vec<u8>>);

impl Reserve {
    /// Small enough for the gaps that the allocator has, so that those count.
    const PIECE_BYTES: usize = 4 << 20;
    const PIECES_MAX: u64 = 80;

    /// The computation takes about a byte for each bit that it opens.
    async fn grow(&mut self, host: &Host, bytes: u64) {
        let pieces = (bytes / Self::PIECE_BYTES as u64).min(Self::PIECES_MAX);
        while (self.0.len() as u64) < pieces {
            self.0
                .push(host.compute(|| vec![1; Self::PIECE_BYTES]).await);
        }
    }
}
