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
    market.shipper.lose_folder();
    let running = market.shipper.start();
    market.accept_successor();
    assert_knows_their_ends(&market, 1);

    drop(running);
    market.shipper.lose_folder();
    let mut init = market.by_command("init --deployment lane-2 --cluster");
    init.arg(market.cluster.join("cluster.toml")).succeeds();
    assert_command_knows_their_ends(&market, 1);
    market.shipper.lose_folder();
    let _running = market.shipper.start();
    assert_knows_their_ends(&market, 1);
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
fn a_load_that_is_cancelled_under_one_version_does_not_run_under_another() {
    let _turn = Turn::take();
    let market = Market::open();
    let first = market.back_up("first");
    let running = market.shipper.start();
    market.accept_successor();
    for reference in [1, 2] {
        assert_eq!(market.add(reference, "first_round=2&last_round=9").0, 200);
    }
    drop(running);
    let second = market.back_up("second");

    let running = market.restore(&first);
    assert_eq!(market.add(1, "first_round=2&last_round=9").0, 200);
    assert_eq!(market.cancel(1), 202);
    market.await_withdrawals(1, 1);
    market.list(1, &[]);
    market.await_states(&["cancelled"]);
    drop(running);

    market.admin("close lane-2").succeeds();
    let _running = market.restore(&second);
    let has = |all: &Json, reference: u64| {
        let mut all = all.as_array().unwrap().iter();
        all.any(|it| it["reference"] == reference && it["withdrawn"] == false)
    };
    let posted = market
        .shipper
        .until("/v1/rounds/2/postings", |all| has(all, 2));
    assert!(!has(&posted, 1), "a cancelled load is posted");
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

/// Load 1 waits under a successor, while another folder posts 1 mile as its reference under the old version.
fn state_after_an_old_auction(market: &Market, load: &str, is_won: bool) -> Json {
    let other = Agent::at(market.back_up("other"));
    let _running = [market.shipper.start(), other.start()];
    let shipper = &market.shipper;
    shipper.until("/v1/successor", |_| true);
    let acceptance = r#"{"deployment": "lane-2"}"#;
    assert_eq!(shipper.ask("POST /v1/successor/accept", acceptance).0, 200);
    assert_eq!(
        shipper
            .upload("POST /v1/loads?first_round=2&last_round=9", load)
            .0,
        200
    );
    let posting =
        r#"{"parameters": {"miles": 1}, "inputs": {"terms": {"reserve": 600, "max_transit": 48}}}"#;
    assert_eq!(other.ask("PUT /v1/rounds/1/postings/1", posting).0, 200);
    market.clear(0..1);
    if is_won {
        market.bid(1, 1);
    }
    market.clear(1..2);
    market.admin("close lane-2").succeeds();
    let is_posted = || shipper.ask("GET /v1/rounds/2/postings", "").1[0].is_object();
    shipper.until("/v1/loads/1", |it| it["state"] != "waiting" || is_posted())["state"].clone()
}

#[test]
fn a_load_is_held_if_its_reference_has_run_with_other_terms_under_the_old_version() {
    let _turn = Turn::take();
    let market = Market::open();
    market.name_successor();
    let load = "reference,miles,terms.reserve,terms.max_transit\n1,1,900,48\n";
    assert_eq!(state_after_an_old_auction(&market, load, false), "held");
}

#[test]
fn a_load_takes_no_award_whose_parameters_cannot_be_compared_with_its_own() {
    let _turn = Turn::take();
    let market = Market::open();
    let source = fs::read_to_string(crate::example("lane")).unwrap();
    let rule = market.folder.path().join("lane.bh");
    fs::write(
        &rule,
        source.replace("miles: u16)", "miles: u16, weight: u16)"),
    )
    .unwrap();
    market
        .admin("deploy --any-network --name lane-2")
        .arg(rule)
        .succeeds();
    market.admin("succeed lane lane-2").succeeds();
    let load = "reference,miles,weight,terms.reserve,terms.max_transit\n1,900,40,900,48\n";
    assert_eq!(state_after_an_old_auction(&market, load, true), "unknown");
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
