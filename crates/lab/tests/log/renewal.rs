//! Seeds are renewed although two operators spoil every ceremony that they are in, or are away.

use super::{CHEATERS, rounds_of_lane};
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    cheaters::Cheat,
    simulate::{Cluster, Member, Scenario, stage},
};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::admin::Status;
use std::time::Duration;

/// Round 8 opens after the wait for all seven has ended.
fn scenario() -> Scenario {
    let mut scenario = rounds_of_lane(10);
    scenario.exchange_mut().period = Duration::from_secs(90);
    scenario.policy.epoch_s = 5;
    scenario.policy.old_seeds_s = 1;
    scenario
}

fn last_round_has_new_seeds(scenario: Scenario, script: impl AsyncFnOnce(&Cluster)) {
    let staged = stage(0, scenario, script).unwrap();
    let ledger = staged.audits[0].0.ledger().unwrap();
    assert!(
        ledger.deployments()[0].epoch_of(9) > 0,
        "the seeds were never renewed"
    );
    assert!(staged.took("seeds-erased") >= 5);
}

#[test]
fn two_cheaters_cannot_stop_the_renewal_of_seeds() {
    let mut scenario = scenario();
    scenario.cheats = CHEATERS.map(|it| (it, vec![Cheat::SpoilSeeds])).into();
    last_round_has_new_seeds(scenario, async |_| ());
}

/// They come back, and are needed at once, since two that made the seeds go away for good.
#[test]
fn two_operators_that_missed_a_renewal_fetch_their_seeds_and_clear_with_them() {
    last_round_has_new_seeds(scenario(), async |cluster| {
        let members = |operators: [u8; 2]| {
            let is_theirs = move |node: &Node| operators.map(OperatorId).contains(&node.operator);
            cluster.nodes().filter(is_theirs).map(Member::Node)
        };
        while cluster.bidders.lock().is_empty() {
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        for member in members([5, 6]) {
            cluster.machine(&member).kill();
        }
        let has_renewed = |status: &Status| (status.epoch > 0).then_some(());
        while cluster.world.paths().get("new-epoch") < Some(&5) {
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        cluster.admin.until(5, has_renewed).await;
        for member in members([0, 1]) {
            cluster.machine(&member).kill();
        }
        for member in members([5, 6]) {
            cluster.boot(&member);
        }
        while !cluster.unfinished_bidders().is_empty() {
            cluster.world.sleep(Duration::from_millis(100)).await;
        }
        for member in members([0, 1]) {
            cluster.boot(&member);
        }
    });
}
