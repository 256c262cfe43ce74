//! No number wraps around in silence.

use crate::play::{warnings_of, with_body};
use proptest::prelude::*;

fn is_warned(body: &str) -> bool {
    let offers = "input offers: [{ price: u32, loads: u8, change: i8 }] slots 4 from Carrier {read: sender, trust: sender};";
    let text = with_body("a: u8, b: u8, c: i8, d: i8", &format!("{offers}\n{body}"));
    !warnings_of(&text).is_empty()
}

fn of_each(expression: &str) -> String {
    format!("output it to all = offers.map(|offer| {expression});")
}

#[test]
fn every_kind_of_wrap_is_told() {
    let rules = [
        of_each("offer.price - 100"),
        of_each("offer.change + 1"),
        of_each("-offer.change"),
        of_each("offer.change / c"),
        of_each("offer.change as u32"),
        of_each("offer.price as u16"),
        of_each("offer.price << 1"),
        of_each("offer.price / 2 * 3"),
        of_each("max(offer.price, 100) + 1"),
        of_each("if offer.price > 100 { offer.price - 102 } else { 0 }"),
        of_each("if offer.price > 100 { 0 } else { offer.price - 100 }"),
        "output it to all = a + 1;".into(),
        "state per a; state wins: u8 = 0; wins += 1; output wins to all;".into(),
        "output it to all = offers.sum_by(|offer| offer.loads as u16);".into(),
        "output it to all = offers.running_totals(|offer| offer.loads as u16).map(|row| row.1);".into(),
        "output it to each = offers.by_sender(|_, own| own.sum_by(|offer| offer.loads as u9));".into(),
        "let mut it: u16 = 0; for offer in offers { it += offer.loads; } output it to all;".into(),
        "let mut it: u16 = 9999; for offer in offers { it -= offer.loads; } output it to all;".into(),
        "let mut it: u32 = 1; for offer in offers { it += it; } output it to all;".into(),
        "let mut it: u32 = 0; for x in offers { for y in offers { it += y.loads; } } output it to all;".into(),
    ];
    let silent: Vec<_> = rules.iter().filter(|rule| !is_warned(rule)).collect();
    assert!(silent.is_empty(), "these wrap in silence: {silent:#?}");
}

#[test]
fn what_a_guard_or_a_width_rules_out_is_not() {
    let rules = [
        of_each("if offer.price > 100 { offer.price - 101 } else { 0 }"),
        of_each("if offer.price != 0 { offer.price - 1 } else { 0 }"),
        of_each("if offer.loads < a || b == 0 { 0 } else { offer.loads - a }"),
        of_each("offer.loads >= a && offer.loads - a > b"),
        of_each("offer.loads - min(offer.loads, a)"),
        of_each("max(offer.loads, a) - a"),
        of_each("offer.price - offer.price / 10"),
        of_each("distance(offer.change, c)"),
        of_each("clamp(offer.change, 0, 9) as u4"),
        of_each("(offer.price & 255) as u8"),
        "output it to all = offers.enumerate().map(|(place, _)| place + 1);".into(),
        "output it to all = offers.sum_by(|offer| offer.loads as u24);".into(),
        "output it to each = offers.by_sender(|_, own| own.sum_by(|offer| offer.loads as u10));".into(),
        "output it to all = offers.map(|offer| offer.price as u40).smallest(2, |it| it)[1].or(0) * 3;".into(),
        "let mut it: u24 = 0; for offer in offers { it += offer.loads; } output it to all;".into(),
        "let mut it = a; for offer in offers { it -= min(it, offer.loads); } output it to all;".into(),
    ];
    let warned: Vec<_> = rules.iter().filter(|rule| is_warned(rule)).collect();
    assert!(warned.is_empty(), "these cannot wrap: {warned:#?}");
}

#[test]
fn a_wrap_among_constants_is_told() {
    let rules = [
        "let rate: u16 = 300; output it to all = rate * 500;",
        "let rate: u8 = 200; output it to all = rate + 56 + a / 255;",
        "let rate: u8 = 2; output it to all = rate - 3;",
        "let rate: i8 = 1; output it to all = rate << 200;",
        "let rate: i8 = -128; output it to all = -rate;",
        "let rate: i8 = -128; output it to all = rate / -1;",
        "let rate: u64 = 18446744073709551615; output it to all = rate * rate;",
        "let rate: u16 = 300; output it to all = rate as u8;",
        "let rate: u8.2 = 2.00; output it to all = rate + rate;",
        "output it to all = 300 as u8;",
        "output it to all = -1 as u32;",
        "output it to all = 3.00 as u8.2;",
        "let rate: u8 = 200; output it to all = [rate, rate].sum();",
        "let rate: u8 = 200; output it to all = offers.map(|_| rate).map(|it| it * 2);",
        "let rate: u8 = 200; output it to all = if a > 0 || rate == 0 { rate * 2 } else { 0 };",
        "let mut it: u8 = 0; for step in [200, 100] { it += step; } output it to all;",
        "let rate: u8 = 200; let mut it = a; for _ in offers { it = rate * 2; } output it to all;",
    ];
    let silent: Vec<_> = rules.iter().filter(|rule| !is_warned(rule)).collect();
    assert!(silent.is_empty(), "these wrap in silence: {silent:#?}");
}

#[test]
fn a_constant_that_wraps_is_told_once_although_its_first_use_never_runs() {
    let body = "output it to all = (if false { FEE } else { 0 }, FEE, FEE);";
    let constants = "const RATE: u16 = 300; const FEE = RATE * 500;";
    let warnings = warnings_of(&format!("{}{constants}", with_body("", body)));
    let messages: Vec<_> = warnings.iter().map(|it| &it.message).collect();
    assert_eq!(messages, ["this `*` wraps around"]);
}

#[test]
fn constants_that_fit_or_are_never_reached_are_not() {
    let rules = [
        "let rate: u16 = 300; output it to all = rate as u32 * 500;",
        "let rate: u16 = 300; output it to all = (rate *| 500, (rate & 255) as u8);",
        "let rate: u8 = 0; output it to all = if rate > 0 { rate - 1 } else { 0 };",
        "let rate: u8 = 0; output it to all = if a > 0 && rate > 0 { rate - 1 } else { 0 };",
        "let rate: u8 = 0; output it to all = if a > 0 || rate == 0 { 0 } else { rate - 1 };",
        "let (low, high) = (-100 as i8, 100 as i8); output it to all = distance(low, high);",
        "let mut it: u8 = 0; for offer in offers { it = if it > a { it - 1 } else { b }; } output it to all;",
    ];
    let warned: Vec<_> = rules.iter().filter(|rule| is_warned(rule)).collect();
    assert!(warned.is_empty(), "these cannot wrap: {warned:#?}");
}

#[test]
fn a_long_chain_of_casts_is_not_followed_to_its_end() {
    let after = |turns| {
        format!(
            "let mut it = a; for _ in indices({turns}) {{ it = it as u16 as u8; }} output rest to all = a - it;"
        )
    };
    assert!(!is_warned(&after(2)) && is_warned(&after(100)));
}

#[derive(Debug, Clone)]
enum Tree {
    Name(usize),
    /// An operation with a literal on its right.
    With(&'static str, Box<Tree>, i64),
    Both(&'static str, Box<Tree>, Box<Tree>),
    If(Box<[Tree; 3]>),
}

fn trees() -> impl Strategy<Value = Tree> {
    let operation = |symbols: &'static [&'static str], tree: BoxedStrategy<Tree>| {
        let symbol = || prop::sample::select(symbols);
        let literal = prop::sample::select(&[1, 2, 3, 15, 100][..]);
        prop_oneof![
            (symbol(), tree.clone(), literal).prop_map(|(it, left, right)| Tree::With(
                it,
                left.into(),
                right
            )),
            (symbol(), tree.clone(), tree).prop_map(|(it, left, right)| Tree::Both(
                it,
                left.into(),
                right.into()
            )),
        ]
    };
    (0..2usize).prop_map(Tree::Name).prop_recursive(3, 12, 2, move |tree| {
        let test = operation(&["<", "<=", ">", "==", "!="], tree.clone());
        prop_oneof![
            2 => operation(&["+", "-", "-", "*", "/", "%", "&", "|", "-|", "min", "max"], tree.clone()),
            1 => (test, tree.clone(), tree).prop_map(|arms| Tree::If(Box::new(arms.into()))),
        ]
    })
}

impl Tree {
    fn source(&self, names: [&str; 2]) -> String {
        let apply = |symbol: &str, left: &Tree, right: String| match symbol {
            "min" | "max" => format!("{symbol}({}, {right})", left.source(names)),
            _ => format!("({} {symbol} {right})", left.source(names)),
        };
        match self {
            Self::Name(place) => names[*place].into(),
            Self::With(symbol, left, right) => apply(symbol, left, right.to_string()),
            Self::Both(symbol, left, right) => apply(symbol, left, right.source(names)),
            Self::If(parts) => {
                let [test, then, otherwise] = parts.each_ref().map(|it| it.source(names));
                format!("(if {test} {{ {then} }} else {{ {otherwise} }})")
            }
        }
    }

    /// Its value in a type that begins at `lowest`, if `fit` is applied after each operation.
    fn value(&self, given: [i64; 2], lowest: i64, fit: fn(i64) -> i64) -> i64 {
        let (symbol, left, right) = match self {
            Self::Name(place) => return given[*place],
            Self::If(parts) => {
                return parts[2 - parts[0].value(given, lowest, fit) as usize]
                    .value(given, lowest, fit);
            }
            Self::With(symbol, left, right) => (symbol, left.value(given, lowest, fit), *right),
            Self::Both(symbol, left, right) => (
                symbol,
                left.value(given, lowest, fit),
                right.value(given, lowest, fit),
            ),
        };
        fit(match *symbol {
            "+" => left.saturating_add(right),
            "-" => left.saturating_sub(right),
            "*" => left.saturating_mul(right),
            "/" => left.checked_div(right).unwrap_or(0),
            "%" => left.checked_rem(right).unwrap_or(left),
            "&" => left & right,
            "|" => left | right,
            "-|" => left.saturating_sub(right).clamp(lowest, lowest + 255),
            "min" => left.min(right),
            "max" => left.max(right),
            "<" => (left < right).into(),
            "<=" => (left <= right).into(),
            ">" => (left > right).into(),
            "==" => (left == right).into(),
            _ => (left != right).into(),
        })
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1500, rng_seed: prop::test_runner::RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn without_a_warning_the_result_is_that_of_exact_arithmetic(tree in trees(), is_signed: bool) {
        let (names, wrap): (_, fn(i64) -> i64) = match is_signed {
            true => (["c", "d"], |it| (it as i8).into()),
            false => (["a", "b"], |it| (it as u8).into()),
        };
        let lowest = wrap(128).min(0);
        let source = tree.source(names);
        if !is_warned(&format!("output it to all = {source};")) {
            for word in 0..1 << 16 {
                let given = [wrap(word), wrap(word >> 8)];
                prop_assert_eq!(tree.value(given, lowest, wrap), tree.value(given, lowest, |it| it), "{} wraps at {:?}", source, given);
            }
        }
    }
}
