//! The rounds that were open go on.

use super::{ALL, Exchange, once};
use crate::{agent::Agent, example};
use std::fs;

const STATE: &str = "state per (); state unused: u8 {read: nobody, trust: all} = 0;";

#[test]
fn a_saved_bid_of_an_open_round_counts_after_a_disaster() {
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
fn the_published_stage_of_an_open_round_stands_after_a_disaster() {
    assert_the_published_stage_stands("");
}

#[test]
fn a_rule_with_state_goes_on_after_a_disaster_between_its_stages() {
    assert_the_published_stage_stands(STATE);
}

fn assert_the_published_stage_stands(declarations: &str) {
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
    let read = |stages: usize| {
        let _agent = agent.start();
        agent.until("/v1/rounds/0/results", |it| it[stages - 1].is_object())
    };
    exchange.ok("admin close rule --round 0 --stage 0");
    let first = read(1);
    exchange.refound(3, once);
    exchange.ok("admin close rule --round 0 --stage 1");
    // This folder has stored nothing.
    exchange.copy("unused", "carrier");
    let second = read(2);
    let public = |results: &serde_json::Value| results[0]["auctions"][0]["public"].clone();
    assert_eq!(
        public(&first),
        public(&second),
        "a published stage has a second result"
    );
    // The opening bid stands as the final one, so the second stage has read what the first had kept.
    let last = second[1]["auctions"][0].to_string();
    assert!(last.contains("carrier-0") && last.contains("500"), "{last}");
    for stage in 0..2 {
        exchange.ok(&format!("admin close rule --round 1 --stage {stage}"));
    }
    exchange.ok("bidder carrier --round 1 results");
}
