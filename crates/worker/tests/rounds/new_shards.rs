//! The last round before a shard is added. Nothing in it depends on the new shard.

use crate::trial::{Site, Trial};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{admin::Status, limits::Capacity, motion::Change};
use std::time::Duration;

/// The second workers of so many operators are down through round 1's close.
fn is_close_put_off(operators_down: u8) -> bool {
    let trial = Trial {
        workers: 2,
        period: Duration::from_secs(40),
        ..Trial::default()
    };
    let mut is_put_off = false;
    trial.run(1, async |site| {
        site.at(0, -20_000).await;
        let change = Change::Reshard {
            deployment: 0,
            shards: 2,
            capacity: Capacity::UNLIMITED,
        };
        let idle = idle_workers(site, operators_down).await;
        site.admin.change(change).await.unwrap();

        site.at(1, -8_000).await;
        for &(operator, index) in &idle {
            site.worker(operator, index).kill();
        }
        site.at(1, 2_000).await;
        let open_round = |status: &Status| Some(status.deployments.first()?.open.round);
        is_put_off = site.admin.agreed(open_round).await == 1;
        for &(operator, index) in &idle {
            site.start_worker(operator, index);
        }
    });
    is_put_off
}

/// Those that will get the new shard.
async fn idle_workers(site: &Site, operators: u8) -> Vec<(u8, u8)> {
    let statuses = site.admin.statuses(Duration::from_secs(1)).await;
    let idle_of = |operator| {
        let mut workers = statuses[&OperatorId(operator)].workers.iter();
        let idle = workers.find(|it| it.serving == 0).unwrap();
        (operator, u8::from(idle.address.ends_with("-1:1")))
    };
    (0..operators).map(idle_of).collect()
}

#[test]
fn an_outage_of_a_shard_that_only_the_next_round_has_puts_no_close_off() {
    assert!(!is_close_put_off(3));
}

#[test]
fn a_new_shard_that_five_operators_serve_puts_no_close_off() {
    assert!(!is_close_put_off(0));
    assert!(!is_close_put_off(2));
}

/// Whether round 1, the last before two more shards, is closed on time under this fault. The fault is given each
/// operator's workers, of which the first serves the old shard. It returns the pairs to cut and the workers to kill.
fn closes_on_time(fault: impl FnOnce(&[[Place; 3]]) -> (Vec<(Place, Place)>, Vec<Place>)) -> bool {
    let trial = Trial {
        workers: 3,
        period: Duration::from_secs(40),
        ..Trial::default()
    };
    let mut is_on_time = false;
    trial.run(1, async |site| {
        site.at(0, -20_000).await;
        let statuses = site.admin.statuses(Duration::from_secs(1)).await;
        let workers_of = |operator| {
            let workers = &statuses[&OperatorId(operator)].workers;
            let busy = workers.iter().position(|it| it.serving == 1).unwrap() as u8;
            [0, 1, 2].map(|step| (operator, (busy + step) % 3))
        };
        let (cuts, killed) = fault(&Vec::from_iter((0..7).map(workers_of)));
        let change = Change::Reshard {
            deployment: 0,
            shards: 3,
            capacity: Capacity::UNLIMITED,
        };
        site.admin.change(change).await.unwrap();

        let machine = |(operator, index): Place| site.worker(operator, index);
        site.at(1, -3_000).await;
        for &(from, to) in &cuts {
            site.world.cut(&machine(from), &machine(to));
        }
        for &place in &killed {
            machine(place).kill();
        }
        site.at(1, 2_000).await;
        let open_round = |status: &Status| Some(status.deployments.first()?.open.round);
        is_on_time = site.admin.agreed(open_round).await == 2;
        for &(from, to) in &cuts {
            site.world.mend(&machine(from), &machine(to));
        }
        for (operator, index) in killed {
            site.start_worker(operator, index);
        }
    });
    is_on_time
}

/// An operator, and one of its workers.
type Place = (u8, u8);

#[test]
fn workers_that_cannot_reach_their_siblings_put_no_close_off() {
    for operators in [3, 7] {
        assert!(closes_on_time(|workers| {
            let pairs = |own: &[Place; 3]| own.map(|from| own.map(|to| (from, to))).concat();
            let cuts = workers[..operators].iter().flat_map(pairs);
            (cuts.filter(|(from, to)| from != to).collect(), Vec::new())
        }));
    }
}

#[test]
fn workers_that_reach_only_siblings_and_counterparts_put_no_close_off() {
    assert!(closes_on_time(|workers| {
        let mut cuts = Vec::new();
        for ours in workers {
            for theirs in workers.iter().filter(|it| *it != ours) {
                cuts.extend([(ours[1], theirs[0]), (ours[2], theirs[0])]);
            }
        }
        (cuts, Vec::new())
    }));
}

#[test]
fn lost_workers_that_leave_each_shard_a_quorum_put_no_close_off() {
    assert!(closes_on_time(|workers| {
        (Vec::new(), (0..3).map(|it| workers[it][it]).collect())
    }));
}

/// The new shard's workers reach each other and their control nodes, but no worker of the old shard.
#[test]
fn a_close_waits_for_no_cut_off_shard_of_the_next_round() {
    for cut_operators in [0, 7] {
        let trial = Trial {
            workers: 2,
            period: Duration::from_secs(40),
            ..Trial::default()
        };
        trial.run(1, async |site| {
            site.at(0, -20_000).await;
            let idle = idle_workers(site, cut_operators).await;
            let change = Change::Reshard {
                deployment: 0,
                shards: 2,
                capacity: Capacity::UNLIMITED,
            };
            site.admin.change(change).await.unwrap();
            site.at(1, -8_000).await;
            let mut cuts = Vec::new();
            for &(from, new) in &idle {
                for &(to, other) in &idle {
                    cuts.push((site.worker(from, new), site.worker(to, 1 - other)));
                }
            }
            cuts.iter().for_each(|(from, to)| site.world.cut(from, to));
            site.at(1, 60_000).await;
            let statuses = site.admin.statuses(Duration::from_secs(1)).await;
            let mut rules = statuses.values().map(|it| &it.deployments[0]);
            assert!(
                rules.all(|it| it.open.round > 1),
                "the close waits for {cut_operators} cut-off workers"
            );
            cuts.iter().for_each(|(from, to)| site.world.mend(from, to));
        });
    }
}
