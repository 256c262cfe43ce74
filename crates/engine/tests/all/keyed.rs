//! Ranks, groups and joins by a secret key: what they cost, and how that is priced.

use crate::{examples::engine_for, loops::even_workload};
use bulkhead_compiler::Network;
use bulkhead_engine::{Budget, Engine, rehearse};
use bulkhead_workload::{compare, evaluate};
use std::time::Duration;

/// Each gives a list of numbers.
const KEYED: [&str; 8] = [
    "bids.with_ranks(key).map(|(_, rank)| rank)",
    "bids.with_totals_before(key, amount).map(|(_, total)| total)",
    "bids.with_ranks_within(key, amount).map(|(_, rank)| rank)",
    "bids.totals_by_key(key, amount).map(|(_, total)| total)",
    "bids.counts_by_key(key).map(|(_, count)| count)",
    "bids.first_of_each_key(key).map(amount)",
    "bids.min_of_each_key(key, amount).map(amount)",
    "bids.join_by_key(bids, amount, key).map(|(_, other)| other.or_zero().amount)",
];
/// The same ranks, groups and join, by comparing every row with every other.
const ALL_PAIRS: [&str; 3] = [
    "bids.map(|bid| bids.filter(|other| other.key < bid.key).count())",
    "bids.map(|bid| bids.filter(|other| other.key == bid.key).sum_by(amount))",
    "bids.map(|bid| bids.find(|other| other.key == bid.amount).or_zero().amount)",
];

fn rule(numbers: &str) -> String {
    format!(
        "committee 7 tolerating 2;
        family Carrier;
        fn key(bid) {{ bid.key }}
        fn amount(bid) {{ bid.amount }}
        program keyed() {{
            input bids: [{{ key: u16, amount: u16 }}] from Carrier {{read: sender, trust: sender}};
            let bids = endorse bids to {{trust: all}};
            output total to all = declassify {numbers}.sum() to {{read: all}};
        }}"
    )
}

/// The AND gates of one auction, as `explain` reports them.
fn estimated_gates(engine: &Engine, bids: usize) -> u64 {
    engine.estimate(1, &[bids]).remove(0).and_gates
}

fn spent_gates(engine: &Engine, bids: u32) -> u64 {
    let rehearsed = rehearse(engine, &even_workload(engine, 1, bids)).unwrap();
    rehearsed.joints[0].usage.products()
}

/// From 256 rows to 2,048, n log² n grows 15 times, and n² grows 64 times.
#[test]
fn gates_grow_as_a_sort_does_and_not_with_the_square() {
    let growth = |numbers: &str| {
        let engine = engine_for(&rule(numbers), Network::default());
        let gates = [64, 256, 1_024, 2_048].map(|bids| spent_gates(&engine, bids));
        println!("{numbers}: {gates:?}");
        gates[3] as f64 / gates[1] as f64
    };
    for numbers in KEYED {
        assert!(growth(numbers) < 15.0, "{numbers}");
    }
    for numbers in ALL_PAIRS {
        assert!(growth(numbers) > 30.0, "{numbers}");
    }
}

#[test]
fn the_engine_gives_the_central_result_at_the_estimated_cost() {
    for numbers in KEYED {
        let source = rule(numbers);
        let engine = engine_for(&source, Network::default());
        let workload = even_workload(&engine, 1, 1_000);
        let rehearsed = rehearse(&engine, &workload).unwrap();
        let expected = evaluate(&bulkhead_language::lower(&source).unwrap(), &workload, 0).unwrap();
        assert_eq!(compare(&expected, &rehearsed.lines), [], "{numbers}");
        let spent = rehearsed.joints[0].usage.products();
        let estimated = estimated_gates(&engine, 1_000);
        println!("{numbers}: {spent} spent, {estimated} estimated");
        assert!(
            spent <= 2 * estimated && estimated <= 2 * spent,
            "{numbers}"
        );
    }
}

#[test]
fn the_limits_admit_far_more_bids_than_for_all_pairs() {
    let most_bids = |numbers: &str| {
        let engine = engine_for(&rule(numbers), Network::default());
        let bids = engine.most_bids_within(Budget {
            memory_bytes: 1 << 30,
            time: Duration::from_secs(600),
        });
        println!("{numbers}: {bids} bids");
        bids
    };
    let all_pairs = ALL_PAIRS.map(most_bids).into_iter().max().unwrap();
    for numbers in KEYED {
        assert!(most_bids(numbers) > 10 * all_pairs, "{numbers}");
    }
}

/// Selection once priced a sort by released keys as free, and so left them in shares to save an
/// opening.
#[test]
fn released_keys_are_opened_before_they_are_sorted() {
    for numbers in KEYED {
        let endorsed = "endorse bids to {trust: all}";
        let released = format!("declassify ({endorsed}) to {{read: all}}");
        let engine = engine_for(
            &rule(numbers).replace(endorsed, &released),
            Network::default(),
        );
        assert_eq!(estimated_gates(&engine, 256), 0, "{numbers}");
    }
}

#[test]
fn public_keys_and_amounts_cost_nothing() {
    for numbers in KEYED {
        let in_public =
            "bids.map(|bid| { key: bid.slot as u16, amount: bid.sender.number as u16 })";
        let source = rule(numbers).replace("endorse bids to {trust: all}", in_public);
        let engine = engine_for(&source, Network::default());
        assert_eq!(estimated_gates(&engine, 256), 0, "{numbers}");
    }
}
