//! Loads that are offered to networks, and carriers that the registrar suspends.
//!
//! Every run checks that each party was shown just its own auctions, that the results are the central program's on
//! just the bids that count, and that the record passes the audit.

use crate::resting::lasting_market;
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    cheaters::{Cheat, bidders::Trick},
    simulate::{Cluster, INVITED, Member, Scenario, Size, simulate, stage},
};
use bulkhead_primitives::{OperatorId, Party};
use std::time::Duration;

const GATECRASHER: Party = Party { number: 3, role: 0 };

fn market(shards: u16) -> Scenario {
    let mut scenario = lasting_market(INVITED, shards);
    scenario.exchange_mut().has_bars = true;
    scenario.rogues.insert((0, GATECRASHER), Trick::Gatecrash);
    scenario
}

/// Networks and suspensions are drawn by lot, so one run may bar too little. This plays one seed after another, and
/// each must keep every promise, until together they have taken both kinds of bar and all these paths.
fn play(scenario: impl Fn() -> Scenario, paths: &[&str], script: impl AsyncFn(&Cluster)) {
    let mut untaken = [&["uninvited-bid-dropped", "suspended-bid-dropped"], paths].concat();
    for seed in 0..12 {
        let staged = stage(seed, scenario(), &script).unwrap();
        untaken.retain(|path| staged.took(path) == 0);
        if untaken.is_empty() {
            return;
        }
    }
    panic!("no run has taken {untaken:?}");
}

#[test]
fn no_bid_counts_that_is_uninvited_or_suspended_and_a_limit_for_the_round_always_does() {
    for shards in [1, 3] {
        let paths = ["group-input-went-to-hidden-auction"];
        play(|| market(shards), &paths, async |_| {});
    }
}

#[test]
fn two_operators_that_lie_about_who_may_bid_change_nothing() {
    let scenario = || Scenario {
        cheats: [0, 4]
            .map(|it| (OperatorId(it), vec![Cheat::FalseBars]))
            .into(),
        ..market(2)
    };
    let misdeeds = [
        "cheated: lied about who may bid",
        "cheated: submitted an old change of who may bid",
    ];
    play(scenario, &misdeeds, async |_| {});
}

/// A worker that restarts has the ledger from a snapshot, and may compute a window whose networks have changed since.
#[test]
fn workers_that_restart_again_and_again_bar_the_same_bids() {
    play(
        || market(1),
        &[],
        async |cluster| {
            for operator in (0..7).map(OperatorId) {
                cluster.world.sleep(Duration::from_millis(3_100)).await;
                let worker = Some(0);
                cluster.boot(&Member::Node(Node { operator, worker }));
            }
        },
    );
}

#[test]
fn seeds_with_networks_and_suspensions_keep_every_promise() {
    for seed in 690_000_000..690_000_008 {
        if let Err(error) = simulate(seed, Size::Small) {
            panic!("seed {seed} failed: {error}");
        }
    }
}
