//! Generated rules that allot in passes, against the central interpreter: merges that share their
//! comparisons, counts of many flags, and chains of conditions.

use crate::{
    examples::{as_deployed, engine, rule},
    scattered::Scattered,
};
use bulkhead_engine::{CostModel, Engine, rehearse, rehearse_with};
use bulkhead_workload::{Arbitrary, Tidewater, Workload, compare, evaluate};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

/// Keys are narrow, so that many are equal.
const STEADY_KEYS: [&str; 8] = [
    "row.price",
    "row.score",
    "(row.score, row.price)",
    "descending(row.price)",
    "row.price as u8 + row.luck as u8 * miles",
    "(row.price, row.sender.number % 3)",
    "(row.luck > 3, row.score)",
    "(row.tries, row.price)",
];
/// Each leaves the same keys in the same places.
pub const HARMLESS_STEPS: [&str; 3] = [
    "rows",
    "rows.reverse().reverse()",
    "rows.group_by(|row| row.sender).map(|(_, own)| own).flatten()",
];
/// After each, earlier verdicts are wrong.
pub const SPOILING_STEPS: [&str; 5] = [
    "rows.reverse()",
    "rows.sort_by(|row| row.sender.number ^ 5)",
    "rows.map(|row| { price: row.price + row.luck, score: !row.score, ..row })",
    "rows.sort_by(|row| row.luck)",
    "rows.concat(rows.filter(|row| row.slot == 0))",
];

pub fn program(body: &str) -> String {
    format!(
        "committee 7 tolerating 2;
        family Carrier;
        program passes(miles: u8) {{
            input offers: [{{ price: u3, score: i3, luck: u3 }}] from Carrier {{read: sender, trust: sender}};
            let offers = endorse offers to {{trust: all}};
            {body}
            output answer to all = declassify answer to {{read: all}};
        }}"
    )
}

/// Three passes, each of which closes the rows of the sender that it chose. The second program has
/// the same results, but a constant ends each pass's key, so that its merges share nothing.
pub fn passes(seed: u64, steps: &[&str]) -> [String; 2] {
    let rng = &mut StdRng::seed_from_u64(seed);
    let key = STEADY_KEYS[seed as usize % STEADY_KEYS.len()];
    let (call, head) = match rng.random_range(0..6) {
        0 => ("min_by(".into(), ""),
        5 => ("max_by(".into(), ""),
        places => (format!("smallest({places}, "), "[0]"),
    };
    let least_luck = rng.random_range(0..7);
    let steps = [(); 3].map(|()| steps.choose(rng).unwrap());
    [false, true].map(|is_apart| {
        let mut body = format!(
            "let mut rows = offers.map(|row| {{ open: row.luck >= {least_luck}, tries: row.luck as u1, ..row }});"
        );
        for (pass, step) in steps.iter().enumerate() {
            let key = if is_apart { format!("({key}, {pass} as u2)") } else { key.into() };
            body += &format!(
                "let chosen{pass} = rows.filter(|row| row.open).{call}|row| {key});
                let winner = chosen{pass}{head}.map(|row| row.sender);
                rows = rows.map(|row| {{
                    open: row.open && winner != Some(row.sender),
                    tries: row.tries ^ (row.luck == {pass}) as u1,
                    ..row
                }});
                rows = {step};"
            );
        }
        program(&(body + "let answer = (chosen0, chosen1, chosen2);"))
    })
}

pub fn workload(
    engine: &Engine,
    seed: u64,
    (auctions, members, slots): (u32, u32, u8),
) -> Workload {
    let plan = Arbitrary {
        rounds: 1,
        auctions,
        members,
        slots,
        seed,
        ..Arbitrary::default()
    };
    plan.generate(engine.interface())
}

fn exchanges(engine: &Engine, workload: &Workload) -> u64 {
    let engine = engine.clone().with_shape(CostModel::WIDEST);
    rehearse(&engine, workload).unwrap().joints[0].exchanges
}

fn assert_agrees(source: &str, engine: &Engine, workload: &Workload) {
    let expected = evaluate(&bulkhead_language::lower(source).unwrap(), workload, 0).unwrap();
    let shapes = [
        CostModel::SMALL,
        CostModel::wide(20_000, 4),
        CostModel::WIDEST,
    ];
    let by_hand = shapes.map(|shape| engine.clone().with_shape(shape));
    for engine in as_deployed(engine).into_iter().chain(by_hand) {
        let rehearsal = rehearse_with(&engine, workload, Scattered::new, Scattered::unmask);
        if let Some(difference) = compare(&expected, &rehearsal.unwrap().lines).first() {
            panic!("{source}\n{:?}:\n{difference}", engine.shape());
        }
    }
}

/// What each of the programs below takes with sharing, by its seed.
const EXCHANGES_MAX: [u64; 72] = [
    14, 16, 28, 14, 19, 25, 12, 17, 31, 14, 15, 25, 18, 16, 22, 14, 14, 31, 14, 16, 34, 14, 16, 25,
    14, 16, 15, 12, 19, 22, 14, 15, 28, 14, 16, 31, 18, 14, 29, 14, 14, 15, 12, 14, 36, 14, 17, 25,
    14, 15, 34, 14, 18, 32, 14, 14, 25, 14, 14, 22, 18, 15, 22, 14, 24, 25, 14, 16, 34, 14, 14, 28,
];
/// The programs that tournaments would finish sooner. No other may lose by sharing.
const MISJUDGED: [u64; 4] = [20, 32, 44, 68];

#[test]
fn passes_on_the_same_keys_share_their_comparisons() {
    let mut ranked = 0;
    let mut sooner = 0;
    for seed in 0..72 {
        let [source, apart] = passes(seed, &HARMLESS_STEPS);
        let sharing = engine(&source, false);
        let sizes = [(30, 4, 2), (6, 12, 3), (2, 40, 5)][seed as usize % 3];
        let workload = workload(&sharing, seed, sizes);
        assert_agrees(&source, &sharing, &workload);
        let [shared, apart] = [sharing, engine(&apart, false)].map(|engine| {
            let rehearsal = rehearse(&engine.with_shape(CostModel::WIDEST), &workload);
            rehearsal.unwrap().joints.remove(0)
        });
        assert!(shared.exchanges <= EXCHANGES_MAX[seed as usize], "{source}");
        // The prices of the two are estimates, and may be off by a layer in each pass.
        let slack = if MISJUDGED.contains(&seed) { 3 } else { 0 };
        assert!(shared.exchanges <= apart.exchanges + slack, "{source}");
        // Without rankings, all but a few of these pairs would build the same gates.
        ranked += u64::from(shared.ands != apart.ands);
        sooner += u64::from(shared.exchanges < apart.exchanges);
        if seed % 8 == 1 {
            assert_agrees(&source, &engine(&source, true), &workload);
        }
    }
    // In the others, tournaments cost less.
    assert!(ranked >= 27, "{ranked}");
    // Short lists and the later places of an array take as long either way.
    assert!(sooner >= 20, "{sooner}");
}

#[test]
fn verdicts_are_not_used_for_keys_that_changed_or_moved() {
    let steps = [&HARMLESS_STEPS[..1], &SPOILING_STEPS].concat();
    for seed in 0..40 {
        let [source, _] = passes(seed, &steps);
        let engine = engine(&source, false);
        assert_agrees(&source, &engine, &workload(&engine, seed, (8, 6, 3)));
    }
}

/// The filter is no part of a kept verdict, so a row that was left out may come back.
#[test]
fn verdicts_hold_when_rows_open_again() {
    let steps = [
        "rows.map(|row| { open: !row.open, ..row })",
        "rows.map(|row| { open: true, ..row })",
        "rows.map(|row| { open: row.slot != 1, ..row })",
        "rows.filter(|row| row.score != 1)",
    ];
    for seed in 0..40 {
        let [source, _] = passes(seed, &steps);
        let engine = engine(&source, false);
        assert_agrees(&source, &engine, &workload(&engine, seed, (8, 6, 3)));
    }
}

/// Each turn runs the same merges on other keys, and in fewer auctions.
#[test]
fn verdicts_are_not_carried_between_the_turns_of_a_loop() {
    let source = program(
        "let before = offers.min_by(|row| row.price);
        let mut total = 0 as u16;
        for turn in offers {
            let rows = offers.map(|row| { price: row.price ^ turn.luck, ..row });
            let one = rows.filter(|row| row.luck > 2).min_by(|row| row.price).or_zero();
            let other = rows.filter(|row| row.luck < 5).min_by(|row| row.price).or_zero();
            let plain = offers.filter(|row| row.luck != turn.luck).min_by(|row| row.price).or_zero();
            total = total + one.luck as u16 + (other.luck as u16) * 8 + (plain.luck as u16) * 64;
        }
        let answer = (before, total, offers.filter(|row| row.luck > 1).min_by(|row| row.price));",
    );
    let engine = engine(&source, false);
    for seed in 0..4 {
        assert_agrees(&source, &engine, &workload(&engine, seed, (6, 4, 3)));
    }
}

/// The same column, in the same order, but cut into other lists.
#[test]
fn verdicts_are_not_used_for_other_lists() {
    let source = program(
        "let of_all = offers.filter(|row| row.luck > 0).min_by(|row| row.price);
        let of_each = offers.group_by(|row| row.sender).map(|(_, own)| own.min_by(|row| row.price));
        let answer = (of_all, of_each, offers.filter(|row| row.luck > 1).min_by(|row| row.price));",
    );
    let engine = engine(&source, false);
    assert_agrees(&source, &engine, &workload(&engine, 0, (6, 5, 9)));
}

pub const COUNTS: &str = "let some = offers.filter(|row| row.luck >= miles as u3);
    let counts = offers.running_totals(|row| (row.luck >= miles as u3) as u16).map(|(_, count)| count);
    let answer = (some.count(), some.sum_by(|_| 1 as u3), counts);";

#[test]
fn counts_of_long_lists_leap() {
    let source = program(COUNTS);
    let engine = engine(&source, false);
    for (seed, members) in (0..).zip([1, 2, 3, 5, 9, 17, 33, 70, 150]) {
        assert_agrees(&source, &engine, &workload(&engine, seed, (9, members, 12)));
    }
    // These counts have ten bits. Rippling would take nine layers, and comparing and opening two more.
    let long = workload(&engine, 0, (2, 150, 12));
    assert!(long.rows.len() > 2 * 600);
    assert!(
        exchanges(&engine, &long) <= 9,
        "{}",
        exchanges(&engine, &long)
    );
}

/// Each link hangs on the one before. Some are the auction's, and some the row's.
pub fn chain(seed: u64, links: usize) -> String {
    let rng = &mut StdRng::seed_from_u64(seed);
    let mut body = "let few = offers.count() < 4 || offers.all(|row| row.luck > 1);
        let answer = offers.map(|row| { let first = row.price < row.luck; let flag = first;"
        .to_owned();
    for _ in 0..links {
        let others = [
            "few",
            "first",
            "row.slot == 1",
            "row.score < 0",
            "row.luck & 1 == 1",
            "row.price & 2 == 0",
        ];
        let [one, other] = [(); 2].map(|()| others.choose(rng).unwrap());
        let link = match rng.random_range(0..5) {
            0 => format!("flag && {one}"),
            1 => format!("!flag || {one}"),
            2 => format!("if flag {{ {one} }} else {{ {other} }}"),
            3 => format!("if {one} {{ !flag }} else {{ {other} }}"),
            _ => format!("(flag && !({one})) != ({other})"),
        };
        body += &format!("let flag = {link};");
    }
    program(&(body + "flag });"))
}

#[test]
fn chains_of_conditions_share_layers() {
    const CHAINS: u64 = 60;
    const LINKS: usize = 12;
    let mut all_exchanges = 0;
    for seed in 0..CHAINS {
        for links in [2, 5, LINKS] {
            let source = chain(seed, links);
            let engine = engine(&source, false);
            let workload = workload(&engine, seed, (30, 3, 3));
            assert_agrees(&source, &engine, &workload);
            if links == LINKS {
                all_exchanges += exchanges(&engine, &workload);
            }
        }
    }
    assert!(
        all_exchanges < CHAINS * LINKS as u64 * 2 / 3,
        "{all_exchanges}"
    );
}

#[test]
fn freight_gives_the_central_results_on_a_board_whose_carriers_run_out_of_trucks() {
    let source = rule("freight");
    let engine = engine(&source, false);
    for (carriers, bids) in [(5, 8), (12, 40), (60, 70)] {
        let plan = Tidewater {
            auctions: 70,
            bids,
            carriers,
            shippers: 9,
            ..Tidewater::default()
        };
        assert_agrees(
            &source,
            &engine,
            &plan.generate(engine.interface()).unwrap(),
        );
    }
}
