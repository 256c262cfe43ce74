//! From bids to results: the table, the triples, and the engine over the MPC.
//!
//! No share is sent before every intake shard's stream has ended in a manifest. Only an
//! [`AgreedSet`] makes one, and only the log can bring that about.

pub mod carry_transfer;
mod demand;
mod inflow;
mod keys_ahead;
pub mod live_window;
mod loads;
pub mod output_keys;
mod pace;
mod persistent;
mod pool;
pub mod role;
pub mod shuffle;
pub mod stock;
mod streams;
mod table;

use crate::{
    process::Process,
    shard::{
        attempts::Effort,
        clearing::{
            keys_ahead::derive_ahead,
            live_window::LiveWindow,
            loads::Inherited,
            output_keys::OutputKeys,
            pace::FINAL_STRETCH,
            shuffle::Page,
            streams::{LeftOver, Part, busy_streams, run_stream},
            table::{AgreedTable, SampleRequest, Table, UnresolvedBatch},
        },
        failure::CannotCompute,
        local::LocalShard,
        mailbox::Lifecycle,
    },
    wire::{Manifest, MpcHeader},
};
use bulkhead_deployment::sizing::BATCH_BYTES_MIN;
use bulkhead_engine::{Auction, Engine, RoundSize};
use bulkhead_host::{DiskError, Host, Mesh, SpoolBudget, Task};
use bulkhead_intake::{AgreedSet, KeptSheet};
use bulkhead_mpc_core::{Evidence, PadCache, Seeds, StockCursor};
use bulkhead_mpc_net::{Computation, Sink};
use bulkhead_primitives::{Digest, OperatorId, Window, codec};
use bulkhead_protocol::{
    circuits::{Circuits, Cost},
    ledger::WindowState,
    record::Carry,
    results::ShardResult,
    salt::ShardSalt,
    seal::agreed_set_digest,
    stock::Continuation,
    view::FeedState,
};
use bulkhead_records::{record, results::Results};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{collections::VecDeque, future::pending, sync::Arc, time::Duration};
use tokio::sync::mpsc;

/// With less, the table would go to disk in runs of a few bids each.
const TABLE_BYTES_MIN: u64 = 4 << 20;

pub struct Computed {
    pub agreed: Arc<AgreedSet>,
    pub results: Arc<Results>,
    pub cleared: ShardResult,
    pub bids: u64,
    pub cost: Cost,
    /// See [`Pace::busy`](bulkhead_protocol::circuits::Pace::busy).
    pub busy: Duration,
    /// Where the next window can go on in the stock.
    pub continuation: Option<Continuation>,
}

struct Outlet {
    mesh: Mesh,
    process: Arc<Process>,
}

impl Sink for Outlet {
    fn send(&self, to: OperatorId, frame: Bytes) {
        self.mesh.send(to, frame);
    }

    fn accuse(&self, evidence: Evidence) {
        self.process.accuse(evidence);
    }
}

/// One attempt at a window, under one serial.
#[derive(Clone)]
pub struct Clearing {
    live: LiveWindow,
    /// It contains panics, so all of the attempt's tasks are started on it.
    host: Host,
    circuits: Circuits,
    engine: Engine,
    /// With less memory it prepares less and runs fewer batches at once. It sends the same bytes
    /// all the same.
    effort: Effort,
}

impl Clearing {
    /// These must be our own release's circuits.
    pub fn new(
        live: &LiveWindow,
        engine: &Engine,
        host: Host,
        circuits: Circuits,
        effort: Effort,
    ) -> Self {
        let engine = bulkhead_deployment::tuned(engine, &circuits);
        Self {
            live: live.clone(),
            host,
            circuits,
            engine,
            effort,
        }
    }

    /// What the table, the triples and the pages that are touched ahead each have a sixteenth of.
    pub fn bytes_before_the_close(&self) -> u64 {
        let worker_bytes = self.live.local.process.config.memory_bytes;
        crate::memory::less_quic(self.effort.memory_bytes, worker_bytes)
    }

    /// Leaves its computation in the workspace, where the peers' frames find it.
    pub async fn run(self) -> Result<Computed, CannotCompute> {
        let live = &self.live;
        let local = &live.local;
        let seeds = local
            .process
            .view
            .find(|view| view.seeds_of(live.window))
            .await;
        let owners = local
            .process
            .view()
            .deployment(local.deployment)
            .pad_owners(live.window.round);
        let pads = Arc::new(PadCache::for_bids(seeds.clone(), local.deployment, owners));
        let outputs = &self.engine.interface().outputs;
        let has_private = outputs.iter().any(|output| output.is_private());
        let output_keys = live.role.output_keys.of(local.deployment, &seeds);
        let _deriving = has_private.then(|| {
            self.host
                .spawn(derive_ahead(live.clone(), output_keys.clone()))
        });

        let bids = Arc::new(Mutex::new(Vec::new()));
        let room_bytes = TABLE_BYTES_MIN.max(self.bytes_before_the_close() / 16);
        let overflow = self.host.spool(&SpoolBudget::new(0));
        let table = Table::new(
            &live.rule.program,
            local.sharding(live.window),
            pads,
            room_bytes,
            overflow,
        );
        let (samples, sample_requests) = mpsc::channel(1);
        let (page_sender, pages) = mpsc::unbounded_channel();
        let manifests = self.host.spawn(inflow::gather(live.clone(), page_sender));
        let filling = self.host.spawn_heavy(fill_table(
            self.clone(),
            table,
            pages,
            manifests,
            sample_requests,
            bids.clone(),
        ));

        // The log changes an open window's cursor once at most, usually just after the window
        // before is published.
        loop {
            let cursor = self
                .cursor_in(&local.process.view())
                .ok_or(CannotCompute::ListingForgotten)?;
            let computation = Arc::new(self.start_computation(seeds.clone(), cursor.clone()));
            *live.workspace.computation.lock() = Some(computation.clone());
            let support = async {
                futures::join!(
                    shun_the_blamed(&local.process, &computation),
                    self.prepare(
                        &computation,
                        pool::Arrivals {
                            bids: &bids,
                            samples: samples.clone()
                        }
                    )
                );
                pending().await
            };
            tokio::pin!(support);
            let is_final = tokio::select! {
                biased;
                is_final = self.becomes_final(&cursor) => is_final,
                never = &mut support => return never,
            };
            if !is_final {
                continue;
            }
            let main = async {
                let inputs = filling.await?;
                let agreed = live.mailbox.agreed_set().await;
                evaluate(&self, &computation, cursor, inputs, agreed, &output_keys).await
            };
            return tokio::select! {
                biased;
                never = support => never,
                computed = main => computed,
            };
        }
    }

    fn cursor_in(&self, view: &FeedState) -> Option<StockCursor> {
        let LiveWindow { local, window, .. } = &self.live;
        view.deployment(local.deployment)
            .stock_cursor(local.shard(*window), self.circuits.serial)
    }

    /// Waits until the window is agreed with this cursor, or the log gives another.
    async fn becomes_final(&self, cursor: &StockCursor) -> bool {
        let LiveWindow { local, window, .. } = &self.live;
        let verdict = |view: &Arc<FeedState>| {
            if self.cursor_in(view).as_ref() != Some(cursor) {
                return Some(false);
            }
            if view.deployment(local.deployment).stand(*window) == WindowState::Agreed {
                return Some(true);
            }
            None
        };
        local.process.view.find(verdict).await
    }

    fn start_computation(&self, seeds: Arc<Seeds>, cursor: StockCursor) -> Computation {
        let LiveWindow { local, window, .. } = &self.live;
        let process = &local.process;
        let serial = self.circuits.serial;
        let header = MpcHeader {
            window: *window,
            serial,
            founder: cursor.founder,
        };
        let mut leftovers = None;
        if cursor.founder != *window {
            tracing::info!(path = "stock-continued", shard = %local.shard(*window), founder = %cursor.founder);
            leftovers = stock::inherit(&self.live);
        }
        let ledger = &process.view().ledger;
        let config = bulkhead_mpc_net::Config {
            host: self.host.clone(),
            roster: process.roster.clone(),
            key: process.key.clone(),
            seeds: Arc::new(seeds.in_branch(ledger.branch())),
            window_seeds: Arc::new(seeds.in_branch(ledger.branch_of(*window))),
            shard: local.shard(*window),
            serial,
            shape: self.live.rule.program.shape,
            cursor,
            products_max: pool::products_max(self.bytes_before_the_close()),
            network: self.network(),
            prefix: codec::encode(&header),
            spool: process.spool(),
        };
        Computation::start(
            config,
            leftovers,
            Outlet {
                mesh: self.live.role.mpc.clone(),
                process: process.clone(),
            },
        )
    }

    fn network(&self) -> bulkhead_mpc_net::Network {
        let network = self.circuits.network;
        bulkhead_mpc_net::Network {
            round_trip: network.round_trip(),
            bytes_a_second: network.bytes_a_second(),
        }
    }

    /// The forecast runs the engine on other bids than the agreed ones, so its failure is not the
    /// window's.
    async fn prepare(&self, computation: &Computation, arrivals: pool::Arrivals<'_>) {
        if !self.effort.prepares {
            return;
        }
        if let Err(panic) = self
            .host
            .contain(|host| {
                pool::fill(
                    &self.live,
                    &self.engine,
                    self.bytes_before_the_close(),
                    host,
                    computation,
                    arrivals,
                )
            })
            .await
        {
            tracing::error!(path = "forecast-panicked", window = %self.live.window, %panic, "preparing no more");
        }
    }
}

async fn shun_the_blamed(process: &Process, computation: &Computation) {
    loop {
        let blamed = process.view().ledger.blamed().clone();
        for &operator in &blamed {
            computation.blame(operator);
        }
        process
            .view
            .until(|view| *view.ledger.blamed() != blamed)
            .await;
    }
}

/// Adds the pages and the resting terms to the table as they come, until it has those terms and every
/// intake shard's stream has ended.
async fn fill_table(
    Clearing {
        live, engine, host, ..
    }: Clearing,
    mut table: Table,
    mut pages: mpsc::UnboundedReceiver<Page>,
    manifests: Task<Vec<Manifest>>,
    mut sample_requests: mpsc::Receiver<SampleRequest>,
    bids: Arc<Mutex<Vec<usize>>>,
) -> Result<(AgreedTable, Inherited), CannotCompute> {
    let local = &live.local;
    let process = &local.process;
    let mut inheriting = host.spawn_heavy(loads::inherit(local.clone(), live.window));
    let mut inherited = None;
    loop {
        let is_closed = live.mailbox.read(Lifecycle::is_closed);
        let close = process
            .view()
            .deployment(local.deployment)
            .close_of(live.window);
        let is_nearly_over = is_closed || process.host.wall_clock() + FINAL_STRETCH >= close;
        if pages.is_empty() && (is_nearly_over || table.is_messy()) {
            // Sorting now saves time after the agreement, but gives way the moment there is news.
            let mut untidy = Some(0);
            while let Some(from) = untidy
                && pages.is_empty()
                && !pages.is_closed()
            {
                untidy = table.tidy(from);
            }
        }
        tokio::select! {
            biased;
            loads = &mut inheriting, if inherited.is_none() => {
                inherited.insert(loads?).add_to(&mut table);
            }
            page = pages.recv() => match page {
                Some(page) => table.add(page)?,
                None => break,
            },
            Some(request) = sample_requests.recv() => {
                answer_sample(&live, &engine, &mut table, request);
            }
            () = live.mailbox.until(Lifecycle::is_closed), if !is_closed => {}
        }
        bids.lock().clone_from(table.bids());
    }
    let loads = match inherited {
        Some(loads) => loads,
        None => {
            let loads = inheriting.await?;
            loads.add_to(&mut table);
            loads
        }
    };
    Ok((table.settle(&manifests.await)?, loads))
}

fn answer_sample(live: &LiveWindow, engine: &Engine, table: &mut Table, request: SampleRequest) {
    let local = &live.local;
    let view = local.process.view();
    let auctions = auctions_of(local, &view, live.window);
    // The dry run has no more room than the real one.
    let overdrawn = view
        .deployment(local.deployment)
        .overdrawn(live.window.round, table.bids_by_party());
    let bids = table.bids().iter().sum();
    let streams = busy_streams(&live.rule.program, engine, auctions.len(), bids).into();
    let batch_bytes = live.rule.program.batch_bytes;
    let bytes_a_bid = |bids| engine.bytes_a_bid(bids);
    let sample = table.sample(
        auctions,
        overdrawn,
        streams,
        request.offset,
        batch_bytes,
        bytes_a_bid,
    );
    request.answer.send(sample).ok();
}

async fn evaluate(
    clearing: &Clearing,
    computation: &Computation,
    mut cursor: StockCursor,
    (mut table, loads): (AgreedTable, Inherited),
    agreed: Arc<AgreedSet>,
    output_keys: &Arc<OutputKeys>,
) -> Result<Computed, CannotCompute> {
    let Clearing {
        live,
        host,
        circuits,
        engine,
        effort,
    } = clearing;
    let local = &live.local;
    let shard = agreed.shard;
    let mut auctions = listed(local, live.window).ok_or(CannotCompute::ListingForgotten)?;
    let engine = &persistent::heir(local, engine, live.window).await?;
    let (carry_pads, dormant) = persistent::inherit(local, engine, live.window, &mut auctions)
        .await?
        .unzip();
    let stage_before = match local.previous(live.window) {
        Some(previous) if live.window.stage > 0 => Some(local.archive.announcement(previous).await),
        _ => None,
    };
    // One view serves for both, so that it cannot forget the window in between.
    let view = local.process.view();
    let agreement = view
        .ledger
        .agreement_digest(live.window)
        .ok_or(CannotCompute::ListingForgotten)?;
    let pads = Arc::new(output_keys.pads(live.window, &view));
    let overdrawn = table.overdrawn().clone();
    table.bar(view.deployment(local.deployment).bars(live.window));
    // A view holds the seeds of every epoch, which must go when they are erased.
    drop(view);

    let inputs = Digest::of("inputs", &(live.rule.program.hash, agreement, &cursor));
    let ready = computation.ready_ands();
    let made_ahead = computation.made_ands();
    let streams = computation
        .evaluate(inputs, pads, carry_pads)
        .ok_or(CannotCompute::MasksUsed)?;

    for party in &overdrawn {
        tracing::warn!(path = "party-overdrawn", %shard, ?party, "none of its bids stands");
    }
    // Without its terms, a load could be awarded at any price.
    let void = loads.listed().void_runs();
    table.void(
        auctions
            .iter()
            .map(|it| it.number)
            .filter(|it| void.contains(it)),
    );
    let counted = table.counted();
    let batch_bytes = live.rule.program.batch_bytes;
    let listed_auctions = auctions.len();
    let busy = |bids| busy_streams(&live.rule.program, engine, listed_auctions, bids).into();
    let engine = &engine.for_shard(RoundSize {
        auctions: listed_auctions,
        bids: table.bids(),
    });
    let lots = table.deal(
        auctions,
        &overdrawn,
        streams.len(),
        busy,
        batch_bytes,
        |bids| engine.bytes_a_bid(bids),
    );
    check_memory(live, engine, &lots)?;
    let largest_bytes = lots
        .iter()
        .flatten()
        .map(|lot| lot.estimated_bytes)
        .max()
        .unwrap_or(0);
    // Other shards may have come to this worker since the window opened.
    let memory_bytes = (effort.memory_bytes).min(local.share_of(local.process.config.memory_bytes));
    let at_once = streams_at_once(
        room_for_batches(local, live.window, memory_bytes),
        largest_bytes,
        batch_bytes,
    );
    let sent_bytes = host.sent_bytes();
    tracing::debug!(%shard, auctions = listed_auctions, at_once, sent_bytes, "began to compute");
    let listed = loads.listed().clone();
    let amend = {
        let counted = counted.clone();
        let schema = live.rule.program.form.clone();
        let engine = engine.clone();
        let host = host.clone();
        async move {
            loads
                .amend(&host, &counted, overdrawn, &schema, &engine)
                .await
        }
    };
    let mut left_over = Some(LeftOver {
        dormant: dormant.unwrap_or_default(),
        terms: host.spawn_heavy(amend),
        serial: circuits.serial,
    });
    let salt = ShardSalt::of(&agreed.seals);
    let last = streams.len() - 1;
    let start = |(index, (stream, lots))| {
        host.spawn_heavy(run_stream(
            engine.clone(),
            shard,
            salt,
            listed.clone(),
            stream,
            lots,
            left_over.take_if(|_| index == last),
        ))
    };
    // Streams start in order everywhere. So operators that run fewer at once still meet in the
    // first that is left.
    let mut unstarted = streams.into_iter().zip(lots).enumerate().map(start);
    let mut tasks: VecDeque<_> = unstarted.by_ref().take(at_once).collect();
    let own_host = host.clone();
    let participation = host.spawn_heavy(async move {
        let mut participation = counted.participation(&own_host).await?;
        if let Some(earlier) = stage_before.filter(|_| salt.is_salted()) {
            participation = participation.after(&earlier.result_index.results.participation);
        }
        let digest = participation.digest(salt);
        Ok::<_, DiskError>((participation, digest))
    });
    let mut whole = Part::default();
    while let Some(task) = tasks.pop_front() {
        whole.append(task.await?);
        tasks.extend(unstarted.next());
    }
    whole.sort();

    let Part {
        results,
        leaves,
        carry,
        run_ends,
        mut loads,
        bids,
        cost,
        busy,
        positions,
    } = whole;
    loads.end_runs(&listed, run_ends);
    let (participation, participation_digest) = participation.await?;
    let results = Results::with_leaves(results, leaves, Carry(carry), participation);
    let results = Arc::new(results.with_loads_and_salt(loads, salt));
    let cleared = ShardResult {
        shard,
        agreed_set: agreed_set_digest(&agreed.seals, agreed.struck_name()),
        results: results.root(),
        carry: results.hand_over().digest(),
        participation: participation_digest,
        record: record::size_of(&agreed, &results).padded(salt),
    };
    tracing::debug!(%shard, bids, and_gates = cost.and_gates, exchanges = cost.exchanges, "computed");
    let made_late = computation.made_ands() - made_ahead;
    tracing::debug!(%shard, ready, made_ahead, made_late, sent_bytes = host.sent_bytes(), "products");

    pool::note_use(live, &cursor.positions, &positions);
    // Every stream has finished, so these cover all that the window takes. Unused templates keep
    // their positions.
    cursor.positions.merge(&positions);
    let next = local.shard(local.records.after(live.window));
    // Without a continuation, the next window founds a new stock.
    let continuation = if cursor.positions.has_room() {
        Some(Continuation {
            shard: next,
            serial: circuits.serial,
            cursor,
        })
    } else {
        None
    };
    Ok(Computed {
        agreed,
        results,
        cleared,
        bids,
        cost,
        busy,
        continuation,
    })
}

/// A stream that has to wait for another's memory adds all of its exchanges to the wait. So room is
/// set aside for the batches that this round has, with a margin, and not for the largest that any
/// round could have.
fn streams_at_once(room_bytes: u64, largest_estimate_bytes: u64, batch_bytes_max: u64) -> usize {
    let each_bytes = (2 * largest_estimate_bytes)
        .min(batch_bytes_max)
        .max(BATCH_BYTES_MIN);
    // Batches seldom peak together, so a stream that nearly fits is let in.
    ((room_bytes + each_bytes / 4) / each_bytes).max(1) as usize
}

/// A quarter of the shard's memory, less what the open windows' sheets take beyond an eighth for
/// their index.
fn room_for_batches(local: &LocalShard, window: Window, memory_bytes: u64) -> u64 {
    let sheets: usize = local
        .mailboxes()
        .iter()
        .map(|mailbox| mailbox.sheets.read(Vec::len))
        .sum();
    let index_bytes = sheets as u64 * KeptSheet::index_bytes(local.sharding(window).even_parts());
    let excess_bytes = index_bytes.saturating_sub(memory_bytes / 8);
    (memory_bytes / 4).saturating_sub(excess_bytes)
}

/// Fails if one auction alone may need more than the worker has. Trying it would put the other
/// shards at risk.
fn check_memory(
    live: &LiveWindow,
    engine: &Engine,
    lots: &[Vec<UnresolvedBatch>],
) -> Result<(), CannotCompute> {
    // The bound can be loose, so it is held against the worker only if it was held against the
    // bidders.
    let Some(most_bids) = live.rule.program.max_auction_bids else {
        return Ok(());
    };
    let bids = lots
        .iter()
        .flatten()
        .map(|lot| lot.most_lines)
        .max()
        .unwrap_or(0)
        .min(most_bids);
    let memory_bytes = live.local.process.config.memory_bytes;
    let estimate_bytes = bids.saturating_mul(engine.bytes_a_bid(bids));
    if estimate_bytes.saturating_mul(2) < memory_bytes {
        return Ok(());
    }
    let needed_bytes = engine.footprint(bids).memory_bytes;
    if needed_bytes <= memory_bytes {
        return Ok(());
    }
    Err(CannotCompute::LacksMemory {
        needed_mib: needed_bytes.div_ceil(1 << 20),
    })
}

/// The shard's auctions; `None` if we are so late that the ledger has forgotten them.
fn listed(local: &LocalShard, window: Window) -> Option<Vec<Auction>> {
    let view = local.process.view();
    if view.deployment(local.deployment).stand(window) != WindowState::Agreed {
        return None;
    }
    Some(auctions_of(local, &view, window))
}

fn auctions_of(local: &LocalShard, view: &FeedState, window: Window) -> Vec<Auction> {
    let auction = |(number, parameters): (_, &[u64])| Auction {
        number,
        parameters: parameters.to_vec(),
        ..Auction::default()
    };
    local
        .listing(view, window.round)
        .into_iter()
        .map(auction)
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use bulkhead_deployment::sizing::FIXED_BYTES;

    #[test]
    fn all_eight_streams_run_at_once_in_the_default_memory_and_small_rounds_need_less() {
        const MIB: u64 = 1 << 20;
        let room_in = |memory_mib: u64| (memory_mib * MIB - FIXED_BYTES) / 4;
        assert_eq!(streams_at_once(room_in(8192), 256 * MIB, 256 * MIB), 8);
        assert!(streams_at_once(room_in(4096), 50 * MIB, 256 * MIB) >= 8);
        assert_eq!(streams_at_once(room_in(1024), 256 * MIB, 256 * MIB), 1);
        assert_eq!(streams_at_once(0, 0, 256 * MIB), 1);
    }
}
