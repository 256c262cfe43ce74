//! A shipper's loads outlast a disaster.

use super::{ALL, Exchange, once};
use crate::{agent::Agent, example, loads::await_states};

pub(super) fn with_a_shipper() -> (Exchange, Agent) {
    with_a_shipper_under(&std::fs::read_to_string(example("lane")).unwrap())
}

pub(super) fn with_a_shipper_under(source: &str) -> (Exchange, Agent) {
    let mut exchange = Exchange::configured();
    exchange.start(ALL);
    std::fs::write(exchange.path("lane.bh"), source).unwrap();
    exchange.ok("admin deploy --any-network lane.bh");
    let key = exchange.ok("bidder shipper init --cluster cluster.toml --deployment lane");
    exchange.ok(&format!("admin admit lane shipper-0={}", key.trim()));
    let agent = Agent::at(exchange.path("shipper"));
    (exchange, agent)
}

fn post(agent: &Agent, reference: u64) -> (u16, serde_json::Value) {
    let request = format!("PUT /v1/loads/{reference}?last_round=9");
    let body = format!(
        r#"{{"parameters": {{"miles": {reference}}}, "inputs": {{"terms": {{"reserve": 900, "max_transit": 48}}}}}}"#
    );
    agent.ask_with(
        &request,
        &format!("\r\nIdempotency-Key: {reference}"),
        &body,
    )
}

#[test]
fn a_folder_that_is_a_round_behind_finds_its_loads_as_they_were() {
    let (mut exchange, agent) = with_a_shipper();
    let add = |reference| assert_eq!(post(&agent, reference).0, 200);
    let running = agent.start();
    add(1);
    add(2);
    exchange.ok("admin close lane");
    await_states(&agent, &["open", "open"]);
    drop(running);
    exchange.copy("shipper", "backup");
    let running = agent.start();
    assert_eq!(agent.ask("DELETE /v1/loads/1", "").0, 202);
    exchange.ok("admin close lane");
    agent.until("/v1/loads/1", |it| it["state"] == "cancelled");
    drop(running);

    exchange.refound(3, once);
    exchange.copy("backup", "shipper");
    let _running = agent.start();
    agent.until("/v1/loads/1", |it| it["state"] == "cancelled");
    add(3);
    exchange.ok("admin close lane");
    await_states(&agent, &["cancelled", "open", "open"]);
}

#[test]
fn a_resting_load_and_a_saved_one_are_awarded_on_their_terms() {
    let (mut exchange, agent) = with_a_shipper();
    let key = exchange.ok("bidder carrier init --cluster cluster.toml --deployment lane");
    exchange.ok(&format!("admin admit lane carrier-0={}", key.trim()));
    let running = agent.start();
    assert_eq!(post(&agent, 17).0, 200);
    for round in 0..3 {
        exchange.ok(&format!("admin close lane --round {round}"));
    }
    agent.until("/v1/loads/17", |it| it["run"]["round"] == 3);
    assert_eq!(post(&agent, 18).0, 200);
    drop(running);

    exchange.refound(3, once);
    exchange.ok("admin close lane --round 3");
    for auction in [0, 1] {
        let offer = r#"{"linehaul":500,"fuel":0,"transit":4}"#;
        exchange.ok(&format!(
            "bidder carrier --round 4 bid offers {auction} {offer}"
        ));
    }
    exchange.ok("admin close lane --round 4");
    let results = exchange.ok("bidder carrier --round 4 results");
    assert_eq!(results.matches(r#""price":900"#).count(), 2, "{results}");
    let _running = agent.start();
    await_states(&agent, &["awarded"; 2]);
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
    agent.until("/v1/status", |it| it["window"].is_object());
    let (status, problem) = post(&agent, 17);
    assert_ne!(status, 503, "a lost record stops postings: {problem}");
}

#[test]
fn a_named_repeat_after_a_lost_disk_and_the_close_is_known() {
    let (exchange, agent) = with_a_shipper();
    let running = agent.start();
    assert_eq!(post(&agent, 17).0, 200);
    drop(running);
    agent.lose_folder();
    exchange.ok("admin close lane");
    let _running = agent.start();
    agent.until("/v1/status", |it| it["window"]["round"] == 1);
    let (status, problem) = post(&agent, 17);
    assert_eq!(
        status, 200,
        "a saved request's repeat is refused: {problem}"
    );
}
