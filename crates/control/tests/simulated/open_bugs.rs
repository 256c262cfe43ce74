//! Open bugs of control nodes. Each test asks for what should happen, and is expected to fail.

use crate::{cluster::ALL, simulate};
use bulkhead_protocol::motion::{Change, Motion, Schedule};
use std::time::Duration;

#[test]
#[should_panic(expected = "the schedule is not in force with 3 dead workers")]
fn a_schedule_comes_into_force_although_three_operators_have_a_dead_worker() {
    for dead in [2, 3] {
        simulate(1, async |cluster| {
            *cluster.configured_workers.lock() = 2;
            for operator in ALL {
                cluster.boot_worker(operator, 1);
            }
            cluster.start().await;
            cluster.pass(5).await;
            (0..dead).for_each(|operator| cluster.worker(operator, 1).crash());
            let change = Change::Reschedule {
                deployment: 0,
                schedule: Schedule {
                    period: Duration::from_secs(600),
                    ..Schedule::BY_HAND
                },
            };
            cluster.enact(&ALL, Motion { serial: 0, change }).await;
            cluster.pass(120).await;
            // The first motion was the deployment.
            let is_in_force =
                |operator| cluster.status(operator).deployments[0].motions_in_force == 2;
            assert!(
                ALL.into_iter().any(is_in_force),
                "the schedule is not in force with {dead} dead workers"
            );
        });
    }
}

#[test]
#[should_panic(expected = "the log has stopped taking the operator's restarts")]
fn a_node_comes_back_promptly_however_often_it_has_restarted() {
    simulate(1, async |cluster| {
        cluster.start().await;
        let host = cluster.world.host();
        for restarts in 0..800 {
            cluster.boot(3);
            let ready = host
                .timeout(Duration::from_secs(10), cluster.ready(&[3]))
                .await;
            if ready.is_none() {
                assert!(restarts > 300, "no purse is empty after {restarts}");
                panic!("the log has stopped taking the operator's restarts after {restarts}");
            }
        }
    });
}
