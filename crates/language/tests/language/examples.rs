//! The examples beyond Tidewater's four rules, which the workload crate checks against the oracle.

use crate::play::Game;
use serde_json::{Value as Json, json};
use std::collections::BTreeSet;

fn offer(input: &str, carrier: u32, price: u32) -> Json {
    json!([input, format!("carrier-{carrier}"), { "price": price }])
}

#[test]
fn a_secret_winner_is_told_apart_only_by_what_it_decrypts() {
    let mut game = Game::example("secret_winner.bh");
    game.parameters = json!({ "shipper": "shipper-2" });
    let bids = json!([
        ["reserve", "shipper-2", 90],
        offer("offers", 0, 95),
        offer("offers", 1, 60),
        offer("offers", 4, 70)
    ]);
    let expected = json!({
        "carrier-0": { "award": null }, "carrier-1": { "award": 70 }, "carrier-4": { "award": null },
        "shipper-2": { "deal": { "carrier": "carrier-1", "price": 70 } },
    });
    assert_eq!(game.round(bids), expected);
    assert_eq!(
        game.round(json!([offer("offers", 0, 0)]))["shipper-2"],
        json!({ "deal": null })
    );
}

#[test]
fn a_final_offer_may_improve_but_not_raise() {
    let mut game = Game::example("best_and_final.bh");
    let with_final = |carrier, price| {
        json!([
            offer("openings", 0, 50),
            offer("openings", 1, 60),
            offer("finals", carrier, price)
        ])
    };
    assert_eq!(
        game.round(with_final(1, 45)),
        json!({ "all": { "to_beat": 50, "winner": "carrier-1", "price": 45 } })
    );
    assert_eq!(
        game.round(with_final(2, 45)),
        json!({ "all": { "to_beat": 50, "winner": "carrier-0", "price": 50 } })
    );
    assert_eq!(
        game.round(with_final(1, 61)),
        json!({ "abort": "carrier-1" })
    );
}

#[test]
fn a_budget_lasts_from_round_to_round() {
    let mut game = Game::example("budget.bh");
    game.parameters = json!({ "order": 1 });
    let bought = json!({ "all": { "winner": "carrier-3" }, "buyer-0": { "price": 70, "left": 30 }, "carrier-3": { "price": 70 } });
    assert_eq!(
        game.round(json!([
            ["deposit", "buyer-0", 100],
            offer("offers", 3, 70),
            offer("offers", 1, 80)
        ])),
        bought
    );
    assert_eq!(
        game.round(json!([offer("offers", 1, 31)])),
        json!({ "all": { "winner": null }, "buyer-0": { "left": 30 } })
    );
    assert_eq!(
        game.round(json!([offer("offers", 1, 30)]))["buyer-0"],
        json!({ "price": 30, "left": 0 })
    );
}

#[test]
fn lots_choose_among_the_cheapest_only() {
    let mut game = Game::example("lottery.bh");
    let bids = json!([
        offer("offers", 0, 6),
        offer("offers", 1, 5),
        offer("offers", 2, 5),
        offer("offers", 3, 5)
    ]);
    let winners: BTreeSet<_> = (0..50)
        .map(|_| game.round(bids.clone())["all"]["winner"].to_string())
        .collect();
    assert_eq!(
        winners,
        (1..4)
            .map(|carrier| format!("\"carrier-{carrier}\""))
            .collect()
    );
}

#[test]
fn a_full_scorecard_forgets_the_carrier_that_was_rated_longest_ago() {
    let rating = |carrier: u32, marks: u32| json!([["report", "shipper-0", { "carrier": format!("carrier-{carrier}"), "marks": marks }]]);
    for other_marks in [0, 1] {
        let mut game = Game::example("business/scorecard.bh");
        game.parameters = json!({ "shipper": "shipper-0" });
        let rate_all = |game: &mut Game, carriers: std::ops::Range<u32>| {
            carriers.for_each(|carrier| drop(game.round(rating(carrier, other_marks))));
        };
        rate_all(&mut game, 100..300);
        game.round(rating(0, 15));
        rate_all(&mut game, 300..363);
        let offers = json!([offer("offers", 0, 1000), offer("offers", 1, 1001)]);
        assert_eq!(game.round(offers.clone())["all"]["winner"], "carrier-1");
        rate_all(&mut game, 363..364);
        assert_eq!(game.round(offers)["all"]["winner"], "carrier-0");
    }
}

#[test]
fn reports_of_no_loads_do_not_publish_a_shippers_rate() {
    let index = |loads: [u32; 3]| {
        let reports = (0..).zip(loads).map(|(shipper, loads)| {
            json!(["reports", format!("shipper-{shipper}"), { "cents_a_mile": 237, "loads": loads }])
        });
        Game::example("business/rate_index.bh").round(reports.collect())["all"]["index"].take()
    };
    assert_eq!(index([12, 0, 0]), Json::Null);
    assert_eq!(index([12, 1, 1]), 237);
}
