//! The log cannot move without a restarted control node, so it cannot name it either. The
//! node must neither contradict a vote that it has forgotten, nor wait for a
//! person where it need not.

use crate::{
    cluster::{ALL, Cluster},
    simulate,
};
use bulkhead_consensus::{BlockRef, Final};
use bulkhead_primitives::codec;
use bulkhead_protocol::{
    admin::{Phase, Reply, Request, Waiting},
    log::{Answer, Question},
};
use bulkhead_simulator::{DiskImage, LinkConditions, Machine};
use rand::RngExt;
use std::time::Duration;

async fn log(cluster: &Cluster, operator: u8) -> Vec<BlockRef> {
    let request = Request::Log(Question::Lots { after: 0, nonce: 0 });
    let Reply::Log(_, Answer::Lots { lots: finals, .. }) = cluster.ask(operator, request).await
    else {
        panic!()
    };
    let lots = finals.iter().map(|it| codec::decode::<Final>(it).unwrap());
    let blocks = lots.flat_map(|lot| lot.blocks);
    blocks.map(|block| block.block_ref()).collect()
}

fn set_link(cluster: &Cluster, one: &[u8], other: &[u8], is_up: bool) {
    for (&one, &other) in one.iter().flat_map(|a| other.iter().map(move |b| (a, b))) {
        let (one, other) = (cluster.control(one), cluster.control(other));
        for (from, to) in [(&one, &other), (&other, &one)] {
            if is_up {
                cluster.world.mend(from, to);
            } else {
                cluster.world.cut(from, to);
            }
        }
    }
}

/// Operators 0 and 1 cheat, by going back to copies of their disks. Operator 2 is honest, and is
/// restored from a backup of the same moment. The other four have current disks, and never restart.
/// `then` comes once operator 2 has had time to go on.
fn restore_beside_two_cheaters(
    restore: fn(&Machine, &DiskImage),
    then: impl AsyncFn(&mut Cluster),
) {
    simulate(3, async |cluster| {
        cluster.vouching = vec![0, 1];
        cluster.start().await;
        cluster.pass(2).await;
        let backups = [0, 1, 2].map(|operator| cluster.control(operator).image());

        set_link(cluster, &[3, 4], &[0, 1, 2, 5, 6], false);
        cluster.clear(&[0, 1, 2, 5, 6], 0).await;
        cluster.pass(1).await;

        set_link(cluster, &[5, 6], &[0, 1, 2], false);
        for (operator, backup) in ALL.into_iter().zip(&backups) {
            // A cheater has no witness to hold it back.
            let restore = if operator < 2 {
                Machine::restore
            } else {
                restore
            };
            restore(&cluster.control(operator), backup);
            cluster.boot(operator);
            cluster.boot_worker(operator, 0);
        }
        set_link(cluster, &[3, 4], &[0, 1, 2], true);
        cluster.pass(60).await;
        then(cluster).await;
        cluster.pass(60).await;

        let (one, other) = (log(cluster, 3).await, log(cluster, 5).await);
        let parting = one.iter().zip(&other).find(|(one, other)| one != other);
        assert_eq!(parting, None, "two honest operators' final logs differ");
    });
}

#[test]
fn one_old_disk_beside_two_cheaters_does_not_fork_the_log() {
    restore_beside_two_cheaters(Machine::restore, async |_| ());
}

#[test]
fn nor_does_one_whose_operators_file_still_has_grace_on() {
    restore_beside_two_cheaters(Machine::restore, async |cluster| {
        cluster.policy.grace = true;
        cluster.boot(2);
    });
}

#[test]
fn nor_does_a_backup_that_is_restored_without_a_reboot() {
    restore_beside_two_cheaters(Machine::restore_without_reboot, async |_| ());
}

#[test]
fn a_disk_that_its_witness_has_refuted_cannot_be_vouched_for() {
    restore_beside_two_cheaters(Machine::restore_without_reboot, async |cluster| {
        // The next process finds the disk as the first has left it.
        cluster.control(2).kill();
        cluster.vouching.push(2);
        cluster.boot(2);
    });
}

/// No node can tell this from a true word while two operators are away: see journal/bugs/1409.
#[test]
#[should_panic(expected = "two honest operators' final logs differ")]
fn a_false_word_for_an_old_disk_beside_two_cheaters_does_not_fork_the_log() {
    restore_beside_two_cheaters(Machine::restore, async |cluster| {
        cluster.vouching.push(2);
        cluster.boot(2);
    });
}

#[test]
fn nor_does_it_ask_for_a_word() {
    restore_beside_two_cheaters(Machine::restore_without_reboot, async |cluster| {
        assert_eq!(cluster.status(2).waiting, [], "it asks for a word");
    });
}

/// Operators 0 to 4 make blocks final. Four of them then go back to copies from before those, and
/// meet the two that have missed them. To each of the four, this looks like a power cut.
#[test]
fn four_old_disks_do_not_fork_the_log_while_the_fifth_is_away() {
    simulate(3, async |cluster| {
        cluster.start().await;
        cluster.pass(2).await;
        let backups = [0, 1, 2, 3].map(|operator| cluster.control(operator).image());

        set_link(cluster, &ALL[..5], &ALL[5..], false);
        cluster.clear(&ALL[..5], 0).await;
        cluster.pass(1).await;

        set_link(cluster, &ALL[..4], &[4], false);
        for (operator, backup) in ALL.into_iter().zip(&backups) {
            cluster.control(operator).restore(backup);
            cluster.boot(operator);
            cluster.boot_worker(operator, 0);
        }
        set_link(cluster, &ALL[..4], &ALL[5..], true);
        cluster.pass(60).await;

        let (one, other) = (log(cluster, 4).await, log(cluster, 5).await);
        let parting = one.iter().zip(&other).find(|(one, other)| one != other);
        assert_eq!(parting, None, "two honest operators' final logs differ");

        set_link(cluster, &[4], &[0, 1, 2, 3, 5, 6], true);
        cluster.clear(&ALL, 1).await;
    });
}

/// Gives the word to whoever waits under that code.
async fn vouch(cluster: &Cluster, operator: u8, Waiting { start, word, .. }: Waiting) {
    cluster.ask(operator, Request::Vouch { start, word }).await;
}

async fn waiting(cluster: &Cluster, operator: u8) -> Waiting {
    let waiting = || cluster.status(operator).waiting;
    cluster.until(|| !waiting().is_empty()).await;
    waiting().remove(0)
}

/// Lets a round get some of the way.
async fn begin_round(cluster: &Cluster, operators: &[u8], round: u64) {
    let moment = Duration::from_millis(cluster.world.rng().random_range(0..100));
    let host = cluster.world.host();
    host.timeout(moment, cluster.clear(operators, round)).await;
}

#[test]
fn kills_need_nobody_while_two_operators_are_away() {
    simulate(3, async |cluster| {
        cluster.start().await;
        cluster.control(0).crash();
        cluster.control(1).crash();
        for round in 0..3 {
            begin_round(cluster, &ALL[2..], round).await;
            for &operator in &ALL[2 + 2 * round as usize..] {
                cluster.control(operator).kill();
                cluster.boot(operator);
            }
            cluster.clear(&ALL[2..], round).await;
        }
        assert!(cluster.took("control-witnessed") > 0);
    });
}

#[test]
fn a_reboot_while_two_are_away_waits_for_a_word_that_is_good_for_one_start() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.clear(&ALL, 0).await;
        cluster.control(0).crash();
        cluster.control(1).crash();
        cluster.boot(2);
        let first = waiting(cluster, 2).await;

        // A kill does not make up for the reboot before it.
        cluster.control(2).kill();
        cluster.boot(2);
        let second = waiting(cluster, 2).await;
        vouch(cluster, 2, first).await;
        cluster.pass(60).await;
        assert_eq!(cluster.status(2).phase, Phase::Rejoining);

        vouch(cluster, 2, second).await;
        cluster.clear(&ALL[2..], 1).await;
        cluster.control(2).kill();
        cluster.boot(2);
        cluster.clear(&ALL[2..], 2).await;

        cluster.boot(2);
        waiting(cluster, 2).await;
        cluster.boot(0);
        cluster.boot(1);
        cluster.clear(&ALL, 3).await;
    });
}

#[test]
fn a_power_cut_needs_nobody_if_all_come_back() {
    simulate(6, async |cluster| {
        cluster.start().await;
        cluster.world.set_weather(LinkConditions::STORMY);
        for round in 0..3 {
            begin_round(cluster, &ALL, round).await;
            for operator in ALL {
                cluster.boot(operator);
                cluster.boot_worker(operator, 0);
            }
            let start = cluster.world.elapsed();
            let is_ready = |operator| cluster.status(operator).phase == Phase::Ready;
            cluster.pass(1).await;
            cluster.until(|| ALL.into_iter().all(is_ready)).await;
            let wait = cluster.world.elapsed() - start;
            assert!(
                wait < Duration::from_secs(45),
                "the log was down for {wait:?}"
            );
            cluster.clear(&ALL, round).await;
        }
        assert!(cluster.took("log-view-abandoned") > 0);
    });
}

#[test]
fn nor_if_all_come_back_and_two_have_lost_their_disks() {
    simulate(2, async |cluster| {
        cluster.start().await;
        begin_round(cluster, &ALL, 0).await;
        cluster.control(0).wipe();
        cluster.control(1).wipe();
        for operator in ALL {
            cluster.boot(operator);
        }
        cluster.clear(&ALL, 0).await;
    });
}

#[test]
fn six_that_are_back_from_a_power_cut_go_on_once_five_have_been_vouched_for() {
    simulate(6, async |cluster| {
        cluster.start().await;
        cluster.world.set_weather(LinkConditions::STORMY);
        cluster.control(0).crash();
        for round in 0..3 {
            begin_round(cluster, &ALL[1..], round).await;
            for &operator in &ALL[1..] {
                cluster.boot(operator);
                cluster.boot_worker(operator, 0);
            }
            for &operator in &ALL[2..] {
                let waiting = waiting(cluster, operator).await;
                vouch(cluster, operator, waiting).await;
            }
            cluster.clear(&ALL[1..], round).await;
        }
    });
}
