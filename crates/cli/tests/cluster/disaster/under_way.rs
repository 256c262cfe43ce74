//! What parties have in hand when the disks are lost.

use super::{ALL, Exchange, once};
use crate::{Expect, Running, agent::Agent, example, processes::until};
use std::fs;

#[test]
fn agents_that_are_busy_with_a_result_outlive_a_disaster() {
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
        agent.until("/v1/rounds/0/results", |it| it[0].is_object());
    }
}

#[test]
fn an_award_is_found_in_records_from_before_and_after_the_disaster() {
    let mut exchange = Exchange::new();
    exchange.offer(0, 0, 100);
    exchange.close(0);
    let prove = |exchange: &Exchange| {
        let proof = exchange.ok("bidder carrier-0 --round 0 prove award 0");
        fs::write(exchange.path("proof.json"), proof).unwrap();
    };
    prove(&exchange);
    let verify = |record| format!("verify proof.json --record {record}");
    crate::name_auditor(exchange.run("bidder carrier-0 audit"), |words| {
        exchange.run(&format!("admin {words}"))
    });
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
    exchange.ok(&verify("after"));
}
