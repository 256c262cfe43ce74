//! The ends of consensus epochs.

use crate::{
    ALL, all_but,
    cluster::{Cluster, SIZE, Start, announcement, roster},
    millis, next_two_leaders, simulate,
};
use bulkhead_consensus::{
    Channel, ConsensusEpoch, ENTRY_BYTES_MAX, Final, LogMessage, Timing, Unproven, Verifier, View,
};
use bulkhead_simulator::LinkConditions;
use bytes::Bytes;
use commonware_codec::DecodeExt;
use commonware_consensus::{
    Viewable,
    simplex::{scheme::ed25519::Scheme, types::Vote},
};
use commonware_cryptography::blake3;
use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::SeqCst},
};

const NONCE: [u8; 16] = [7; 16];

/// The view of the first epoch that this message votes to finalize, if it does.
pub fn finalizes(message: &LogMessage) -> Option<View> {
    let LogMessage::Engine(ConsensusEpoch::FIRST, Channel::Votes, frame) = message else {
        return None;
    };
    match Vote::<Scheme, blake3::Digest>::decode(frame.clone()).unwrap() {
        Vote::Finalize(vote) => Some(vote.view().get()),
        _ => None,
    }
}

/// Ends the first epoch in the next view, and has the leader after that put these entries in the
/// block's child.
async fn end_with_a_child(
    cluster: &Cluster,
    entries: &[Bytes],
    is_lost: impl Fn(usize, usize, &LogMessage) -> bool + Send + 'static,
) {
    let [leader, next_leader] = next_two_leaders(cluster);
    let proposed = Arc::new(AtomicU64::new(0));
    let seen = proposed.clone();
    cluster.lose(move |from, to, message| {
        if let LogMessage::Block(block) = message {
            seen.fetch_max(block.view, SeqCst);
        }
        is_lost(from, to, message)
    });
    cluster.submit(leader, announcement(1, 1, NONCE));
    cluster.until(|| proposed.load(SeqCst) > 0).await;
    for entry in entries {
        cluster.submit(next_leader, entry.clone());
    }
    cluster.until(|| !cluster.endings(3).is_empty()).await;
}

#[test]
fn an_epoch_ends_at_the_same_block_whichever_certificate_an_operator_sees() {
    simulate(5, async |cluster| {
        let last = cluster.status(0).view;
        let seal = Bytes::from("a seal");
        let is_lost = move |from, to, message: &LogMessage| {
            from == 0 || (to != 0 && finalizes(message) == Some(last))
        };
        end_with_a_child(&cluster, std::slice::from_ref(&seal), is_lost).await;
        cluster.lose(|_, _, _| false);
        cluster.order(&ALL).await;

        let by_itself = &cluster.endings(0)[0];
        let through_a_child = &cluster.endings(3)[0];
        assert_eq!(by_itself.blocks, through_a_child.blocks);
        assert!(by_itself.descendants.is_empty());
        assert_eq!(
            through_a_child.descendants[0].entries,
            std::slice::from_ref(&seal)
        );
        // The child's entry did not count there, and has been ordered again.
        assert!(!through_a_child.entries().any(|entry| *entry == seal));
        assert!(ALL.iter().all(|&index| cluster.has(index, &seal)));
    });
}

#[test]
fn a_last_block_that_gets_no_certificate_becomes_final_through_an_empty_child() {
    simulate(5, async |cluster| {
        let last = cluster.status(0).view;
        end_with_a_child(&cluster, &[], move |_, _, message| {
            finalizes(message) == Some(last)
        })
        .await;
        let ending = &cluster.endings(3)[0];
        assert_eq!(ending.view(), last);
        assert!(!ending.descendants.is_empty());
        cluster.order(&ALL).await;
    });
}

#[test]
fn the_verifier_refuses_blocks_that_are_cut_anywhere_but_at_the_end_of_their_epoch() {
    simulate(1, async |cluster| {
        let last = cluster.status(0).view;
        end_with_a_child(&cluster, &["a seal".into()], move |_, _, message| {
            finalizes(message) == Some(last)
        })
        .await;
        let ending = cluster.endings(3).remove(0);
        let uncut = Final {
            blocks: [ending.blocks.clone(), ending.descendants.clone()].concat(),
            descendants: Vec::new(),
            certificate: ending.certificate.clone(),
        };
        let past_the_end = Final {
            blocks: ending.descendants.clone(),
            ..uncut.clone()
        };

        // The view after the last block may be given up, so the certified descendant can be later.
        let certified = ending.descendants.last().unwrap().view;
        assert!(certified > last);

        let mut verifier = Verifier::new(&roster());
        assert_eq!(verifier.extend(&uncut), Err(Unproven::EpochEnd(certified)));
        assert_eq!(verifier.extend(&ending), Ok(()));
        // This block follows from the tip and a quorum has signed it, but in an epoch that has
        // ended.
        assert_eq!(
            verifier.extend(&past_the_end),
            Err(Unproven::Certificate(certified))
        );
    });
}

/// Simplex would block a peer for a frame of another epoch, and a blocked peer is ignored for ten
/// seconds.
#[test]
fn a_voter_that_is_epochs_behind_is_not_taken_for_a_cheater_and_is_needed_at_once() {
    simulate(3, async |cluster| {
        // It hears no proof that its epoch is over, but its engine's frames and its peers' get
        // through.
        let is_withheld = |_, to, message: &LogMessage| match message {
            LogMessage::Finals(_) | LogMessage::Engine(ConsensusEpoch::FIRST, ..) => to == 6,
            _ => false,
        };
        cluster.lose(is_withheld);
        for incarnation in 1..=3 {
            cluster.submit(1, announcement(1, incarnation, NONCE));
            cluster.submit(6, format!("keeps the laggard voting {incarnation}"));
            cluster.world.sleep(millis(500)).await;
        }
        assert_eq!(cluster.endings(0).len(), 3);
        assert!(cluster.status(6).voting && cluster.status(6).epoch == ConsensusEpoch::FIRST);

        cluster.lose(|_, _, _| false);
        cluster.machine(0).crash();
        cluster.machine(1).crash();
        assert!(cluster.order(&all_but(&[0, 1])).await < millis(2000));
    });
}

#[test]
fn a_laggard_gets_the_proof_of_an_epochs_end_even_if_no_frame_can_hold_it() {
    simulate(2, async |cluster| {
        let last = cluster.status(0).view;
        let large = [1, 2, 3].map(|fill| Bytes::from(vec![fill; ENTRY_BYTES_MAX]));
        cluster.machine(6).crash();
        let is_lost = move |_, _, message: &LogMessage| {
            finalizes(message).is_some_and(|view| view <= last + 2)
        };
        end_with_a_child(&cluster, &large, is_lost).await;
        let proof = &cluster.endings(3)[0].descendants;
        assert!(
            proof
                .iter()
                .flat_map(|block| &block.entries)
                .filter(|it| large.contains(it))
                .count()
                >= 2
        );

        cluster.order(&all_but(&[6])).await;
        cluster.boot(6, Start::Voting);
        cluster.order(&ALL).await;
    });
}

#[test]
fn a_disk_keeps_the_votes_of_one_epoch_only() {
    simulate(1, async |cluster| {
        for incarnation in 1..=3 {
            cluster.submit(1, announcement(1, incarnation, NONCE));
            cluster.order(&ALL).await;
        }
        cluster.order(&ALL).await;
        let follows = cluster.status(0).epoch.follows;
        let mut journals = cluster.machine(0).boot().journals().await.unwrap();
        journals.retain(|name| name.starts_with("log-votes-"));
        assert_eq!(journals, [format!("log-votes-{follows:020}-{:020}", 0)]);
    });
}

#[test]
fn leave_to_vote_in_one_epoch_starts_no_engine_in_the_next() {
    simulate(2, async |cluster| {
        cluster.boot(6, Start::Lagging);
        cluster.until(|| cluster.status(6).voting).await;
        cluster.submit(0, announcement(6, 1, NONCE));
        cluster.until(|| !cluster.endings(6).is_empty()).await;
        cluster.order(&ALL).await;
        cluster.world.sleep(millis(1000)).await;
        assert!(!cluster.status(6).voting);
    });
}

#[test]
fn announcements_that_the_ledger_rejects_end_no_epoch() {
    simulate(1, async |cluster| {
        let mut forged = announcement(1, 1, NONCE).to_vec();
        *forged.last_mut().unwrap() ^= 1;
        cluster.submit(1, forged);
        cluster.submit(1, announcement(1, 0, NONCE));
        cluster.submit(1, announcement(1, 2, NONCE));
        cluster.order(&ALL).await;
        cluster.order(&ALL).await;
        assert_eq!(cluster.status(0).epoch, ConsensusEpoch::FIRST);
    });
}

/// It takes nobody's entries, so its blocks hold its own announcement and nothing else.
#[test]
fn a_cheater_that_ends_the_epoch_whenever_it_leads_does_not_lead_first_in_the_next() {
    simulate(3, async |cluster| {
        cluster.lose(|from, to, message| {
            matches!(message, LogMessage::Entry { .. }) && (from == 1 || to == 1)
        });
        let cheat = async {
            for incarnation in 1.. {
                cluster.submit(1, announcement(1, incarnation, NONCE));
                cluster
                    .until(|| cluster.endings(1).len() == incarnation as usize)
                    .await;
            }
        };
        let order = async {
            for _ in 0..20 {
                assert!(cluster.order(&all_but(&[1])).await < millis(1000));
            }
        };
        tokio::select! {
            biased;
            () = cheat => {}
            () = order => {}
        }
        let endings = cluster.endings(0);
        assert!(endings.len() >= 3);
        assert!(
            endings
                .windows(2)
                .all(|pair| pair[1].view() >= pair[0].view() + SIZE as View)
        );
    });
}

#[test]
fn an_end_of_an_epoch_costs_a_few_flushes_and_no_heartbeat() {
    simulate(10, async |cluster| {
        for incarnation in 1..=7 {
            cluster.submit(1, announcement(1, incarnation, NONCE));
            cluster
                .until(|| cluster.endings(0).len() == incarnation as usize)
                .await;
            let took = cluster.order(&ALL).await;
            assert!(took < Timing::default().heartbeat, "{took:?}");
        }
    });
}

/// With two dead, the slow one's vote is needed for every block.
#[test]
fn an_operator_that_starts_an_epoch_late_still_hears_what_was_said_in_it() {
    simulate(5, async |cluster| {
        let leader = next_two_leaders(&cluster)[0];
        let slow = (leader + 3) % SIZE;
        let dead = [(leader + 4) % SIZE, (leader + 5) % SIZE];
        dead.iter()
            .for_each(|&index| cluster.machine(index).crash());
        for index in ALL {
            let flush_micros = if index == slow { 4000 } else { 100 };
            cluster
                .machine(index)
                .set_flush_time_max(std::time::Duration::from_micros(flush_micros));
        }
        // A heartbeat that falls between two epochs says that its sender does not vote. If that
        // is the next leader, its view is given up for a reason that is not this test's.
        cluster.lose(|_, _, message| {
            matches!(message, LogMessage::Heartbeat(heartbeat) if heartbeat.view.is_none())
        });
        cluster.submit(leader, announcement(1, 1, NONCE));
        cluster.until(|| !cluster.endings(slow).is_empty()).await;
        let first_view = cluster.endings(slow)[0].view() + 1;
        cluster.submit((leader + 1) % SIZE, "the first entry");
        cluster
            .until(|| cluster.has(slow, b"the first entry"))
            .await;
        assert_eq!(cluster.status(slow).tip, first_view);
    });
}

#[test]
fn epochs_end_again_and_again_while_the_log_is_busy_and_frames_are_lost() {
    simulate(4, async |cluster| {
        cluster.world.set_weather(LinkConditions {
            loss: 0.25,
            delay: millis(1)..millis(20),
            ..LinkConditions::CALM
        });
        for step in 0..300 {
            cluster.submit(step % SIZE, format!("entry {step}"));
            let incarnation = cluster.endings(0).len() as u32 + 1;
            cluster.submit(0, announcement(0, incarnation, NONCE));
            cluster.world.sleep(millis(15)).await;
        }
        cluster.world.set_weather(LinkConditions::CALM);
        let has_all =
            |index| (0..300).all(|step| cluster.has(index, format!("entry {step}").as_bytes()));
        cluster.until(|| ALL.into_iter().all(has_all)).await;
        assert!(cluster.endings(0).len() >= 3);
    });
}

#[test]
fn a_power_cut_everywhere_at_any_moment_of_an_epochs_end_forks_and_stops_nothing() {
    simulate(2, async |cluster| {
        for incarnation in 1..=30 {
            cluster.submit(1, announcement(1, incarnation, NONCE));
            cluster.world.sleep(millis(incarnation.into())).await;
            ALL.iter()
                .for_each(|&index| cluster.boot(index, Start::Voting));
            cluster.submit(1, announcement(1, incarnation, NONCE));
            cluster
                .until(|| cluster.endings(1).len() == incarnation as usize)
                .await;
            cluster.order(&ALL).await;
            assert!(ALL.iter().all(|&index| !cluster.status(index).forgot_votes));
        }
    });
}

/// The two take no other part, so every honest operator is needed in every epoch.
#[test]
fn two_cheaters_that_end_every_epoch_at_once_do_not_keep_entries_out() {
    simulate(3, async |cluster| {
        const CHEATERS: [usize; 2] = [5, 6];
        const HONEST: [usize; 5] = [0, 1, 2, 3, 4];
        for cheater in CHEATERS {
            cluster.machine(cheater).crash();
        }
        let end_epochs = async {
            for incarnation in 1.. {
                for cheater in CHEATERS {
                    let entry = announcement(cheater, incarnation, NONCE);
                    for operator in HONEST {
                        cluster.submit(operator, entry.clone());
                    }
                    cluster
                        .until(|| HONEST.iter().any(|operator| cluster.has(*operator, &entry)))
                        .await;
                }
            }
        };
        let order_entries = async {
            let mut longest = millis(0);
            for _ in 0..40 {
                longest = longest.max(cluster.order(&HONEST).await);
            }
            longest
        };
        let longest = tokio::select! {
            biased;
            longest = order_entries => longest,
            () = end_epochs => unreachable!("incarnations do not run out"),
        };
        assert!(cluster.endings(0).len() >= 20);
        assert!(longest < millis(500), "{longest:?}");
    });
}
