//! An operator that is to keep a spare has one again once its workers are back.

use crate::{cluster::Cluster, simulate};
use bulkhead_protocol::operator::Policy;
use std::time::Duration;

fn loads(cluster: &Cluster) -> Vec<usize> {
    Vec::from_iter(cluster.status(3).workers.iter().map(|it| it.shards.len()))
}

fn keep_a_spare(cluster: &Cluster) {
    let policy = Policy {
        spares: 1,
        ..Policy::default()
    };
    cluster.own_policies.lock().insert(3, policy);
}

#[test]
fn all_shards_of_a_silent_worker_go_to_the_spare_together() {
    simulate(2, async |cluster| {
        keep_a_spare(cluster);
        cluster.start().await;
        cluster.boot_worker(3, 1);
        cluster.pass(10).await;
        assert_eq!(loads(cluster), [2, 0]);
        cluster.worker(3, 0).kill();
        cluster.until(|| loads(cluster) != [2, 0]).await;
        assert_eq!(loads(cluster), [0, 2]);
    });
}

#[test]
fn a_spare_that_was_used_up_is_freed() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.boot_worker(3, 1);
        cluster.until(|| loads(cluster) == [1, 1]).await;
        keep_a_spare(cluster);
        cluster.control(3).kill();
        cluster.boot(3);
        cluster.pass(60).await;
        assert_eq!(loads(cluster), [2, 0]);
    });
}

#[test]
fn a_spare_takes_over_from_a_worker_that_calls_and_dies_for_ever() {
    simulate(2, async |cluster| {
        keep_a_spare(cluster);
        cluster.start().await;
        cluster.boot_worker(3, 1);
        cluster.pass(10).await;
        for _ in 0..150 {
            cluster.worker(3, 0).kill();
            cluster.boot_worker(3, 0);
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        assert_eq!(loads(cluster), [0, 2]);

        // Once it stays up, it is the spare.
        cluster.pass(10).await;
        cluster.worker(3, 1).kill();
        cluster.until(|| loads(cluster) != [0, 2]).await;
        assert_eq!(loads(cluster), [2, 0]);
    });
}
