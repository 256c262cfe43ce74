//! Loads that last for many rounds, and the terms that rest meanwhile.
//!
//! Every staged run checks each load's whole life, and that none is awarded twice. It compares each result
//! with the central program's, sees every pad, and ends with an audit. `posted_total` releases a sum, so
//! every bit of the terms that count shows in a result.

use bulkhead_audit::PublicRecord;
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    cheaters::{Cheat, bidders::Trick},
    simulate::{Cluster, LANE, Member, Scenario, Staged, stage, with_awards},
};
use bulkhead_primitives::{OperatorId, Party, codec};
use bulkhead_protocol::{
    load::RunEnd,
    motion::{Change, Succession},
    record::Record,
    resting::{LoadRecord, RestingLoad},
    voucher::program_digest,
};
use bulkhead_workload::Arbitrary;
use std::time::Duration;

pub const POSTED_TOTAL: &str = include_str!("../src/simulate/posted_total.bh");
const POSTED_GROUPS: &str = include_str!("../src/simulate/posted_groups.bh");
const ROUNDS: u64 = 10;
const SHIPPERS: u8 = 1;

/// Each operator has a worker for each shard, and renews its seeds in every round.
pub fn lasting_market(source: &str, shards: u16) -> Scenario {
    let plan = Arbitrary {
        rounds: ROUNDS,
        auctions: 3,
        members: 4,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(&with_awards(source), |interface| plan.generate(interface))
        .unwrap();
    scenario.workers = shards;
    scenario.policy.epoch_s = 1;
    scenario.policy.old_seeds_s = 0;
    let exchange = scenario.exchange_mut();
    exchange.program.shards = shards;
    exchange.is_posted_to = true;
    exchange.has_terms = true;
    exchange.has_lasting_loads = true;
    exchange.list_only_the_first_round();
    scenario
}

fn assert_took(staged: &Staged, paths: &[&str]) {
    for path in paths {
        assert!(
            staged.took(path) > 0,
            "{path:?} is not among {:#?}",
            staged.passed.paths
        );
    }
}

async fn until_open(cluster: &Cluster, round: u64) {
    let open = || {
        cluster
            .admin
            .agreed(|it| Some(it.deployments.first()?.open.round))
    };
    while open().await < round {
        cluster.world.sleep(Duration::from_millis(20)).await;
    }
}

/// The script must end.
fn play(seed: u64, scenario: Scenario, script: impl AsyncFnOnce(&Cluster)) -> Staged {
    let staged = stage(seed, scenario, async |cluster| {
        script(cluster).await;
        tracing::info!(path = "script-ended");
    });
    let staged = staged.unwrap();
    assert_took(&staged, &["script-ended", "terms-rested", "load-ran-again"]);
    staged
}

fn worker(operator: u8, worker: u16) -> Member {
    Member::Node(Node {
        operator: OperatorId(operator),
        worker: Some(worker),
    })
}

#[test]
fn terms_rest_while_seeds_are_erased_and_follow_their_load_from_shard_to_shard() {
    for source in [LANE, POSTED_TOTAL, POSTED_GROUPS] {
        let staged = play(0, lasting_market(source, 3), async |_| {});
        assert_took(
            &staged,
            &["seeds-erased", "terms-changed", "mask: RestingPad"],
        );
        // A group never changes its shard, but its load may have waited in another.
        if source != POSTED_GROUPS {
            assert_took(&staged, &["terms-moved"]);
        }
        assert_eq!(staged.took("record-adopted"), 0);
    }
}

#[test]
fn loads_end_in_every_way_and_a_poster_cannot_change_its_terms_for_ever() {
    let mut unseen = vec![
        "awarded(none)",
        "cancelled",
        "replaced",
        "expired(none)",
        "termsspent",
        "refused(stale)",
    ];
    for seed in 0..10 {
        let staged = play(seed, lasting_market(POSTED_TOTAL, 1), async |_| {});
        unseen.retain(|ending| staged.took(&format!("load-{ending}")) == 0);
        if unseen.is_empty() {
            return;
        }
    }
    panic!("no load has ended as {unseen:?}");
}

/// Its results may have awarded any of them.
#[test]
fn a_rule_that_tells_of_no_award_runs_each_load_once() {
    let untold = POSTED_TOTAL.replace("output mixed to all;", "output sum to all = mixed;");
    let staged = stage(0, lasting_market(&untold, 1), async |_| {}).unwrap();
    assert_took(&staged, &["load-ran", "terms-rested"]);
    assert_eq!(staged.took("load-ran-again"), 0);
}

#[test]
fn within_one_epoch_terms_are_opened_once_and_then_copied() {
    let mut scenario = lasting_market(LANE, 2);
    scenario.policy.epoch_s = 86_400;
    let staged = play(0, scenario, async |_| {});
    assert_took(&staged, &["mask: RestingPad"]);
    assert_eq!(staged.took("mask: RestingPad again"), 0);
}

#[test]
fn loads_that_run_once_have_nothing_opened_kept_or_fetched() {
    let mut scenario = lasting_market(LANE, 3);
    scenario.exchange_mut().has_lasting_loads = false;
    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert_took(&staged, &["terms-became-a-bid"]);
    assert_eq!(
        staged.took("mask: RestingPad") + staged.took("terms-moved"),
        0
    );
    let mut records = staged.audits[0].0.shards.iter();
    assert!(records.all(|it| it.loads.resting.0.is_empty()));
}

/// Private results need no old seeds, so the shippers can still read theirs when they come back.
#[test]
fn loads_run_with_every_shippers_machine_off() {
    let staged = play(0, lasting_market(POSTED_TOTAL, 2), async |cluster| {
        until_open(cluster, 1).await;
        let mut shippers = cluster.members();
        shippers.retain(|it| matches!(it, Member::Bidder(bidder) if bidder.party.role == SHIPPERS));
        for shipper in &shippers {
            cluster.machine(shipper).kill();
        }
        until_open(cluster, ROUNDS).await;
        for shipper in &shippers {
            cluster.boot(shipper);
        }
    });
    let records = staged.audits[0].0.shards.iter();
    let later = Vec::from_iter(records.filter(|it| (2..ROUNDS).contains(&it.shard().window.round)));
    assert!(
        later
            .iter()
            .flat_map(|it| &it.sheets)
            .all(|it| it.header.party.role != SHIPPERS)
    );
    assert!(later.iter().any(|it| !it.loads.run_ends.is_empty()));
}

#[test]
fn terms_survive_power_cuts_and_two_lost_disks_at_a_time() {
    let staged = play(0, lasting_market(POSTED_TOTAL, 2), async |cluster| {
        for (round, wiped) in [(2, 0..0), (3, 0..2), (6, 2..4)] {
            until_open(cluster, round).await;
            for node in cluster.nodes() {
                if wiped.contains(&node.operator.0) && node.worker.is_some() {
                    cluster.machine(&Member::Node(node)).wipe();
                }
                cluster.boot(&Member::Node(node));
            }
            for operator in wiped.map(OperatorId) {
                while !cluster.has_rejoined(operator).await {
                    cluster.world.sleep(Duration::from_millis(100)).await;
                }
            }
        }
    });
    assert_took(&staged, &["record-adopted", "terms-moved"]);
}

/// Two operators are down, so no result comes without the spare's.
#[test]
fn a_spare_takes_over_the_terms_of_a_lost_worker() {
    let mut scenario = lasting_market(POSTED_TOTAL, 2);
    scenario.workers = 3;
    scenario.policy.spares = 1;
    scenario.policy.epoch_s = 86_400;
    play(0, scenario, async |cluster| {
        until_open(cluster, 2).await;
        let down = cluster
            .nodes()
            .filter(|it| it.operator.0 >= 5)
            .map(Member::Node);
        let down = Vec::from_iter(down.chain([worker(0, 0)]));
        for member in &down {
            cluster.machine(member).kill();
        }
        until_open(cluster, 7).await;
        for member in &down {
            cluster.boot(member);
        }
    });
}

/// Operator 6 has lost one worker, and so its other asks the two cheaters first.
#[test]
fn two_operators_and_a_poster_that_cheat_change_no_terms_and_no_end() {
    let mut scenario = lasting_market(POSTED_TOTAL, 2);
    let cheats = vec![Cheat::FalseTerms, Cheat::FalseListing];
    scenario.cheats = [0, 1].map(|it| (OperatorId(it), cheats.clone())).into();
    scenario.rogues.insert(
        (
            0,
            Party {
                role: SHIPPERS,
                number: 1,
            },
        ),
        Trick::Equivocate,
    );
    let staged = play(0, scenario, async |cluster| {
        until_open(cluster, 1).await;
        cluster.machine(&worker(6, 1)).kill();
        until_open(cluster, ROUNDS - 1).await;
        cluster.boot(&worker(6, 1));
    });
    let lies = [
        "cheated: offered false terms",
        "cheated: voted for a false report",
        "cheated: sent false loads",
    ];
    assert_took(&staged, &lies);
    assert_took(&staged, &["carry-refused", "carry-from-peer"]);
    assert_eq!(staged.took("results-differ"), 0);
}

/// The version has the same program, so the bidders go on without being asked.
#[test]
fn a_new_version_ends_every_load_through_a_power_cut_and_beside_two_cheaters() {
    let mut scenario = lasting_market(POSTED_TOTAL, 2);
    let cheats = vec![Cheat::FalseTerms, Cheat::FalseListing];
    scenario.cheats = [0, 1].map(|it| (OperatorId(it), cheats.clone())).into();
    let mut program = scenario.exchanges[0].program.clone();
    let follows = program_digest(&program);
    program.name += "-2";
    let succession = Succession {
        deployment: 0,
        follows,
        kept_state: vec!["total".into()],
        keeps_parameters: true,
        program,
        defaults: Default::default(),
    };
    let staged = play(0, scenario, async |cluster| {
        until_open(cluster, 2).await;
        let change = Change::Succeed(succession.into());
        cluster.admin.change(change).await.unwrap();
        for round in 3..=6 {
            until_open(cluster, round).await;
            for node in cluster.nodes() {
                cluster.boot(&Member::Node(node));
            }
        }
    });
    assert_took(
        &staged,
        &["load-newversion", "cheated: voted for a false report"],
    );
    let records = staged.audits[0].0.shards.iter();
    let mut later = records.filter(|it| it.shard().window.round > 6);
    assert!(later.any(|it| !it.loads.resting.0.is_empty()));
}

fn edit_terms(loads: &mut LoadRecord, edit: fn(&mut RestingLoad)) {
    for entry in &mut loads.resting.0 {
        let mut load = RestingLoad::decode(entry).unwrap();
        edit(&mut load);
        *entry = codec::encode(&load);
    }
}

/// These checks alone stand against five operators that would sign the changed record.
#[test]
fn the_audit_finds_any_change_to_terms_ends_or_news() {
    let winner = "output winner to all = if mixed % 4 == 0 { Some(shipper) } else { None };";
    let mut scenario = lasting_market(&POSTED_TOTAL.replace("output mixed to all;", winner), 2);
    scenario.policy.epoch_s = 86_400;
    let engine = scenario.exchanges[0].engine.clone();
    let (record, _) = play(0, scenario, async |_| {}).audits.remove(0);
    record.check_loads(&engine).unwrap();

    type Edit = fn(&mut Record);
    let changes: [(&str, Edit); 9] = [
        ("other terms", |it| drop(it.loads.resting.0.pop())),
        ("other terms", |it| {
            edit_terms(&mut it.loads, |load| load.changes ^= 1)
        }),
        ("other terms", |it| {
            edit_terms(&mut it.loads, |load| load.rows.clear())
        }),
        ("other terms", |it| {
            if it.shard().window.round.is_multiple_of(2) {
                edit_terms(&mut it.loads, |load| {
                    for row in &mut load.rows {
                        row.ciphertext = vec![0; row.ciphertext.len()].into();
                    }
                });
            }
        }),
        ("another winner", |it| it.loads.run_ends.clear()),
        ("another winner", |it| {
            for (_, end) in &mut it.loads.run_ends {
                *end = RunEnd::Awarded(Some(Party {
                    role: 0,
                    number: 99,
                }));
            }
        }),
        ("ends other loads", |it| {
            it.loads.run_ends.push((999, RunEnd::TermsSpent))
        }),
        ("not the ledger's", |it| drop(it.loads.news.pop())),
        ("names another load", |it| {
            it.results.iter_mut().for_each(|it| it.load = Some(1))
        }),
    ];
    for (finding, change) in changes {
        let mut changed = PublicRecord::clone(&record);
        changed.shards.iter_mut().for_each(change);
        assert!(changed != record, "{finding}");
        let error = format!("{:#}", changed.check_loads(&engine).expect_err(finding));
        assert!(error.contains(finding), "{finding}: {error}");
        assert!(changed.audit(&engine).is_err());
    }
}
