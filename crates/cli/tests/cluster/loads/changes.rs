//! Loads beside what changes around them: the rule, the party's standing, its quota and the clock.

use super::{Market, file_of};
use crate::{Expect, Turn};
use std::{
    fs, thread,
    time::{Duration, UNIX_EPOCH},
};

#[test]
fn a_revoked_shippers_loads_end() {
    let _turn = Turn::take();
    let market = Market::open();
    let _running = market.shipper.start();
    for reference in [1, 2] {
        assert_eq!(market.add(reference, "last_round=99").0, 200);
    }
    market.list(1, &[1, 2]);
    market.admin("revoke lane shipper-0").succeeds();
    market
        .shipper
        .until("/v1/status", |it| it["cluster"] == "revoked");
    // What is open still runs.
    market.bid(1, 1);
    market.list(2, &[]);
    market.await_states(&["awarded", "expired"]);
}

#[test]
fn loads_beyond_the_quota_of_a_round_all_get_their_turn() {
    let _turn = Turn::take();
    let market = Market::open();
    market.admin("limit lane shipper-0 --postings 3").succeeds();
    market.clear(0..2);
    let _running = market.shipper.start();
    let post = |references| {
        market.shipper.upload(
            "POST /v1/loads?first_round=4&last_round=99",
            &file_of(references),
        )
    };
    let (status, refusal) = post(&[1, 2, 3, 4]);
    assert!(status == 422 && refusal["rows"][0]["row"] == 5, "{refusal}");
    assert_eq!(post(&[1, 2, 3]).0, 200);
    market.list(3, &[]);
    assert_eq!(post(&[4, 5, 6]).0, 200);
    market.clear(3..6);
    let all = market.shipper.until("/v1/loads", |_| true);
    assert!(
        all["loads"]
            .as_array()
            .unwrap()
            .iter()
            .all(|it| it["run"].is_object()),
        "{all}"
    );
}

#[test]
fn loads_with_one_key_of_state_take_turns() {
    const RULE: &str = "committee 4 tolerating 1; family Shipper; family Carrier;
program lane(miles: u16, shipper: Shipper) posted by shipper {
    state per shipper;
    state runs: u8 = 0;
    input loads: u8? from shipper {read: shipper, trust: shipper};
    runs += 1;
    output runs to all;
    let awarded = false;
    output awarded to operators;
}";
    let _turn = Turn::take();
    let folder = tempfile::tempdir().unwrap();
    let rule = folder.path().join("lane.bh");
    fs::write(&rule, RULE).unwrap();
    let market = Market::under(&rule);
    let _running = market.shipper.start();
    let file = "reference,miles\n1,1\n2,2\n3,3\n";
    assert_eq!(
        market.shipper.upload("POST /v1/loads?last_round=9", file).0,
        200
    );
    for (round, listed) in [(1, 1), (2, 2), (3, 3), (4, 1)] {
        market.list(round, &[listed]);
    }
}

/// Finding 2128.
#[test]
fn one_sheet_a_round_is_enough_to_post_in_every_round() {
    let _turn = Turn::take();
    let market = Market::open();
    market.admin("limit lane shipper-0 --sheets 1").succeeds();
    market.clear(0..2);
    let _running = market.shipper.start();
    for round in 3..6 {
        let references = [10 * round, 10 * round + 1];
        assert_eq!(
            market
                .shipper
                .upload("POST /v1/loads", &file_of(&references))
                .0,
            200
        );
        market.list(round, &references);
    }
}

#[test]
fn a_load_is_cancelled_under_a_quota_of_no_postings() {
    let _turn = Turn::take();
    let market = Market::open();
    let _running = market.shipper.start();
    assert_eq!(market.add(1, "first_round=8&last_round=9").0, 200);
    market.admin("limit lane shipper-0 --postings 0").succeeds();
    market.clear(0..3);
    assert_eq!(market.cancel(1), 202);
    market.clear(3..4);
    market.await_states(&["cancelled"]);
}

#[test]
fn a_load_that_is_posted_while_its_rule_retires_runs_and_the_rest_are_told_to_have_ended() {
    let _turn = Turn::take();
    let market = Market::open();
    let shipper = &market.shipper;
    let _running = shipper.start();
    assert_eq!(market.add(1, "first_round=50&last_round=99").0, 200);
    market.admin("retire lane").succeeds();
    let last = shipper.until("/v1/status", |it| it["last_round"].is_u64())["last_round"]
        .as_u64()
        .unwrap();
    market.clear(0..last - 1);
    assert_eq!(market.add(2, "last_round=99").0, 200);
    market.list(last, &[2]);
    assert_eq!(market.add(3, "last_round=99").0, 422);
    market.bid(last, 2);
    market.clear(last..last + 1);
    market.await_states(&["expired", "awarded"]);
    assert!(shipper.text("/v1/events").contains("the rule is retired"));
}

#[test]
fn a_load_whose_time_is_past_expires_with_its_shipper_away() {
    let _turn = Turn::take();
    let market = Market::open();
    let running = market.shipper.start();
    assert_eq!(
        market
            .add(1, "first_round=2&expires=2099-01-01T00:00:00Z")
            .0,
        200
    );
    // The agent takes no time that is past, so a slow machine needs a later one.
    let mut lifetimes = (1..9).map(|it| Duration::from_secs(1 << it));
    let lifetime = lifetimes.find(|it| {
        let expires = jiff::Timestamp::UNIX_EPOCH + UNIX_EPOCH.elapsed().unwrap() + *it;
        let request = format!("POST /v1/loads?first_round=2&expires={expires}");
        market.shipper.upload(&request, &file_of(&[2, 3, 4])).0 == 200
    });
    drop(running);
    thread::sleep(lifetime.unwrap());
    market.list(1, &[]);
    market.list(2, &[1]);
    let _running = market.shipper.start();
    market.await_states(&["open", "expired", "expired", "expired"]);
    assert_eq!(market.story(4, "load."), "expired");
}

#[test]
fn a_load_runs_on_with_the_terms_that_another_device_has_last_given() {
    let _turn = Turn::take();
    let market = Market::open();
    let phone = crate::agent::Agent::at(market.back_up("phone"));
    let running = market.shipper.start();
    assert_eq!(market.add(1, "last_round=9").0, 200);
    drop(running);
    market.list(1, &[1]);
    let running = phone.start();
    let terms = r#"{"terms": {"reserve": 600, "max_transit": 48}}"#;
    assert_eq!(phone.ask("PUT /v1/loads/1/terms", terms).0, 200);
    drop(running);
    let _running = market.shipper.start();
    market.list(2, &[1]);
    market.bid(2, 1);
    market.list(3, &[]);
    let awards = market.shipper.until("/v1/awards", |it| it[0].is_object());
    assert_eq!(awards[0]["outputs"]["price"], 600);
}
