//! Sorting networks whose steps overlap.

use crate::{
    examples::{engine, engine_for},
    loops::even_workload,
    searches::{FAR, program},
    uneven,
};
use bulkhead_engine::rehearse;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

pub const SORTED: &str = "rows.sort_by(|row| row.key).map(|row| (row.key, row.loads))";

pub fn random_sort(rng: &mut StdRng) -> String {
    let bits = rng.random_range(2..=20);
    let mut one_of = |choices: &[&'static str]| *choices.choose(rng).unwrap();
    let list = one_of(&["rows", "some"]);
    // Their wires are a row's own, inverted, repeated, constant or public.
    let key = one_of(&[
        "row.key",
        "!row.key",
        "row.key as i8 as i16",
        "row.key as u32 | 9",
        "(row.luck, row.key, row.luck)",
        "(row.sender.number % 3, row.key)",
        "(row.luck > 1, row.slot)",
    ]);
    let answer = one_of(&[
        "sort_by(key)",
        "sort_by(|row| (descending(row.luck), key(row))).map(|row| row.loads)",
        "map(key).sort()",
        "with_ranks(key).map(|(_, rank)| rank)",
        "totals_by_key(key, |row| row.loads)",
        "by_sender(|_, own| own.sort_by(key).get(1)).map(|(_, second)| second)",
    ]);
    program(bits, 3, &format!("let key = |row| {key}; {list}.{answer}"))
}

#[test]
fn random_sorts_give_the_central_results() {
    for seed in 0..60 {
        let source = random_sort(&mut StdRng::seed_from_u64(seed));
        let engine = engine(&source, seed % 7 == 0);
        uneven::agrees_at_every_price(&source, &engine, &uneven::workload(&engine, seed));
    }
}

/// 256 rows take 36 steps, and their places make the keys 40 bits wide.
#[test]
fn a_step_takes_one_exchange_in_a_small_batch_and_two_in_a_large_one() {
    let engine = engine_for(&program(32, 8, SORTED), FAR);
    for (auctions, layers_a_step) in [(2, 1), (250, 2)] {
        let run = rehearse(&engine, &even_workload(&engine, auctions, 256)).unwrap();
        let exchanges = run.joints[0].exchanges;
        assert!(exchanges <= 40 + 36 * layers_a_step + 2, "{exchanges}");
    }
}
