//! A replaced node stays replaced, whichever machine restarts and however long either is away.
//! Every promise is checked.

use bulkhead_control::resuming::read_stock;
use bulkhead_devnet::local::Node;
use bulkhead_lab::simulate::{Cluster, Member, Replaced, Scenario, Staged, stage};
use bulkhead_primitives::OperatorId;
use bulkhead_workload::Arbitrary;
use std::time::Duration;

const CONTROL: Node = Node {
    operator: OperatorId(0),
    worker: None,
};
const WORKER: Node = Node {
    operator: OperatorId(0),
    worker: Some(0),
};

/// Runs the script, to its end, on a cluster that takes bids for about so many seconds.
fn run(seconds: u64, script: impl AsyncFnOnce(&Cluster)) -> Staged {
    let workload = Arbitrary {
        rounds: seconds / 10,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().period = Duration::from_secs(10);
    let whole_script = async |cluster: &Cluster| {
        while cluster.bidders.lock().is_empty() {
            pass(cluster, 1).await;
        }
        rejoined(cluster).await;
        script(cluster).await;
        tracing::info!(path = "script-ended");
    };
    let staged = stage(0, scenario, whole_script).unwrap();
    assert_eq!(staged.took("script-ended"), 1);
    staged
}

async fn pass(cluster: &Cluster, seconds: u64) {
    cluster.world.sleep(Duration::from_secs(seconds)).await;
}

async fn rejoined(cluster: &Cluster) {
    while !cluster.has_rejoined(OperatorId(0)).await {
        cluster.world.sleep(Duration::from_millis(100)).await;
    }
}

/// Replaces a node, waits for its successor, and lets the old machine reach everybody again.
async fn replace(cluster: &Cluster, node: Node) -> Replaced {
    let replaced = cluster.replace(node);
    rejoined(cluster).await;
    cluster.reconnect(&replaced);
    replaced
}

#[test]
fn a_replaced_machine_that_reboots_does_not_lock_its_successor_out() {
    let staged = run(30, async |cluster| {
        let replaced = replace(cluster, WORKER).await;
        for _ in 0..2 {
            cluster.reboot(&replaced);
            pass(cluster, 8).await;
            assert!(!replaced.machine.is_up(), "the old process runs on");
        }
    });
    assert_eq!(staged.took("shard-rebuilding"), 1);
}

#[test]
fn nor_does_it_get_its_seat_back_while_its_successor_is_away_for_over_a_minute() {
    let staged = run(90, async |cluster| {
        let replaced = cluster.replace(WORKER);
        rejoined(cluster).await;
        cluster.machine(&Member::Node(WORKER)).crash();
        cluster.reconnect(&replaced);
        pass(cluster, 70).await;
        replaced.machine.crash();
        cluster.boot(&Member::Node(WORKER));
    });
    assert_eq!(
        staged.took("shard-rebuilding"),
        1,
        "the successor's disk has missed an incarnation"
    );
}

#[test]
fn nor_from_a_control_node_that_has_lost_its_disk_and_hears_only_the_old_machine() {
    let staged = run(30, async |cluster| {
        let replaced = cluster.replace(WORKER);
        rejoined(cluster).await;
        cluster.machine(&Member::Node(WORKER)).crash();
        cluster.machine(&Member::Node(CONTROL)).wipe();
        cluster.boot(&Member::Node(CONTROL));
        cluster.reconnect(&replaced);
        cluster.reboot(&replaced);
        pass(cluster, 10).await;
        replaced.machine.crash();
        cluster.boot(&Member::Node(WORKER));
    });
    assert_eq!(
        staged.took("shard-rebuilding"),
        1,
        "the successor's disk has missed an incarnation"
    );
}

/// The bidders' links happen to go to the old process. Two other operators then die, so that this
/// one is needed.
#[test]
fn bidders_leave_a_replaced_worker() {
    run(60, async |cluster| {
        let world = &cluster.world;
        let replaced = cluster.replace(WORKER);
        let successor = cluster.machine(&Member::Node(WORKER));
        let mut bidders = cluster.members();
        bidders.retain(|member| matches!(member, Member::Bidder(_)));
        let bidders: Vec<_> = bidders
            .iter()
            .map(|bidder| cluster.machine(bidder))
            .collect();
        for bidder in &bidders {
            world.cut(bidder, &successor);
            world.mend(bidder, &replaced.machine);
            world.mend(&replaced.machine, bidder);
        }
        pass(cluster, 25).await;
        for bidder in &bidders {
            world.mend(bidder, &successor);
        }
        cluster.reconnect(&replaced);
        let dead = [5, 6].map(|operator| {
            Member::Node(Node {
                operator: OperatorId(operator),
                ..WORKER
            })
        });
        for member in &dead {
            cluster.machine(member).crash();
        }
        let saved_before = cluster.history.facts().fates.len();
        pass(cluster, 20).await;
        assert!(!replaced.machine.is_up(), "the old process runs on");
        assert!(
            cluster.history.facts().fates.len() > saved_before,
            "five sound operators save no sheet"
        );
        for member in &dead {
            cluster.boot(member);
        }
    });
}

/// The old process never hears of its successor. A peer on a new disk happens to reach it, and needs
/// this operator's word, since another's worker is down.
#[test]
fn a_peer_that_has_dialled_a_replaced_worker_finds_the_successor() {
    run(100, async |cluster| {
        let world = &cluster.world;
        let [newcomer, dead] = [1, 6].map(|operator| Node {
            operator: OperatorId(operator),
            ..WORKER
        });
        let replaced = cluster.replace(WORKER);
        rejoined(cluster).await;
        cluster.machine(&Member::Node(dead)).crash();
        cluster.abandon(newcomer).machine.crash();
        let [peer, successor] = [newcomer, WORKER].map(|it| cluster.machine(&Member::Node(it)));
        world.cut(&peer, &successor);
        cluster.boot(&Member::Node(newcomer));
        pass(cluster, 5).await;
        world.mend(&peer, &successor);
        pass(cluster, 60).await;
        assert!(replaced.machine.is_up());
        assert!(
            cluster.has_rejoined(newcomer.operator).await,
            "the peer has stayed with the replaced worker"
        );
        cluster.boot(&Member::Node(dead));
    });
}

/// The second time, no peer calls it, so it has only its own disk to go by.
#[test]
fn a_replaced_control_node_stops_and_does_not_start_again() {
    run(30, async |cluster| {
        let replaced = cluster.replace(CONTROL);
        rejoined(cluster).await;
        cluster.reboot(&replaced);
        cluster.reconnect(&replaced);
        // Peers call whoever has the address, unless they cannot reach it.
        let successor = cluster.machine(&Member::Node(CONTROL));
        successor.crash();
        pass(cluster, 10).await;
        assert!(!replaced.machine.is_up(), "the old process runs on");
        cluster.boot(&Member::Node(CONTROL));
        rejoined(cluster).await;
        cluster.reboot(&replaced);
        pass(cluster, 1).await;
        assert!(
            !replaced.machine.is_up(),
            "the old process has started again"
        );
    });
}

/// The first try at a successor is cut off from its birth, so the operator makes another. Both name
/// the same folder.
#[test]
fn a_new_folder_that_calls_late_does_not_retire_the_one_that_took_its_place() {
    for node in [CONTROL, WORKER] {
        let staged = run(40, async |cluster| {
            cluster.abandon(node).machine.crash();
            cluster.admit(node, Some(2)).await;
            let late = cluster.abandon(node);
            cluster.admit(node, Some(2)).await;
            cluster.boot(&Member::Node(node));
            rejoined(cluster).await;

            // Peers call whoever has the address, unless they cannot reach it.
            cluster.machine(&Member::Node(node)).crash();
            cluster.reconnect(&late);
            cluster.reboot(&late);
            pass(cluster, 10).await;
            assert!(!late.machine.is_up(), "the late process runs on");
            cluster.boot(&Member::Node(node));
        });
        assert_eq!(staged.took("folder-retired"), 1);
    }
}

#[test]
fn a_retired_folder_can_be_admitted_again_as_an_old_disk() {
    for (node, old_disk) in [(CONTROL, "control-disk-old"), (WORKER, "shard-rebuilding")] {
        run(40, async |cluster| {
            let member = Member::Node(node);
            let replaced = cluster.replace(node);
            rejoined(cluster).await;
            cluster.machine(&member).crash();
            cluster.reconnect(&replaced);
            cluster.reboot(&replaced);
            while replaced.machine.is_up() {
                pass(cluster, 1).await;
            }

            let before = cluster.world.paths().get(old_disk).copied();
            cluster.machine(&member).restore(&replaced.machine.image());
            cluster.admit(node, Some(3)).await;
            // A peer may have shown it its successor's vote before it stopped.
            let host = cluster.machine(&member).boot();
            let knows_it = node == CONTROL && read_stock(&host, false).await.unwrap().is_rebuilding;
            cluster.boot(&member);
            rejoined(cluster).await;
            assert!(
                knows_it || cluster.world.paths().get(old_disk).copied() > before,
                "its disk passed for current"
            );
        });
    }
}

/// Each empty folder calls, and is wiped again at some step of its claim. The last must not lose to
/// the dead.
#[test]
fn the_claim_of_a_dead_folder_retires_no_successor() {
    for node in [CONTROL, WORKER] {
        let staged = run(30, async |cluster| {
            for step in (0..30).rev() {
                cluster.machine(&Member::Node(node)).wipe();
                cluster.boot(&Member::Node(node));
                cluster.world.sleep(Duration::from_millis(13 * step)).await;
            }
        });
        assert_eq!(staged.took("folder-retired"), 0);
    }
}

#[test]
fn moving_a_shard_retires_nobody() {
    let workload = Arbitrary {
        rounds: 12,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let scenario = Scenario::of_lane(&workload);
    let script = async |cluster: &Cluster| {
        for (moves, worker) in [(1, Some(0)), (2, Some(1))] {
            let node = Node { worker, ..WORKER };
            while cluster.bidders.lock().is_empty() || !cluster.has_rejoined(node.operator).await {
                pass(cluster, 1).await;
            }
            cluster.drain(node, true).await;
            while cluster.world.paths().get("shard-rebuilding") != Some(&moves) {
                pass(cluster, 1).await;
            }
            cluster.drain(node, false).await;
        }
    };
    let staged = stage(
        0,
        Scenario {
            workers: 2,
            ..scenario
        },
        script,
    )
    .unwrap();
    assert_eq!(staged.took("shard-moved"), 2);
    assert_eq!(staged.took("folder-retired"), 0);
}

/// Two disks of one machine come up under each other's names, and are then mounted as they should be.
#[test]
fn two_workers_that_start_on_each_others_disks_retire_neither() {
    let workload = Arbitrary {
        rounds: 6,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.workers = 2;
    scenario.may_stop = Some(WORKER.operator);
    scenario.exchange_mut().period = Duration::from_secs(10);
    let script = async |cluster: &Cluster| {
        while cluster.bidders.lock().is_empty() {
            pass(cluster, 1).await;
        }
        rejoined(cluster).await;
        let workers = [Some(0), Some(1)].map(|worker| Member::Node(Node { worker, ..WORKER }));
        let machines = workers.each_ref().map(|worker| cluster.machine(worker));
        for is_right in [false, true] {
            for machine in &machines {
                machine.crash();
            }
            let images = machines.each_ref().map(|machine| machine.image());
            machines[0].restore(&images[1]);
            machines[1].restore(&images[0]);
            for worker in &workers {
                cluster.boot(worker);
            }
            pass(cluster, 3).await;
            let are_up = machines.each_ref().map(|machine| machine.is_up());
            assert_eq!(are_up, [is_right; 2], "on their own disks: {is_right}");
        }
        tracing::info!(path = "script-ended");
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(staged.took("script-ended"), 1);
    assert_eq!(staged.took("folder-retired"), 0);
}
