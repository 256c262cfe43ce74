//! A shard's records must reach its new worker from the old one, however slow the link is.

use super::{BULKY, until_read, worker};
use bulkhead_devnet::local::Node;
use bulkhead_lab::simulate::{Cluster, Member, Scenario, stage};
use bulkhead_primitives::OperatorId;
use bulkhead_workload::Arbitrary;
use std::time::Duration;

/// A piece takes 16 s, which is longer than any step is waited for.
const BYTES_A_SECOND: u64 = 64 << 10;

/// No peer is heard, as when all have moved the shard at once.
#[test]
fn records_are_handed_over_on_a_slow_link() {
    let workload = |interface: &_| {
        let first = Arbitrary {
            rounds: 1,
            auctions: 120,
            ..Arbitrary::default()
        };
        let mut workload = first.generate(interface);
        workload.rounds = 2;
        workload
    };
    let mut scenario = Scenario::calm().deploying(BULKY, workload).unwrap();
    scenario.workers = 2;
    scenario.exchange_mut().period = Duration::from_secs(300);
    let script = async |cluster: &Cluster| {
        let world = &cluster.world;
        until_read(cluster, 0).await;
        world.sleep(Duration::from_secs(5)).await;
        let [old, new] = [0, 1].map(|index| Node {
            operator: OperatorId(0),
            worker: Some(index),
        });
        let heir = cluster.machine(&Member::Node(new));
        let peers = || (1..7).map(|operator| cluster.machine(&worker(operator)));
        peers().for_each(|peer| world.cut(&peer, &heir));
        world.set_rate_to(&heir, Some(BYTES_A_SECOND));
        cluster.drain(old, true).await;
        world.sleep(Duration::from_secs(200)).await;
        assert!(
            world.paths().contains_key("record-inherited"),
            "the new worker lacks the record"
        );
        world.set_rate_to(&heir, None);
        peers().for_each(|peer| world.mend(&peer, &heir));
        tracing::info!(path = "script-ended");
    };
    assert_eq!(stage(0, scenario, script).unwrap().took("script-ended"), 1);
}
