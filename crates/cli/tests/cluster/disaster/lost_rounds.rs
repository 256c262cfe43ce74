//! Going on although damage to the survivors' disks has cost a round's record.

use super::{ALL, Exchange, once, postings::with_a_shipper};
use crate::{
    Expect,
    agent::Agent,
    files_in,
    loads::{await_saved, await_states},
    processes::until,
};
use serde_json::{Value as Json, json};
use std::{fs, ops::Range, path::PathBuf};

impl Exchange {
    fn records(&self, operator: u8, round: u64) -> [PathBuf; 2] {
        let name = format!("operator-{operator}/worker-0/journal-record-d0-r{round}-s0");
        [0, 1].map(|shard| self.path(&format!("{name}-{shard}")))
    }

    fn pass(&self, rule: &str, rounds: Range<u64>) {
        for round in rounds {
            self.ok(&format!("admin close {rule} --round {round}"));
            for operator in 0..3 {
                let voucher =
                    format!("operator-{operator}/worker-0/journal-voucher-d0-r{round}-s0-0");
                until(|| self.path(&voucher).exists());
            }
        }
    }

    /// It goes from every disk and every cold store.
    fn lose_record(&mut self, round: u64) {
        self.nodes.clear();
        for operator in ALL {
            for record in self.records(operator, round) {
                fs::remove_dir_all(record).ok();
            }
            for file in files_in(&self.path(&format!("operator-{operator}/cold"))) {
                if file.to_string_lossy().contains(&format!("/r{round:012}-")) {
                    fs::remove_file(file).unwrap();
                }
            }
        }
    }

    fn refound_without(&mut self, round: u64) {
        self.lose_record(round);
        self.finish_plan(3, once);
        self.spawn(ALL);
    }
}

fn told(events: &Json) -> Vec<String> {
    let line = |it: &Json| format!("{} {}", it["type"].as_str().unwrap(), it["data"]["round"]);
    events.as_array().unwrap().iter().map(line).collect()
}

#[test]
fn a_folder_that_was_off_tells_of_the_loss_of_later_wins_and_of_what_turns_up() {
    let mut exchange = Exchange::new();
    let agent = Agent::at(exchange.path("carrier-0"));
    exchange.pass("budget", 0..1);
    exchange.list(1);
    let running = agent.start();
    let terms = json!({
        "input": "offers", "value": {"price": 10}, "limits": {"order": {"max": 1}},
        "expires": "2100-01-01T00:00:00Z", "wins_max": 1,
    });
    let request = "PUT /v1/standing-bids/first?unmatched=true";
    assert_eq!(agent.ask(request, &terms.to_string()).0, 200);
    agent.until("/v1/rounds/1/bids", |it| it[0]["status"] == "saved");
    drop(running);
    exchange.pass("budget", 1..3);
    exchange.nodes.clear();
    let backups = exchange
        .records(0, 1)
        .map(|it| (exchange.path("").join(it.file_name().unwrap()), it));
    for (backup, record) in &backups {
        fs::rename(record, backup).unwrap();
    }
    exchange.refound_without(1);
    exchange.list(3);
    exchange.offer(0, 3, 30);
    exchange.close(3);

    let running = agent.start();
    let events = agent.until("/v1/events", |it| it[1].is_object());
    assert_eq!(told(&events), ["round.lost 1", "award.made 3"]);
    assert_eq!(agent.until("/v1/awards", |_| true)[0]["round"], 3);
    agent.until("/v1/rounds/1/results", |it| it[0]["lost"] == true);
    let stream = agent.events("/v1/results?from=0", "").take(3);
    assert_eq!(
        Vec::from_iter(stream.map(|it| it["lost"] == true)),
        [false, true, false]
    );
    // It has won there, and its cap must hold.
    agent.until("/v1/standing-bids", |it| it[0]["won"] == 2);
    drop(running);
    assert!(
        exchange
            .ok("bidder carrier-1 results")
            .contains(r#""outcome":"lost""#)
    );
    let refusal = exchange.run("bidder carrier-1 --round 1 results").fails();
    assert!(refusal.contains("may have had awards"), "{refusal}");

    exchange.nodes.clear();
    let running = agent.start();
    let lost = json!([{"deployment": "budget", "round": 1, "stage": 0}]);
    assert_eq!(agent.ask("GET /v1/status", "").1["lost_rounds"], lost);
    drop(running);

    for (backup, record) in &backups {
        fs::rename(backup, record).unwrap();
    }
    exchange.start(ALL);
    for record in ALL.flat_map(|it| exchange.records(it, 1)) {
        until(|| record.exists());
    }
    let _running = agent.start();
    agent.until("/v1/status", |it| it["lost_rounds"] == json!([]));
    assert_eq!(
        told(&agent.until("/v1/events", |_| true))[2..],
        ["award.made 1"]
    );
    agent.until("/v1/rounds/1/results", |it| it[0]["lost"] == false);
}

#[test]
fn workers_get_ready_and_fill_their_cold_stores_beyond_a_lost_record() {
    let mut exchange = Exchange::new();
    exchange.list(1);
    exchange.offer(0, 1, 10);
    exchange.pass("budget", 0..3);
    exchange.refound_without(1);
    until(|| exchange.run("status").output().unwrap().status.success());
    exchange.pass("budget", 3..8);
    until(|| !exchange.records(0, 2)[0].exists());
    exchange.nodes.clear();
    exchange.start(ALL);
    let refusal = exchange.run("bidder carrier-1 --round 1 results").fails();
    assert!(refusal.contains("may have had awards"), "{refusal}");
}

/// The load is posted in round 0, and runs in round 1.
fn assert_runs_no_more_without(round: u64, state: &str) {
    let (mut exchange, agent) = with_a_shipper();
    let add_with = |reference: u64, flags: &str| {
        let load = json!([{"reference": reference, "parameters": {"miles": 5}, "inputs": {"terms": {"reserve": 900000, "max_transit": 48}}}]);
        agent.ask(
            &format!("POST /v1/loads?last_round=19{flags}"),
            &load.to_string(),
        )
    };
    let add = |reference| add_with(reference, "");
    let running = agent.start();
    assert_eq!(add(1).0, 200);
    await_saved(&agent, 1, 1);
    drop(running);
    exchange.pass("lane", 0..7);
    exchange.refound_without(round);

    let running = agent.start();
    agent.until("/v1/loads/1", |it| it["unread_round"].as_u64() > Some(1));
    await_states(&agent, &[state]);
    drop(running);
    agent.lose_folder();
    let _running = agent.start();
    agent.until("/v1/status", |it| it["has_all_awards"] == true);
    let (status, problem) = add(1);
    assert!(
        problem.to_string().contains("may have been awarded"),
        "{status} {problem}"
    );
    assert_eq!(add(2).1["confirm"], json!(["unrecorded"]));
    assert_eq!(add_with(1, "&unrecorded=true").0, 422);
    assert_eq!(add_with(2, "&unrecorded=true").0, 200);
    await_saved(&agent, 8, 1);
}

#[test]
fn a_load_whose_results_are_lost_runs_no_more() {
    assert_runs_no_more_without(1, "unknown");
}

#[test]
fn an_empty_folder_knows_a_lost_posting_that_had_no_terms() {
    let (mut exchange, agent) = with_a_shipper();
    let post = |round: u64| {
        let _running = agent.start();
        agent.until("/v1/status", |it| it["has_all_awards"] == true);
        agent
            .ask(
                &format!("PUT /v1/rounds/{round}/postings/17"),
                r#"{"parameters": {"miles": 5}}"#,
            )
            .0
    };
    assert_eq!(post(1), 200);
    exchange.pass("lane", 0..7);
    exchange.refound_without(0);
    agent.lose_folder();
    let status = (0..5).map(|_| post(8)).find(|it| *it != 503).unwrap();
    assert_ne!(status, 200, "a reference that has run is taken for new");
}

#[test]
fn a_load_whose_posting_is_lost_runs_no_more() {
    assert_runs_no_more_without(0, "held");
}

#[test]
fn a_restored_folder_counts_a_lost_round_against_its_cap() {
    let mut exchange = Exchange::new();
    let agent = Agent::at(exchange.path("carrier-0"));
    exchange.list(1);
    let running = agent.start();
    let terms = json!({
        "input": "offers", "value": {"price": 10}, "limits": {"order": {"max": 1}},
        "expires": "2100-01-01T00:00:00Z", "wins_max": 1,
    });
    let request = "PUT /v1/standing-bids/first?unmatched=true";
    assert_eq!(agent.ask(request, &terms.to_string()).0, 200);
    drop(running);
    exchange.copy("carrier-0", "backup");
    exchange.pass("budget", 0..1);
    let running = agent.start();
    agent.until("/v1/rounds/1/bids", |it| it[0]["status"] == "saved");
    drop(running);
    exchange.pass("budget", 1..7);
    exchange.refound_without(1);
    exchange.copy("backup", "carrier-0");

    let _running = agent.start();
    let all = agent.until("/v1/standing-bids", |it| {
        it[0]["uncounted_round"].as_u64() > Some(1)
    });
    assert_eq!(all[0]["won"], 1, "a filled cap has room again");
}

#[test]
fn a_backup_with_only_some_bids_of_a_lost_round_keeps_the_cap() {
    let mut exchange = Exchange::new();
    let agent = Agent::at(exchange.path("carrier-0"));
    exchange.pass("budget", 0..1);
    exchange.list(1);
    let running = agent.start();
    let terms = json!({
        "input": "offers", "value": {"price": 10}, "limits": {"order": {"max": 99}},
        "expires": "2100-01-01T00:00:00Z", "wins_max": 3,
    });
    let request = "PUT /v1/standing-bids/first?unmatched=true";
    assert_eq!(agent.ask(request, &terms.to_string()).0, 200);
    agent.until("/v1/rounds/1/bids", |it| it[1]["status"] == "saved");
    drop(running);
    exchange.copy("carrier-0", "backup");
    fs::write(exchange.path("more.csv"), "auction,order\n2,3\n").unwrap();
    exchange.ok("admin list budget more.csv --round 1");
    let running = agent.start();
    agent.until("/v1/rounds/1/bids", |it| it[2]["status"] == "saved");
    drop(running);
    exchange.pass("budget", 1..7);
    exchange.refound_without(1);
    exchange.copy("backup", "carrier-0");

    let _running = agent.start();
    let all = agent.until("/v1/standing-bids", |it| {
        it[0]["uncounted_round"].as_u64() > Some(1)
    });
    assert_eq!(all[0]["won"], 3, "a filled cap has room again");
}

fn add_load(agent: &Agent, reference: u64, first_round: u64) -> (u16, Json) {
    let load = json!([{"reference": reference, "parameters": {"miles": 5}, "inputs": {"terms": {"reserve": 900000, "max_transit": 48}}}]);
    let request = format!("POST /v1/loads?first_round={first_round}&last_round=90");
    agent.ask(&request, &load.to_string())
}

#[test]
fn an_empty_folder_knows_a_load_that_was_cancelled_in_a_lost_round() {
    let (mut exchange, agent) = with_a_shipper();
    let running = agent.start();
    assert_eq!(add_load(&agent, 1, 5).0, 200);
    assert_eq!(agent.ask("DELETE /v1/loads/1", "").0, 202);
    await_saved(&agent, 1, 1);
    exchange.pass("lane", 0..1);
    await_states(&agent, &["cancelled"]);
    drop(running);
    exchange.pass("lane", 1..7);
    exchange.refound_without(0);
    agent.lose_folder();

    let _running = agent.start();
    agent.until("/v1/status", |it| it["has_all_awards"] == true);
    let mut statuses = (0..5).map(|_| add_load(&agent, 1, 5).0);
    let status = statuses.find(|it| *it != 503).unwrap();
    assert_ne!(status, 200, "a cancelled reference is taken for new");
}

#[test]
fn a_load_outlives_a_lost_round_before_its_first() {
    let (mut exchange, agent) = with_a_shipper();
    let running = agent.start();
    assert_eq!(add_load(&agent, 1, 50).0, 200);
    // A party without postings needs no listing.
    assert_eq!(add_load(&agent, 2, 1).0, 200);
    await_saved(&agent, 1, 1);
    drop(running);
    exchange.pass("lane", 0..8);
    exchange.refound_without(1);

    let _running = agent.start();
    let load = agent.until("/v1/loads/1", |it| it["unread_round"].as_u64() > Some(1));
    assert_ne!(
        load["state"], "unknown",
        "a load that has not run has ended"
    );
}

#[test]
fn a_load_that_another_folder_ran_early_in_a_lost_round_runs_no_more() {
    let (mut exchange, agent) = with_a_shipper();
    let running = agent.start();
    assert_eq!(add_load(&agent, 1, 50).0, 200);
    drop(running);
    exchange.copy("shipper", "backup");
    agent.lose_folder();
    let running = agent.start();
    assert_eq!(add_load(&agent, 1, 1).0, 200);
    await_saved(&agent, 1, 1);
    drop(running);
    exchange.pass("lane", 0..8);
    exchange.refound_without(1);
    exchange.copy("backup", "shipper");

    let _running = agent.start();
    let load = agent.until("/v1/loads/1", |it| it["unread_round"].as_u64() > Some(1));
    assert_eq!(load["state"], "unknown");
}

#[test]
fn a_load_is_held_if_a_round_before_its_first_is_lost_with_its_postings() {
    let (mut exchange, agent) = with_a_shipper();
    let running = agent.start();
    for reference in [1, 2] {
        assert_eq!(add_load(&agent, reference, 9).0, 200);
    }
    drop(running);
    exchange.pass("lane", 0..8);
    exchange.lose_record(0);
    exchange.refound_without(1);

    let _running = agent.start();
    let load = agent.until("/v1/loads/1", |it| {
        it["unread_round"] == 8 || it["state"] == "unknown"
    });
    assert_eq!(load["state"], "held", "a load has ended before it was due");
    let (_, problem) = agent.ask("POST /v1/loads/resume", "[1]");
    assert_eq!(problem["confirm"], json!(["unrecorded"]));
    exchange.ok("shipper shipper resume 1 --unrecorded");
    // Nobody has vouched for the other, so it is not called free.
    assert_eq!(agent.ask("DELETE /v1/loads/2", "").0, 202);
    await_saved(&agent, 9, 2);
    exchange.pass("lane", 8..9);
    await_states(&agent, &["open", "unknown"]);
}
