//! A record of many pieces must come at the pace of its link, whatever else its source is asked.

use super::{BULKY, until_read, worker};
use bulkhead_client::{Client, Config, Focus};
use bulkhead_lab::simulate::{Cluster, Scenario, stage};
use bulkhead_primitives::{OperatorId, Window};
use bulkhead_protocol::ledger::Ledger;
use bulkhead_simulator::LinkConditions;
use bulkhead_workload::Arbitrary;
use std::{sync::Arc, time::Duration};

/// Round 0 has nearly so many pieces, and every later round has one.
const PIECES: u32 = 30;
/// A piece takes 2 s, which is longer than the first wait for it.
const SLOW_BYTES_A_SECOND: u64 = 512 << 10;
const SLOW_PIECE_TIME: Duration = Duration::from_secs(2);

fn after_a_long_record(script: impl AsyncFnOnce(&Cluster)) {
    after_a_record_of(1_200, 20, script);
}

/// Runs `script` once the ledger has forgotten round 0, so that a new disk cannot compute it again.
fn after_a_record_of(auctions: u32, rounds: u64, script: impl AsyncFnOnce(&Cluster)) {
    let workload = |interface: &_| {
        let first = Arbitrary {
            rounds: 1,
            auctions,
            ..Arbitrary::default()
        };
        let mut workload = first.generate(interface);
        workload.rounds = rounds;
        workload
    };
    let mut scenario = Scenario::calm().deploying(BULKY, workload).unwrap();
    scenario.exchange_mut().period = Duration::from_secs(20);
    let script = async |cluster: &Cluster| {
        until_read(cluster, 6).await;
        script(cluster).await;
        tracing::info!(path = "script-ended");
    };
    assert_eq!(stage(0, scenario, script).unwrap().took("script-ended"), 1);
}

pub async fn client(cluster: &Cluster, machine: &str, party: usize) -> Client {
    let exchange = &cluster.scenario.exchanges[0];
    let key = exchange.keys.values().nth(party).unwrap().clone();
    let config = Config {
        engine: Some(exchange.engine.clone()),
        ..Config::new(cluster.contacts.clone(), exchange.program.name.clone(), key)
    };
    let host = cluster.world.machine(machine).boot();
    let client = Client::start(host, config).await.unwrap();
    cluster.world.sleep(Duration::from_secs(1)).await;
    client
}

async fn ledger(cluster: &Cluster) -> Arc<Ledger> {
    let log = bulkhead_audit::PublicRecord::fetch_log(&cluster.admin, 0).await;
    Arc::new(log.unwrap().ledger().unwrap())
}

/// A bidder that asks every operator about two small, stored rounds in turn.
pub async fn browse(cluster: &Cluster) {
    let client = client(cluster, "browser", 0).await;
    for round in [1, 2].into_iter().cycle() {
        let window = Window {
            round,
            ..Window::first(0)
        };
        client.results(window, &Focus::OWN).await.unwrap();
    }
}

async fn assert_audited_within(cluster: &Cluster, patience: Duration, rate: Option<u64>) {
    let world = &cluster.world;
    let auditor = client(cluster, "auditor", 0).await;
    let ledger = ledger(cluster).await;
    world.set_rate_to(&world.machine("auditor"), rate);
    let fetching = auditor.record(Window::first(0).shard(0), &ledger);
    let record = world.host().timeout(patience, fetching).await;
    assert!(
        record.is_some(),
        "the auditor has no record after {patience:?}"
    );
}

async fn assert_rebuilt_within(cluster: &Cluster, patience: Duration, rate: Option<u64>) {
    let world = &cluster.world;
    let victim = cluster.machine(&worker(6));
    world.set_rate_to(&victim, rate);
    victim.wipe();
    cluster.boot(&worker(6));
    let start = world.elapsed();
    world.sleep(Duration::from_secs(1)).await;
    while !cluster.has_rejoined(OperatorId(6)).await {
        let wait = world.elapsed() - start;
        assert!(wait < patience, "the new disk is not whole after {wait:?}");
        world.sleep(Duration::from_millis(100)).await;
    }
    world.set_rate_to(&victim, None);
}

#[test]
fn questions_about_other_rounds_do_not_hold_up_an_audit() {
    after_a_long_record(async |cluster| {
        tokio::select! {
            biased;
            () = browse(cluster) => {}
            () = assert_audited_within(cluster, Duration::from_secs(5), None) => {}
        }
    });
}

#[test]
fn an_auditor_on_a_slow_link_gets_a_long_record() {
    after_a_long_record(async |cluster| {
        let patience = 2 * PIECES * SLOW_PIECE_TIME;
        assert_audited_within(cluster, patience, Some(SLOW_BYTES_A_SECOND)).await;
    });
}

#[test]
fn a_new_disk_on_a_slow_link_gets_a_long_record() {
    after_a_long_record(async |cluster| {
        let patience = 2 * PIECES * SLOW_PIECE_TIME;
        assert_rebuilt_within(cluster, patience, Some(SLOW_BYTES_A_SECOND)).await;
    });
}

/// Three copies may be under way, and there is time for one more.
fn patience_on_a_shared_line() -> Duration {
    4 * PIECES * SLOW_PIECE_TIME
}

#[test]
fn an_auditor_on_a_shared_slow_line_gets_a_long_record() {
    after_a_long_record(async |cluster| {
        let world = &cluster.world;
        world.set_line_to(&world.machine("auditor"), Some(SLOW_BYTES_A_SECOND));
        assert_audited_within(cluster, patience_on_a_shared_line(), None).await;
    });
}

#[test]
fn a_new_disk_on_a_shared_slow_line_gets_a_long_record() {
    after_a_long_record(async |cluster| {
        let victim = cluster.machine(&worker(6));
        cluster
            .world
            .set_line_to(&victim, Some(SLOW_BYTES_A_SECOND));
        assert_rebuilt_within(cluster, patience_on_a_shared_line(), None).await;
        cluster.world.set_line_to(&victim, None);
    });
}

/// A piece takes 16 s, so each of three copies waits over 30 s for its next.
const CRAWLING_BYTES_A_SECOND: u64 = 64 << 10;
/// Three copies of six pieces take 288 s.
const CRAWLING_PATIENCE: Duration = Duration::from_secs(900);

/// A client used to give up a link that brought no whole frame for so long (finding 200).
#[test]
fn an_auditor_on_a_line_that_crawls_gets_a_record() {
    after_a_record_of(240, 60, async |cluster| {
        let world = &cluster.world;
        world.set_line_to(&world.machine("auditor"), Some(CRAWLING_BYTES_A_SECOND));
        assert_audited_within(cluster, CRAWLING_PATIENCE, None).await;
    });
}

/// Three copies of six pieces take 1,152 s, and there is time for one more.
#[test]
fn an_auditor_gives_up_no_source_whose_piece_is_still_arriving() {
    after_a_record_of(240, 90, async |cluster| {
        let world = &cluster.world;
        world.set_line_to(&world.machine("auditor"), Some(CRAWLING_BYTES_A_SECOND / 4));
        assert_audited_within(cluster, Duration::from_secs(1_536), None).await;
    });
}

/// A real line that is crowded loses links, and here they are broken.
#[test]
fn an_auditor_on_a_line_that_crawls_and_loses_links_gets_a_record() {
    after_a_record_of(240, 60, async |cluster| {
        let world = &cluster.world;
        let auditor = world.machine("auditor");
        world.set_line_to(&auditor, Some(CRAWLING_BYTES_A_SECOND));
        let breaking = async {
            loop {
                world.sleep(Duration::from_secs(25)).await;
                auditor.set_weather(Some(LinkConditions {
                    reset: 1.0,
                    ..LinkConditions::CALM
                }));
                world.sleep(Duration::from_secs(5)).await;
                auditor.set_weather(None);
            }
        };
        tokio::select! {
            biased;
            () = assert_audited_within(cluster, CRAWLING_PATIENCE, None) => {}
            () = breaking => {}
        }
    });
}

#[test]
fn a_new_disk_on_a_line_that_crawls_gets_a_record() {
    after_a_record_of(240, 60, async |cluster| {
        let world = &cluster.world;
        let victim = cluster.machine(&worker(6));
        world.set_line_to(&victim, Some(CRAWLING_BYTES_A_SECOND));
        assert_rebuilt_within(cluster, CRAWLING_PATIENCE, None).await;
        world.set_line_to(&victim, None);
    });
}

/// A journal can be open only once, and a worker stops if it cannot open one.
#[test]
fn a_record_can_be_fetched_while_it_is_read_for_its_results() {
    after_a_long_record(async |cluster| {
        let reader = client(cluster, "reader", 0).await;
        let auditor = client(cluster, "auditor", 0).await;
        let ledger = ledger(cluster).await;
        let audits = async {
            loop {
                auditor.record(Window::first(0).shard(0), &ledger).await;
            }
        };
        let readings = async {
            for round in [0, 1].repeat(3) {
                let window = Window {
                    round,
                    ..Window::first(0)
                };
                reader.results(window, &Focus::OWN).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            () = audits => {}
            () = readings => {}
        }
    });
}
