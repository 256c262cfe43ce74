//! Loads beside what changes around them: the rule, the party's standing, its quota and their own terms.

use super::{Market, await_saved};
use crate::{Expect, Turn, agent::Agent, bulkhead};
use serde_json::{Value as Json, json};
use std::{
    fs,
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
    await_saved(&market.shipper, 1, 2);
    market.admin("revoke lane shipper-0").succeeds();
    market
        .shipper
        .until("/v1/status", |it| it["cluster"] == "revoked");
    // What was saved before still runs.
    market.clear(0..1);
    market.await_states(&["open", "open"]);
    market.bid(1, 1);
    market.clear(1..3);
    market.await_states(&["awarded", "expired"]);
}

#[test]
fn a_load_that_has_run_does_not_starve_behind_new_ones() {
    let _turn = Turn::take();
    let market = Market::open();
    market.admin("limit lane shipper-0 --postings 1").succeeds();
    market.clear(0..2);
    let _running = market.shipper.start();
    for (reference, round) in [(9, 3), (1, 4), (2, 5), (3, 6)] {
        let span = format!("first_round={round}&last_round=99");
        assert_eq!(market.add(reference, &span).0, 200);
    }
    for (round, listed) in [(3, 9), (4, 1), (5, 2), (6, 9)] {
        market.list(round, &[listed]);
    }
}

#[test]
fn loads_with_one_key_of_state_take_turns() {
    const RULE: &str = "committee 4 tolerating 1;
        family Shipper;
        family Carrier;
        program lane(miles: u16, shipper: Shipper) posted by shipper {
            state per shipper;
            state runs: u8 = 0;
            input loads: u8? from shipper {read: shipper, trust: shipper};
            runs += 1;
            output runs to all;
            let sold = false;
            output sold to all;
        }";
    let _turn = Turn::take();
    let folder = tempfile::tempdir().unwrap();
    let rule = folder.path().join("lane.bh");
    fs::write(&rule, RULE).unwrap();
    let market = Market::under(&rule);
    let _running = market.shipper.start();
    let file = "reference,miles\n1,1\n2,2\n3,3\n";
    assert_eq!(
        market
            .shipper
            .upload("POST /v1/loads?last_round=9&won_by=sold", file)
            .0,
        200
    );
    market.shipper.until("/v1/loads", |it| {
        it["hindrance"].to_string().contains("key of state")
    });
    for (round, listed) in [(1, 1), (2, 2), (3, 3), (4, 1)] {
        market.list(round, &[listed]);
    }
}

#[test]
fn one_sheet_a_round_is_enough_for_all_loads() {
    let _turn = Turn::take();
    let market = Market::open();
    market.admin("limit lane shipper-0 --sheets 1").succeeds();
    market.clear(0..2);
    let _running = market.shipper.start();
    let file = "reference,miles,terms.reserve,terms.max_transit\n1,1,900,48\n2,2,900,48\n";
    assert_eq!(
        market.shipper.upload("POST /v1/loads?last_round=9", file).0,
        200
    );
    market.list(3, &[1, 2]);

    // Their terms have taken this round's sheet.
    assert_eq!(market.add(3, "last_round=9").0, 200);
    market.shipper.until("/v1/loads", |it| {
        it["hindrance"].to_string().contains("quota of 1 sheets")
    });
    market.list(4, &[]);
    market.list(5, &[1, 2, 3]);
}

#[test]
fn a_load_does_not_run_again_with_terms_that_its_owner_has_changed() {
    let _turn = Turn::take();
    let market = Market::open();
    let shipper = &market.shipper;
    let other = market.back_up("other");
    let _running = shipper.start();
    for reference in [1, 2, 3] {
        assert_eq!(market.add(reference, "last_round=9").0, 200);
    }
    market.list(1, &[1, 2, 3]);
    market.await_states(&["open"; 3]);
    let terms = r#"{"reserve":400,"max_transit":48}"#;
    assert_eq!(shipper.ask("PUT /v1/rounds/1/bids/terms/0/0", terms).0, 422);
    let withdraw = || shipper.ask("DELETE /v1/rounds/1/bids/terms/0/0", "").0;
    assert_eq!([withdraw(), market.cancel(1), withdraw()], [422, 202, 200]);
    market.await_withdrawals(2, 1);

    bulkhead(
        &format!("bidder {{}} --round 1 bid terms 1 {terms}"),
        &[&other],
    )
    .succeeds();
    market.list(2, &[]);
    market.await_states(&["cancelled", "held", "waiting"]);
    assert_eq!(market.story(1, "load."), "cancelled");
    market.list(3, &[3]);
}

#[test]
fn a_poster_is_told_that_a_retirement_has_dropped_its_posting() {
    let _turn = Turn::take();
    let market = Market::open();
    let shipper = &market.shipper;
    let running = shipper.start();
    let post = || {
        let body = r#"{"parameters": {"miles": 5}}"#;
        shipper
            .ask_with(
                "PUT /v1/rounds/2/postings/17",
                "\r\nIdempotency-Key: a",
                body,
            )
            .0
    };
    assert_eq!(post(), 200);
    market.admin("retire lane").succeeds();
    shipper.until("/v1/status", |it| it["last_round"] == 1);
    let brief = |it: &Json| json!([it["status"], it["outcome"]["fate"]]);
    let listed = shipper.ask("GET /v1/rounds/2/postings", "").1;
    assert_eq!(brief(&listed[0]), json!(["refused", "retired"]));
    assert_eq!(post(), 409);
    let event = &shipper.until("/v1/events", |it| it[0].is_object())[0];
    assert_eq!(
        json!([event["type"], event["data"]["reference"]]),
        json!(["posting.dropped", 17])
    );

    drop(running);
    let printed = bulkhead("bidder {} --round 2 postings", &[&shipper.home]).succeeds();
    assert_eq!(brief(&printed.parse().unwrap()), brief(&listed[0]));
}

#[test]
fn terms_can_be_amended_in_the_last_round_before_a_load_expires() {
    const DAY: Duration = Duration::from_secs(24 * 60 * 60);
    let _turn = Turn::take();
    let market = Market::open();
    let now = jiff::Timestamp::UNIX_EPOCH + UNIX_EPOCH.elapsed().unwrap();
    let first_close = (now + DAY).as_second();
    let schedule = format!(
        "schedule lane --period {} --first-close {first_close}",
        DAY.as_secs()
    );
    market.admin(&schedule).succeeds();
    let _running = market.shipper.start();
    // Round 1 is due to close in two days, and round 3 in four.
    for (reference, days) in [(1, 3), (2, 5)] {
        let span = format!("expires={}", now + DAY * days);
        assert_eq!(market.add(reference, &span).0, 200);
    }
    market.list(1, &[1, 2]);
    market.await_states(&["open"; 2]);
    let amend = |auction| {
        let request = format!("PUT /v1/rounds/1/bids/terms/{auction}/0");
        market
            .shipper
            .ask(&request, r#"{"reserve":400,"max_transit":48}"#)
            .0
    };
    assert_eq!([0, 1].map(amend), [200, 422]);
}

#[test]
#[should_panic(expected = "a retirement has dropped a saved posting")]
fn a_posting_that_is_saved_two_rounds_ahead_outlasts_a_retirement() {
    let _turn = Turn::take();
    let market = Market::open();
    let shipper = &market.shipper;
    let _running = shipper.start();
    let body = r#"{"parameters": {"miles": 5}}"#;
    assert_eq!(shipper.ask("PUT /v1/rounds/2/postings/17", body).0, 200);
    market.admin("retire lane").succeeds();
    let status = shipper.until("/v1/status", |it| it["last_round"].is_u64());
    assert_eq!(
        status["last_round"], 2,
        "a retirement has dropped a saved posting"
    );
}

#[test]
fn a_load_whose_posting_was_changed_on_another_device_is_held() {
    let _turn = Turn::take();
    let market = Market::open();
    let phone = Agent::at(market.back_up("phone"));
    let twin = Agent::at(market.back_up("twin"));
    let file =
        "reference,miles,terms.reserve,terms.max_transit\n1,1,900,48\n2,2,900,48\n3,3,900,48\n";
    let add = |folder: &Agent| {
        folder
            .upload("POST /v1/loads?first_round=2&last_round=9", file)
            .0
    };
    let running = twin.start();
    assert_eq!(add(&twin), 200);
    drop(running);
    let _running = [market.shipper.start(), phone.start()];
    assert_eq!(add(&market.shipper), 200);
    market.clear(0..1);
    await_saved(&market.shipper, 2, 3);
    let lower =
        r#"{"parameters": {"miles": 1}, "inputs": {"terms": {"reserve": 400, "max_transit": 48}}}"#;
    for (reference, body) in [(1, lower), (2, r#"{"parameters": {"miles": 2}}"#)] {
        let request = format!("PUT /v1/rounds/2/postings/{reference}");
        // The two devices may contest each other's versions.
        assert!((0..9).any(|_| phone.ask(&request, body).0 == 200));
    }
    market.clear(1..3);

    // This folder can read the terms of none of the three.
    let _running = twin.start();
    for folder in [&market.shipper, &twin] {
        folder.until("/v1/loads/1", |it| it["unread_round"] == 3);
        let state_of = |it| folder.ask(&format!("GET /v1/loads/{it}"), "").1["state"].clone();
        assert_eq!([1, 2, 3].map(state_of), ["held", "held", "waiting"]);
    }
}

#[test]
fn a_load_is_not_called_awarded_for_other_freight_under_its_reference() {
    let _turn = Turn::take();
    let market = Market::open();
    let running = market.shipper.start();
    for reference in [1, 2] {
        assert_eq!(market.add(reference, "first_round=3&last_round=9").0, 200);
    }
    drop(running);
    for reference in [1, 2] {
        let post = format!(r#"bidder {{}} --round 1 post {reference} {{"miles":5{reference}}}"#);
        bulkhead(&post, &[&market.shipper.home]).succeeds();
    }
    market.clear(0..1);
    market.bid(1, 51);
    let terms = r#"bidder {} --round 1 bid terms 0 {"reserve":900,"max_transit":48}"#;
    bulkhead(terms, &[&market.shipper.home]).succeeds();
    market.clear(1..2);

    let _running = market.shipper.start();
    let state_of = |reference| {
        let path = format!("/v1/loads/{reference}");
        market.shipper.until(&path, |it| it["unread_round"] == 2)["state"].clone()
    };
    assert_eq!([1, 2].map(state_of), ["unknown", "held"]);
}

#[test]
#[should_panic(expected = "it will run with other terms than before")]
fn a_load_is_held_if_another_device_has_run_it_as_a_load_with_other_terms() {
    let _turn = Turn::take();
    let market = Market::open();
    let phone = Agent::at(market.back_up("phone"));
    let _running = [market.shipper.start(), phone.start()];
    assert_eq!(market.add(1, "first_round=5&last_round=9").0, 200);
    let lower = "reference,miles,terms.reserve,terms.max_transit\n1,1,400,48\n";
    assert_eq!(phone.upload("POST /v1/loads?last_round=1", lower).0, 200);
    await_saved(&phone, 1, 1);
    market.clear(0..2);
    let load = market
        .shipper
        .until("/v1/loads/1", |it| it["unread_round"] == 2);
    assert_eq!(
        load["state"], "held",
        "it will run with other terms than before"
    );
}
