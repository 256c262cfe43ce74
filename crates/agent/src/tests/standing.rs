//! Standing bids under wrong clocks, hidden sheets and outages.

use super::{
    exchange::{self, Setup},
    *,
};
use crate::{Agent, SOCKET_FILE, files};
use bulkhead_client::Config;
use bulkhead_host::{Runtime, Threads};
use bulkhead_primitives::Committee;
use bulkhead_protocol::{
    bidder::Reply,
    genesis::{Cluster, Contact},
};
use futures::FutureExt;
use serde_json::Value;
use std::{
    collections::BTreeSet,
    io::{self, Write},
    os::unix::net::UnixStream,
    path::PathBuf,
};

/// Starts an agent of the carrier that has one standing bid, and hears only what `hearing` leaves of each reply.
/// `terms` may be a list, for several.
async fn standing_on(
    exchange: &Exchange,
    machine: &Machine,
    home: &Path,
    terms: Value,
    hearing: fn(Reply) -> Option<Reply>,
) -> Arc<Bidder> {
    let boot = || start_hearing(exchange, machine, home, hearing);
    let standing = |(name, mut terms): (u32, Value)| {
        if terms["limits"].is_null() {
            terms["limits"] = json!({});
        }
        terms["expires"] = "2999-01-01T00:00:00Z".into();
        json!({"name": name.to_string(), "terms": terms, "won": 0, "uncounted_round": 0, "refoundings": 0, "edition": 0})
    };
    let all = terms.as_array().cloned().unwrap_or(vec![terms]);
    let all = Value::from_iter((0..).zip(all).map(standing));
    write(boot().await.archive.files_of_version(0).standing_bids, &all);
    boot().await
}

fn write(file: PathBuf, content: &Value) {
    let real_disk = tokio::runtime::Builder::new_current_thread().build();
    let writing = files::write_checked(file, content);
    real_disk.unwrap().block_on(writing).unwrap();
}

fn offers(wins_max: u32) -> Value {
    json!({"input": "offers", "value": {"linehaul": 400, "fuel": 0, "transit": 1}, "wins_max": wins_max})
}

async fn saved_auctions(agent: &Bidder) -> BTreeSet<u64> {
    let bids = json!(agent.bids_in_folder(0).await.unwrap());
    let bids = bids.as_array().unwrap().iter();
    let saved = bids.filter(|it| it["status"] == "saved");
    saved.map(|it| it["auction"].as_u64().unwrap()).collect()
}

/// How many auctions the party wins, if folders with these standing bids take turns and see none of each other's sheets.
/// Each may follow only the auctions with some miles.
fn wins_of_blind_folders(folders: Vec<(Value, Option<[u64; 2]>)>) -> usize {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let auctions = (0..60).map(|it| vec![SHIPPER.to_word(), it % 4]);
            let setup = Setup {
                auctions: auctions.collect(),
                ..Setup::default()
            };
            let exchange = Exchange::set_up(world, setup).await;
            let reserves = (0..60).map(|it| terms(it, 500)).collect();
            let shipper = exchange.client(SHIPPER).await;
            shipper.submit(WINDOW, reserves).await.unwrap();
            let hide_sheets = |mut reply| {
                if let Reply::MySheets { sheets, .. } = &mut reply {
                    sheets.clear();
                }
                Some(reply)
            };
            for (number, (terms, followed)) in folders.into_iter().enumerate() {
                let home = tempfile::tempdir().unwrap();
                let machine = exchange.world.machine(&format!("folder-{number}"));
                if let Some(miles) = followed {
                    let agent = start_hearing(&exchange, &machine, home.path(), Some).await;
                    write(
                        agent.archive.files_of_version(0).following,
                        &json!({"miles": miles}),
                    );
                }
                let agent = standing_on(&exchange, &machine, home.path(), terms, hide_sheets);
                let agent = agent.await;
                exchange.world.sleep(TIMEOUT).await;
                assert_eq!(saved_auctions(&agent).await.len(), 2);
                machine.crash();
            }
            let results = exchange.results(&shipper).await;
            results
                .iter()
                .filter(|(_, it)| it[0]["winner"] == "carrier-0")
                .count()
        })
}

#[test]
fn folders_that_see_none_of_each_others_sheets_win_a_cap_once() {
    assert_eq!(wins_of_blind_folders(vec![(offers(2), None); 3]), 2);
}

/// Finding 1323. A standing bid that is full keeps the other off its auctions.
#[test]
fn folders_with_other_standing_bids_keep_a_cap_though_neither_ever_sees_the_others_sheet() {
    let beside_full = |miles: [u64; 2]| {
        let mut full = offers(0);
        full["limits"] = json!({"miles": {"one_of": miles}});
        (json!([offers(2), full]), None)
    };
    let count = wins_of_blind_folders(vec![beside_full([0, 1]), beside_full([2, 3])]);
    assert_eq!(count, 2, "{count} bids count under a cap of 2");
}

#[test]
fn folders_that_follow_other_auctions_keep_a_cap_beside_hidden_sheets() {
    let folders = [[0, 1], [2, 3]].map(|miles| (offers(2), Some(miles)));
    let count = wins_of_blind_folders(folders.into());
    assert_eq!(count, 2, "{count} bids count under a cap of 2");
}

#[test]
fn an_agent_whose_clock_is_a_window_fast_places_its_standing_bids() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            let period = Duration::from_secs(120);
            let schedule = Schedule {
                round: 0,
                close: exchange.world.now() + period,
                period,
            };
            let change = Change::Reschedule {
                deployment: 0,
                schedule,
            };
            exchange.admin.change(change).await.unwrap();
            let machine = exchange.machine(CARRIER);
            machine.set_skew_millis(130_000);
            let home = tempfile::tempdir().unwrap();
            let agent = standing_on(&exchange, &machine, home.path(), offers(9), no_time).await;
            exchange.world.sleep(TIMEOUT).await;
            assert_eq!(saved_auctions(&agent).await, [0, 1, 2].into());
        });
}

/// After late results, a window may be open for less time than the agent takes to look again by itself.
#[test]
fn a_window_that_opens_wakes_the_standing_bids() {
    const TWO_STAGES: &str = "
        committee 7 tolerating 2;
        family Carrier;
        family Shipper;
        program lane(shipper: Shipper, miles: u16) {
            stage early;
            input first: [u8] once from Carrier {read: all, trust: sender};
            stage late;
            input second: [u8] once from Carrier {read: all, trust: sender};
            let (first, second) = endorse (first, second) to {trust: all};
            output bids to all = (first.count(), second.count());
        }";
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let setup = Setup {
                source: TWO_STAGES,
                ..Setup::default()
            };
            let exchange = Exchange::set_up(world, setup).await;
            let home = tempfile::tempdir().unwrap();
            let terms = json!({"input": "second", "value": 7, "wins_max": 1});
            let no_results = |reply| {
                let is_result = matches!(reply, Reply::Results(_) | Reply::Extracts(_));
                (!is_result).then_some(reply)
            };
            let machine = exchange.machine(CARRIER);
            let agent = standing_on(&exchange, &machine, home.path(), terms, no_results).await;
            exchange.admin.close(WINDOW).await;
            exchange.world.sleep(Duration::from_secs(3)).await;
            assert_eq!(saved_auctions(&agent).await, [0].into());
        });
}

/// The task that runs the standing bids is polled once, and then stands still, as if it had endless work.
#[test]
fn the_agent_answers_while_its_own_task_is_busy() {
    let home = tempfile::tempdir().unwrap();
    let contact = |operator| Contact {
        former: Vec::new(),
        root: None,
        key: exchange::operator_key(operator).public().clone(),
        control: String::new(),
        gateways: Vec::new(),
    };
    let operators = Committee::Seven.operators().map(contact).collect();
    let key = exchange::party_key(CARRIER);
    let config = Config::new(Cluster { operators }, "lane".into(), key);
    let runtime = Runtime::new(Threads { light: 2, heavy: 1 }).unwrap();
    let opening = Agent::open(runtime.host(home.path()), config, home.path(), 0);
    let mut running = Box::pin(runtime.block_on(opening).unwrap().run(Focus::OWN));
    runtime.block_on(async { assert!(running.as_mut().now_or_never().is_none()) });

    let mut stream = UnixStream::connect(home.path().join(SOCKET_FILE)).unwrap();
    stream.set_read_timeout(Some(3 * TIMEOUT)).unwrap();
    write!(stream, "GET /v1/status HTTP/1.1\r\nHost: agent\r\n\r\n").unwrap();
    let answer = io::read_to_string(stream).expect("the agent does not answer");
    assert!(answer.starts_with("HTTP/1.1 200"), "{answer}");
}
