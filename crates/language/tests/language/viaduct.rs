//! Viaduct's twelve benchmarks, against games played by hand or the same sums in Rust.

use crate::play::{Game, bids_of};
use proptest::{collection::vec, prelude::*};
use serde_json::{Value as Json, json};

fn game(name: &str) -> Game {
    Game::example(&format!("viaduct/{name}.bh"))
}

/// An output that Alice and Bob, and only they, both get.
#[track_caller]
fn for_both(outputs: Json, name: &str) -> Json {
    assert_eq!(
        (&outputs["alice-0"], &outputs["all"][name]),
        (&outputs["bob-0"], &Json::Null)
    );
    outputs["alice-0"][name].clone()
}

#[test]
fn battleship() {
    let mut game = game("battleship");
    game.parameters = json!({ "game": 1 });
    assert_eq!(
        game.round(json!([["bob_fleet", "bob-0", [1, 2, 3, 4, 1]]])),
        json!({ "abort": "bob-0" })
    );
    let fleets = json!([
        ["alice_fleet", "alice-0", [1, 2, 3, 4, 5]],
        ["bob_fleet", "bob-0", [6, 7, 8, 9, 10]]
    ]);
    assert_eq!(game.round(fleets)["all"]["winner"], Json::Null);
    // Alice wastes a shot on a wreck, and Bob tries in vain to move his fleet.
    for (shot, hits, bobs_shot) in [
        (6, true, 1),
        (6, false, 2),
        (7, true, 3),
        (8, true, 4),
        (9, true, 0),
        (10, true, 5),
    ] {
        let moved = json!(["bob_fleet", "bob-0", [21, 22, 23, 24, 25]]);
        let outputs = game.round(json!([
            ["alice_shot", "alice-0", shot],
            ["bob_shot", "bob-0", bobs_shot],
            moved
        ]));
        let winner = (shot == 10).then_some("alice-0");
        assert_eq!(
            outputs,
            json!({ "all": { "hits": { "alice": hits, "bob": bobs_shot > 0 }, "winner": winner } })
        );
    }
    assert_eq!(
        game.round(json!([])),
        json!({ "all": { "winner": "alice-0" } })
    );
}

#[test]
fn guessing_game() {
    let mut game = game("guessing_game");
    let guesses = (1..=5).map(|turn| json!([format!("guess_{turn}"), "alice-0", 10 * turn]));
    let mut play = |number: u8| {
        game.round(
            guesses
                .clone()
                .chain([json!(["number", "bob-0", number])])
                .collect(),
        )
    };
    assert_eq!(
        play(30)["all"],
        json!({ "won_1": false, "won_2": false, "won_3": true, "won_4": true, "won": true })
    );
    assert_eq!(
        [50, 51].map(|number| play(number)["all"]["won"].clone()),
        [true, false]
    );
}

#[test]
fn rochambeau() {
    let mut game = game("rochambeau");
    let mut winner = |alice: [u8; 3], bob: [u8; 3]| {
        game.round(json!([["alice", "alice-0", alice], ["bob", "bob-0", bob]]))["all"]["winner"]
            .clone()
    };
    assert_eq!(winner([1, 2, 3], [3, 1, 1]), "alice-0");
    assert_eq!(winner([2, 1, 0], [3, 1, 0]), "bob-0");
    assert_eq!(winner([3, 0, 2], [2, 1, 2]), Json::Null);
}

fn kmeans(points: &[(u8, u8)]) -> Json {
    let mut centres =
        [0, points.len() / 2].map(|place| (i32::from(points[place].0), i32::from(points[place].1)));
    for _ in 0..3 {
        let mut sums = [(0, 0, 0); 2];
        for (x, y) in points.iter().map(|&(x, y)| (i32::from(x), i32::from(y))) {
            let [first, second] =
                centres.map(|centre| (centre.0 - x).pow(2) + (centre.1 - y).pow(2));
            let sum = &mut sums[usize::from(second < first)];
            *sum = (sum.0 + x, sum.1 + y, sum.2 + 1);
        }
        for (centre, (x, y, size)) in centres.iter_mut().zip(sums).filter(|(_, sum)| sum.2 > 0) {
            *centre = (x / size, y / size);
        }
    }
    centres
        .iter()
        .map(|(x, y)| json!({ "x": x, "y": y }))
        .collect()
}

fn points<T: serde::Serialize>(points: &[(T, T)]) -> Vec<Json> {
    points
        .iter()
        .map(|(x, y)| json!({ "x": x, "y": y }))
        .collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn betting_millionaires(alice in vec(0..50u32, 10), bob in vec(0..50u32, 10), bet: bool) {
        let bids = json!([["alice", "alice-0", alice], ["bob", "bob-0", bob], ["bet", "chuck-0", bet]]);
        let right = bet == (alice.iter().min() > bob.iter().min());
        prop_assert_eq!(game("betting_millionaires").round(bids), json!({ "all": { "chuck_wins": right } }));
    }

    #[test]
    fn historical_millionaires(alice in vec(0..500u32, 100), bob in vec(0..500u32, 100)) {
        let outputs = game("historical_millionaires").round(json!([["alice", "alice-0", alice], ["bob", "bob-0", bob]]));
        prop_assert_eq!(for_both(outputs, "alice_richer"), alice.iter().min() > bob.iter().min());
    }

    #[test]
    fn biomatch(database in vec(any::<(u16, u16)>(), 0..128), sample: (u16, u16)) {
        let bids = [bids_of("database", "alice-0", &points(&database)), bids_of("sample", "bob-0", &points(&[sample]))];
        let square = |a: u16, b: u16| u64::from(a.abs_diff(b)).pow(2);
        let closest = database.iter().map(|entry| square(entry.0, sample.0) + square(entry.1, sample.1)).min();
        prop_assert_eq!(for_both(game("biomatch").round(bids.concat().into()), "closest"), json!(closest));
    }

    #[test]
    fn hhi_score(firms in vec(vec(1..=u32::MAX, 20), 1..50)) {
        let bids = firms.iter().enumerate().map(|(firm, stores)| json!(["sales", format!("firm-{firm}"), stores]));
        let revenues = || firms.iter().map(|stores| stores.iter().copied().map(u64::from).sum::<u64>());
        let market = revenues().sum::<u64>() as f64;
        let exact: f64 = revenues().map(|revenue| (100.0 * revenue as f64 / market).powi(2)).sum();
        let index = game("hhi_score").round(bids.collect())["all"]["index"].as_f64().unwrap();
        prop_assert!((index - exact).abs() < 0.53, "{index} for {exact}");
    }

    #[test]
    fn interval(alice in vec(-9..9, 1..4), bob in vec(-9..9, 0..4), probe in -9..9) {
        let bids = [bids_of("points", "alice-0", &alice), bids_of("points", "bob-0", &bob), bids_of("probe", "chuck-0", &[probe])];
        let outputs = game("interval").round(bids.concat().into());
        let (low, high) = (alice.iter().chain(&bob).min(), alice.iter().chain(&bob).max());
        prop_assert_eq!(&outputs["all"]["interval"], &json!({ "low": low, "high": high }));
        prop_assert_eq!(for_both(outputs, "inside"), low <= Some(&probe) && Some(&probe) <= high);
    }

    #[test]
    fn kmeans_rolled_and_unrolled(alice in vec(any::<(u8, u8)>(), 1..20), bob in vec(any::<(u8, u8)>(), 0..20)) {
        let bids = [bids_of("points", "alice-0", &points(&alice)), bids_of("points", "bob-0", &points(&bob))].concat();
        for name in ["kmeans", "kmeans_unrolled"] {
            prop_assert_eq!(for_both(game(name).round(json!(bids)), "centres"), kmeans(&[&alice[..], &bob].concat()));
        }
    }

    #[test]
    fn median(alice in vec(0..30u32, 10), bob in vec(0..30u32, 10), apart in prop_oneof![Just(0), Just(100)]) {
        let bob: Vec<_> = bob.iter().map(|number| number + apart).collect();
        let outputs = game("median").round(json!([["alice", "alice-0", alice], ["bob", "bob-0", bob]]));
        let mut all = [alice, bob].concat();
        all.sort_unstable();
        prop_assert_eq!(for_both(outputs, "median"), all[10]);
    }

    #[test]
    fn two_round_bidding(bids in vec(vec(prop_oneof![0..4u32, Just(u32::MAX)], 10), 4)) {
        let inputs = [("alice_1", "alice-0"), ("bob_1", "bob-0"), ("alice_2", "alice-0"), ("bob_2", "bob-0")];
        let outputs = game("two_round_bidding").round(inputs.iter().zip(&bids).map(|((input, party), bid)| json!([input, party, bid])).collect());
        let leader = |alice: u32, bob: u32| if alice < bob { "bob-0" } else { "alice-0" };
        let mean = |party: usize, item: usize| bids[party][item].midpoint(bids[party + 2][item]);
        prop_assert_eq!(for_both(outputs.clone(), "leaders"), Json::from_iter((0..10).map(|item| leader(bids[0][item], bids[1][item]))));
        prop_assert_eq!(for_both(outputs, "winners"), Json::from_iter((0..10).map(|item| leader(mean(0, item), mean(1, item)))));
    }
}
