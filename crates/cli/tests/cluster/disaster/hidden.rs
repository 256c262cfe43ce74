//! Four faults: three lost disks, and a survivor that hides what it knows. Only one honest survivor has seen it.

use super::{ALL, Exchange, agent_offers, forget_witnesses, once};
use crate::{Expect, agent::Agent, example};
use bulkhead_audit::PublicRecord;
use serde_json::json;
use std::fs;

#[test]
fn a_withdrawal_that_one_survivor_hides_does_not_bring_its_bid_back() {
    let mut exchange = Exchange::new();
    exchange.close(0);
    exchange.list(1);
    exchange.offer(0, 1, 50);
    exchange.hide(|exchange| drop(exchange.ok("bidder carrier-0 --round 1 withdraw offers 0")));

    let plan = exchange.refound(4, once);
    assert!(plan.contains("only if at most 1 of these 4"), "{plan}");
    exchange.offer(1, 1, 70);
    exchange.close(1);
    exchange.assert_bought(1, 70, 930);
}

#[test]
fn a_hidden_result_stands_and_a_machine_that_was_only_cut_off_stops() {
    let mut exchange = Exchange::new();
    let agent = Agent::at(exchange.path("carrier-1"));
    let _agent = agent.start();
    exchange.offer(0, 0, 100);
    exchange.close(0);
    exchange.assert_bought(0, 100, 900);
    exchange.list(1);
    exchange.hide(|exchange| {
        agent_offers(&agent, 1, 10);
        exchange.close(1);
        agent.until("/v1/awards", |it| it[0]["outputs"]["price"] == 10);
        exchange.ok("admin revoke budget carrier-2");
    });
    exchange.copy("operator-6", "late-6");

    let plan = exchange.refound(4, once);
    assert!(
        plan.contains("(1 revoked)\n  kept: rounds 0 to 1"),
        "{plan}"
    );
    exchange.assert_bought(1, 10, 890);
    exchange.ok("bidder carrier-0 --round 1 prove award 0");
    // One of the lost machines was only cut off, and gets its address back.
    exchange.nodes.remove(&6);
    let ending = exchange
        .run("control --config late-6/operator.toml")
        .output();
    assert_eq!(ending.unwrap().status.code(), Some(3), "it is not replaced");
    forget_witnesses(&exchange.path("late-6").to_string_lossy());
    exchange.start(6..ALL.end);

    // A disk that is lost later is replaced as in any cluster.
    exchange.nodes.remove(&5);
    fs::remove_dir_all(exchange.path("operator-5/control")).unwrap();
    exchange.at(5, "folder --replaces 2").succeeds();
    exchange.start(5..6);
    exchange.list(2);
    agent_offers(&agent, 2, 20);
    exchange.close(2);
    exchange.assert_bought(2, 20, 870);
    let events = agent.until("/v1/events", |it| it[1].is_object());
    let told = events.as_array().unwrap().iter();
    let told = told.map(|it| json!([it["type"], it["data"]["outputs"]["price"]]));
    assert!(told.eq([10, 20].map(|price| json!(["award.made", price]))));
}

#[test]
fn a_hidden_version_of_a_rule_keeps_its_acceptance_and_its_standing_bid() {
    let mut exchange = Exchange::configured();
    exchange.start(ALL);
    let mut deploy = exchange.run("admin deploy --any-network");
    deploy.arg(example("lane")).succeeds();
    let line = "output winner to all;";
    let source = std::fs::read_to_string(example("lane")).unwrap();
    let source = source.replace(line, &format!("{line} output again to all = winner;"));
    std::fs::write(exchange.path("next.bh"), source).unwrap();
    let key = exchange.ok("bidder carrier-0 init --cluster cluster.toml --deployment lane");
    exchange.ok(&format!("admin admit lane carrier-0={}", key.trim()));
    let agent = Agent::at(exchange.path("carrier-0"));
    exchange.hide(|exchange| {
        exchange.ok("admin succeed lane next.bh --begin");
        let _running = agent.start();
        agent.until("/v1/status", |it| it["successor"] == "lane-2");
        let acceptance = r#"{"deployment": "lane-2"}"#;
        assert_eq!(agent.ask("POST /v1/successor/accept", acceptance).0, 200);
        for round in 0..2 {
            exchange.ok(&format!("admin close lane --round {round}"));
        }
        agent.until("/v1/status", |it| it["deployment"] == "lane-2");
        let terms = json!({
            "input": "offers", "value": {"linehaul": 600, "fuel": 0, "transit": 4}, "limits": {},
            "expires": "2099-01-01T00:00:00Z", "wins_max": 5,
        });
        let request = "PUT /v1/standing-bids/all?unmatched=true";
        assert_eq!(agent.ask(request, &terms.to_string()).0, 200);
    });

    exchange.refound(4, once);
    let _running = agent.start();
    let status = agent.until("/v1/status", |it| it["window"].is_object());
    assert_eq!(status["deployment"], "lane-2");
    assert!(agent.ask("GET /v1/standing-bids", "").1[0].is_object());
}

#[test]
fn a_hidden_win_still_counts_against_a_standing_bids_cap() {
    let mut exchange = Exchange::new();
    exchange.close(0);
    exchange.list(1);
    let agent = Agent::at(exchange.path("carrier-1"));
    exchange.hide(|exchange| {
        let _running = agent.start();
        let terms = json!({
            "input": "offers", "value": {"price": 10}, "limits": {"order": {"max": 1}},
            "expires": "2100-01-01T00:00:00Z", "wins_max": 1,
        });
        let request = "PUT /v1/standing-bids/first?unmatched=true";
        assert_eq!(agent.ask(request, &terms.to_string()).0, 200);
        agent.until("/v1/rounds/1/bids", |it| it[0]["status"] == "saved");
        exchange.close(1);
        exchange.assert_bought(1, 10, 990);
    });

    exchange.refound(4, once);
    let _running = agent.start();
    agent.until("/v1/standing-bids", |it| it[0]["won"] == 1);
    exchange.list(2);
    exchange.offer(0, 2, 70);
    exchange.close(2);
    exchange.assert_bought(2, 70, 920);
}

/// Five faults: four lost disks, and survivors that all go back to old ones. No plan can be right then, but the two
/// results of the round must not show more than each does alone.
#[test]
fn a_round_that_runs_twice_after_a_fifth_fault_has_other_masks_each_time() {
    let mut exchange = Exchange::new();
    exchange.offer(0, 0, 50);
    exchange.nodes.clear();
    let folders = [
        "operator-0",
        "operator-1",
        "operator-2",
        "buyer-0",
        "carrier-0",
    ];
    let copy = |exchange: &Exchange, from: &str, to: &str| {
        for folder in folders {
            exchange.copy(&format!("{folder}{from}"), &format!("{folder}{to}"));
        }
    };
    let clear = |exchange: &Exchange, folder: &str| {
        exchange.close(0);
        exchange.assert_bought(0, 50, 950);
        let audit =
            "audit --live operator-0/identity.key --cluster cluster.toml --deployment budget";
        exchange.ok(&format!("{audit} --out {folder}"));
        let mut record = PublicRecord::read_folder(&exchange.path(folder)).unwrap();
        let shard = record.shards.remove(0);
        // The hashes of these are salted, and so differ whatever the pads are.
        (shard.results[0].private().to_vec(), shard.carry)
    };
    copy(&exchange, "", "-early");
    exchange.start(ALL);
    let (first_outputs, first_carry) = clear(&exchange, "first");
    exchange.nodes.clear();
    copy(&exchange, "-early", "");
    forget_witnesses(&exchange.path("operator-").to_string_lossy());

    assert!(exchange.refound(3, once).contains("no plan can be right"));
    let (second_outputs, second_carry) = clear(&exchange, "second");
    // The values are the same, so equal ciphertexts would show equal pads.
    assert!(!first_outputs.is_empty());
    for output in &first_outputs {
        assert!(
            !second_outputs.contains(output),
            "an output's pad is used again"
        );
    }
    assert_ne!(first_carry, second_carry, "a carry's pad is used again");
}
