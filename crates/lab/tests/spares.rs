//! A lost worker's shard moves to a spare, even while two other operators are down.

use bulkhead_client::Fate;
use bulkhead_devnet::local::Node;
use bulkhead_lab::simulate::{Cluster, Member, Scenario, Staged, stage};
use bulkhead_primitives::{OperatorId, Time, Window};
use bulkhead_simulator::Machine;
use bulkhead_workload::Arbitrary;
use std::time::Duration;

/// Long enough for the whole least time.
const PERIOD: Duration = Duration::from_secs(60);
const SECOND: Duration = Duration::from_secs(1);
const SPARE: u16 = 2;

fn staged(script: impl AsyncFnOnce(&Cluster, Time)) -> Staged {
    staged_with(0, true, script)
}

/// Each operator has two shards, and three workers.
fn staged_with(seed: u64, all_reserve: bool, script: impl AsyncFnOnce(&Cluster, Time)) -> Staged {
    let workload = Arbitrary {
        rounds: 3,
        auctions: 6,
        members: 4,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    let exchange = scenario.exchange_mut();
    exchange.program.shards = 2;
    exchange.period = PERIOD;
    scenario.workers = 3;
    scenario.policy.spares = 1;
    scenario.all_reserve = all_reserve;
    let staged = stage(seed, scenario, async |cluster| {
        let first_close = cluster.admin.agreed(|status| {
            let deployment = status.deployments.first()?;
            deployment
                .closes
                .filter(|_| deployment.open == Window::first(0))
        });
        let unix_micros = first_close.await;
        script(cluster, Time { unix_micros } + PERIOD).await;
        tracing::info!(path = "script-ended");
    })
    .unwrap();
    assert_eq!(staged.took("script-ended"), 1);
    staged
}

fn worker(operator: u8, worker: u16) -> Member {
    Member::Node(Node {
        operator: OperatorId(operator),
        worker: Some(worker),
    })
}

fn last_two_operators(cluster: &Cluster) -> Vec<Member> {
    let nodes = cluster.nodes().filter(|node| node.operator.0 >= 5);
    nodes.map(Member::Node).collect()
}

fn crash(cluster: &Cluster, members: &[Member]) {
    members.iter().for_each(|it| cluster.machine(it).crash());
}

fn boot(cluster: &Cluster, members: &[Member]) {
    members.iter().for_each(|it| cluster.boot(it));
}

fn took(cluster: &Cluster, path: &str) -> u64 {
    cluster.world.paths().get(path).map_or(0, |it| *it)
}

async fn until(cluster: &Cluster, moment: Time) {
    cluster.world.host().sleep_until_wall_clock(moment).await;
}

async fn until_all_have_read(cluster: &Cluster, round: u64) {
    let readers = || {
        let facts = cluster.history.facts();
        facts
            .results
            .keys()
            .filter(|(it, _)| it.round == round)
            .count()
    };
    while readers() < cluster.scenario.exchanges[0].keys.len() {
        cluster.world.sleep(Duration::from_millis(20)).await;
    }
}

/// Time passes only on wires and in timers here, so the bound is a count and the same everywhere.
fn stop_in_the_rush_with_two_down(
    victims: &[Member],
    stop: fn(&Machine),
    revive: fn(&Cluster, &Member),
) {
    let staged = staged(async |cluster, close| {
        // Bidders have bid halfway through the window.
        until(cluster, close - 20 * SECOND).await;
        crash(cluster, &last_two_operators(cluster));
        until(cluster, close - SECOND).await;
        victims.iter().for_each(|it| stop(&cluster.machine(it)));
        until_all_have_read(cluster, 1).await;
        let wait = cluster.world.now().since(close);
        assert!(wait < 30 * SECOND, "{wait:?}");
        victims.iter().for_each(|it| revive(cluster, it));
        until_all_have_read(cluster, 2).await;
        assert!(
            cluster
                .history
                .facts()
                .fates
                .values()
                .all(|it| *it == Fate::Saved)
        );
        boot(cluster, &last_two_operators(cluster));
    });
    assert_eq!(staged.took("shard-moved"), victims.len() as u64);
    assert_eq!(staged.took("mirror-inherited"), victims.len() as u64);
}

#[test]
fn a_worker_dies_in_the_rush_while_two_operators_are_down() {
    stop_in_the_rush_with_two_down(&[worker(0, 1)], Machine::crash_silently, Cluster::boot);
}

#[test]
fn a_worker_is_paused_in_the_rush_while_two_operators_are_down() {
    stop_in_the_rush_with_two_down(&[worker(0, 1)], Machine::pause, |cluster, victim| {
        cluster.machine(victim).resume();
    });
}

#[test]
fn four_of_the_five_workers_that_serve_a_shard_are_lost_with_their_disks() {
    let victims = Vec::from_iter((0..4).map(|operator| worker(operator, 0)));
    stop_in_the_rush_with_two_down(&victims, Machine::wipe, Cluster::boot);
}

/// A mirror has no records, and those of the first round are then only with the two that are down.
#[test]
fn with_all_five_lost_the_spares_wait_for_the_records_and_lose_no_bid() {
    let victims = Vec::from_iter((0..5).map(|operator| worker(operator, 0)));
    let staged = staged(async |cluster, close| {
        // They never see the second round's bids.
        until(cluster, close - 40 * SECOND).await;
        crash(cluster, &last_two_operators(cluster));
        until(cluster, close - SECOND).await;
        victims.iter().for_each(|it| cluster.machine(it).wipe());
        until(cluster, close + 30 * SECOND).await;
        boot(cluster, &last_two_operators(cluster));
        boot(cluster, &victims);
    });
    assert_eq!(staged.took("mirror-inherited"), 5);
}

#[test]
fn one_spare_takes_the_shards_of_two_workers() {
    stop_in_the_rush_with_two_down(&[worker(0, 0), worker(0, 1)], Machine::crash, Cluster::boot);
}

#[test]
fn a_spare_that_dies_in_the_rush_moves_no_close() {
    let staged = staged(async |cluster, close| {
        until(cluster, close - 40 * SECOND).await;
        crash(cluster, &last_two_operators(cluster));
        until(cluster, close - 8 * SECOND).await;
        cluster.machine(&worker(0, SPARE)).crash_silently();
        until_all_have_read(cluster, 1).await;
        let wait = cluster.world.now().since(close);
        assert!(wait < 3 * SECOND, "{wait:?}");
        cluster.boot(&worker(0, SPARE));
        boot(cluster, &last_two_operators(cluster));
    });
    assert_eq!(staged.took("mirror-dropped"), 2);
    assert_eq!(staged.took("shard-moved"), 0);
}

/// The spare stands still while the bids come. Its mirror is whole, and has none of them.
#[test]
fn a_spare_does_not_go_on_from_a_mirror_that_was_dropped() {
    let staged = staged(async |cluster, close| {
        until(cluster, close - 35 * SECOND).await;
        cluster.machine(&worker(0, SPARE)).pause();
        until(cluster, close - 20 * SECOND).await;
        crash(cluster, &last_two_operators(cluster));
        cluster.machine(&worker(0, 0)).kill();
        cluster.machine(&worker(0, SPARE)).resume();
        until(cluster, close + 20 * SECOND).await;
        assert_eq!(took(cluster, "shard-moved"), 0);
        cluster.boot(&worker(0, 0));
        until_all_have_read(cluster, 1).await;
        boot(cluster, &last_two_operators(cluster));
    });
    assert_eq!(staged.took("mirror-inherited"), 0);
}

/// Without a spare the move waits for the clearing: see `shuffle.rs`.
#[test]
fn a_move_to_a_spare_does_not_wait_for_a_clearing_and_the_old_worker_becomes_the_spare() {
    lose_a_worker_during_a_clearing(0);
}

#[test]
fn under_another_seed_the_spare_takes_over_during_a_clearing() {
    lose_a_worker_during_a_clearing(1);
}

fn lose_a_worker_during_a_clearing(seed: u64) {
    let staged = staged_with(seed, true, async |cluster, close| {
        let stalling = [1, 2, 3]
            .map(|it| [worker(it, 1), worker(it, SPARE)])
            .concat();
        until(cluster, close).await;
        while cluster
            .admin
            .agreed(|it| Some(it.deployments.first()?.open.round))
            .await
            < 2
        {}
        for member in stalling.iter().chain([&worker(0, 0)]) {
            cluster.machine(member).kill();
        }
        cluster.world.sleep(9 * SECOND).await;
        assert!(
            cluster
                .history
                .facts()
                .results
                .keys()
                .all(|(it, _)| it.round == 0)
        );
        assert_eq!(
            took(cluster, "shard-moved"),
            1,
            "the spare has not taken over"
        );
        boot(cluster, &stalling);
        cluster.boot(&worker(0, 0));
        cluster.world.sleep(25 * SECOND).await;
        cluster.machine(&worker(0, 1)).crash();
        cluster.world.sleep(9 * SECOND).await;
        cluster.boot(&worker(0, 1));
    });
    assert_eq!(staged.took("shard-moved"), 2);
}

/// It still hears bidders and counterparts, and cannot tell whether its spare is about to take its place.
#[test]
fn a_worker_that_is_cut_off_from_its_spare_and_the_log_gives_no_receipts() {
    staged_with(0, false, async |cluster, close| {
        until(cluster, close - 40 * SECOND).await;
        crash(cluster, &last_two_operators(cluster));
        let control = Member::Node(Node {
            operator: OperatorId(0),
            worker: None,
        });
        let paused = [control, worker(0, SPARE)].map(|it| cluster.machine(&it));
        paused.iter().for_each(Machine::pause);
        let verdicts = cluster.history.facts().fates.len();
        until(cluster, close - 20 * SECOND).await;
        assert_eq!(cluster.history.facts().fates.len(), verdicts);
        paused.iter().for_each(Machine::resume);
        until(cluster, close).await;
        assert!(cluster.history.facts().fates.len() > verdicts);
        boot(cluster, &last_two_operators(cluster));
    });
}

#[test]
fn a_spare_takes_over_from_a_worker_whose_disk_hangs() {
    let staged = staged(async |cluster, close| {
        until(cluster, close - 20 * SECOND).await;
        crash(cluster, &last_two_operators(cluster));
        until(cluster, close - 5 * SECOND).await;
        let victim = cluster.machine(&worker(0, 0));
        victim.set_disk_hanging(true);
        tokio::select! {
            biased;
            () = until_all_have_read(cluster, 1) => {}
            () = until(cluster, close + PERIOD) => panic!("no spare has taken over"),
        }
        victim.set_disk_hanging(false);
        boot(cluster, &last_two_operators(cluster));
    });
    assert_eq!(staged.took("mirror-inherited"), 1);
}
