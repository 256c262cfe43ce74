//! What the core form must be like for a program to be safe and cheap.

use crate::play::{Game, lowered, with_body};
use bulkhead_language::{
    Value,
    interpreter::Auction,
    ir::{Op, Program, Statement},
};
use serde_json::json;

/// Everything that declassifications at the top of the program give, flags and absent values
/// included.
fn released(program: &Program, parameters: &[u64]) -> Vec<Value> {
    let mut auction = Auction::new(program, 0, parameters, None);
    auction
        .stage(&[], &[], &mut || 0)
        .expect("its lists are short");
    let releases = |statement: &&Statement| {
        let mut releases = false;
        statement.visit(&mut |inner| releases |= matches!(inner.op, Op::Declassify { .. }));
        releases
    };
    let results = program.stages[0]
        .iter()
        .filter(releases)
        .flat_map(|statement| &statement.results);
    results.map(|&var| auction.value(var).clone()).collect()
}

/// The first two secrets give the same value, so they must release the same bits. The third must
/// not.
#[track_caller]
fn releases_only(body: &str, [first, alike, unlike]: [[u64; 3]; 3]) {
    let program = lowered(&with_body(
        "secret: [u8; 3]",
        &format!("output it to all = {body};"),
    ));
    assert_eq!(
        released(&program, &first),
        released(&program, &alike),
        "{body}"
    );
    assert_ne!(
        released(&program, &first),
        released(&program, &unlike),
        "{body}"
    );
}

#[test]
fn a_release_says_no_more_than_its_value() {
    releases_only(
        "declassify secret.filter(|x| x < 5) to {read: all}",
        [[1, 9, 2], [7, 1, 2], [2, 9, 1]],
    );
    releases_only(
        "declassify secret.min().filter(|x| x < 5) to {read: all}",
        [[9, 8, 7], [6, 6, 6], [1, 9, 9]],
    );
    releases_only(
        "declassify Some(secret.list()).filter(|_| secret[0] > 1) to {read: all}",
        [[0, 1, 2], [1, 4, 4], [2; 3]],
    );
    releases_only(
        "if secret[0] == 0 { declassify secret[1] to {read: all}; }",
        [[1, 2, 3], [1, 5, 3], [0, 2, 3]],
    );
    releases_only(
        "secret[0] == 0 && declassify secret[1] == 2 to {read: all}",
        [[1, 2, 3], [1, 5, 3], [0, 2, 3]],
    );
    releases_only(
        "secret.filter(|x| x < 5).map(|x| declassify x to {read: all})",
        [[1, 9, 2], [1, 8, 2], [1, 3, 2]],
    );
}

#[test]
fn a_release_after_an_abort_is_conditional_on_there_being_none() {
    let program = lowered(&with_body(
        "stop: bool",
        "if stop { abort Alice; } declassify stop to {read: all};",
    ));
    assert!(
        program.stages[0]
            .iter()
            .any(|statement| matches!(statement.op, Op::Declassify { when: Some(_), .. }))
    );
}

#[test]
fn an_abort_leaves_state_as_it_was() {
    let body = "state per (); state rounds: u8 = 0; rounds += 1; output rounds to all; if stop { abort Alice; }";
    let mut game = Game::new(&with_body("stop: bool", body));
    let outcomes = [false, true, false].map(|stop| {
        game.parameters = json!({ "stop": stop });
        game.round(json!([]))
    });
    assert_eq!(
        json!(outcomes),
        json!([{ "all": { "rounds": 1 } }, { "abort": "alice-0" }, { "all": { "rounds": 2 } }])
    );
}

#[test]
fn each_row_draws_its_own_random_value() {
    let drawn = Game::new(&with_body(
        "",
        "output it to all = (0..2).map(|_| random(u64));",
    ))
    .round(json!([]));
    assert_ne!(drawn["all"]["it"][0], drawn["all"]["it"][1]);
}

#[test]
fn rules_that_sort_do_so_once_and_carry_only_price_and_loads() {
    for name in [
        "../experiments/sorting/capacity.bh",
        "../experiments/sorting/market.bh",
    ] {
        let (program, mut carried) = (Game::example(name).program, Vec::new());
        program.visit(|statement| match &statement.op {
            Op::Sort { keys, lists } if program[keys[0]].ty.scalar.is_integer() => {
                carried.push(
                    lists
                        .iter()
                        .map(|&list| program[list].ty.scalar.bits())
                        .filter(|&bits| bits > 1)
                        .sum::<u32>(),
                );
            }
            _ => {}
        });
        assert_eq!(carried, [40], "{name}");
    }
}

#[test]
fn lane_lowers_to_two_tournaments() {
    insta::assert_snapshot!(Game::example("lane.bh").program);
}
