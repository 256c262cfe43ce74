//! A node that its operator has given up may run on, and have sheets sighted by an old ledger. So
//! no motion is in force on that operator's word until the rounds that the node knows are agreed.

use crate::{
    cluster::{ALL, Cluster, worker_address},
    simulate,
};
use bulkhead_protocol::{
    admin::Request,
    motion::{Change, Motion},
};

/// As many as can sight a sheet.
const THREE: [u8; 3] = [0, 1, 2];

async fn assert_in_force_only_after_the_open_rounds(cluster: &Cluster) {
    let change = Change::Limit {
        deployment: 0,
        capacity: None,
        roles: Vec::new(),
        quotas: Vec::new(),
    };
    cluster.enact(&ALL, Motion { serial: 0, change }).await;
    // The first motion was the deployment.
    let is_in_force = |operator| cluster.status(operator).deployments[0].motions_in_force == 2;
    for round in 0..2 {
        cluster.pass(20).await;
        assert!(
            !ALL.into_iter().any(is_in_force),
            "three workers can still sight a sheet of round {round}"
        );
        cluster.clear(&ALL, round).await;
    }
    cluster.pass(5).await;
    assert!(ALL.into_iter().all(is_in_force));
}

#[test]
fn a_drain_does_not_excuse_a_worker_that_is_cut_off() {
    for is_forgotten in [false, true] {
        simulate(1, async |cluster| {
            *cluster.configured_workers.lock() = 2;
            for operator in ALL {
                cluster.boot_worker(operator, 1);
            }
            cluster.start().await;
            cluster.pass(5).await;
            for operator in THREE {
                let (control, worker) = (cluster.control(operator), cluster.worker(operator, 1));
                cluster.world.cut(&control, &worker);
                cluster.world.cut(&worker, &control);
                let worker = worker_address(operator, 1);
                let request = Request::Drain {
                    worker,
                    drain: true,
                };
                cluster.ask(operator, request).await;
                cluster
                    .until(|| cluster.status(operator).workers[0].serving == 2)
                    .await;
                if is_forgotten {
                    *cluster.configured_workers.lock() = 1;
                    cluster.boot(operator);
                    cluster.ready(&[operator]).await;
                }
            }
            assert_in_force_only_after_the_open_rounds(cluster).await;
        });
    }
}

/// Nothing tells the others whether the node on the old folder has stopped.
#[test]
fn nor_does_a_successor_speak_for_the_node_that_it_has_replaced() {
    for is_control in [false, true] {
        simulate(1, async |cluster| {
            cluster.start().await;
            for operator in THREE {
                if is_control {
                    cluster.control(operator).wipe();
                    cluster.boot(operator);
                } else {
                    cluster.worker(operator, 0).wipe();
                    cluster.boot_worker(operator, 0);
                }
                cluster.pass(60).await;
            }
            assert_in_force_only_after_the_open_rounds(cluster).await;
        });
    }
}
