//! What an agent does with requests that come twice, late, or by mistake.

mod requests;

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead, example,
};
use serde_json::{Value as Json, json};
use std::{fs, path::Path};
use tempfile::TempDir;

const COLUMNS: &str =
    "reference,origin,destination,distance,pickup,equipment,weight,terms.reserve,terms.max_transit";

fn up(cluster: &Path, rule: &str) -> Running {
    Running::up(bulkhead("up {} {}", &[&cluster, &example(rule)]))
}

fn agent_of(cluster: &Path, party: &str) -> (Agent, Running) {
    let agent = Agent::at(cluster.join("bidders").join(party));
    let running = agent.start();
    agent.until("/v1/status", |status| status["cluster"] == "connected");
    (agent, running)
}

/// The status of an answer, the flags that it asks for, and the rows that it names.
fn doubts((status, answer): (u16, Json)) -> Json {
    let rows = answer["rows"].as_array().into_iter().flatten();
    json!([
        status,
        answer["confirm"],
        Json::from_iter(rows.map(|it| it["row"].clone()))
    ])
}

#[test]
fn a_file_of_loads_is_refused_whole_if_a_row_is_wrong_or_looks_like_a_slip() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let _operators = up(cluster.path(), "freight");
    let (shipper, _running) = agent_of(cluster.path(), "shipper-0");
    let load = |reference: &str, reserve: &str| {
        format!("{reference},Gary,Reno,800,2140-03-04,Van,100,{reserve},48")
    };
    let upload = |flags: &str, rows: &[String]| {
        let request = format!("POST /v1/loads?wait_ms=300000{flags}");
        doubts(shipper.upload(&request, &format!("{COLUMNS}\n{}", rows.join("\n"))))
    };
    assert_eq!(upload("", &[load("=8", "900")]), json!([422, null, [2]]));
    let file = [load("PO 7/ü", "2400"), load("8", "900")];
    for _ in 0..2 {
        assert_eq!(upload("", &file), json!([200, null, []]));
    }
    let odd = [
        load("9", "1").replace("2140", "2020"),
        load("10", "1").replace("800", "0"),
    ];
    assert_eq!(upload("", &odd), json!([409, ["unusual"], [2, 3]]));
    assert_eq!(
        upload("&dry_run=true&unusual=true", &odd),
        json!([200, null, [2, 3]])
    );
    let wrong = [
        load("9", "lots"),
        load("10", "1").replace("Van", "Boat"),
        load(&"x".repeat(65), "1"),
        load("", "1"),
        load("11", "1"),
        load(" 11", "2"),
    ];
    assert_eq!(upload("", &wrong), json!([422, null, [2, 3, 4, 5, 7]]));
    assert_eq!(
        shipper.ask("GET /v1/loads", "").1["counts"],
        json!({"waiting": 2})
    );
    // A file refuses a formula as a reference, but a request for one load takes it.
    let parameters = &shipper.ask("GET /v1/loads/8", "").1["parameters"];
    let body = json!({ "parameters": parameters }).to_string();
    let request = "PUT /v1/loads/%3D8?wait_ms=300000";
    assert_eq!(shipper.ask(request, &body).0, 200);
    assert!(shipper.text("/v1/loads.csv").contains("\n'=8,waiting,"));

    // The file does not undo a cancellation that is not listed yet. To post that one load does.
    let place = "/v1/loads/PO%207%2F%C3%BC";
    let is_cancelled = || shipper.ask(&format!("GET {place}"), "").1["cancel_requested"].clone();
    assert_eq!(shipper.ask(&format!("DELETE {place}"), "").0, 202);
    assert_eq!(upload("", &file), json!([200, null, []]));
    assert_eq!(is_cancelled(), true);
    let parameters = &shipper.ask(&format!("GET {place}"), "").1["parameters"];
    assert_eq!(
        shipper
            .ask(
                &format!("PUT {place}"),
                &json!({"parameters": parameters}).to_string()
            )
            .0,
        200
    );
    assert_eq!(is_cancelled(), false);
}

#[test]
fn an_old_file_of_offers_does_not_bid_on_the_loads_of_a_new_round() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let cluster = cluster.path();
    let _operators = up(cluster, "lane");
    let (shipper, _running) = agent_of(cluster, "shipper-0");
    let postings = "POST /v1/loads?wait_ms=300000";
    assert_eq!(shipper.upload(postings, "reference,miles\n7,320\n").0, 200);
    close(cluster, "lane");
    let (carrier, _running) = agent_of(cluster, "carrier-0");
    let listed = carrier.until("/v1/rounds/1/auctions", |it| it[0].is_object());
    assert_eq!(listed[0]["parameters"]["miles"], 320);

    let offers =
        |cells: &str| format!("auction,linehaul,fuel,transit,Round,Miles\n0,10,0,1,{cells}\n");
    let request = "POST /v1/rounds/1/bids/offers?wait_ms=300000";
    let other = cluster.join("bidders/carrier-1");
    let file = cluster.join("offers.csv");
    let upload = |cells: &str| {
        fs::write(&file, offers(cells)).unwrap();
        bulkhead("bidder {} --round 1 upload offers {}", &[&other, &file])
    };
    for (cells, flaw) in [
        (",500", "`miles` is 500 here, but auction 0 has 320"),
        (
            "0,320",
            "`round` is 0 here, but the file is sent to round 1",
        ),
    ] {
        // The page asks for a dry run first.
        for flag in ["&dry_run=true", ""] {
            let (status, problem) = carrier.upload(&format!("{request}{flag}"), &offers(cells));
            let row = &problem["rows"][0];
            assert_eq!((status, &row["row"]), (422, &json!(2)));
            assert!(row["error"].as_str().unwrap().starts_with(flaw), "{row}");
        }
        let complaint = upload(cells).fails();
        assert!(
            complaint.contains(&format!("line 2: {flaw}")),
            "{complaint}"
        );
    }
    assert_eq!(carrier.ask("GET /v1/rounds/1/bids", "").1, json!([]));
    assert_eq!(
        bulkhead("bidder {} --round 1 sheets", &[&other]).succeeds(),
        ""
    );

    assert_eq!(carrier.upload(request, &offers("1,320")).0, 200);
    assert!(upload("1,320").succeeds().contains("saved"));
}

#[test]
fn a_posters_terms_and_awards_have_its_reference() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let cluster = cluster.path();
    let _operators = up(cluster, "lane");
    let (shipper, _running) = agent_of(cluster, "shipper-0");
    let file = "reference,miles,terms.reserve,terms.max_transit\n41,100,5000,48\n42,100,6000,48\n";
    assert_eq!(shipper.upload("POST /v1/loads?wait_ms=300000", file).0, 200);
    close(cluster, "lane");
    shipper.until("/v1/status", |status| status["window"]["round"] == 1);

    let auctions = shipper.ask("GET /v1/rounds/1/auctions", "").1;
    let [kept, dropped] = [41, 42].map(|reference| {
        let mut all = auctions.as_array().unwrap().iter();
        all.find(|it| it["reference"] == *reference.to_string())
            .unwrap()["auction"]
            .clone()
    });
    let withdrawal = format!("DELETE /v1/rounds/1/bids/terms/{dropped}/0?wait_ms=300000");
    assert_eq!(shipper.ask(&withdrawal, "").0, 200);
    assert_eq!(
        shipper.ask("GET /v1/rounds/1/bids", "").1[0]["reference"],
        "42"
    );

    let (carrier, _running) = agent_of(cluster, "carrier-0");
    let offers = format!(
        "round,auction,linehaul,fuel,transit,note\n1,{kept},10,0,1,hot\n1,{dropped},10,0,1,\n"
    );
    let (status, sent) = carrier.upload("POST /v1/rounds/1/bids/offers?wait_ms=300000", &offers);
    assert_eq!(
        (status, &sent["notes"]),
        (200, &json!(["passed over the column `note`"]))
    );
    close(cluster, "lane");
    let awards = shipper.until("/v1/awards", |awards| awards[0].is_object());
    assert_eq!(awards.as_array().unwrap().len(), 1);
    assert_eq!(
        (&awards[0]["reference"], &awards[0]["auction"]),
        (&json!("41"), &kept)
    );
    assert!(carrier.until("/v1/awards", |awards| awards[0].is_object())[0]["reference"].is_null());
    let exported = shipper.text("/v1/awards.csv");
    assert!(
        exported.contains(",auction,reference,") && exported.contains(&format!(",{kept},41,")),
        "{exported}"
    );
}

#[test]
fn a_posting_that_is_read_late_does_not_undo_the_withdrawal_that_followed_it() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let _operators = up(cluster.path(), "lane");
    let (shipper, _running) = agent_of(cluster.path(), "shipper-0");
    let place = "/v1/loads/7?wait_ms=300000";
    assert_eq!(
        shipper
            .ask(&format!("PUT {place}"), r#"{"parameters": {"miles": 4}}"#)
            .0,
        200
    );
    let finish = shipper.hold_back(&format!("PUT {place}"), r#"{"parameters": {"miles": 5}}"#);
    assert_eq!(shipper.ask(&format!("DELETE {place}"), "").0, 202);
    assert_eq!(finish().0, 409);
    assert_eq!(
        shipper.ask("GET /v1/loads/7", "").1["cancel_requested"],
        true
    );
}

#[test]
fn a_named_request_is_signed_once_and_answered_after_a_restart_and_the_close() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let _operators = up(cluster.path(), "lane");
    let (shipper, running) = agent_of(cluster.path(), "shipper-0");
    let put = |place: &str, key: &str, body: &str| {
        let request = format!("PUT /v1/{place}?wait_ms=300000");
        let (status, sent) =
            shipper.ask_with(&request, &format!("\r\nIdempotency-Key: {key}"), body);
        (status, sent["repeat"] == true)
    };
    let version =
        |list: &str| shipper.ask(&format!("GET /v1/rounds/1/{list}"), "").1[0]["version"].clone();
    let load = r#"{"parameters": {"miles": 5}}"#;
    assert_eq!(put("loads/7", "a", load), (200, false));
    assert_eq!(put("loads/7", "a", &load.replace('5', "6")), (200, true));
    assert_eq!(
        shipper.ask("GET /v1/loads/7", "").1["parameters"]["miles"],
        5
    );
    assert_eq!(put("loads/8", "a", load), (422, false));
    assert_eq!(put("loads/8", "", load), (422, false));

    close(cluster.path(), "lane");
    let listed = shipper.until("/v1/loads/7", |it| it["state"] == "open");
    let slot = format!("rounds/1/bids/terms/{}/0", listed["run"]["auction"]);
    let terms = r#"{"reserve": 5, "max_transit": 5}"#;
    assert_eq!(put(&slot, "b", terms), (200, false));
    let first = version("bids");
    drop(running);
    close(cluster.path(), "lane");
    let _running = shipper.start();
    shipper.until("/v1/status", |status| status["window"]["round"] == 2);
    assert_eq!(put("loads/7", "a", load), (200, true));
    assert_eq!(put(&slot, "b", terms), (200, true));
    assert_eq!(put(&slot, "c", terms), (409, false));
    assert_eq!(version("bids"), first);
}

#[test]
fn a_revoked_party_is_told_so() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let _operators = up(cluster.path(), "lane");
    let (shipper, running) = agent_of(cluster.path(), "shipper-0");
    let (other, _running) = agent_of(cluster.path(), "shipper-1");
    let file = cluster.path().join("cluster.toml");
    bulkhead("admin --cluster {} revoke lane shipper-0", &[&file]).succeeds();
    let is_told = || {
        shipper.until("/v1/status", |status| status["cluster"] == "revoked");
        for request in ["DELETE /v1/rounds/0/bids/terms/0/0", "DELETE /v1/loads/7"] {
            let (status, problem) = shipper.ask(request, "");
            assert!(
                status == 403 && problem.to_string().contains("revoked"),
                "{problem}"
            );
        }
    };
    is_told();
    drop(running);
    let _running = shipper.start();
    is_told();
    assert_eq!(other.ask("GET /v1/status", "").1["cluster"], "connected");
}
