//! What a refounding gives up of the rounds that were open, and what it would risk by keeping them.

use super::{ALL, Exchange, once};
use crate::{agent::Agent, example};
use serde_json::json;
use std::fs;

const STATE: &str = "state per (); state unused: u8 {read: nobody, trust: all} = 0;";

#[test]
#[should_panic(expected = "a saved bid is void")]
fn a_saved_bid_of_an_open_round_counts_after_a_refounding() {
    let mut exchange = Exchange::new();
    exchange.close(0);
    exchange.list(1);
    exchange.offer(0, 1, 50);
    exchange.refound(3, once);
    exchange.offer(1, 1, 70);
    exchange.close(1);
    let results = exchange.ok("bidder buyer-0 --round 1 results");
    assert!(results.contains(r#""price":50"#), "a saved bid is void");
}

#[test]
fn the_published_stage_of_an_open_round_stands_after_a_refounding() {
    assert_the_published_stage_stands("", false);
}

#[test]
fn the_published_stage_of_a_rule_with_state_stands_too() {
    assert_the_published_stage_stands(STATE, true);
}

#[test]
#[should_panic(expected = "a refounding has stopped a rule with state")]
fn a_rule_with_state_goes_on_after_a_disaster_between_its_stages() {
    assert_the_published_stage_stands(STATE, false);
}

fn assert_the_published_stage_stands(declarations: &str, expects_stop: bool) {
    let mut exchange = Exchange::configured();
    exchange.start(ALL);
    let source = fs::read_to_string(example("best_and_final")).unwrap();
    let source = source.replace("stage opening;", &format!("{declarations} stage opening;"));
    fs::write(exchange.path("rule.bh"), source).unwrap();
    exchange.ok("admin deploy --any-network --name rule rule.bh");
    let key = exchange.ok("bidder carrier init --cluster cluster.toml --deployment rule");
    exchange.copy("carrier", "unused");
    exchange.ok(&format!("admin admit rule carrier-0={}", key.trim()));
    fs::write(exchange.path("auctions.csv"), "auction\n0\n").unwrap();
    exchange.ok("admin list rule auctions.csv --round 0");
    exchange.ok(r#"bidder carrier --round 0 bid openings 0 {"price":500}"#);
    let agent = Agent::at(exchange.path("carrier"));
    let close_and_read = |exchange: &Exchange| {
        let _agent = agent.start();
        let status = agent.until("/v1/status", |it| {
            it["window"].is_object() || it["last_round"].is_number()
        });
        if status["window"]["round"] == 0 {
            exchange.ok("admin close rule --round 0 --stage 0");
        }
        let stages = agent.until("/v1/rounds/0/results", |it| it[0].is_object());
        stages[0]["auctions"][0]["public"].clone()
    };
    let first = close_and_read(&exchange);
    exchange.expects_stop = expects_stop;
    let plan = exchange.refound(3, once);
    // The agent shows what it has stored until it has heard of the successor.
    exchange.copy("unused", "carrier");
    let second = close_and_read(&exchange);
    assert_eq!(first, second, "a published stage has a second result");
}

/// Operator 2 cheats, and operators 0 and 1 have missed the withdrawal. So the reports are the same as
/// if the bid still stood, and all three were honest.
#[test]
fn a_withdrawal_that_one_survivor_hides_does_not_bring_its_bid_back() {
    let mut exchange = Exchange::new();
    exchange.close(0);
    exchange.list(1);
    exchange.offer(0, 1, 50);
    exchange.nodes.retain(|operator, _| *operator > 2);
    exchange.copy("operator-2", "early");
    exchange.spawn(2..3);
    exchange.ok("bidder carrier-0 --round 1 withdraw offers 0");
    exchange.nodes.clear();
    exchange.copy("early", "operator-2");

    exchange.refound(3, once);
    exchange.offer(1, 1, 70);
    exchange.close(1);
    exchange.assert_bought(1, 70, 930);
}

#[test]
fn a_standing_bid_bids_again_in_a_round_that_was_void() {
    let mut exchange = Exchange::new();
    exchange.offer(0, 0, 100);
    exchange.close(0);
    exchange.assert_bought(0, 100, 900);
    exchange.list(1);
    exchange.nodes.clear();
    let survivors = [0, 1, 2].map(|it| (format!("operator-{it}"), format!("early-{it}")));
    for (folder, copy) in &survivors {
        exchange.copy(folder, copy);
    }
    exchange.start(ALL);
    let agent = Agent::at(exchange.path("carrier-1"));
    let running = agent.start();
    let terms = json!({
        "input": "offers", "value": {"price": 10}, "limits": {"order": {"max": 1}},
        "expires": "2100-01-01T00:00:00Z", "wins_max": 1,
    });
    let request = "PUT /v1/standing-bids/first?unmatched=true";
    assert_eq!(agent.ask(request, &terms.to_string()).0, 200);
    agent.until("/v1/rounds/1/bids", |it| it[0]["status"] == "saved");
    exchange.close(1);
    agent.until("/v1/standing-bids", |it| it[0]["won"] == 1);
    drop(running);

    exchange.nodes.clear();
    for (folder, copy) in &survivors {
        exchange.copy(copy, folder);
    }
    assert!(exchange.refound(3, once).contains("VOID: round 1 and"));
    let _running = agent.start();
    agent.until("/v1/standing-bids", |it| it[0]["won"] == 0);
    agent.until("/v1/rounds/1/bids", |it| it[0]["status"] == "saved");
    exchange.close(1);
    agent.until("/v1/standing-bids", |it| it[0]["won"] == 1);
}
