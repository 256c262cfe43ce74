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

/// Its control node is well all along. No window closes meanwhile, so no sheet shows the fault.
#[test]
fn a_worker_neither_is_ready_nor_serves_while_too_few_counterparts_answer_it() {
    let trial = Trial {
        period: Duration::from_secs(180),
        rounds: 1,
        ..Trial::default()
    };
    trial.run(4, async |site| {
        site.serving(0).await;
        let ours = site.worker(0, 0);
        let takes_part = async || {
            site.world.sleep(Duration::from_secs(15)).await;
            let host = site.world.host();
            let serves = host.timeout(TWO_READINGS, site.serving(0)).await.is_some();
            assert_eq!(site.readings(0, 0).pop().unwrap().ready, serves);
            serves
        };
        for peer in [5, 6] {
            site.world.cut(&ours, &site.worker(peer, 0));
        }
        assert!(takes_part().await, "four counterparts are enough");

        let fourth = site.worker(4, 0);
        for (from, to) in [(&ours, &fourth), (&fourth, &ours)] {
            site.world.cut(from, to);
            assert!(
                !takes_part().await,
                "a worker that can give no receipt was ready"
            );
            site.world.mend(from, to);
            assert!(takes_part().await);
        }
        for peer in [5, 6] {
            site.world.mend(&ours, &site.worker(peer, 0));
        }
    });
}
