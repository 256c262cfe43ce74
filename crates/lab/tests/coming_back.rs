//! Sequences of faults that chance seldom finds. Every promise is checked, as in any simulation.

use bulkhead_harness::local::Node;
use bulkhead_lab::simulate::{Cluster, Member, Scenario, stage};
use bulkhead_primitives::OperatorId;
use bulkhead_workload::Arbitrary;
use std::time::Duration;

const LANE: &str = include_str!("../../../examples/lane.bh");

fn worker(operator: u8, index: u16) -> Member {
    Member::Node(Node { operator: OperatorId(operator), worker: Some(index) })
}

async fn until(cluster: &Cluster, holds: impl Fn() -> bool) {
    while !holds() {
        cluster.world.sleep(Duration::from_millis(10)).await;
    }
}

#[test]
fn a_shard_that_cannot_rebuild_after_a_move_takes_over_the_old_disk() {
    move_as_two_fall(true, |cluster, old| cluster.machine(old).crash(), |cluster, old| cluster.boot(old))
        .unwrap();
}

#[test]
fn a_worker_that_was_only_paused_hands_its_disk_over_without_a_grace_period() {
    move_as_two_fall(
        false,
        |cluster, old| cluster.machine(old).pause(),
        |cluster, old| cluster.machine(old).resume(),
    )
    .unwrap();
}

/// Two operators go down just as a third's shard moves. Only its old disk can make the fifth.
fn move_as_two_fall(
    grace: bool,
    stop: fn(&Cluster, &Member),
    start: fn(&Cluster, &Member),
) -> anyhow::Result<()> {
    let workload = Arbitrary { rounds: 8, auctions: 2, members: 2, ..Arbitrary::default() };
    let mut scenario = Scenario::calm().deploying(LANE, |interface| workload.generate(interface))?;
    scenario.policy.grace = grace;
    let script = async |cluster: &Cluster| {
        let (world, old, new) = (&cluster.world, worker(0, 0), worker(0, 1));
        let fallen = [worker(5, 0), worker(5, 1), worker(6, 0), worker(6, 1)];
        until(cluster, || !cluster.history.facts().fates.is_empty()).await;
        stop(cluster, &old);
        fallen.iter().for_each(|peer| world.cut(&cluster.machine(peer), &cluster.machine(&new)));
        until(cluster, || world.paths().contains_key("shard-moved")).await;
        fallen.iter().for_each(|peer| cluster.machine(peer).crash());
        start(cluster, &old);
        until(cluster, || cluster.unfinished_bidders().is_empty()).await;
        for peer in &fallen {
            world.mend(&cluster.machine(peer), &cluster.machine(&new));
            cluster.boot(peer);
        }
    };
    let staged = stage(0, Scenario { workers: 2, ..scenario }, script)?;
    assert_eq!(staged.took("shard-inherited"), 1);
    Ok(())
}

/// No disk that took the first round's bids is left when it closes.
#[test]
fn saved_bids_outlive_every_disk_that_they_were_saved_on() {
    let workload = Arbitrary { rounds: 3, auctions: 3, members: 3, ..Arbitrary::default() };
    let mut scenario = Scenario::calm().deploying(LANE, |interface| workload.generate(interface)).unwrap();
    std::sync::Arc::get_mut(&mut scenario.exchanges[0]).unwrap().period = Duration::from_secs(30);
    let script = async |cluster: &Cluster| {
        until(cluster, || !cluster.history.facts().fates.is_empty()).await;
        for operator in 0..7 {
            cluster.machine(&worker(operator, 0)).wipe();
            cluster.boot(&worker(operator, 0));
            while !cluster.has_rejoined(OperatorId(operator)).await {}
        }
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!((staged.took("shard-rebuilding"), staged.took("intake-from-seals")), (7, 0));
}
