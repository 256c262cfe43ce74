//! Starting and catching up from snapshots.

use crate::{
    cluster::{ALL, Cluster},
    simulate,
};
use bulkhead_consensus::{LogMessage, Offered, Verifier};
use bulkhead_control::message::{ControlMessage, Greeting, LIMITS};
use bulkhead_primitives::{Certificate, Digest, OperatorId, codec};
use bulkhead_protocol::{
    admin::{Phase, Reply, Request},
    fixtures::{self, operator_key, sign},
    ledger::Ledger,
    log::{Answer, Question},
    snapshot::Summary,
};
use bulkhead_simulator::LinkConditions;
use parking_lot::Mutex;
use rand::RngExt;
use std::{num::NonZeroU64, ops::Range, sync::Arc, time::Duration};

pub async fn start(cluster: &mut Cluster, checkpoint_rounds: u64) {
    cluster.policy.checkpoint_rounds = NonZeroU64::new(checkpoint_rounds).unwrap();
    cluster.losses = Some(Arc::new(Mutex::new(Box::new(|_| false))));
    cluster.start().await;
}

pub async fn play(cluster: &Cluster, operators: &[u8], rounds: Range<u64>) {
    for round in rounds {
        cluster.clear(operators, round).await;
    }
    cluster.pass(2).await;
}

async fn ask(cluster: &Cluster, operator: u8, question: Question) -> Answer {
    match cluster.ask(operator, Request::Log(question)).await {
        Reply::Log(_, answer) => answer,
        other => panic!("{other:?}"),
    }
}

async fn first_ledger(cluster: &Cluster, operator: u8) -> Ledger {
    match ask(cluster, operator, Question::Genesis).await {
        Answer::Genesis(genesis) => Ledger::new(genesis.statement).unwrap(),
        other => panic!("{other:?}"),
    }
}

async fn latest_snapshot(cluster: &Cluster, operator: u8) -> Summary {
    match ask(cluster, operator, Question::Snapshot).await {
        Answer::Snapshot(Some(summary)) => summary.statement,
        other => panic!("there is no snapshot: {other:?}"),
    }
}

/// A test's log is so short that following it is quicker than fetching a snapshot. From now on
/// nobody can follow it from before the latest one. `is_lost` picks further messages.
pub async fn force_skipping(cluster: &Cluster, is_lost: fn(&LogMessage) -> bool) {
    let view = latest_snapshot(cluster, 2).await.view;
    *cluster.losses.as_ref().unwrap().lock() = Box::new(move |message| match message {
        LogMessage::Since(tip)
        | LogMessage::WantAncestors { tip, .. }
        | LogMessage::Want { tip, .. } => *tip < view,
        other => is_lost(other),
    });
}

/// Replays one operator's log from the genesis to its snapshot, and compares the two.
pub async fn assert_has_the_whole_log(cluster: &Cluster, operator: u8) {
    let summary = latest_snapshot(cluster, operator).await;
    let mut ledger = first_ledger(cluster, operator).await;
    let mut verifier = Verifier::new(ledger.roster());
    loop {
        let after = verifier.tip().view;
        let question = Question::Lots { after, nonce: 0 };
        let Answer::Lots { lots, .. } = ask(cluster, operator, question).await else {
            panic!("that is no answer");
        };
        assert!(!lots.is_empty(), "the log after view {after} is lost");
        for lot in lots {
            let Offered::Next(lot) = verifier.offer(codec::decode(&lot).unwrap()) else {
                panic!("the log after view {after} is false");
            };
            for entry in lot.entries() {
                ledger.apply(&codec::decode(entry).unwrap()).ok();
            }
            if lot.view() == summary.view {
                return assert_eq!(ledger.image().unwrap().id(), summary.image);
            }
        }
    }
}

#[test]
fn the_whole_log_and_every_result_outlast_seven_new_disks_in_a_row() {
    simulate(1, async |cluster| {
        start(cluster, 8).await;
        play(cluster, &ALL, 0..140).await;
        force_skipping(cluster, |_| false).await;
        for operator in ALL {
            cluster.control(operator).wipe();
            cluster.boot(operator);
            cluster.ready(&ALL).await;
        }
        assert_eq!(cluster.took("log-backfilled"), 7);
        for operator in ALL {
            assert_has_the_whole_log(cluster, operator).await;
            // A new stand-in asks for every head.
            cluster.boot_worker(operator, 0);
        }
        cluster.clear(&ALL, 140).await;
    });
}

#[test]
fn a_node_that_was_cut_off_skips_and_feeds_its_worker_anew() {
    simulate(3, async |cluster| {
        start(cluster, 1).await;
        let (world, lonely) = (&cluster.world, cluster.control(6));
        (0..6).for_each(|peer| world.cut(&cluster.control(peer), &lonely));
        play(cluster, &ALL[..6], 0..30).await;
        force_skipping(cluster, |_| false).await;
        (0..6).for_each(|peer| cluster.control(peer).reset_connections());
        (0..6).for_each(|peer| world.mend(&cluster.control(peer), &lonely));
        cluster.pass(20).await;
        assert!(cluster.took("snapshot-fetched") > 0);
        cluster.ready(&ALL).await;
        cluster.control(0).crash();
        cluster.control(1).crash();
        play(cluster, &ALL[2..], 30..33).await;
        assert_has_the_whole_log(cluster, 6).await;
    });
}

#[test]
fn a_new_or_old_disk_catches_up_through_power_cuts_at_any_moment() {
    simulate(6, async |cluster| {
        let mut random = cluster.world.rng();
        start(cluster, 1).await;
        play(cluster, &ALL, 0..3).await;
        let backup = cluster.control(5).image();
        play(cluster, &ALL, 3..20).await;
        force_skipping(cluster, |_| false).await;
        cluster.control(5).restore(&backup);
        cluster.control(6).wipe();
        for step in 0..40 {
            for operator in [5, 6] {
                cluster.boot(operator);
            }
            let lifetime = Duration::from_millis(random.random_range(0..10) + 20 * step);
            cluster.world.sleep(lifetime).await;
        }
        cluster.ready(&ALL).await;
        assert!(cluster.took("snapshot-fetched") > 0);
        cluster.control(0).crash();
        cluster.control(1).crash();
        play(cluster, &ALL[2..], 20..22).await;
        assert_has_the_whole_log(cluster, 5).await;
        assert_has_the_whole_log(cluster, 6).await;
    });
}

#[test]
fn checkpoints_outlast_a_power_cut_at_all_seven_at_any_moment() {
    simulate(4, async |cluster| {
        let mut random = cluster.world.rng();
        start(cluster, 1).await;
        for round in 0..8 {
            cluster.clear(&ALL, round).await;
            let wait = Duration::from_millis(random.random_range(0..300));
            cluster.world.sleep(wait).await;
            ALL.into_iter().for_each(|operator| cluster.boot(operator));
            cluster.ready(&ALL).await;
        }
        play(cluster, &ALL, 8..9).await;
        for operator in ALL {
            assert_has_the_whole_log(cluster, operator).await;
        }
    });
}

#[test]
fn five_certify_snapshots_in_a_storm() {
    simulate(2, async |cluster| {
        start(cluster, 1).await;
        cluster.world.set_weather(LinkConditions::STORMY);
        cluster.control(0).crash();
        cluster.control(1).crash();
        play(cluster, &ALL[2..], 0..6).await;
        cluster
            .until(|| cluster.took("snapshot-certified") >= 15)
            .await;
    });
}

#[test]
fn a_node_is_not_ready_until_it_has_the_blocks_that_it_skipped() {
    simulate(1, async |cluster| {
        start(cluster, 1).await;
        play(cluster, &ALL, 0..12).await;
        force_skipping(cluster, |it| matches!(it, LogMessage::Past(_))).await;
        cluster.control(6).wipe();
        for round in 12..14 {
            cluster.boot(6);
            // It takes part all the same.
            play(cluster, &ALL[2..], round..round + 1).await;
            assert_eq!(cluster.status(6).phase, Phase::CatchingUp, "it has a gap");
        }
        force_skipping(cluster, |_| false).await;
        cluster.ready(&ALL).await;
        assert_has_the_whole_log(cluster, 6).await;
    });
}

#[test]
fn a_damaged_snapshot_costs_only_a_replay() {
    simulate(1, async |cluster| {
        start(cluster, 2).await;
        play(cluster, &ALL, 0..7).await;
        cluster.control(3).crash();
        let mut random = cluster.world.rng();
        assert!(cluster.control(3).flip_a_bit("log-snapshot-", &mut random));
        cluster.boot(3);
        cluster.ready(&ALL).await;
        cluster.pass(2).await;
        assert_has_the_whole_log(cluster, 3).await;
    });
}

#[test]
fn two_cheaters_cannot_give_a_node_their_own_ledger() {
    simulate(1, async |cluster| {
        cluster.start().await;
        let mut forged = first_ledger(cluster, 0).await;
        for _ in 0..3 {
            forged.apply(&fixtures::checkpoint(&forged)).unwrap();
        }
        let image = forged.image().unwrap();
        let statement = Summary {
            serial: 3,
            view: 999,
            block: Digest::ZERO,
            image: image.id(),
        };
        let signature = |signer: u8| {
            let cheater = OperatorId(signer.max(5));
            (
                OperatorId(signer),
                sign(&forged, cheater, statement).signature,
            )
        };
        let signatures = (2..7).map(signature).collect();
        let host = cluster.control(6).boot();
        let [own, victim] = [6, 0].map(|it| operator_key(OperatorId(it)));
        let link = host
            .connect("c0:1", &own, victim.public(), LIMITS)
            .await
            .unwrap();
        link.sender.send(codec::encode(&Greeting::Control));
        let summary = ControlMessage::Snapshot(Certificate {
            statement,
            signatures,
        });
        for message in [summary, ControlMessage::Piece(image.piece(0).unwrap())] {
            link.sender.send(codec::encode(&message));
            cluster.pass(1).await;
        }
        assert_eq!(cluster.took("snapshot-fetched"), 0, "it took the forgery");
        cluster.clear(&ALL[..5], 0).await;
    });
}
