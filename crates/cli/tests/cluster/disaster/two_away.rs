//! Clusters of which only five operators run.

use super::{ALL, Exchange};
use crate::{Expect, agent::Agent, bulkhead, example, processes::until};
use serde_json::{Value as Json, json};

/// It stays on protocol 12, since two have told no release.
fn founded_by_five() -> Exchange {
    let mut exchange = Exchange::configured();
    exchange.spawn(0..5);
    let codes = || {
        let status = exchange.run("status").output().unwrap().stdout;
        let status = String::from_utf8(status).unwrap();
        let lines = status
            .lines()
            .filter_map(|it| it.trim().strip_prefix("code"));
        Vec::from_iter(lines.map(|it| it.split(',').next().unwrap().trim().to_owned()))
    };
    until(|| codes().len() == 5);
    assert!(exchange.run("found 1 2 3 4 5").fails().contains("own code"));
    exchange.ok(&format!("found {}", codes().join(" ")));
    exchange
}

#[test]
fn five_administrators_found_a_cluster_that_two_operators_stay_away_from() {
    let mut exchange = founded_by_five();
    exchange.deploy();
    exchange.offer(0, 0, 100);
    exchange.close(0);
    exchange.assert_bought(0, 100, 900);
    for latecomer in 5..7 {
        exchange.at(latecomer, "folder --replaces 1").succeeds();
    }
    exchange.start(5..7);
}

#[test]
fn before_protocol_13_a_poster_is_told_that_a_retirement_has_dropped_its_posting() {
    let exchange = founded_by_five();
    exchange
        .run("admin deploy --any-network")
        .arg(example("lane"))
        .succeeds();
    let key = exchange.ok("bidder shipper init --cluster cluster.toml --deployment lane");
    exchange.ok(&format!("admin admit lane shipper-0={}", key.trim()));
    let shipper = Agent::at(exchange.path("shipper"));
    let running = shipper.start();
    let post = || {
        let body = r#"{"parameters": {"miles": 5}}"#;
        shipper
            .ask_with(
                "PUT /v1/rounds/2/postings/17",
                "\r\nIdempotency-Key: a",
                body,
            )
            .0
    };
    assert_eq!(post(), 200);
    exchange.ok("admin retire lane");
    shipper.until("/v1/status", |it| it["last_round"] == 1);
    let brief = |it: &Json| json!([it["status"], it["outcome"]["fate"]]);
    let listed = shipper.ask("GET /v1/rounds/2/postings", "").1;
    assert_eq!(brief(&listed[0]), json!(["refused", "retired"]));
    assert_eq!(post(), 409);
    let event = &shipper.until("/v1/events", |it| it[0].is_object())[0];
    assert_eq!(
        json!([event["type"], event["data"]["reference"]]),
        json!(["posting.dropped", 17])
    );

    drop(running);
    let printed = bulkhead("bidder {} --round 2 postings", &[&shipper.home]).succeeds();
    assert_eq!(brief(&printed.parse().unwrap()), brief(&listed[0]));
    let told = exchange.run("bidder shipper --round 2 postings").output();
    let said = String::from_utf8(told.unwrap().stderr).unwrap();
    assert!(said.contains("Round 2 will never open"), "{said}");
}

#[test]
fn a_replacement_ends_although_the_leaver_is_one_of_the_five() {
    let mut exchange = Exchange::new();
    exchange.offer(0, 0, 100);
    exchange.nodes.retain(|operator, _| *operator < 5);
    let [key, root] = ["newcomer", "root"].map(|it| exchange.ok(&format!("keygen --out {it}.key")));
    let file = std::fs::read_to_string(exchange.path("operator-2/operator.toml")).unwrap();
    let config: toml::Value = toml::from_str(&file).unwrap();
    let address = config["control"]["address"].as_str().unwrap();
    let (host, _) = address.split_once(':').unwrap();
    let said = exchange.ok(&format!(
        "admin replace 2 --key {} --root {} --control {host}:7500 --gateway {host}:7501",
        key.trim(),
        root.trim()
    ));
    assert!(said.contains("is now the newcomer"), "{said}");
    exchange.spawn(5..ALL.end);
    exchange.close(0);
    exchange.assert_bought(0, 100, 900);
}
