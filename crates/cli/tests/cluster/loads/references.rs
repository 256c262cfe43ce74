//! A reference that was awarded or cancelled runs again only if its owner is told so, and asks for just that.

use super::Market;
use crate::{Expect, Turn, agent::Agent, bulkhead, files_in};
use serde_json::{Value as Json, json};
use std::{fs, process::Command};

const POSTING: &str = r#"{"parameters": {"miles": 5}}"#;

impl Market {
    /// Load 1 is awarded and load 2 cancelled, and load 3 expires unsold. Round 2 is then open, and the agent is stopped.
    fn end_three_loads(&self) {
        let _running = self.shipper.start();
        for reference in [1, 2, 3] {
            assert_eq!(self.add(reference, "last_round=1").0, 200);
        }
        super::await_saved(&self.shipper, 1, 3);
        assert_eq!(self.cancel(2), 202);
        self.list(1, &[1, 3]);
        self.bid(1, 1);
        self.clear(1..2);
        self.await_states(&["awarded", "cancelled", "expired"]);
    }

    fn by_command(&self, words: &str) -> Command {
        bulkhead(&format!("bidder {{}} {words}"), &[&self.shipper.home])
    }
}

/// The status, and the flags that the answer asks for.
fn post(agent: &Agent, round: u64, reference_and_query: &str) -> Json {
    let request = format!("PUT /v1/rounds/{round}/postings/{reference_and_query}");
    let (status, answer) = agent.ask(&request, POSTING);
    json!([status, answer["confirm"]])
}

fn assert_knows_their_ends(market: &Market, round: u64) {
    let post = |words| post(&market.shipper, round, words);
    assert_eq!(post("1?repost=true"), json!([409, ["reaward"]]));
    assert_eq!(post("2?repost=true"), json!([409, ["revive"]]));
    assert_eq!(post("3"), json!([409, ["repost"]]));
    for (reference, end) in [(1, "awarded in round 1"), (2, "cancelled for round 1")] {
        let (status, problem) = market.add(reference, "last_round=99&repost=true");
        assert!(
            status == 422 && problem.to_string().contains(end),
            "{problem}"
        );
    }
    assert_eq!(
        market.add(3, "last_round=99").1["confirm"],
        json!(["repost"])
    );
}

fn assert_command_knows_their_ends(market: &Market, round: u64) {
    let file = market.folder.path().join("old.csv");
    fs::write(&file, "reference,miles\n1,1\n2,2\n3,3\n4,4\n").unwrap();
    let mut post_file = market.by_command(&format!("--round {round} post-file"));
    let said = post_file.arg(&file).fails();
    let flags = said
        .lines()
        .filter_map(|line| line.split_once("say so with --"));
    assert!(
        flags.map(|it| it.1).eq(["reaward", "revive", "repost"]),
        "{said}"
    );
    let one = format!(r#"--round {round} post 1 {{"miles":1}}"#);
    assert!(
        market
            .by_command(&one)
            .fails()
            .contains("awarded in round 1")
    );
}

#[test]
fn a_new_folder_knows_what_the_ledger_has_forgotten() {
    let _turn = Turn::take();
    let market = Market::open();
    market.end_three_loads();
    market.clear(2..12);
    market.shipper.lose_folder();
    let running = market.shipper.start();
    assert_knows_their_ends(&market, 13);

    drop(running);
    let mut files = files_in(&market.shipper.home).into_iter();
    let list = files.find(|it| it.to_string_lossy().contains("/references/"));
    fs::write(list.unwrap(), "damaged\n").unwrap();
    let _running = market.shipper.start();
    assert_knows_their_ends(&market, 13);
    assert_eq!(post(&market.shipper, 13, "1?reaward=true")[0], 200);
    assert_eq!(post(&market.shipper, 13, "2?revive=true")[0], 200);
    assert_eq!(market.add(3, "last_round=99&repost=true").1["new"], 1);
    market.list(13, &[1, 2, 3]);
}

#[test]
fn so_does_the_command() {
    let _turn = Turn::take();
    let market = Market::open();
    market.end_three_loads();
    market.clear(2..12);
    market.shipper.lose_folder();
    assert_command_knows_their_ends(&market, 13);
    let meant = r#"--round 13 post 1 {"miles":1} --reaward"#;
    market.by_command(meant).succeeds();

    let renamed = market.back_up("renamed");
    let said = bulkhead(r#"bidder {} --round 13 post 2 {"miles":2}"#, &[&renamed]).fails();
    assert!(
        said.contains("--revive") && !said.contains("damaged"),
        "{said}"
    );
}

#[test]
fn a_new_version_of_the_rule_does_not_free_a_reference() {
    let _turn = Turn::take();
    let market = Market::open();
    market.end_three_loads();
    market.begin_successor();
    let open = market.carrier.until("/v1/status", |_| true)["window"]["round"]
        .as_u64()
        .unwrap();
    market.clear(open..open + 2);
    market.shipper.lose_folder();
    assert_command_knows_their_ends(&market, open + 3);
    market.shipper.lose_folder();
    let _running = market.shipper.start();
    assert_knows_their_ends(&market, open + 3);
}

#[test]
fn a_load_and_a_posting_from_another_folder_do_not_run_side_by_side() {
    let _turn = Turn::take();
    let market = Market::open();
    let other = market.back_up("other");
    let by_hand = |round: u64, reference: u64| {
        let words = format!(r#"bidder {{}} --round {round} post {reference} {{"miles":5}}"#);
        bulkhead(&words, &[&other])
    };
    let running = market.shipper.start();
    assert_eq!(market.add(1, "last_round=9").0, 200);
    market.list(1, &[1]);
    let said = by_hand(2, 1).fails();
    assert!(said.contains("may yet be awarded"), "{said}");

    assert_eq!(market.add(2, "first_round=3&last_round=9").0, 200);
    drop(running);
    market.clear(1..2);
    by_hand(4, 2).succeeds();
    let _running = market.shipper.start();
    market.shipper.until("/v1/loads", |it| {
        it["hindrance"]
            .to_string()
            .contains("load 2 was posted for round 4")
    });
    market.list(3, &[1]);
}

#[test]
fn a_file_does_not_bring_back_what_was_cancelled_in_its_round() {
    let _turn = Turn::take();
    let market = Market::open();
    let shipper = &market.shipper;
    let running = shipper.start();
    let request = "POST /v1/rounds/1/postings";
    assert_eq!(
        shipper.upload(request, "reference,miles\n1,1\n2,2\n").0,
        200
    );
    assert_eq!(shipper.ask("DELETE /v1/rounds/1/postings/2", "").0, 200);
    let longer = "reference,miles\n1,1\n2,2\n3,3\n";
    let (status, problem) = shipper.upload(request, longer);
    assert_eq!(
        json!([status, problem["confirm"], problem["rows"][0]["row"]]),
        json!([409, ["revive"], 3])
    );

    drop(running);
    let file = market.folder.path().join("longer.csv");
    fs::write(&file, longer).unwrap();
    let said = market.by_command("--round 1 post-file").arg(&file).fails();
    assert!(said.contains("line 3: reference 2 was cancelled"), "{said}");
    market
        .by_command(r#"--round 1 post 2 {"miles":2}"#)
        .succeeds();
}

#[test]
#[should_panic(expected = "an expired load's reference was posted unasked")]
fn another_folder_knows_of_more_expired_loads_than_the_quota_has_rows() {
    let _turn = Turn::take();
    let market = Market::open();
    market.admin("limit lane shipper-0 --postings 1").succeeds();
    let other = Agent::at(market.back_up("other"));
    let running = market.shipper.start();
    for reference in [1, 2] {
        assert_eq!(market.add(reference, "first_round=2&last_round=2").0, 200);
    }
    drop(running);
    market.clear(0..2);
    let _running = [market.shipper.start(), other.start()];
    market.await_states(&["expired"; 2]);
    market.clear(2..3);
    let status = &post(&other, 4, "2")[0];
    assert_ne!(
        status, 200,
        "an expired load's reference was posted unasked"
    );
}

#[test]
fn another_folder_knows_of_a_load_that_expired_without_ever_running() {
    let _turn = Turn::take();
    let market = Market::open();
    let other = Agent::at(market.back_up("other"));
    let running = market.shipper.start();
    assert_eq!(market.add(1, "first_round=2&last_round=2").0, 200);
    drop(running);
    market.clear(0..2);
    let _running = [market.shipper.start(), other.start()];
    market.await_states(&["expired"]);
    let status = &post(&other, 3, "1")[0];
    assert_ne!(
        status, 200,
        "an expired load's reference was posted unasked"
    );
}

#[test]
fn a_file_of_unsold_loads_that_is_sent_twice_across_a_close_runs_once() {
    let _turn = Turn::take();
    let market = Market::open();
    market.end_three_loads();
    market.shipper.lose_folder();
    let _running = market.shipper.start();
    assert_eq!(post(&market.shipper, 3, "3?repost=true")[0], 200);
    market.clear(2..3);
    assert_eq!(
        post(&market.shipper, 4, "3?repost=true"),
        json!([409, ["reaward"]])
    );
    assert_eq!(
        post(&market.shipper, 4, "3?repost=true&reaward=true")[0],
        200
    );
}

#[test]
#[should_panic(expected = "a cancellation waits for the quota")]
fn a_load_is_cancelled_under_a_quota_of_no_postings() {
    let _turn = Turn::take();
    let market = Market::open();
    let _running = market.shipper.start();
    assert_eq!(market.add(1, "first_round=8&last_round=9").0, 200);
    market.admin("limit lane shipper-0 --postings 0").succeeds();
    market.clear(0..3);
    assert_eq!(market.cancel(1), 202);
    let is_withdrawn =
        || market.shipper.ask("GET /v1/rounds/4/postings", "").1[0]["status"] == "saved";
    market.shipper.until("/v1/loads", |it| {
        it["hindrance"].to_string().contains("quota") || is_withdrawn()
    });
    assert!(is_withdrawn(), "a cancellation waits for the quota");
}
