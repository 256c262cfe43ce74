//! A disaster between a round's offers and their confirmation.

use super::{ALL, Exchange, once};
use crate::{
    Expect, Running,
    agent::Agent,
    confirming::{load, offer},
    example,
    loads::{await_saved, await_states},
    processes::until,
};
use serde_json::json;
use std::fs;

struct Parties {
    shipper: Agent,
    carrier: Agent,
    _running: [Running; 2],
}

impl Parties {
    /// The load has been added in the round before.
    fn make_offer(&self, exchange: &Exchange, round: u64) {
        await_saved(&self.shipper, round, 1);
        exchange.ok("admin close board");
        exchange.ok("admin close board");
        let auctions = format!("/v1/rounds/{round}/auctions");
        self.carrier.until(&auctions, |it| it[0].is_object());
        let request = format!("PUT /v1/rounds/{round}/bids/offers/0/0");
        assert_eq!(self.carrier.ask(&request, &offer(500).to_string()).0, 200);
        exchange.ok("admin close board");
        self.carrier
            .until(&format!("/v1/rounds/{round}/results"), |it| {
                it[0].is_object()
            });
    }

    fn confirm(&self, exchange: &Exchange, round: u64) {
        let request = format!("POST /v1/rounds/{round}/confirm");
        assert_eq!(self.carrier.ask(&request, "[0]").0, 200);
        exchange.ok("admin close board");
        self.carrier
            .until("/v1/awards", |it| it[0]["round"] == round);
    }

    fn add(&self, reference: u32) {
        let loads = json!([load(reference)]).to_string();
        let (status, problem) = self.shipper.ask("POST /v1/loads?last_round=19", &loads);
        assert_eq!(status, 200, "{problem}");
    }

    fn assert_told(&self, story: &[&str]) {
        let events = self
            .carrier
            .until("/v1/events", |it| it[story.len() - 1].is_object());
        let kinds = events.as_array().unwrap().iter().map(|it| &it["type"]);
        assert_eq!(Vec::from_iter(kinds), story);
    }
}

fn with_an_offer() -> (Exchange, Parties) {
    let mut exchange = Exchange::configured();
    exchange.start(ALL);
    let mut deploy = exchange.run("admin deploy --any-network --name board --shards 2");
    deploy.arg(example("freight_confirmed")).succeeds();
    let [shipper, carrier] = ["shipper-0", "carrier-0"].map(|party| {
        let init = format!("bidder {party} init --cluster cluster.toml --deployment board");
        let key = exchange.ok(&init);
        exchange.ok(&format!("admin admit board {party}={}", key.trim()));
        Agent::at(exchange.path(party))
    });
    // So round 1 is the last of a shard.
    exchange.ok("admin shards board 1");
    let parties = Parties {
        _running: [shipper.start(), carrier.start()],
        shipper,
        carrier,
    };
    parties.add(1);
    parties.make_offer(&exchange, 1);
    (exchange, parties)
}

#[test]
fn an_offer_is_confirmed_after_the_disaster() {
    let (mut exchange, parties) = with_an_offer();
    let plan = exchange.refound(3, once);
    assert!(plan.contains("round 1 from stage 1 on"), "{plan}");
    parties.confirm(&exchange, 1);
    parties.assert_told(&["award.offered", "award.made"]);
    await_states(&parties.shipper, &["awarded"]);

    // A new disk, the cold stores and the next plan all get past that round.
    exchange.nodes.remove(&5);
    fs::remove_dir_all(exchange.path("operator-5/control")).unwrap();
    exchange.at(5, "folder --replaces 2").succeeds();
    exchange.start(5..6);
    (0..12).for_each(|_| drop(exchange.ok("admin close board")));
    until(|| {
        !exchange
            .path("operator-0/worker-0/journal-record-d0-r2-s0-0")
            .exists()
    });
    let plan = exchange.refound(3, once);
    assert!(
        !plan.contains("LOST") && !plan.contains("STOPPED"),
        "{plan}"
    );
    drop(parties);
    exchange.ok("bidder carrier-0 --round 1 prove award 0");
}

#[test]
fn an_award_that_a_survivor_hides_stays_the_only_one() {
    let (mut exchange, parties) = with_an_offer();
    exchange.hide(|exchange| parties.confirm(exchange, 1));
    // No node runs between the two.
    exchange.finish_plan(4, once);
    let plan = exchange.refound(4, once);
    assert!(plan.contains("round 2 from stage 0 on"), "{plan}");
    await_states(&parties.shipper, &["awarded"]);
    parties.add(2);
    parties.make_offer(&exchange, 3);
    parties.confirm(&exchange, 3);
    parties.assert_told(&["award.offered", "award.made", "award.offered", "award.made"]);
}
