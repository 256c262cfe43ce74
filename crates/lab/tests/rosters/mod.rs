//! An operator's key is rotated, or the operator replaced, while rounds run. Every simulation checks
//! that no saved bid is lost, that each result follows from the secret state, and that the whole record
//! passes an audit.

mod leavers;
mod scene;

use bulkhead_client::{Focus, proof::verify_file, roster};
use bulkhead_lab::{
    cheaters::Cheat,
    simulate::{Cluster, Member, Scenario},
};
use bulkhead_primitives::{OperatorId, Window};
use bulkhead_workload::Arbitrary;
use scene::*;
use std::time::Duration;

const CHEATS: [[Cheat; 2]; 4] = [
    [Cheat::SpoilSeeds, Cheat::SpoilSeeds],
    [Cheat::Lie, Cheat::Silent],
    [Cheat::Replay, Cheat::Forge],
    [Cheat::TwoFaced, Cheat::MuteLeader],
];

/// Waits for a step, and kills every process of two honest operators.
async fn kill_at(cluster: &Cluster, step: u64) {
    let count = |path: &str| cluster.world.paths().get(path).copied().unwrap_or(0);
    let mut victims = [OperatorId(3), OperatorId(4)];
    let path = match step {
        // The change has been asked for.
        0 => {
            cluster.world.sleep(Duration::from_millis(250)).await;
            "founded"
        }
        1 => "roster-changed",
        2 => "control-rejoined",
        _ => "new-epoch",
    };
    while count(path) == 0 {
        cluster.world.sleep(Duration::from_millis(1)).await;
    }
    if step >= 2 {
        victims[0] = PLACE;
    }
    for node in victims.into_iter().flat_map(|it| cluster.nodes_of(it)) {
        let member = Member::Node(node);
        cluster.machine(&member).kill();
        cluster.boot(&member);
    }
}

fn survives_cheaters_and_kills(procedure: Procedure, step: u64) {
    for (seed, [first, second]) in (0..).zip(CHEATS) {
        eprintln!("with {first:?} and {second:?}");
        let mut scenario = savings(12);
        scenario.cheats = [(OperatorId(0), vec![first]), (OperatorId(1), vec![second])].into();
        let staged = play(4 * step + seed, scenario, async |cluster| {
            let changing = async {
                change_key(cluster, PLACE, procedure).await;
                start_nodes(cluster, PLACE, procedure);
            };
            futures::join!(changing, kill_at(cluster, step));
            until_confirmed(cluster).await;
        });
        let ledger = staged.audits[0].0.ledger().unwrap();
        assert_eq!(ledger.roster().key(PLACE), Some(key("new", PLACE).public()));
        assert_eq!(ledger.deployments()[0].epoch_of(11), 1);
    }
}

macro_rules! at_each_step {
    ($($name:ident: $procedure:ident at $step:literal,)*) => {$(
        #[test]
        fn $name() {
            survives_cheaters_and_kills(Procedure::$procedure, $step);
        }
    )*};
}

at_each_step! {
    a_rotation_survives_kills_when_it_is_asked_for: Rotation at 0,
    a_rotation_survives_kills_when_the_key_changes: Rotation at 1,
    a_rotation_survives_kills_when_the_new_key_joins: Rotation at 2,
    a_rotation_survives_kills_when_the_seeds_change: Rotation at 3,
    a_replacement_survives_kills_when_it_is_asked_for: Replacement at 0,
    a_replacement_survives_kills_when_the_key_changes: Replacement at 1,
    a_replacement_survives_kills_when_the_newcomer_joins: Replacement at 2,
    a_replacement_survives_kills_when_the_seeds_change: Replacement at 3,
}

#[test]
fn with_two_operators_down_a_rotation_waits_only_for_its_administrators_word() {
    for seed in 0..3 {
        play(seed, savings(10), async |cluster| {
            let down = || {
                [0, 1]
                    .into_iter()
                    .flat_map(|it| cluster.nodes_of(OperatorId(it)))
                    .map(Member::Node)
            };
            for member in down() {
                cluster.machine(&member).kill();
            }
            change_key(cluster, PLACE, Procedure::Rotation).await;
            start_nodes(cluster, PLACE, Procedure::Rotation);
            while !cluster.has_rejoined(PLACE).await {
                for waiting in cluster.waiting(PLACE).await {
                    cluster.vouch(PLACE, &waiting).await;
                }
            }
            let ledger = until_confirmed(cluster).await;
            until_published(cluster, ledger.deployments()[0].first_future_round()).await;
            for member in down() {
                cluster.boot(&member);
            }
        });
    }
}

#[test]
fn a_busy_rule_in_two_shards_survives_both_changes_on_lossy_links() {
    for seed in 0..3 {
        let workload = Arbitrary {
            rounds: 12,
            auctions: 4,
            members: 2,
            seed,
            ..Arbitrary::default()
        };
        let lane = include_str!("../../../../examples/lane.bh");
        let mut scenario = Scenario::calm()
            .deploying(lane, |it| workload.generate(it))
            .unwrap();
        scenario.exchange_mut().program.shards = 2;
        scenario.workers = 2;
        scenario.weather.loss = 0.01;
        scenario.weather.repeat = 0.01;
        play(seed, scenario, async |cluster| {
            for (operator, procedure) in [
                (PLACE, Procedure::Rotation),
                (OperatorId(5), Procedure::Replacement),
            ] {
                cluster
                    .world
                    .sleep(Duration::from_millis(seed * 1_100 % 3_000))
                    .await;
                change_key(cluster, operator, procedure).await;
                start_nodes(cluster, operator, procedure);
                until_rejoined(cluster, operator).await;
            }
        });
    }
}

#[test]
fn terms_that_rest_outlast_a_rotation_and_a_replacement() {
    let mut scenario = crate::resting::lasting_market(bulkhead_lab::simulate::LANE, 2);
    scenario.policy = Default::default();
    let staged = play(0, scenario, async |cluster| {
        until_published(cluster, 1).await;
        for (operator, procedure) in [
            (PLACE, Procedure::Rotation),
            (OperatorId(5), Procedure::Replacement),
        ] {
            change_key(cluster, operator, procedure).await;
            start_nodes(cluster, operator, procedure);
            until_rejoined(cluster, operator).await;
        }
    });
    let ledger = staged.audits[0].0.ledger().unwrap();
    let deployment = &ledger.deployments()[0];
    let is_new_epoch = |round| deployment.epoch_of(round) != deployment.epoch_of(round - 1);
    assert!(
        (2..10).any(|round| is_new_epoch(round) && deployment.loads_of(round).unwrap().resting > 0)
    );
}

#[test]
fn a_bidder_that_was_away_while_all_seven_keys_changed_reads_and_proves_every_award() {
    play(0, savings(16), async |cluster| {
        let founders = cluster.contacts.keys();
        let before = client(cluster, PAYEE, "before").await;
        let old_proof = before.prove_award(Window::first(0), 0).await.unwrap();
        for operator in cluster.scenario.committee.operators() {
            change_key(cluster, operator, Procedure::Rotation).await;
            start_nodes(cluster, operator, Procedure::Rotation);
            until_rejoined(cluster, operator).await;
        }
        let ledger = until_confirmed(cluster).await;
        assert!(founders.iter().all(|it| ledger.roster().has_retired(it)));

        let away = client(cluster, PAYEE, "away").await;
        let latest_file = cluster.files_of(OperatorId(6)).1;
        verify_file(&old_proof.to_file().unwrap(), &latest_file.first_keys()).unwrap();
        for round in 0..=ledger.deployments()[0].first_future_round() {
            let window = Window {
                round,
                ..Window::first(0)
            };
            let read = away.results(window, &Focus::OWN).await.unwrap();
            let read_by_follower = before.results(window, &Focus::OWN).await.unwrap();
            assert!(read.results == read_by_follower.results);
            let proof = away.prove_award(window, 0).await.unwrap();
            verify_file(&proof.to_file().unwrap(), &founders).unwrap();
        }
    });
}

#[test]
fn a_thief_that_has_unseated_its_victim_cannot_rotate_and_is_put_out() {
    let mut scenario = savings(12);
    scenario.may_stop = Some(PLACE);
    play(0, scenario, async |cluster| {
        let node = control(PLACE);
        let thief = cluster.machine(&Member::Node(node));
        let victims_disk = thief.image();
        thief.wipe();
        cluster.boot(&Member::Node(node));
        until_ledger(cluster, |it| it.control_folder(PLACE).generation == 2).await;

        give_root(cluster, PLACE).await;
        let by_thief = rotation(cluster, PLACE, &cluster.files_of(PLACE).0);
        let refused =
            roster::rotate(&cluster.world.host(), cluster.contacts.clone(), by_thief).await;
        assert!(
            refused
                .unwrap_err()
                .contains("not signed by that operator's root key")
        );

        change_key(cluster, PLACE, Procedure::Rotation).await;
        cluster.abandon(node);
        cluster.machine(&Member::Node(node)).restore(&victims_disk);
        cluster.admit(node, Some(3)).await;
        start_nodes(cluster, PLACE, Procedure::Rotation);
        until_rejoined(cluster, PLACE).await;
    });
}

#[test]
fn an_operator_that_missed_two_changes_and_lost_its_disk_starts_from_a_snapshot() {
    let mut scenario = savings(16);
    scenario.policy.checkpoint_rounds = 2.try_into().unwrap();
    let absent = OperatorId(6);
    let staged = play(0, scenario, async |cluster| {
        let member = Member::Node(control(absent));
        cluster.machine(&member).wipe();
        for operator in [OperatorId(0), OperatorId(1)] {
            change_key(cluster, operator, Procedure::Rotation).await;
            start_nodes(cluster, operator, Procedure::Rotation);
            until_rejoined(cluster, operator).await;
        }
        until_confirmed(cluster).await;
        let fetched = || cluster.world.paths().get("snapshot-fetched").copied();
        let before = fetched();
        cluster.boot(&member);
        until_rejoined(cluster, absent).await;
        assert!(fetched() > before);
    });
    assert!(staged.took("seeds-recovered") > 0);
}

#[test]
fn an_operator_that_was_away_while_all_the_other_keys_changed_rejoins() {
    let absent = OperatorId(6);
    play(0, savings(32), async |cluster| {
        for node in cluster.nodes_of(absent) {
            cluster.machine(&Member::Node(node)).crash();
        }
        for operator in cluster.scenario.committee.peers(absent) {
            change_key(cluster, operator, Procedure::Rotation).await;
            start_nodes(cluster, operator, Procedure::Rotation);
            until_rejoined(cluster, operator).await;
        }
        assert_eq!(cluster.files_of(absent).1.keys(), cluster.contacts.keys());
        start_nodes(cluster, absent, Procedure::Rotation);
        until_rejoined(cluster, absent).await;
    });
}
