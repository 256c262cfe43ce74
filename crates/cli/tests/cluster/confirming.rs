//! Confirming and dropping, through the API, the command line and standing bids.

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead, example, files_in,
};
use serde_json::{Value as Json, json};
use std::fs;
use tempfile::TempDir;

pub fn load(reference: u32) -> Json {
    json!({
        "reference": reference,
        "parameters": {
            "origin": "Norfolk, VA", "destination": "Gary, IN", "distance": 100 + reference,
            "pickup": "2099-03-01", "equipment": "Van", "weight": 20_000,
        },
        "inputs": {"terms": {"reserve": "$900", "max_transit": 48}},
    })
}

pub fn offer(dollars: u32) -> Json {
    json!({"linehaul": dollars, "fuel": 0, "transit": 24, "trailer": "Van", "payload": 45_000, "available": "2099-03-01"})
}

/// Each event's type and auction, once there are so many.
pub fn events(agent: &Agent, count: usize) -> String {
    let of_awards = |all: &Json| {
        let mut events = all.as_array().unwrap().clone();
        events.retain(|it| it["type"].as_str().unwrap().starts_with("award."));
        events
    };
    let events = of_awards(&agent.until("/v1/events", |it| of_awards(it).len() >= count));
    let brief = |it: &Json| {
        format!(
            "{} {}",
            &it["type"].as_str().unwrap()[6..],
            it["data"]["auction"]
        )
    };
    Vec::from_iter(events.iter().map(brief)).join(", ")
}

fn awards(agent: &Agent) -> Json {
    let awards = agent.ask("GET /v1/awards", "").1;
    let awards = awards.as_array().unwrap().iter().rev();
    awards
        .map(|it| json!([it["auction"], it["outputs"]["price"]]))
        .collect()
}

#[test]
fn a_dropped_load_goes_to_its_backup_or_to_nobody() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path();
    let rule = example("freight_confirmed");
    let _operators = Running::up(bulkhead("up {} {} --members 3", &[&cluster, &rule]));
    let close = || close(cluster, "freight_confirmed");
    let [shipper, cheapest, standing, typing] =
        ["shipper-0", "carrier-0", "carrier-1", "carrier-2"]
            .map(|it| Agent::at(cluster.join("bidders").join(it)));
    let typed = |words: &str| bulkhead(&format!("bidder {{}} {words}"), &[&typing.home]);
    let shipping = shipper.start();
    let _hauling = cheapest.start();
    let unattended = standing.start();
    let loads: Json = (0..6).map(load).collect();
    assert_eq!(shipper.ask("POST /v1/loads", &loads.to_string()).0, 200);
    close();
    close();

    let bids: Json = (0..3)
        .map(|it| json!({"auction": it, "value": offer(500)}))
        .collect();
    assert_eq!(
        cheapest
            .ask("POST /v1/rounds/1/bids/offers", &bids.to_string())
            .0,
        200
    );
    let terms = json!({
        "input": "offers", "value": offer(600), "limits": {"distance": {"one_of": [100, 101, 103]}},
        "expires": "2100-01-01T00:00:00Z", "wins_max": 3,
    });
    assert_eq!(
        standing
            .ask("PUT /v1/standing-bids/lane", &terms.to_string())
            .0,
        200
    );
    let await_saved = |count: usize| {
        let is_saved = |it: &&Json| it["status"] == "saved";
        standing.until("/v1/rounds/1/bids", |it| {
            it.as_array().unwrap().iter().filter(is_saved).count() == count
        });
    };
    await_saved(3);
    for auction in [4, 5] {
        typed(&format!("bid offers {auction} {} --round 1", offer(700))).succeeds();
    }
    assert_eq!(cheapest.ask("GET /v1/rounds/1/offered", "").0, 409);
    assert!(typed("offered --round 1").fails().contains("no offers yet"));
    drop(unattended);
    close();

    assert_eq!(events(&cheapest, 3), "offered 0, offered 1, offered 2");
    let offered = cheapest.ask("GET /v1/rounds/1/offered", "").1;
    assert_eq!(offered[2]["offered"], "carrier-0");
    assert_eq!(offered[2]["bids"][0]["value"]["linehaul"], "500.00");
    events(&shipper, 6);
    assert_eq!(
        [awards(&cheapest), awards(&shipper)],
        [json!([]), json!([])]
    );
    // It takes one confirmation back, and is silent on its third load.
    assert_eq!(cheapest.ask("POST /v1/rounds/1/confirm", "[0, 1]").0, 200);
    assert_eq!(cheapest.ask("POST /v1/rounds/1/drop", "[1]").0, 200);
    assert_eq!(cheapest.ask("POST /v1/rounds/1/confirm", "[2, 99]").0, 422);
    let listed = typed("offered --round 1").succeeds();
    assert_eq!(listed.matches(r#""to_you":true"#).count(), 2, "{listed}");
    typed("confirm 4 5").succeeds();
    typed("drop 5").succeeds();
    let _unattended = standing.start();
    await_saved(6);
    drop(shipping);
    close();

    let verdicts = "dropped 1, dropped 2, made 0";
    assert_eq!(
        events(&cheapest, 6),
        format!("offered 0, offered 1, offered 2, {verdicts}")
    );
    assert_eq!(awards(&cheapest), json!([[0, "600.00"]]));
    assert_eq!(cheapest.ask("POST /v1/rounds/1/confirm", "[2]").0, 409);
    assert_eq!(events(&standing, 3), "offered 3, made 1, made 3");
    standing.until("/v1/standing-bids", |it| it[0]["won"] == 2);
    let _shipping = shipper.start();
    let told = events(&shipper, 13);
    let verdicts = "offered 5, dropped 1, dropped 2, dropped 5, made 0, made 1, made 3, made 4";
    assert!(told.ends_with(verdicts), "{told}");
    let expected = json!([[0, "600.00"], [1, "900.00"], [3, "900.00"], [4, "900.00"]]);
    assert_eq!(awards(&shipper), expected);

    let keys = || -> Vec<Json> {
        let events = shipper.ask("GET /v1/events", "").1;
        events
            .as_array()
            .unwrap()
            .iter()
            .map(|it| it["key"].clone())
            .collect()
    };
    shipper.until("/v1/loads", |it| {
        it["counts"] == json!({"awarded": 4, "expired": 2})
    });
    let before = keys();
    let mut files = files_in(&shipper.home);
    files.retain(|it| it.to_string_lossy().contains("-events-"));
    assert!(!files.is_empty());
    for file in files {
        fs::write(file, "damaged").unwrap();
    }
    assert_eq!((events(&shipper, 13), keys()), (told, before));
}
