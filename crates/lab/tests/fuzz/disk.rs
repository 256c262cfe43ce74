//! One operator's processes start again and again on damaged disks. They may refuse to go on.

use super::{scenario, seeds, survive};
use bulkhead_lab::simulate::{Cluster, Member};
use bulkhead_primitives::OperatorId;
use rand::{RngExt, seq::IteratorRandom};
use std::time::Duration;

const VICTIM: OperatorId = OperatorId(1);

async fn rot(cluster: &Cluster) {
    let (world, random) = (&cluster.world, &mut cluster.world.rng());
    let pause = async |millis| world.sleep(Duration::from_millis(millis)).await;
    while cluster.bidders.lock().is_empty() {
        pause(100).await;
    }
    loop {
        let member = Member::Node(
            cluster
                .nodes_of(VICTIM)
                .choose(random)
                .expect("it has a control node"),
        );
        let machine = cluster.machine(&member);
        let sound = machine.image();
        for _ in 0..8 {
            match random.random_bool(0.25) {
                true => machine.damage_a_file(random),
                false => machine
                    .damage_a_record(random)
                    .await
                    .expect("the disk was sound"),
            }
            tracing::info!(path = "damaged");
            cluster.boot(&member);
            pause(random.random_range(10..120)).await;
            machine.restore(&sound);
        }
        cluster.boot(&member);
        pause(random.random_range(200..1_500)).await;
    }
}

#[test]
fn a_damaged_disk_harms_nobody_else() {
    // 17 made the log's store allocate 512 GiB.
    for seed in seeds([0, 1, 2, 3, 4, 17]) {
        let mut scenario = scenario(seed);
        (scenario.cheats, scenario.may_stop) = ([(VICTIM, Vec::new())].into(), Some(VICTIM));
        let damaged = survive(seed, scenario, rot).took("damaged");
        println!("{damaged} disks");
        assert!(damaged > 16);
    }
}
