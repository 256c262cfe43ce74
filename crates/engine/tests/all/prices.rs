//! Prices and estimates against what the engine really does, above all for loops.

use crate::{examples::engine_for, generator::Generator, loops::even_workload};
use bulkhead_compiler::Network;
use bulkhead_engine::{Budget, Engine, rehearse};
use bulkhead_mpc_core::PlaintextBackend;
use bulkhead_workload::{Arbitrary, compare, evaluate};
use std::time::Duration;

const FAR: Network = Network {
    round_trip_micros: 60_000,
    megabits_per_second: 1_000,
};
const GREEDY: &str = include_str!("../loops/greedy.bh");
const PAIRS: &str = include_str!("../loops/pairs.bh");
/// Each with as many bids as a test has time for.
const LOOPS: [(&str, u32); 5] = [
    (GREEDY, 6_000),
    (PAIRS, 56),
    (include_str!("../loops/running_cap.bh"), 2_048),
    (include_str!("../loops/blend.bh"), 128),
    (include_str!("../loops/until_full.bh"), 2_048),
];

/// The counts of one batch.
fn spent(engine: &Engine, auctions: u32, bids: u32) -> PlaintextBackend {
    rehearse(engine, &even_workload(engine, auctions, bids))
        .unwrap()
        .joints
        .remove(0)
}

/// A layer takes 1,536 gates of each template, however few it needs. On wide gates this loop took
/// 327 million products.
#[test]
fn a_long_loop_goes_over_to_narrow_gates_and_a_short_one_stays_quick() {
    let engine = engine_for(GREEDY, FAR);
    let long = spent(&engine, 1, 1_024);
    assert!(
        long.usage.products() < 200_000_000,
        "{}",
        long.usage.products()
    );
    let short = spent(&engine, 1, 16);
    assert!(short.exchanges <= 3 * 16 + 3, "{}", short.exchanges);

    let workload = even_workload(&engine, 3, 200);
    let expected = evaluate(&bulkhead_language::lower(GREEDY).unwrap(), &workload, 0);
    assert_eq!(
        compare(&expected, &rehearse(&engine, &workload).unwrap().lines),
        []
    );
}

fn is_within_twice(one: u64, other: u64) -> bool {
    one <= 2 * other && other <= 2 * one
}

/// What an operator sends to its six peers, for a batch with these counts.
fn sent_bytes(engine: &Engine, spent: &PlaintextBackend) -> u64 {
    let folding = if engine.program().options.network == FAR {
        2
    } else {
        1
    };
    6 * (spent.usage.products() + spent.opened_bits_in_whole_groups / folding) / 8
}

#[test]
fn the_estimate_of_a_loop_is_within_a_factor_of_two() {
    let mut wrong = Vec::new();
    for (source, most_bids) in LOOPS {
        for network in [Network::default(), FAR] {
            let engine = engine_for(source, network);
            for (auctions, bids) in [(1, most_bids), (2_000, 24)] {
                let mut bids_per_input =
                    vec![auctions as usize; engine.interface().inputs.len() - 1];
                bids_per_input.push((auctions * bids) as usize);
                let estimate = engine
                    .estimate(auctions as usize, &bids_per_input)
                    .remove(0);
                // Each stream has one batch.
                let batches = auctions.min(engine.streams().into());
                let spent = spent(&engine, auctions / batches, bids);
                let exchanges = [estimate.exchanges, spent.exchanges];
                let bytes = [
                    estimate.sent_bytes,
                    u64::from(batches) * sent_bytes(&engine, &spent),
                ];
                let name = &engine.interface().name;
                let line =
                    format!("{name}, {auctions} x {bids}, {network:?}: {exchanges:?} {bytes:?}");
                println!("{line}");
                if [exchanges, bytes]
                    .iter()
                    .any(|&[estimated, real]| !is_within_twice(estimated, real))
                {
                    wrong.push(line);
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{wrong:#?}");
}

/// On the network that the engine is for.
fn seconds(engine: &Engine, spent: &PlaintextBackend) -> f64 {
    let network = engine.program().options.network;
    let hops_s = spent.exchanges as f64 * f64::from(network.round_trip_micros) / 2e6;
    hops_s + 8.0 * sent_bytes(engine, spent) as f64 / f64::from(network.megabits_per_second) / 1e6
}

#[test]
fn the_largest_auction_within_a_budget_takes_no_longer() {
    for (source, _) in LOOPS {
        for (network, budget_s) in [(Network::default(), 2), (FAR, 120)] {
            let engine = engine_for(source, network);
            let bids = engine.most_bids_within(Budget {
                memory_bytes: 1 << 30,
                time: Duration::from_secs(budget_s),
            });
            let taken_s = seconds(&engine, &spent(&engine, 1, bids as u32));
            println!(
                "{}: {bids} bids take {taken_s:.1} s of {budget_s}",
                engine.interface().name
            );
            assert!(bids > 0 && taken_s <= budget_s as f64);
            // A price that refused nearly everything would pass that test too.
            if source == GREEDY {
                assert!(4.0 * taken_s >= budget_s as f64);
            }
        }
    }
}

#[test]
fn a_loop_over_one_senders_bids_is_priced_by_its_slots() {
    let engine = engine_for(include_str!("../loops/running_cap.bh"), FAR);
    assert_eq!(engine.footprint(10_240).turns, 256);
    assert!(engine.auction_time(10_240) < Duration::from_secs(120));
}

#[test]
fn no_random_program_takes_more_exchanges_than_its_price() {
    let mut with_loops = 0;
    for seed in 0..300 {
        let engine = Engine::new(Generator::program(seed).into());
        let plan = Arbitrary {
            rounds: 1,
            auctions: 1,
            members: 6,
            seed,
            ..Arbitrary::default()
        };
        let workload = plan.generate(engine.interface());
        let bids = crate::footprints::most_bids(&engine, &workload);
        let joints = rehearse(&engine, &workload).unwrap().joints;
        for (mpc, price) in joints.iter().zip(engine.prices(1, bids)) {
            // Commitments are opened before the program runs, and private outputs after it.
            assert!(
                mpc.exchanges as f64 <= price.exchanges + 2.0,
                "seed {seed}: {}, {price:?}",
                mpc.exchanges
            );
            with_loops += usize::from(price.loop_exchanges > 0.0);
        }
    }
    assert!(with_loops > 20, "{with_loops}");
}

/// Each of these would take minutes or all memory if it were run as it stands.
#[test]
fn a_program_that_is_too_large_to_run_still_gets_an_estimate() {
    let triples = engine_for(include_str!("../loops/triples.bh"), FAR);
    let estimate = triples.estimate(2_000, &[400_000]).remove(0);
    assert!(
        !estimate.is_bound && estimate.and_gates > 2_000 * 200 * 200 * 200,
        "{estimate:?}"
    );
    assert!(
        triples.most_rows_built() < 2_000_000,
        "{}",
        triples.most_rows_built()
    );

    let ranges = GREEDY.replace(
        "for offer in offers",
        "for offer in offers { for _ in 0..4096 { for _ in 0..4096",
    );
    let ranges = engine_for(&ranges.replace("    output", "}} output"), FAR);
    let estimate = ranges.estimate(2_000, &[2_000, 400_000]).remove(0);
    assert!(
        estimate.is_bound && estimate.exchanges > 200 << 24,
        "{estimate:?}"
    );
    assert_eq!(ranges.most_rows_built(), 0);

    // On wide gates each of these searches builds a million gates, however few its bids.
    let search = "left = offers.key_reaching(left, |it| it.loads as u64 * left as u64, |it| it.loads as u32 * left as u32) as u16;";
    let searches = engine_for(
        &GREEDY.replace("    output", &(search.repeat(30) + "output")),
        FAR,
    );
    assert!(searches.estimate(2_000, &[2_000, 400_000])[0].is_bound);
}
