//! Bad input to live nodes and clients: no panic, no large allocation, and every promise kept.
//!
//! The inputs are real frames and records with one thing changed, so they get past the decoders to
//! the code behind them. Each test runs a few seeds. Set `BULKHEAD_FUZZ=100..600` for others.

mod disk;
mod garble;
mod record;
mod sheets;
mod wire;

use bulkhead_lab::simulate::{Cluster, Scenario, Size, Staged, stage};

/// A whole small cluster, its disks included, needs a fraction of this. One believed 32-bit length
/// does not.
const MEMORY_MAX: u64 = 256 << 20;

fn seeds(usual: impl IntoIterator<Item = u64>) -> Vec<u64> {
    let Ok(chosen) = std::env::var("BULKHEAD_FUZZ") else {
        return usual.into_iter().collect();
    };
    let (first, end) = chosen.split_once("..").expect("a range of seeds");
    (first.parse().expect("a seed")..end.parse().expect("a seed")).collect()
}

/// Some programs on some cluster, with no trouble yet.
fn scenario(seed: u64) -> Scenario {
    let Scenario {
        committee,
        workers,
        policy,
        exchanges,
        ..
    } = Scenario::draw(1_000 + seed, Size::Small).expect("the examples compile");
    Scenario {
        committee,
        workers,
        policy,
        exchanges,
        punctual: false,
        ..Scenario::calm()
    }
}

fn within_memory<T>(seed: u64, run: impl FnOnce() -> T) -> T {
    println!("seed {seed}");
    let mut outcome = None;
    let memory = allocation_counter::measure(|| outcome = Some(run()));
    assert!(
        memory.bytes_max < MEMORY_MAX,
        "seed {seed} took {} MiB",
        memory.bytes_max >> 20
    );
    outcome.expect("it has run")
}

fn survive(seed: u64, scenario: Scenario, script: impl AsyncFnOnce(&Cluster)) -> Staged {
    let outcome = within_memory(seed, || stage(seed, scenario, script));
    outcome.unwrap_or_else(|error| panic!("seed {seed} failed: {error:#}"))
}
