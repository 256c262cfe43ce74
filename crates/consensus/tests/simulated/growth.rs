//! Logs that are long, in bytes and in blocks that become final together. Every entry is taken for
//! a joint one here, so no allowance helps.

use crate::{
    ALL, all_but,
    cluster::{Cluster, SIZE, Start},
    epochs::finalizes,
    millis, simulate,
};
use bulkhead_consensus::{BLOCK_BYTES_MAX, Channel, ENTRY_BYTES_MAX, Final, LogMessage};
use bulkhead_simulator::LinkConditions;
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

const LAGGARD: usize = 6;
/// The first byte of a vote to finalize.
const FINALIZE: u8 = 2;

fn megabyte(number: usize) -> Bytes {
    vec![100 + number as u8; ENTRY_BYTES_MAX - 4096].into()
}

fn finalize_nothing(cluster: &Cluster) {
    cluster.lose(
        |_, _, sent| matches!(sent, LogMessage::Engine(_, Channel::Votes, vote) if vote[0] == FINALIZE),
    );
}

/// Starts the laggard 120 ms away, and says how many round trips it takes to reach the others' tip.
async fn round_trips_to_catch_up(cluster: &Cluster) -> u128 {
    let far = LinkConditions {
        delay: millis(60)..millis(61),
        ..LinkConditions::CALM
    };
    cluster.machine(LAGGARD).set_weather(Some(far));
    let start = cluster.world.elapsed();
    let tip = cluster.status(0).tip;
    cluster.boot(LAGGARD, Start::Following);
    cluster.until(|| cluster.status(LAGGARD).tip >= tip).await;
    (cluster.world.elapsed() - start).as_millis() / 120
}

#[test]
fn what_waits_to_become_final_is_bounded_and_the_rest_follows() {
    simulate(1, async |cluster| {
        cluster.machine(LAGGARD).crash();
        finalize_nothing(&cluster);
        for number in 0..30 {
            cluster.submit(number % LAGGARD, megabyte(number));
        }
        cluster.world.sleep(millis(5000)).await;
        let disk = cluster.machine(0).image();
        let pending = disk
            .folders
            .iter()
            .filter(|(name, _)| name.contains("log-shelf"));
        let bytes: usize = pending
            .flat_map(|(_, files)| files.values())
            .map(|file| file.len())
            .sum();
        assert!(
            (2 * BLOCK_BYTES_MAX..6 * BLOCK_BYTES_MAX).contains(&bytes),
            "{bytes} bytes wait"
        );

        cluster.lose(|_, _, _| false);
        for number in 0..30 {
            let entry = megabyte(number);
            cluster.until(|| cluster.has(0, &entry)).await;
        }
        // Each of them starts again on a lot that is in pieces, and hands it to the laggard.
        for index in all_but(&[LAGGARD]) {
            cluster.boot(index, Start::Voting);
        }
        cluster.order(&all_but(&[LAGGARD])).await;
        assert!(round_trips_to_catch_up(&cluster).await < 60);
    });
}

/// The laggard hears of no finalization until it has no room for the next block, and then at once.
/// With two operators down, that block's view needs its vote.
#[test]
fn a_voter_that_lacks_room_for_a_moment_costs_no_view() {
    #[derive(Default)]
    struct Seen {
        last_block: u64,
        withheld: Option<LogMessage>,
        is_released: bool,
        finalized: BTreeSet<u64>,
    }
    simulate(3, async |cluster| {
        cluster.machine(0).crash();
        cluster.machine(1).crash();
        let seen = Arc::new(Mutex::new(Seen::default()));
        let shared = seen.clone();
        cluster.rewrite(move |from, to, sent| {
            let mut seen = shared.lock();
            if from == LAGGARD {
                seen.finalized.extend(finalizes(&sent));
            }
            if to != LAGGARD {
                return vec![sent];
            }
            if seen.is_released {
                return seen.withheld.take().into_iter().chain([sent]).collect();
            }
            match &sent {
                LogMessage::Block(block) => seen.last_block = block.view,
                LogMessage::Finals(_) => return Vec::new(),
                LogMessage::Engine(_, Channel::Votes, vote) if vote[0] == FINALIZE => {
                    return Vec::new();
                }
                LogMessage::Engine(_, Channel::Certificates, proof) if proof[0] == FINALIZE => {
                    seen.withheld = Some(sent);
                    return Vec::new();
                }
                _ => {}
            }
            vec![sent]
        });
        let lacks_room = || cluster.world.paths().contains_key("block-refused");
        for number in 0.. {
            let entry = megabyte(number);
            cluster.submit(2, entry.clone());
            cluster
                .until(|| cluster.has(2, &entry) || lacks_room())
                .await;
            if lacks_room() {
                break;
            }
        }
        seen.lock().is_released = true;
        cluster.order(&all_but(&[0, 1])).await;
        let Seen {
            last_block,
            finalized,
            ..
        } = &*seen.lock();
        assert!(finalized.contains(last_block), "view {last_block} was lost");
    });
}

/// An entry that looks like a motion weighs 64 KiB, however short it is.
#[test]
fn a_laggard_needs_no_round_trip_for_each_block_that_is_short_and_heavy() {
    simulate(1, async |cluster| {
        cluster.machine(LAGGARD).crash();
        for block in 0..60 {
            let leader = cluster.status(0).view as usize % SIZE % LAGGARD;
            for number in 0..30 {
                cluster.submit(leader, vec![0, block, number]);
            }
            cluster.until(|| cluster.has(0, &[0, block, 29])).await;
        }
        let round_trips = round_trips_to_catch_up(&cluster).await;
        assert!(round_trips < 10, "it took {round_trips} round trips");
    });
}

/// It has the lot's certificate from its engine, or from a head, and walks down from there.
#[test]
fn nor_for_each_block_of_a_long_lot() {
    simulate(1, async |cluster| {
        cluster.machine(LAGGARD).crash();
        finalize_nothing(&cluster);
        for number in 0..3 {
            cluster.submit(number, megabyte(number));
        }
        cluster.until(|| cluster.status(0).view > 200).await;
        cluster.lose(|_, _, _| false);
        cluster.order(&all_but(&[LAGGARD])).await;
        let round_trips = round_trips_to_catch_up(&cluster).await;
        assert!(round_trips < 15, "it took {round_trips} round trips");
    });
}

/// The cheater is nearer than the others, so its answer is always the first, and has one block.
#[test]
fn nor_if_a_cheater_is_quick_to_hand_it_one_block_at_a_time() {
    const CHEATER: usize = 0;
    simulate(1, async |cluster| {
        cluster.machine(LAGGARD).crash();
        finalize_nothing(&cluster);
        for number in 0..3 {
            cluster.submit(number, megabyte(number));
        }
        cluster.until(|| cluster.status(0).view > 200).await;
        cluster.lose(|_, _, _| false);
        cluster.order(&all_but(&[LAGGARD])).await;

        for index in all_but(&[LAGGARD, CHEATER]) {
            cluster.machine(index).set_weather(Some(LinkConditions {
                delay: millis(20)..millis(21),
                ..LinkConditions::CALM
            }));
        }
        cluster.rewrite(|from, _, mut sent| {
            if let (CHEATER, LogMessage::Ancestors(blocks)) = (from, &mut sent) {
                blocks.truncate(1);
            }
            vec![sent]
        });
        let round_trips = round_trips_to_catch_up(&cluster).await;
        assert!(round_trips < 15, "it took {round_trips} round trips");
    });
}

/// It counts work: the first volume has 3 MB, and so takes 3 ms to decode.
#[test]
fn a_peer_that_asks_for_old_blocks_again_and_again_gets_an_eighth_of_the_time() {
    const CHEATER: usize = 0;
    const VICTIM: usize = 3;
    simulate(1, async |cluster| {
        cluster.submit(1, megabyte(0));
        cluster.until(|| cluster.has(1, &megabyte(0))).await;
        cluster.world.sleep(millis(100)).await;
        let leader = cluster.status(0).view as usize % SIZE;
        cluster.submit(leader, megabyte(1));
        cluster.submit(leader, megabyte(2));
        cluster.until(|| cluster.has(1, &megabyte(2))).await;
        cluster.order(&ALL).await;
        cluster.machine(VICTIM).charge_for_work();
        cluster.boot(VICTIM, Start::Voting);
        cluster.order(&ALL).await;

        let reads = Arc::new(AtomicUsize::new(0));
        let counter = reads.clone();
        cluster.rewrite(move |from, to, sent| match (from, to, &sent) {
            (CHEATER, VICTIM, LogMessage::Entry { .. }) => vec![LogMessage::Since(0)],
            (CHEATER, _, LogMessage::Entry { .. }) | (_, CHEATER, _) if from != VICTIM => {
                Vec::new()
            }
            (VICTIM, CHEATER, LogMessage::Finals(_)) => {
                counter.fetch_add(1, SeqCst);
                Vec::new()
            }
            _ => vec![sent],
        });
        for number in 0..200 {
            cluster.submit(CHEATER, format!("question {number}"));
            cluster.world.sleep(millis(5)).await;
        }
        let spent_ms = 3 * reads.load(SeqCst);
        assert!(
            (30..=1000 / 7).contains(&spent_ms),
            "{spent_ms} ms of a second"
        );
    });
}

/// Has the laggard fetch the log, and then takes its disk away.
async fn every_lot(cluster: &Cluster) -> Vec<Final> {
    let lots = Arc::new(Mutex::new(BTreeMap::new()));
    let seen = lots.clone();
    cluster.lose(move |from, _, sent| {
        let LogMessage::Finals(finals) = sent else {
            return false;
        };
        if from == 0 {
            let finals = finals.iter().map(|lot| (lot.view(), lot.clone()));
            seen.lock().extend(finals);
        }
        from != 0
    });
    round_trips_to_catch_up(cluster).await;
    cluster.machine(LAGGARD).wipe();
    cluster.machine(LAGGARD).set_weather(None);
    lots.lock().values().cloned().collect()
}

/// The cheater shows ever lower certificates, all true, and hands over the blocks below each. It is
/// quicker than the honest peers, who would fill the gap from below. Each block weighs 2 MiB.
#[test]
fn a_cheater_cannot_make_a_laggard_hold_the_whole_log_in_memory() {
    const CHEATER: usize = 0;
    simulate(1, async |cluster| {
        cluster.machine(LAGGARD).wipe();
        for block in 0..200 {
            let leader = cluster.status(0).view as usize % SIZE % LAGGARD;
            for number in 0..30 {
                cluster.submit(leader, vec![0, block, number]);
            }
            cluster.until(|| cluster.has(0, &[0, block, 29])).await;
        }
        cluster.world.sleep(millis(1000)).await;
        let lots = every_lot(&cluster).await;

        let mut script = Vec::new();
        for run in lots[1..].rchunks(10) {
            script.push(LogMessage::Finals(vec![run.last().unwrap().clone()]));
            let blocks = run.iter().flat_map(|lot| lot.blocks.clone());
            script.push(LogMessage::Ancestors(blocks.rev().collect()));
        }
        // A node answers these from its memory.
        for block in lots.iter().flat_map(|lot| &lot.blocks) {
            let block_ref = block.block_ref();
            script.push(LogMessage::Want { block_ref, tip: 0 });
        }
        let heartbeats = script.len() as u64;
        let mut script = script.into_iter();
        let held = Arc::new(Mutex::new(BTreeSet::new()));
        let shown = held.clone();
        cluster.rewrite(move |from, to, sent| match (from, to, &sent) {
            (CHEATER, LAGGARD, LogMessage::Heartbeat(_)) => script.next().into_iter().collect(),
            (LAGGARD, CHEATER, LogMessage::Block(block)) if block.entries.len() == 30 => {
                shown.lock().insert(block.view);
                Vec::new()
            }
            (_, LAGGARD, _) => Vec::new(),
            _ => vec![sent],
        });
        cluster.boot(LAGGARD, Start::Following);
        cluster.world.sleep(millis(200 * heartbeats + 5000)).await;
        let held_mib = 2 * held.lock().len();
        assert!((1..=160).contains(&held_mib), "it holds {held_mib} MiB");

        cluster.lose(|_, _, _| false);
        cluster.order(&ALL).await;
    });
}
