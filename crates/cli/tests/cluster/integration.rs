//! The program in `docs/integration.md`, and the webhooks that it takes.

use crate::{
    Expect, Running, Turn,
    agent::{Agent, close},
    bulkhead,
    documents::blocks,
    example,
};
use serde_json::{Value as Json, json};
use std::{
    io::{BufRead, BufReader},
    process::{Command, Stdio},
};
use tempfile::TempDir;

const GUIDE: &str = include_str!("../../../../docs/integration.md");
const FOLLOWED: usize = 1_000;
const DESTINATION: &str = "=1');\"<b>Zürich\\";
/// The program prints between the agent's answer and its own note of it. This kills it there.
const DIE_AT_THE_ANSWER: &str =
    "import os\nprint = lambda *_, file=None, flush=False: file or os.kill(os.getpid(), 9)\n";
const STORED: &str = "import sqlite3
for (body,) in sqlite3.connect('haul.db').execute('SELECT body FROM events ORDER BY rowid'): print(body)";

fn load(reference: usize) -> Json {
    let origin = match reference % 11 {
        0 => "Dallas, TX",
        1..=5 => "Norfolk, VA",
        _ => "Richmond, VA",
    };
    json!({
        "reference": reference,
        "parameters": {
            "origin": origin, "destination": DESTINATION, "distance": 300,
            "pickup": "2099-03-01", "equipment": "Van", "weight": 20_000,
        },
        "inputs": {"terms": {"reserve": "$900", "max_transit": 48}},
    })
}

#[test]
fn the_integration_bids_once_and_stores_every_award_whoever_is_killed() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path().join("cluster");
    let _operators = Running::up(bulkhead(
        "up {} {} --members 1",
        &[&cluster, &example("freight")],
    ));
    let [shipper, carrier] =
        ["shipper-0", "carrier-0"].map(|it| Agent::at(cluster.join("bidders").join(it)));
    let _shipping = shipper.start();
    let running = carrier.start();
    let python = |script: &str| {
        let mut command = Command::new("python3");
        command.args(["-Xutf8", "-c", script]).arg(&carrier.home);
        command.current_dir(&folder).stdout(Stdio::piped());
        command
    };
    let (.., script) = blocks(GUIDE).find(|it| it.0 == "python").unwrap();

    // Quotas hold from the first round that is not open. The carrier's has no room for a second bid.
    for quota in [
        "shipper-0 --bids 1100 --postings 1100",
        "carrier-0 --bids 1000",
    ] {
        let words = format!("admin --cluster {{}} limit freight {quota}");
        bulkhead(&words, &[&cluster.join("cluster.toml")]).succeeds();
    }
    close(&cluster, "freight");
    close(&cluster, "freight");
    let loads: Json = (0..FOLLOWED / 10 * 11).map(load).collect();
    let (status, answer) = shipper.ask("POST /v1/loads", &loads.to_string());
    assert_eq!(status, 200, "{answer}");
    close(&cluster, "freight");

    let killed = python(&format!("{DIE_AT_THE_ANSWER}{script}")).status();
    assert_eq!(killed.unwrap().code(), None);
    let versions = || -> Vec<Json> {
        let is_saved = |it: &Json| it["status"] == "saved";
        let bids = carrier.until("/v1/rounds/3/bids", |it| {
            it.as_array().unwrap().iter().all(is_saved)
        });
        let bids = bids.as_array().unwrap().iter();
        bids.map(|it| json!([it["auction"], it["version"]]))
            .collect()
    };
    let signed = versions();
    assert_eq!(signed.len(), FOLLOWED);
    drop(running);
    let mut program = Running(python(script).spawn().unwrap());
    let running = carrier.start();
    let mut printed = BufReader::new(program.0.stdout.take().unwrap()).lines();
    let answer = printed.next().unwrap().unwrap();
    assert!(answer.contains("'repeat': True"), "{answer}");
    assert_eq!(versions(), signed);

    // The receiver is down when the awards come, and the agent is killed once it has begun to deliver them.
    drop(program);
    close(&cluster, "freight");
    carrier.until("/v1/webhook", |it| it["failure"].is_string());
    let _program = Running(python(script).spawn().unwrap());
    carrier.until("/v1/webhook", |it| it["delivered"] != 0);
    drop(running);
    let _running = carrier.start();
    let latest = carrier.ask("GET /v1/status", "").1["latest_event"].clone();
    carrier.until("/v1/webhook", |it| it["delivered"] == latest);

    let stored = python(STORED).succeeds();
    let stored: Vec<Json> = stored.lines().map(|it| it.parse().unwrap()).collect();
    assert_eq!(stored.len(), FOLLOWED);
    assert!(stored.is_sorted_by_key(|it| it["id"].as_u64()));
    for (event, bid) in stored.iter().zip(&signed) {
        assert_eq!(event["type"], "award.made");
        assert_eq!(event["data"]["auction"], bid[0]);
        assert_eq!(event["data"]["parameters"]["destination"], DESTINATION);
        assert_eq!(event["data"]["outputs"]["price"], "900.00");
    }
    assert_eq!(carrier.ask("GET /v1/events", "").1, json!(stored));
    assert_eq!(
        carrier.ask(&format!("GET /v1/events?after={latest}"), "").1,
        json!([])
    );
    assert_eq!(carrier.ask("GET /v1/events?after=1001", "").0, 422);
}
