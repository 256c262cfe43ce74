//! A load's life through the agent: across rounds, kills, a restored folder and a long absence.

mod changes;
mod contests;
mod references;

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close, follow},
    bulkhead,
    confirming::{load, offer},
    documents::blocks,
    example,
};
use serde_json::{Value as Json, json};
use std::{
    fs,
    ops::Range,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::{Duration, UNIX_EPOCH},
};
use tempfile::TempDir;

const OFFER: &str = r#"{"linehaul": 500, "fuel": 0, "transit": 4}"#;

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
        assert_eq!(self.carrier.ask(&request, OFFER).0, 200);
    }

    fn await_states(&self, states: &[&str]) {
        await_states(&self.shipper, states);
    }

    fn await_withdrawals(&self, round: u64, count: usize) {
        self.shipper
            .until(&format!("/v1/rounds/{round}/postings"), |all| {
                let all = all.as_array().unwrap().iter();
                all.filter(|it| it["withdrawn"] == true && it["status"] == "saved")
                    .count()
                    == count
            });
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

    /// It begins with the first round that is not open. It has the same hash, so nobody need accept it.
    fn begin_successor(&self) {
        self.admin("succeed lane --name lane-2 --begin")
            .arg(example("lane"))
            .succeeds();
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
    market.await_withdrawals(3, 1);
    market.list(3, &[1]);
    market.await_states(&["open", "expired", "cancelled", "cancelled", "awarded"]);
    market.bid(3, 1);
    market.list(4, &[]);
    market.await_states(&["awarded", "expired", "cancelled", "cancelled", "awarded"]);

    assert_eq!(market.add(1, spans[0]).1["new"], 0);
    assert_eq!(market.story(1, "load."), "awarded");
    assert_eq!(market.story(2, "load."), "expired");
    assert_eq!(market.story(4, "load."), "cancelled");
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
    let backup = market.back_up("backup");
    let restore = || market.restore(&backup);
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

    // The ledger forgets under which reference the auction was posted.
    market.clear(3..12);
    let _running = restore();
    market.await_states(&["awarded", "waiting"]);
    market.list(13, &[2]);
}

#[test]
fn a_cancellation_outlasts_a_restored_folder() {
    let _turn = Turn::take();
    let market = Market::open();
    let shipper = &market.shipper;
    let running = shipper.start();
    for reference in [1, 2] {
        assert_eq!(market.add(reference, "first_round=2&last_round=99").0, 200);
    }
    drop(running);
    let backup = market.back_up("backup");
    let running = shipper.start();
    assert_eq!(market.cancel(1), 202);
    market.await_withdrawals(1, 1);
    market.await_states(&["waiting", "waiting"]);
    market.list(1, &[]);
    market.await_states(&["cancelled", "waiting"]);
    drop(running);

    let running = market.restore(&backup);
    market.await_states(&["cancelled", "waiting"]);
    market.list(2, &[2]);
    drop(running);

    // The ledger forgets the listing that has the withdrawal.
    market.clear(2..12);
    let _running = market.restore(&backup);
    market.await_states(&["cancelled", "waiting"]);
    assert_eq!(shipper.ask("POST /v1/loads/resume", "[2, 9]").0, 404);
    let resumed = shipper.ask("POST /v1/loads/resume", r#"["1"]"#).1;
    assert_eq!(resumed[0]["state"], "cancelled");
    market.list(13, &[2]);
    market.await_states(&["cancelled", "open"]);
    assert_eq!(market.story(2, "load."), "");
}

#[test]
fn a_listing_that_cannot_be_made_again_holds_the_loads() {
    let _turn = Turn::take();
    let market = Market::open();
    let shipper = &market.shipper;
    let lookalike = market.folder.path().join("auctions.csv");
    fs::write(&lookalike, "shipper,miles\nshipper-0,1\n").unwrap();
    market
        .admin("list lane --round 1")
        .arg(&lookalike)
        .succeeds();
    let running = shipper.start();
    assert_eq!(market.add(1, "last_round=99").0, 200);
    for reference in [2, 3] {
        assert_eq!(market.add(reference, "first_round=2&last_round=99").0, 200);
    }
    await_saved(shipper, 1, 1);
    drop(running);
    market.clear(0..1);
    market
        .carrier
        .until("/v1/rounds/1/auctions", |it| it[1].is_object());
    assert_eq!(
        market
            .carrier
            .ask("PUT /v1/rounds/1/bids/offers/1/0", OFFER)
            .0,
        200
    );
    market.clear(1..12);

    let _running = shipper.start();
    market.await_states(&["unknown", "held", "held"]);
    let postings = shipper.until("/v1/rounds/1/postings", |_| true);
    assert_eq!(postings[0]["outcome"]["fate"], "unknown");
    assert_eq!(market.add(4, "last_round=99").0, 200);
    market.list(13, &[4]);
    let resumed = shipper.ask("POST /v1/loads/resume", "[1, 2]").1;
    assert_eq!(
        [0, 1].map(|it| &resumed[it]["state"]),
        ["unknown", "waiting"]
    );
    assert_eq!(market.cancel(3), 202);
    market.await_withdrawals(14, 1);
    market.list(14, &[2]);
    market.await_states(&["unknown", "open", "cancelled", "waiting"]);
    assert_eq!(market.story(2, "load."), "held");
}

#[test]
fn two_devices_bring_a_load_to_one_end() {
    let _turn = Turn::take();
    let market = Market::open();
    let [second, third] = ["second", "third"].map(|name| Agent::at(market.back_up(name)));
    let _running = [market.shipper.start(), second.start()];
    let request = "POST /v1/loads?first_round=2&last_round=99";
    let header = "reference,miles,terms.reserve,terms.max_transit";
    let file = format!("{header}\n1,1,900,48\n2,2,900,48\n3,3,900,48\n4,4,900,48\n");
    for device in [&market.shipper, &second] {
        assert_eq!(device.upload(request, &file).1["new"], 4);
    }
    assert_eq!(second.ask("DELETE /v1/loads/1", "").0, 202);
    market.await_withdrawals(1, 1);
    market.list(1, &[]);
    market.list(2, &[2, 3, 4]);
    market.bid(2, 2);
    assert_eq!(market.cancel(3), 202);
    market.await_withdrawals(3, 1);
    market.list(3, &[]);
    market.list(4, &[4]);
    for device in [&market.shipper, &second] {
        await_states(device, &["cancelled", "awarded", "cancelled", "open"]);
    }
    let _running = third.start();
    let (status, problem) = third.upload(request, &file);
    assert_eq!(
        (status, problem["rows"].as_array().unwrap().len()),
        (422, 4)
    );
}

#[test]
fn one_mark_ends_all_loads_whose_time_is_past() {
    let _turn = Turn::take();
    let market = Market::open();
    let running = market.shipper.start();
    assert_eq!(
        market
            .add(1, "first_round=2&expires=2099-01-01T00:00:00Z")
            .0,
        200
    );
    let file = "reference,miles\n2,2\n3,3\n4,4\n";
    // The agent takes no time that is past, so a slow machine needs a later one.
    let mut lifetimes = (1..9).map(|it| Duration::from_secs(1 << it));
    let lifetime = lifetimes.find(|it| {
        let expires = jiff::Timestamp::UNIX_EPOCH + UNIX_EPOCH.elapsed().unwrap() + *it;
        let request = format!("POST /v1/loads?first_round=2&expires={expires}");
        market.shipper.upload(&request, file).0 == 200
    });
    drop(running);
    thread::sleep(lifetime.unwrap());
    let _running = market.shipper.start();
    market.await_withdrawals(1, 1);
    market.await_states(&["waiting"; 4]);
    market.list(1, &[]);
    market.await_states(&["waiting", "expired", "expired", "expired"]);
    assert_eq!(market.story(4, "load."), "expired");
    market.list(2, &[1]);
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

    // A full quota leaves room to take a posting back, but not to withdraw what it does not have.
    market
        .shipper
        .until("/v1/rounds/6/postings", |it| it[2]["status"] == "saved");
    assert_eq!(market.shipper.ask("POST /v1/loads/cancel", "[1, 3]").0, 200);
    market.list(6, &[4, 5]);
    market.await_withdrawals(7, 1);
    market.await_states(&[
        "waiting",
        "waiting",
        "cancelled",
        "open",
        "open",
        "waiting",
        "waiting",
    ]);
    market.list(7, &[2, 6]);
    market
        .shipper
        .until("/v1/loads/1", |it| it["state"] == "cancelled");
}

#[test]
fn the_guide_and_the_commands_work() {
    let _turn = Turn::take();
    let market = Market::open();
    let shipper = |words: &str| {
        let mut command = bulkhead(&format!("shipper {{}} {words}"), &[&market.shipper.home]);
        command.current_dir(&market.folder);
        command
    };
    assert!(shipper("list").fails().contains("start `bulkhead agent"));
    let _running = market.shipper.start();
    let mut guide = blocks(include_str!("../../../../docs/loads.md"));
    let binaries = Path::new(env!("CARGO_BIN_EXE_bulkhead")).with_file_name("");
    let script = format!("PATH={binaries:?}:$PATH\n{}", guide.next().unwrap().2);
    follow(&script, market.folder.path());

    fs::write(
        market.folder.path().join("bad.csv"),
        "reference,miles\n7,7\n8,far\n",
    )
    .unwrap();
    let complaint = shipper("add bad.csv --last-round 9").fails();
    assert!(complaint.contains("bad.csv, line 3: "), "{complaint}");
    assert!(shipper("cancel 500 7").fails().contains("reference 7"));
    assert!(
        shipper("resume 500")
            .succeeds()
            .contains(r#""cancel_requested":false"#)
    );
    assert_eq!(shipper("list --state held").succeeds(), "");
    let file = shipper("list --csv").succeeds();
    assert!(
        file.ends_with("\n500,waiting,false,,,5,,2099-03-01T18:00:00Z,lane,320\n"),
        "{file}"
    );
    for (query, reference) in [("limit=1", 501), ("before=501", 500)] {
        let page = market.shipper.ask(&format!("GET /v1/loads?{query}"), "").1;
        assert_eq!(page["loads"][0]["reference"], reference);
        assert!(page["loads"][1].is_null() && page["counts"]["waiting"] == 2);
    }
    market.await_withdrawals(1, 1);
    market.list(1, &[]);
    market.await_states(&["waiting", "cancelled"]);
    assert!(shipper("events").succeeds().contains("load.cancelled"));
    assert_eq!(shipper("events --after 1").succeeds(), "");
}

pub fn await_saved(agent: &Agent, round: u64, count: usize) {
    agent.until(&format!("/v1/rounds/{round}/postings"), |all| {
        let statuses = all.as_array().unwrap().iter().map(|it| &it["status"]);
        statuses.eq(vec!["saved"; count])
    });
}

#[test]
fn loads_end_with_their_version_of_the_rule() {
    let _turn = Turn::take();
    let market = Market::open();
    let away = Agent::at(market.cluster.join("bidders/shipper-1"));
    let running = [market.shipper.start(), away.start()];
    let request = "POST /v1/loads?first_round=50&last_round=99";
    assert_eq!(away.upload(request, "reference,miles\n1,1\n").0, 200);
    for reference in [1, 2] {
        assert_eq!(market.add(reference, "last_round=9").0, 200);
    }
    let [_running, gone] = running;
    drop(gone);
    market.begin_successor();
    market.list(1, &[1, 2]);
    assert_eq!(market.add(3, "last_round=9").0, 409);
    market.bid(1, 1);
    market.clear(1..2);
    market.await_states(&["awarded", "expired"]);
    assert_eq!(market.story(2, "load."), "expired");

    market
        .shipper
        .until("/v1/status", |it| it["deployment"] == "lane-2");
    assert_eq!(market.add(3, "last_round=9").0, 200);
    market.list(3, &[3]);
    market.bid(3, 3);
    market.clear(3..4);
    market.await_states(&["awarded", "expired", "awarded"]);
    let _running = away.start();
    await_states(&away, &["expired"]);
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
    await_saved(shipper, 1, 4);
    close(2);
    post(cheapest, "rounds/1/bids/offers", offers(0..4, 500));
    post(backup, "rounds/1/bids/offers", offers(0..4, 600));
    post(shipper, "loads/cancel", json!([3]));
    await_saved(shipper, 2, 1);
    close(1);
    post(cheapest, "rounds/1/confirm", json!([0]));
    post(backup, "rounds/1/confirm", json!([0, 1]));
    close(1);
    await_states(shipper, &["awarded", "awarded", "waiting", "cancelled"]);
    await_saved(shipper, 3, 1);
    close(2);
    post(backup, "rounds/3/bids/offers", offers(0..1, 600));
    close(1);
    post(backup, "rounds/3/confirm", json!([0]));
    close(1);
    await_states(shipper, &["awarded", "awarded", "awarded", "cancelled"]);

    let awards = shipper.ask("GET /v1/awards", "").1;
    let brief = |it: &Json| json!([it["reference"], it["round"], it["outputs"]["winner"]]);
    assert_eq!(
        Json::from_iter(awards.as_array().unwrap().iter().map(brief)),
        json!([
            [2, 3, "carrier-1"],
            [1, 1, "carrier-1"],
            [0, 1, "carrier-0"]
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
