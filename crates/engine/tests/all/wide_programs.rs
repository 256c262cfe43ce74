//! Random rules on wide gates, at the prices of real networks, against the central interpreter.

use crate::{examples::engine_for, scattered::Scattered};
use bulkhead_compiler::Network;
use bulkhead_engine::{CostModel, Engine, rehearse_with};
use bulkhead_workload::{Arbitrary, compare, evaluate};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

const NETWORKS: [Network; 4] = [
    Network {
        round_trip_micros: 12_000,
        megabits_per_second: 1_000,
    },
    Network {
        round_trip_micros: 60_000,
        megabits_per_second: 1_000,
    },
    Network {
        round_trip_micros: 300_000,
        megabits_per_second: 1_000,
    },
    Network {
        round_trip_micros: 1_000_000,
        megabits_per_second: 2_500,
    },
];
const TYPES: [&str; 12] = [
    "u1", "u3", "u7", "u8", "u13", "u16", "u32", "u33", "i2", "i9", "i16", "i32",
];

struct Writer(StdRng);

impl Writer {
    fn one_of(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.0).unwrap()
    }

    fn constant(&mut self, ty: &str) -> String {
        let word = self.0.random::<u64>() >> self.0.random_range(0..64);
        format!("({word} as u64 as {ty})")
    }

    /// Of the variable `row`.
    fn number(&mut self, ty: &str, depth: u32) -> String {
        if depth == 0 {
            return match self.0.random_range(0..8) {
                0 => self.constant(ty),
                // One wire then stands in many places, with either sign, and gates fold.
                1..=3 => format!(
                    "(if {} {{ {} }} else {{ {} }})",
                    self.flag(0),
                    self.constant(ty),
                    self.constant(ty)
                ),
                _ => format!(
                    "({} as {ty})",
                    self.one_of(&["row.a", "row.a", "row.b", "row.b", "row.slot", "p"])
                ),
            };
        }
        let left = self.number(ty, depth - 1);
        let right = self.number(ty, 0);
        match self.0.random_range(0..8) {
            0 => format!("(if {} {{ {left} }} else {{ {right} }})", self.flag(depth)),
            1 => format!(
                "({}({left}, {right}) as {ty})",
                self.one_of(&["min", "max", "distance"])
            ),
            2 => format!(
                "({left} {} {})",
                self.one_of(&["<<", ">>"]),
                self.number("u3", 0)
            ),
            3..=5 => format!(
                "({left} {} {right})",
                self.one_of(&["/", "/", "%", "*", "*|"])
            ),
            _ => format!(
                "({left} {} {right})",
                self.one_of(&["+", "-", "+|", "-|", "&", "|", "^"])
            ),
        }
    }

    fn flag(&mut self, depth: u32) -> String {
        if depth == 0 {
            return self
                .one_of(&[
                    "row.f",
                    "(!row.f)",
                    "row.g",
                    "(!row.g)",
                    "(row.slot % 2 == 0)",
                ])
                .into();
        }
        if self.0.random_bool(0.5) {
            let flags: Vec<_> = (0..self.0.random_range(1..9))
                .map(|_| self.flag(0))
                .collect();
            let operator = self.one_of(&[" && ", " || "]);
            return format!(
                "({}{operator}{})",
                flags.join(operator),
                self.flag(depth - 1)
            );
        }
        let ty = self.one_of(&TYPES);
        let comparison = self.one_of(&["<", "<=", "==", "!="]);
        format!(
            "({} {comparison} {})",
            self.number(ty, 0),
            self.number(ty, 0)
        )
    }

    /// The list operations that have circuits of their own.
    fn aggregate(&mut self) -> String {
        let ty = self.one_of(&TYPES);
        let rows = format!("rows.filter(|row| {})", self.flag(1));
        let number = self.number(ty, 2);
        match self.0.random_range(0..9) {
            0 => format!("{rows}.sum_by(|row| {number})"),
            1 => format!("{rows}.running_totals(|row| {number}).map(|(_, total)| total).last()"),
            2 => format!("{rows}.min_by(|row| {number}).map(|row| row.sender)"),
            3 => format!("{rows}.smallest(3, |row| {number})[2].map(|row| row.a)"),
            4 => format!(
                "{rows}.key_reaching(p as {ty}, |row| {}, |row| {number} as {})",
                self.number("u7", 0),
                ty.replace('i', "u")
            ),
            5 => format!("{rows}.any(|row| {})", self.flag(2)),
            6 => format!("{rows}.sort_by(|row| {number}).get(p % 4).map(|row| row.b)"),
            7 => format!("{rows}.fold(0 as {ty}, |most, row| max(most, {number}))"),
            _ => format!("rows.map(|row| {number})"),
        }
    }
}

fn rule(a: &str, b: &str, value: &str) -> String {
    format!(
        "committee 7 tolerating 2;
        family Carrier;
        program fuzz(p: u8) {{
            input rows: [{{ a: {a}, b: {b}, f: bool, g: bool }}] from Carrier {{read: sender, trust: sender}};
            let rows = endorse rows to {{trust: all}};
            output value to all = declassify ({value}) to {{read: all}};
        }}"
    )
}

/// Gadgets weigh an exchange against their lanes. So a cheaper exchange gives a small batch the
/// circuits of a large one.
fn as_if_larger(engine: &Engine, times: u64) -> Engine {
    let mut shape = engine.shape();
    shape.exchange /= times;
    engine.clone().with_shape(shape)
}

fn check(source: &str, engine: &Engine, plan: Arbitrary) {
    let workload = plan.generate(engine.interface());
    let lines = rehearse_with(engine, &workload, Scattered::new, Scattered::unmask)
        .unwrap()
        .lines;
    let expected = evaluate(&bulkhead_language::lower(source).unwrap(), &workload, 0).unwrap();
    if let Some(difference) = compare(&expected, &lines).first() {
        panic!("{difference}");
    }
}

/// `SEEDS` asks for another number.
#[test]
fn random_rules_give_the_central_results_on_wide_gates() {
    let seeds = std::env::var("SEEDS").map_or(1_000, |count| count.parse().unwrap());
    for seed in 0..seeds {
        let mut writer = Writer(StdRng::seed_from_u64(seed));
        let source = rule(
            writer.one_of(&TYPES),
            writer.one_of(&TYPES),
            &writer.aggregate(),
        );
        println!("seed {seed}: {source}");
        let engine = engine_for(&source, *NETWORKS.choose(&mut writer.0).unwrap());
        assert!(engine.has_wide_gates());
        let [auctions, members] = [[1, 2], [3, 4], [2, 12]][seed as usize % 3];
        for _ in 0..2 {
            let doublings = writer.0.random_range(0..16);
            let engine = as_if_larger(
                &engine,
                writer.0.random_range(1 << doublings..2 << doublings),
            );
            check(
                &source,
                &engine,
                Arbitrary {
                    rounds: 1,
                    auctions,
                    members,
                    seed,
                    ..Arbitrary::default()
                },
            );
        }
    }
}

/// At 60 ms and with a cold pool this rule stopped every worker, but only in a batch of more than
/// 25,773 bids.
#[test]
fn a_division_by_one_of_two_constants_clears_in_batches_of_every_size() {
    let source = rule(
        "u32",
        "u8",
        "rows.min_by(|row| row.a / (if row.f { 250 } else { 365 })).map(|row| row.sender)",
    );
    let engine = engine_for(&source, NETWORKS[1]);
    // The price of a product at which it failed.
    let shape = CostModel::wide(engine.shape().exchange, 2 * CostModel::OPENED_BIT);
    let engine = engine.with_shape(shape);
    let mut times = 1;
    while times < 1 << 20 {
        check(
            &source,
            &as_if_larger(&engine, times),
            Arbitrary {
                rounds: 1,
                ..Arbitrary::default()
            },
        );
        times += 1 + times / 8;
    }
}

/// The language limits how deep bodies nest, and the machine takes a few frames for each.
#[test]
fn the_deepest_bodies_and_the_longest_chains_fit_a_small_stack() {
    let mut nested = "row0.a".to_owned();
    for level in (0..14).rev() {
        nested = format!("rows.map(|row{level}| row{level}.b & {nested}).sum()");
    }
    let chain = "{ let mut firm = rows.any(|row| row.f);
        for turn in 0..4096 { if (turn ^ auction) % 2 == 1 { firm = false; } }
        if firm { rows.sum_by(|row| row.a) } else { 0 } }";
    for value in [nested.as_str(), chain] {
        let source = rule("u8", "u8", value);
        let engine = engine_for(&source, NETWORKS[1]);
        let plan = Arbitrary {
            rounds: 1,
            auctions: 2,
            members: 1,
            slots: 1,
            ..Arbitrary::default()
        };
        let workload = plan.generate(engine.interface());
        let clear = move || bulkhead_engine::rehearse(&engine, &workload).is_ok();
        // A quarter of a worker's stack.
        assert!(
            std::thread::Builder::new()
                .stack_size(512 << 10)
                .spawn(clear)
                .unwrap()
                .join()
                .unwrap()
        );
    }
}
