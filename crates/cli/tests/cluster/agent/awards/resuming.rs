//! An id from before a restore must be refused, since whoever went on from it would miss what has come since.

use super::{Market, column};
use crate::agent::Agent;
use serde_json::{Value as Json, json};
use std::io::{BufRead, BufReader};

fn status_after(agent: &Agent, feed: &str, id: &Json) -> u16 {
    let answer = agent.open(&format!("GET {feed}?after={id}"), "", "");
    let line = BufReader::new(answer).lines().next().unwrap().unwrap();
    line.split(' ').nth(1).unwrap().parse().unwrap()
}

/// A reader gets an award under the id 1. Then another award is made, and the folder is lost. Another program
/// asks for `first_request` before the reader is back.
fn assert_refused_after_a_loss(feed: &str, first_request: &str) {
    let market = Market::open();
    let agent = &market.carrier;
    let win = |round| {
        market.post(round, round);
        market.close("lane", 1);
        market.deal(round, 0);
        market.close("lane", 1);
    };
    let start_with = |count: usize| {
        let running = agent.start();
        agent.until("/v1/status", |it| it["has_all_awards"] == true);
        agent.until("/v1/status", |it| it["latest_event"] == count);
        running
    };
    drop(start_with(0));
    win(1);
    let running = start_with(1);
    assert_eq!(column(agent, "/v1/awards", "/id"), json!([1]));
    assert_eq!(column(agent, "/v1/events", "/id"), json!([1]));
    drop(running);
    win(3);
    agent.lose_folder();

    drop(start_with(2));
    let running = start_with(2);
    agent.until(first_request, |it| it[1].is_object());
    assert_eq!(
        status_after(agent, feed, &json!(1)),
        422,
        "{feed} takes an id of an earlier life"
    );

    let answer = BufReader::new(agent.open(&format!("GET {feed}?after=0"), "", ""));
    let mut fields = answer.split(b',');
    assert!(fields.any(|it| it.unwrap().ends_with(br#"{"id":2"#)));
    drop(running);
    let _running = start_with(2);
    for id in [1, 2] {
        assert_eq!(status_after(agent, feed, &json!(id)), 200);
    }
}

#[test]
fn an_awards_id_from_a_lost_folder_is_refused() {
    assert_refused_after_a_loss("/v1/awards/stream", "/v1/awards");
}

#[test]
fn so_is_an_events() {
    assert_refused_after_a_loss("/v1/events", "/v1/awards");
}

#[test]
#[should_panic(expected = "takes an id of an earlier life")]
fn so_is_one_that_another_reader_has_been_sent_since() {
    assert_refused_after_a_loss("/v1/events", "/v1/events");
}

#[test]
fn an_agent_that_first_starts_after_its_folders_award_resumes_from_any_id() {
    let market = Market::with_an_award();
    for agent in [&market.carrier, &market.shipper] {
        for _ in 0..2 {
            let _running = agent.start();
            agent.until("/v1/status", |it| it["latest_event"] == 1);
            for feed in ["/v1/awards/stream", "/v1/events"] {
                assert_eq!(status_after(agent, feed, &json!(1)), 200);
            }
        }
    }
}
