//! No request, however damaged or large, stops a bidder's agent or makes it hold much memory.

use crate::{
    Running, Turn,
    agent::{Agent, plaintext, plaintext_of},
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
    ops::RangeFrom,
    time::Duration,
};
use tempfile::TempDir;

const BODY_BYTES_MAX: usize = 16 << 20;
/// Unchecked, one request of the largest size took 2.3 GB.
const MEMORY_BYTES_MAX: usize = 1 << 30;
/// Damaged requests that reach the handlers get each of these.
const STATUSES: [u16; 5] = [200, 400, 404, 409, 422];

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
    [
        POST,
        CSV,
        "round,auction,slot,price\r\n0,0,2,\"9\"\r\n0,0,3,\r\n",
    ],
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

fn status_on_port(agent: &Agent, bytes: &[u8], timeout: Duration) -> Option<u16> {
    let stream = TcpStream::connect(agent.host()).expect("the agent has stopped");
    stream.set_read_timeout(Some(timeout)).unwrap();
    status_on(stream, bytes)
}

/// How many requests go to the socket, and how many to the port.
fn request_count() -> usize {
    std::env::var("BULKHEAD_REQUESTS").map_or(1_500, |count| count.parse().unwrap())
}

/// The type of the body, as the page would name it.
fn kind_in(header: &str) -> &str {
    let kind = header.strip_prefix("Content-Type: ");
    kind.unwrap_or("application/json")
}

/// A message with all that goes around it.
fn posted(agent: &Agent, plaintext: Vec<u8>) -> Vec<u8> {
    let message = agent.encrypt(plaintext);
    request(agent, [b"POST /", b"Accept: */*", &message])
}

/// The same requests come through the port, damaged before they are put into a message or after.
fn damage_messages(agent: &Agent, serials: &mut RangeFrom<u64>, random: &mut Rng) {
    let mut statuses = BTreeMap::<_, usize>::new();
    for serial in serials.take(request_count()) {
        let [line, header, body] = *REQUESTS.choose(random).unwrap();
        let mut parts = [line, kind_in(header), body].map(|part| part.as_bytes().to_vec());
        let part = parts.get_mut(*[0, 0, 0, 1, 2, 2, 2, 3, 3].choose(random).unwrap());
        let is_spoiled = part.map(|part| *part = spoiled(part, random)).is_some();
        let [line, kind] = [&parts[0], &parts[1]].map(|part| String::from_utf8_lossy(part));
        let inside = plaintext_of(&kind, &line, serial, &parts[2]);
        if is_spoiled {
            let status = agent.ask_as_page(&agent.encrypt(inside.clone()));
            assert_ne!(status, 500, "{}", inside.escape_ascii());
            *statuses.entry(status).or_default() += 1;
        } else {
            let bytes = spoiled(&posted(agent, inside), random);
            let status = status_on_port(agent, &bytes, Duration::from_millis(50));
            assert_ne!(status, Some(500), "{}", bytes.escape_ascii());
        }
    }
    println!("inside messages: {statuses:?}");
    assert!(STATUSES.iter().all(|status| statuses.contains_key(status)));
}

/// Damage anywhere in a plaintext may raise its serial, and no change is read after that. So this
/// comes last.
fn damage_plaintexts(agent: &Agent, serials: &mut RangeFrom<u64>, random: &mut Rng) {
    for serial in serials.take(request_count() / 3) {
        let [line, header, body] = *REQUESTS.choose(random).unwrap();
        let sound = plaintext_of(kind_in(header), line, serial, body.as_bytes());
        let inside = spoiled(&sound, random);
        let message = agent.encrypt(inside.clone());
        let (outer, answer) = agent.ask_port("POST /", &agent.owner(), &message);
        if outer == 200 {
            let inner = agent.status_inside(&message, answer);
            assert_ne!(inner, 500, "{}", inside.escape_ascii());
        } else {
            assert_eq!(outer, 400, "{}", inside.escape_ascii());
        }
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
        ([POST, CSV], ["round,auction,price\n", "x\n", ""]),
        ([POST, CSV], ["round,auction,price\n", "x\r", ""]),
        ([POST, CSV], ["round,auction,price\n", "0,0,1\n", ""]),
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
    for _ in 0..request_count() {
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
        STATUSES
            .iter()
            .all(|&status| statuses.contains_key(&Some(status)))
    );
    let mut serials = 1..;
    damage_messages(&agent, &mut serials, random);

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

        let serial = serials.next().unwrap();
        let inside = plaintext_of(kind_in(header), line, serial, body.as_bytes());
        let status = agent.ask_as_page(&agent.encrypt(inside));
        let peak = peak_memory_bytes(&running);
        println!("{status} and {peak:?} bytes after the same through the port");
        assert!(matches!(status, 413 | 422) && peak < Some(MEMORY_BYTES_MAX));
    }

    // Only its length is wrong. The agent may hang up before all of it is written.
    let too_long = plaintext("GET /v1/status", 0, &" ".repeat(17 << 20));
    let status = status_on_port(&agent, &posted(&agent, too_long), Duration::from_secs(300));
    assert!(
        matches!(status, None | Some(400)),
        "the port has read a message of 17 MiB"
    );

    damage_plaintexts(&agent, &mut serials, random);
    assert_eq!(bid(), 200);
}
