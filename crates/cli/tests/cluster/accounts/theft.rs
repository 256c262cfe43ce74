//! An owner gets its account back: in the rounds that are open, and from whoever has seen its code.

use super::*;
use crate::confirming::{load, offer};

#[test]
fn an_owner_withdraws_and_confirms_in_the_round_in_which_it_loses_two_devices() {
    const RULE: &str = "freight_confirmed";
    let market = Market::with_rule(RULE);
    let new = NEW.replace("lane", RULE);
    let run = |words: &str| market.run(words).succeeds();
    let close = || close(&market.folder.path().join("cluster"), RULE);
    let desk = run(&format!("bidder desk init {new}"));
    market
        .admin(&format!("registrar {RULE} {} carrier=1", desk.trim()))
        .succeeds();
    let code = run(&format!(
        "account phone apply {new} --role carrier --company Ortiz"
    ));
    run("registrar desk accept phone/application.txt");
    let shipper = Agent::at(market.folder.path().join("cluster/bidders/shipper-0"));
    let _shipping = shipper.start();
    let loads: Json = (0..4).map(load).collect();
    assert_eq!(shipper.ask("POST /v1/loads", &loads.to_string()).0, 200);
    close();
    close();

    let bid = |home, auction| {
        run(&format!(
            "bidder {home} bid offers {auction} {} --round 1",
            offer(500)
        ))
    };
    let recover = |home| {
        market
            .with_code(&code, &format!("account {home} recover {home} {new}"))
            .succeeds()
    };
    for auction in 0..3 {
        bid("phone", auction);
    }
    recover("tablet");
    run("bidder tablet withdraw offers 0 --round 1");
    bid("tablet", 3);
    close();

    run("bidder tablet confirm 1 --round 1");
    recover("laptop");
    assert!(
        market
            .run("bidder tablet confirm 2 --round 1")
            .fails()
            .contains("removed")
    );
    run("bidder laptop drop 1 --round 1");
    run("bidder laptop confirm 2 --round 1");
    let laptop = Agent::at(market.folder.path().join("laptop"));
    let hauling = laptop.start();
    assert_eq!(
        laptop.ask("PUT /v1/rounds/1/bids/confirm/3/0", "true").1["status"],
        "saved"
    );
    close();

    drop(hauling);
    let results = run("bidder laptop results --round 1");
    let results = results.lines().map(|it| it.parse::<Json>().unwrap());
    let named_as = |output: &str| {
        let ours = results
            .clone()
            .filter(|it| it["private"]["carrier-100000"][output] == "carrier-100000");
        Json::from_iter(ours.map(|it| it["auction"].clone()))
    };
    assert_eq!(named_as("offered"), json!([1, 2, 3]));
    assert_eq!(named_as("winner"), json!([2, 3]));
    crate::name_auditor(market.run("bidder laptop audit"), |words| {
        market.admin(words)
    });
    run("bidder laptop audit");
}

#[test]
fn an_owner_disowns_a_thief_and_withdraws_everything() {
    let market = Market::with_rule("lane");
    let run = |words: &str| market.run(words).succeeds();
    let desk = run(&format!("bidder desk init {NEW}"));
    let appoint = format!("registrar lane {} carrier=1", desk.trim());
    market.admin(&appoint).succeeds();
    let code = run(&format!(
        "account phone apply {NEW} --role carrier --company Ortiz"
    ));
    run("registrar desk accept phone/application.txt");
    let listed = market.folder.path().join("listed.csv");
    std::fs::write(&listed, "shipper,miles\nshipper-0,100\nshipper-0,200\n").unwrap();
    market
        .admin(&format!("list lane {} --round 0", listed.display()))
        .succeeds();
    let bid = |home, auction| {
        let offer = r#"{"linehaul":400,"fuel":0,"transit":1}"#;
        run(&format!(
            "bidder {home} bid offers {auction} {offer} --round 0"
        ))
    };
    bid("phone", 0);
    assert!(
        market
            .run("bidder phone disown")
            .fails()
            .contains("no removed device")
    );
    let recovery = format!("account laptop recover laptop {NEW}");
    market.with_code(&code, &recovery).succeeds();
    bid("laptop", 1);
    let replaced = || {
        run("bidder laptop sheets --round 0")
            .matches(r#""replaced":true"#)
            .count()
    };
    assert_eq!(replaced(), 0);
    assert!(run("bidder laptop disown").contains("saved"));
    // It covers the other open round too.
    assert_eq!(
        run("bidder laptop sheets --round 1")
            .matches("saved")
            .count(),
        1
    );
    assert_eq!(replaced(), 1);
    run("bidder laptop withdraw-all --round 0");
    assert_eq!(replaced(), 2);

    close(&market.folder.path().join("cluster"), "lane");
    assert!(!run("bidder laptop results --round 0").contains(r#""auction":"#));
    crate::name_auditor(market.run("bidder laptop audit"), |words| {
        market.admin(words)
    });
    run("bidder laptop audit");
}

/// Finding 2401.
#[test]
fn the_folder_that_disowns_keeps_its_own_loads_and_cancellations_and_none_of_the_thiefs() {
    let market = Market::with_rule("lane");
    let run = |words: &str| market.run(words).succeeds();
    let close = || close(&market.folder.path().join("cluster"), "lane");
    let desk = run(&format!("bidder desk init {NEW}"));
    let appoint = format!("registrar lane {} shipper=1", desk.trim());
    market.admin(&appoint).succeeds();
    let code = run(&format!(
        "account office apply {NEW} --role shipper --device office --company Ortiz"
    ));
    run("registrar desk accept office/application.txt");
    let adding = format!("account phone add-device phone {NEW}");
    market.with_code(&code, &adding).succeeds();
    let [office, phone] = ["office", "phone"].map(|it| Agent::at(market.folder.path().join(it)));
    let post = |agent: &Agent, miles: u32| {
        let load = json!({"parameters": {"miles": miles}, "inputs": {"terms": {"reserve": miles, "max_transit": 48}}});
        let (status, answer) = agent.ask(
            &format!("PUT /v1/loads/{miles}?last_round=9"),
            &load.to_string(),
        );
        assert_eq!(status, 200, "{answer}");
    };
    let running = office.start();
    post(&office, 500);
    close();
    office.until("/v1/loads/500", |it| it["state"] == "open");
    assert_eq!(office.ask("DELETE /v1/loads/500", "").0, 202);
    post(&office, 600);
    drop(running);
    let running = phone.start();
    post(&phone, 666);
    drop(running);
    market
        .with_code(&code, "account office remove-device phone")
        .succeeds();

    let _running = office.start();
    for has_own in [true, false] {
        let (status, answer) = office.ask("POST /v1/account/disown", "");
        let notes = answer["notes"].to_string();
        assert!(
            status == 200 && notes.contains("cancelled 666;"),
            "{answer}"
        );
        assert_eq!(
            notes.contains("500, 600 is saved again"),
            has_own,
            "{answer}"
        );
    }
    post(&office, 700);
    close();
    let listed = office.until("/v1/rounds/2/auctions", |it| it[0].is_object());
    let references = listed
        .as_array()
        .unwrap()
        .iter()
        .map(|it| it["reference"].clone());
    assert_eq!(Json::from_iter(references), json!(["600", "700"]));
    run(&format!(
        "bidder cluster/bidders/carrier-0 bid offers 0 {} --round 2",
        r#"{"linehaul":5,"fuel":0,"transit":1}"#
    ));
    close();
    let awards = office.until("/v1/awards", |it| it[0].is_object());
    assert_eq!(awards[0]["outputs"]["price"], 600);
}

#[test]
fn a_replaced_recovery_code_opens_nothing_and_the_devices_go_on() {
    let market = Market::open();
    market.admin(&market.appointment("carrier=1")).succeeds();
    let old = market
        .run(&format!(
            "account phone apply {NEW} --role carrier --company Ortiz"
        ))
        .succeeds();
    market
        .run("registrar desk accept phone/application.txt")
        .succeeds();
    market
        .with_code(&old, &format!("account office add-device office {NEW}"))
        .succeeds();
    let second = market
        .with_code(&old, "account phone replace-code")
        .succeeds();
    let third = market
        .with_code(&second, "account office replace-code")
        .succeeds();

    for stale in [&old, &second] {
        market
            .with_code(stale, &format!("account thief recover thief {NEW}"))
            .fails();
        let said = market
            .with_code(stale, "account phone replace-code")
            .fails();
        assert!(said.contains("has been replaced"), "{said}");
    }
    let shown: Json = market.run("account phone show").succeeds().parse().unwrap();
    assert_eq!(shown["devices"], json!(["first", "office"]));
    market.run("bidder phone auctions").succeeds();
    market
        .with_code(&third, "account phone apply --company Renamed")
        .succeeds();
    market
        .run("registrar desk accept phone/application.txt")
        .succeeds();
    let shown = market
        .with_code(&third, &format!("account laptop recover laptop {NEW}"))
        .succeeds();
    assert!(
        shown.contains("Renamed") && !shown.contains("office"),
        "{shown}"
    );
}
