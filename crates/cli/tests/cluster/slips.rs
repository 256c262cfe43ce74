//! What an agent does with requests that come twice, late, or by mistake.

mod requests;

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead, example, files_in,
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
fn a_file_that_is_uploaded_again_changes_nothing_unasked() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let cluster = cluster.path();
    let _operators = up(cluster, "freight");
    let (shipper, running) = agent_of(cluster, "shipper-0");
    let load = |reference: u32, reserve: &str| {
        format!("{reference},Gary,Reno,800,2140-03-04,Van,100,{reserve},48")
    };
    let upload = |round: u64, flags: &str, rows: &[String]| {
        let request = format!("POST /v1/rounds/{round}/postings?wait_ms=300000{flags}");
        doubts(shipper.upload(&request, &format!("{COLUMNS}\n{}", rows.join("\n"))))
    };
    let saved = json!([200, null, []]);
    let file = [load(7, "2400"), load(8, "900")];
    assert_eq!(upload(1, "", &file), saved);
    assert_eq!(upload(1, "", &file), saved);

    let changed = [load(9, "1"), load(7, "2500")];
    assert_eq!(upload(1, "", &changed), json!([409, ["replace"], [3]]));
    let odd = [
        load(9, "1").replace("2140", "2020"),
        load(10, "1").replace("800", "0"),
    ];
    assert_eq!(upload(1, "", &odd), json!([409, ["unusual"], [2, 3]]));
    assert_eq!(upload(1, "&dry_run=true", &odd), upload(1, "", &odd));
    assert_eq!(
        upload(1, "&dry_run=true&unusual=true", &odd),
        json!([200, null, [2, 3]])
    );
    let wrong = [load(9, "lots"), load(10, "1").replace("Van", "Boat")];
    assert_eq!(upload(1, "", &wrong), json!([422, null, [2, 3]]));
    let postings = shipper.ask("GET /v1/rounds/1/postings", "").1;
    assert_eq!(postings.as_array().unwrap().len(), 2);
    assert_eq!(postings[0]["inputs"]["terms"]["reserve"], "2400.00");
    assert_eq!(upload(1, "&replace=true", &changed[1..]), saved);

    // A withdrawal keeps what it has withdrawn.
    assert_eq!(
        shipper
            .ask("DELETE /v1/rounds/1/postings/8?wait_ms=300000", "")
            .0,
        200
    );
    let cancelled = shipper.ask("GET /v1/rounds/1/postings", "").1[1]["cancelled"].clone();
    assert_eq!(cancelled["inputs"]["terms"]["reserve"], "900.00");
    assert_eq!(cancelled["parameters"]["origin"], "Gary");

    let next_round = |round: u64| {
        close(cluster, "freight");
        shipper.until("/v1/status", |status| status["posting_round"] == round);
    };
    let is_repost = json!([409, ["repost", "revive"], [2, 3]]);
    next_round(2);
    assert_eq!(upload(1, "", &wrong), json!([422, null, [2, 3]]));
    assert_eq!(upload(2, "", &file), is_repost);
    drop(running);
    shipper.lose_folder();
    let _running = shipper.start();
    assert_eq!(upload(2, "", &file), is_repost);
    assert_eq!(upload(2, "&repost=true&revive=true", &file), saved);
    (3..7).for_each(next_round);
    shipper.until("/v1/status", |status| {
        status["latest_results"]["round"] == 4
    });
    assert_eq!(upload(6, "", &file), json!([409, ["repost"], [2, 3]]));
}

#[test]
fn an_old_file_of_offers_does_not_bid_on_the_loads_of_a_new_round() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let cluster = cluster.path();
    let _operators = up(cluster, "lane");
    let (shipper, _running) = agent_of(cluster, "shipper-0");
    let postings = "POST /v1/rounds/1/postings?wait_ms=300000";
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
    assert_eq!(
        shipper
            .upload("POST /v1/rounds/1/postings?wait_ms=300000", file)
            .0,
        200
    );
    close(cluster, "lane");
    shipper.until("/v1/status", |status| status["window"]["round"] == 1);

    let auctions = shipper.ask("GET /v1/rounds/1/auctions", "").1;
    let [kept, dropped] = [41, 42].map(|reference| {
        let mut all = auctions.as_array().unwrap().iter();
        all.find(|it| it["reference"] == reference).unwrap()["auction"].clone()
    });
    let reserves = || {
        let bids = shipper.ask("GET /v1/rounds/1/bids", "").1;
        let of = |bid: &Json| {
            (
                bid["reference"].to_string(),
                bid["value"]["reserve"].clone(),
            )
        };
        Json::from_iter(bids.as_array().unwrap().iter().map(of))
    };
    assert_eq!(reserves(), json!({"41": 5000, "42": 6000}));
    let withdrawal = format!("DELETE /v1/rounds/1/bids/terms/{dropped}/0?wait_ms=300000");
    assert_eq!(shipper.ask(&withdrawal, "").0, 200);
    assert_eq!(reserves(), json!({"41": 5000, "42": null}));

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
        (&json!(41), &kept)
    );
    assert!(carrier.until("/v1/awards", |awards| awards[0].is_object())[0]["reference"].is_null());
    let exported = shipper.text("/v1/awards.csv");
    assert!(
        exported.contains(",auction,reference,") && exported.contains(&format!(",{kept},41,")),
        "{exported}"
    );

    // A file of awards that is torn is made again.
    let mut files = files_in(&shipper.home).into_iter();
    let file = files
        .find(|it| it.with_file_name("").ends_with("awards"))
        .unwrap();
    fs::write(&file, &fs::read(&file).unwrap()[..100]).unwrap();
    let mut again = shipper.ask("GET /v1/awards", "").1;
    // Windows that are closed by hand have no time of their own.
    again[0]["time"] = awards[0]["time"].clone();
    assert_eq!(again, awards);
}

#[test]
fn a_posting_that_is_read_late_does_not_undo_the_withdrawal_that_followed_it() {
    let _turn = Turn::take();
    let cluster = TempDir::new().unwrap();
    let _operators = up(cluster.path(), "lane");
    let (shipper, _running) = agent_of(cluster.path(), "shipper-0");
    let place = "/v1/rounds/1/postings/7?wait_ms=300000";
    let finish = shipper.hold_back(&format!("PUT {place}"), r#"{"parameters": {"miles": 5}}"#);
    assert_eq!(shipper.ask(&format!("DELETE {place}"), "").0, 200);
    assert_eq!(finish().0, 409);
    assert_eq!(
        shipper.ask("GET /v1/rounds/1/postings", "").1[0]["withdrawn"],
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
        let request = format!("PUT /v1/rounds/1/{place}?wait_ms=300000");
        let (status, sent) =
            shipper.ask_with(&request, &format!("\r\nIdempotency-Key: {key}"), body);
        (status, sent["repeat"] == true)
    };
    let version =
        |list: &str| shipper.ask(&format!("GET /v1/rounds/1/{list}"), "").1[0]["version"].clone();
    let load = r#"{"parameters": {"miles": 5}}"#;
    assert_eq!(put("postings/7", "a", load), (200, false));
    let first = version("postings");
    assert_eq!(put("postings/7", "a", load), (200, true));
    assert_eq!(version("postings"), first);
    assert_eq!(put("postings/8", "a", load), (422, false));
    assert_eq!(put("postings/8", "", load), (422, false));

    close(cluster.path(), "lane");
    let listed = shipper.until("/v1/rounds/1/postings", |it| it[0]["outcome"].is_object());
    let slot = format!("bids/terms/{}/0", listed[0]["outcome"]["auction"]);
    let terms = r#"{"reserve": 5, "max_transit": 5}"#;
    assert_eq!(put(&slot, "b", terms), (200, false));
    let first = version("bids");
    drop(running);
    close(cluster.path(), "lane");
    let _running = shipper.start();
    shipper.until("/v1/status", |status| status["window"]["round"] == 2);
    assert_eq!(put("postings/7", "a", load), (200, true));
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
        for request in [
            "DELETE /v1/rounds/0/bids/terms/0/0",
            "DELETE /v1/rounds/1/postings/7",
        ] {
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
