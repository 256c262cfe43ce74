//! More disks are lost than the protocol bears, in a shard that was added after the deployment.
//!
//! Rounds must then wait and not guess, and no operator may pass for recovered meanwhile. These are
//! the schedules that seeds 71,202,539 and 71,202,555 once drew (journal/bugs/1487 and 1488).

use bulkhead_client::Fate;
use bulkhead_lab::simulate::{Cluster, Member, Scenario, Staged, stage};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::admin::Word;
use bulkhead_simulator::LinkConditions;
use bulkhead_workload::Arbitrary;
use std::time::Duration;

const PAUSE: Duration = Duration::from_secs(10);
/// The first round that has the added shards.
const ROUND: u64 = 2;

/// The script starts once a sheet is saved in each added shard, long before the close.
fn with_saved_sheets(script: impl AsyncFnOnce(&Cluster)) -> Staged {
    let mut scenario = Scenario::of_lane(&Arbitrary {
        rounds: ROUND + 1,
        auctions: 6,
        members: 6,
        ..Arbitrary::default()
    });
    scenario.exchange_mut().period = 6 * PAUSE;
    scenario.workers = 3;
    scenario.policy.spares = 1;
    scenario.policy.worker_lost_ms = 3_000;
    let staged = stage(0, scenario, async |cluster| {
        let deployed = cluster
            .admin
            .agreed(|status| status.deployments.first()?.closes);
        deployed.await;
        let exchange = &cluster.scenario.exchanges[0];
        cluster.reshard(exchange, 3).await.unwrap();
        while !(has_saved_sheet(cluster, 1) && has_saved_sheet(cluster, 2)) {
            cluster.world.sleep(PAUSE / 10).await;
        }
        script(cluster).await;
        tracing::info!(path = "script-ended");
    });
    let staged = staged.unwrap();
    assert_eq!(staged.took("script-ended"), 1);
    staged
}

fn has_saved_sheet(cluster: &Cluster, index: u16) -> bool {
    let facts = cluster.history.facts();
    facts.sheets.iter().any(|(id, sent)| {
        let shard = sent.sheet.header.shard;
        (shard.window.round, shard.index) == (ROUND, index)
            && facts.fates.get(id) == Some(&Fate::Saved)
    })
}

fn has_results(cluster: &Cluster) -> bool {
    let facts = cluster.history.facts();
    facts.results.keys().any(|(it, _)| it.round == ROUND)
}

fn nodes(cluster: &Cluster, operator: u8) -> Vec<Member> {
    Vec::from_iter(cluster.nodes_of(OperatorId(operator)).map(Member::Node))
}

fn workers(cluster: &Cluster, operator: u8) -> Vec<Member> {
    nodes(cluster, operator).split_off(1)
}

fn wipe_workers(cluster: &Cluster, operator: u8) {
    for worker in workers(cluster, operator) {
        cluster.machine(&worker).wipe();
        cluster.boot(&worker);
    }
}

/// Both by its status, which a person reads, and by what the simulator asks before its next fault.
async fn assert_is_not_back(cluster: &Cluster, operator: u8) {
    let operator = OperatorId(operator);
    let statuses = cluster.admin.statuses(PAUSE / 10).await;
    let mut workers = statuses[&operator].workers.iter();
    assert!(workers.any(|it| (it.serving as usize) < it.shards.len()));
    assert!(
        !cluster.has_rejoined(operator).await,
        "{operator} passes for recovered"
    );
}

#[test]
fn three_empty_disks_wait_for_a_dead_operator_and_then_need_nobody() {
    let staged = with_saved_sheets(async |cluster| {
        for node in nodes(cluster, 2) {
            cluster.machine(&node).crash();
        }
        wipe_workers(cluster, 4);
        wipe_workers(cluster, 6);
        cluster.world.sleep(PAUSE).await;
        assert_is_not_back(cluster, 4).await;
        assert_is_not_back(cluster, 6).await;

        // Its control node takes the workers for lost, and gives their shards to the spare.
        let slow = LinkConditions {
            delay: Duration::from_secs(4)..Duration::from_secs(5),
            ..LinkConditions::CALM
        };
        for weather in [Some(slow), None] {
            for node in nodes(cluster, 0) {
                cluster.machine(&node).set_weather(weather.clone());
            }
            // The spare is heard a little sooner than its siblings.
            cluster.machine(&workers(cluster, 0)[2]).set_weather(None);
            cluster.world.sleep(PAUSE / 2).await;
        }
        wipe_workers(cluster, 1);
        cluster.world.sleep(6 * PAUSE).await;
        assert!(!has_results(cluster));
        for node in nodes(cluster, 2) {
            cluster.boot(&node);
        }
    });
    assert!(staged.took("shard-moved") > 0);
    assert_eq!(staged.took("worker-vouched"), 0);
}

/// Shard 1 cannot be rebuilt while two of its workers are down, though the first shard can.
fn stop_two_workers_of_shard_1(cluster: &Cluster) -> [Member; 2] {
    [1, 3].map(|operator| {
        let worker = workers(cluster, operator).remove(1);
        for stopped in &workers(cluster, operator)[1..] {
            cluster.machine(stopped).crash();
        }
        worker
    })
}

#[test]
fn all_disks_may_be_lost_in_turn_if_each_waits_for_the_added_shards_too() {
    with_saved_sheets(async |cluster| {
        let stopped = stop_two_workers_of_shard_1(cluster);
        wipe_workers(cluster, 6);
        cluster.world.sleep(PAUSE).await;
        assert_is_not_back(cluster, 6).await;
        stopped.iter().for_each(|it| cluster.boot(it));
        for next in [5, 3, 0, 1, 2, 4] {
            for operator in cluster.scenario.committee.operators() {
                while !cluster.has_rejoined(operator).await {
                    cluster.world.sleep(PAUSE / 100).await;
                }
            }
            assert!(!has_results(cluster));
            wipe_workers(cluster, next);
        }
    });
}

#[test]
fn six_disks_that_are_lost_without_that_wait_do_not_outvote_the_seventh() {
    with_saved_sheets(async |cluster| {
        stop_two_workers_of_shard_1(cluster);
        for operator in [6, 5, 0, 3, 1, 2] {
            wipe_workers(cluster, operator);
            cluster.world.sleep(PAUSE / 5).await;
        }
        cluster.world.sleep(6 * PAUSE).await;
        assert!(!has_results(cluster));
        // The one disk that is left has every saved sheet, which the simulation checks at its end.
        for operator in [6, 5, 0, 3, 1, 2].map(OperatorId) {
            for waiting in cluster.waiting(operator).await {
                assert_eq!(waiting.word, Word::Lost);
                cluster.vouch(operator, &waiting).await;
            }
        }
    });
}
