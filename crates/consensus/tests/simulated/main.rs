//! The log under faults. All times are virtual, so they are the same on every machine.
#![allow(clippy::unwrap_used)]

mod allowances;
mod by_hand;
mod censors;
mod cluster;
mod durability;
mod epochs;
mod filter;
mod growth;
mod repeats;

use bulkhead_consensus::{ENTRY_BYTES_MAX, Timing};
use bulkhead_simulator::{LinkConditions, Simulation};
use cluster::{Cluster, SIZE, Start, TWINS};
use rand::{RngExt, seq::SliceRandom};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

const ALL: [usize; SIZE] = [0, 1, 2, 3, 4, 5, 6];

fn simulate(seeds: u64, test: impl AsyncFn(Cluster)) {
    for seed in 0..seeds {
        println!("seed {seed}");
        let simulation = Simulation::new(seed).time_limit(Duration::from_secs(600));
        simulation.run(async |world| test(Cluster::start(world).await).await);
    }
}

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn all_but(absent: &[usize]) -> Vec<usize> {
    ALL.into_iter()
        .filter(|index| !absent.contains(index))
        .collect()
}

fn next_two_leaders(cluster: &Cluster) -> [usize; 2] {
    let view = cluster.status(0).view as usize;
    [view % SIZE, (view + 1) % SIZE]
}

#[test]
fn seven_entries_at_once_take_one_view_and_then_all_is_still() {
    simulate(3, async |cluster| {
        // Simplex passes over a leader that it has never heard, and in the very first view a
        // certificate can overtake the next leader's first vote.
        cluster.order(&ALL).await;
        cluster.world.sleep(millis(1000)).await;

        let before = cluster.status(0).view;
        cluster.order(&ALL).await;
        cluster.world.sleep(millis(10_000)).await;
        assert_eq!(cluster.status(0).view, before + 1);
    });
}

#[test]
fn far_apart_they_still_take_one_view_of_four_hops() {
    simulate(3, async |cluster| {
        cluster.world.set_weather(LinkConditions {
            delay: millis(40)..millis(41),
            ..LinkConditions::CALM
        });
        cluster.world.sleep(millis(3000)).await;
        let before = cluster.status(0).view;
        assert!(cluster.order(&ALL).await < 5 * millis(40));
        assert_eq!(cluster.status(0).tip, before);
    });
}

#[test]
fn two_leaders_that_freeze_as_the_entries_come_cost_a_few_timeouts() {
    simulate(5, async |cluster| {
        let leaders = next_two_leaders(&cluster);
        leaders
            .iter()
            .for_each(|&index| cluster.machine(index).pause());
        assert!(cluster.order(&all_but(&leaders)).await < 8 * Timing::default().slack);
    });
}

#[test]
fn an_idle_log_moves_past_slow_leaders_before_it_needs_them() {
    simulate(3, async |cluster| {
        let (slow, view) = (next_two_leaders(&cluster), cluster.status(0).view);
        for index in slow {
            cluster.machine(index).set_weather(Some(LinkConditions {
                delay: millis(500)..millis(501),
                ..LinkConditions::CALM
            }));
        }
        cluster.world.sleep(millis(2000)).await;
        assert_eq!(cluster.status(all_but(&slow)[0]).view, view + 2);
        for _ in 0..10 {
            assert!(cluster.order(&all_but(&slow)).await < millis(100));
        }
    });
}

/// The news that a view is over waits for a flush, and meanwhile the node may tick to give up on
/// that view.
#[test]
fn passing_over_slow_leaders_never_costs_the_good_one_after_them() {
    simulate(100, async |cluster| {
        let view = cluster.status(0).view;
        for index in next_two_leaders(&cluster) {
            let slow = LinkConditions {
                delay: millis(500)..millis(501),
                ..LinkConditions::CALM
            };
            cluster.machine(index).set_weather(Some(slow));
        }
        cluster.world.sleep(millis(3000)).await;
        assert!(
            ALL.iter()
                .all(|&index| cluster.status(index).view == view + 2)
        );
    });
}

#[test]
fn it_stays_live_when_network_and_disks_are_far_slower_than_configured() {
    simulate(2, async |cluster| {
        cluster.world.set_weather(LinkConditions {
            delay: millis(300)..millis(1500),
            ..LinkConditions::CALM
        });
        ALL.iter()
            .for_each(|&index| cluster.machine(index).set_flush_time_max(millis(400)));
        [2, 3]
            .iter()
            .for_each(|&index| cluster.machine(index).crash());
        for _ in 0..3 {
            cluster.order(&all_but(&[2, 3])).await;
        }
    });
}

#[test]
fn an_empty_disk_catches_up_over_many_volumes_and_is_then_needed() {
    simulate(1, async |cluster| {
        for index in 0..6 {
            cluster.submit(index, vec![index as u8; ENTRY_BYTES_MAX]);
        }
        for _ in 0..20 {
            cluster.order(&ALL).await;
        }
        cluster.machine(6).wipe();
        cluster.boot(6, Start::Fenced);
        cluster.until(|| cluster.status(6).voting).await;
        [0, 1]
            .iter()
            .for_each(|&index| cluster.machine(index).crash());
        cluster.order(&all_but(&[0, 1])).await;
        assert!((0..6).all(|index| cluster.has(6, &vec![index; ENTRY_BYTES_MAX])));
    });
}

#[test]
fn a_follower_makes_no_quorum() {
    simulate(1, async |cluster| {
        [0, 1]
            .iter()
            .for_each(|&index| cluster.machine(index).crash());
        cluster.boot(2, Start::Fenced);
        cluster.world.sleep(millis(10_000)).await;
        assert_eq!(
            (cluster.status(2).voting, cluster.status(3).tip),
            (false, 0)
        );
    });
}

#[test]
fn peers_show_an_old_disk_the_votes_that_it_forgot_and_a_current_one_none() {
    simulate(3, async |cluster| {
        cluster.order(&ALL).await;
        let backup = cluster.machine(0).image();
        // Five voters are enough, so the operator need not vote in any one view.
        let first_forgotten = cluster.status(0).view;
        let has_voted = Arc::new(AtomicBool::new(false));
        let seen = has_voted.clone();
        cluster.lose(move |from, _, message| {
            if from == 0 && epochs::finalizes(message) >= Some(first_forgotten) {
                seen.store(true, SeqCst);
            }
            false
        });
        while !has_voted.load(SeqCst) {
            cluster.order(&ALL).await;
        }
        cluster.machine(0).restore(&backup);
        [0, 1]
            .iter()
            .for_each(|&index| cluster.boot(index, Start::Following));
        cluster.world.sleep(millis(5000)).await;
        assert_eq!(
            [0, 1].map(|index| cluster.status(index).forgot_votes),
            [true, false]
        );
    });
}

#[test]
fn no_vote_is_heard_before_it_is_on_the_disk() {
    simulate(24, async |cluster| {
        let victim = cluster.world.rng().random_range(0..SIZE);
        cluster.machine(victim).set_flush_time_max(millis(10));
        cluster.submit(0, "entry");
        cluster
            .world
            .sleep(millis(cluster.world.rng().random_range(2..15)))
            .await;
        cluster.boot(victim, Start::Following);
        cluster.world.sleep(millis(3000)).await;
        assert!(!cluster.status(victim).forgot_votes);
    });
}

#[test]
fn nor_is_a_vote_repeated_before_it_is_on_the_disk() {
    simulate(100, async |cluster| {
        let dead = [0, cluster.world.rng().random_range(1..SIZE)];
        dead.iter()
            .for_each(|&index| cluster.machine(index).crash());
        let five = all_but(&dead);
        let victim = five[cluster.world.rng().random_range(0..5)];
        cluster.machine(victim).set_flush_time_max(millis(500));
        cluster.world.set_weather(LinkConditions {
            loss: 0.15,
            ..LinkConditions::STORMY
        });
        cluster.order(&five).await;
        five.iter()
            .for_each(|&index| cluster.submit(index, format!("entry {index}")));
        cluster
            .world
            .sleep(millis(cluster.world.rng().random_range(100..1500)))
            .await;
        cluster.boot(victim, Start::Following);
        cluster.world.sleep(millis(8000)).await;
        assert!(!cluster.status(victim).forgot_votes);
    });
}

/// The one that comes back is told of the last view that was given up, and cannot vote without the
/// one before.
#[test]
fn the_fifth_voter_has_missed_a_view_and_two_that_saw_it_are_dead() {
    simulate(60, async |cluster| {
        let [away, dead] = next_two_leaders(&cluster);
        [away, dead]
            .iter()
            .for_each(|&index| cluster.machine(index).crash());
        cluster.world.sleep(millis(10_000)).await;
        let also_dead = (dead + 3) % SIZE;
        cluster.machine(also_dead).crash();
        cluster.boot(away, Start::Voting);
        assert!(cluster.order(&all_but(&[dead, also_dead])).await < millis(1000));
    });
}

/// Five can spare no vote. If each lost frame costs a view, or if a leader that has grown more
/// patient than one of its voters keeps that voter waiting, the timeout doubles and doubles, and an
/// entry takes minutes.
#[test]
fn five_voters_are_not_held_up_for_long_by_a_network_that_loses_frames() {
    simulate(40, async |cluster| {
        let dead = [0, cluster.world.rng().random_range(1..SIZE)];
        dead.iter()
            .for_each(|&index| cluster.machine(index).crash());
        cluster.world.set_weather(LinkConditions {
            loss: 0.15,
            ..LinkConditions::STORMY
        });
        for _ in 0..10 {
            assert!(cluster.order(&all_but(&dead)).await < millis(20_000));
        }
    });
}

#[test]
fn a_power_cut_everywhere_at_any_moment_loses_nothing_that_was_delivered() {
    simulate(2, async |cluster| {
        for moment in 0..20 {
            cluster.submit(moment % SIZE, format!("cut after {moment} ms"));
            cluster.world.sleep(millis(moment as u64)).await;
            ALL.iter()
                .for_each(|&index| cluster.boot(index, Start::Voting));
            cluster.order(&ALL).await;
        }
    });
}

#[test]
fn operators_lose_their_disks_in_turn_in_a_storm() {
    simulate(6, async |cluster| {
        let mut random = cluster.world.rng();
        cluster.world.set_weather(LinkConditions::STORMY);
        for turn in 0..4 {
            let mut operators = ALL;
            operators.shuffle(&mut random);
            let [wiped, rolled_back, ..] = operators;
            let backup = cluster.machine(rolled_back).image();
            for index in ALL {
                cluster.submit(index, format!("{turn} {index}"));
                cluster
                    .world
                    .sleep(millis(random.random_range(0..1000)))
                    .await;
            }
            cluster.machine(wiped).wipe();
            cluster.machine(rolled_back).restore(&backup);
            [wiped, rolled_back]
                .iter()
                .for_each(|&index| cluster.boot(index, Start::Fenced));
            cluster.order(&ALL).await;
            cluster
                .until(|| ALL.iter().all(|&index| cluster.status(index).voting))
                .await;
        }
    });
}

/// The method of Bano et al., "Twins: BFT systems made robust": two honest copies make one liar.
#[test]
fn two_operators_who_propose_and_vote_both_ways_neither_fork_nor_stop_the_log() {
    for (seed, weather) in (0..).zip([
        LinkConditions::CALM,
        LinkConditions::CALM,
        LinkConditions::STORMY,
        LinkConditions::STORMY,
    ]) {
        Simulation::new(seed).run(async |world| {
            let cluster = Cluster::start_with(world, &TWINS).await;
            cluster.world.set_weather(weather);
            for turn in 0..20 {
                for liar in [0, 1].into_iter().chain(TWINS) {
                    cluster.submit(liar, format!("{liar} lies {turn}"));
                }
                cluster.order(&all_but(&[0, 1])).await;
            }
        });
    }
}

#[test]
fn a_seed_replays_exactly() {
    let run = || {
        Simulation::new(1).run(async |world| {
            world.set_weather(LinkConditions::STORMY);
            let cluster = Cluster::start(world).await;
            for index in ALL {
                cluster.boot(index, Start::Voting);
                cluster.order(&ALL).await;
            }
            cluster.world.fingerprint()
        })
    };
    assert_eq!(run(), run());
}
