//! Bids reach the shards that clear them, whole and once, whatever happens to siblings and streams.
//!
//! A staged simulation compares every result with the central program's, and its audit repeats the
//! shuffle.

use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, Member, Scenario, Staged, stage},
};
use bulkhead_primitives::{Digest, OperatorId, Time, Window, codec};
use bulkhead_protocol::shuffle::Fragment;
use bulkhead_simulator::Machine;
use bulkhead_worker::wire::Streamed;
use bulkhead_workload::Arbitrary;
use std::{collections::BTreeSet, time::Duration};

const PERIOD: Duration = Duration::from_secs(10);

/// Each operator has a worker for each shard.
fn scenario(shards: u16) -> Scenario {
    let workload = Arbitrary {
        rounds: 3,
        auctions: 10,
        members: 10,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    let exchange = scenario.exchange_mut();
    exchange.program.shards = shards;
    exchange.period = PERIOD;
    scenario.workers = shards;
    scenario
}

fn meddled(meddler: fn() -> Box<dyn Meddler>) -> Staged {
    let mut scenario = scenario(3);
    scenario.meddlers.push(Box::new(meddler));
    let staged = stage(0, scenario, async |_| {}).unwrap();
    // A worker that cleared other bids than its peers would be taken for a cheater, and outvoted.
    for path in ["results-differ", "accuse", "record-adopted"] {
        assert_eq!(staged.took(path), 0, "{path}");
    }
    staged
}

fn worker(operator: u8, worker: u16) -> Member {
    Member::Node(Node {
        operator: OperatorId(operator),
        worker: Some(worker),
    })
}

async fn close_of_second_round(cluster: &Cluster) -> Time {
    let first_close = cluster.admin.agreed(|status| {
        let deployment = status.deployments.first()?;
        if deployment.open != Window::first(0) {
            return None;
        }
        deployment.closes
    });
    let unix_micros = first_close.await;
    Time { unix_micros } + PERIOD
}

async fn until_second_round_is_agreed(cluster: &Cluster) {
    let close = close_of_second_round(cluster).await;
    cluster.world.host().sleep_until_wall_clock(close).await;
    while cluster
        .admin
        .agreed(|it| Some(it.deployments.first()?.open.round))
        .await
        < 2
    {}
}

async fn until_read_by(cluster: &Cluster, round: u64, bidders: usize) {
    let readers = || {
        let facts = cluster.history.facts();
        let windows = facts.results.keys().map(|(window, _)| window);
        windows.filter(|window| window.round == round).count()
    };
    while readers() < bidders {
        cluster.world.sleep(Duration::from_millis(2)).await;
    }
}

fn streamed(line: &TappedLink, message: &Message) -> Option<Streamed> {
    match (&line.peer, message) {
        (Peer::Own, Message::Other(frame)) => codec::decode(frame).ok(),
        _ => None,
    }
}

#[test]
fn with_nothing_amiss_no_other_operator_is_asked() {
    let staged = stage(0, scenario(3), async |_| {}).unwrap();
    assert_eq!(staged.took("fragments-rescued"), 0);
    // Every shard has cleared bids of parties whose sheets another took.
    for record in &staged.audits[0].0.shards {
        let taken: BTreeSet<_> = record.sheets.iter().map(|it| it.header.party).collect();
        let mut cleared = record.participation.0.iter().map(|(party, _)| party);
        assert!(cleared.any(|party| !taken.contains(party)));
    }
}

#[test]
fn five_operators_each_lose_another_shards_worker_at_the_close() {
    lose_five_workers_at_the_close(|machine| _ = machine.kill());
}

#[test]
fn five_such_workers_vanish_without_closing_their_links() {
    lose_five_workers_at_the_close(Machine::crash_silently);
}

/// Time passes only on wires and in timers here, so the bound is a count and the same everywhere.
fn lose_five_workers_at_the_close(stop: fn(&Machine)) {
    let scenario = scenario(5);
    let bidders = scenario.exchanges[0].keys.len();
    let mut wait = Duration::MAX;
    let staged = stage(0, scenario, async |cluster| {
        let close = close_of_second_round(cluster).await;
        cluster.world.host().sleep_until_wall_clock(close).await;
        for operator in 0..5 {
            stop(&cluster.machine(&worker(operator, operator.into())));
        }
        until_read_by(cluster, 1, bidders).await;
        wait = cluster.world.now().since(close);
        for operator in 0..5 {
            cluster.boot(&worker(operator, operator.into()));
        }
    })
    .unwrap();
    assert!(wait < Duration::from_secs(3), "{wait:?}");
    assert!(staged.took("fragments-rescued") >= 5 * 4);
}

/// Operator 0 loses the worker of shard 0 just as a window is agreed. That window then cannot be
/// published for `stall`, since three workers of shard 1 are down. Says how many shards moved.
fn moves_during_a_slow_clearing(stall: Duration) -> u64 {
    let stopped = [worker(0, 0), worker(1, 1), worker(2, 1), worker(3, 1)];
    let mut scenario = scenario(2);
    scenario.policy.worker_lost_ms = 10_000;
    let staged = stage(0, scenario, async |cluster| {
        until_second_round_is_agreed(cluster).await;
        for member in &stopped {
            cluster.machine(member).kill();
        }
        cluster.world.sleep(stall).await;
        for member in &stopped {
            cluster.boot(member);
        }
    })
    .unwrap();
    staged.took("shard-moved")
}

/// A sibling that took in a lost shard just then made its own shard ten times as slow.
#[test]
fn a_lost_workers_shard_waits_for_the_clearing_before_it_moves_but_not_for_ever() {
    assert_eq!(moves_during_a_slow_clearing(Duration::from_secs(30)), 0);
    assert!(moves_during_a_slow_clearing(Duration::from_secs(80)) > 0);
}

/// The longer wait is for workers that are silent. A drain is the administrator's own decision.
#[test]
fn a_drain_does_not_wait_for_the_clearing() {
    let stopped = [worker(1, 1), worker(2, 1), worker(3, 1)];
    let mut scenario = scenario(2);
    scenario.policy.worker_lost_ms = 10_000;
    let mut moves = 0;
    let script = async |cluster: &Cluster| {
        until_second_round_is_agreed(cluster).await;
        for member in &stopped {
            cluster.machine(member).kill();
        }
        let drained = Node {
            operator: OperatorId(0),
            worker: Some(0),
        };
        cluster.drain(drained, true).await;
        cluster.world.sleep(Duration::from_secs(20)).await;
        moves = cluster.world.paths().get("shard-moved").map_or(0, |it| *it);
        let is_read = |(window, _): &(Window, _)| window.round == 1;
        let is_published = cluster.history.facts().results.keys().any(is_read);
        assert!(!is_published, "the window was not being cleared");
        for member in &stopped {
            cluster.boot(member);
        }
    };
    stage(0, scenario, script).unwrap();
    assert_eq!(moves, 1);
}

/// Loses every stream's first page once, and sends every other page twice.
#[derive(Default)]
struct Stutter {
    lost: Vec<Streamed>,
}

impl Meddler for Stutter {
    fn outgoing(&mut self, _: &mut Insider, line: &TappedLink, message: Message) -> Vec<Message> {
        let Some(page @ Streamed::Page { number, .. }) = streamed(line, &message) else {
            return vec![message];
        };
        if number == 0 && !self.lost.contains(&page) {
            self.lost.push(page);
            return Vec::new();
        }
        vec![message.clone(), message]
    }
}

#[test]
fn a_repeated_page_counts_once_and_a_lost_one_is_sent_again() {
    let staged = meddled(|| Box::<Stutter>::default());
    assert_eq!(staged.took("fragments-rescued"), 0);
}

/// No stream ever ends. Operators 0 and 1 answer a rescue before all others, and alike: that the
/// agreed set has no bids, or else with the true digests and then with altered pages.
struct FalseRescuer {
    alters_pages: bool,
}

impl Meddler for FalseRescuer {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if let Some(Streamed::Manifest(_)) = streamed(line, &message) {
            return Vec::new();
        }
        let (Peer::Operator(_), Message::Other(frame), 0 | 1) =
            (&line.peer, &message, insider.me.0)
        else {
            return vec![message];
        };
        let are_digests = codec::decode::<Vec<Digest>>(frame).is_ok();
        if are_digests && !self.alters_pages {
            return vec![Message::Other(codec::encode(&Vec::<Digest>::new()))];
        }
        if !are_digests && let Ok((_, rest)) = codec::decode_start::<Fragment>(frame) {
            return vec![Message::Other(frame.slice_ref(rest))];
        }
        vec![message]
    }
}

#[test]
fn two_operators_cannot_pass_off_other_bids_in_a_rescue() {
    let meddlers: [fn() -> Box<dyn Meddler>; 2] = [
        || {
            Box::new(FalseRescuer {
                alters_pages: false,
            })
        },
        || Box::new(FalseRescuer { alters_pages: true }),
    ];
    for meddler in meddlers {
        let mut scenario = scenario(3);
        scenario.meddlers.push(Box::new(meddler));
        let staged = stage(0, scenario, async |cluster| {
            let is_near =
                |name: &str| name.starts_with("operator-0") || name.starts_with("operator-1");
            cluster.world.set_distances(move |from, to| {
                let is_near = is_near(from) || is_near(to);
                Duration::from_millis(if is_near { 0 } else { 10 })
            });
        })
        .unwrap();
        assert!(staged.took("fragments-rescued") > 0);
        assert_eq!(staged.took("results-differ") + staged.took("accuse"), 0);
    }
}

#[test]
fn a_sibling_that_restarts_in_the_middle_of_its_stream_adds_no_bid_twice() {
    let staged = stage(0, scenario(2), async |cluster| {
        let close = close_of_second_round(cluster).await;
        // Punctual bidders have sent their sheets halfway through the window.
        let after_the_bids = close - PERIOD * 2 / 5;
        cluster
            .world
            .host()
            .sleep_until_wall_clock(after_the_bids)
            .await;
        cluster.machine(&worker(3, 1)).kill();
        cluster.boot(&worker(3, 1));
    })
    .unwrap();
    assert!(staged.took("shard-restarted") > 0);
    for path in ["results-differ", "accuse", "fragments-rescued"] {
        assert_eq!(staged.took(path), 0, "{path}");
    }
}

/// Results are published before they are on any disk. Shard 1 stores its record and drops its books,
/// while every worker of shard 0 has lost its results.
#[test]
fn a_shard_that_clears_a_published_window_again_gets_its_bids_from_stored_records() {
    let staged = stage(0, scenario(2), async |cluster| {
        until_read_by(cluster, 1, 1).await;
        // Long enough for the control nodes to publish the window.
        cluster.world.sleep(Duration::from_millis(100)).await;
        for operator in 0..7 {
            cluster.machine(&worker(operator, 0)).kill();
        }
        cluster.world.sleep(Duration::from_secs(2)).await;
        for operator in 0..7 {
            cluster.boot(&worker(operator, 0));
        }
    })
    .unwrap();
    assert!(staged.took("fragments-rescued") >= 5);
}
