//! What every route asks of a request, and what a dry run shows.

use super::{COLUMNS, agent_of, doubts, up};
use crate::{Expect, Turn, agent::Agent, agent::close, bulkhead, confirming::load};
use serde_json::{Value as Json, json};
use tempfile::TempDir;

/// The method and path of every request that the agent describes, with 1 for each of the path's parameters.
fn every_request(agent: &Agent) -> Vec<String> {
    let description = agent.ask("GET /openapi.json", "").1;
    let mut requests = Vec::new();
    for (path, operations) in description["paths"].as_object().unwrap() {
        let parts = path
            .split('/')
            .map(|it| if it.starts_with('{') { "1" } else { it });
        let path = Vec::from_iter(parts).join("/");
        for method in operations.as_object().unwrap().keys() {
            requests.push(format!("{} {path}", method.to_uppercase()));
        }
    }
    assert!(requests.len() > 40);
    requests
}

#[test]
fn every_route_refuses_an_option_that_it_does_not_know() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let _operators = up(cluster.path(), "lane");
    let (shipper, _running) = agent_of(cluster.path(), "shipper-0");
    let added = shipper.upload("POST /v1/loads?last_round=9", "reference,miles\n1,1\n");
    assert_eq!(added.0, 200);
    for (request, body) in [("DELETE /v1/loads/1", ""), ("POST /v1/loads/cancel", "[1]")] {
        assert_eq!(shipper.ask(&format!("{request}?dry_run=true"), body).0, 400);
    }
    for request in every_request(&shipper) {
        let (status, problem) = shipper.ask(&format!("{request}?dry-run=true"), "");
        let is_named = problem.to_string().contains("`dry-run`");
        assert!(status == 400 && is_named, "{request}: {status} {problem}");
    }
    assert_eq!(
        shipper.ask("GET /v1/loads/1", "").1["cancel_requested"],
        false
    );
}

#[test]
fn every_route_refuses_too_many_values() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let _operators = up(cluster.path(), "lane");
    let (shipper, _running) = agent_of(cluster.path(), "shipper-0");
    let body = format!(r#"{{"a":[{}0]}}"#, "0,".repeat(2_000_000));
    for request in every_request(&shipper) {
        if request.starts_with('P') {
            let (status, problem) = shipper.ask(&request, &body);
            let is_named = problem.to_string().contains("2000000 values");
            assert!(status == 413 && is_named, "{request}: {status} {problem}");
        }
    }
    let rows = format!("[{}0]", "0,".repeat(250_000));
    assert_eq!(shipper.ask("POST /v1/loads/cancel", &rows).0, 413);
}

#[test]
fn a_dry_run_is_refused_as_the_real_request_is_and_keeps_nothing() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let cluster = cluster.path();
    let _operators = up(cluster, "freight");
    let limit = "admin --cluster {} limit freight shipper-0 --postings 3";
    bulkhead(limit, &[&cluster.join("cluster.toml")]).succeeds();
    (0..2).for_each(|_| close(cluster, "freight"));
    let (shipper, _running) = agent_of(cluster, "shipper-0");
    let row = |reference: u32| format!("{reference},Gary,Reno,800,2140-03-04,Van,100,900,48\n");
    let upload = |path: &str, rows: &str| {
        shipper.upload(&format!("POST /v1/{path}"), &format!("{COLUMNS}\n{rows}"))
    };
    let loads = "loads?first_round=8&last_round=9";
    assert_eq!(upload(loads, &row(1)).0, 200);

    let past = row(2).replace("2140", "2020");
    let too_many = String::from_iter((2..7).map(row));
    for (path, rows, expected) in [
        (
            "loads?expires=2020-01-01T00:00:00Z",
            &row(2),
            json!([422, null, [2]]),
        ),
        ("loads?last_round=2", &row(2), json!([422, null, [2]])),
        (loads, &past, json!([409, ["unusual"], [2]])),
        (loads, &too_many, json!([422, null, [4]])),
    ] {
        let dry = upload(&format!("{path}&dry_run=true"), rows);
        assert_eq!(dry, upload(path, rows), "{path}");
        assert_eq!(doubts(dry), expected, "{path}");
    }
    assert_eq!(upload(&format!("{loads}&dry_run=true"), &row(2)).0, 200);
    assert_eq!(shipper.ask("GET /v1/loads/2", "").0, 404);
}

#[test]
fn the_round_that_the_status_offers_takes_loads_with_their_terms_while_carriers_confirm_too() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let _operators = up(cluster.path(), "freight_confirmed");
    let (shipper, _running) = agent_of(cluster.path(), "shipper-0");
    let mut offered = Vec::new();
    for window in 0..3 {
        let status = shipper.until("/v1/status", |it| {
            it["window"]["round"] == window / 2 && it["window"]["stage"] == window % 2
        });
        let body = json!([load(window)]).to_string();
        let request = format!(
            "POST /v1/loads?first_round={}&last_round=2",
            status["posting_round"]
        );
        assert_eq!(shipper.ask(&request, &body).0, 200, "{request}");
        offered.push(status["posting_round"].as_u64());
        close(cluster.path(), "freight_confirmed");
    }
    assert_eq!(offered, [Some(1), Some(1), Some(2)]);
    crate::loads::await_states(&shipper, &["open", "open", "waiting"]);
}

#[test]
fn json_is_read_as_it_was_meant_and_answered_as_described() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let _operators = up(cluster.path(), "freight");
    let (shipper, _running) = agent_of(cluster.path(), "shipper-0");
    let posting = |fields: &str| {
        let body = format!(
            r#"[{{"reference": 7.0, "parameters": {{"origin": "Gary", "destination": "Montre\u0301al",
            "pickup": "2140-03-04", "equipment": "Van", "weight": 100, {fields}}}}}]"#
        );
        shipper.ask("POST /v1/loads?last_round=1&dry_run=true", &body)
    };
    let (status, problem) = posting(r#""distance": 800, "distance": 80"#);
    assert_eq!(status, 422);
    assert!(
        problem["error"]
            .to_string()
            .contains("`distance` is given twice"),
        "{problem}"
    );
    let (status, read) = posting(r#""distance": 800.0"#);
    assert_eq!(status, 200, "{read}");
    let parameters = &read["rows"][0]["parameters"];
    assert_eq!(parameters["distance"], json!(800));
    assert_eq!(parameters["destination"], "Montréal");

    let api = shipper.ask("GET /openapi.json", "").1;
    let schemas = &api["components"]["schemas"];
    let answer = &api["paths"]["/v1/loads"]["post"]["responses"]["200"];
    let forms = &answer["content"]["application/json"]["schema"]["oneOf"];
    assert_eq!(forms[1]["$ref"], "#/components/schemas/ReadBack");
    let keys = Json::from_iter(read.as_object().unwrap().keys().cloned());
    assert_eq!(schemas["ReadBack"]["required"], keys);
    let reference = &schemas["Award"]["properties"]["reference"];
    assert_eq!(reference["type"], json!(["string", "null"]));
    assert!(schemas["Event"]["oneOf"][0]["allOf"].is_array());
    assert!(!api.to_string().contains(r#""items":false"#));
}
