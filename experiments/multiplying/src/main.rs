//! Three ways to multiply and four ways to open, on the product's kernels, proof and links.
//! `journal/33-triples-or-not.md` has the results.

mod designs;
mod exchanges;
mod network;
mod triples;

// The product's own sources, for their private parts.
macro_rules! borrow {
    ($($name:ident $path:literal)*) => {$(#[allow(dead_code, unused_imports)] #[path = $path] mod $name;)*};
}
borrow! {
    field "../../../crates/sharing/src/field.rs"
    kernel "../../../crates/sharing/src/kernel/mod.rs"
    label "../../../crates/sharing/src/label.rs"
    large "../../../crates/sharing/src/large.rs"
    lines "../../../crates/sharing/src/lines.rs"
    opening "../../../crates/sharing/src/opening.rs"
    prf "../../../crates/sharing/src/prf.rs"
    proof "../../../crates/sharing/src/proof/mod.rs"
    seeds "../../../crates/sharing/src/seeds.rs"
    shape "../../../crates/sharing/src/shape.rs"
    shares "../../../crates/sharing/src/shares.rs"
}

use bulkhead_host::{Host, Runtime, Threads};
use bulkhead_primitives::{Committee, Digest, Roster, SecretKey};
use clap::{Parser, ValueEnum};
use designs::Run;
use futures::{StreamExt, future::join_all};
use large::Large;
use network::Network;
use seeds::Seeds;
use shape::{BlockName, GROUP_BITS, GROUP_WORDS, Shape};
use shares::Shares;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Debug, Clone, Copy, PartialEq, ValueEnum)]
enum Design {
    Triples,
    Masks,
    Direct,
}

#[derive(Debug, Clone, Copy, ValueEnum)]
enum Opening {
    AllToAll,
    Relay,
    Digests,
    Folded,
}

#[derive(Clone, Copy, Parser)]
struct Arguments {
    design: Design,
    #[arg(default_value = "all-to-all")]
    opening: Opening,
    #[arg(long, default_value_t = 128)]
    layers: usize,
    /// A layer of one stream is 1,536 ANDs, doubled so many times: at most 8.
    #[arg(long, default_value_t = 6)]
    width_doublings: u8,
    #[arg(long, default_value_t = 4)]
    streams: u8,
    /// Two operators never start, and the others know it.
    #[arg(long)]
    two_dead: bool,
    /// Make nothing ahead.
    #[arg(long)]
    cold: bool,
    #[arg(long, default_value_t = 0)]
    round_trip_ms: u64,
    #[arg(long, default_value_t = 7)]
    rounds: u64,
}

struct Operator {
    host: Host,
    key: SecretKey,
    roster: Roster,
    seeds: Arc<Seeds>,
    network: Network,
    alive: usize,
}

/// Milliseconds on the wall, and an average operator's CPU milliseconds and megabytes sent.
async fn measure<T>(operators: &[Arc<Operator>], work: impl Future<Output = T>) -> (T, [f64; 3]) {
    let read = || {
        let nanos = |thread: std::fs::DirEntry| {
            std::fs::read_to_string(thread.path().join("schedstat"))
                .ok()?
                .split(' ')
                .next()?
                .parse::<f64>()
                .ok()
        };
        let cpu: f64 = std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(nanos).sum();
        let bytes: u64 = operators.iter().map(|operator| operator.host.sent_bytes()).sum();
        [cpu, bytes as f64].map(|total| total / 1e6 / operators.len() as f64)
    };
    let (before, start) = (read(), Instant::now());
    let value = work.await;
    let (wall, after) = (start.elapsed(), read());
    (value, [wall.as_secs_f64() * 1e3, after[0] - before[0], after[1] - before[1]])
}

async fn round(arguments: Arguments, operators: &[Arc<Operator>], round: u64) -> [[f64; 3]; 2] {
    let streams = |operator: &Arc<Operator>| {
        (0..arguments.streams)
            .map(|stream| Run::new(operator.clone(), arguments, round, stream))
            .collect::<Vec<_>>()
    };
    let runs: Vec<_> = operators.iter().flat_map(streams).collect();
    let prepare = async |run: &Run| match arguments.cold {
        true => run.prepare().boxed(),
        false => futures::stream::iter(run.prepare().collect::<Vec<_>>().await).boxed(),
    };
    let (prepared, ahead) = measure(operators, join_all(runs.iter().map(prepare))).await;
    let evaluate = |(run, prepared): (&Run, _)| run.operator.host.spawn_heavy(run.clone().evaluate(prepared));
    let (_, after) =
        measure(operators, async { join_all(runs.iter().zip(prepared).map(evaluate)).await }).await;
    [ahead, after]
}

fn main() {
    let arguments = Arguments::parse();
    let keys: Vec<_> = (0..7).map(|seed| SecretKey::from_seed(&[seed; 32])).collect();
    let roster = Roster::new(Digest::ZERO, keys.iter().map(|key| key.public().clone()).collect()).unwrap();
    let (alive, delay) =
        (if arguments.two_dead { 5 } else { 7 }, Duration::from_millis(arguments.round_trip_ms) / 2);
    let runtimes: Vec<_> =
        (0..alive).map(|_| Runtime::new(Threads { light: 2, heavy: 4 }).unwrap()).collect();
    runtimes[0].block_on(async {
        let mut operators = Vec::new();
        for ((runtime, key), seeds) in runtimes.iter().zip(keys).zip(Seeds::dealt(Digest::ZERO, Committee::Seven, 0, 0)) {
            let host = runtime.host_without_disk();
            let network = Network::start(&host, &key, roster.clone(), delay).await;
            operators.push(Arc::new(Operator { host, key, roster: roster.clone(), seeds: Arc::new(seeds), network, alive }));
        }
        for from in &operators {
            for to in operators.iter().filter(|to| !Arc::ptr_eq(from, to)) {
                from.network.mesh.route(to.seeds.operator(), &to.network.address, to.key.public());
            }
        }
        operators[0].host.sleep(Duration::from_millis(300)).await;
        let mut rounds = Vec::new();
        for number in 0..arguments.rounds {
            rounds.push(round(arguments, &operators, number).await);
        }
        rounds.sort_by(|a, b| a[1][0].total_cmp(&b[1][0]));
        let (best, [[_, cpu_ahead, bytes_ahead], [wall, cpu, bytes]]) = (rounds[0][1][0], rounds[rounds.len() / 2]);
        let millions = (GROUP_BITS << arguments.width_doublings) * arguments.layers * usize::from(arguments.streams) / 1_000_000;
        println!(
            "{:?} {:?}, {millions}M ANDs: median {wall:.0} ms, best {best:.0}; {cpu:.0} CPU-ms and {bytes:.0} MB, after {cpu_ahead:.0} and {bytes_ahead:.0} ahead",
            arguments.design, arguments.opening,
        );
    });
}
