//! The whole system in the simulator. Never change a seed to make a test pass: mend the system.

use bulkhead_lab::simulate::{Size, simulate};

/// The tests of this file take these between them, so that they run side by side.
const FIXED_SEEDS: std::ops::Range<u64> = 0..24;

fn passes(seeds: impl IntoIterator<Item = u64>) {
    for seed in seeds {
        if let Err(error) = simulate(seed, Size::Small) {
            panic!("seed {seed} failed: {error}");
        }
    }
}

#[test]
fn even_seeds_keep_every_promise() {
    passes(FIXED_SEEDS.step_by(2));
}

#[test]
fn odd_seeds_keep_every_promise() {
    passes(FIXED_SEEDS.skip(1).step_by(2));
}

/// A bidder waited for ever to learn the epoch of a round that the operators had forgotten, or the driver of a
/// bidder deadlocked. These are two of 42.
#[test]
fn a_bidder_that_lags_catches_up() {
    passes([26, 58]);
}

/// A restart just after a deployment made shards rebuild although no disk was lost, and too few were left.
#[test]
fn a_shard_that_was_never_served_needs_no_rebuilding() {
    passes([266, 497]);
}

#[test]
fn a_seed_replays_exactly() {
    let run = || simulate(FIXED_SEEDS.end, Size::Small).unwrap();
    assert_eq!(run(), run());
}
