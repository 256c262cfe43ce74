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
    io::{BufRead, BufReader, Read, Write},
    net::TcpListener,
    process::{Command, Stdio},
    sync::mpsc,
    thread,
    time::Duration,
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

/// Gives its address, and a way to wait for the next thing that has been posted there in a list.
fn receiver() -> (String, impl Fn() -> Json) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let (posts, posted) = mpsc::channel();
    thread::spawn(move || {
        for link in listener.incoming() {
            let mut link = BufReader::new(link.unwrap());
            let head = link.by_ref().lines().map(Result::unwrap);
            let head = Vec::from_iter(head.take_while(|it| !it.is_empty()));
            let length = head
                .iter()
                .find_map(|it| it.strip_prefix("content-length: "));
            let Some(length) = length else { continue };
            let mut body = vec![0; length.parse().unwrap()];
            link.read_exact(&mut body).unwrap();
            let answer = b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n";
            link.get_mut().write_all(answer).unwrap();
            for item in serde_json::from_slice::<Vec<Json>>(&body).unwrap() {
                posts.send(item).ok();
            }
        }
    });
    let next = move || posted.recv_timeout(Duration::from_secs(150)).unwrap();
    (url, next)
}

#[test]
fn a_carrier_hears_of_each_new_load_on_its_lanes_once_and_of_its_lost_bids() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let cluster = folder.path();
    let _operators = Running::up(bulkhead(
        "up {} {} --members 2",
        &[&cluster, &example("freight")],
    ));
    let agents = ["shipper-0", "carrier-0", "carrier-1"];
    let agents = agents.map(|it| Agent::at(cluster.join("bidders").join(it)));
    let [shipper, winner, loser] = &agents;
    let _running = agents.each_ref().map(Agent::start);
    let ask = |agent: &Agent, request: &str, body: Json| {
        let (status, answer) = agent.ask(request, &body.to_string());
        assert_eq!(status, 200, "{answer}");
    };
    let post = |references: &[usize]| {
        let loads = references.iter().copied().map(load).collect();
        ask(shipper, "POST /v1/loads?last_round=9", loads);
        close(cluster, "freight");
    };
    let (url, next_post) = receiver();
    ask(
        loser,
        "PUT /v1/following",
        json!({"origin": ["Norfolk, VA"]}),
    );
    let webhook =
        json!({"url": url, "after": 0, "batch": 100, "new_loads": true, "lost_bids": true});
    ask(loser, "PUT /v1/webhook", webhook);

    // The list also has the auction that takes the carrier's fleet, whatever its lane.
    let followed = |round: u64| {
        let listed = loser.ask(&format!("GET /v1/rounds/{round}/auctions"), "").1;
        let listed = listed.as_array().unwrap().iter().cloned();
        Json::from_iter(listed.filter(|it| it["parameters"]["origin"] == "Norfolk, VA"))
    };

    post(&[0, 1, 2]);
    let notice = next_post();
    assert_eq!(notice["type"], "loads.listed");
    assert_eq!(notice["data"]["round"], 1);
    let first_loads = followed(1);
    assert_eq!(notice["data"]["auctions"], first_loads);
    assert_eq!(first_loads.as_array().unwrap().len(), 2);

    let contested = &first_loads[0];
    let offer = |linehaul| {
        json!({
            "linehaul": linehaul, "fuel": "0.10", "transit": 24, "trailer": "Van", "payload": 45000,
            "available": "2099-03-01",
        })
    };
    for (carrier, linehaul) in [(winner, "$500"), (loser, "$600")] {
        let bids = json!([{"auction": contested["auction"], "value": offer(linehaul)}]);
        ask(carrier, "POST /v1/rounds/1/bids/offers", bids);
    }
    // Neither a limit of trucks nor a withdrawn bid is lost.
    ask(
        loser,
        "PUT /v1/rounds/1/bids/fleet/0/0",
        json!({"trucks": 5}),
    );
    let other = format!("/v1/rounds/1/bids/offers/{}/0", first_loads[1]["auction"]);
    ask(loser, &format!("PUT {other}"), offer("$500"));
    assert_eq!(loser.ask(&format!("DELETE {other}"), "").0, 200);
    post(&[3, 11]);
    let mut posts = [next_post(), next_post()];
    posts.sort_by_key(|it| it["type"].to_string());
    let [lost, notice] = posts;
    assert_eq!(lost["type"], "bids.lost");
    assert_eq!(
        lost["data"]["auctions"],
        json!([{"auction": contested["auction"], "load": contested["load"]}])
    );
    // The unsold load runs again, and is no news.
    let listed = followed(2);
    let (old, new): (Vec<_>, Vec<_>) =
        (listed.as_array().unwrap().iter()).partition(|it| it["load"] == first_loads[1]["load"]);
    assert_eq!([old.len(), new.len()], [1, 1]);
    assert_eq!(notice["data"]["auctions"], json!(new));

    // They are notices, so a folder that was away has the same events.
    assert_eq!(loser.ask("GET /v1/events", "").1, json!([]));
}
