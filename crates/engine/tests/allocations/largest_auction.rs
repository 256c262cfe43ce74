//! The budget for one auction's memory against what the engine allocates.

use crate::{ALLOCATOR, loops, turn};
use bulkhead_compiler::{Network, Options, compile};
use bulkhead_engine::{Budget, Engine};
use bulkhead_mpc_core::PlaintextBackend;
use bulkhead_primitives::Window;
use futures::executor::block_on;
use std::time::Duration;

/// A worker sets 80 MiB aside for any batch, so a smaller budget would show nothing.
const BUDGET: Budget = Budget {
    memory_bytes: 80 << 20,
    time: Duration::from_secs(60),
};

#[test]
fn the_largest_auction_that_a_budget_admits_stays_within_it() {
    let _turn = turn();
    let far = Network {
        round_trip_micros: 60_000,
        megabits_per_second: 1_000,
    };
    let mut beyond = Vec::new();
    for source in [
        include_str!("../loops/greedy.bh"),
        include_str!("../loops/pairs.bh"),
        include_str!("../loops/running_cap.bh"),
        include_str!("../../../../examples/lane.bh"),
        include_str!("../../../../examples/capacity.bh"),
        include_str!("../../../../examples/business/rate_index.bh"),
    ] {
        for network in [Network::default(), far] {
            let options = Options {
                network,
                ..Options::default()
            };
            let engine = Engine::new(compile(source, options).unwrap().into());
            let bids = engine.most_bids_within(BUDGET);
            let workload = loops::even_workload(&engine, 1, bids as u32);
            let batch = engine.batch_of(&workload, Window::first(0)).unwrap();
            assert_eq!(batch.inputs.last().unwrap().senders.len() as u64, bids);

            let before = ALLOCATOR.current_usage();
            ALLOCATOR.reset_peak_usage();
            block_on(engine.clear(&batch, &mut PlaintextBackend::default())).unwrap();
            let allocated = (ALLOCATOR.peak_usage() - before) as u64;

            let name = &engine.interface().name;
            let line = format!("{name}, {bids} bids, {network:?}: {} MiB", allocated >> 20);
            println!("{line}");
            if allocated > BUDGET.memory_bytes {
                beyond.push(line);
            }
        }
    }
    assert!(
        beyond.is_empty(),
        "an auction has passed its budget: {beyond:#?}"
    );
}
