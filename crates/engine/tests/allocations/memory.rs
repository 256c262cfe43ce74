//! The estimate of memory against what the engine allocates.

use crate::{ALLOCATOR, loops, turn};
use bulkhead_compiler::{Network, Options, compile};
use bulkhead_engine::{Engine, STREAM_BIDS_MIN};
use bulkhead_mpc_core::PlaintextBackend;
use bulkhead_primitives::Window;
use futures::executor::block_on;

#[test]
fn the_estimate_of_memory_is_within_a_factor_of_two() {
    let _turn = turn();
    let far = Network {
        round_trip_micros: 60_000,
        megabits_per_second: 1_000,
    };
    let mut wrong = Vec::new();
    for (source, auctions, bids) in [
        (include_str!("../loops/greedy.bh"), 1, 200),
        (include_str!("../loops/greedy.bh"), 1, 2_000),
        (include_str!("../loops/greedy.bh"), 250, 200),
        (include_str!("../loops/pairs.bh"), 250, 12),
        (include_str!("../loops/blend.bh"), 1, 20),
        (include_str!("../loops/until_full.bh"), 250, 200),
        (include_str!("../loops/running_cap.bh"), 250, 200),
        (include_str!("../../../../examples/lane.bh"), 250, 200),
        (include_str!("../../../../examples/capacity.bh"), 250, 200),
    ] {
        for network in [Network::default(), far] {
            let engine = Engine::new(
                compile(
                    source,
                    Options {
                        network,
                        ..Options::default()
                    },
                )
                .unwrap()
                .into(),
            );
            let batch_of = |auctions| {
                engine
                    .batch_of(
                        &loops::even_workload(&engine, auctions, bids),
                        Window::first(0),
                    )
                    .unwrap()
            };

            // A round with so many auctions for each stream. If it is small, fewer streams share
            // them.
            let streams = usize::from(engine.streams());
            let all_auctions = streams * auctions as usize;
            let inputs = batch_of(auctions).inputs;
            let bids: Vec<_> = inputs
                .iter()
                .map(|bids| streams * bids.senders.len())
                .collect();
            let busy = engine.busy_streams(
                engine.streams(),
                STREAM_BIDS_MIN,
                all_auctions,
                bids.iter().sum(),
            );
            let batch = batch_of(all_auctions.div_ceil(busy.into()) as u32);

            let before = ALLOCATOR.current_usage();
            ALLOCATOR.reset_peak_usage();
            block_on(engine.clear(&batch, &mut PlaintextBackend::default())).unwrap();
            let allocated = (ALLOCATOR.peak_usage() - before) as u64;

            let estimate = engine.estimate(all_auctions, &bids).remove(0);
            let estimated = estimate.memory_bytes / u64::from(busy);
            let name = &engine.interface().name;
            let line = format!(
                "{name}, {auctions} auctions, {bids:?}, {network:?}: {estimated} for {allocated}"
            );
            println!("{line}");
            if estimated > 2 * allocated || allocated > 2 * estimated {
                wrong.push(line);
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}
