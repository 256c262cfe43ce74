//! Fixed-point numbers and units: what they give, what is refused, and how they are written.

use crate::play::{Game, lowered, rendered, warnings_of, with_body};
use bulkhead_language::{
    format,
    interface::{Interface, Shape},
    lower,
};
use proptest::prelude::*;
use serde_json::{Value as Json, json};

const ITEMS: &str = "unit dollars, dollar, $; unit miles, mile; unit hours, hour; unit tons, ton;
type Money = u32.2 dollars;";

fn program(parameters: &str, body: &str) -> String {
    with_body(parameters, body) + ITEMS
}

/// The parameters keep an expression from being folded while it is lowered.
fn of_expression(expression: &str) -> String {
    program(
        "price: Money, rate: u16.3 dollars per mile, far: u16 miles, cold: i8.1, n: u8, yes: bool",
        &format!("output it to all = {{ {expression} }};"),
    )
}

fn game_of(expression: &str) -> Game {
    let mut game = Game::new(&of_expression(expression));
    game.parameters = json!({
        "price": "$2,400.50", "rate": "1.855", "far": 412, "cold": "-2.5", "n": 3, "yes": true,
    });
    game
}

pub fn value_of(expression: &str) -> Json {
    game_of(expression).round(json!([]))["all"]["it"].take()
}

#[track_caller]
pub fn gives(expression: &str, expected: Json, ty: &str) {
    let mut game = game_of(expression);
    assert_eq!(game.round(json!([]))["all"]["it"], expected, "{expression}");
    let found = match &game.program.interface.outputs[0].shape {
        Shape::Quantity(scalar, measure) => format!("{scalar}{measure}"),
        Shape::Scalar(scalar) => scalar.to_string(),
        _ => String::new(),
    };
    assert_eq!(found, ty, "{expression}");
}

#[test]
fn units_multiply_and_cancel() {
    gives("rate * far", json!("764.260"), "u32.3 dollars");
    gives("price / far", json!("5.82"), "u32.2 dollars per mile");
    gives("far / 55 miles per hour", json!(7), "u16 hours");
    gives("price / 1 dollar", json!("2400.50"), "u32.2");
    gives("far / far", json!(1), "u16");
    gives("n * 1 ton", json!(3), "u8 tons");
    gives(
        "rate / 2 tons",
        json!("0.927"),
        "u16.3 dollars per mile ton",
    );
    gives("1.00 / far", json!("0.00"), "u7.2 per mile");
    gives("far * far", json!(169_744), "u32 mile miles");
}

#[test]
fn a_distance_between_amounts_is_exact_and_keeps_their_unit() {
    gives("distance(cold, 12.7)", json!("15.2"), "u8.1");
    gives("distance(far, 500 miles)", json!(88), "u16 miles");
    gives("distance(1.5 tons, 2 tons)", json!("0.5"), "u32.1 tons");
}

#[test]
fn the_first_turn_of_a_loop_does_not_choose_the_type_of_an_amount() {
    for start in ["0", "0 miles"] {
        let body = format!("let mut left = {start}; for _ in 0..3 {{ left -= 1 mile; }} left");
        let errors = lower(&of_expression(&body)).expect_err(start);
        assert!(errors[0].message.contains("a loop turns"), "{errors:?}");
    }
}

#[test]
fn only_a_division_and_a_cast_drop_digits() {
    gives("0.1 + 0.2 == 0.3", json!(true), "bool");
    gives("price + 0.5 dollars", json!("2401.00"), "u32.2 dollars");
    gives("price + rate * far", json!("3164.760"), "u36.3 dollars");
    gives("price * 1.05", json!("2520.5250"), "u39.4 dollars");
    gives("(price * 1.05) as Money", json!("2520.52"), "u32.2 dollars");
    gives("price / 1.05", json!("2286.19"), "u32.2 dollars");
    gives("price % 100 dollars", json!("0.50"), "u32.2 dollars");
    gives("price as u16 dollars", json!(2400), "u16 dollars");
    gives("cold as i8", json!(-2), "i8");
    gives("-cold * n", json!("7.5"), "i16.1");
    gives("n as u16.2", json!("3.00"), "u16.2");
    gives("Money.MAX +| price", json!("42949672.95"), "u32.2 dollars");
    gives("price > 2400.499 dollars", json!(true), "bool");
    gives("((1, 2), 3).0.1", json!(2), "u32");
}

#[test]
fn literals_take_the_type_that_they_meet() {
    gives(
        "let it: Money = 24 dollars; it",
        json!("24.00"),
        "u32.2 dollars",
    );
    gives("let it: u8 = 24.0; it", json!(24), "u8");
    gives(
        "if yes { 0 } else { price }",
        json!("0.00"),
        "u32.2 dollars",
    );
    gives(
        "(if yes { 1 } else { 0.25 }) + cold",
        json!("-1.50"),
        "i12.2",
    );
    gives(
        "(if yes { if yes { 1 } else { 2 } } else { 0.25 })",
        json!("1.00"),
        "u32.2",
    );
    gives(
        "let mut total = 0; for _ in 0..n { total += price; } total",
        json!("7201.50"),
        "u32.2 dollars",
    );
}

#[test]
fn the_library_is_generic_over_units() {
    let prices = "[price, 19.99 dollars, 100 dollars].list()";
    for (call, expected) in [
        ("sum()", "2520.49"),
        ("min().or(0)", "19.99"),
        ("sort_by(descending)[1]", "100.00"),
        ("smallest(2, |it| it)[1].or_zero()", "100.00"),
        ("running_totals(|it| it)[1].1", "2420.49"),
        ("filter(|it| it > price).first().or_zero()", "0.00"),
        ("key_reaching(1.5 tons, |it| it, |_| 1 ton)", "100.00"),
        ("group_by(|it| it)[0].0", "19.99"),
        ("map(|it| distance(it, 50 dollars))[1]", "30.01"),
        (
            "map(|it| clamp(it, 20 dollars, 90 dollars)).sum()",
            "200.00",
        ),
    ] {
        gives(
            &format!("{prices}.{call}"),
            json!(expected),
            "u32.2 dollars",
        );
    }
}

/// Each refused expression has an accepted twin.
#[test]
fn mistakes_are_refused() {
    let twins = [
        ("price + far", "price + far * 1 dollar per mile"),
        ("price + rate", "price + rate * far"),
        ("price < far", "price < rate * far"),
        ("price + 5", "price + 5 dollars"),
        ("far + n", "far + n * 1 mile"),
        (
            "if yes { price } else { far }",
            "if yes { price } else { 0 }",
        ),
        ("min(price, 100)", "min(price, 100 dollars)"),
        (
            "[price].key_reaching(2, |it| it, |_| far)",
            "[price].key_reaching(2 miles, |it| it, |_| far)",
        ),
        (
            "let it: Money = 2400; it",
            "let it: Money = 2400 dollars; it",
        ),
        (
            "let it: Money = 0.125 dollars; it",
            "let it: Money = 0.120 dollars; it",
        ),
        (
            "let it: Money = rate * far; it",
            "let it = (rate * far) as Money; it",
        ),
        (
            "let it: Money = price * 2; it",
            "let it: u64.2 dollars = price * 2; it",
        ),
        ("price as u64", "price as u64.2 dollars"),
        ("n as Money", "(n * 1 dollar) as Money"),
        ("price >> 1", "price / 2"),
        ("-price", "-(price as i64.2 dollars)"),
        ("[1, 2][far]", "[1, 2][far / 1 mile]"),
        ("(price as u64.2 dollars) / cold", "price / cold"),
        ("5 dolars", "5 dollars"),
        ("5 euros", "5 hours"),
        ("let it: bool miles = yes; it", "let it: bool = yes; it"),
        ("price * 0.00000000000000001", "price * 0.0000000000000001"),
        ("0.0000000000000000001", "0.000000000000000001"),
    ];
    let mut shown = String::new();
    for (refused, accepted) in twins {
        lowered(&of_expression(accepted));
        let errors = lower(&of_expression(refused)).expect_err(refused);
        assert_eq!(errors.len(), 1, "{refused}");
        shown += &format!("{refused}\n    {}\n", errors[0].message);
        shown.extend(errors[0].help.iter().map(|help| format!("    {help}\n")));
    }
    insta::assert_snapshot!(shown);
}

#[test]
fn a_unit_is_declared_once() {
    let errors = lower(&format!("{} unit mile;", of_expression("far"))).unwrap_err();
    assert_eq!(errors[0].message, "the unit `mile` is defined twice");
}

#[test]
fn a_unit_leaves_no_trace_in_the_core_form() {
    let body = |ty: &str, fee: &str| {
        let input = format!("input bids: [{ty}] from Carrier {{read: all, trust: all}};");
        let text = format!("{input} output it to all = bids.sum_by(|bid| bid.value +| {fee});");
        let mut operations = Vec::new();
        lowered(&program("", &text)).visit(|statement| {
            if statement.op.body().is_none() {
                operations.push(statement.op.operands());
            }
        });
        operations
    };
    assert_eq!(body("Money", "2.50 dollars"), body("u32", "250"));
}

fn warned(lines: &[&str]) -> String {
    let offers = "input offers: [{ price: Money }] from Carrier {read: sender, trust: sender};";
    let body = [&[offers], lines].concat().join("\n");
    let text = program("reserve: Money, n: u8", &body);
    rendered(&text, &warnings_of(&text))
}

#[test]
fn amounts_that_a_bid_can_make_wrap() {
    insta::assert_snapshot!(warned(&[
        "output asked to all = offers.map(|offer| offer.price + reserve);",
        "output saved to all = offers.map(|offer| reserve - offer.price);",
        "output taxed to all = offers.map(|offer| (offer.price * 1.08) as Money);",
        "output total to all = offers.sum_by(|offer| offer.price);",
    ]));
}

#[test]
fn widening_saturating_and_capping_keep_amounts_from_wrapping() {
    let shown = warned(&[
        "output asked to all = offers.map(|offer| offer.price +| reserve);",
        "output saved to all = offers.map(|offer| reserve -| offer.price);",
        "output gap to all = offers.map(|offer| distance(reserve, offer.price));",
        "output taxed to all = offers.map(|offer| min(offer.price * 1.08, Money.MAX) as Money);",
        "output least to all = offers.map(|offer| min(offer.price * 2, offer.price) as Money);",
        "output net to all = offers.map(|offer| (offer.price * 0.92) as Money);",
        "output total to all = offers.sum_by(|offer| offer.price as u48.2 dollars);",
        "output tripled to all = offers.map(|offer| offer.price * 3);",
    ]);
    assert_eq!(shown, "");
}

#[test]
fn the_formatter_keeps_a_decimal_number_together() {
    let text = "unit dollars ,dollar,$ ;\nconst A:u16 . 2  dollars=1.85  dollars;";
    let expected = "unit dollars, dollar, $;\nconst A: u16.2 dollars = 1.85 dollars;\n";
    assert_eq!(format(text).unwrap(), expected);
}

fn parameter(ty: &str) -> (Interface, Shape) {
    let interface = lowered(&program(&format!("it: {ty}"), "")).interface;
    let shape = interface.parameters[0].shape.clone();
    (interface, shape)
}

#[test]
fn an_amount_is_read_as_a_person_writes_it_and_never_guessed() {
    let (interface, money) = parameter("Money");
    let read = |json: &Json| interface.from_json(&money, json).ok();
    let same = json!([
        2400,
        2400.0,
        "2400",
        "2400.00",
        "$2,400",
        " 2,400.0 dollars",
        "2400 $"
    ]);
    for written in same.as_array().unwrap() {
        assert_eq!(read(written), Some(vec![240_000]), "{written}");
    }
    let wrong = json!([
        "2.400",
        24.001,
        "24,00",
        "0,240",
        "2400,000",
        ",400",
        "2400.",
        ".5",
        "1.2.3",
        "1.0,",
        "2e3",
        "-1",
        "+1",
        "--1",
        "€2400",
        "2400 miles",
        "$24 dollars",
        "$2 per mile",
        "",
        "$",
        true,
        "42949672.96",
        "9".repeat(60),
    ]);
    for written in wrong.as_array().unwrap() {
        assert_eq!(read(written), None, "{written}");
    }

    let (interface, rate) = parameter("i64.2 dollars per mile");
    for written in ["-$1.85/mile", "-$1.85", "-1.85 dollars per mile"] {
        let words = interface.from_json(&rate, &json!(written)).unwrap();
        assert_eq!(interface.words_to_json(&rate, &words), "-1.85");
    }
    assert!(interface.from_json(&rate, &json!("1.85 dollars")).is_err());
    // JSON's parser has rounded this already.
    let rounded = "9007199254740993.01".parse().unwrap();
    assert!(interface.from_json(&rate, &rounded).is_err());
}

/// A type, its places, and its lowest and highest steps.
fn any_type() -> impl Strategy<Value = (String, u32, i128, i128)> {
    (any::<bool>(), 2..=24u32, 0..=4u32).prop_map(|(is_signed, bits, places)| {
        let half = 1i128 << (bits - 1);
        match is_signed {
            true => (format!("i{bits}.{places}"), places, -half, half - 1),
            false => (format!("u{bits}.{places}"), places, 0, 2 * half - 1),
        }
    })
}

/// A type, its places, and the steps of one of its values, which is often an extreme one.
fn any_number() -> impl Strategy<Value = (String, u32, i128)> {
    any_type().prop_flat_map(|(ty, places, lowest, highest)| {
        let steps = prop_oneof![Just(lowest), Just(highest), lowest..=highest];
        (Just(ty), Just(places), steps)
    })
}

fn decimal(steps: i128, places: u32) -> String {
    let whole = steps.abs() / 10i128.pow(places);
    let fraction = steps.abs() % 10i128.pow(places);
    let sign = if steps < 0 { "-" } else { "" };
    match places as usize {
        0 => format!("{sign}{whole}"),
        places => format!("{sign}{whole}.{fraction:0places$}"),
    }
}

proptest! {
    #[test]
    fn every_word_is_a_value_that_comes_back_from_its_json(word: u64, bits in 2..=64u32, places in 0..=18, is_signed: bool) {
        let letter = if is_signed { 'i' } else { 'u' };
        let (interface, shape) = parameter(&format!("{letter}{bits}.{places} dollars"));
        let word = word >> (64 - bits);
        let json = interface.words_to_json(&shape, &[word]);
        prop_assert_eq!(interface.from_json(&shape, &json), Ok(vec![word]));
        prop_assert_eq!(json.is_string(), places > 0 || bits > 53);
    }

    /// The right operand is a parameter, and then a literal.
    #[test]
    fn arithmetic_is_that_of_exact_fractions((a_type, a_places, a) in any_number(), (b_type, b_places, b) in any_number()) {
        let power = |places| 10i128.pow(places);
        for b_source in ["b".into(), format!("({} dollars)", decimal(b, b_places))] {
            let body = format!(
                "output it to all = (a * {b_source}, a / {b_source} * 1 ton, a < {b_source}, a == {b_source}, \
                 a as i64.{b_places} dollars, a as i64.4 dollars - {b_source});"
            );
            let mut game = Game::new(&program(&format!("a: {a_type} dollars, b: {b_type} dollars"), &body));
            game.parameters = json!({ "a": decimal(a, a_places), "b": decimal(b, b_places) });
            let got = game.round(json!([]))["all"]["it"].take();
            let got: Vec<_> = got.as_array().unwrap().iter().map(|it| it.to_string().replace('"', "")).collect();
            let expected = [
                decimal(a * b, a_places + b_places),
                decimal((a * power(b_places)).checked_div(b).unwrap_or(0), a_places),
                (a * power(b_places) < b * power(a_places)).to_string(),
                (a * power(b_places) == b * power(a_places)).to_string(),
                decimal(a * power(b_places) / power(a_places), b_places),
                decimal(a * power(4 - a_places) - b * power(4 - b_places), 4),
            ];
            prop_assert_eq!(got, expected, "{}", body);
        }
    }
}
