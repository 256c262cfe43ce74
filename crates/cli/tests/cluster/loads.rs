//! A load's life through real agents: across rounds, kills, restored folders and other devices. The agent's own tests
//! have more cases, in the simulator.

mod changes;
mod commands;
mod contests;

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead,
    confirming::{load, offer},
    example,
};
use serde_json::{Value as Json, json};
use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
};
use tempfile::TempDir;

const OFFER: &str = r#"{"linehaul": 500, "fuel": 0, "transit": 4}"#;
const HEADER: &str = "reference,miles,terms.reserve,terms.max_transit\n";

struct Market {
    shipper: Agent,
    carrier: Agent,
    cluster: PathBuf,
    _running: [Running; 2],
    folder: TempDir,
}

fn copy(from: &Path, to: &Path) {
    Command::new("cp").arg("-a").args([from, to]).succeeds();
}

/// By rising reference.
pub fn await_states(agent: &Agent, states: &[&str]) {
    agent.until("/v1/loads", |all| {
        let loads = all["loads"].as_array().unwrap().iter().rev();
        loads.map(|it| &it["state"]).eq(states)
    });
}

/// Waits until so many loads are saved that may run in this round.
pub fn await_saved(agent: &Agent, round: u64, count: usize) {
    agent.until("/v1/loads", |all| {
        let loads = all["loads"].as_array().unwrap().iter();
        let live = loads.filter(|it| it["ended_in"].is_null() && it["pending"] == false);
        live.filter(|it| it["span"]["first_round"].as_u64() <= Some(round))
            .count()
            == count
    });
}

/// A load's miles are its reference.
fn file_of(references: &[u64]) -> String {
    let rows = references.iter().map(|it| format!("{it},{it},900,48\n"));
    HEADER.to_owned() + &String::from_iter(rows)
}

impl Market {
    fn open() -> Self {
        Self::under(&example("lane"))
    }

    /// The rule must be called `lane`.
    fn under(rule: &Path) -> Self {
        let folder = TempDir::new().unwrap();
        let cluster = folder.path().join("cluster");
        let operators = Running::up(bulkhead("up {} {}", &[&cluster, &rule]));
        let [shipper, carrier] =
            ["shipper-0", "carrier-0"].map(|it| Agent::at(cluster.join("bidders").join(it)));
        Self {
            _running: [carrier.start(), operators],
            shipper,
            carrier,
            cluster,
            folder,
        }
    }

    fn add(&self, reference: u64, span: &str) -> (u16, Json) {
        self.shipper
            .upload(&format!("POST /v1/loads?{span}"), &file_of(&[reference]))
    }

    /// Closes the round before, and sees that this one lists just these loads, by their miles.
    fn list(&self, round: u64, references: &[u64]) {
        close(&self.cluster, "lane");
        self.carrier
            .until("/v1/status", |it| it["window"]["round"] == round);
        let auctions = self
            .carrier
            .until(&format!("/v1/rounds/{round}/auctions"), |_| true);
        let miles = auctions
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["parameters"]["miles"].as_u64().unwrap());
        let mut miles = Vec::from_iter(miles);
        miles.sort_unstable();
        assert_eq!(miles, references, "in round {round}");
    }

    fn bid(&self, round: u64, miles: u64) {
        let find = |all: &Json| {
            let mut all = all.as_array().unwrap().iter();
            all.find(|it| it["parameters"]["miles"] == miles)?["auction"].as_u64()
        };
        let all = self
            .carrier
            .until(&format!("/v1/rounds/{round}/auctions"), |it| {
                find(it).is_some()
            });
        let request = format!(
            "PUT /v1/rounds/{round}/bids/offers/{}/0",
            find(&all).unwrap()
        );
        assert_eq!(self.carrier.ask(&request, OFFER).0, 200);
    }

    fn await_states(&self, states: &[&str]) {
        await_states(&self.shipper, states);
    }

    fn clear(&self, rounds: Range<u64>) {
        for round in rounds {
            close(&self.cluster, "lane");
            self.carrier
                .until("/v1/status", |it| it["latest_results"]["round"] == round);
        }
    }

    /// Copies the shipper's folder, whose agent must not be running.
    fn back_up(&self, name: &str) -> PathBuf {
        let backup = self.folder.path().join(name);
        copy(&self.shipper.home, &backup);
        backup
    }

    fn restore(&self, backup: &Path) -> Running {
        fs::remove_dir_all(&self.shipper.home).unwrap();
        copy(backup, &self.shipper.home);
        self.shipper.start()
    }

    fn admin(&self, words: &str) -> Command {
        let file = self.cluster.join("cluster.toml");
        bulkhead(&format!("admin --cluster {{}} {words}"), &[&file])
    }

    fn cancel(&self, reference: u64) -> u16 {
        self.shipper
            .ask(&format!("DELETE /v1/loads/{reference}"), "")
            .0
    }

    /// The types of a load's events that begin so, without that beginning.
    fn story(&self, reference: u64, prefix: &str) -> String {
        let (_, events) = self.shipper.ask("GET /v1/events", "");
        let events = events.as_array().unwrap().iter();
        let own = events.filter(|it| it["data"]["reference"] == *reference.to_string());
        let types = own.filter_map(|it| match it["type"].as_str()? {
            refusal @ "posting.refused" if prefix == "load." => Some(refusal),
            other => other.strip_prefix(prefix),
        });
        Vec::from_iter(types).join(" ")
    }
}

#[test]
fn a_load_runs_until_it_is_awarded_expires_or_is_cancelled() {
    let _turn = Turn::take();
    let market = Market::open();
    let shipper = &market.shipper;
    let running = shipper.start();
    for span in [
        "last_round=0",
        "expires=2020-01-01T00:00:00Z",
        "expires=soon",
        "first_round=3&last_round=2",
    ] {
        assert_eq!(market.add(1, span).0, 422, "{span}");
    }
    let spans = [
        "expires=2099-01-01T00:00:00Z",
        "last_round=2",
        "first_round=2&last_round=9",
        "last_round=9",
        "last_round=9",
    ];
    for (reference, span) in (1..).zip(spans) {
        assert_eq!(market.add(reference, span).1["new"], 1);
    }
    assert_eq!([4, 9].map(|it| market.cancel(it)), [202, 404]);
    drop(running);
    market.list(1, &[1, 2, 5]);
    let running = shipper.start();
    market.await_states(&["open", "open", "waiting", "cancelled", "open"]);

    assert_eq!(market.cancel(5), 202);
    drop(running);
    market.bid(1, 5);
    market.list(2, &[1, 2, 3]);
    let running = shipper.start();
    market.await_states(&["open", "open", "open", "cancelled", "awarded"]);
    assert_eq!([3, 4, 5].map(|it| market.cancel(it)), [202, 200, 409]);
    drop(running);

    market.list(3, &[1]);
    market.bid(3, 1);
    market.list(4, &[]);
    let _running = shipper.start();
    market.await_states(&["awarded", "expired", "cancelled", "cancelled", "awarded"]);
    assert_eq!(market.add(1, spans[0]).1["new"], 0);
    assert_eq!(market.story(1, "load."), "awarded");
    assert_eq!(market.story(2, "load."), "expired");
    assert_eq!(market.story(4, "load."), "cancelled");
    assert_eq!(market.story(5, "award."), "made");
    assert!(!shipper.text("/v1/events").contains("reserve"));
}

#[test]
fn no_folder_posts_a_load_that_was_awarded_or_cancelled_since_its_backup() {
    let _turn = Turn::take();
    let market = Market::open();
    let shipper = &market.shipper;
    let file = file_of(&[1, 2, 3]);
    let upload = || shipper.upload("POST /v1/loads?last_round=99", &file).1;
    let running = shipper.start();
    assert_eq!(upload()["new"], 3);
    drop(running);
    let backup = market.back_up("backup");

    let running = shipper.start();
    market.list(1, &[1, 2, 3]);
    market.bid(1, 1);
    assert_eq!(market.cancel(2), 202);
    drop(running);
    // The folder knows of no cancellation, and the auctions are open.
    let running = market.restore(&backup);
    assert_eq!(upload()["ended"], json!(["2"]));
    market.list(2, &[3]);
    drop(running);

    // The ledger forgets those ends.
    market.clear(2..12);
    let running = market.restore(&backup);
    assert_eq!(upload()["ended"], json!(["1", "2"]));
    drop(running);
    shipper.lose_folder();
    let _running = shipper.start();
    assert_eq!(upload()["ended"], json!(["1", "2"]));
    market.await_states(&["awarded", "cancelled", "open"]);
    market.list(13, &[3]);
    assert_eq!(market.story(1, "award."), "made");
}

#[test]
fn two_devices_bring_a_load_to_one_end() {
    let _turn = Turn::take();
    let market = Market::open();
    let [second, third] = ["second", "third"].map(|name| Agent::at(market.back_up(name)));
    let _running = [market.shipper.start(), second.start()];
    let request = "POST /v1/loads?first_round=2&last_round=99";
    let file = file_of(&[1, 2, 3, 4]);
    // The two devices may contest each other's versions.
    let is_done = |ask: &dyn Fn() -> u16| (0..9).map(|_| ask()).find(|it| *it != 412);
    for device in [&market.shipper, &second] {
        assert_eq!(is_done(&|| device.upload(request, &file).0), Some(200));
    }
    assert_eq!(
        is_done(&|| second.ask("DELETE /v1/loads/1", "").0),
        Some(202)
    );
    market.list(1, &[]);
    market.list(2, &[2, 3, 4]);
    market.bid(2, 2);
    assert_eq!(is_done(&|| market.cancel(3)), Some(202));
    market.list(3, &[4]);
    let _running = third.start();
    let events = [&market.shipper, &second, &third].map(|device| {
        await_states(device, &["cancelled", "awarded", "cancelled", "open"]);
        let events = device.until("/v1/events", |it| it[3].is_object());
        let events = events.as_array().unwrap().iter();
        Json::from_iter(events.map(|it| json!([it["id"], it["key"], it["type"]])))
    });
    assert!(events.iter().all(|it| *it == events[0]), "{events:?}");
}

#[test]
fn a_dropped_load_goes_to_its_backup_or_back_to_the_board() {
    const TEXT: &str = "=1+1,\"<b>Zürich\\";
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path();
    let _operators = Running::up(bulkhead(
        "up {} {}",
        &[&cluster, &example("freight_confirmed")],
    ));
    let agents = ["shipper-0", "carrier-0", "carrier-1"]
        .map(|it| Agent::at(cluster.join("bidders").join(it)));
    let _running = agents.each_ref().map(Agent::start);
    let [shipper, cheapest, backup] = &agents;
    let close = |windows| (0..windows).for_each(|_| close(cluster, "freight_confirmed"));
    let post = |agent: &Agent, path: &str, body: Json| {
        let (status, answer) = agent.ask(&format!("POST /v1/{path}"), &body.to_string());
        assert_eq!(status, 200, "{answer}");
    };
    let offers = |auctions: Range<u32>, dollars| {
        Json::from_iter(auctions.map(|it| json!({"auction": it, "value": offer(dollars)})))
    };
    let mut loads: Json = (0..4).map(load).collect();
    loads[3]["parameters"]["origin"] = TEXT.into();
    post(shipper, "loads?last_round=9", loads);
    close(2);
    post(cheapest, "rounds/1/bids/offers", offers(0..4, 500));
    post(backup, "rounds/1/bids/offers", offers(0..4, 600));
    post(shipper, "loads/cancel", json!([3]));
    close(1);
    post(cheapest, "rounds/1/confirm", json!([0]));
    post(backup, "rounds/1/confirm", json!([0, 1]));
    close(1);
    await_states(shipper, &["awarded", "awarded", "open", "cancelled"]);
    post(backup, "rounds/2/bids/offers", offers(0..1, 600));
    close(1);
    post(backup, "rounds/2/confirm", json!([0]));
    close(1);
    await_states(shipper, &["awarded", "awarded", "awarded", "cancelled"]);

    let awards = shipper.ask("GET /v1/awards", "").1;
    let brief = |it: &Json| json!([it["reference"], it["round"], it["outputs"]["winner"]]);
    assert_eq!(
        Json::from_iter(awards.as_array().unwrap().iter().map(brief)),
        json!([
            ["2", 2, "carrier-1"],
            ["1", 1, "carrier-1"],
            ["0", 1, "carrier-0"]
        ])
    );
    let events = shipper.ask("GET /v1/events", "").1;
    let cancelled = events
        .as_array()
        .unwrap()
        .iter()
        .find(|it| it["type"] == "load.cancelled");
    assert_eq!(cancelled.unwrap()["data"]["parameters"]["origin"], TEXT);
    assert!(
        shipper
            .text("/v1/loads.csv")
            .contains(r#","'=1+1,""<b>Zürich\","#)
    );
}

#[test]
fn an_award_has_its_reference_beside_an_equal_auction_of_the_administrators() {
    let _turn = Turn::take();
    let market = Market::open();
    let running = market.shipper.start();
    assert_eq!(market.add(7, "first_round=1").0, 200);
    drop(running);
    market.shipper.lose_folder();
    let file = market.folder.path().join("equal.csv");
    fs::write(&file, "miles,shipper\n7,shipper-0\n").unwrap();
    market.admin("list lane --round 1").arg(file).succeeds();
    market.list(1, &[7, 7]);
    for auction in 0..2 {
        let request = format!("PUT /v1/rounds/1/bids/offers/{auction}/0");
        assert_eq!(market.carrier.ask(&request, OFFER).0, 200);
    }
    market.clear(1..8);

    let _running = market.shipper.start();
    market.await_states(&["awarded"]);
    let awards = market.shipper.until("/v1/awards", |it| it[0].is_object());
    let own = awards
        .as_array()
        .unwrap()
        .iter()
        .find(|it| it["auction"] == 1);
    assert_eq!(own.unwrap()["reference"], "7");
    let named = awards
        .as_array()
        .unwrap()
        .iter()
        .filter(|it| !it["reference"].is_null());
    assert_eq!(named.count(), 1, "{awards}");
}
