//! Three operators in turn replace a process that is only cut off. Then the three old ones and two
//! operators are a quorum by themselves, and so are the three new ones and the other two. Every
//! promise is checked.

use bulkhead_devnet::local::Node;
use bulkhead_lab::simulate::{Cluster, Member, Scenario, Staged, stage};
use bulkhead_primitives::OperatorId;
use bulkhead_workload::Arbitrary;
use std::time::Duration;

const PERIOD: Duration = Duration::from_secs(20);

/// Replaces these processes of operators 0, 1 and 2. The old ones are then reached by operators 3
/// and 4 and by every bidder, for longer than a round. If `one_is_stale`, operator 4's worker hears
/// of no replacement.
fn split_with_replaced(worker: Option<u16>, one_is_stale: bool) -> Staged {
    let workload = Arbitrary {
        rounds: 3,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().period = PERIOD;
    let script = async |cluster: &Cluster| {
        while cluster.bidders.lock().is_empty() || !cluster.has_rejoined(OperatorId(6)).await {
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        let is_misled = |member: &Member| match member {
            Member::Node(node) => (3..5).contains(&node.operator.0),
            Member::Bidder(_) => true,
        };
        // A successor needs five of its six peers, so only one can be kept in the dark.
        let stale_node = |worker| {
            cluster.machine(&Member::Node(Node {
                operator: OperatorId(4),
                worker,
            }))
        };
        if one_is_stale {
            cluster.world.cut(&stale_node(None), &stale_node(Some(0)));
        }
        let mut replaced = Vec::new();
        for operator in (0..3).map(OperatorId) {
            replaced.push(cluster.replace(Node { operator, worker }));
            while !cluster.has_rejoined(operator).await {
                cluster.world.sleep(Duration::from_millis(100)).await;
            }
        }
        let misled: Vec<_> = cluster.members().into_iter().filter(is_misled).collect();
        // No seal finds five holders beside the old control nodes, so a restart gives their side an
        // entry to order.
        let restart = async {
            if worker.is_none() {
                cluster.world.sleep(PERIOD / 4).await;
                cluster.boot(&Member::Node(Node {
                    operator: OperatorId(3),
                    worker: Some(0),
                }));
            }
        };
        futures::future::join(cluster.mislead(&replaced, &misled, PERIOD * 3 / 2), restart).await;
        if one_is_stale {
            cluster.world.mend(&stale_node(None), &stale_node(Some(0)));
        }
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(staged.took("replaced-processes-reached"), 1);
    staged
}

#[test]
fn replaced_control_nodes_that_still_run_make_no_second_log() {
    assert_eq!(split_with_replaced(None, false).took("control-rejoined"), 3);
}

#[test]
fn receipts_of_replaced_workers_that_still_run_save_no_bid_that_is_then_lost() {
    assert_eq!(
        split_with_replaced(Some(0), true).took("shard-rebuilding"),
        3
    );
}

/// Operator 0's worker is replaced. Later the old process reaches everybody, and its successor
/// nobody. An incarnation that it began then would be missing from the successor's disk, which
/// would make the operator a faulty one.
fn only_the_successor_begins_an_incarnation(control_node_restarts: bool) {
    let workload = Arbitrary {
        rounds: 8,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let scenario = Scenario::of_lane(&workload);
    let node = Node {
        operator: OperatorId(0),
        worker: Some(0),
    };
    let script = async |cluster: &Cluster| {
        while cluster.bidders.lock().is_empty() || !cluster.has_rejoined(node.operator).await {
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        let replaced = cluster.replace(node);
        if control_node_restarts {
            cluster.boot(&Member::Node(Node {
                worker: None,
                ..node
            }));
        }
        while !cluster.has_rejoined(node.operator).await {
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        let mut all_but_the_successor = cluster.members();
        all_but_the_successor
            .retain(|member| !matches!(member, Member::Node(other) if *other == node));
        cluster
            .mislead(&[replaced], &all_but_the_successor, Duration::from_secs(8))
            .await;
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(staged.took("shard-rebuilding"), 1);
    assert_eq!(staged.took("folder-retired"), 1);
}

#[test]
fn a_replaced_worker_that_reaches_its_control_node_does_not_take_its_shard_back() {
    only_the_successor_begins_an_incarnation(false);
}

#[test]
fn nor_does_one_that_its_control_node_has_never_heard_from() {
    only_the_successor_begins_an_incarnation(true);
}

/// Both call a control node that has just started, before it can feed either.
#[test]
fn nor_does_one_that_calls_just_after_its_successor() {
    let workload = Arbitrary {
        rounds: 8,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let scenario = Scenario::of_lane(&workload);
    let node = Node {
        operator: OperatorId(0),
        worker: Some(0),
    };
    let script = async |cluster: &Cluster| {
        let world = &cluster.world;
        while cluster.bidders.lock().is_empty() || !cluster.has_rejoined(node.operator).await {
            world.sleep(Duration::from_millis(100)).await;
        }
        let old = cluster.replace(node).machine;
        while !cluster.has_rejoined(node.operator).await {
            world.sleep(Duration::from_millis(100)).await;
        }
        let member = Member::Node(Node {
            worker: None,
            ..node
        });
        let control = cluster.machine(&member);
        let peer = |operator| {
            cluster.machine(&Member::Node(Node {
                operator,
                worker: None,
            }))
        };
        let peers: Vec<_> = (1..7).map(OperatorId).map(peer).collect();
        for peer in &peers {
            world.cut(peer, &control);
        }
        cluster.boot(&member);
        world.sleep(Duration::from_millis(500)).await;
        world.mend(&old, &control);
        world.mend(&control, &old);
        // A call that was lost in the cut takes this long to time out.
        world.sleep(Duration::from_secs(5)).await;
        for peer in &peers {
            world.mend(peer, &control);
        }
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(staged.took("displaced"), 0, "the old process was fed");
    assert_eq!(staged.took("shard-rebuilding"), 1);
    assert_eq!(staged.took("folder-retired"), 1);
}

/// The old control node still reaches the worker and nobody else, so it has no news to give.
#[test]
fn a_worker_leaves_a_replaced_control_node_for_its_successor() {
    let workload = Arbitrary {
        rounds: 8,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let scenario = Scenario::of_lane(&workload);
    let node = Node {
        operator: OperatorId(0),
        worker: None,
    };
    let script = async |cluster: &Cluster| {
        let world = &cluster.world;
        while cluster.bidders.lock().is_empty() || !cluster.has_rejoined(node.operator).await {
            world.sleep(Duration::from_millis(100)).await;
        }
        let old = cluster.replace(node).machine;
        let successor = cluster.machine(&Member::Node(node));
        let worker = cluster.machine(&Member::Node(Node {
            worker: Some(0),
            ..node
        }));
        world.mend(&worker, &old);
        world.mend(&old, &worker);
        world.cut(&worker, &successor);
        world.sleep(Duration::from_secs(6)).await;
        world.mend(&worker, &successor);
        world.sleep(Duration::from_secs(15)).await;
        let statuses = cluster.admin.statuses(Duration::from_secs(1)).await;
        assert!(
            statuses[&node.operator].workers[0].alive,
            "the worker has stayed with the old control node"
        );
        tracing::info!(path = "checked");
    };
    assert_eq!(stage(0, scenario, script).unwrap().took("checked"), 1);
}
