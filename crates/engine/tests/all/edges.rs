//! Lists whose lengths lie around those at which the engine changes its plan, filled with ties and
//! extremes. The prices are those of 60 ms, for shards of every size.

use crate::{
    examples::{bundled, engine_for, folder, programs},
    overlaps, passes,
    scattered::Scattered,
    searches::{self, FAR},
    sorts,
};
use bulkhead_engine::{Engine, RoundSize, rehearse_with};
use bulkhead_language::interface::SenderRole;
use bulkhead_primitives::Party;
use bulkhead_workload::{Arbitrary, Row, Workload, differences};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// Around the sizes of blocks, counters, heats and words.
const LENGTHS: [u32; 28] = [
    0, 0, 1, 1, 2, 3, 4, 5, 6, 7, 8, 9, 14, 15, 16, 17, 21, 22, 23, 28, 29, 48, 49, 50, 51, 63, 64,
    65,
];
/// Around the lengths from which counts have another bit, and blocks grow.
const LONG_LENGTHS: [u32; 12] = [0, 1, 2, 127, 128, 255, 256, 257, 864, 865, 1_023, 1_024];
/// On both sides of each size at which a search changes its strategy.
const SHARD_BIDS: [usize; 9] = [
    0, 4_000, 65_535, 65_536, 400_000, 524_288, 786_432, 1_048_576, 1_572_864,
];

/// How many bids each sender has in a list.
fn senders(rng: &mut StdRng, mut length: u32, slots: u16) -> Vec<u32> {
    let busy_share = *[0.0, 0.1, 0.1, 1.0].choose(rng).unwrap();
    let mut counts = Vec::new();
    while length > 0 {
        let count = if rng.random_bool(busy_share) {
            *LENGTHS.choose(rng).unwrap()
        } else {
            rng.random_range(0..4)
        };
        let count = count.min(length).min(slots.into());
        counts.push(count);
        length -= count;
    }
    counts
}

/// So many of the sorted `drawn` bids: all alike, at the two ends, rising, falling or mixed.
fn bids(rng: &mut StdRng, drawn: &[Box<[u64]>], length: u32) -> Vec<Box<[u64]>> {
    let last = drawn.len() - 1;
    let choices = match rng.random_range(0..8) {
        0 => vec![0],
        1 => vec![last],
        2 => vec![0, last],
        3 => vec![rng.random_range(0..=last), rng.random_range(0..=last)],
        _ => (0..=last).collect(),
    };
    let mut chosen: Vec<_> = (0..length).map(|_| *choices.choose(rng).unwrap()).collect();
    if rng.random() {
        chosen.sort_unstable();
    }
    if rng.random() {
        chosen.reverse();
    }
    chosen.into_iter().map(|it| drawn[it].clone()).collect()
}

fn workload(engine: &Engine, rng: &mut StdRng) -> Workload {
    let interface = engine.interface();
    let plan = Arbitrary {
        rounds: 1,
        auctions: *[1, 2, 5, 12, 30].choose(rng).unwrap(),
        members: 20,
        seed: rng.random(),
        ..Arbitrary::default()
    };
    let mut workload = plan.generate(interface);
    let auctions = workload.auctions.len() as u32;
    for (index, input) in interface.inputs.iter().enumerate() {
        let SenderRole::Role(role) = input.senders[0] else {
            continue;
        };
        if input.of_group || !interface.roles[usize::from(role)].family {
            continue;
        }
        let replaced = workload.rows.extract_if(.., |row| row.input == index);
        let mut drawn: Vec<_> = replaced.filter_map(|row| row.words).collect();
        let columns = input.shape.columns();
        drawn.push(columns.iter().map(|_| 0).collect());
        drawn.push(columns.iter().map(|it| it.scalar.mask()).collect());
        drawn.sort();
        let busiest = rng.random_range(0..auctions);
        for auction in 0..auctions {
            let lengths = if auction == busiest {
                &LONG_LENGTHS[..]
            } else {
                &LENGTHS
            };
            let length = *lengths.choose(rng).unwrap();
            let mut bids = bids(rng, &drawn, length).into_iter();
            for (number, count) in (0..).zip(senders(rng, length, input.slots)) {
                workload.rows.extend((0..count).map(|slot| Row {
                    round: 0,
                    auction,
                    input: index,
                    party: Party { role, number },
                    slot: slot as u8,
                    version: 1,
                    at_ms: 0,
                    words: bids.next(),
                }));
            }
        }
    }
    workload
}

fn assert_agrees(source: &str, rng: &mut StdRng) {
    let engine = engine_for(source, FAR);
    let workload = workload(&engine, rng);
    let central = bulkhead_language::lower(source).unwrap();
    for stands_for_more in [false, true, true] {
        let bids = *SHARD_BIDS.choose(rng).unwrap();
        let auctions = bids / [5, 200, 10_000].choose(rng).unwrap();
        let shard = RoundSize { auctions, bids };
        let mut shape = engine.shape();
        if stands_for_more {
            // With a cheaper exchange, gadgets take the forms that they would in a full batch.
            let full_batch = bids / usize::from(engine.streams());
            shape.exchange /= (full_batch / workload.rows.len().max(1)).max(1) as u64;
        }
        let engine = engine.for_shard(shard).with_shape(shape);
        let run = rehearse_with(&engine, &workload, Scattered::new, Scattered::unmask).unwrap();
        if let Some(difference) = differences(&central, &workload, &run.lines)
            .unwrap()
            .first()
        {
            panic!("{source}\n{shard:?}, {shape:?}:\n{difference}");
        }
    }
}

fn assert_all_agree(rules: u64, rule: impl Fn(&mut StdRng) -> String) {
    for seed in 0..rules {
        let rng = &mut StdRng::seed_from_u64(seed);
        assert_agrees(&rule(rng), rng);
    }
}

/// Each step finds a `mark` by a search, a tournament or a sum, and changes the rows by it. So what
/// the engine remembers of one step meets the next.
fn random_steps(rng: &mut StdRng) -> String {
    let mut body = "let mut rows = rows; let mut mark = rows.get(1).or_zero().key;".to_owned();
    let mut marks = String::new();
    let bits = *[2, 5, 8, 13, 32].choose(rng).unwrap();
    for step in 0..rng.random_range(2..=4) {
        let mut one_of = |choices: &[&'static str]| *choices.choose(rng).unwrap();
        let list = one_of(&[
            "rows",
            "rows.filter(|row| row.key != mark)",
            "rows.filter(|row| row.luck > 0 && row.key >= mark || row.loads == 0)",
            "rows.min_of_each_sender(|row| row.key)",
            "some.min_of_each_sender(|row| row.key).filter(|row| row.key > mark)",
            "rows.min_of_each_sender(|row| row.loads).reverse()",
            "rows.by_sender(|_, own| own.smallest(2, |row| row.key)[1]).filter_map(|(_, it)| it)",
        ]);
        let find = one_of(&[
            "min_by(|row| row.key).map(|row| row.key).or(mark)",
            "min_by(|row| row.key).filter(|row| row.key <= mark).or_zero().loads",
            "min_by(|row| (row.luck, row.key)).or_zero().slot",
            "max_by(|row| row.key).or_zero().sender.number",
            "smallest(2, |row| row.key)[1].map(|row| min(row.key, mark)).or(mark)",
            "smallest(4, |row| row.key)[3].or_zero().loads",
            "map(|row| row.key).max().or(1)",
            "key_reaching(1 + 40 * share as u32, |row| row.key, |row| row.loads as u32)",
            "key_reaching(mark, |row| row.key, |row| row.key)",
            "sum_by(|row| row.loads as u32)",
            "filter(|row| row.key <= mark).count()",
            "running_totals(|row| (row.key >= mark) as u16).sum_by(|(row, total)| total ^ row.slot as u16)",
        ]);
        let around = one_of(&[
            "if true",
            "if true",
            "if true",
            "if share > 2",
            "if mark > 1",
            "for _ in 0..share % 3",
        ]);
        let change = one_of(&[
            "rows",
            "rows",
            "rows.reverse()",
            "rows.filter(|row| row.key >= mark)",
            "rows.map(|row| { key: max(row.key, mark), ..row })",
            "rows.map(|row| { luck: if row.key == mark { 0 } else { row.luck }, ..row })",
        ]);
        body += &format!(
            "{around} {{ mark = {list}.{find} as u{bits}; }}
            rows = {change};
            let mark{step} = mark;"
        );
        marks += &format!("mark{step}, ");
    }
    searches::program(bits, 6, &format!("{body} ({marks} rows.count())"))
}

#[test]
fn searches_give_the_central_results() {
    assert_all_agree(40, searches::random_search);
}

#[test]
fn pairs_of_tournaments_give_the_central_results() {
    assert_all_agree(40, overlaps::random_rule);
}

#[test]
fn steps_that_build_on_each_other_give_the_central_results() {
    assert_all_agree(80, random_steps);
}

#[test]
fn passes_counts_and_chains_give_the_central_results() {
    let steps = [&passes::HARMLESS_STEPS[..1], &passes::SPOILING_STEPS].concat();
    assert_all_agree(40, |rng| match rng.random_range(0..6) {
        0 => passes::program(passes::COUNTS),
        1 => passes::chain(rng.random(), rng.random_range(1..12)),
        2 => passes::passes(rng.random(), &steps)[0].clone(),
        _ => passes::passes(rng.random(), &passes::HARMLESS_STEPS)[0].clone(),
    });
}

#[test]
fn sorts_give_the_central_results() {
    assert_all_agree(40, sorts::random_sort);
}

#[test]
fn whole_rules_give_the_central_results() {
    let mut rules = programs(&folder().join("../benchmarks/rules"));
    let examples = [
        "lane",
        "capacity",
        "market",
        "secret_winner",
        "fleet",
        "freight",
    ];
    rules.extend(examples.map(|name| folder().join(name).with_extension("bh")));
    rules.sort();
    assert_all_agree(24, |rng| {
        // The interpreter would draw other lots.
        bundled(rules.choose(rng).unwrap()).replace("random(u16)", "(sender.number % 3) as u16")
    });
}
