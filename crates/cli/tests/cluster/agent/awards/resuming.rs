//! An id from before a restore is refused, since whoever went on from it would miss what has come since.

use super::{Market, column};
use crate::{Expect, agent::Agent, bulkhead, files_in};
use serde_json::{Value as Json, json};
use std::{
    fs,
    io::{BufRead, BufReader},
    path::Path,
    process::Command,
};

const FEEDS: [&str; 2] = ["/v1/awards/stream", "/v1/events"];

fn status_after(agent: &Agent, feed: &str, id: &Json) -> u16 {
    let answer = agent.open(&format!("GET {feed}?after={id}"), "", "");
    let line = BufReader::new(answer).lines().next().unwrap().unwrap();
    line.split(' ').nth(1).unwrap().parse().unwrap()
}

/// A reader gets an award under the id 1. Then `lose` gets the carrier and its earlier backup, and another award is made.
fn assert_refused_after(feeds: &[&str], lose: impl FnOnce(&Agent, &Path)) {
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
    let backup = agent.home.with_extension("backup");
    Command::new("cp")
        .arg("-a")
        .args([&agent.home, &backup])
        .succeeds();
    win(1);
    let running = start_with(1);
    assert_eq!(column(agent, "/v1/awards", "/id"), json!([1]));
    assert_eq!(column(agent, "/v1/events", "/id"), json!([1]));
    drop(running);
    win(3);
    lose(agent, &backup);

    for _ in 0..2 {
        let _running = start_with(2);
        let awards = agent.until("/v1/awards", |it| it[1].is_object());
        for feed in feeds {
            assert_eq!(
                status_after(agent, feed, &json!(1)),
                422,
                "{feed} takes an id of an earlier life"
            );
        }
        let mut rest = agent.events(&format!("/v1/awards/stream?after={}", awards[1]["id"]), "");
        assert_eq!(rest.next().unwrap(), awards[0]);
        let printed = bulkhead("shipper {} events", &[&agent.home]).succeeds();
        assert_eq!(printed.lines().count(), 2);
    }
}

fn lose_list(agent: &Agent, name: &str) {
    let mut files = files_in(&agent.home).into_iter();
    let index = files.find(|it| it.ends_with(format!("{name}/index.jsonl")));
    fs::remove_dir_all(index.unwrap().parent().unwrap()).unwrap();
}

#[test]
fn an_id_that_a_restored_backup_lacks_is_refused() {
    assert_refused_after(&FEEDS, |agent, backup| {
        fs::remove_dir_all(&agent.home).unwrap();
        fs::rename(backup, &agent.home).unwrap();
    });
}

#[test]
fn an_id_of_a_lost_folder_is_refused() {
    assert_refused_after(&FEEDS, |agent, _| agent.lose_folder());
}

#[test]
fn an_id_of_a_lost_list_of_awards_is_refused() {
    assert_refused_after(&FEEDS[..1], |agent, _| lose_list(agent, "awards"));
}

#[test]
fn an_id_of_a_lost_list_of_events_is_refused() {
    assert_refused_after(&FEEDS[1..], |agent, _| lose_list(agent, "events"));
}

/// A backup of the previous release has no stamp. Without its times it passes for the original, as a snapshot does.
#[test]
#[should_panic(expected = "takes an id of an earlier life")]
fn an_id_that_an_unrecognisable_backup_lacks_is_refused() {
    assert_refused_after(&FEEDS, |agent, backup| {
        for stamp in files_in(backup)
            .iter()
            .filter(|it| it.ends_with("stamp.json"))
        {
            fs::remove_file(stamp).unwrap();
        }
        fs::remove_dir_all(&agent.home).unwrap();
        fs::rename(backup, &agent.home).unwrap();
    });
}
