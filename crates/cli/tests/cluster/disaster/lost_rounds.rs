//! Going on although damage to the survivors' disks has cost a round's record.

use super::{
    ALL, Exchange, once,
    postings::{with_a_shipper, with_a_shipper_under},
};
use crate::{
    Expect,
    agent::{Agent, next_delivery},
    example, files_in,
    loads::{await_saved, await_states},
    processes::until,
};
use serde_json::{Value as Json, json};
use std::{fs, net::TcpListener, ops::Range, path::PathBuf};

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
    let receiver = TcpListener::bind("127.0.0.1:0").unwrap();
    let webhook = json!({"url": format!("http://{}/", receiver.local_addr().unwrap())});
    assert_eq!(agent.ask("PUT /v1/webhook", &webhook.to_string()).0, 200);
    drop(running);

    for (backup, record) in &backups {
        fs::rename(backup, record).unwrap();
    }
    exchange.start(ALL);
    for record in ALL.flat_map(|it| exchange.records(it, 1)) {
        until(|| record.exists());
    }
    let running = agent.start();
    agent.until("/v1/status", |it| it["lost_rounds"] == json!([]));
    // Promise P210: a reader that only ever goes on from its last id misses no award.
    let last = &events[1]["id"];
    let repeats = agent.until(&format!("/v1/events?after={last}"), |_| true);
    assert_eq!(told(&repeats), ["award.made 1"], "a reader misses an award");
    let mut stream = agent.events(&format!("/v1/awards/stream?after={last}"), "");
    assert_eq!(stream.next().unwrap(), repeats[0]["data"]);
    agent.text(&format!("/v1/awards/{}/proof", repeats[0]["id"]));
    assert_eq!(
        agent
            .until("/v1/awards", |_| true)
            .as_array()
            .unwrap()
            .len(),
        2
    );

    let mut since = agent.until(&format!("/v1/events?after={}", events[0]["id"]), |_| true);
    assert_eq!(since.as_array_mut().unwrap().pop().unwrap(), repeats[0]);
    assert_eq!(told(&since), ["award.made 1", "award.made 3"]);
    assert_eq!(repeats[0]["key"], since[0]["key"]);
    assert_eq!(repeats[0]["data"]["repeats"], since[0]["id"]);
    assert_eq!(next_delivery(&receiver), since[0]);
    agent.until("/v1/rounds/1/results", |it| it[0]["lost"] == false);

    // Promises P79 and P221: a folder that has never missed the round gives the same ids.
    drop(running);
    agent.lose_folder();
    let _running = agent.start();
    agent.until("/v1/events", |it| *it == since);
    let after_the_repeat = format!("/v1/events?after={}", repeats[0]["id"]);
    assert_eq!(agent.until(&after_the_repeat, |_| true), json!([]));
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

fn add_load(agent: &Agent, reference: u64, options: &str) -> (u16, Json) {
    let terms = json!({"reserve": 900000, "max_transit": 48});
    let load =
        json!([{"reference": reference, "parameters": {"miles": 5}, "inputs": {"terms": terms}}]);
    agent.ask(&format!("POST /v1/loads?{options}"), &load.to_string())
}

/// Load 1 runs unsold in round 1, so the record of round 2 has its end. Load 2 waits for round 50. Load 3 is
/// cancelled at once, so that of round 1 has its end. The shipper's folder has read round 1's listing.
fn after_the_loss_of(round: u64) -> (Exchange, Agent) {
    let (mut exchange, agent) = with_a_shipper();
    let running = agent.start();
    assert_eq!(add_load(&agent, 1, "last_round=1").0, 200);
    for reference in [2, 3] {
        assert_eq!(
            add_load(&agent, reference, "first_round=50&last_round=90").0,
            200
        );
    }
    assert_eq!(agent.ask("DELETE /v1/loads/3", "").0, 202);
    await_saved(&agent, 50, 3);
    exchange.pass("lane", 0..1);
    await_states(&agent, &["open", "waiting", "cancelled"]);
    drop(running);
    exchange.pass("lane", 1..9);
    exchange.refound_without(round);
    (exchange, agent)
}

fn state_of(agent: &Agent, reference: u64) -> Json {
    agent.ask(&format!("GET /v1/loads/{reference}"), "").1["state"].clone()
}

#[test]
fn loads_outlive_the_record_of_their_rows() {
    let (_exchange, agent) = after_the_loss_of(0);
    agent.lose_folder();
    let _running = agent.start();
    await_states(&agent, &["expired", "waiting", "cancelled"]);
    assert_eq!(add_load(&agent, 4, "last_round=90").0, 200);
}

#[test]
fn an_empty_folder_does_not_take_a_reference_for_new_whose_cancellation_is_lost() {
    let (_exchange, agent) = after_the_loss_of(1);
    agent.lose_folder();
    let _running = agent.start();
    await_states(&agent, &["expired", "waiting"]);
    let (status, problem) = add_load(&agent, 3, "last_round=90");
    assert_eq!(status, 409, "{problem}");
    assert_eq!(add_load(&agent, 4, "last_round=90&again=0").0, 200);
}

#[test]
fn a_load_whose_end_is_lost_is_unknown_and_earlier_ends_are_still_found() {
    let (_exchange, agent) = after_the_loss_of(2);
    let running = agent.start();
    await_states(&agent, &["unknown", "waiting", "cancelled"]);
    add_load(&agent, 1, "last_round=90");
    assert_eq!(state_of(&agent, 1), "unknown");
    drop(running);

    // Only the lost record linked to the round of the cancellation.
    agent.lose_folder();
    let _running = agent.start();
    await_states(&agent, &["waiting", "cancelled"]);
    let (status, problem) = add_load(&agent, 1, "last_round=90");
    assert_eq!(status, 409, "{problem}");
}

fn with_a_carrier(exchange: &Exchange) {
    let key = exchange.ok("bidder carrier init --cluster cluster.toml --deployment lane");
    exchange.ok(&format!("admin admit lane carrier-0={}", key.trim()));
}

fn bid(exchange: &Exchange, round: u64, auction: u32, linehaul: u32) {
    let offer = json!({"linehaul": linehaul, "fuel": 0, "transit": 4});
    exchange.ok(&format!(
        "bidder carrier --round {round} bid offers {auction} {offer}"
    ));
}

/// No report can be made of such a round any more.
fn lose_books(exchange: &Exchange, round: u64) {
    for operator in ALL {
        let name = format!("operator-{operator}/worker-0/journal-intake-d0-r{round}-s0-0");
        fs::remove_dir_all(exchange.path(&name)).ok();
    }
}

#[test]
fn a_load_whose_resting_terms_are_lost_is_not_awarded_without_them_and_the_market_goes_on() {
    let lane = fs::read_to_string(example("lane")).unwrap();
    let without_limits = lane.replace(
        "terms.and_then(|terms| award(quotes, terms, lot))",
        "award(quotes, terms.or({ reserve: 4000000, max_transit: 99 }), lot)",
    );
    assert_ne!(lane, without_limits);
    let (mut exchange, agent) = with_a_shipper_under(&without_limits);
    with_a_carrier(&exchange);
    let running = agent.start();
    assert_eq!(add_load(&agent, 1, "last_round=90").0, 200);
    assert_eq!(add_load(&agent, 2, "first_round=50&last_round=90").0, 200);
    exchange.pass("lane", 0..1);
    assert_eq!(add_load(&agent, 3, "last_round=90").0, 200);
    exchange.pass("lane", 1..2);
    agent.until("/v1/loads/3", |it| it["run"]["round"] == 2);
    drop(running);
    // The first is above its load's reserve.
    bid(&exchange, 2, 0, 950_000);
    bid(&exchange, 2, 1, 500);
    exchange.lose_record(1);
    lose_books(&exchange, 1);
    let plan = exchange.refound(3, once);
    assert!(plan.contains("LOST: records of rounds 1\n"), "{plan}");

    exchange.pass("lane", 2..3);
    let results = exchange.ok("bidder carrier --round 2 results");
    assert_eq!(results.matches(r#""price":"#).count(), 1, "{results}");
    assert!(results.contains(r#""price":900000"#), "{results}");
    let _running = agent.start();
    await_states(&agent, &["expired", "expired", "awarded"]);
    let reason = &agent.ask("GET /v1/loads/1", "").1["reason"];
    assert!(reason.to_string().contains("lost its terms"), "{reason}");

    let again = format!(
        "last_round=90&again={}",
        agent.ask("GET /v1/loads/1", "").1["id"]
    );
    assert_eq!(add_load(&agent, 1, &again).0, 200);
    exchange.pass("lane", 3..5);
    bid(&exchange, 5, 0, 500);
    exchange.pass("lane", 5..6);
    await_states(&agent, &["awarded", "expired", "awarded"]);
}
