//! A worker says that it is ready only when it serves every shard that it has been given.

use crate::trial::Trial;
use std::time::Duration;

/// Longer than the time between two readings.
const TWO_READINGS: Duration = Duration::from_secs(3);

#[test]
fn a_worker_on_an_empty_disk_is_not_ready_until_it_has_every_record_back() {
    const PUBLISHED: u32 = 6;
    let trial = Trial {
        rounds: u64::from(PUBLISHED) + 2,
        ..Trial::default()
    };
    trial.run(1, async |site| {
        site.at(PUBLISHED - 1, 2_000).await;
        site.worker(3, 0).wipe();
        site.start_worker(3, 0);
        site.serving(3).await;
        site.world.sleep(TWO_READINGS).await;

        let readings = site.readings(3, 0);
        assert!(readings.last().is_some_and(|health| health.ready));
        for health in readings.iter().filter(|health| health.ready) {
            assert!(
                health.windows >= u64::from(PUBLISHED),
                "a worker was ready with {} of {PUBLISHED} records",
                health.windows
            );
        }
    });
}

#[test]
fn a_worker_that_is_given_no_shard_is_ready() {
    let trial = Trial {
        workers: 2,
        ..Trial::default()
    };
    trial.run(2, async |site| {
        site.at(0, 0).await;
        for index in 0..2 {
            let readings = site.readings(3, index);
            assert!(readings.last().is_some_and(|health| health.ready));
        }
    });
}

#[test]
fn a_worker_is_not_ready_while_its_control_node_hears_nobody() {
    Trial::default().run(3, async |site| {
        site.at(0, 0).await;
        let peers = || (1..7).map(|peer| site.control(peer));
        for peer in peers() {
            site.world.cut(&peer, &site.control(0));
        }
        site.world.sleep(Duration::from_secs(20)).await;
        let earlier = site.readings(0, 0).len();
        site.world.sleep(Duration::from_secs(20)).await;
        let readings = site.readings(0, 0).split_off(earlier);
        assert!(!readings.is_empty());
        assert!(
            readings.iter().all(|health| !health.ready),
            "a worker that cannot hear of the log was ready"
        );

        for peer in peers() {
            site.world.mend(&peer, &site.control(0));
        }
        while !site.readings(0, 0).pop().unwrap().ready {
            site.world.sleep(Duration::from_secs(1)).await;
        }
    });
}
