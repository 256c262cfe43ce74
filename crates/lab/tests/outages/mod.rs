//! An outage does not decide an auction, and cheaters cannot make one up.
//!
//! A round lasts 20 s here, so its least time is 10 s, and all its bids are sent 10 s before its
//! close. The simulator checks by itself that every window gets its least time and that no seal is
//! taken back.

mod appeals;
mod cheaters;
mod disks;
mod gateways;
mod last_second;
mod one_close;
mod overload;
mod stages;
mod stalls;

use bulkhead_devnet::local::Node;
use bulkhead_intake::{IntakeMessage, OutageStatus};
use bulkhead_lab::{
    cheaters::Cheat,
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, Fault, LANE, Member, Scenario, Staged, stage},
};
use bulkhead_primitives::{OperatorId, Shard, Time, codec};
use bulkhead_protocol::{
    bidder::{Reply, Request},
    close::{Cause, MoveClose, OutageReport},
    feed::Report,
    ledger::{Entry, Ledger},
    motion::{Change, Schedule},
};
use bulkhead_simulator::Machine;
use bulkhead_worker::wire::Note;
use bulkhead_workload::Arbitrary;
use gateways::{cut, two_gateways};
use parking_lot::Mutex;
use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

const PERIOD: Duration = Duration::from_secs(20);

fn scenario(rounds: u64) -> Scenario {
    let workload = Arbitrary {
        rounds,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.exchange_mut().period = PERIOD;
    scenario
}

fn with_two_cheaters(mut scenario: Scenario) -> Scenario {
    scenario.cheats = [5, 6]
        .map(|operator| (OperatorId(operator), vec![Cheat::FalseOutage]))
        .into();
    scenario
}

/// The moments of a script, counted from the scheduled close of round 0.
struct Clock<'a> {
    cluster: &'a Cluster,
    close: Time,
}

impl<'a> Clock<'a> {
    async fn of(cluster: &'a Cluster) -> Self {
        let close = cluster
            .admin
            .agreed(|status| status.deployments.first()?.closes)
            .await;
        Self {
            cluster,
            close: Time { unix_micros: close },
        }
    }

    async fn at(&self, seconds: f64) {
        let distance = Duration::from_secs_f64(seconds.abs());
        let moment = if seconds < 0.0 {
            self.close - distance
        } else {
            self.close + distance
        };
        self.cluster
            .world
            .host()
            .sleep_until_wall_clock(moment)
            .await;
    }
}

fn members(cluster: &Cluster, operators: Range<u8>) -> Vec<Member> {
    operators
        .flat_map(|operator| cluster.nodes_of(OperatorId(operator)))
        .map(Member::Node)
        .collect()
}

fn machines(cluster: &Cluster, operators: Range<u8>) -> Vec<Machine> {
    members(cluster, operators)
        .iter()
        .map(|member| cluster.machine(member))
        .collect()
}

async fn power_off(clock: &Clock<'_>, operators: Range<u8>, seconds: Range<f64>) {
    clock.at(seconds.start).await;
    machines(clock.cluster, operators.clone())
        .iter()
        .for_each(Machine::crash);
    clock.at(seconds.end).await;
    for member in members(clock.cluster, operators) {
        clock.cluster.boot(&member);
    }
}

async fn pause(clock: &Clock<'_>, operators: Range<u8>, seconds: Range<f64>) {
    let machines = machines(clock.cluster, operators);
    clock.at(seconds.start).await;
    machines.iter().for_each(Machine::pause);
    clock.at(seconds.end).await;
    machines.iter().for_each(Machine::resume);
}

/// The moves that the log enacted.
fn moves(staged: &Staged) -> Vec<MoveClose> {
    let record = &staged.audits[0].0;
    let mut ledger = Ledger::new(record.genesis.statement.clone()).unwrap();
    let mut moves = Vec::new();
    for bytes in record.log.iter().flat_map(|block| block.entries()) {
        let entry = codec::decode(bytes).unwrap();
        if let (Ok(()), Entry::MoveClose(moved)) = (ledger.apply(&entry), entry) {
            moves.push(moved);
        }
    }
    moves
}

#[track_caller]
fn assert_every_bid_got_in(staged: &Staged) {
    assert_eq!(
        staged.took("sheet-refused"),
        0,
        "{} were saved",
        staged.took("sheet-saved")
    );
    assert!(staged.took("sheet-saved") > 0);
}

#[test]
fn bids_that_waited_through_a_power_cut_get_in_and_their_bidders_are_told() {
    let script =
        async |cluster: &Cluster| power_off(&Clock::of(cluster).await, 0..7, -12.0..-2.0).await;
    let staged = stage(0, scenario(1), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged).len(), 1);
    assert!(staged.took("told-of-moved-close") > 0);
}

#[test]
fn rounds_that_were_due_during_a_long_stall_each_take_their_bids() {
    let script =
        async |cluster: &Cluster| pause(&Clock::of(cluster).await, 0..3, -12.0..70.0).await;
    assert_every_bid_got_in(&stage(0, scenario(6), script).unwrap());
}

/// Bids are saved all along, and no rush is broken. But round 2 cannot open until long after its
/// close.
#[test]
fn a_window_that_opens_late_gets_its_least_time() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let controls: Vec<_> = machines(cluster, 0..3).into_iter().step_by(2).collect();
        clock.at(-5.0).await;
        controls.iter().for_each(Machine::pause);
        clock.at(70.0).await;
        controls.iter().for_each(Machine::resume);
    };
    let staged = stage(0, scenario(4), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert!(
        moves(&staged)
            .iter()
            .all(|moved| moved.shard.window.round >= 2)
    );
}

/// The other four seal before they can have noticed anything, so each sheet that was sent in time
/// is in their books.
#[test]
fn an_outage_that_begins_at_the_close_moves_nothing_and_loses_no_bid() {
    let script = async |cluster: &Cluster| pause(&Clock::of(cluster).await, 0..3, -0.1..5.0).await;
    let staged = stage(0, scenario(1), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged), []);
}

/// The cheaters report an outage, and have sealed all the same.
/// Three honest operators were down, and two have sealed by the time that the close moves.
#[test]
fn those_who_had_sealed_take_bids_again_once_the_close_has_moved() {
    let script = async |cluster: &Cluster| pause(&Clock::of(cluster).await, 0..3, -0.1..5.0).await;
    let staged = stage(0, with_two_cheaters(scenario(1)), script).unwrap();
    assert_eq!(moves(&staged).len(), 1);
    assert!(staged.took("seal-voided") >= 2);
}

/// The log is stalled at the close, so the seals are still on their way when the power fails.
#[test]
fn a_power_cut_after_the_seals_does_not_open_the_window_again() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        clock.at(-1.0).await;
        machines(cluster, 0..3)
            .iter()
            .step_by(2)
            .for_each(Machine::crash);
        power_off(&clock, 0..7, 2.0..3.0).await;
    };
    assert_eq!(moves(&stage(0, scenario(1), script).unwrap()), []);
}

/// A script is dropped once the bidders have their results, and the audit needs a quorum.
struct ResumeOnDrop(Vec<Machine>);

impl Drop for ResumeOnDrop {
    fn drop(&mut self) {
        self.0.iter().for_each(Machine::resume);
    }
}

/// No rush is ever whole. The shard closes once its bidders have had three least times in pieces.
#[test]
fn outages_without_end_do_not_keep_a_window_open_for_ever() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let _resuming = ResumeOnDrop(machines(cluster, 0..3));
        for outage in 0..17 {
            let start = f64::from(outage) * 4.5 - 6.0;
            pause(&clock, 0..3, start..start + 3.0).await;
        }
        panic!("the window is still open");
    };
    assert_every_bid_got_in(&stage(0, scenario(1), script).unwrap());
}

#[test]
fn a_normal_close_waits_for_nothing_even_with_two_dead_and_an_outage_before_the_rush() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        pause(&clock, 0..3, -18.0..-13.0).await;
        clock.at(-5.0).await;
        machines(cluster, 0..2).iter().for_each(Machine::crash);
        clock.at(0.5).await;
        assert_eq!(cluster.unfinished_bidders(), [""; 0]);
        assert!(!cluster.world.paths().contains_key("close-suspended"));
        power_off(&clock, 0..2, 1.0..1.0).await;
    };
    assert_eq!(moves(&stage(0, scenario(1), script).unwrap()), []);
}

/// Drops the sheets that reach the operators from this number up to 4, until the window is agreed.
struct DeafFrom(u8);

impl Meddler for DeafFrom {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let deployment = insider
            .ledger
            .as_ref()
            .and_then(|ledger| ledger.deployment(0));
        let is_open = deployment.is_some_and(|deployment| deployment.first_open().round == 0);
        if is_open
            && (self.0..5).contains(&insider.me.0)
            && matches!(message, Message::Request(Request::Submit(_)))
        {
            return vec![];
        }
        vec![message]
    }
}

/// In the record, this is just what sheets look like that two cheaters decided on after the close.
#[test]
fn the_audit_lists_the_sheets_that_count_on_fewer_than_three_books() {
    let audit = |books: u8| {
        let mut scenario = scenario(1);
        scenario
            .meddlers
            .push(Box::new(move || Box::new(DeafFrom(books))));
        // The seals of operators 0 to 4 are the ones that count.
        let script =
            async |cluster: &Cluster| pause(&Clock::of(cluster).await, 5..7, -1.0..1.0).await;
        stage(0, scenario, script).unwrap().audits.remove(0).1
    };
    let findings = audit(2);
    assert!(findings.sheets > 0 && findings.thinly_held.len() as u64 == findings.sheets);
    assert_eq!(findings.thinly_held[0].books, ["operator-0", "operator-1"]);
    assert_eq!(audit(3).thinly_held, []);
}

/// Each shard asks for a move when it is back. The first three must not leave the last without one.
#[test]
fn one_power_cut_does_not_use_up_the_moves_of_a_shard_that_comes_back_last() {
    let workload = Arbitrary {
        rounds: 1,
        auctions: 8,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::of_lane(&workload);
    scenario.workers = 4;
    scenario.policy.worker_lost_ms = 60_000;
    let exchange = scenario.exchange_mut();
    exchange.period = PERIOD;
    exchange.program.shards = 4;
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        clock.at(-12.0).await;
        machines(cluster, 0..7).iter().for_each(Machine::crash);
        for (worker, second) in [
            (None, -2.0),
            (Some(0), 4.0),
            (Some(1), 6.0),
            (Some(2), 8.0),
            (Some(3), 22.0),
        ] {
            clock.at(second).await;
            for node in cluster.nodes().filter(|node| node.worker == worker) {
                cluster.boot(&Member::Node(node));
            }
        }
    };
    assert_every_bid_got_in(&stage(0, scenario, script).unwrap());
}

/// Operators 5 and 6 say that they saw no outage, and that their clocks show this, if anything.
struct Deny(Option<Time>);

impl Meddler for Deny {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        if let Message::Note(Note::Intake(_, IntakeMessage::Heartbeat(heartbeat))) = &mut message
            && insider.me.0 >= 5
        {
            heartbeat.outage_status = OutageStatus::NoOutage;
            heartbeat.clock = self.0.unwrap_or(heartbeat.clock);
        }
        vec![message]
    }
}

/// The operators are back for just long enough to move the close, and bidders reach them only after
/// the last outage.
#[test]
fn a_fifth_outage_moves_the_close_like_the_first() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        clock.at(-12.0).await;
        let bidders: Vec<_> = cluster
            .bidders
            .lock()
            .iter()
            .cloned()
            .map(Member::Bidder)
            .collect();
        let bidders: Vec<_> = bidders
            .iter()
            .map(|bidder| cluster.machine(bidder))
            .collect();
        bidders.iter().for_each(Machine::pause);
        for outage in 0..5 {
            let start = f64::from(outage) * 16.0 - 12.0;
            pause(&clock, 0..3, start..start + 13.0).await;
        }
        clock.at(66.0).await;
        bidders.iter().for_each(Machine::resume);
    };
    assert_every_bid_got_in(&stage(0, scenario(1), script).unwrap());
}

/// Like `bulkhead bidder`, these bidders can sign nothing until five workers have granted them versions.
fn reserving() -> Scenario {
    Scenario {
        all_reserve: true,
        ..scenario(1)
    }
}

fn node(operator: u8, worker: Option<u16>) -> Member {
    let operator = OperatorId(operator);
    Member::Node(Node { operator, worker })
}

async fn kill(clock: &Clock<'_>, member: Member, seconds: Range<f64>) {
    clock.at(seconds.start).await;
    clock.cluster.machine(&member).kill();
    clock.at(seconds.end).await;
    clock.cluster.boot(&member);
}

/// Operator 0's worker hears no more of the log, and operator 1's starts above its height.
#[test]
fn five_workers_that_can_grant_no_common_range_move_the_close() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        futures::join!(
            kill(&clock, node(0, None), -18.0..3.0),
            kill(&clock, node(1, Some(0)), -17.0..-17.0),
            kill(&clock, node(5, Some(0)), -12.0..3.0),
            kill(&clock, node(6, Some(0)), -12.0..3.0),
        );
    };
    assert_every_bid_got_in(&stage(0, reserving(), script).unwrap());
}

/// The same, but operator 0's worker has closed by a schedule that has since been put off.
#[test]
fn also_if_one_of_them_has_closed_by_an_old_schedule() {
    let period = 3 * PERIOD;
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let reschedule = async |close| {
            let change = Change::Reschedule {
                deployment: cluster.scenario.exchanges[0].id,
                schedule: Schedule {
                    round: 0,
                    close,
                    period,
                },
            };
            cluster.admin.change(change).await.unwrap();
        };
        reschedule(clock.close - Duration::from_secs(35)).await;
        let put_off = async {
            clock.at(-55.0).await;
            reschedule(clock.close).await;
        };
        futures::join!(
            kill(&clock, node(0, None), -56.0..3.0),
            put_off,
            kill(&clock, node(1, Some(0)), -45.0..-45.0),
            kill(&clock, node(5, Some(0)), -33.0..3.0),
            kill(&clock, node(6, Some(0)), -33.0..3.0),
        );
    };
    let mut scenario = reserving();
    scenario.exchange_mut().period = period;
    let staged = stage(0, scenario, script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_ne!(moves(&staged), []);
}

/// The same worker goes on sending heartbeats, while its successor is down.
#[test]
fn the_heartbeats_of_an_ended_incarnation_hide_no_outage() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        futures::join!(
            cut(&clock, [node(0, Some(0)), node(0, None)], -58.0..3.0),
            kill(&clock, node(0, Some(1)), -33.0..3.0),
            kill(&clock, node(5, Some(0)), -33.0..3.0),
            kill(&clock, node(5, Some(1)), -33.0..3.0),
            kill(&clock, node(6, Some(0)), -33.0..3.0),
            kill(&clock, node(6, Some(1)), -33.0..3.0),
        );
    };
    let staged = stage(0, two_gateways(), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_ne!(moves(&staged), []);
}

#[test]
fn a_worker_whose_clock_keeps_it_from_taking_bids_says_so() {
    let mut serving = Vec::new();
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let machine = cluster.machine(&node(0, Some(0)));
        for (moment, skew_ms) in [(-50.0, 3_600_000), (-40.0, 0)] {
            clock.at(moment).await;
            machine.set_skew_millis(skew_ms);
            clock.at(moment + 8.0).await;
            let statuses = cluster.admin.statuses(Duration::from_secs(1)).await;
            serving.push(statuses[&OperatorId(0)].workers[0].serving);
        }
    };
    let mut scenario = scenario(1);
    scenario.exchange_mut().period = 3 * PERIOD;
    scenario.sets_clocks = true;
    stage(0, scenario, script).unwrap();
    assert_eq!(serving, [0, 1]);
}

#[test]
fn two_workers_that_hear_no_more_of_the_log_move_nothing() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        futures::join!(
            kill(&clock, node(0, None), -18.0..3.0),
            kill(&clock, node(1, None), -18.0..3.0),
            kill(&clock, node(2, Some(0)), -17.0..-17.0),
        );
    };
    let staged = stage(0, reserving(), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged), []);
}
