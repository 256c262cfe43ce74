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

/// A reader gets an award under the id 1. Then another award is made, and the folder is lost.
fn assert_refused_after_a_loss(feed: &str) {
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
        agent.until("/v1/events", |it| it.as_array().unwrap().len() == count);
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

    let _running = start_with(2);
    agent.until("/v1/awards", |it| it[1].is_object());
    assert_eq!(
        status_after(agent, feed, &json!(1)),
        422,
        "{feed} takes an id of an earlier life"
    );
}

#[test]
#[should_panic(expected = "takes an id of an earlier life")]
fn an_awards_id_from_a_lost_folder_is_refused() {
    assert_refused_after_a_loss("/v1/awards/stream");
}

#[test]
#[should_panic(expected = "takes an id of an earlier life")]
fn so_is_an_events() {
    assert_refused_after_a_loss("/v1/events");
}
