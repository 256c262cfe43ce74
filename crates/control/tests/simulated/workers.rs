use crate::{
    cluster::{ALL, Cluster, deploy, program, worker_address},
    simulate,
    stand_in::Conduct,
};
use bulkhead_control::message::{ControlMessage, DeploymentProgress, Greeting, LIMITS};
use bulkhead_primitives::{OperatorId, Window, codec};
use bulkhead_protocol::{
    admin::Request,
    fixtures::{CAPACITY, operator_key},
    limits::Capacity,
    motion::{Change, Motion, Program},
    operator::Policy,
};
use std::time::Duration;

fn loads(cluster: &Cluster, operator: u8) -> [usize; 2] {
    [0, 1].map(|worker| cluster.told(operator, worker, |told| told.shards.len()))
}

#[test]
fn a_worker_is_added_drained_and_lost_and_peers_learn_each_route() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.boot_worker(3, 1);
        cluster.until(|| loads(cluster, 3) == [1, 1]).await;
        assert!(cluster.told(3, 1, |told| told.shards.values().all(|fresh| !fresh)));
        cluster.clear(&ALL, 0).await;

        cluster
            .ask(
                3,
                Request::Drain {
                    worker: worker_address(3, 0),
                    drain: true,
                },
            )
            .await;
        cluster.until(|| loads(cluster, 3) == [0, 2]).await;
        cluster.pass(1).await;
        assert_eq!(
            cluster.told(0, 0, |told| told.routes[&OperatorId(3)].clone()),
            [1, 1].map(|it| worker_address(3, it))
        );

        cluster.worker(3, 1).crash();
        cluster
            .ask(
                3,
                Request::Drain {
                    worker: worker_address(3, 0),
                    drain: false,
                },
            )
            .await;
        cluster.until(|| loads(cluster, 3)[0] == 2).await;
        cluster.clear(&ALL, 1).await;
    });
}

/// A worker is drained and stopped. Its control node then loses its disk, or goes back to before that.
fn shards_stay_with_the_worker_that_serves_them(has_backup: bool) {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.pass(1).await;
        let backup = cluster.control(3).image();
        cluster.boot(3);
        cluster.ready(&[3]).await;
        cluster.boot_worker(3, 1);
        let worker = worker_address(3, 0);
        let drain = true;
        cluster.ask(3, Request::Drain { worker, drain }).await;
        cluster.until(|| loads(cluster, 3) == [0, 2]).await;
        cluster.worker(3, 0).crash();

        *cluster.configured_workers.lock() = 2;
        if has_backup {
            cluster.control(3).restore(&backup);
        } else {
            cluster.control(3).wipe();
        }
        cluster.boot(3);
        for _ in 0..300 {
            cluster.world.sleep(Duration::from_millis(100)).await;
            assert_eq!(loads(cluster, 3)[1], 2, "a shard has left the live worker");
        }
        let status = cluster.status(3);
        assert_eq!(status.workers.iter().map(|it| it.serving).sum::<u64>(), 2);
    });
}

#[test]
fn a_control_node_on_a_new_disk_leaves_each_shard_with_the_worker_that_serves_it() {
    shards_stay_with_the_worker_that_serves_them(false);
}

#[test]
fn so_does_one_on_a_disk_that_it_knows_to_be_old() {
    shards_stay_with_the_worker_that_serves_them(true);
}

/// The drain leaves no trace in the log, so nothing shows the backup to be old.
#[test]
fn and_one_on_a_backup_that_nothing_shows_to_be_old() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.boot_worker(3, 1);
        cluster.until(|| loads(cluster, 3) == [1, 1]).await;
        cluster.pass(5).await;
        let backup = cluster.control(3).image();
        let worker = worker_address(3, 0);
        let drain = true;
        cluster.ask(3, Request::Drain { worker, drain }).await;
        cluster.until(|| loads(cluster, 3) == [0, 2]).await;
        cluster.worker(3, 0).crash();

        cluster.control(3).restore(&backup);
        cluster.boot(3);
        for _ in 0..300 {
            cluster.world.sleep(Duration::from_millis(100)).await;
            assert_eq!(loads(cluster, 3)[1], 2, "a shard has left the live worker");
        }
    });
}

/// No worker has anything in memory, and with two operators away no shard may move.
#[test]
fn and_one_on_such_a_backup_whose_workers_have_restarted_too() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.pass(5).await;
        let backup = cluster.control(3).image();
        lose_the_first_worker(cluster).await;

        for operator in [5, 6] {
            cluster.worker(operator, 0).crash();
        }
        cluster.worker(3, 1).crash();
        cluster.control(3).restore(&backup);
        cluster.boot(3);
        cluster.pass(5).await;
        cluster.boot_worker(3, 1);
        cluster.pass(60).await;
        assert_eq!(loads(cluster, 3)[1], 2, "a shard has left the live worker");
    });
}

/// Operator 3's first worker stands still, and never hears that its shards have gone to the second.
async fn lose_the_first_worker(cluster: &Cluster) {
    cluster.worker(3, 0).pause();
    cluster.boot_worker(3, 1);
    cluster.until(|| loads(cluster, 3) == [2, 2]).await;
    cluster.pass(5).await;
}

/// With two operators away no shard may move, so only the layout that is believed shows.
#[test]
fn a_displaced_worker_does_not_win_its_shards_back_by_calling_first() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.pass(5).await;
        lose_the_first_worker(cluster).await;

        for operator in [5, 6] {
            cluster.worker(operator, 0).crash();
        }
        cluster.worker(3, 1).pause();
        cluster.control(3).wipe();
        cluster.boot(3);
        cluster.worker(3, 0).resume();
        cluster.pass(10).await;
        cluster.worker(3, 1).resume();
        cluster.pass(30).await;
        assert_eq!(loads(cluster, 3), [0, 2]);
    });
}

/// A worker that is given a shard ends its sibling's incarnation, so even a moment is too long.
fn a_displaced_worker_that_restarts_first_is_given_nothing(has_backup: bool) {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.pass(5).await;
        let backup = cluster.control(3).image();
        cluster.boot(3);
        cluster.ready(&[3]).await;
        lose_the_first_worker(cluster).await;

        cluster.worker(3, 0).crash();
        cluster.worker(3, 1).pause();
        *cluster.configured_workers.lock() = 2;
        if has_backup {
            cluster.control(3).restore(&backup);
        } else {
            cluster.control(3).wipe();
        }
        cluster.boot(3);
        cluster.boot_worker(3, 0);
        let is_fed = || cluster.told(3, 0, |told| told.ledger.is_some());
        cluster.until(is_fed).await;
        cluster.pass(2).await;
        assert_eq!(loads(cluster, 3), [0, 2], "a stale copy was believed");

        for operator in [5, 6] {
            cluster.worker(operator, 0).crash();
        }
        cluster.pass(4).await;
        cluster.worker(3, 1).resume();
        cluster.pass(30).await;
        assert_eq!(loads(cluster, 3), [0, 2]);
        cluster.ready(&[3]).await;
    });
}

#[test]
fn a_control_node_on_a_new_disk_hears_all_workers_before_it_gives_out_a_shard() {
    a_displaced_worker_that_restarts_first_is_given_nothing(false);
}

#[test]
fn one_on_a_disk_that_it_knows_to_be_old_hears_them_all_too() {
    a_displaced_worker_that_restarts_first_is_given_nothing(true);
}

/// By its second start, the disk has homes and the log has recorded it.
#[test]
fn a_restart_does_not_end_the_wait_for_the_workers() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.pass(5).await;
        lose_the_first_worker(cluster).await;

        cluster.worker(3, 0).crash();
        cluster.worker(3, 1).pause();
        *cluster.configured_workers.lock() = 2;
        cluster.control(3).wipe();
        for _ in 0..3 {
            cluster.boot(3);
            cluster.boot_worker(3, 0);
            let is_fed = || cluster.told(3, 0, |told| told.ledger.is_some());
            cluster.until(is_fed).await;
            cluster.pass(2).await;
            assert_eq!(loads(cluster, 3), [0, 2], "a stale copy was believed");
        }
        cluster.worker(3, 1).resume();
        cluster.ready(&[3]).await;
        assert_eq!(loads(cluster, 3), [0, 2]);

        // Once all have been heard, a sibling that is away holds nobody up.
        cluster.worker(3, 0).crash();
        cluster.boot(3);
        cluster.boot_worker(3, 1);
        let is_fed = || cluster.told(3, 1, |told| told.ledger.is_some());
        cluster.until(is_fed).await;
        cluster.pass(1).await;
        assert_eq!(loads(cluster, 3)[1], 2, "the doubt has outlasted the wait");
    });
}

/// The backup's layout has become the true one, since the first worker has caught up under it.
#[test]
fn nor_does_one_that_was_away_while_a_sibling_caught_up_with_them() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.pass(5).await;
        let backup = cluster.control(3).image();
        lose_the_first_worker(cluster).await;

        cluster.worker(3, 1).pause();
        cluster.control(3).restore(&backup);
        cluster.boot(3);
        cluster.boot_worker(3, 0);
        cluster.pass(10).await;
        for operator in [5, 6] {
            cluster.worker(operator, 0).crash();
        }
        cluster.pass(10).await;
        cluster.worker(3, 1).resume();
        cluster.pass(30).await;
        assert_eq!(loads(cluster, 3), [2, 0]);
    });
}

/// Operator 3 has two workers with a shard each, and round 0 is agreed and never cleared.
async fn keep_clearing(cluster: &Cluster) {
    cluster.start().await;
    cluster.boot_worker(3, 1);
    cluster.until(|| loads(cluster, 3) == [1, 1]).await;
    cluster.pass(5).await;
    cluster.set_conduct(&ALL, Conduct::Nothing);
    for operator in ALL {
        cluster
            .ask(operator, Request::Close(Window::first(0)))
            .await;
    }
    cluster
        .until(|| cluster.status(3).deployments[0].open.round == 1)
        .await;
}

#[test]
fn a_lost_workers_shard_spares_a_sibling_that_is_clearing_but_not_for_ever() {
    simulate(2, async |cluster| {
        keep_clearing(cluster).await;
        cluster.worker(3, 1).crash();
        let start = cluster.world.elapsed();
        cluster.until(|| loads(cluster, 3)[0] == 2).await;
        let times =
            (cluster.world.elapsed() - start).as_millis() as u64 / Policy::default().worker_lost_ms;
        assert!((5..=6).contains(&times), "{times}");
    });
}

#[test]
fn a_drain_does_not_wait_for_the_clearing() {
    simulate(2, async |cluster| {
        keep_clearing(cluster).await;
        cluster.set_unreached(3, 1);
        let worker = worker_address(3, 1);
        cluster
            .ask(
                3,
                Request::Drain {
                    worker,
                    drain: true,
                },
            )
            .await;
        cluster
            .world
            .sleep(Duration::from_millis(Policy::default().worker_lost_ms))
            .await;
        assert_eq!(loads(cluster, 3), [2, 0]);
    });
}

#[test]
fn a_worker_that_no_counterpart_answers_can_be_drained() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.set_unreached(3, 0);
        cluster.pass(2).await;
        cluster.boot_worker(3, 1);
        let worker = worker_address(3, 0);
        let drain = true;
        cluster.ask(3, Request::Drain { worker, drain }).await;
        cluster.pass(60).await;
        assert_eq!(loads(cluster, 3), [0, 2]);
    });
}

#[test]
fn and_keeps_its_shards_if_its_control_node_gets_a_new_disk() {
    simulate(2, async |cluster| {
        cluster.start().await;
        cluster.boot_worker(3, 1);
        let worker = worker_address(3, 0);
        let drain = true;
        cluster.ask(3, Request::Drain { worker, drain }).await;
        cluster.until(|| loads(cluster, 3) == [0, 2]).await;
        for operator in ALL {
            cluster.set_unreached(operator, u8::from(operator == 3));
        }
        *cluster.configured_workers.lock() = 2;
        cluster.control(3).wipe();
        cluster.boot(3);
        cluster.pass(30).await;
        assert_eq!(loads(cluster, 3), [0, 2]);
    });
}

#[test]
fn a_close_by_hand_reaches_workers_that_were_down_although_their_control_nodes_restart() {
    simulate(2, async |cluster| {
        cluster.start().await;
        for operator in ALL {
            cluster.worker(operator, 0).crash();
            cluster
                .ask(operator, Request::Close(Window::first(0)))
                .await;
            cluster.boot(operator);
            cluster.ready(&[operator]).await;
        }
        for operator in ALL {
            cluster.boot_worker(operator, 0);
        }
        cluster.pass(10).await;
        let published = cluster.status(0).deployments[0].published;
        assert_eq!(published, Some(Window::first(0)), "the close is forgotten");
    });
}

const GIB: u64 = 1 << 30;
/// They are enough to enact a motion, and have the default disks.
const LARGE: [u8; 5] = [0, 1, 2, 3, 4];

fn state_disk(cluster: &Cluster, operator: u8, disk_bytes: u64) {
    let policy = Policy {
        disk_mib: disk_bytes >> 20,
        ..cluster.policy
    };
    cluster.own_policies.lock().insert(operator, policy);
}

fn for_disk(disk_bytes: u64) -> Capacity {
    Capacity {
        memory_bytes: GIB,
        disk_bytes,
        ..CAPACITY
    }
}

/// Operators 5 and 6 have 100 GiB. Both shards of the deployment are on each operator's one worker.
async fn deploy_over_two_small_disks(cluster: &Cluster, disk_bytes: u64) {
    for operator in [5, 6] {
        state_disk(cluster, operator, 100 * GIB);
    }
    for operator in ALL {
        cluster.boot(operator);
        cluster.boot_worker(operator, 0);
    }
    cluster.ready(&ALL).await;
    let program = Program {
        capacity: for_disk(disk_bytes),
        ..program()
    };
    cluster.enact(&LARGE, deploy(program)).await;
    cluster.pass(5).await;
}

async fn resize(cluster: &Cluster, disk_bytes: u64) {
    let change = Change::Limit {
        deployment: 0,
        capacity: Some(for_disk(disk_bytes)),
        roles: Vec::new(),
        quotas: Vec::new(),
    };
    cluster.enact(&LARGE, Motion { serial: 0, change }).await;
    cluster.pass(5).await;
}

fn shards_given(cluster: &Cluster) -> [usize; 7] {
    ALL.map(|operator| cluster.told(operator, 0, |told| told.shards.len()))
}

async fn restart(cluster: &Cluster, operator: u8) {
    cluster.control(operator).crash();
    cluster.worker(operator, 0).crash();
    cluster.boot(operator);
    cluster.boot_worker(operator, 0);
    cluster.ready(&ALL).await;
    cluster.pass(5).await;
}

#[test]
#[should_panic(expected = "a worker serves a capacity that its operator has no room for")]
fn an_outvoted_operator_does_not_serve_a_new_deployment_that_is_beyond_its_room() {
    simulate(1, async |cluster| {
        deploy_over_two_small_disks(cluster, 1024 * GIB).await;
        assert!(
            shards_given(cluster) == [2, 2, 2, 2, 2, 0, 0],
            "a worker serves a capacity that its operator has no room for"
        );
        cluster.clear(&LARGE, 0).await;
    });
}

/// Its worker may hold saved bids.
#[test]
fn an_operator_that_states_less_than_before_keeps_the_shards_that_it_has_served() {
    simulate(1, async |cluster| {
        deploy_over_two_small_disks(cluster, 50 * GIB).await;
        state_disk(cluster, 6, GIB);
        restart(cluster, 6).await;
        assert_eq!(shards_given(cluster), [2; 7]);
    });
}

#[test]
#[should_panic(expected = "a worker serves a capacity that its operator has no room for")]
fn an_outvoted_operator_does_not_serve_a_capacity_that_is_raised_beyond_its_room() {
    simulate(1, async |cluster| {
        deploy_over_two_small_disks(cluster, 50 * GIB).await;
        resize(cluster, 1024 * GIB).await;
        assert!(
            shards_given(cluster)[6] == 0,
            "a worker serves a capacity that its operator has no room for"
        );
    });
}

/// Whether a resting peer's standing is fresh depends on where its beat falls between ours, so all
/// places are tried.
#[test]
fn a_shard_moves_while_the_peers_rest() {
    for lag_ms in [0, 250, 500, 750, 900] {
        simulate(1, async |cluster| {
            cluster.start_resting().await;
            // All overdue heartbeats fall due as the nodes go on.
            ALL.into_iter()
                .for_each(|operator| cluster.control(operator).pause());
            cluster.pass(1).await;
            for operator in 1..7 {
                cluster.control(operator).resume();
            }
            cluster.world.sleep(Duration::from_millis(lag_ms)).await;
            cluster.control(0).resume();
            cluster.pass(5).await;

            cluster.boot_worker(0, 1);
            cluster.pass(8).await;
            assert_eq!(loads(cluster, 0), [1, 1]);
        });
    }
}

#[test]
fn a_shard_stays_put_when_three_operators_lose_it_at_once() {
    simulate(2, async |cluster| {
        cluster.start().await;
        (0..3).for_each(|operator| cluster.worker(operator, 0).crash());
        cluster.pass(5).await;
        (0..3).for_each(|operator| cluster.boot_worker(operator, 1));
        cluster.pass(30).await;
        assert_eq!(cluster.took("shard-moved"), 0);

        cluster.boot_worker(0, 0);
        cluster
            .until(|| (1..3).all(|operator| loads(cluster, operator)[1] == 2))
            .await;
    });
}

#[test]
fn when_all_operators_add_a_worker_at_once_all_get_to_move() {
    simulate(2, async |cluster| {
        cluster.start().await;
        ALL.into_iter()
            .for_each(|operator| cluster.boot_worker(operator, 1));
        cluster
            .until(|| {
                ALL.into_iter()
                    .all(|operator| loads(cluster, operator) == [1, 1])
            })
            .await;
    });
}

const CHEATER: OperatorId = OperatorId(6);

/// Gives a function by which the cheater tells operator 0 where its workers are.
async fn announcer(host: &bulkhead_host::Host) -> impl Fn(&str) {
    let victim = operator_key(OperatorId(0));
    let link = host
        .connect("c0:1", &operator_key(CHEATER), victim.public(), LIMITS)
        .await
        .unwrap();
    link.sender.send(codec::encode(&Greeting::Control));
    move |address| {
        let first = Window::first(0);
        let standing = DeploymentProgress {
            unpublished: first,
            unstored: first,
            routes: vec![address.to_owned(); 2],
            serving: vec![true; 2],
            motions_followed: 0,
        };
        // The receiving half must stay open too.
        let link = &link;
        link.sender
            .send(codec::encode(&ControlMessage::Standing(0, vec![standing])));
    }
}

#[test]
#[should_panic(expected = "a cheater has aimed our worker at a machine of our own")]
fn a_cheater_cannot_choose_any_address_for_its_peers_to_dial() {
    simulate(1, async |cluster| {
        cluster.start().await;
        let host = cluster.control(6).boot();
        let announce = announcer(&host).await;
        for _ in 0..5 {
            announce("c0:22");
            cluster.pass(1).await;
        }
        let routes = cluster.told(0, 0, |told| told.routes.get(&CHEATER).cloned());
        assert!(
            routes.iter().flatten().all(|address| address != "c0:22"),
            "a cheater has aimed our worker at a machine of our own"
        );
    });
}

#[test]
fn a_cheater_that_announces_ever_new_addresses_has_few_passed_on_and_its_last_is_heard() {
    simulate(1, async |cluster| {
        cluster.start().await;
        let host = cluster.control(6).boot();
        let announce = announcer(&host).await;

        cluster.pass(1).await;
        let before = cluster.told(0, 0, |told| told.routes_told);
        for number in 0..1_000 {
            announce(&format!("w{number}.invalid:1"));
            host.sleep(Duration::from_millis(10)).await;
        }
        let passed_on = cluster.told(0, 0, |told| told.routes_told) - before;
        assert!(passed_on <= 50, "{passed_on} in ten seconds");

        cluster.pass(1).await;
        announce("last:1");
        cluster
            .until(|| cluster.told(0, 0, |told| told.routes[&CHEATER][0] == "last:1"))
            .await;
    });
}

/// Earlier releases delivered a block before it was synced. So a power cut could leave a new shard's
/// home in the vault, and lose the block that deployed it.
#[test]
fn a_shard_is_assigned_although_it_had_a_home_before_its_deployment_was_in_the_log() {
    simulate(2, async |cluster| {
        cluster.vouching = ALL.into();
        for operator in ALL {
            cluster.boot(operator);
            cluster.boot_worker(operator, 0);
        }
        cluster.ready(&ALL).await;
        cluster.pass(2).await;
        let five = &ALL[..5];
        let before: Vec<_> = five.iter().map(|it| cluster.control(*it).image()).collect();
        cluster.enact(&ALL, deploy(program())).await;
        cluster.pass(2).await;
        for operator in ALL {
            cluster.control(operator).crash();
        }
        // Only the vault has kept anything of the deployment.
        let is_vault = |name: &str| name.contains("vault-");
        for (&operator, mut disk) in five.iter().zip(before) {
            let after = cluster.control(operator).image().folders.into_iter();
            disk.folders.retain(|name, _| !is_vault(name));
            disk.folders
                .extend(after.filter(|(name, _)| is_vault(name)));
            cluster.control(operator).restore(&disk);
            cluster.boot(operator);
            cluster.boot_worker(operator, 0);
        }
        let is_fed = |operator: &u8| cluster.told(*operator, 0, |told| told.ledger.is_some());
        cluster.until(|| five.iter().all(is_fed)).await;
        cluster.pass(1).await;
        let status = cluster.status(0);
        assert!(status.deployments.is_empty() && status.workers[0].shards.len() == 2);

        cluster.enact(five, deploy(program())).await;
        cluster.pass(5).await;
        cluster.told(0, 0, |told| {
            assert_eq!(told.shards.len(), 2, "the worker was not given its shards");
            assert!(told.routes.contains_key(&OperatorId(0)));
        });
    });
}
