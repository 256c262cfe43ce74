//! Operators that change their release one by one, while rounds run and two of them cheat.
//!
//! The new release is simulated: it has other names for the same code. `verify/upgrades/rolling.py`
//! runs builds that really differ.

use bulkhead_deployment::this_release;
use bulkhead_lab::{
    cheaters::Cheat,
    simulate::{Cluster, Member, Scenario, Staged, stage},
};
use bulkhead_primitives::{Digest, OperatorId};
use bulkhead_protocol::{admin::Status, motion::Change, release::Release};
use bulkhead_workload::Arbitrary;
use std::cell::Cell;

const NEW_CIRCUITS: Digest = Digest([7; 32]);
const HONEST: usize = 5;

fn new_release() -> Release {
    Release {
        name: "99.0.0".into(),
        circuits: NEW_CIRCUITS,
        previous_circuits: Some(this_release().circuits),
        ..this_release().clone()
    }
}

/// Fails unless the script runs to its end.
fn run(rounds: u64, cheaters: &[u8], script: impl AsyncFnOnce(&Cluster)) -> Staged {
    let plan = Arbitrary {
        rounds,
        auctions: 3,
        members: 3,
        ..Arbitrary::default()
    };
    let source = include_str!("../../../examples/budget.bh");
    let scenario = Scenario::calm().deploying(source, |interface| plan.generate(interface));
    let mut scenario = scenario.unwrap();
    for &cheater in cheaters {
        scenario
            .cheats
            .insert(OperatorId(cheater), vec![Cheat::Lie]);
    }
    let has_ended = Cell::new(false);
    let staged = stage(0, scenario, async |cluster| {
        let published = |status: &Status| status.deployments.first()?.published;
        cluster.admin.agreed(published).await;
        script(cluster).await;
        has_ended.set(true);
    });
    let staged = staged.unwrap();
    assert!(has_ended.get());
    staged
}

async fn restart_on(cluster: &Cluster, operator: u8, release: Release) {
    let operator = OperatorId(operator);
    cluster.releases.lock().insert(operator, release.clone());
    for node in cluster.nodes_of(operator) {
        cluster.boot(&Member::Node(node));
    }
    let word = (operator, release);
    let is_logged = |status: &Status| status.releases.contains(&word).then_some(());
    cluster.admin.agreed(is_logged).await;
}

async fn switch_to(cluster: &Cluster, hash: Digest) {
    let latest = |status: &Status| Some(status.deployments.first()?.circuits);
    let latest = cluster.admin.agreed(latest).await;
    let change = Change::SwitchCircuits {
        deployment: 0,
        circuits: latest.next(hash, latest.network),
    };
    cluster.admin.change(change).await.unwrap();
}

async fn until_published_under(cluster: &Cluster, hash: Digest) {
    let has_switched = |status: &Status| {
        let deployment = status.deployments.first()?;
        (deployment.circuits.hash == hash && !deployment.is_switching_circuits()).then_some(())
    };
    cluster.admin.until(HONEST, has_switched).await;
}

#[test]
fn all_upgrade_and_go_back_and_no_window_stalls_or_starts_again() {
    let staged = run(18, &[1, 4], async |cluster| {
        for operator in [3, 0, 6, 1, 5, 2, 4] {
            restart_on(cluster, operator, new_release()).await;
        }
        until_published_under(cluster, NEW_CIRCUITS).await;
        switch_to(cluster, this_release().circuits).await;
        until_published_under(cluster, this_release().circuits).await;
        for operator in 0..7 {
            restart_on(cluster, operator, this_release().clone()).await;
        }
    });
    assert_eq!(staged.took("other-circuits"), 0);
    assert_eq!(staged.took("circuits-moved"), 0);
}

#[test]
fn five_go_on_without_two_that_never_upgrade() {
    let staged = run(9, &[], async |cluster| {
        for operator in 0..5 {
            restart_on(cluster, operator, new_release()).await;
        }
        switch_to(cluster, NEW_CIRCUITS).await;
        until_published_under(cluster, NEW_CIRCUITS).await;
    });
    assert!(staged.took("other-circuits") >= 2);
    assert_eq!(staged.took("circuits-moved"), 0);
}
