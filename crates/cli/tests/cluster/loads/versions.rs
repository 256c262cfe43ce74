//! Two folders have one load, and only one of them has accepted the rule's next version.

use super::{Market, OFFER, await_saved, await_states};
use crate::{Expect, Running, Turn, agent::Agent, bulkhead};
use serde_json::json;

/// Beside a [`Market`], whose shipper and carrier stay under the old version.
struct Successor {
    shipper: Agent,
    carrier: Agent,
    _carrier_running: Running,
}

impl Successor {
    /// Also gives its shipper's process.
    fn of(market: &Market) -> (Self, Running) {
        let shipper = Agent::at(market.back_up("second"));
        let carrier = Agent::at(market.cluster.join("bidders/carrier-1"));
        let [running, _carrier_running] = [&shipper, &carrier].map(Agent::start);
        market.name_successor();
        accept(&shipper);
        accept(&carrier);
        (
            Self {
                shipper,
                carrier,
                _carrier_running,
            },
            running,
        )
    }

    /// The round is open.
    fn award_first(&self, market: &Market, round: u64) {
        self.carrier
            .until(&format!("/v1/rounds/{round}/auctions"), |it| {
                it[0].is_object()
            });
        let request = format!("PUT /v1/rounds/{round}/bids/offers/0/0");
        assert_eq!(self.carrier.ask(&request, OFFER).0, 200);
        close_new(market);
    }
}

fn accept(agent: &Agent) {
    agent.until("/v1/successor", |_| true);
    let acceptance = r#"{"deployment": "lane-2"}"#;
    assert_eq!(agent.ask("POST /v1/successor/accept", acceptance).0, 200);
}

fn close_new(market: &Market) {
    market.admin("close lane-2").succeeds();
}

fn add(agent: &Agent, references: &[u64], span: &str) {
    let rows = Vec::from_iter(references.iter().map(|it| format!("{it},{it},900,48\n")));
    let file = "reference,miles,terms.reserve,terms.max_transit\n".to_owned() + &rows.concat();
    let (_, answer) = agent.upload(&format!("POST /v1/loads?{span}"), &file);
    assert_eq!(answer["new"], references.len(), "{answer}");
}

fn await_hindrance(agent: &Agent, words: &str) {
    agent.until("/v1/loads", |it| {
        it["hindrance"].to_string().contains(words)
    });
}

#[test]
fn a_load_that_is_due_under_two_versions_at_once_is_listed_under_one() {
    let _turn = Turn::take();
    let market = Market::open();
    let (new, running) = Successor::of(&market);
    let running = [running, market.shipper.start()];
    let folders = [&market.shipper, &new.shipper];
    for folder in folders {
        add(folder, &[1, 2, 3], "first_round=2&last_round=9");
    }
    drop(running);
    market.clear(0..1);
    close_new(&market);

    let _running = std::thread::scope(|scope| {
        folders
            .map(|it| scope.spawn(|| it.start()))
            .map(|it| it.join().unwrap())
    });
    await_saved(&new.shipper, 2, 3);
    // Not even an order that answers every doubt outranks a transfer.
    let insisting = "PUT /v1/rounds/2/postings/1?repost=true&reaward=true&revive=true";
    assert_eq!(
        market
            .shipper
            .ask(insisting, r#"{"parameters": {"miles": 5}}"#)
            .0,
        422
    );
    market.clear(1..2);
    close_new(&market);
    let listed = market
        .shipper
        .until("/v1/rounds/2/postings", |it| it[2]["outcome"].is_object());
    assert_eq!(
        [0, 1, 2].map(|it| &listed[it]["outcome"]["fate"]),
        ["withdrawn"; 3]
    );

    // The folder that has stayed behind follows them, and can still cancel one.
    market.await_states(&["open"; 3]);
    assert_eq!(market.cancel(2), 202);
    await_saved(&new.shipper, 3, 1);
    new.award_first(&market, 2);
    for folder in folders {
        await_states(folder, &["awarded", "cancelled", "waiting"]);
    }
    await_hindrance(&market.shipper, "load 3 is posted only by the folder");
}

#[test]
fn a_load_waits_for_its_auction_under_the_old_version() {
    let _turn = Turn::take();
    let market = Market::open();
    let (new, running) = Successor::of(&market);
    let _running = [running, market.shipper.start()];
    for folder in [&market.shipper, &new.shipper] {
        add(folder, &[1, 2, 3], "first_round=2&last_round=9");
    }
    assert_eq!(market.cancel(3), 202);
    market.await_withdrawals(1, 1);
    market.list(1, &[]);
    market.list(2, &[1, 2]);

    assert_eq!(new.shipper.ask("DELETE /v1/loads/1", "").0, 202);
    close_new(&market);
    await_hindrance(&new.shipper, "round 2 of lane too");
    market.bid(2, 1);
    market.clear(2..3);
    await_saved(&new.shipper, 2, 2);
    close_new(&market);
    await_states(&new.shipper, &["awarded", "open", "cancelled"]);
    let load = new.shipper.ask("GET /v1/loads/1", "").1;
    assert_eq!(
        json!([load["deployment"], load["run"]]),
        json!(["lane", {"round": 2, "auction": 0}])
    );
}

#[test]
fn a_folder_that_accepts_late_does_not_call_an_awarded_load_cancelled() {
    let _turn = Turn::take();
    let market = Market::open();
    let (new, _running) = Successor::of(&market);
    let running = market.shipper.start();
    for folder in [&market.shipper, &new.shipper] {
        add(folder, &[1], "first_round=2&last_round=9");
    }
    drop(running);
    close_new(&market);
    await_saved(&new.shipper, 2, 1);
    close_new(&market);
    new.award_first(&market, 2);

    let _running = market.shipper.start();
    accept(&market.shipper);
    market.clear(0..1);
    let load = market.shipper.until("/v1/loads/1", |it| {
        it["state"] != "waiting" && it["state"] != "open"
    });
    assert_eq!(load["state"], "awarded");
}

#[test]
fn a_load_that_may_have_expired_with_the_old_version_is_held() {
    let _turn = Turn::take();
    let market = Market::open();
    let (new, running) = Successor::of(&market);
    let _running = market.shipper.start();
    for folder in [&market.shipper, &new.shipper] {
        add(folder, &[1], "first_round=3&last_round=9");
    }
    drop(running);
    market.retire();
    market.clear(0..3);
    market.await_states(&["expired"]);

    close_new(&market);
    close_new(&market);
    let _running = new.shipper.start();
    add(&new.shipper, &[2], "last_round=9");
    let posted = new
        .shipper
        .until("/v1/rounds/3/postings", |it| it[0].is_object());
    assert_eq!(posted[0]["reference"], 2);
    await_states(&new.shipper, &["held", "waiting"]);
    assert_eq!(new.shipper.ask("POST /v1/loads/resume", "[1]").0, 200);
    await_saved(&new.shipper, 3, 2);
}

#[test]
fn the_old_versions_quota_only_delays_a_load() {
    let _turn = Turn::take();
    let market = Market::open();
    let (new, _running) = Successor::of(&market);
    market.admin("limit lane shipper-0 --postings 2").succeeds();
    market.clear(0..2);
    add(&new.shipper, &[1, 2, 3], "last_round=9");
    await_hindrance(&new.shipper, "load 3 must first be withdrawn from lane");
    await_saved(&new.shipper, 1, 2);
    market.clear(2..3);
    await_saved(&new.shipper, 1, 3);
}

#[test]
fn no_transfer_replaces_a_saved_cancellation() {
    let _turn = Turn::take();
    let market = Market::open();
    let (new, running) = Successor::of(&market);
    let _running = [running, market.shipper.start()];
    for folder in [&market.shipper, &new.shipper] {
        add(folder, &[1], "first_round=2&last_round=9");
    }
    assert_eq!(market.cancel(1), 202);
    market.await_withdrawals(1, 1);
    close_new(&market);
    assert!(!is_posted_or_else_hindered(&new.shipper, 2, "cancellation"));
    market.clear(0..1);
    await_saved(&new.shipper, 2, 1);
    close_new(&market);
    await_states(&new.shipper, &["cancelled"]);
}

fn is_posted_or_else_hindered(agent: &Agent, round: u64, words: &str) -> bool {
    let postings = format!("GET /v1/rounds/{round}/postings");
    let is_posted = || agent.ask(&postings, "").1[0].is_object();
    agent.until("/v1/loads", |it| {
        is_posted() || it["hindrance"].to_string().contains(words)
    });
    is_posted()
}

fn with_an_old_quota_of(postings: u32) -> (Market, Successor, Running) {
    let market = Market::open();
    let (new, running) = Successor::of(&market);
    market
        .admin(&format!("limit lane shipper-0 --postings {postings}"))
        .succeeds();
    for _ in 0..3 {
        market.admin("close lane").succeeds();
    }
    (market, new, running)
}

#[test]
#[should_panic(expected = "the load waits for the old version's quota")]
fn a_load_runs_although_the_old_version_takes_no_postings() {
    let _turn = Turn::take();
    let (_market, new, _running) = with_an_old_quota_of(0);
    add(&new.shipper, &[1], "last_round=9");
    let is_posted = is_posted_or_else_hindered(&new.shipper, 1, "must first be withdrawn");
    assert!(is_posted, "the load waits for the old version's quota");
}

#[test]
#[should_panic(expected = "the retirement has held loads")]
fn the_old_versions_retirement_holds_no_load() {
    let _turn = Turn::take();
    let (market, new, _running) = with_an_old_quota_of(1);
    add(&new.shipper, &[1, 2, 3, 4], "first_round=2&last_round=99");
    market.retire();
    for _ in 0..3 {
        market.admin("close lane").succeeds();
    }
    close_new(&market);
    let are_posted = || new.shipper.ask("GET /v1/rounds/2/postings", "").1[3].is_object();
    new.shipper.until("/v1/loads", |it| {
        it["counts"]["held"].is_number() || are_posted()
    });
    assert!(are_posted(), "the retirement has held loads");
}

#[test]
fn a_load_of_a_shipper_with_an_account_runs_under_a_successor() {
    let _turn = Turn::take();
    let market = Market::open();
    let run = |words: &str| bulkhead(words, &[]).current_dir(&market.cluster).succeeds();
    let new = "--cluster cluster.toml --deployment lane";
    let desk = run(&format!("bidder desk init {new}"));
    run(&format!("admin registrar lane {} shipper=1", desk.trim()));
    run(&format!(
        "account office apply {new} --role shipper --company Acme"
    ));
    run("registrar desk accept office/application.txt");
    let office = Agent::at(market.cluster.join("office"));
    let _running = office.start();
    market.name_successor();
    accept(&office);
    add(&office, &[1], "last_round=9");
    await_saved(&office, 1, 1);
}
