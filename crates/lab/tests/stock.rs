//! Triples that pass from one window to the next.
//!
//! Every staged run also checks each result against the central program, and that no mask covers
//! two values.

use bulkhead_compiler::Network;
use bulkhead_devnet::local::Node;
use bulkhead_lab::{
    intercept::{Insider, Meddler, Message, TappedLink},
    simulate::{Cluster, LANE, Member, Scenario, stage},
};
use bulkhead_mpc_core::StockCursor;
use bulkhead_mpc_net::wire::MpcMessage;
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::{feed::Report, ledger::Entry, stock::Continuation};
use bulkhead_simulator::Machine;
use bulkhead_workload::Arbitrary;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

const APART: Network = Network {
    round_trip_micros: 60_000,
    megabits_per_second: 1_000,
};
const ROUNDS: u64 = 4;

/// What the workers have sent, by round.
#[derive(Default)]
struct Seen {
    /// The round that founded the stock which each round was computed from.
    founders: BTreeMap<u64, BTreeSet<u64>>,
    /// The rounds in which a block was spoken of after the first vector.
    made_late: BTreeSet<u64>,
    voted_for: BTreeSet<u64>,
}

struct Watch(Arc<Mutex<Seen>>);

impl Meddler for Watch {
    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, message: Message) -> Vec<Message> {
        let mut seen = self.0.lock();
        match &message {
            Message::Mpc(address, MpcMessage::Vector { .. }) => {
                seen.founders
                    .entry(address.shard.window.round)
                    .or_default()
                    .insert(address.founder.round);
            }
            Message::Mpc(address, MpcMessage::Block { .. })
                if seen.founders.contains_key(&address.shard.window.round) =>
            {
                seen.made_late.insert(address.shard.window.round);
            }
            Message::Report(Report::Submit(Entry::Continuation(vote))) => {
                seen.voted_for.insert(vote.statement.shard.window.round);
            }
            _ => {}
        }
        vec![message]
    }
}

fn watched() -> (Scenario, Arc<Mutex<Seen>>) {
    let plan = Arbitrary {
        rounds: ROUNDS,
        auctions: 6,
        members: 4,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying_on(APART, LANE, |interface| plan.generate(interface))
        .unwrap();
    let seen = Arc::<Mutex<Seen>>::default();
    let shared = seen.clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(Watch(shared.clone()))));
    (scenario, seen)
}

/// Fails if operators differed.
fn founders(seen: &Mutex<Seen>) -> Vec<u64> {
    let seen = seen.lock();
    assert!(seen.founders.values().all(|founders| founders.len() == 1));
    (0..ROUNDS)
        .map(|round| *seen.founders[&round].first().unwrap())
        .collect()
}

fn worker(operator: u8) -> Member {
    Member::Node(Node {
        operator: OperatorId(operator),
        worker: Some(0),
    })
}

async fn until(cluster: &Cluster, holds: impl Fn() -> bool) {
    while !holds() {
        cluster.world.sleep(Duration::from_millis(1)).await;
    }
}

#[test]
fn every_round_goes_on_where_the_last_one_stopped() {
    let (scenario, seen) = watched();
    stage(0, scenario, async |_| {}).unwrap();
    assert_eq!(founders(&seen), [0, 0, 0, 0]);
    assert_eq!(seen.lock().made_late, BTreeSet::new());
}

/// The first so many operators vote for positions of zero, and the rest's votes are lost for the
/// given round.
struct Votes {
    cheaters: u8,
    lost_round: u64,
}

impl Meddler for Votes {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let Message::Report(Report::Submit(Entry::Continuation(vote))) = &message else {
            return vec![message];
        };
        if insider.me.0 < self.cheaters {
            insider.confess("voted for used masks");
            let cursor = StockCursor::founding(vote.statement.cursor.founder);
            let lie = insider
                .sign(Continuation {
                    cursor,
                    ..vote.statement.clone()
                })
                .unwrap();
            return vec![Message::Report(Report::Submit(Entry::Continuation(lie)))];
        }
        if vote.statement.shard.window.round == self.lost_round {
            Vec::new()
        } else {
            vec![message]
        }
    }
}

#[test]
fn without_an_honest_vote_a_round_founds_a_new_stock() {
    let (mut scenario, seen) = watched();
    scenario.meddlers.push(Box::new(|| {
        Box::new(Votes {
            cheaters: 2,
            lost_round: 2,
        })
    }));
    let staged = stage(1, scenario, async |_| {}).unwrap();
    assert_eq!(staged.took("cheated: voted for used masks"), 2);
    assert_eq!(founders(&seen), [0, 0, 2, 2]);
}

/// The control: one cheater more than the cluster can bear does make a mask serve twice, and the
/// simulator sees it.
#[test]
fn three_cheaters_could_have_masks_used_again() {
    let (mut scenario, _) = watched();
    scenario.meddlers.push(Box::new(|| {
        Box::new(Votes {
            cheaters: 3,
            lost_round: 2,
        })
    }));
    let error = stage(1, scenario, async |_| {}).err().unwrap();
    assert!(format!("{error:#}").contains("mask"), "{error:#}");
}

#[test]
fn a_restart_one_second_before_the_close_with_two_others_dead_keeps_the_stock() {
    restart_one_second_before_the_close(true, Machine::crash);
}

#[test]
fn so_does_a_kill_with_no_administrator() {
    restart_one_second_before_the_close(false, |machine| _ = machine.kill());
}

fn restart_one_second_before_the_close(has_administrators: bool, stop: fn(&Machine)) {
    let (mut scenario, seen) = watched();
    scenario.has_administrators = has_administrators;
    let staged = stage(2, scenario, async |cluster| {
        until(cluster, || seen.lock().founders.contains_key(&1)).await;
        for operator in [5, 6] {
            cluster.machine(&worker(operator)).crash();
        }
        cluster
            .world
            .sleep(cluster.scenario.exchanges[0].period - Duration::from_secs(1))
            .await;
        stop(&cluster.machine(&worker(0)));
        cluster.boot(&worker(0));
        until(cluster, || seen.lock().voted_for.contains(&3)).await;
        for operator in [5, 6] {
            cluster.boot(&worker(operator));
        }
    });
    assert!(staged.unwrap().took("shard-restarted") >= 3);
    assert_eq!(founders(&seen), [0, 0, 0, 0]);
}

/// Round 1 is published and stored nowhere, so it is computed again after the log has said where
/// round 2 starts.
#[test]
fn after_all_workers_restart_two_windows_find_their_places_in_the_log() {
    let (scenario, seen) = watched();
    let staged = stage(3, scenario, async |cluster| {
        until(cluster, || seen.lock().voted_for.contains(&2)).await;
        cluster.world.sleep(Duration::from_millis(100)).await;
        for operator in 0..7 {
            cluster.boot(&worker(operator));
        }
    });
    assert!(staged.unwrap().took("mask: GateInput again") > 0);
    assert_eq!(founders(&seen), [0, 0, 0, 0]);
}

#[test]
fn new_seeds_start_a_new_stock() {
    let (mut scenario, seen) = watched();
    scenario.policy.epoch_s = 2;
    assert!(stage(4, scenario, async |_| {}).unwrap().took("new-epoch") > 0);
    assert_eq!(founders(&seen)[ROUNDS as usize - 1], ROUNDS - 1);
}
