//! A refounding goes by the disks of three operators, of which only one need have signed a result.

use crate::{ALL, cluster::Start, millis, simulate};

#[test]
fn what_an_operator_has_delivered_outlasts_a_power_cut_on_its_own_disk() {
    for sync_delay in [0, 5, 400].map(millis) {
        simulate(4, async |cluster| {
            let (survivor, entry) = (6, b"the fifth seal");
            cluster.machine(survivor).set_sync_delay(sync_delay);
            cluster.submit(0, &entry[..]);
            cluster.until(|| cluster.has(survivor, entry)).await;
            for operator in ALL {
                cluster.machine(operator).crash();
            }
            cluster.boot(survivor, Start::Following);
            cluster.world.sleep(millis(60_000)).await;
            assert!(cluster.has(survivor, entry), "a delivered block is gone");
        });
    }
}
