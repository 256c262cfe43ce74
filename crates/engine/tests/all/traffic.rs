//! What an operator sends, and so keeps for laggards, against the price that admission goes by.

use crate::{examples::engine_for, generator::Generator};
use bulkhead_compiler::Network;
use bulkhead_engine::{Engine, rehearse};
use bulkhead_workload::Arbitrary;

/// The last has the dearest exchanges that any network has, and so the widest gates.
const NETWORKS: [(u32, u32); 3] = [(1, 10_000), (60, 1_000), (60_000, 10_000)];
/// A vector's name and signature.
const FRAME_BYTES: u64 = 200;

/// What one batch of so many auctions sends, as a part of its price.
fn part_of_price(engine: &Engine, auctions: u32, members: u32, slots: u8, seed: u64) -> f64 {
    let plan = Arbitrary {
        rounds: 1,
        auctions,
        members,
        slots,
        seed,
        ..Arbitrary::default()
    };
    let workload = plan.generate(engine.interface());
    let price = engine.traffic_price(2 * u64::from(members) * u64::from(slots));
    let priced_bytes = price.bytes_a_batch as f64
        + f64::from(auctions) * price.auctions.bytes_an_auction as f64
        + workload.rows.len() as f64 * price.auctions.bytes_a_bid as f64;
    let mut most = 0f64;
    for (round_trip_ms, megabits_per_second) in NETWORKS {
        let tuned = engine.for_network(Network {
            round_trip_micros: 1_000 * round_trip_ms,
            megabits_per_second,
        });
        let mut sent_bytes = 0;
        for mpc in rehearse(&tuned, &workload).unwrap().joints {
            let bits = mpc.usage.products() + mpc.opened_bits_in_whole_groups;
            sent_bytes += bits / 8 + mpc.exchanges * FRAME_BYTES;
        }
        most = most.max(sent_bytes as f64 / priced_bytes);
    }
    most
}

#[test]
fn no_example_sends_more_than_its_price_on_any_network() {
    for source in [
        include_str!("../../../../examples/lane.bh"),
        include_str!("../../../../examples/capacity.bh"),
        include_str!("../../../../examples/market.bh"),
        include_str!("../../../../examples/tender.bh"),
        include_str!("../../../../examples/best_and_final.bh"),
        include_str!("../../../../examples/budget.bh"),
        include_str!("../../../../examples/business/netting.bh"),
        include_str!("../../../../examples/business/dock_slots.bh"),
        include_str!("../loops/greedy.bh"),
        include_str!("../loops/pairs.bh"),
    ] {
        let engine = engine_for(source, Network::default());
        for (auctions, members, slots) in [(1, 2, 1), (1_000, 2, 1), (1, 12, 4), (100, 12, 4)] {
            let name = &engine.interface().name;
            let part = part_of_price(&engine, auctions, members, slots, 0);
            assert!(part <= 1.0, "{name}, {auctions} auctions: {part}");
        }
    }
}

#[test]
fn no_random_program_sends_more_than_its_price_on_any_network() {
    for seed in 0..60 {
        let engine = Engine::new(Generator::program(seed).into());
        for auctions in [1, 200] {
            let part = part_of_price(&engine, auctions, 6, 2, seed);
            assert!(part <= 1.0, "seed {seed}, {auctions} auctions: {part}");
        }
    }
}
