use crate::{
    cluster::{ALL, Cluster},
    simulate,
};
use bulkhead_control::{
    Error,
    message::{Greeting, LIMITS},
};
use bulkhead_host::Task;
use bulkhead_primitives::{OperatorId, codec};
use bulkhead_protocol::admin::{Hindrance, Phase, Request, Waiting};
use bulkhead_protocol::fixtures::operator_key;
use bulkhead_simulator::{LinkConditions, Machine};
use rand::{RngExt, seq::SliceRandom};
use std::time::Duration;

#[test]
fn an_empty_disk_gets_everything_back_and_is_then_needed() {
    simulate(1, async |cluster| {
        cluster.start().await;
        for round in (4..70).step_by(5) {
            cluster.clear(&ALL, round).await;
        }
        let seeds = cluster.told(6, 0, |told| told.seeds.clone());
        assert!(cluster.told(6, 0, |told| told.shards.values().all(|fresh| *fresh)));

        cluster.control(6).wipe();
        cluster.boot(6);
        cluster.boot_worker(6, 0);
        cluster.ready(&[6]).await;
        [0, 1]
            .into_iter()
            .for_each(|operator| cluster.control(operator).crash());
        cluster.clear(&ALL[2..], 70).await;
        assert!(cluster.told(6, 0, |told| told.seeds == seeds
            && told.shards.values().all(|fresh| !fresh)));
    });
}

/// Each operator's copy of the first volume rots, while it is stopped or while it runs.
#[test]
fn old_results_whose_copies_rot_in_turn_are_not_lost() {
    for is_running in [false, true] {
        simulate(1, async |cluster| {
            cluster.start().await;
            for round in (4..70).step_by(5) {
                cluster.clear(&ALL, round).await;
            }
            for &operator in &ALL[..6] {
                let machine = cluster.control(operator);
                let volume = "published-0-000000000000";
                if is_running {
                    assert!(machine.rot(volume));
                    cluster.pass(65).await;
                } else {
                    assert!(machine.flip_a_bit(volume, &mut cluster.world.rng()));
                    cluster.boot(operator);
                }
                cluster.ready(&[operator]).await;
            }

            cluster.control(6).wipe();
            cluster.boot(6);
            cluster.boot_worker(6, 0);
            cluster.pass(30).await;
            let failure = cluster.failures.lock().pop();
            assert!(failure.is_none(), "{failure:?}");
            cluster.clear(&ALL, 70).await;
            assert_eq!(cluster.took("results-damaged"), 6);
        });
    }
}

/// An earlier machine answers at the address for a while, and keeps all links but the log's.
#[test]
fn peers_whose_links_lead_to_an_earlier_machine_call_the_new_process() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.control(5).crash();
        let earlier = cluster.world.machine("earlier");
        let host = earlier.boot();
        let key = operator_key(OperatorId(5));
        let mut listener = host.listen("c5:1", &key).await.unwrap();
        let hoarding = async move {
            let mut kept = Vec::new();
            loop {
                let mut link = listener.accept().await.admit(LIMITS);
                let greeting = link.receiver.recv().await;
                if greeting == Some(codec::encode(&Greeting::Control)) {
                    kept.push(link);
                }
            }
        };
        let _hoarding: Task<()> = host.spawn(hoarding);
        cluster.pass(10).await;

        earlier.give_up_addresses();
        cluster.boot(5);
        cluster.pass(30).await;
        assert_eq!(cluster.status(5).phase, Phase::Ready);
    });
}

#[test]
fn a_full_disk_stops_the_node_with_an_error_and_it_comes_back() {
    simulate(3, async |cluster| {
        cluster.start().await;
        cluster.control(0).set_disk_full(true);
        cluster.clear(&ALL[1..], 0).await;
        let failure = cluster.failures.lock().pop();
        assert!(
            matches!(
                failure,
                Some(Error::Log(bulkhead_consensus::Error::Disk(_)))
            ),
            "{failure:?}"
        );
        cluster.control(0).set_disk_full(false);
        cluster.boot(0);
        cluster.clear(&ALL, 1).await;
    });
}

#[test]
fn a_power_cut_everywhere_mends_itself() {
    simulate(2, async |cluster| {
        cluster.start().await;
        for round in 0..3 {
            let (host, moment) = (
                cluster.world.host(),
                cluster.world.rng().random_range(0..500),
            );
            host.timeout(Duration::from_millis(moment), cluster.clear(&ALL, round))
                .await;
            for operator in ALL {
                cluster.boot(operator);
                cluster.boot_worker(operator, 0);
            }
            cluster.clear(&ALL, round).await;
        }
        assert_eq!(cluster.took("control-disk-old"), 0);
    });
}

#[test]
fn with_two_dead_a_restarted_operator_goes_on_only_once_it_is_vouched_for() {
    simulate(1, async |cluster| {
        cluster.start().await;
        cluster.clear(&ALL, 0).await;
        [0, 1]
            .into_iter()
            .for_each(|operator| cluster.control(operator).crash());
        cluster.boot(2);
        cluster.pass(30).await;
        assert_eq!(cluster.status(2).phase, Phase::Rejoining);

        cluster.vouching = ALL.into();
        cluster.boot(2);
        cluster.pass(4).await;
        assert_eq!(cluster.status(2).phase, Phase::Rejoining);
        cluster.clear(&ALL[2..], 1).await;
    });
}

#[test]
fn an_old_or_empty_disk_gets_no_grace_however_often_it_restarts() {
    for is_empty in [false, true] {
        simulate(2, async |cluster| {
            cluster.vouching = ALL.into();
            cluster.start().await;
            let backup = if is_empty {
                Default::default()
            } else {
                cluster.control(2).image()
            };
            cluster.clear(&ALL, 0).await;
            [0, 1]
                .into_iter()
                .for_each(|operator| cluster.control(operator).crash());
            cluster.control(2).restore(&backup);
            for _ in 0..2 {
                cluster.boot(2);
                cluster.pass(20).await;
                assert_eq!(cluster.status(2).phase, Phase::Rebuilding);
            }
            cluster.boot(0);
            cluster.clear(&[0, 2, 3, 4, 5, 6], 1).await;
        });
    }
}

#[test]
fn a_second_process_that_hears_no_peer_does_not_unseat_the_first() {
    simulate(1, async |cluster| {
        cluster.start().await;
        let twin = cluster.world.machine("twin");
        twin.restore(&cluster.control(3).image());
        cluster.boot_on(&twin, 3);
        cluster.pass(20).await;
        // Peers call the old address, so the twin hears nothing, and must not get anywhere by
        // itself.
        assert_eq!(cluster.status(3).phase, Phase::Rejoining);
        cluster.clear(&ALL, 0).await;
    });
}

#[test]
fn operators_crash_and_lose_their_disks_in_turn_in_a_storm() {
    simulate(4, async |cluster| {
        cluster.policy.epoch_s = 10;
        cluster.start().await;
        cluster.world.set_weather(LinkConditions::STORMY);
        let (host, mut random) = (cluster.world.host(), cluster.world.rng());
        for round in 0..4 {
            let mut operators = ALL;
            operators.shuffle(&mut random);
            let backup = cluster.control(operators[0]).image();
            host.timeout(
                Duration::from_millis(random.random_range(0..4000)),
                cluster.clear(&ALL, round),
            )
            .await;
            cluster.control(operators[0]).restore(&backup);
            cluster.control(operators[1]).wipe();
            operators[..random.random_range(2..=7)]
                .iter()
                .for_each(|&operator| cluster.boot(operator));
            cluster.clear(&ALL, round).await;
            cluster.ready(&ALL).await;
        }
    });
}

#[test]
fn a_node_whose_disk_hangs_is_not_ready() {
    simulate(1, async |cluster| {
        cluster.start().await;
        cluster.control(6).set_disk_hanging(true);
        cluster.clear(&ALL[..6], 2).await;
        cluster.world.sleep(Duration::from_secs(15)).await;
        assert_eq!(cluster.status(6).hindrance, Some(Hindrance::DiskHangs));
        assert!(!cluster.status(6).is_ready() && cluster.status(5).is_ready());
        cluster.control(6).set_disk_hanging(false);
        cluster.until(|| cluster.status(6).is_ready()).await;
    });
}

#[test]
fn a_node_is_ready_only_while_it_hears_a_quorum() {
    simulate(1, async |cluster| {
        cluster.start().await;
        for (operator, is_ready) in [(6, true), (5, true), (4, false)] {
            cluster.control(operator).pause();
            cluster.world.sleep(Duration::from_secs(15)).await;
            assert_eq!(cluster.status(0).is_ready(), is_ready);
        }
        cluster.control(4).resume();
        cluster.until(|| cluster.status(0).is_ready()).await;
    });
}

/// They answer, so the others hear a quorum. But none of the three may vote until five have.
#[test]
fn nobody_is_ready_while_three_operators_are_on_empty_disks() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.clear(&ALL, 0).await;
        let disk = cluster.control(3).image();
        for operator in 1..=3 {
            cluster.control(operator).crash();
            cluster.control(operator).wipe();
        }
        (1..=3).for_each(|operator| cluster.boot(operator));
        cluster.pass(30).await;
        for operator in ALL {
            assert!(
                !cluster.status(operator).is_ready(),
                "{operator} says that it is ready"
            );
        }
        assert_eq!(cluster.status(0).hindrance, Some(Hindrance::LogCannotMove));
        assert_eq!(
            cluster.status(0).deployments[0].shards_without_quorum,
            [0, 1]
        );

        // The runbook's way out.
        cluster.control(3).crash();
        cluster.control(3).restore(&disk);
        cluster.boot(3);
        cluster
            .until(|| ALL.iter().all(|it| cluster.status(*it).is_ready()))
            .await;
        cluster.clear(&ALL, 1).await;
        assert!(
            cluster.status(0).deployments[0]
                .shards_without_quorum
                .is_empty()
        );
    });
}

/// It says that it votes, and its votes do not count.
#[test]
fn nor_while_the_fifth_operator_waits_for_its_administrators_word() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.clear(&ALL, 0).await;
        cluster.control(5).crash();
        cluster.control(6).crash();
        cluster.control(4).crash();
        cluster.boot(4);
        cluster.pass(30).await;
        assert_eq!(cluster.status(0).hindrance, Some(Hindrance::LogCannotMove));
        let Waiting { start, word, .. } = cluster.status(4).waiting[0].clone();
        cluster.ask(4, Request::Vouch { start, word }).await;
        cluster.until(|| cluster.status(0).is_ready()).await;
    });
}

/// Operator 4 replaces its control node's machine and moves its shards. Then the old machine boots
/// again. It can call its peers, and hears nothing.
async fn boot_a_replaced_machine(cluster: &Cluster) -> Machine {
    cluster.start().await;
    let old = cluster.world.machine("old");
    cluster.control(4).crash();
    old.restore(&cluster.control(4).image());
    cluster.control(4).wipe();
    cluster.boot(4);
    cluster.ready(&[4]).await;
    cluster.boot_worker(4, 1);
    cluster
        .until(|| cluster.told(4, 1, |told| told.shards.len()) == 1)
        .await;
    cluster.pass(5).await;
    cluster.boot_on(&old, 4);
    old
}

#[test]
fn a_replaced_machine_that_boots_again_changes_no_route() {
    simulate(2, async |cluster| {
        let old = boot_a_replaced_machine(cluster).await;
        let routes_told = || cluster.told(0, 0, |told| told.routes_told);
        let before = routes_told();
        cluster.pass(10).await;
        assert!(old.is_up());
        assert_eq!(routes_told(), before, "the routes have changed");
    });
}

#[test]
fn a_replaced_machine_that_boots_again_does_not_make_its_successor_seem_absent() {
    simulate(2, async |cluster| {
        boot_a_replaced_machine(cluster).await;
        for _ in 0..100 {
            cluster.world.sleep(Duration::from_millis(100)).await;
            for operator in ALL.into_iter().filter(|operator| *operator != 4) {
                let peers = cluster.status(operator).peers;
                assert!(peers.iter().all(|peer| peer.voting), "{peers:?}");
            }
        }
    });
}
