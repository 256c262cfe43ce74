//! What the engine allocates for a few very wide rows, against the bound that `explain` prints.

use crate::{ALLOCATOR, loops, turn};
use bulkhead_compiler::{Network, Options, compile};
use bulkhead_engine::{Budget, Engine};
use bulkhead_mpc_core::PlaintextBackend;
use bulkhead_primitives::Window;
use futures::executor::block_on;
use std::time::Duration;

const FAR: Network = Network {
    round_trip_micros: 60_000,
    megabits_per_second: 1_000,
};
/// What a worker sets aside for any batch.
const BATCH_BYTES_MIN: u64 = 80 << 20;

/// The type of a bid's plan, what the rule releases, and the number of bids.
const RULES: [(&str, &str, u32); 7] = [
    (
        "[[u64; 1000]; 2]",
        "bids.sort_by(|bid| bid.price).map(|bid| bid.plan)",
        2,
    ),
    (
        "[u64; 500]",
        "bids.sort_by(|bid| bid.plan).map(|bid| bid.price)",
        2,
    ),
    (
        "[u64; 500]",
        "bids.find(|bid| bid.price > 7).or_zero().plan",
        8,
    ),
    (
        "[u64; 100]",
        "bids.smallest(4, |bid| bid.price).map(|bid| bid.or_zero().plan)",
        8,
    ),
    // Each lane of this loop retires in another turn.
    (
        "[u64; 100]",
        "indices(100).list().map(|turns| {
            let mut plan = bids.first().or_zero().plan;
            for turn in 0..turns as u8 { plan = plan.map(|hour| hour ^ turn as u64); }
            plan
        })",
        2,
    ),
    (
        "[u64; 2]",
        "bids.key_reaching(bids.first().or_zero().plan[0], |bid| bid.plan[0], |bid| bid.plan[1])",
        33,
    ),
    (
        "u64",
        "bids.fold(1 as u64, |left, bid| !left / bid.plan)",
        8,
    ),
];

fn engine_for(plan: &str, result: &str) -> Engine {
    let source = format!(
        "committee 7 tolerating 2;
        family Carrier;
        program wide() {{
            input bids: [{{ price: u32, plan: {plan} }}] slots 8 from Carrier {{read: sender, trust: sender}};
            let bids = endorse bids to {{trust: all}};
            let result = {result};
            output result to all = declassify result to {{read: all}};
        }}"
    );
    Engine::new(compile(&source, Options::default()).unwrap().into())
}

#[test]
fn wide_rows_stay_within_their_bound_on_memory() {
    let _turn = turn();
    let mut beyond = Vec::new();
    for (plan, result, bids) in RULES {
        let engine = engine_for(plan, result);
        for network in [Network::default(), FAR] {
            let engine = engine.for_network(network);
            let workload = loops::even_workload(&engine, 1, bids);
            let batch = engine.batch_of(&workload, Window::first(0)).unwrap();

            let before = ALLOCATOR.current_usage();
            ALLOCATOR.reset_peak_usage();
            let mut mpc = PlaintextBackend::default();
            block_on(engine.clear(&batch, &mut mpc)).unwrap();
            let allocated = (ALLOCATOR.peak_usage() - before) as u64;

            let bound = engine.worst_case(bids.into());
            let line = format!(
                "{result}, {} us: {} MiB of {}, {} exchanges of {}",
                network.round_trip_micros,
                allocated >> 20,
                bound.memory_bytes >> 20,
                mpc.exchanges,
                bound.exchanges
            );
            println!("{line}");
            let too_small = Budget {
                memory_bytes: allocated - 1,
                time: Duration::MAX,
            };
            let is_admitted = engine.most_bids_within(too_small) >= bids.into();
            let passes_its_budget = is_admitted && allocated > BATCH_BYTES_MIN;
            if passes_its_budget
                || allocated > bound.memory_bytes
                || mpc.exchanges > bound.exchanges
            {
                beyond.push(line);
            }
        }
    }
    assert!(beyond.is_empty(), "beyond their bounds: {beyond:#?}");
}
