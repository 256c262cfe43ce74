//! Two changes that each fit a window alone. Neither command has seen the other.

use crate::{
    cluster::{ALL, Cluster},
    simulate,
};
use bulkhead_compiler::{Network, Options, compile};
use bulkhead_deployment::{sizing, time::Windows};
use bulkhead_engine::Engine;
use bulkhead_mpc_core::TripleLayout;
use bulkhead_primitives::DeploymentId;
use bulkhead_protocol::{
    admin::{Reply, Request},
    fixtures::{self, bidder_key, party},
    limits::Quota,
    motion::{Bidder, Change, Motion, Schedule},
};
use futures::future::{join, join_all};
use std::time::Duration;

fn every(seconds: u64) -> Schedule {
    Schedule {
        period: Duration::from_secs(seconds),
        ..Schedule::BY_HAND
    }
}

/// A deployment, an admission that fills its window, and a window that is a tenth as long.
pub fn motions() -> [Motion; 3] {
    let source = include_str!("../../../../examples/capacity.bh");
    let network = Network {
        round_trip_micros: 60_000,
        megabits_per_second: 100,
    };
    let options = Options {
        network,
        ..Options::default()
    };
    let engine = Engine::new(compile(source, options).unwrap().into());
    let mut program = bulkhead_deployment::describe("far", source, &engine, 1, TripleLayout::SMALL);
    program.capacity = sizing::capacity(&program, &engine, 4 << 30, 0);
    let deploy = Change::Deploy {
        program: program.into(),
        schedule: every(600),
    };

    let deployments = fixtures::ledger(1).deployments_after([&deploy]);
    let windows = Windows::of(&deployments[1]).unwrap();
    windows.check_period(every(60).period).unwrap();
    let parties = Vec::from_iter((0..40).map(party));
    let quota = windows.default_quotas(&parties)[&0];
    let bidder = |party| Bidder {
        party,
        key: bidder_key(party).public().clone(),
        quota,
    };
    let admission = Change::Admit {
        deployment: 0,
        bidders: parties.into_iter().map(bidder).collect(),
    };
    let haste = Change::Reschedule {
        deployment: 0,
        schedule: every(60),
    };
    [deploy, admission, haste].map(|change| Motion { serial: 0, change })
}

/// Hands a motion to each operator after its delay.
async fn is_enacted(
    cluster: &Cluster,
    motion: &Motion,
    attempt: u64,
    delay_s: impl Fn(u8) -> u64,
) -> bool {
    let request = Request::ApproveIfInTime {
        motion: motion.clone(),
        attempt,
    };
    let host = cluster.world.host();
    let ask = async |operator| {
        cluster.pass(delay_s(operator)).await;
        let reply = cluster.ask(operator, request.clone());
        host.timeout(Duration::from_secs(10), reply).await
    };
    let replies = join_all(ALL.map(ask)).await;
    replies.contains(&Some(Reply::Enacted {
        motion: motion.id(),
    }))
}

#[test]
fn changes_that_are_enacted_side_by_side_keep_a_round_within_its_window() {
    let [deploy, admission, haste] = motions();
    for admission_first_at in 0..=7 {
        simulate(1, async |cluster| {
            for operator in ALL {
                cluster.boot(operator);
                cluster.boot_worker(operator, 0);
            }
            cluster.ready(&ALL).await;
            cluster.enact(&ALL, deploy.clone()).await;
            cluster.pass(1).await;
            let enacted = join(
                is_enacted(cluster, &admission, 1, |it| {
                    u64::from(it >= admission_first_at)
                }),
                is_enacted(cluster, &haste, 2, |it| u64::from(it < admission_first_at)),
            )
            .await;
            assert_ne!(
                enacted,
                (true, true),
                "two changes that each fit admit a round that overruns its window"
            );
            assert_eq!(enacted, (admission_first_at >= 5, admission_first_at <= 2));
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
pub async fn is_enacted_with_a_cheater(cluster: &Cluster, change: Change, honest: [u8; 4]) -> bool {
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
        let mut enacted = join_all(attempts).await;
        assert_ne!(
            enacted, [true; 3],
            "three changes that fit in pairs admit a round that overruns its window"
        );
        enacted.sort();
        assert_eq!(enacted, [false, true, true], "two do fit");
    });
}
