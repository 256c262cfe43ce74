//! Enums, strings and dates, from a CSV file and the agent to the shares and back.

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead, example,
};
use serde_json::json;
use std::fs;
use tempfile::TempDir;

#[test]
fn enums_strings_and_dates_go_through_an_agent_and_a_cluster() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path();
    let auctions = cluster.join("auctions.csv");
    let listing = r#"shipper,origin,pickup,equipment
shipper-0,60601,2028-02-27,Van
shipper-0,Montréal,2028-02-27,"{""Reefer"": -5}"
"#;
    fs::write(&auctions, listing).unwrap();
    let _operators = Running::up(bulkhead(
        "up {} {} --auctions {}",
        &[&cluster, &example("equipment"), &auctions],
    ));
    let agent = Agent::at(cluster.join("bidders/carrier-0"));
    let _running = agent.start();

    let listed = agent.until("/v1/rounds/0/auctions", |auctions| auctions[1].is_object());
    let parameters = json!({
        "shipper": "shipper-0", "origin": "Montréal", "pickup": "2028-02-27", "equipment": {"Reefer": -5}
    });
    assert_eq!(listed[1]["parameters"], parameters);
    let program = agent.ask("GET /v1/program", "").1;
    let fields = &program["inputs"][0]["schema"]["properties"];
    assert_eq!(fields["equipment"]["oneOf"][0]["const"], "Van");
    assert_eq!(fields["ready"]["format"], "date");

    let bid = |place: &str, equipment, city: &str, price: u32| {
        let request = format!("PUT /v1/rounds/0/bids/trucks/{place}?wait_ms=300000");
        let truck =
            json!({"equipment": equipment, "city": city, "ready": "2028-02-27", "price": price});
        agent.ask(&request, &truck.to_string()).0
    };
    assert_eq!(bid("0/0", json!("Van"), "60601", 900), 200);
    assert_eq!(bid("1/0", json!({"Reefer": 0}), "Montréal", 100), 200);
    assert_eq!(bid("1/1", json!({"Reefer": -20}), "Montréal Est", 700), 200);
    assert_eq!(bid("1/2", json!("Tanker"), "Montréal", 1), 422);
    assert_eq!(bid("1/2", json!("Van"), "Saint-Jean-sur-Richelieu", 1), 422);

    // Another carrier undercuts it in the first auction, from a file.
    let file = cluster.join("trucks.csv");
    let rows = "round,auction,equipment,city,ready,price\n0,0,Van,60601,2028-02-26,800\n";
    fs::write(&file, rows).unwrap();
    let rival = cluster.join("bidders/carrier-1");
    bulkhead("bidder {} upload trucks {} --round 0", &[&rival, &file]).succeeds();

    close(cluster, "equipment");
    let results = agent.events("/v1/results?from=0", "").next().unwrap();
    assert_eq!(
        results["auctions"][0]["public"]["award"],
        json!({"Covered": "carrier-1"})
    );
    assert_eq!(
        results["auctions"][1]["public"]["award"],
        json!({"Covered": "carrier-0"})
    );
    let truck = json!({"equipment": {"Reefer": -20}, "city": "Montréal Est", "loads_on": "2028-02-29", "price": 700});
    assert_eq!(results["auctions"][1]["private"]["truck"], truck);
}
