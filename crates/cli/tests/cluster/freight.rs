//! `examples/freight.bh` on a cluster, with bids as people write them.

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead, example,
};
use serde_json::{Value as Json, json};
use std::fs;
use tempfile::TempDir;

const LOADS: &str = "shipper,origin,destination,distance (miles),pickup,equipment,weight (pounds)
shipper-0,\"Norfolk, VA\",\"Columbus, OH\",571,2027-03-01,Van,\"42,000\"
shipper-0,23510,Montréal,800,2027-03-02,Reefer,30000
";

const POSTING: &str = "reference,origin,destination,distance (miles),pickup,equipment,weight
7,Gary,60601,31,2027-03-03,Flatbed,\"18,000 pounds\"
";

/// The agent's results of round 0, by auction.
fn results(agent: &Agent) -> Json {
    let stages = agent.until("/v1/rounds/0/results", |stages| stages[0].is_object());
    stages[0]["auctions"].clone()
}

/// Fills in the agent's own template.
fn upload(agent: &Agent, input: usize, rows: &str) -> (u16, Json) {
    let program = agent.until("/v1/program", Json::is_object);
    let input = &program["inputs"][input];
    let name = input["name"].as_str().unwrap();
    let rows = String::from_iter(rows.lines().map(|row| format!("0,{row}\n")));
    agent.upload(
        &format!("POST /v1/rounds/0/bids/{name}?wait_ms=300000"),
        &format!("{}{rows}", input["csv_template"].as_str().unwrap()),
    )
}

/// Doc comments and units are in the program's description, and in OpenAPI.
fn check_description(agent: &Agent) {
    let program = agent.until("/v1/program", Json::is_object);
    let fuel = &program["inputs"][1]["schema"]["properties"]["fuel"];
    assert_eq!(fuel["x-unit"], "dollars per mile");
    assert_eq!(fuel["x-maximum"], "65.535");
    assert!(
        fuel["description"]
            .to_string()
            .contains("Your fuel surcharge")
    );
    let weight = &program["parameters"]["properties"]["weight"];
    assert_eq!(weight["description"], "What it weighs.");
    assert_eq!(weight["x-unit"], "pounds");

    let (_, openapi) = agent.ask("GET /openapi.json", "");
    let schemas = &openapi["components"]["schemas"];
    assert_eq!(&schemas["Input.offers"]["properties"]["fuel"], fuel);
    let backup = &schemas["Output.backup"]["anyOf"][0]["properties"];
    assert_eq!(
        backup["carrier"]["description"],
        "The carrier that was ranked second."
    );
    let references = |name: &str| {
        let reference = format!("\"#/components/schemas/{name}\"");
        openapi.to_string().matches(&reference).count()
    };
    let names = [
        "Input.offers",
        "Parameters",
        "Output.winner",
        "Output.price",
    ];
    assert_eq!(names.map(references), [6, 2, 1, 1]);
}

#[test]
fn loads_are_awarded_in_dollars_and_only_the_shipper_learns_the_backup() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path().join("cluster");
    let loads = folder.path().join("loads.csv");
    fs::write(&loads, LOADS).unwrap();
    let _operators = Running::up(bulkhead(
        "up {} {} --auctions {}",
        &[&cluster, &example("freight"), &loads],
    ));
    let agents = ["shipper-0", "carrier-0", "carrier-1"]
        .map(|name| Agent::at(cluster.join("bidders").join(name)));
    let _running = agents.each_ref().map(Agent::start);
    let [shipper, dearer, cheaper] = &agents;

    check_description(dearer);
    let listed = dearer.until("/v1/rounds/0/auctions", |auctions| auctions[1].is_object());
    assert_eq!(
        listed[0]["parameters"],
        json!({
            "shipper": "shipper-0", "origin": "Norfolk, VA", "destination": "Columbus, OH",
            "distance": 571, "pickup": "2027-03-01", "equipment": "Van", "weight": 42_000,
        })
    );

    assert_eq!(
        upload(shipper, 0, "0,\"$2,400\",36\n1,3000,48 hours\n").0,
        200
    );
    let held = shipper.ask("GET /v1/rounds/0/bids", "").1;
    assert_eq!(
        held[0]["value"],
        json!({"reserve": "2400.00", "max_transit": 36})
    );
    let (status, problem) = upload(dearer, 1, "0,0,1.650,0,30,Van,45000,2027-03-01\n");
    assert_eq!(status, 422);
    let complaint = problem["rows"][0]["error"].to_string();
    assert!(complaint.contains("in `linehaul`: the point in 1.650 may mark thousands"));
    let (_, problem) = upload(dearer, 1, "0,0,1650.005,0,30,Van,45000,2027-03-01\n");
    let complaint = problem["rows"][0]["error"].to_string();
    assert!(complaint.contains("in `linehaul`: expected 0.00 to 42949672.95 dollars"));
    // A limit on trucks is for the whole round, and goes with its first auction.
    let (status, problem) = upload(dearer, 2, "1,5\n");
    assert_eq!(status, 422);
    assert!(
        problem["rows"][0]["error"]
            .to_string()
            .contains("first auction, 0")
    );
    assert_eq!(upload(dearer, 2, "0,5\n").0, 200);
    // In the second auction both come to $2,500.00, so lots decide.
    let offers = "0,0,\"$1,650\",$0.555/mile,30,Van,45000,2027-03-01
1,0,2100,0.5,40,Reefer,30000,2027-03-02";
    assert_eq!(upload(dearer, 1, offers).0, 200);
    for (auction, linehaul) in [(0, "1900.50"), (1, "2500")] {
        let request = format!("PUT /v1/rounds/0/bids/offers/{auction}/0?wait_ms=300000");
        let offer = json!({
            "linehaul": linehaul, "fuel": 0, "transit": 24, "trailer": "Reefer",
            "payload": 43_000, "available": "2027-02-28",
        });
        assert_eq!(cheaper.ask(&request, &offer.to_string()).0, 200);
    }

    // The command line has the same template. This carrier's flatbed suits neither load.
    let unsuited = cluster.join("bidders/carrier-2");
    let template = bulkhead("bidder {} template offers", &[&unsuited]).succeeds();
    assert!(template.contains("linehaul (dollars),fuel (dollars per mile)"));
    let file = folder.path().join("offers.csv");
    fs::write(
        &file,
        template + "0,0,0,$900,0,12,Flatbed,48000,2027-01-01\n",
    )
    .unwrap();
    bulkhead("bidder {} --round 0 upload offers {}", &[&unsuited, &file]).succeeds();

    // The shipper posts a load for the next round.
    let program = shipper.ask("GET /v1/program", "").1;
    let weight = &program["posted_parameters"]["properties"]["weight"];
    assert_eq!(weight["description"], "What it weighs.");
    let openapi = shipper.ask("GET /openapi.json", "").1.to_string();
    assert_eq!(openapi.matches("/schemas/PostedParameters").count(), 2);
    let request = "POST /v1/loads?wait_ms=300000&unusual=true";
    assert_eq!(shipper.upload(request, POSTING).0, 200);

    close(&cluster, "freight");
    let [of_shipper, of_dearer, of_cheaper] = agents.each_ref().map(results);
    assert_eq!(of_shipper[0]["public"], json!({}));
    assert_eq!(
        of_shipper[0]["private"],
        json!({"winner": "carrier-1", "price": "1966.90", "transit": 24, "backup": {"carrier": "carrier-0", "transit": 30}})
    );
    assert_eq!(
        of_cheaper[0]["private"],
        json!({"winner": "carrier-1", "price": "1966.90", "transit": 24})
    );
    assert_eq!(of_dearer[0]["private"], Json::Null);

    let tie = &of_shipper[1];
    assert_eq!(tie["private"]["price"], "2500.00");
    let mut ranked = [
        &tie["private"]["winner"],
        &tie["private"]["backup"]["carrier"],
    ];
    ranked.sort_by_key(|carrier| carrier.as_str());
    assert_eq!(ranked, ["carrier-0", "carrier-1"]);
    for (name, results) in [("carrier-0", &of_dearer), ("carrier-1", &of_cheaper)] {
        let has_won = tie["private"]["winner"] == name;
        assert_eq!(results[1]["private"]["winner"] == name, has_won);
        assert_eq!(results[1]["private"].is_null(), !has_won);
    }

    let posted = json!({
        "shipper": "shipper-0", "origin": "Gary", "destination": "60601",
        "distance": 31, "pickup": "2027-03-03", "equipment": "Flatbed", "weight": 18_000,
    });
    dearer.until("/v1/rounds/1/auctions", |auctions| {
        let mut auctions = auctions.as_array().into_iter().flatten();
        auctions.any(|auction| auction["parameters"] == posted)
    });
}
