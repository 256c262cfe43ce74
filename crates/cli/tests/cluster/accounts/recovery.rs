//! What an owner gets back who has nothing left but the recovery code.

use super::{Market, NEW};
use crate::{Expect, agent::Agent};
use serde_json::{Value as Json, json};

/// Finding 2155.
#[test]
fn standing_bids_come_back_with_their_wins_and_bid_once_they_are_saved_again() {
    let market = Market::open();
    market.admin(&market.appointment("carrier=1")).succeeds();
    let applying = format!("account phone apply {NEW} --role carrier --company Acme");
    let code = market.run(&applying).succeeds();
    market
        .run("registrar desk accept phone/application.txt")
        .succeeds();
    let post = |reference: u32| {
        let terms = r#"{"terms":{"reserve":900,"max_transit":9}}"#;
        let words = format!(
            r#"bidder cluster/bidders/shipper-0 post {reference} {{"miles":5}} --inputs {terms}"#
        );
        market.run(&words).succeeds();
    };
    let terms = |miles: u32| {
        let terms = json!({
            "input": "offers", "value": {"linehaul": 700, "fuel": 0, "transit": 1},
            "limits": {"miles": {"one_of": [miles]}}, "expires": "2100-01-01T00:00:00Z", "wins_max": 2,
        });
        terms.to_string()
    };
    let put = |agent: &Agent, name: &str, miles: u32| {
        let request = format!("PUT /v1/standing-bids/{name}?unmatched=true");
        assert_eq!(agent.ask(&request, &terms(miles)).0, 200);
    };
    let is_saved = |bids: &Json| bids[0]["status"] == "saved";

    let phone = Agent::at(market.folder.path().join("phone"));
    let running = phone.start();
    put(&phone, "removed", 6);
    phone.until("/v1/standing-bids", |it| it[0]["backed_up"] == true);
    assert_eq!(phone.ask("DELETE /v1/standing-bids/removed", "").0, 200);
    put(&phone, "kept", 5);
    phone.until("/v1/standing-bids", |it| it[0]["backed_up"] == true);
    post(1);
    market.close();
    phone.until("/v1/rounds/1/bids", is_saved);
    drop(running);
    (2..5).for_each(post);
    market.close();

    let recovering = format!("account laptop recover laptop {NEW}");
    market.with_code(&code, &recovering).succeeds();
    let laptop = Agent::at(market.folder.path().join("laptop"));
    let _running = laptop.start();
    let all = laptop.until("/v1/standing-bids", |it| it[0]["won"] == 1);
    assert_eq!(all.as_array().unwrap().len(), 1, "{all}");
    assert_eq!([&all[0]["name"], &all[0]["state"]], ["kept", "hindered"]);
    assert_eq!(all[0]["terms"]["value"]["linehaul"], 700);
    assert_eq!(laptop.ask("GET /v1/rounds/2/bids", "").1, json!([]));

    put(&laptop, "kept", 5);
    let bids = laptop.until("/v1/rounds/2/bids", is_saved);
    assert_eq!(bids.as_array().unwrap().len(), 1, "it has lost its count");
}
