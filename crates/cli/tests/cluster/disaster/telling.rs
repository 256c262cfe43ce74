//! What agents do and tell at a refounding.

use super::{ALL, Exchange, agent_offers, once};
use crate::{Expect, Running, agent::Agent, example, processes::until};
use serde_json::json;
use std::fs;

#[test]
fn a_void_award_stays_void_without_the_operators_and_a_reader_gets_the_true_result() {
    let mut exchange = Exchange::new();
    let agent = Agent::at(exchange.path("carrier-1"));
    let running = agent.start();
    exchange.offer(0, 0, 100);
    exchange.close(0);
    exchange.assert_bought(0, 100, 900);
    exchange.list(1);
    exchange.nodes.clear();
    for operator in 0..3 {
        exchange.copy(
            &format!("operator-{operator}"),
            &format!("early-{operator}"),
        );
    }
    exchange.start(ALL);
    agent_offers(&agent, 1, 10);
    exchange.close(1);
    assert_eq!(agent.id_after("0-0"), "1-0");
    agent.until("/v1/awards", |it| it[0]["round"] == 1);
    exchange.nodes.clear();
    for operator in 0..3 {
        exchange.copy(
            &format!("early-{operator}"),
            &format!("operator-{operator}"),
        );
    }
    assert!(exchange.refound(3, once).contains("VOID: round 1 and"));
    agent.until("/v1/status", |it| it["void_from_round"] == 1);

    exchange.close(1);
    exchange.close(2);
    let again = agent.id_after("1-0");
    let ids = [agent.id_after(&again), again];
    exchange.nodes.clear();
    drop(running);
    let _running = agent.start();
    assert_eq!(
        (
            ids.map(|id| id[..3].to_owned()),
            agent.ask("GET /v1/awards", "")
        ),
        (["2-0", "1-0"].map(String::from), (200, json!([])))
    );
}

#[test]
fn agents_that_are_busy_with_a_result_outlive_a_refounding() {
    let mut exchange = Exchange::configured();
    exchange.start(ALL);
    exchange
        .run("admin deploy --any-network")
        .arg(example("lane"))
        .succeeds();
    let mut admit = String::from("admin admit lane");
    let mut agents = Vec::new();
    for party in (0..12).map(|number| format!("carrier-{number}")) {
        let init = format!("bidder {party} init --cluster cluster.toml --deployment lane");
        admit += &format!(" {party}={}", exchange.ok(&init).trim());
        agents.push(Agent::at(exchange.path(&party)));
    }
    exchange.ok(&admit);
    fs::write(exchange.path("loads.csv"), "shipper,miles\nshipper-0,500\n").unwrap();
    exchange.ok("admin list lane loads.csv --round 0");
    let _running = Vec::from_iter(agents.iter().map(Agent::start));
    for agent in &agents {
        let offer = r#"{"linehaul": 500, "fuel": 0, "transit": 4}"#;
        assert_eq!(agent.ask("PUT /v1/rounds/0/bids/offers/0/0", offer).0, 200);
    }
    let mut results = agents[0].events("/v1/results?from=0", "");
    let closing = Running(exchange.run("admin close lane --round 0").spawn().unwrap());
    results.next();
    exchange
        .nodes
        .values_mut()
        .flatten()
        .for_each(|node| drop(node.0.kill()));
    drop(closing);

    exchange.refound(3, once);
    for agent in &agents {
        agent.until("/v1/status", |it| it["void_from_round"].is_u64());
    }
}

#[test]
fn a_kept_award_is_found_in_a_record_from_before_the_refounding() {
    let mut exchange = Exchange::new();
    exchange.offer(0, 0, 100);
    exchange.close(0);
    let prove = |exchange: &Exchange| {
        let proof = exchange.ok("bidder carrier-0 --round 0 prove award 0");
        fs::write(exchange.path("proof.json"), proof).unwrap();
    };
    prove(&exchange);
    let verify = |record| format!("verify proof.json --record {record}");
    // The voucher enters the log a little later.
    until(|| {
        fs::remove_dir_all(exchange.path("before")).ok();
        exchange.ok("bidder carrier-0 audit --out before");
        exchange
            .run(&verify("before"))
            .output()
            .unwrap()
            .status
            .success()
    });
    exchange.refound(3, once);
    prove(&exchange);
    exchange.ok(&verify("before"));
    exchange.ok("bidder carrier-0 audit --out after");
    // The new log has the voucher only if no survivor had it yet.
    let outcome = exchange.run(&verify("after")).output().unwrap();
    let said = String::from_utf8_lossy(&outcome.stderr);
    assert!(
        outcome.status.success() || said.contains("fetched before it"),
        "{said}"
    );
}
