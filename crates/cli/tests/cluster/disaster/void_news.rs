//! What a folder tells of refoundings that it has missed, or that an earlier release has seen.

use super::{once, postings::with_a_shipper};
use crate::files_in;
use bulkhead_primitives::Digest;
use serde_json::json;
use std::fs;

#[test]
fn every_void_posting_gets_an_event_after_two_refoundings() {
    let (mut exchange, agent) = with_a_shipper();
    let post = |round: u64, reference: u64| {
        let request = format!("PUT /v1/rounds/{round}/postings/{reference}");
        assert_eq!(
            agent.ask(&request, r#"{"parameters": {"miles": 5}}"#).0,
            200
        );
    };
    let running = agent.start();
    post(1, 1);
    exchange.ok("admin close lane");
    post(2, 2);
    post(2, 3);
    assert_eq!(agent.ask("DELETE /v1/rounds/2/postings/3", "").0, 200);
    drop(running);
    exchange.refound(3, once);
    exchange.ok("admin close lane");
    exchange.ok("admin close lane");
    exchange.refound(3, once);

    for _ in 0..2 {
        let _running = agent.start();
        agent.until("/v1/status", |it| it["has_all_awards"] == true);
        let events = agent.until("/v1/events", |it| it[1].is_object());
        let told = events.as_array().unwrap().iter();
        let told = told.map(|it| {
            json!([
                it["type"],
                it["data"]["reference"],
                it["data"]["parameters"]["miles"]
            ])
        });
        assert_eq!(
            Vec::from_iter(told),
            [1, 2].map(|it| json!(["posting.dropped", it, 5]))
        );
    }
}

#[test]
fn an_id_that_the_last_release_gave_in_a_successor_repeats_no_round() {
    // It may be the void round's.
    assert_eq!(resume_by_ids_of_the_last_release(), 0);
}

#[test]
#[should_panic(expected = "a true round comes again")]
fn an_id_that_the_last_release_gave_twice_repeats_no_round() {
    assert_eq!(
        resume_by_ids_of_the_last_release(),
        1,
        "a true round comes again"
    );
}

/// Gives the round that follows the id which both the void round 0 and the true one had.
fn resume_by_ids_of_the_last_release() -> serde_json::Value {
    let (mut exchange, agent) = with_a_shipper();
    let running = agent.start();
    exchange.hide(|exchange| {
        exchange.ok("admin close lane");
        agent.until("/v1/rounds/0/results", |it| it[0].is_object());
    });
    exchange.refound(3, once);
    (0..3).for_each(|_| drop(exchange.ok("admin close lane")));
    agent.until("/v1/rounds/2/results", |it| it[0].is_object());
    let round_after = |id: &str| {
        let header = format!("\r\nLast-Event-ID: {id}");
        agent.events("/v1/results", &header).next().unwrap()["round"].clone()
    };
    // This release gives such an id only in the first cluster.
    assert_eq!(round_after("1-0"), 0);
    drop(running);

    // These are the files as the last release wrote them.
    for file in files_in(&exchange.path("shipper")) {
        let name = file.file_name().unwrap().to_str().unwrap();
        if name.contains("results-") && name.ends_with(".json") {
            let text = fs::read_to_string(&file)
                .unwrap()
                .replace(r#""lost":false,"#, "");
            let checksum = format!("{}  {name}\n", Digest::of_bytes(text.as_bytes()));
            fs::write(file.with_added_extension("b3"), checksum).unwrap();
            fs::write(&file, text).unwrap();
        }
    }
    let _running = agent.start();
    assert_eq!(round_after("1-0"), 2);
    round_after("0-0")
}
