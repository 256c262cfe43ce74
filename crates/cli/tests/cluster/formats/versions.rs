//! Finding 2340. Folders that had accepted a rule's successor in format 12 miss nothing of the version that they have left.

use super::twelve::{
    assert_answers_as_before, assert_tells_the_same, migrate, new_folder_of, old_answers, unpack,
};
use crate::{
    Expect, Turn,
    agent::{Agent, next_delivery},
    refounding::Site,
};
use serde_json::{Value as Json, json};
use std::{collections::BTreeSet, fs};

/// The carrier's webhook. The nodes' addresses are stored too, so whoever has this port may run a copy.
const RECEIVER: &str = "127.12.12.15:23799";

fn post(shipper: &Agent, reference: u32, options: &str) -> (u16, Json) {
    let load =
        r#"{"parameters": {"miles": 1}, "inputs": {"terms": {"reserve": 900, "max_transit": 48}}}"#;
    shipper.ask(&format!("PUT /v1/loads/{reference}{options}"), load)
}

fn assert_refused(shipper: &Agent, reference: u32, reason: &str) {
    let (status, answer) = post(shipper, reference, "");
    assert!(
        status == 409 && answer.to_string().contains(reason),
        "{reference}: {answer}"
    );
}

/// What must be the same as under the old release, in each award of a list or a feed.
fn awards_in(list: &Json) -> Vec<String> {
    let gist = |item: &Json| {
        let it = item.get("data").unwrap_or(item);
        let reference = it["reference"].to_string().replace('"', "");
        json!([
            item["key"],
            it["deployment"],
            it["round"],
            it["auction"],
            reference,
            it["outputs"]
        ])
        .to_string()
    };
    let all = list.as_array().unwrap().iter();
    all.filter(|it| it.get("type").is_none_or(|kind| kind == "award.made"))
        .map(gist)
        .collect()
}

fn close(site: &Site, rule: &str, round: u64) {
    site.run(&format!("admin close {rule} --round {round}"))
        .succeeds();
}

#[test]
fn wins_and_awards_under_the_earlier_version_are_told_once_and_none_is_tendered_again() {
    let _turn = Turn::take();
    let (receiver, site) = unpack("versions", RECEIVER);
    let agents = ["shipper", "carrier", "mover"].map(|it| Agent::at(site.path(it)));
    let [shipper, carrier, mover] = &agents;
    let running = agents.each_ref().map(Agent::start);
    assert_eq!(shipper.ask("POST /v1/tokens/dispatch/resume", "").0, 200);
    assert_answers_as_before(&site, "stored", &[]);
    migrate(&site, 0..7, |command| drop(command.succeeds()));
    let _nodes = site.start(0..7);
    site.await_all_ready();

    // Round 2 ended while these agents were off, and round 3 is open.
    let awards = carrier.until("/v1/awards", |_| true);
    assert_eq!(
        awards[0]["round"], 2,
        "a win under the earlier version is missing"
    );
    assert_eq!(next_delivery(&receiver)["data"], awards[0]);
    shipper.until("/v1/status", |it| it["has_all_awards"] == true);
    for reference in [101, 202] {
        assert_refused(shipper, reference, "has been awarded");
    }
    for reference in [301, 302] {
        assert_refused(shipper, reference, "may be running under `lane`");
    }
    assert_refused(shipper, 201, "has run before");
    assert_eq!(post(shipper, 201, "?again=0").0, 200);
    shipper.until("/v1/loads/102", |it| it["state"] == "cancelled");
    assert_eq!(shipper.ask("POST /v1/loads/resume", "[501]").1["saved"], 1);

    // The new version's events wait behind the old one's round 3, in which the shipper has postings.
    close(&site, "lane-2", 0);
    close(&site, "lane-2", 1);
    shipper.until("/v1/loads/201", |it| it["state"] == "expired");
    let feed = shipper.until("/v1/events", |_| true);
    let position = &feed.as_array().unwrap().last().unwrap()["id"];
    close(&site, "lane", 3);
    shipper.until(&format!("/v1/events?after={position}"), |it| {
        awards_in(it).len() == 1 && it.to_string().contains("load.expired")
    });
    shipper.until("/v1/loads/301", |it| it["state"] == "awarded");
    assert_refused(shipper, 301, "has been awarded");
    assert_eq!(post(shipper, 302, "?again=0").0, 200);
    assert_eq!(post(shipper, 202, "?again=0").0, 200);
    mover.until("/v1/awards", |it| it[0]["round"] == 3);

    let assert_all_as_before = || {
        for [folder, path, text] in old_answers(&site, "afterwards") {
            let agent = Agent::at(site.path(&folder));
            let old = awards_in(&text.parse().unwrap());
            agent.until("/v1/status", |it| it["has_all_awards"] == true);
            assert_eq!(
                awards_in(&agent.until(&format!("/v1/{path}"), |_| true)),
                old
            );
        }
        for award in shipper.until("/v1/awards", |_| true).as_array().unwrap() {
            let proof = shipper.text(&format!("/v1/awards/{}/proof", award["id"]));
            fs::write(site.path("proof.json"), proof).unwrap();
            site.run("verify proof.json").succeeds();
        }
    };
    assert_all_as_before();
    // Promises P79 and P221. These know nothing of the version that the party has left.
    for (agent, name) in [(shipper, "new-shipper"), (carrier, "new-carrier")] {
        let new = new_folder_of(agent, site.path(name));
        site.run(&format!(
            "bidder {name} init --cluster cluster.toml --deployment lane-2"
        ))
        .succeeds();
        let _new = new.start();
        assert_tells_the_same(agent, &new);
    }
    drop(running);
    site.run("admin retire lane").succeeds();
    (4..7).for_each(|round| close(&site, "lane", round));
    let _running = agents.each_ref().map(Agent::start);
    assert_all_as_before();
    shipper.until("/v1/loads/202", |it| it["state"] == "waiting");
}

/// Bug 3000. The carrier has nothing in the earlier version's open rounds when its readers are let past them.
#[test]
fn a_reader_gets_a_win_that_another_device_makes_under_the_earlier_version_just_afterwards() {
    let _turn = Turn::take();
    let (_port, site) = unpack("versions", RECEIVER);
    migrate(&site, 0..7, |command| drop(command.succeeds()));
    let _nodes = site.start(0..7);
    site.await_all_ready();
    let [shipper, carrier] = ["shipper", "carrier"].map(|it| Agent::at(site.path(it)));
    let _running = [shipper.start(), carrier.start()];
    let win = |agent: &Agent, round: u32, auction: u32| {
        agent.until(&format!("/v1/rounds/{round}/auctions"), |it| {
            it[0].is_object()
        });
        let request = format!("PUT /v1/rounds/{round}/bids/offers/{auction}/0");
        let (status, answer) = agent.ask(&request, r#"{"linehaul": 500, "fuel": 0, "transit": 4}"#);
        assert_eq!(status, 200, "{answer}");
    };
    shipper.until("/v1/status", |it| it["has_all_awards"] == true);
    assert_eq!(post(&shipper, 601, "").0, 200);
    close(&site, "lane-2", 0);
    win(&carrier, 1, 0);
    close(&site, "lane-2", 1);
    let feed = carrier.until("/v1/events", |it| awards_in(it).len() == 3);
    let position = &feed.as_array().unwrap().last().unwrap()["id"];

    let phone = new_folder_of(&carrier, site.path("phone"));
    site.run("bidder phone init --cluster cluster.toml --deployment lane")
        .succeeds();
    let _phone = phone.start();
    win(&phone, 3, 1);
    close(&site, "lane", 3);
    carrier.until("/v1/awards", |it| it[3].is_object());
    let news = carrier.until(&format!("/v1/events?after={position}"), |_| true);
    let award = &news[0]["data"];
    assert_eq!(
        json!([award["deployment"], award["round"], award["auction"]]),
        json!(["lane", 3, 1]),
        "a reader misses a win"
    );
}

#[test]
fn a_new_folder_under_either_version_knows_what_was_awarded_before_the_migration() {
    let _turn = Turn::take();
    let (_port, site) = unpack("versions", RECEIVER);
    migrate(&site, 0..7, |command| drop(command.succeeds()));
    let _nodes = site.start(0..7);
    site.await_all_ready();
    let shipper = Agent::at(site.path("shipper"));
    for rule in ["lane-2", "lane"] {
        shipper.lose_folder();
        site.run(&format!(
            "bidder shipper init --cluster cluster.toml --deployment {rule}"
        ))
        .succeeds();
        let _running = shipper.start();
        for reference in [101, 202] {
            assert_refused(&shipper, reference, "has been awarded");
        }
        assert_eq!(post(&shipper, 201, "?dry_run=true&again=0").0, 200);
    }
    let _running = shipper.start();
    let awards = shipper.until("/v1/awards", |_| true);
    let references = awards
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["reference"].as_str());
    assert_eq!(
        BTreeSet::from_iter(references),
        [Some("101"), Some("202")].into()
    );
}
