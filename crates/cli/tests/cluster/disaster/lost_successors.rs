//! A refounding loses a successor that a carrier has accepted.

use super::{ALL, Exchange, once};
use crate::{Expect, agent::Agent, example};
use serde_json::{Value, json};
use std::fs;

const OFFER: &str = r#"{"linehaul": 600, "fuel": 0, "transit": 4}"#;

/// The carrier has a standing bid under each version. Its agent is stopped.
fn refounded(loses_successor: bool) -> (Exchange, Agent) {
    let mut exchange = Exchange::configured();
    exchange.start(ALL);
    exchange
        .run("admin deploy --any-network")
        .arg(example("lane"))
        .succeeds();
    let key = exchange.ok("bidder carrier-0 init --cluster cluster.toml --deployment lane");
    exchange.ok(&format!("admin admit lane carrier-0={}", key.trim()));
    exchange.ok("admin close lane --round 0");
    exchange.ok("bidder carrier-0 --round 0 results");
    exchange.nodes.clear();
    for it in 0..4 {
        exchange.copy(&format!("operator-{it}"), &format!("early-{it}"));
    }
    exchange.start(ALL);
    succeed(&exchange, "output again to all = winner;");

    let agent = Agent::at(exchange.path("carrier-0"));
    let running = agent.start();
    let stand = || {
        let terms = format!(
            r#"{{"input": "offers", "value": {OFFER}, "limits": {{}}, "expires": "2099-01-01T00:00:00Z", "wins_max": 5}}"#
        );
        let (status, said) = agent.ask("PUT /v1/standing-bids/all?unmatched=true", &terms);
        assert_eq!(status, 200, "{said}");
    };
    agent.until("/v1/status", |it| it["successor"] == "lane-2");
    stand();
    accept(&agent);
    pass_to_successor(&exchange, &agent);
    stand();
    drop(running);

    exchange.nodes.clear();
    if loses_successor {
        for it in 0..4 {
            exchange.copy(&format!("early-{it}"), &format!("operator-{it}"));
        }
    }
    exchange.refound(4, once);
    (exchange, agent)
}

fn succeed(exchange: &Exchange, addition: &str) {
    let line = "output winner to all;";
    let source = fs::read_to_string(example("lane")).unwrap();
    assert!(source.contains(line));
    let source = source.replace(line, &format!("{line}{addition}"));
    fs::write(exchange.path("next.bh"), source).unwrap();
    exchange.ok("admin succeed lane next.bh --name lane-2 --begin");
}

fn succeed_with_public_prices(exchange: &Exchange) {
    succeed(
        exchange,
        "output quoted to all = declassify quotes.map(|it| it.price as u64).sum() to {read: all};",
    );
}

fn accept(agent: &Agent) {
    let offer = agent.until("/v1/successor", |it| it["deployment"] == "lane-2");
    let acceptance = json!({"deployment": "lane-2", "hash": offer["program"]["hash"]}).to_string();
    assert_eq!(agent.ask("POST /v1/successor/accept", &acceptance).0, 200);
}

fn pass_to_successor(exchange: &Exchange, agent: &Agent) {
    for round in 1..3 {
        exchange.ok(&format!("admin close lane --round {round}"));
    }
    agent.until("/v1/status", |it| it["deployment"] == "lane-2");
}

fn version(agent: &Agent) -> Value {
    agent.until("/v1/status", |it| it["deployment"].is_string())["deployment"].take()
}

fn standing_bids(agent: &Agent) -> usize {
    let (_, all) = agent.ask("GET /v1/standing-bids", "");
    all.as_array().unwrap().len()
}

#[test]
fn another_rule_of_the_accepted_name_inherits_no_acceptance_and_no_standing_bid() {
    let (exchange, agent) = refounded(true);
    succeed_with_public_prices(&exchange);
    let _running = agent.start();
    assert_eq!(version(&agent), "lane");
    accept(&agent);
    pass_to_successor(&exchange, &agent);
    assert_eq!(standing_bids(&agent), 0);
}

#[test]
fn a_carrier_whose_successor_is_lost_trades_under_the_rule_that_runs() {
    let (exchange, agent) = refounded(true);
    fs::write(exchange.path("loads.csv"), "shipper,miles\nshipper-0,500\n").unwrap();
    exchange.ok("admin list lane loads.csv --round 1");
    let _running = agent.start();
    assert_eq!(version(&agent), "lane");
    assert_eq!(agent.ask("GET /v1/awards", ""), (200, json!([])));
    assert_eq!(agent.ask("PUT /v1/rounds/1/bids/offers/0/0", OFFER).0, 200);
}

#[test]
fn a_kept_successor_keeps_its_acceptance_and_its_standing_bid() {
    let (_exchange, agent) = refounded(false);
    let _running = agent.start();
    assert_eq!(version(&agent), "lane-2");
    assert_eq!(standing_bids(&agent), 1);
}

/// Leaves the folder as an earlier release would have.
fn remove_notes_of_rules(exchange: &Exchange) {
    let mut folders = vec![exchange.path("carrier-0")];
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(folder).unwrap().map(Result::unwrap) {
            let is_note = entry.file_name().to_str().unwrap().starts_with("rule");
            match (is_note, entry.path().is_dir()) {
                (true, true) => fs::remove_dir_all(entry.path()).unwrap(),
                (true, false) => fs::remove_file(entry.path()).unwrap(),
                (false, true) => folders.push(entry.path()),
                (false, false) => {}
            }
        }
    }
}

#[test]
fn it_keeps_the_standing_bid_of_a_rule_that_is_kept() {
    let (exchange, agent) = refounded(false);
    remove_notes_of_rules(&exchange);
    let _running = agent.start();
    assert_eq!(version(&agent), "lane-2");
    assert_eq!(standing_bids(&agent), 1);
}

fn list_a_load(exchange: &Exchange) {
    fs::write(exchange.path("loads.csv"), "shipper,miles\nshipper-0,500\n").unwrap();
    exchange.ok("admin list lane-2 loads.csv --round 3");
}

/// The carrier's settings name the lost rule, and another has that name.
fn with_a_name_taken() -> (Exchange, Agent) {
    let (exchange, agent) = refounded(true);
    let file = exchange.path("carrier-0/bidder.toml");
    let settings = fs::read_to_string(&file).unwrap();
    fs::write(file, settings.replace(r#""lane""#, r#""lane-2""#)).unwrap();
    succeed_with_public_prices(&exchange);
    list_a_load(&exchange);
    for round in 1..3 {
        exchange.ok(&format!("admin close lane --round {round}"));
    }
    (exchange, agent)
}

#[test]
fn a_configured_name_keeps_to_the_rule_that_it_stood_for() {
    let (exchange, _) = with_a_name_taken();
    let bid = || {
        let mut bid = exchange.run("bidder carrier-0 --round 3 bid offers 0");
        bid.arg(OFFER).output().unwrap()
    };
    let refusal = bid();
    assert!(
        !refusal.status.success(),
        "a bid by hand is taken under another rule"
    );
    let advice = String::from_utf8(refusal.stderr).unwrap();
    let (_, hash) = advice
        .trim_end_matches(['`', '\n'])
        .rsplit_once(' ')
        .unwrap();
    exchange.ok(&format!("bidder carrier-0 accept {hash}"));
    assert!(bid().status.success());
}
