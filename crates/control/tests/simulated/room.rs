//! An operator approves only what the workers that it really has can take.

use crate::{
    cluster::{ALL, Cluster, deploy, program, worker_address},
    simulate,
    stand_in::Conduct,
    time::is_enacted_with_a_cheater,
};
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    admin::{Reply, Request},
    fixtures::{CAPACITY, QUOTA, bidder_key, party},
    limits::{Capacity, Quota},
    motion::{Bidder, Change, Motion, Program},
};
use futures::future::join_all;
use std::time::Duration;

const GIB: u64 = 1 << 30;

async fn boot(cluster: &mut Cluster) {
    cluster.policy.disk_mib = (100 * GIB) >> 20;
    cluster.policy.memory_mib = (64 * GIB) >> 20;
    for operator in ALL {
        cluster.boot(operator);
        cluster.boot_worker(operator, 0);
    }
    cluster.ready(&ALL).await;
}

fn capacity(disk_bytes: u64) -> Capacity {
    Capacity {
        memory_bytes: GIB,
        disk_bytes,
        fixed_disk_bytes: 0,
        ..CAPACITY
    }
}

/// Each of its two shards takes so much disk at any load.
fn deploy_taking(name: &str, disk_bytes: u64) -> Motion {
    deploy(Program {
        name: name.into(),
        capacity: Capacity {
            fixed_disk_bytes: disk_bytes,
            ..capacity(disk_bytes)
        },
        ..program()
    })
}

async fn is_refused(cluster: &Cluster, motion: Motion) -> bool {
    is_refused_for("`disk_mib`", cluster, motion).await
}

/// Whether operator 3 refuses it for this setting. If not, that operator waits for the others.
async fn is_refused_for(setting: &str, cluster: &Cluster, motion: Motion) -> bool {
    let approval = cluster.approve(&[3], motion);
    let host = cluster.world.host();
    match host.timeout(Duration::from_secs(5), approval).await {
        Some(Reply::Refused { reason, .. }) if reason.contains(setting) => true,
        None => false,
        Some(other) => panic!("{other:?}"),
    }
}

#[test]
fn a_worker_that_is_drained_or_lost_is_no_room() {
    for is_drained in [true, false] {
        simulate(1, async |cluster| {
            *cluster.configured_workers.lock() = 2;
            cluster.boot_worker(3, 1);
            boot(cluster).await;
            let worker = worker_address(3, 1);
            let drain = |drain| Request::Drain {
                worker: worker.clone(),
                drain,
            };
            if is_drained {
                cluster.ask(3, drain(true)).await;
            } else {
                cluster.worker(3, 1).crash();
            }
            cluster.pass(120).await;
            let motion = deploy_taking("large", 80 * GIB);
            assert!(
                is_refused(cluster, motion.clone()).await,
                "one worker is promised twice"
            );

            cluster.ask(3, drain(false)).await;
            cluster.boot_worker(3, 1);
            cluster.pass(5).await;
            assert!(!is_refused(cluster, motion).await);
        });
    }
}

#[test]
fn a_round_takes_its_room_until_it_is_published() {
    simulate(1, async |cluster| {
        boot(cluster).await;
        let first = Program {
            capacity: capacity(50 * GIB),
            ..program()
        };
        cluster.enact(&ALL, deploy(first)).await;
        cluster.pass(1).await;
        let bidder = |party| Bidder {
            party,
            key: bidder_key(party).public().clone(),
            quota: QUOTA,
        };
        let change = Change::Admit {
            deployment: 0,
            bidders: (0..6).map(party).map(bidder).collect(),
        };
        cluster.enact(&ALL, Motion { serial: 0, change }).await;
        cluster.pass(1).await;
        let least = Quota {
            bids: 1,
            sheets: 1,
            ..QUOTA
        };
        let change = Change::Limit {
            deployment: 0,
            capacity: None,
            roles: Vec::new(),
            quotas: Vec::from_iter((0..6).map(|number| (party(number), least))),
        };
        cluster.enact(&ALL, Motion { serial: 0, change }).await;

        cluster.set_conduct(&ALL, Conduct::Nothing);
        let second_round = Window {
            round: 1,
            ..Window::first(0)
        };
        for operator in ALL {
            cluster.ask(operator, Request::Close(second_round)).await;
        }
        cluster
            .until(|| cluster.status(3).deployments[0].open.round == 2)
            .await;
        let second = deploy_taking("second", 25 * GIB);
        assert!(
            is_refused(cluster, second.clone()).await,
            "an agreed round's room is given away"
        );

        let change = Change::Limit {
            deployment: 0,
            capacity: Some(capacity(GIB)),
            roles: Vec::new(),
            quotas: Vec::new(),
        };
        cluster.enact(&ALL, Motion { serial: 1, change }).await;
        cluster.pass(1).await;
        assert!(
            is_refused(cluster, second.clone()).await,
            "a lowered capacity has freed it"
        );

        cluster.set_conduct(&ALL, Conduct::Certifies);
        cluster.pass(10).await;
        assert!(!is_refused(cluster, second).await);
    });
}

/// A worker holds the figure against its disk when it starts, and does not start if that fails.
#[test]
fn a_raised_disk_counts_only_once_the_worker_has_started_with_it() {
    for is_worker_up in [true, false] {
        simulate(1, async |cluster| {
            boot(cluster).await;
            cluster.pass(5).await;
            cluster.policy.disk_mib *= 10;
            if !is_worker_up {
                cluster.worker(3, 0).crash();
            }
            cluster.boot(3);
            cluster.ready(&[3]).await;
            let motion = deploy_taking("large", 400 * GIB);
            assert!(
                is_refused(cluster, motion.clone()).await,
                "a disk that no worker has checked is given out"
            );

            cluster.boot_worker(3, 0);
            cluster.pass(5).await;
            assert!(!is_refused(cluster, motion).await);
        });
    }
}

#[test]
fn nor_does_a_raised_memory_count_before_that() {
    simulate(1, async |cluster| {
        boot(cluster).await;
        cluster.pass(5).await;
        cluster.policy.memory_mib *= 10;
        cluster.boot(3);
        cluster.ready(&[3]).await;
        let motion = deploy(Program {
            capacity: Capacity {
                memory_bytes: 100 * GIB,
                ..capacity(GIB)
            },
            ..program()
        });
        assert!(
            is_refused_for("`memory_mib`", cluster, motion.clone()).await,
            "memory that no worker has is given out"
        );

        cluster.boot_worker(3, 0);
        cluster.pass(5).await;
        assert!(!is_refused_for("`memory_mib`", cluster, motion).await);
    });
}

#[test]
fn a_lost_worker_is_no_room_after_its_control_node_has_restarted() {
    simulate(1, async |cluster| {
        *cluster.configured_workers.lock() = 2;
        cluster.boot_worker(3, 1);
        boot(cluster).await;
        cluster.worker(3, 1).crash();
        cluster.pass(120).await;
        cluster.boot(3);
        cluster.ready(&[3]).await;
        let motion = deploy_taking("large", 80 * GIB);
        assert!(
            is_refused(cluster, motion.clone()).await,
            "one worker is promised twice"
        );

        cluster.boot_worker(3, 1);
        cluster.pass(5).await;
        assert!(!is_refused(cluster, motion).await);
    });
}

/// Operator 6 claims room for anything.
async fn boot_with_a_cheater(cluster: &mut Cluster) {
    boot(cluster).await;
    cluster.policy.disk_mib *= 100;
    cluster.boot(6);
    cluster.ready(&[6]).await;
    cluster.boot_worker(6, 0);
    cluster.pass(5).await;
}

/// Each honest operator is handed two of them. Gives how many are enacted.
async fn enact_side_by_side(cluster: &Cluster, changes: [Change; 3]) -> usize {
    let approvers = [[0, 1, 2, 3], [2, 3, 4, 5], [0, 1, 4, 5]];
    let attempts = changes.into_iter().zip(approvers);
    let attempts =
        attempts.map(|(change, honest)| is_enacted_with_a_cheater(cluster, change, honest));
    join_all(attempts)
        .await
        .into_iter()
        .filter(|it| *it)
        .count()
}

#[test]
fn listings_of_three_rules_that_fit_in_pairs_overfill_no_worker() {
    simulate(1, async |cluster| {
        boot_with_a_cheater(cluster).await;
        // The six shards take 90 GiB of 100, and each full listing 4 more.
        let capacity = Capacity {
            fixed_disk_bytes: 15 * GIB,
            auctions: 10,
            ..capacity(47 * GIB)
        };
        for name in ["first", "second", "third"] {
            let name = name.into();
            cluster
                .enact(
                    &ALL,
                    deploy(Program {
                        name,
                        capacity,
                        ..program()
                    }),
                )
                .await;
            cluster.pass(1).await;
        }
        let listings = [0, 1, 2].map(|deployment| Change::List {
            deployment,
            round: 5,
            first: 0,
            parameters: vec![vec![0]; 2 * capacity.auctions as usize],
        });
        assert_eq!(enact_side_by_side(cluster, listings).await, 2);
    });
}

#[test]
fn three_new_rules_that_fit_in_pairs_get_no_work_until_one_is_retired() {
    simulate(1, async |cluster| {
        boot_with_a_cheater(cluster).await;
        let rules = ["first", "second", "third"].map(|name| deploy_taking(name, 20 * GIB).change);
        assert_eq!(enact_side_by_side(cluster, rules).await, 3);
        let bidders = vec![Bidder {
            party: party(0),
            key: bidder_key(party(0)).public().clone(),
            quota: QUOTA,
        }];
        let change = Change::Admit {
            deployment: 2,
            bidders,
        };
        let admission = Motion { serial: 0, change };
        assert!(
            is_refused(cluster, admission.clone()).await,
            "a rule for which there never was room gets parties"
        );

        let change = Change::Retire { deployment: 0 };
        cluster.enact(&ALL, Motion { serial: 0, change }).await;
        cluster.set_conduct(&ALL, Conduct::Certifies);
        for operator in ALL {
            cluster
                .ask(
                    operator,
                    Request::Close(Window {
                        round: 1,
                        ..Window::first(0)
                    }),
                )
                .await;
        }
        cluster.pass(30).await;
        assert!(!is_refused(cluster, admission).await);
    });
}
