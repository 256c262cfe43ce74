//! Searches on ordered blocks, the comparisons that they answer, and their strategy in a shard.

use crate::{
    examples::{engine, engine_for, rule},
    uneven,
};
use bulkhead_compiler::Network;
use bulkhead_engine::{Batch, Engine, RoundSize, Unevenness, rehearse};
use bulkhead_mpc_core::{PlaintextBackend, Template};
use bulkhead_primitives::Window;
use bulkhead_workload::Tidewater;
use futures::executor::block_on;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use std::collections::{BTreeMap, BTreeSet};

pub const FAR: Network = Network {
    round_trip_micros: 60_000,
    megabits_per_second: 1_000,
};

pub fn program(key_bits: u32, amount_bits: u32, answer: &str) -> String {
    format!(
        "committee 7 tolerating 2;
        family Carrier;
        program search(share: u3) {{
            input rows: [{{ key: u{key_bits}, loads: u{amount_bits}, luck: u2 }}] from Carrier {{read: sender, trust: sender}};
            let rows = endorse rows to {{trust: all}};
            let some = rows.filter(|row| row.luck > 0);
            let answer = {{ {answer} }};
            output answer to all = declassify answer to {{read: all}};
        }}"
    )
}

pub fn random_search(rng: &mut StdRng) -> String {
    let key_bits = rng.random_range(4..=26);
    let amount_bits = rng.random_range(1..=12);
    let mut one_of = |choices: &[&'static str]| *choices.choose(rng).unwrap();
    let list = one_of(&["rows", "some"]);
    // Many keys are equal, or have bits that are constant or public.
    let key = one_of(&[
        "row.key",
        "row.key",
        "row.key as u32",
        "row.key >> 2 | 6",
        "row.key & 11",
        "(row.key as u40) << 8 | row.slot as u40",
        "row.slot",
    ]);
    let amount = one_of(&[
        "row.loads as u32",
        "row.loads as u32 | 1",
        "1 as u32",
        "row.slot as u32",
    ]);
    let search =
        format!("({list}.sum_by(|row| {amount}) + 1 >> share, |row| {key}, |row| {amount})");
    let answer = match rng.random_range(0..3) {
        0 => format!(
            "let (found, sides) = {list}.split_reaching{search}; (found, sides.sum_by(|it| (it.is_below as u32 + 1000 * it.is_at as u32) << it.row.slot % 8))"
        ),
        1 => format!(
            "let found = {list}.key_reaching{search}; (found, rows.map(|row| (({key}) < found, ({key}) > found, ({key}) == found)))"
        ),
        _ => format!(
            "{list}.by_sender(|_, own| own.key_reaching(share as u32 + 1, |row| {key}, |row| {amount})).map(|(_, found)| found)"
        ),
    };
    program(key_bits, amount_bits, &answer)
}

#[test]
pub fn random_searches_give_the_central_results() {
    let mut used = BTreeSet::new();
    for seed in 0..60 {
        let source = random_search(&mut StdRng::seed_from_u64(seed));
        let engine = engine(&source, seed % 7 == 0);
        let workload = uneven::workload(&engine, seed);
        used.extend(uneven::agrees_at_every_price(&source, &engine, &workload));
    }
    assert!(used.contains(&Template::COUNTER));
    assert!(
        Template::OUTER_FLAGS
            .iter()
            .all(|&flags| used.contains(&Template::outer(flags)))
    );
    assert_eq!(digits(used), BTreeSet::from([2, 3, 4, 5]));
}

/// The widths of digit that these templates spread a number by.
fn digits(used: impl IntoIterator<Item = Template>) -> BTreeSet<usize> {
    let used: BTreeSet<_> = used.into_iter().collect();
    let is_used = |digit| {
        Template::SPREAD_BITS
            .iter()
            .any(|&bits| used.contains(&Template::spread(digit, bits)))
    };
    (2..=Template::DIGIT_BITS_MAX)
        .filter(|&digit| is_used(digit))
        .collect()
}

#[test]
fn only_a_searchs_own_keys_and_result_are_compared_as_it_found() {
    for answer in [
        // Another column, and an earlier search's result.
        "let found = rows.key_reaching(9, |row| row.key, |_| 1); rows.map(|row| row.loads < found)",
        "let low = rows.key_reaching(2, |row| row.key, |_| 1);
        let high = rows.key_reaching(9, |row| row.key, |_| 1);
        rows.map(|row| (row.key <= low, row.key <= high))",
        // Every sender's result, and not just the row's own.
        "let medians = rows.by_sender(|_, own| own.key_reaching(2, |row| row.key, |_| 1));
        medians.map(|(_, median)| rows.filter(|row| row.key < median).count())",
    ] {
        let source = program(9, 9, answer);
        let engine = engine(&source, false);
        uneven::agrees_at_every_price(&source, &engine, &uneven::workload(&engine, 0));
    }
}

#[test]
fn a_search_spares_most_of_the_comparisons_with_its_result() {
    let opened_bits = |key: &str| {
        let answer = format!(
            "let (found, sides) = rows.split_reaching(99, |row| row.key ^ 5, |row| row.loads);
            (found, sides.map(|it| {key}))"
        );
        let engine = engine(&program(32, 4, &answer), false);
        let run = rehearse(&engine, &uneven::workload(&engine, 0)).unwrap();
        run.joints[0].opened_bits
    };
    let without = opened_bits("it.row.luck");
    let as_searched = opened_bits("(it.is_below, it.is_at)") - without;
    let anew = opened_bits("(it.row.key < found, it.row.key == found)") - without;
    assert!(4 * as_searched < anew, "{as_searched} of {anew}");
}

pub fn tidewater(engine: &Engine, auctions: u32, seed: u64) -> Batch {
    let traffic = Tidewater {
        auctions,
        seed,
        ..Tidewater::default()
    };
    let workload = traffic.generate(engine.interface()).unwrap();
    engine.batch_of(&workload, Window::first(0)).unwrap()
}

pub fn count(engine: &Engine, batch: &Batch) -> PlaintextBackend {
    let mut mpc = PlaintextBackend::default();
    block_on(engine.clear(batch, &mut mpc)).unwrap();
    mpc
}

fn shard(bids: usize) -> RoundSize {
    RoundSize {
        auctions: bids / 200,
        bids,
    }
}

#[test]
fn batches_of_one_shard_take_the_same_digits_and_a_larger_shard_narrower_ones() {
    let engine = engine_for(&rule("capacity"), FAR);
    let batches =
        [(10, 1), (20, 2), (60, 3)].map(|(auctions, seed)| tidewater(&engine, auctions, seed));
    let mut widest: Vec<usize> = Vec::new();
    for bids in [60_000, 400_000, 1_000_000] {
        let engine = engine.for_shard(shard(bids));
        let taken = batches
            .each_ref()
            .map(|batch| digits(count(&engine, batch).usage.groups().map(|(it, _)| it)));
        assert!(
            taken.iter().all(|it| *it == taken[0]),
            "{bids} bids: {taken:?}"
        );
        widest.extend(taken[0].last());
    }
    assert_eq!(widest, [5, 4, 2]);
}

#[test]
fn a_dry_run_prepares_for_a_strategy_that_the_last_bids_change() {
    let engine = engine_for(&rule("capacity"), FAR);
    let batch = tidewater(&engine, 8, 0);
    let mut changes = 0;
    for bids in (100_000..1_100_000).step_by(70_000) {
        let prepared = engine.usage_of(batch.clone(), shard(bids)).unwrap();
        let prepared: BTreeMap<_, _> = prepared.groups().collect();
        let usages = [0, bids / 8, bids / 4].map(|late| {
            count(
                &engine.for_shard(RoundSize {
                    bids: bids + late,
                    ..shard(bids)
                }),
                &batch,
            )
            .usage
        });
        changes += usize::from(usages[0] != usages[2]);
        for (template, groups) in usages.iter().flat_map(|usage| usage.groups()) {
            assert!(
                prepared.get(&template) >= Some(&groups),
                "{bids} bids, {template:?}"
            );
        }
    }
    assert!(changes >= 2, "{changes}");
}

#[test]
fn a_markets_forecast_has_the_exchanges_of_its_slowest_stream() {
    for name in ["lane", "capacity", "market"] {
        let engine = engine_for(&rule(name), FAR).for_shard(shard(400_000));
        let batches: Vec<_> = (0..8).map(|seed| tidewater(&engine, 250, seed)).collect();
        let exchanges = batches.iter().map(|batch| count(&engine, batch).exchanges);
        let slowest = exchanges.max().unwrap();
        let inputs = batches[0].inputs.iter();
        let bids: Vec<_> = inputs.map(|bids| 8 * bids.senders.len()).collect();
        let (estimate, _) = engine.forecast(Unevenness::Market, 2_000, &bids).remove(0);
        let estimated = estimate.exchanges;
        assert!(
            20 * estimated.abs_diff(slowest) <= slowest,
            "{name}: {estimated} for {slowest}"
        );
        assert!(slowest <= 110, "{name}: {slowest}");
    }
}
