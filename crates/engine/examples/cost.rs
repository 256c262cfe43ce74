//! What one operator's engine spends on a Tidewater round, apart from the ANDs and openings themselves.
//!
//! ```text
//! cargo run --release -p bulkhead-engine --example cost -- examples/lane.bh
//! ```

use anyhow::{Context, Result, anyhow};
use bulkhead_compiler::{Options, compile};
use bulkhead_engine::{Batch, Engine, Shape};
use bulkhead_primitives::{AuctionId, Party, Window};
use bulkhead_sharing::{Carry, InTheClear, Joint, Rows, Shares};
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
    /// Mean bids in an auction.
    #[arg(long, default_value_t = 200)]
    bids: u32,
    /// The round's 2,000 auctions are cleared in this many batches, here one after another.
    #[arg(long, default_value_t = 4)]
    batches: u32,
    /// What a layer is worth in ANDs. Each gives a row.
    #[arg(long, value_delimiter = ',', default_values_t = [0, 10_000, 69_444, 416_666, u64::MAX])]
    shapes: Vec<u64>,
    /// The time is the least of so many runs.
    #[arg(long, default_value_t = 3)]
    runs: usize,
    #[arg(long)]
    naive: bool,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let source = std::fs::read_to_string(&arguments.program).context("cannot read the program")?;
    let options = Options { naive: arguments.naive, ..Options::default() };
    let engine = Engine::new(Arc::new(compile(&source, options).map_err(|errors| anyhow!("{errors:?}"))?));
    let batch = |seed: u32| -> Result<Batch> {
        let (auctions, bids) = (2_000 / arguments.batches, arguments.bids);
        let traffic = Tidewater { auctions, bids, seed: seed.into(), ..Tidewater::default() };
        Ok(engine.batch_of(&traffic.generate(engine.interface())?, Window::first(0))?)
    };
    let batches: Vec<_> = (0..arguments.batches).map(batch).collect::<Result<_>>()?;
    let count = |input: usize| batches.iter().map(|batch| batch.inputs[input].senders.len()).sum();
    let counts: Vec<usize> = (0..batches[0].inputs.len()).map(count).collect();
    let bids = counts.iter().sum::<usize>() as f64;

    println!("{bids} bids\nANDs a layer is worth | ANDs a bid | estimated | exchanges | core-ms");
    for ands_per_layer in arguments.shapes {
        let engine = engine.clone().with_shape(Shape { ands_per_layer });
        let runs: Vec<_> = (0..arguments.runs).map(|_| measure(&engine, &batches)).collect::<Result<_>>()?;
        let cost = runs.into_iter().min_by_key(|cost| cost.time).context("no runs")?;
        let estimated = engine.estimate(0, 2_000, &counts).and_gates;
        let [ands, estimated] = [cost.ands, estimated].map(|ands| ands as f64 / bids);
        let (exchanges, ms) = (cost.exchanges, cost.time.as_secs_f64() * 1e3);
        println!("{ands_per_layer:21} | {ands:10.1} | {estimated:9.1} | {exchanges:9} | {ms:7.1}");
    }
    Ok(())
}

#[derive(Default)]
struct Cost {
    ands: u64,
    /// Of the batch that has most.
    exchanges: u64,
    time: Duration,
}

fn measure(engine: &Engine, batches: &[Batch]) -> Result<Cost> {
    let mut cost = Cost::default();
    for batch in batches {
        let (mut joint, start) = (Untimed::default(), Instant::now());
        block_on(engine.clear(batch, &mut joint))?;
        cost.time += start.elapsed() - joint.spent;
        cost.ands += joint.plain.ands;
        cost.exchanges = cost.exchanges.max(joint.plain.exchanges);
    }
    Ok(cost)
}

/// Keeps account of its own time, so that it can be left out.
#[derive(Default)]
struct Untimed {
    plain: InTheClear,
    spent: Duration,
}

impl Joint for Untimed {
    async fn and(&mut self, x: Shares, y: &Shares) -> Shares {
        let start = Instant::now();
        let product = self.plain.and(x, y).await;
        self.spent += start.elapsed();
        product
    }

    async fn open(&mut self, x: &Shares) -> Vec<u64> {
        self.plain.open(x).await
    }

    fn random(&mut self, words: usize) -> Shares {
        self.plain.random(words)
    }

    fn output_pad(&mut self, recipient: Party, auction: AuctionId, bytes: usize, to: &mut Rows) {
        let start = Instant::now();
        self.plain.output_pad(recipient, auction, bytes, to);
        self.spent += start.elapsed();
    }

    fn carry_pad(&mut self, which: Carry, number: u64, bytes: usize, to: &mut Rows) {
        self.plain.carry_pad(which, number, bytes, to);
    }
}
