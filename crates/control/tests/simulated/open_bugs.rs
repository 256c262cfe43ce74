//! Open bugs of control nodes. Each test asks for what should happen, and is expected to fail.

use crate::{
    cluster::{ALL, Cluster},
    simulate,
    time::motions,
};
use bulkhead_deployment::time::Windows;
use bulkhead_primitives::DeploymentId;
use bulkhead_protocol::{
    admin::{Reply, Request},
    fixtures::{self, bidder_key, party},
    limits::Quota,
    motion::{Bidder, Change, Motion, Schedule},
};
use futures::future::join_all;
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

/// Three admissions of so many parties each.
fn admissions(deployment: DeploymentId, quota: Quota, parties: u32) -> [Change; 3] {
    let bidder = |party| Bidder {
        party,
        key: bidder_key(party).public().clone(),
        quota,
    };
    [0, parties, 2 * parties].map(|first| Change::Admit {
        deployment,
        bidders: (first..first + parties).map(party).map(bidder).collect(),
    })
}

/// Operator 6 cheats: it approves last, and checks no time.
async fn is_enacted_with_a_cheater(cluster: &Cluster, change: Change, honest: [u8; 4]) -> bool {
    let motion = Motion { serial: 0, change };
    let host = cluster.world.host();
    let ask = async |operator| {
        let motion = motion.clone();
        let request = if operator == 6 {
            cluster.pass(2).await;
            Request::Approve { motion, attempt: 1 }
        } else {
            Request::ApproveIfInTime { motion, attempt: 1 }
        };
        host.timeout(Duration::from_secs(10), cluster.ask(operator, request))
            .await
    };
    let replies = join_all(honest.into_iter().chain([6]).map(ask)).await;
    replies.contains(&Some(Reply::Enacted {
        motion: motion.id(),
    }))
}

#[test]
#[should_panic(expected = "three changes that fit in pairs admit a round that overruns its window")]
fn three_changes_that_are_enacted_side_by_side_keep_a_round_within_its_window() {
    let [deploy, filling, _] = motions();
    let quota = filling.change.bidders()[0].quota;
    let mut ledger = fixtures::ledger(1);
    ledger
        .apply(&fixtures::motion(&ledger, deploy.change.clone()))
        .unwrap();
    let overruns = |admissions: &[Change]| {
        let deployments = ledger.deployments_after(admissions);
        Windows::of(&deployments[1]).unwrap().overrun().is_some()
    };
    let parties = (1..400)
        .find(|it| overruns(&admissions(1, quota, *it)))
        .unwrap();
    assert!(!overruns(&admissions(1, quota, parties)[..2]));

    simulate(1, async |cluster| {
        for operator in ALL {
            cluster.boot(operator);
            cluster.boot_worker(operator, 0);
        }
        cluster.ready(&ALL).await;
        cluster.enact(&ALL, deploy.clone()).await;
        cluster.pass(1).await;
        let approvers = [[0, 1, 2, 3], [2, 3, 4, 5], [0, 1, 4, 5]];
        let attempts = admissions(0, quota, parties)
            .into_iter()
            .zip(approvers)
            .map(|(change, honest)| is_enacted_with_a_cheater(cluster, change, honest));
        assert_ne!(
            join_all(attempts).await,
            [true; 3],
            "three changes that fit in pairs admit a round that overruns its window"
        );
    });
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
