//! What one operator's engine spends on a Tidewater round, apart from the ANDs and openings
//! themselves.
//!
//! ```text
//! cargo run --release -p bulkhead-engine --example cost -- examples/lane.bh
//! ```

use anyhow::{Context, Result, anyhow};
use bulkhead_compiler::{Network, Options, compile};
use bulkhead_engine::{Batch, Engine, RoundSize, STREAM_BIDS_MIN};
use bulkhead_mpc_core::{
    Layer, MpcBackend, Outcome, PlaintextBackend, Shares, TripleLayout, WhichCarry,
};
use bulkhead_primitives::{AuctionId, Digest, Party, Window};
use bulkhead_workload::Tidewater;
use clap::Parser;
use futures::executor::block_on;
use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};

/// As in the `bulkhead` command.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// lane, capacity, market or tender, or another rule that takes the same bids.
    program: PathBuf,
    #[arg(long, default_value_t = 2_000)]
    auctions: u32,
    /// Mean bids in an auction.
    #[arg(long, default_value_t = 200)]
    bids: u32,
    /// The round trip in milliseconds to compile for, at 1 Gbit/s. Without it, the default network.
    #[arg(long)]
    rtt_ms: Option<u32>,
    /// Lists the gates of each exchange of the first batch.
    #[arg(long)]
    trace: bool,
    /// The time is the least of so many runs.
    #[arg(long, default_value_t = 3)]
    runs: usize,
    #[arg(long)]
    naive: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let source = std::fs::read_to_string(&arguments.program).context("cannot read the program")?;
    let far = |rtt_ms: u32| Network {
        round_trip_micros: 1_000 * rtt_ms,
        megabits_per_second: 1_000,
    };
    let options = Options {
        naive: arguments.naive,
        network: arguments.rtt_ms.map(far).unwrap_or_default(),
    };
    let engine = Engine::new(Arc::new(
        compile(&source, options).map_err(|errors| anyhow!("{errors:?}"))?,
    ));
    // One batch for each stream, here one after another.
    let auctions = arguments.auctions as usize;
    let all_bids = auctions * arguments.bids as usize;
    let streams = engine.busy_streams(engine.streams(), STREAM_BIDS_MIN, auctions, all_bids);
    let streams = u32::from(streams);
    let batch = |seed: u32| -> Result<Batch> {
        let (auctions, bids) = (arguments.auctions / streams, arguments.bids);
        let traffic = Tidewater {
            auctions,
            bids,
            seed: seed.into(),
            ..Tidewater::default()
        };
        Ok(engine.batch_of(&traffic.generate(engine.interface())?, Window::first(0))?)
    };
    let batches: Vec<_> = (0..streams).map(batch).collect::<Result<_>>()?;
    let count = |input: usize| {
        batches
            .iter()
            .map(|batch| batch.inputs[input].senders.len())
            .sum()
    };
    let counts: Vec<usize> = (0..batches[0].inputs.len()).map(count).collect();
    let bids = counts.iter().sum::<usize>() as f64;

    let engine = engine.for_shard(RoundSize {
        auctions,
        bids: bids as usize,
    });

    if arguments.trace {
        block_on(engine.clear(
            &batches[0],
            &mut Untimed {
                trace: true,
                ..Untimed::default()
            },
        ))?;
    }
    let runs: Vec<_> = (0..arguments.runs)
        .map(|_| measure(&engine, &batches))
        .collect::<Result<_>>()?;
    let cost = runs
        .into_iter()
        .min_by_key(|cost| cost.time)
        .context("no runs")?;
    let estimated = engine.estimate(auctions, &counts).remove(0);
    let [ands, made, estimated_ands, opened] =
        [cost.ands, cost.made, estimated.and_gates, cost.opened_bits]
            .map(|count| count as f64 / bids);
    let ms = cost.time.as_secs_f64() * 1e3;
    println!(
        "{bids} bids\nproducts a bid | in blocks | estimated | opened bits a bid | exchanges | estimated | core-ms"
    );
    println!(
        "{ands:14.1} | {made:9.1} | {estimated_ands:9.1} | {opened:17.1} | {:9} | {:9} | {ms:7.1}",
        cost.exchanges, estimated.exchanges
    );
    Ok(())
}

#[derive(Default)]
struct Cost {
    ands: u64,
    /// With the products that fill up groups and blocks.
    made: u64,
    opened_bits: u64,
    /// Of the batch that has most.
    exchanges: u64,
    time: Duration,
}

fn measure(engine: &Engine, batches: &[Batch]) -> Result<Cost> {
    let mut cost = Cost::default();
    for batch in batches {
        let (mut mpc, start) = (Untimed::default(), Instant::now());
        block_on(engine.clear(batch, &mut mpc))?;
        cost.time += start.elapsed() - mpc.spent;
        cost.ands += mpc.plain.ands;
        for (template, groups) in mpc.plain.usage.groups() {
            let layout = TripleLayout::STANDARD;
            cost.made += groups * layout.block_ands() / layout.gate_groups(template) as u64;
        }
        cost.opened_bits += mpc.plain.opened_bits;
        cost.exchanges = cost.exchanges.max(mpc.plain.exchanges);
    }
    Ok(cost)
}

/// Keeps account of its own time, so that it can be left out.
#[derive(Default)]
struct Untimed {
    plain: PlaintextBackend,
    spent: Duration,
    trace: bool,
}

impl MpcBackend for Untimed {
    async fn exchange(&mut self, layer: Layer) -> Outcome {
        let start = Instant::now();
        if self.trace {
            let gates = layer
                .gates
                .iter()
                .map(|gates| format!("{:?} x {}", gates.template, 64 * gates.words()));
            println!(
                "{:4} {}",
                self.plain.exchanges,
                gates.collect::<Vec<_>>().join(", ")
            );
        }
        let outcome = self.plain.exchange(layer).await;
        self.spent += start.elapsed();
        outcome
    }

    fn random(&mut self, name: &Digest, words: usize) -> Shares {
        self.plain.random(name, words)
    }

    fn add_output_pad(&mut self, recipient: Party, auction: AuctionId, to: [&mut [u8]; 3]) {
        let start = Instant::now();
        self.plain.add_output_pad(recipient, auction, to);
        self.spent += start.elapsed();
    }

    fn add_carry_pad(&mut self, which: WhichCarry, number: u64, to: [&mut [u8]; 3]) {
        self.plain.add_carry_pad(which, number, to);
    }
}
