//! A load's life through the agent: across rounds, kills, a restored folder and a long absence.

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead, example,
};
use serde_json::Value as Json;
use std::{fs, path::PathBuf, process::Command};
use tempfile::TempDir;

struct Market {
    shipper: Agent,
    carrier: Agent,
    cluster: PathBuf,
    _running: [Running; 2],
    folder: TempDir,
}

impl Market {
    fn open() -> Self {
        let folder = TempDir::new().unwrap();
        let cluster = folder.path().join("cluster");
        let operators = Running::up(bulkhead("up {} {}", &[&cluster, &example("lane")]));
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

    /// A load's miles are its reference.
    fn add(&self, reference: u64, span: &str) -> (u16, Json) {
        let file = format!(
            "reference,miles,terms.reserve,terms.max_transit\n{reference},{reference},900,48\n"
        );
        self.shipper
            .upload(&format!("POST /v1/loads?{span}"), &file)
    }

    /// Closes the round before, once just these postings stand and any others are beyond the quota.
    fn list(&self, round: u64, references: &[u64]) {
        let is_ready = |all: &Json| {
            let all = all.as_array().unwrap().iter();
            let mut within_quota = all.filter(|it| !it["reason"].to_string().contains("quota"));
            let standing = within_quota.clone().filter(|it| it["withdrawn"] == false);
            within_quota.all(|it| it["status"] == "saved")
                && standing.map(|it| &it["reference"]).eq(references)
        };
        self.shipper
            .until(&format!("/v1/rounds/{round}/postings"), is_ready);
        close(&self.cluster, "lane");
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
        let offer = r#"{"linehaul": 500, "fuel": 0, "transit": 4}"#;
        assert_eq!(self.carrier.ask(&request, offer).0, 200);
    }

    fn await_states(&self, states: &[&str]) {
        self.shipper.until("/v1/loads", |all| {
            let loads = all["loads"].as_array().unwrap().iter();
            loads.map(|it| &it["state"]).eq(states)
        });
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
        let own = events.filter(|it| it["data"]["reference"] == reference);
        let types = own.filter_map(|it| it["type"].as_str()?.strip_prefix(prefix));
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
        "",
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
    drop(running);
    let running = shipper.start();
    assert_eq!(market.add(1, "last_round=9").0, 422);
    let by_hand = r#"{"parameters": {"miles": 9}}"#;
    assert_eq!(shipper.ask("PUT /v1/rounds/1/postings/3", by_hand).0, 422);
    assert_eq!(shipper.ask("PUT /v1/rounds/1/postings/9", by_hand).0, 200);
    assert_eq!(market.add(9, "last_round=9").0, 422);
    shipper.until("/v1/rounds/1/postings", |it| it[4].is_object());
    assert_eq!([4, 9].map(|it| market.cancel(it)), [202, 404]);
    market.list(1, &[1, 2, 5, 9]);

    market.await_states(&["open", "open", "waiting", "cancelled", "open"]);
    assert_eq!(market.cancel(5), 202);
    market.bid(1, 5);
    market.list(2, &[3]);
    drop(running);
    let _running = shipper.start();
    market.await_states(&["waiting", "expired", "open", "cancelled", "awarded"]);
    assert_eq!([3, 4, 5].map(|it| market.cancel(it)), [202, 200, 409]);
    market.list(3, &[1]);
    market.await_states(&["open", "expired", "cancelled", "cancelled", "awarded"]);
    market.bid(3, 1);
    market.list(4, &[]);
    market.await_states(&["awarded", "expired", "cancelled", "cancelled", "awarded"]);

    assert_eq!(market.add(1, spans[0]).1["new"], 0);
    assert_eq!(
        market.story(1, "load."),
        "waiting open waiting open awarded"
    );
    assert_eq!(market.story(2, "load."), "waiting open waiting expired");
    assert_eq!(market.story(4, "load."), "waiting cancelled");
    assert_eq!(market.story(5, "award."), "made");
    assert!(!shipper.text("/v1/events").contains("reserve"));
}

#[test]
fn a_restored_folder_does_not_post_a_load_that_was_awarded_since() {
    let _turn = Turn::take();
    let market = Market::open();
    let shipper = &market.shipper;
    let running = shipper.start();
    for reference in [1, 2] {
        assert_eq!(market.add(reference, "first_round=2&last_round=99").0, 200);
    }
    drop(running);
    let backup = market.folder.path().join("backup");
    let copy = |from, to| Command::new("cp").arg("-a").args([from, to]).succeeds();
    copy(&shipper.home, &backup);
    let restore = || {
        fs::remove_dir_all(&shipper.home).unwrap();
        copy(&backup, &shipper.home);
        shipper.start()
    };
    let running = shipper.start();
    market.list(1, &[]);
    market.list(2, &[1, 2]);
    market.bid(2, 1);
    drop(running);

    // The folder knows of no posting, and both auctions are open.
    let running = restore();
    market.await_states(&["open", "open"]);
    market.list(3, &[]);
    market.await_states(&["awarded", "waiting"]);
    drop(running);

    // The operators forget under which reference the auction was posted.
    for round in 3..12 {
        close(&market.cluster, "lane");
        market
            .carrier
            .until("/v1/status", |it| it["latest_results"]["round"] == round);
    }
    let _running = restore();
    market.await_states(&["unknown", "waiting"]);
    market.list(13, &[2]);
}

#[test]
fn loads_beyond_the_quota_take_turns() {
    let _turn = Turn::take();
    let market = Market::open();
    let words = "admin --cluster {} limit lane shipper-0 --postings 3";
    bulkhead(words, &[&market.cluster.join("cluster.toml")]).succeeds();
    let _running = market.shipper.start();
    for reference in 1..=7 {
        assert_eq!(market.add(reference, "first_round=3&last_round=99").0, 200);
    }
    market.list(1, &[]);
    market.list(2, &[]);
    market.shipper.until("/v1/loads", |it| {
        it["hindrance"].to_string().contains("quota of 3")
    });
    market.list(3, &[1, 2, 3]);
    market.list(4, &[4, 5, 6]);
    market.list(5, &[1, 2, 7]);
}
