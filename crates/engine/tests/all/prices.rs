//! Prices and estimates against what the engine really does, above all for loops.

use crate::examples::engine_for;
use bulkhead_compiler::Network;
use bulkhead_engine::{Engine, rehearse};
use bulkhead_primitives::Party;
use bulkhead_sharing::InTheClear;
use bulkhead_workload::{Arbitrary, Row, Workload, compare, evaluate};

const FAR: Network = Network { round_trip_micros: 60_000, megabits_per_second: 1_000 };
const GREEDY: &str = include_str!("../loops/greedy.bh");

/// So many auctions, in each of which carriers with eight bids each give so many for the last input.
fn even_workload(engine: &Engine, auctions: u32, bids: u32) -> Workload {
    let mut workload = Arbitrary { rounds: 1, auctions, ..Arbitrary::default() }.generate(engine.interface());
    let input = engine.interface().inputs.len() - 1;
    let columns = engine.interface().inputs[input].shape.columns();
    workload.rows.retain(|row| row.input != input);
    workload.members[0] = bids.div_ceil(8);
    for auction in 0..auctions {
        for bid in 0..bids {
            let words = columns.iter().map(|ty| u64::from(1 + (31 * bid + auction) % 97) & ty.scalar.mask());
            let party = Party { role: 0, number: bid / 8 };
            let slot = (bid % 8) as u8;
            workload.rows.push(Row {
                round: 0,
                auction,
                input,
                party,
                slot,
                version: 1,
                at_ms: 0,
                words: Some(words.collect()),
            });
        }
    }
    workload
}

/// The counts of one batch.
fn spent(engine: &Engine, auctions: u32, bids: u32) -> InTheClear {
    rehearse(engine, &even_workload(engine, auctions, bids)).unwrap().joints.remove(0)
}

/// A layer takes 1,536 gates of each template, however few it needs. On wide gates this loop took 3.7 billion products.
#[test]
fn a_long_loop_goes_over_to_narrow_gates_and_a_short_one_stays_quick() {
    let engine = engine_for(GREEDY, FAR);
    let long = spent(&engine, 1, 1_024);
    assert!(long.usage.products() < 200_000_000, "{}", long.usage.products());
    let short = spent(&engine, 1, 16);
    assert!(short.exchanges <= 3 * 16 + 3, "{}", short.exchanges);

    let workload = even_workload(&engine, 3, 200);
    let expected = evaluate(&bulkhead_language::lower(GREEDY).unwrap(), &workload, 0);
    assert_eq!(compare(&expected, &rehearse(&engine, &workload).unwrap().lines), []);
}
