//! A shipper's postings and loads outlast a disaster.

use super::{ALL, Exchange, once};
use crate::{
    Expect,
    agent::Agent,
    example,
    loads::{await_saved, await_states},
};

pub(super) fn with_a_shipper() -> (Exchange, Agent) {
    let mut exchange = Exchange::configured();
    exchange.start(ALL);
    exchange
        .run("admin deploy --any-network")
        .arg(example("lane"))
        .succeeds();
    let key = exchange.ok("bidder shipper init --cluster cluster.toml --deployment lane");
    exchange.ok(&format!("admin admit lane shipper-0={}", key.trim()));
    let agent = Agent::at(exchange.path("shipper"));
    (exchange, agent)
}

#[test]
fn a_folder_that_is_a_round_behind_finds_its_loads_as_they_were() {
    let (mut exchange, agent) = with_a_shipper();
    let add = |reference: u64| {
        let file = format!("reference,miles\n{reference},5\n");
        assert_eq!(agent.upload("POST /v1/loads?last_round=9", &file).0, 200);
    };
    let running = agent.start();
    add(1);
    add(2);
    await_saved(&agent, 1, 2);
    exchange.ok("admin close lane");
    await_states(&agent, &["open", "open"]);
    drop(running);
    exchange.copy("shipper", "backup");
    let running = agent.start();
    assert_eq!(agent.ask("DELETE /v1/loads/1", "").0, 202);
    await_saved(&agent, 2, 1);
    exchange.ok("admin close lane");
    await_states(&agent, &["cancelled", "waiting"]);
    drop(running);

    exchange.refound(3, once);
    exchange.copy("backup", "shipper");
    let _running = agent.start();
    await_states(&agent, &["cancelled", "waiting"]);
    add(3);
    await_saved(&agent, 3, 2);
    exchange.ok("admin close lane");
    await_states(&agent, &["cancelled", "open", "open"]);
}

#[test]
fn a_listed_posting_runs_and_a_saved_one_is_listed() {
    let (mut exchange, agent) = with_a_shipper();
    let post = |round: u64, reference: u64| {
        let request = format!("PUT /v1/rounds/{round}/postings/{reference}");
        assert_eq!(
            agent.ask(&request, r#"{"parameters": {"miles": 5}}"#).0,
            200
        );
    };
    let running = agent.start();
    post(1, 17);
    exchange.ok("admin close lane");
    agent.until("/v1/rounds/1/postings", |it| it[0]["outcome"].is_object());
    post(2, 18);
    drop(running);

    exchange.refound(3, once);
    let _running = agent.start();
    for round in [1, 2] {
        exchange.ok("admin close lane");
        let results = format!("/v1/rounds/{round}/results");
        agent.until(&results, |it| {
            it[0]["auctions"][0]["parameters"]["miles"] == 5
        });
    }
}

#[test]
fn a_new_folder_can_post_although_an_old_record_is_lost() {
    let (mut exchange, agent) = with_a_shipper();
    for round in 0..7 {
        exchange.ok("admin close lane");
        exchange.ok(&format!("bidder shipper --round {round} results"));
    }
    exchange.nodes.clear();
    for file in crate::files_in(&exchange.path("")) {
        let folder = file.with_file_name("");
        let name = folder.to_string_lossy();
        if name.contains("record-d0-r1-s0-") || name.contains("/r000000000001-") {
            std::fs::remove_dir_all(&folder).ok();
        }
    }
    exchange.finish_plan(3, once);
    exchange.spawn(ALL);
    agent.lose_folder();
    let _running = agent.start();
    let status = agent.until("/v1/status", |it| it["posting_round"].is_number());
    let request = format!("PUT /v1/rounds/{}/postings/17", status["posting_round"]);
    let (status, problem) = agent.ask(&request, r#"{"parameters": {"miles": 5}}"#);
    assert_ne!(status, 503, "a lost record stops postings: {problem}");
}

#[test]
fn a_named_repeat_after_a_lost_disk_and_the_close_is_known() {
    let (exchange, agent) = with_a_shipper();
    let post = || {
        let body = r#"{"parameters": {"miles": 5}}"#;
        agent.ask_with(
            "PUT /v1/rounds/1/postings/17",
            "\r\nIdempotency-Key: a",
            body,
        )
    };
    let running = agent.start();
    assert_eq!(post().0, 200);
    drop(running);
    agent.lose_folder();
    exchange.ok("admin close lane");
    let _running = agent.start();
    agent.until("/v1/status", |it| it["window"]["round"] == 1);
    let (status, problem) = post();
    assert_eq!(
        status, 200,
        "a saved request's repeat is refused: {problem}"
    );
}
