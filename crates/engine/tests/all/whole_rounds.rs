//! What is foreseen of a round with groups, against what clearing it counts.

use crate::examples::{engine_for, rule};
use bulkhead_compiler::Network;
use bulkhead_engine::{Batch, Engine, RoundSize};
use bulkhead_mpc_core::{PlaintextBackend, Usage};
use bulkhead_primitives::Window;
use bulkhead_workload::{Tidewater, Workload};
use futures::executor::block_on;

fn board(auctions: u32, bids: u32) -> (Engine, Workload) {
    let network = Network {
        round_trip_micros: 60_000,
        megabits_per_second: 1_000,
    };
    let engine = engine_for(&rule("freight"), network);
    let plan = Tidewater {
        auctions,
        bids,
        ..Tidewater::default()
    };
    let workload = plan.generate(engine.interface()).unwrap();
    (engine, workload)
}

fn cleared(engine: &Engine, workload: &Workload) -> (Batch, PlaintextBackend) {
    let batch = engine.batch_of(workload, Window::first(0)).unwrap();
    let mut mpc = PlaintextBackend::default();
    let engine = engine.for_shard(RoundSize::of(&batch));
    block_on(engine.clear(&batch, &mut mpc)).unwrap();
    (batch, mpc)
}

#[test]
fn the_exchanges_of_freight_are_estimated_within_a_fifth() {
    for (auctions, bids) in [(8, 200), (200, 40), (2_000, 40), (2_000, 200)] {
        let (engine, workload) = board(auctions, bids);
        let (batch, counted) = cleared(&engine, &workload);
        let bids: Vec<_> = batch.inputs.iter().map(|it| it.senders.len()).collect();
        let estimated = engine.estimate(auctions as usize, &bids)[0].exchanges;
        assert!(
            estimated.abs_diff(counted.exchanges) <= counted.exchanges / 5,
            "{bids:?}: {estimated} for {}",
            counted.exchanges
        );
    }
}

#[test]
fn the_first_quarter_of_the_bids_foretells_the_triples_of_freight() {
    let (engine, mut workload) = board(2_000, 200);
    let (_, counted) = cleared(&engine, &workload);
    let lacking = |prepared: &Usage| {
        let mut needed = counted.usage.clone();
        needed.cover(prepared);
        needed.products() - prepared.products()
    };
    workload.rows.sort_by_key(|row| row.at_ms);
    workload.rows.truncate(workload.rows.len() / 4);
    let (early, so_far) = cleared(&engine, &workload);

    let products = counted.usage.products();
    let foreseen = engine.usage_with_more_bids(&early, 5, u64::MAX).unwrap();
    assert!(lacking(&foreseen) < products / 5, "{}", lacking(&foreseen));
    assert!(foreseen.products() < products * 3 / 2);
    // Scaling up gives as many, but of the wrong templates.
    assert!(lacking(&so_far.usage.scaled(5, 1)) > 2 * lacking(&foreseen));
    assert_eq!(engine.usage_with_more_bids(&early, 5, 1 << 20), None);
}
