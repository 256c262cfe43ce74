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
};

/// Starts an agent of the carrier that has one standing bid, and hears only what `hearing` leaves of each reply.
async fn standing_on(
    exchange: &Exchange,
    machine: &Machine,
    home: &Path,
    mut terms: Value,
    hearing: fn(Reply) -> Option<Reply>,
) -> Arc<Bidder> {
    let boot = || start_hearing(exchange, machine, home, hearing);
    terms["limits"] = json!({});
    terms["expires"] = "2999-01-01T00:00:00Z".into();
    let all =
        json!([{"name": "all", "terms": terms, "won": 0, "uncounted_round": 0, "refoundings": 0}]);
    let file = boot().await.archive.files_of_version(0).standing_bids;
    let real_disk = tokio::runtime::Builder::new_current_thread().build();
    let writing = files::write_checked(file, &all);
    real_disk.unwrap().block_on(writing).unwrap();
    boot().await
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

#[test]
fn folders_that_see_none_of_each_others_sheets_bid_in_the_same_auctions() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let setup = Setup {
                auctions: vec![vec![SHIPPER.to_word(), 100]; 60],
                ..Setup::default()
            };
            let exchange = Exchange::set_up(world, setup).await;
            let hide_sheets = |mut reply| {
                if let Reply::MySheets { sheets, .. } = &mut reply {
                    sheets.clear();
                }
                Some(reply)
            };
            let mut all = BTreeSet::new();
            for name in ["first", "second", "third"] {
                let home = tempfile::tempdir().unwrap();
                let machine = exchange.world.machine(name);
                let agent = standing_on(&exchange, &machine, home.path(), offers(2), hide_sheets);
                let agent = agent.await;
                exchange.world.sleep(TIMEOUT).await;
                all.extend(saved_auctions(&agent).await);
                machine.crash();
            }
            assert_eq!(all.len(), 2);
        });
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
