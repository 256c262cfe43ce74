//! No request, however damaged or large, stops a bidder's agent or makes it hold much memory.

use crate::{
    Running, Turn,
    agent::{Agent, plaintext},
    bulkhead, example,
};
use bulkhead_host::Rng;
use bulkhead_simulator::damage::{awkward_number, damaged};
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use std::{
    collections::BTreeMap,
    fs,
    io::{Read, Write},
    net::TcpStream,
    time::Duration,
};
use tempfile::TempDir;

const BODY_BYTES_MAX: usize = 16 << 20;
/// Unchecked, one request of the largest size took 2.3 GB.
const MEMORY_BYTES_MAX: usize = 1 << 30;

/// Sound requests: the line, a header, and the body.
const REQUESTS: [[&str; 3]; 11] = [
    ["GET /v1/status", "Accept: */*", ""],
    ["GET /v1/program", "Range: bytes=0-9", ""],
    ["GET /v1/rounds/0/auctions", "Accept: */*", ""],
    ["GET /v1/rounds/0/bids", "Accept: */*", ""],
    ["GET /v1/rounds/0/results", "Accept: */*", ""],
    ["GET /v1/results?from=0", "Last-Event-ID: 0-0", ""],
    ["GET /main.js", "Accept: */*", ""],
    [
        "PUT /v1/rounds/0/bids/offers/0/1?wait_ms=0",
        "Accept: */*",
        r#"{"price": 7}"#,
    ],
    [
        "DELETE /v1/rounds/0/bids/offers/0/1?wait_ms=0",
        "Accept: */*",
        "",
    ],
    [POST, CSV, "auction,slot,price\r\n0,2,\"9\"\r\n0,3,\r\n"],
    [
        POST,
        JSON,
        r#"[{"auction": 0, "value": {"price": 8}}, {"auction": 0, "slot": 4, "withdraw": true}]"#,
    ],
];
const POST: &str = "POST /v1/rounds/0/bids/offers?wait_ms=0";
const CSV: &str = "Content-Type: text/csv";
const JSON: &str = "Content-Type: application/json";

fn request(agent: &Agent, [line, header, body]: [&[u8]; 3]) -> Vec<u8> {
    let rest = format!(
        "\r\n{}\r\nContent-Length: {}\r\n\r\n",
        agent.owner(),
        body.len()
    );
    [line, b" HTTP/1.1\r\n", header, rest.as_bytes(), body].concat()
}

/// With damage to its bytes, or another number in place of one.
fn spoiled(text: &[u8], random: &mut Rng) -> Vec<u8> {
    let digits: Vec<_> = (0..text.len())
        .filter(|&place| text[place].is_ascii_digit())
        .collect();
    match digits.choose(random).filter(|_| random.random()) {
        Some(&at) => [
            &text[..at],
            awkward_number(0, random).to_string().as_bytes(),
            &text[at + 1..],
        ]
        .concat(),
        None => {
            let (before, rest) = text.split_at(random.random_range(0..=text.len()));
            [before, &damaged(rest, random)].concat()
        }
    }
}

/// The answer's status. There is none if the agent hangs up, or has not answered in so long.
fn status(agent: &Agent, bytes: &[u8], timeout: Duration) -> Option<u16> {
    let stream = agent.connect();
    stream.set_read_timeout(Some(timeout)).unwrap();
    status_on(stream, bytes)
}

fn status_on(mut stream: impl Read + Write, bytes: &[u8]) -> Option<u16> {
    let mut start = [0; 12];
    stream
        .write_all(bytes)
        .and_then(|()| stream.read_exact(&mut start))
        .ok()?;
    Some(str::from_utf8(&start[9..]).unwrap().parse().unwrap())
}

/// The same requests come through the port, damaged before they are encrypted or after.
fn damage_messages(agent: &Agent, random: &mut Rng) {
    for serial in 1..=500 {
        let [line, _, body] = REQUESTS.choose(random).unwrap();
        let mut inside = plaintext(line, serial, body);
        let is_spoiled_inside = random.random();
        if is_spoiled_inside {
            inside = spoiled(&inside, random);
        }
        let mut bytes = request(agent, [b"POST /", b"Accept: */*", &agent.encrypt(inside)]);
        if !is_spoiled_inside {
            bytes = spoiled(&bytes, random);
        }
        let stream = TcpStream::connect(agent.host()).expect("the agent has stopped");
        let timeout = Duration::from_millis(50);
        stream.set_read_timeout(Some(timeout)).unwrap();
        let status = status_on(stream, &bytes);
        assert_ne!(status, Some(500), "{}", bytes.escape_ascii());
    }
    let sound = agent.encrypt(plaintext("GET /v1/status", 0, ""));
    assert_eq!(agent.ask_as_page(&sound), 200);
}

/// Bodies that are just within one limit or another, and cost the most to read or to complain
/// about.
fn floods() -> impl Iterator<Item = ([&'static str; 2], String)> {
    const PUT: &str = REQUESTS[7][0];
    let shapes = [
        ([POST, JSON], ["[", "0,", "0]"]),
        ([POST, JSON], ["[", "[", ""]),
        (
            [POST, JSON],
            ["[", r#"{"auction":0,"value":{"price":1}},"#, "0]"],
        ),
        ([POST, CSV], ["auction,price\n", "x\n", ""]),
        ([POST, CSV], ["auction,price\n", "x\r", ""]),
        ([POST, CSV], ["auction,price\n", "0,1\n", ""]),
        ([POST, CSV], ["", ",", ""]),
        ([PUT, JSON], ["[", "[0],", "0]"]),
        ([PUT, JSON], ["[", r#"{"":0},"#, "0]"]),
        ([PUT, JSON], ["", "9", ""]),
    ];
    shapes.into_iter().flat_map(|(head, [start, item, end])| {
        let most = (BODY_BYTES_MAX - 32) / item.len();
        [249_000, 999_000, most]
            .map(|count| (head, [start, &item.repeat(count.min(most)), end].concat()))
    })
}

/// Where the system tells.
fn peak_memory_bytes(process: &Running) -> Option<usize> {
    let status = fs::read_to_string(format!("/proc/{}/status", process.0.id())).ok()?;
    Some(
        status
            .split_once("VmHWM:")?
            .1
            .split_whitespace()
            .next()?
            .parse::<usize>()
            .ok()?
            << 10,
    )
}

/// Set `BULKHEAD_REQUESTS` for more of them.
#[test]
fn bad_requests_harm_no_agent() {
    let _turn = Turn::take();
    let folder = TempDir::new().unwrap();
    let agent = Agent::at(folder.path().join("bidders/carrier-0"));
    let _operators = Running::up(bulkhead("up {} {}", &[&folder.path(), &example("tender")]));
    let running = agent.start();
    let bid = || {
        agent
            .ask(
                "PUT /v1/rounds/0/bids/offers/0/0?wait_ms=300000",
                r#"{"price": 1}"#,
            )
            .0
    };
    assert_eq!(bid(), 200);

    let (random, mut statuses) = (&mut Rng::seed_from_u64(0), BTreeMap::<_, usize>::new());
    for _ in 0..std::env::var("BULKHEAD_REQUESTS").map_or(1_500, |count| count.parse().unwrap()) {
        let mut parts = REQUESTS
            .choose(random)
            .unwrap()
            .map(|part| part.as_bytes().to_vec());
        let part = parts.get_mut(*[0, 0, 0, 1, 2, 2, 2, 3].choose(random).unwrap());
        let is_spoiled = part.map(|part| *part = spoiled(part, random)).is_some();
        let whole = request(&agent, parts.each_ref().map(Vec::as_slice));
        let bytes = if is_spoiled {
            whole
        } else {
            spoiled(&whole, random)
        };
        // A request that is cut short is never answered.
        let status = status(&agent, &bytes, Duration::from_millis(50));
        assert_ne!(status, Some(500), "{}", bytes.escape_ascii());
        *statuses.entry(status).or_default() += 1;
    }
    println!("{statuses:?}");
    assert!(
        [200, 400, 404, 409, 422]
            .iter()
            .all(|&status| statuses.contains_key(&Some(status)))
    );
    damage_messages(&agent, random);

    for ([line, header], body) in floods() {
        let bytes = request(&agent, [line, header, &body].map(str::as_bytes));
        let (status, peak) = (
            status(&agent, &bytes, Duration::from_secs(300)),
            peak_memory_bytes(&running),
        );
        println!(
            "{status:?} and {peak:?} bytes after {body:.40?}",
            body = &body[..30]
        );
        assert!(matches!(status, Some(413 | 422)) && peak < Some(MEMORY_BYTES_MAX));
    }
    assert_eq!(bid(), 200);
}
