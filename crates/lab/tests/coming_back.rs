//! Sequences of faults that chance seldom finds. Every promise is checked, as in any simulation.

use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, LANE, Member, Scenario, stage},
};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::feed::Feed;
use bulkhead_simulator::Machine;
use bulkhead_workload::Arbitrary;
use std::time::Duration;

fn worker(operator: u8, index: u16) -> Member {
    Member::Node(Node {
        operator: OperatorId(operator),
        worker: Some(index),
    })
}

async fn until(cluster: &Cluster, holds: impl Fn() -> bool) {
    while !holds() {
        cluster.world.sleep(Duration::from_millis(10)).await;
    }
}

fn control(operator: u8) -> Member {
    Member::Node(Node {
        operator: OperatorId(operator),
        worker: None,
    })
}

#[test]
fn a_shard_that_cannot_rebuild_after_a_move_takes_over_the_old_disk() {
    let crash = |cluster: &Cluster, old: &Member| cluster.machine(old).crash();
    assert_eq!(
        move_as_two_fall(true, crash, async |cluster, old| cluster.boot(old)).unwrap(),
        1
    );
}

#[test]
fn a_worker_that_was_only_paused_hands_its_disk_over_without_an_administrator() {
    let pause = |cluster: &Cluster, old: &Member| cluster.machine(old).pause();
    assert_eq!(
        move_as_two_fall(false, pause, async |cluster, old| cluster
            .machine(old)
            .resume())
        .unwrap(),
        1
    );
}

/// Delays the news that a shard is no longer a worker's. Else chance decides whether that comes in
/// one batch with the ledger that is sent just before it.
struct LateRelease;

impl Meddler for LateRelease {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if !matches!(message, Message::Feed(_, Feed::Release { .. })) {
            return vec![message];
        }
        let delay = insider.host.sleep(Duration::from_millis(20));
        let line = line.clone();
        let send = async move {
            delay.await;
            line.send(&message);
        };
        insider.host.spawn(send).detach();
        Vec::new()
    }
}

/// It learns of its new owner's incarnation first, and only later that the shard is no longer its
/// own.
#[test]
fn so_does_a_worker_that_was_only_cut_off() {
    let cut = |cluster: &Cluster, old: &Member| {
        cluster
            .world
            .cut(&cluster.machine(&control(0)), &cluster.machine(old));
        cluster
            .world
            .cut(&cluster.machine(old), &cluster.machine(&control(0)));
    };
    let mend = async |cluster: &Cluster, old: &Member| {
        until(cluster, || {
            cluster.world.paths().contains_key("shard-rebuilding")
        })
        .await;
        cluster
            .world
            .mend(&cluster.machine(&control(0)), &cluster.machine(old));
        cluster
            .world
            .mend(&cluster.machine(old), &cluster.machine(&control(0)));
    };
    // With no delay, the two pieces of news may come together.
    assert_eq!(move_as_two_fall(false, cut, mend).unwrap(), 1);

    let mend = async |cluster: &Cluster, old: &Member| {
        mend(cluster, old).await;
        until(cluster, || {
            cluster.world.paths().contains_key("release-shard")
        })
        .await;
        assert!(cluster.world.paths().contains_key("displaced"));
    };
    let scenario = Scenario {
        meddlers: vec![Box::new(|| Box::new(LateRelease))],
        ..Scenario::calm()
    };
    assert_eq!(move_as_two_fall_in(scenario, false, cut, mend).unwrap(), 1);
}

#[test]
fn an_heir_that_restarts_before_it_has_recovered_is_offered_the_old_disk_again() {
    restart_an_heir(true, |cluster, it| cluster.machine(it).crash());
}

#[test]
fn so_is_one_that_is_killed_and_has_no_administrator() {
    restart_an_heir(false, |cluster, it| _ = cluster.machine(it).kill());
}

fn restart_an_heir(has_administrators: bool, stop: fn(&Cluster, &Member)) {
    let start = async |cluster: &Cluster, old: &Member| {
        let fourth_peer = cluster.machine(&worker(4, 0));
        fourth_peer.pause();
        cluster.boot(old);
        until(cluster, || {
            cluster.world.paths().contains_key("shard-inherited")
        })
        .await;
        cluster.world.sleep(Duration::from_secs(5)).await;
        stop(cluster, &worker(0, 1));
        cluster.boot(&worker(0, 1));
        fourth_peer.resume();
    };
    assert_eq!(
        move_as_two_fall(has_administrators, stop, start).unwrap(),
        2
    );
}

/// Two operators go down just as a third's shard moves. Only its old disk can make the fifth.
/// Says how often that was handed over.
fn move_as_two_fall(
    has_administrators: bool,
    stop: fn(&Cluster, &Member),
    start: impl AsyncFnOnce(&Cluster, &Member),
) -> anyhow::Result<u64> {
    move_as_two_fall_in(Scenario::calm(), has_administrators, stop, start)
}

fn move_as_two_fall_in(
    scenario: Scenario,
    has_administrators: bool,
    stop: fn(&Cluster, &Member),
    start: impl AsyncFnOnce(&Cluster, &Member),
) -> anyhow::Result<u64> {
    let workload = Arbitrary {
        rounds: 8,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = scenario.deploying(LANE, |interface| workload.generate(interface))?;
    scenario.has_administrators = has_administrators;
    let script = async |cluster: &Cluster| {
        let (world, old, new) = (&cluster.world, worker(0, 0), worker(0, 1));
        let fallen = [worker(5, 0), worker(5, 1), worker(6, 0), worker(6, 1)];
        until(cluster, || !cluster.history.facts().fates.is_empty()).await;
        stop(cluster, &old);
        fallen
            .iter()
            .for_each(|peer| world.cut(&cluster.machine(peer), &cluster.machine(&new)));
        until(cluster, || world.paths().contains_key("shard-moved")).await;
        fallen.iter().for_each(|peer| cluster.machine(peer).crash());
        start(cluster, &old).await;
        until(cluster, || cluster.unfinished_bidders().is_empty()).await;
        for peer in &fallen {
            world.mend(&cluster.machine(peer), &cluster.machine(&new));
            cluster.boot(peer);
        }
    };
    let staged = stage(
        0,
        Scenario {
            workers: 2,
            ..scenario
        },
        script,
    )?;
    Ok(staged.took("shard-inherited"))
}

/// Operators 5 and 6 say that they serve the shard, and send operator 0's workers nothing. Two of
/// those are lost in turn, so that no disk has seen every incarnation. Then 5 and 6 fall silent
/// towards everybody, and operator 0 is needed.
fn lose_two_workers_in_turn(
    workers: u16,
    stop: fn(&Cluster, &Member),
    start: fn(&Cluster, &Member),
    has_administrators: bool,
) {
    let workload = Arbitrary {
        rounds: 3,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.has_administrators = has_administrators;
    // Round 1 stays open throughout. Once its seals were in the log, a worker could rebuild from
    // those.
    scenario.exchange_mut().period = Duration::from_secs(30);
    let script = async |cluster: &Cluster| {
        let world = &cluster.world;
        let silent: Vec<_> = (0..workers)
            .flat_map(|index| [worker(5, index), worker(6, index)])
            .collect();
        let incarnations = || world.paths().get("shard-rebuilding").copied().unwrap_or(0);
        until(cluster, || !cluster.history.facts().fates.is_empty()).await;
        for peer in &silent {
            for index in 0..workers {
                world.cut(&cluster.machine(peer), &cluster.machine(&worker(0, index)));
            }
        }
        stop(cluster, &worker(0, 0));
        until(cluster, || incarnations() == 1).await;
        // Round 2 opens in the new owner's incarnation, so it may give receipts for that, and its
        // disk is needed too.
        until(cluster, || !cluster.history.facts().results.is_empty()).await;
        stop(cluster, &worker(0, 1));
        if workers == 2 {
            start(cluster, &worker(0, 0));
        }
        until(cluster, || incarnations() == 2).await;
        for peer in &silent {
            cluster.machine(peer).pause();
        }
        if workers > 2 {
            start(cluster, &worker(0, 0));
        }
        start(cluster, &worker(0, 1));
        while !cluster.has_rejoined(OperatorId(0)).await {}
        until(cluster, || cluster.unfinished_bidders().is_empty()).await;
        tracing::info!(path = "script-ended");
        for peer in &silent {
            cluster.machine(peer).resume();
        }
    };
    let staged = stage(
        0,
        Scenario {
            workers,
            ..scenario
        },
        script,
    )
    .unwrap();
    assert_eq!(staged.took("script-ended"), 1);
    assert!(staged.took("shard-inherited") > 0);
}

#[test]
fn a_shard_whose_workers_crash_in_turn_rebuilds_from_their_disks_although_two_peers_keep_silent() {
    lose_two_workers_in_turn(
        3,
        |cluster, worker| cluster.machine(worker).crash(),
        Cluster::boot,
        true,
    );
}

#[test]
fn so_does_one_whose_workers_are_killed_in_turn_and_have_no_administrator() {
    let kill = |cluster: &Cluster, worker: &Member| _ = cluster.machine(worker).kill();
    lose_two_workers_in_turn(3, kill, Cluster::boot, false);
}

#[test]
fn so_does_one_that_comes_back_to_its_first_worker_and_after_mere_pauses_it_needs_no_administrator()
{
    let pause = |cluster: &Cluster, worker: &Member| cluster.machine(worker).pause();
    let resume = |cluster: &Cluster, worker: &Member| cluster.machine(worker).resume();
    lose_two_workers_in_turn(2, pause, resume, false);
}

fn with_administrators() -> Scenario {
    let mut scenario = Scenario::calm();
    scenario.has_administrators = true;
    scenario
}

#[test]
fn a_restart_between_a_deployment_and_a_workers_first_write_is_no_lost_disk() {
    restart_before_a_workers_first_write(with_administrators(), Machine::crash);
}

#[test]
fn nor_does_a_kill_just_then_need_an_administrator() {
    restart_before_a_workers_first_write(Scenario::calm(), |machine| _ = machine.kill());
}

/// Two operators have no worker, so a shard that had to rebuild would never find five peers.
fn restart_before_a_workers_first_write(scenario: Scenario, stop: fn(&Machine)) {
    let workload = Arbitrary {
        rounds: 3,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let scenario = scenario
        .deploying(LANE, |interface| workload.generate(interface))
        .unwrap();
    let script = async |cluster: &Cluster| {
        for operator in [0, 5, 6] {
            stop(&cluster.machine(&worker(operator, 0)));
        }
        until(cluster, || !cluster.bidders.lock().is_empty()).await;
        stop(&cluster.machine(&control(0)));
        cluster.boot(&control(0));
        cluster.boot(&worker(0, 0));
        until(cluster, || cluster.unfinished_bidders().is_empty()).await;
        for operator in [5, 6] {
            cluster.boot(&worker(operator, 0));
        }
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(
        ["shard-restarted", "shard-rebuilding"].map(|path| staged.took(path)),
        [1, 0]
    );
}

/// The first worker gives receipts, but its control node never hears that it has begun.
#[test]
fn a_shard_that_moves_is_rebuilt_even_if_nobody_said_that_they_served_it() {
    let workload = Arbitrary {
        rounds: 8,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let scenario = Scenario::of_lane(&workload);
    let script = async |cluster: &Cluster| {
        let (old, control) = (cluster.machine(&worker(0, 0)), cluster.machine(&control(0)));
        while !cluster.has_rejoined(OperatorId(0)).await {}
        // A worker that is cut off before it has connected is given no shard at all.
        loop {
            let statuses = cluster.admin.statuses(Duration::from_secs(1)).await;
            if statuses[&OperatorId(0)].workers[0].alive {
                break;
            }
        }
        cluster.world.cut(&old, &control);
        until(cluster, || {
            cluster.world.paths().contains_key("shard-moved")
        })
        .await;
        cluster.world.mend(&old, &control);
    };
    let staged = stage(
        0,
        Scenario {
            workers: 2,
            ..scenario
        },
        script,
    )
    .unwrap();
    assert_eq!(
        ["release-shard", "shard-rebuilding", "shard-restarted"].map(|path| staged.took(path)),
        [1, 1, 0]
    );
}

/// No disk that took the first round's bids is left when it closes.
#[test]
fn saved_bids_outlive_every_disk_that_they_were_saved_on() {
    let workload = Arbitrary {
        rounds: 3,
        auctions: 3,
        members: 3,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().period = Duration::from_secs(30);
    let script = async |cluster: &Cluster| {
        until(cluster, || !cluster.history.facts().fates.is_empty()).await;
        for operator in 0..7 {
            cluster.machine(&worker(operator, 0)).wipe();
            cluster.boot(&worker(operator, 0));
            while !cluster.has_rejoined(OperatorId(operator)).await {}
        }
    };
    let staged = stage(0, scenario, script).unwrap();
    assert_eq!(
        (
            staged.took("shard-rebuilding"),
            staged.took("intake-from-seals")
        ),
        (7, 0)
    );
}

/// All machines lose power with bids saved, and stay dark past the close. Says how long after so
/// many operators have started again a bidder reads the result of the following round.
fn wait_after_a_power_cut(operators: u8, has_administrators: bool) -> anyhow::Result<Duration> {
    let workload = Arbitrary {
        rounds: 3,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.has_administrators = has_administrators;
    let mut wait = Duration::MAX;
    let script = async |cluster: &Cluster| {
        let (first, rest): (Vec<_>, Vec<_>) = cluster
            .nodes()
            .partition(|node| node.operator.0 < operators);
        until(cluster, || !cluster.history.facts().fates.is_empty()).await;
        cluster
            .nodes()
            .for_each(|node| cluster.machine(&Member::Node(node)).crash());
        cluster.world.sleep(Duration::from_secs(20)).await;
        let start = cluster.world.now();
        first
            .into_iter()
            .for_each(|node| cluster.boot(&Member::Node(node)));
        until(cluster, || {
            cluster
                .history
                .facts()
                .results
                .keys()
                .any(|(window, _)| window.round == 1)
        })
        .await;
        wait = cluster.world.now().since(start);
        rest.into_iter()
            .for_each(|node| cluster.boot(&Member::Node(node)));
    };
    stage(0, scenario, script)?;
    Ok(wait)
}

/// `delay` is what is due besides the time for bidding.
fn assert_wait_after_a_power_cut(operators: u8, has_administrators: bool, delay: Duration) {
    // The close of round 0 moves by a second and its least time of 1.5 s, and round 1 then gets its
    // own.
    let bidding = Duration::from_secs(4);
    let due = delay + bidding;
    let moment = Duration::from_millis(500);
    let wait = wait_after_a_power_cut(operators, has_administrators).unwrap();
    assert!(
        (due..due + moment).contains(&wait),
        "{operators} operators took {wait:?}"
    );
}

#[test]
fn after_a_power_cut_five_operators_go_on_after_two_grace_periods_and_seven_after_one() {
    let grace = Duration::from_millis(Scenario::calm().policy.grace_ms);
    // The workers start once the control nodes are vouched for, and then plead too.
    let workers_plea = Duration::from_secs(4);
    assert_wait_after_a_power_cut(5, true, grace + workers_plea);
    // Seven need nobody. They trust no disk, and pass empty views until the log has named them.
    let wary_voting = Duration::from_millis(500);
    assert_wait_after_a_power_cut(7, false, grace + wary_voting);
}

#[test]
fn seven_whose_administrators_vouch_need_no_more_than_one_grace_period() {
    let grace = Duration::from_millis(Scenario::calm().policy.grace_ms);
    assert_wait_after_a_power_cut(7, true, grace);
}
