//! An outage does not decide an auction, and cheaters cannot make one up.
//!
//! A round lasts 20 s here, so its least time is 10 s, and all its bids are sent 10 s before its
//! close. The simulator checks by itself that every window gets its least time and that no seal is
//! taken back.

#![expect(clippy::unwrap_used, reason = "a test fails by panicking")]

mod one_close;
mod overload;

use bulkhead_devnet::local::Node;
use bulkhead_intake::{IntakeMessage, OutageStatus};
use bulkhead_lab::{
    cheaters::Cheat,
    intercept::{Insider, Meddler, Message, Peer, TappedLink},
    simulate::{Cluster, Fault, Member, Scenario, Staged, stage},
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
use parking_lot::Mutex;
use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

const LANE: &str = include_str!("../../../../examples/lane.bh");
const PERIOD: Duration = Duration::from_secs(20);

fn scenario(rounds: u64) -> Scenario {
    let workload = Arbitrary {
        rounds,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(LANE, |interface| workload.generate(interface))
        .unwrap();
    Arc::get_mut(&mut scenario.exchanges[0]).unwrap().period = PERIOD;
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

/// No rush is ever whole. The shard closes once its bidders have had three least times in pieces.
#[test]
fn outages_without_end_do_not_keep_a_window_open_for_ever() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        for outage in 0..10 {
            let start = f64::from(outage) * 8.0 - 6.0;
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

#[test]
fn two_cheaters_cannot_move_a_close() {
    let staged = stage(0, with_two_cheaters(scenario(2)), async |_| {}).unwrap();
    assert!(staged.took("cheated: reported an outage that it had not seen") > 0);
    assert_eq!(
        (moves(&staged).len(), staged.took("close-suspended")),
        (0, 0)
    );
}

/// With them, that makes three or four who say that there was an outage.
#[test]
fn nor_can_they_with_honest_operators_that_really_were_down() {
    for honest in [0..1, 0..2] {
        let script =
            async |cluster: &Cluster| pause(&Clock::of(cluster).await, honest, -8.0..-3.0).await;
        let staged = stage(0, with_two_cheaters(scenario(1)), script).unwrap();
        assert!(staged.took("cheated: submitted a move of its own making") > 0);
        assert_eq!(moves(&staged), []);
    }
}

#[test]
fn after_a_real_outage_two_cheaters_do_not_choose_the_new_close() {
    let script =
        async |cluster: &Cluster| power_off(&Clock::of(cluster).await, 0..7, -12.0..-2.0).await;
    let staged = stage(0, with_two_cheaters(scenario(1)), script).unwrap();
    assert_every_bid_got_in(&staged);
    let moved = &moves(&staged)[0];
    assert!(moved.new_close().since(moved.reports[0].statement.close) < PERIOD);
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

/// Operators 5 and 6 deny every outage, and keep operators 3 and 4 in recovery until their grace
/// period ends.
struct DenyAndHoldBack;

impl Meddler for DenyAndHoldBack {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        if insider.me.0 < 5 {
            return vec![message];
        }
        let is_to_victim = matches!(line.peer, Peer::Operator(OperatorId(3 | 4)));
        match &mut message {
            Message::Note(Note::Intake(_, IntakeMessage::Report(_))) if is_to_victim => {
                return vec![];
            }
            Message::Note(Note::Intake(_, IntakeMessage::Heartbeat(heartbeat))) => {
                heartbeat.outage_status = OutageStatus::NoOutage;
            }
            _ => {}
        }
        vec![message]
    }
}

/// All five honest operators have their power back at the same moment.
#[test]
fn two_cheaters_cannot_stop_a_move_by_slowing_the_recovery_of_two_witnesses() {
    let mut scenario = scenario(1);
    scenario.policy.grace = true;
    scenario.cheats = [5, 6]
        .map(|operator| (OperatorId(operator), Vec::new()))
        .into();
    scenario
        .meddlers
        .push(Box::new(|| Box::new(DenyAndHoldBack)));
    let script =
        async |cluster: &Cluster| power_off(&Clock::of(cluster).await, 0..7, -12.0..-2.0).await;
    let staged = stage(0, scenario, script).unwrap();
    assert!(staged.took("intake-after-grace") > 0);
    assert_every_bid_got_in(&staged);
}

#[test]
fn nor_can_they_when_all_are_killed_and_have_no_grace_period() {
    let mut scenario = scenario(1);
    scenario.cheats = [5, 6]
        .map(|operator| (OperatorId(operator), Vec::new()))
        .into();
    scenario
        .meddlers
        .push(Box::new(|| Box::new(DenyAndHoldBack)));
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        clock.at(-12.0).await;
        for machine in machines(cluster, 0..7) {
            machine.kill();
        }
        clock.at(-2.0).await;
        for member in members(cluster, 0..7) {
            cluster.boot(&member);
        }
    };
    assert_every_bid_got_in(&stage(0, scenario, script).unwrap());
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
    let mut scenario = Scenario::calm()
        .deploying(LANE, |interface| workload.generate(interface))
        .unwrap();
    scenario.workers = 4;
    scenario.policy.worker_lost_ms = 60_000;
    let exchange = Arc::get_mut(&mut scenario.exchanges[0]).unwrap();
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

#[test]
fn two_cheaters_cannot_deny_a_power_cut_after_which_two_honest_operators_boot_late() {
    for (lag_s, false_clock) in [
        (10.0, None),
        (20.0, None),
        (60.0, None),
        (20.0, Some(Time::default())),
    ] {
        let mut scenario = scenario(1);
        scenario.cheats = [5, 6]
            .map(|operator| (OperatorId(operator), Vec::new()))
            .into();
        scenario
            .meddlers
            .push(Box::new(move || Box::new(Deny(false_clock))));
        let script = async |cluster: &Cluster| {
            let clock = Clock::of(cluster).await;
            futures::join!(
                power_off(&clock, 0..3, -12.0..-2.0),
                power_off(&clock, 3..5, -12.0..lag_s - 2.0),
                power_off(&clock, 5..7, -12.0..-2.0),
            );
        };
        assert_every_bid_got_in(&stage(0, scenario, script).unwrap());
    }
}

/// The test above has a long lag and a false clock, but not both at once.
#[test]
fn nor_can_they_by_holding_back_the_clocks_of_those_who_are_up() {
    let mut scenario = scenario(1);
    scenario.cheats = [5, 6]
        .map(|operator| (OperatorId(operator), Vec::new()))
        .into();
    scenario
        .meddlers
        .push(Box::new(|| Box::new(Deny(Some(Time::default())))));
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        futures::join!(
            power_off(&clock, 0..3, -12.0..-2.0),
            power_off(&clock, 3..5, -12.0..58.0),
            power_off(&clock, 5..7, -12.0..-2.0),
        );
    };
    assert_every_bid_got_in(&stage(0, scenario, script).unwrap());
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

/// After a power cut, operator 2's clock is a day fast for 18 s. Operators 5 and 6 are up at once,
/// or much later.
#[test]
fn one_wrong_clock_and_two_cheaters_do_not_choose_the_new_close() {
    for lag_s in [0.0, 20.0] {
        let script = async |cluster: &Cluster| {
            let clock = Clock::of(cluster).await;
            let set_wrong = async {
                let machines = machines(cluster, 2..3);
                clock.at(-3.0).await;
                machines
                    .iter()
                    .for_each(|machine| machine.set_skew_millis(24 * 3_600_000));
                clock.at(15.0).await;
                machines
                    .iter()
                    .for_each(|machine| machine.set_skew_millis(0));
                *cluster.is_setting_clocks.lock() = false;
            };
            futures::join!(
                power_off(&clock, 2..5, -7.0..-2.0),
                power_off(&clock, 5..7, -7.0..lag_s - 2.0),
                set_wrong
            );
            let status = &cluster.admin.statuses(Duration::from_secs(1)).await[&OperatorId(3)];
            assert!(
                status.deployments[0].close_moved_ms < 60_000,
                "{:?}",
                status.deployments[0]
            );
        };
        let mut scenario = scenario(1);
        scenario.cheats = [0, 1]
            .map(|operator| (OperatorId(operator), vec![Cheat::FalseOutage]))
            .into();
        scenario.sets_clocks = true;
        scenario.faults.push(Fault::ClockJump);
        assert_ne!(moves(&stage(0, scenario, script).unwrap()), []);
    }
}

/// One round of two stages. The second closes 100 s after the first, and its bids are sent half way
/// there.
fn two_stages() -> Scenario {
    let source = include_str!("../../../../examples/best_and_final.bh");
    let workload = Arbitrary {
        rounds: 1,
        auctions: 2,
        members: 2,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(source, |interface| workload.generate(interface))
        .unwrap();
    Arc::get_mut(&mut scenario.exchanges[0]).unwrap().period = Duration::from_secs(100);
    scenario
}

/// The restart is over before the rush, so the close stands. The bidders send 10 s after it.
#[test]
fn a_restart_does_not_keep_a_later_stage_open_past_its_close() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        clock.at(45.0).await;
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
        power_off(&clock, 0..7, 70.0..72.0).await;
        clock.at(110.0).await;
        bidders.iter().for_each(Machine::resume);
    };
    let staged = stage(0, two_stages(), script).unwrap();
    assert_eq!(moves(&staged), []);
    assert!(
        staged.took("sheet-refused") > 0,
        "bids that were sent after the close have counted"
    );
}

/// The log stands still from before the first stage's close until after the second's.
#[test]
fn a_later_stage_whose_bidders_had_to_wait_for_results_still_takes_their_bids() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let controls: Vec<_> = machines(cluster, 0..3).into_iter().step_by(2).collect();
        clock.at(-5.0).await;
        controls.iter().for_each(Machine::pause);
        clock.at(110.0).await;
        controls.iter().for_each(Machine::resume);
    };
    assert_every_bid_got_in(&stage(0, two_stages(), script).unwrap());
}

/// Operators 5 and 6 report an outage and propose a close that is a day away, whatever the others
/// propose.
struct ProposeTomorrow;

impl Meddler for ProposeTomorrow {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        line: &TappedLink,
        mut message: Message,
    ) -> Vec<Message> {
        if insider.me.0 < 5 {
            return vec![message];
        }
        // The node behind the cheater is honest, and would submit a move with its own true report.
        if matches!(
            message,
            Message::Report(Report::Submit(Entry::MoveClose(_)))
        ) {
            return Vec::new();
        }
        if let Message::Note(Note::Intake(window, IntakeMessage::Heartbeat(heartbeat))) =
            &mut message
            && let Some(index) = insider.shard_served_on(line)
            && let Some(ledger) = &insider.ledger
            && let Some(deployment) = ledger.deployment(window.deployment)
        {
            let shard = window.shard(index);
            let moves = deployment.moves().count(shard.window);
            let proposed = heartbeat.close + Duration::from_secs(24 * 60 * 60);
            let report = OutageReport {
                shard,
                close: heartbeat.close,
                moves,
                proposed,
                cause: Cause::Outage,
            };
            heartbeat.outage_status = OutageStatus::Outage(Box::new(insider.sign(report).unwrap()));
            insider.confess("proposed a close a day away");
        }
        vec![message]
    }
}

/// [`Cheat::FalseOutage`] sides with the first honest proposal that it hears, which helps a real
/// move along. These two never do, so the three honest reports must be picked out from among
/// theirs.
#[test]
fn proposals_of_a_far_close_neither_block_a_move_nor_get_into_it() {
    let mut scenario = scenario(1);
    scenario.cheats = [5, 6]
        .map(|operator| (OperatorId(operator), Vec::new()))
        .into();
    scenario
        .meddlers
        .push(Box::new(|| Box::new(ProposeTomorrow)));
    let script = async |cluster: &Cluster| pause(&Clock::of(cluster).await, 0..3, -12.0..5.0).await;
    let staged = stage(0, scenario, script).unwrap();
    assert!(staged.took("cheated: proposed a close a day away") >= 2);
    assert_every_bid_got_in(&staged);
    let moves = moves(&staged);
    assert_ne!(moves, []);
    assert!(
        moves
            .iter()
            .flat_map(|moved| &moved.reports)
            .all(|report| report.signer.0 < 5)
    );
}

/// Holds up the clearing of round 0 until a given time, and notes when shards are sealed.
#[derive(Clone, Default)]
struct SlowClearing(Arc<Mutex<SlowClearingState>>);

#[derive(Default)]
struct SlowClearingState {
    stalled_until: Time,
    sealed: BTreeSet<Shard>,
    /// The longest time from a close that the ledger showed to the shard's first seal.
    overrun: Duration,
}

impl Meddler for SlowClearing {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        let now = insider.host.wall_clock();
        let mut state = self.0.lock();
        match &message {
            Message::Mpc(address, _)
                if address.shard.window.round == 0 && now < state.stalled_until =>
            {
                return Vec::new();
            }
            Message::Note(Note::Intake(_, IntakeMessage::Sealed(seal))) => {
                let shard = seal.statement.shard;
                if state.sealed.insert(shard) {
                    let close =
                        insider.ledger.as_ref().unwrap().deployments()[0].close_of(shard.window);
                    state.overrun = state.overrun.max(now.since(close));
                }
            }
            _ => {}
        }
        vec![message]
    }
}

/// Nothing of round 0 is cleared until so many seconds after its close. No shard may stay open
/// unannounced.
#[track_caller]
fn stage_with_slow_clearing(mut scenario: Scenario, seconds: u64) -> Staged {
    let slow = SlowClearing::default();
    let meddler = slow.clone();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(meddler.clone())));
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        slow.0.lock().stalled_until = clock.close + Duration::from_secs(seconds);
        clock.at(seconds as f64).await;
    };
    let staged = stage(0, scenario, script).unwrap();
    let overrun = slow.0.lock().overrun;
    assert!(
        overrun < Duration::from_secs(1),
        "a shard was sealed {overrun:?} after the close that was told"
    );
    staged
}

/// Round 3 is due 60 s after round 0, and cannot be sealed before that is stored.
#[test]
fn a_window_that_waits_for_a_backlog_of_clearing_closes_when_bidders_are_told() {
    // Enough bids that round 0 has something to compute on shares.
    let workload = Arbitrary {
        rounds: 5,
        auctions: 6,
        members: 3,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(LANE, |interface| workload.generate(interface))
        .unwrap();
    Arc::get_mut(&mut scenario.exchanges[0]).unwrap().period = PERIOD;
    let staged = stage_with_slow_clearing(scenario, 130);
    assert_every_bid_got_in(&staged);
    assert!(staged.took("told-of-moved-close") > 0);
    assert!(
        moves(&staged)
            .iter()
            .all(|moved| moved.shard.window.round >= 3)
    );
}

/// The results come in the second stage's rush, just after its close, or long after it.
#[test]
fn a_later_stage_that_waits_for_results_closes_when_bidders_are_told() {
    for seconds in [92, 105, 200] {
        let staged = stage_with_slow_clearing(two_stages(), seconds);
        assert_every_bid_got_in(&staged);
        let causes: Vec<_> = moves(&staged).iter().map(MoveClose::cause).collect();
        assert_eq!(causes, [Cause::LateResults]);
        assert!(staged.took("told-of-moved-close") > 0);
    }
}

#[test]
fn two_cheaters_cannot_deny_that_results_were_late() {
    let mut scenario = two_stages();
    scenario.cheats = [5, 6]
        .map(|operator| (OperatorId(operator), Vec::new()))
        .into();
    scenario.meddlers.push(Box::new(|| Box::new(Deny(None))));
    assert_every_bid_got_in(&stage_with_slow_clearing(scenario, 105));
}

/// Three honest operators stand still in the second stage's rush. The cheaters' reports say that
/// only results were late.
#[test]
fn two_cheaters_cannot_pass_an_outage_off_as_late_results() {
    let script =
        async |cluster: &Cluster| pause(&Clock::of(cluster).await, 0..3, 90.0..105.0).await;
    let staged = stage(0, with_two_cheaters(two_stages()), script).unwrap();
    let causes: Vec<_> = moves(&staged).iter().map(MoveClose::cause).collect();
    assert_eq!(causes, [Cause::Outage]);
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

async fn hang_disks(clock: &Clock<'_>, operators: Range<u8>, seconds: Range<f64>) {
    let machines = machines(clock.cluster, operators);
    for (moment, is_hanging) in [(seconds.start, true), (seconds.end, false)] {
        clock.at(moment).await;
        for machine in &machines {
            machine.set_disk_hanging(is_hanging);
        }
    }
}

#[test]
fn disks_that_hang_through_the_rush_move_the_close() {
    for (hanging, dead) in [(0..3, 7..7), (0..1, 5..7)] {
        let script = async |cluster: &Cluster| {
            let clock = Clock::of(cluster).await;
            futures::join!(
                hang_disks(&clock, hanging, -12.0..3.0),
                power_off(&clock, dead, -15.0..3.0),
            );
        };
        assert_every_bid_got_in(&stage(0, reserving(), script).unwrap());
    }
}

#[test]
fn so_they_do_if_nobody_bids_until_the_last_moment() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let bidders = cluster.bidders.lock().clone().into_iter();
        let bidders: Vec<_> = bidders
            .map(|bidder| cluster.machine(&Member::Bidder(bidder)))
            .collect();
        let hold_bidders = async {
            clock.at(-11.0).await;
            bidders.iter().for_each(Machine::pause);
            clock.at(-0.3).await;
            bidders.iter().for_each(Machine::resume);
        };
        futures::join!(hang_disks(&clock, 0..3, -12.0..3.0), hold_bidders);
    };
    assert_every_bid_got_in(&stage(0, reserving(), script).unwrap());
}

#[test]
fn even_if_they_only_begin_to_hang_in_the_last_seconds() {
    for start in [-3.5, -2.9, -2.3, -1.7, -1.1] {
        let script = async |cluster: &Cluster| {
            let clock = Clock::of(cluster).await;
            let bidders = cluster.bidders.lock().clone().into_iter();
            let bidders: Vec<_> = bidders
                .map(|bidder| cluster.machine(&Member::Bidder(bidder)))
                .collect();
            let hold_bidders = async {
                clock.at(-11.0).await;
                bidders.iter().for_each(Machine::pause);
                clock.at(-0.3).await;
                bidders.iter().for_each(Machine::resume);
            };
            futures::join!(hang_disks(&clock, 0..3, start..3.0), hold_bidders);
        };
        let staged = stage(0, reserving(), script).unwrap();
        assert_eq!(moves(&staged).len(), 1, "from {start} s");
        assert_every_bid_got_in(&staged);
    }
}

/// Such a hang takes less of the rush than an outage does, and need not move the close.
#[test]
fn disks_that_begin_to_hang_in_the_last_second_cost_no_bid_from_before_it() {
    for start in [-0.9, -0.8, -0.6, -0.3] {
        let script = async |cluster: &Cluster| {
            let clock = Clock::of(cluster).await;
            let bidders = cluster.bidders.lock().clone().into_iter();
            let bidders: Vec<_> = bidders
                .map(|bidder| cluster.machine(&Member::Bidder(bidder)))
                .collect();
            let hold_bidders = async {
                clock.at(-11.0).await;
                bidders.iter().for_each(Machine::pause);
                clock.at(-1.0).await;
                bidders.iter().for_each(Machine::resume);
            };
            futures::join!(hang_disks(&clock, 0..3, start..3.0), hold_bidders);
        };
        assert_every_bid_got_in(&stage(0, reserving(), script).unwrap());
    }
}

#[test]
fn a_grant_that_waits_for_the_disks_for_three_seconds_moves_the_close() {
    let script =
        async |cluster: &Cluster| hang_disks(&Clock::of(cluster).await, 0..3, -10.1..-7.0).await;
    assert_eq!(moves(&stage(0, reserving(), script).unwrap()).len(), 1);
}

#[test]
fn two_disks_that_hang_move_nothing_even_with_two_cheaters() {
    let script =
        async |cluster: &Cluster| hang_disks(&Clock::of(cluster).await, 0..2, -12.0..3.0).await;
    let staged = stage(0, with_two_cheaters(reserving()), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged), []);
}

/// Grants wait for 1.5 s, and later commits for 3 s.
#[test]
fn nor_do_seven_that_are_only_slow() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        hang_disks(&clock, 0..7, -10.1..-8.5).await;
        hang_disks(&clock, 0..7, -6.0..-3.0).await;
    };
    let staged = stage(0, reserving(), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged), []);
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
    Arc::get_mut(&mut scenario.exchanges[0]).unwrap().period = period;
    let staged = stage(0, scenario, script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_ne!(moves(&staged), []);
}

/// Two workers for each operator, one shard, and bidders enough to have chosen either gateway.
fn two_gateways() -> Scenario {
    let workload = Arbitrary {
        rounds: 1,
        auctions: 4,
        members: 8,
        ..Arbitrary::default()
    };
    let mut scenario = Scenario::calm()
        .deploying(LANE, |interface| workload.generate(interface))
        .unwrap();
    Arc::get_mut(&mut scenario.exchanges[0]).unwrap().period = 3 * PERIOD;
    scenario.workers = 2;
    scenario.all_reserve = true;
    scenario
}

async fn cut(clock: &Clock<'_>, ends: [Member; 2], seconds: Range<f64>) {
    let world = &clock.cluster.world;
    let [one, other] = ends.map(|member| clock.cluster.machine(&member));
    clock.at(seconds.start).await;
    world.cut(&one, &other);
    world.cut(&other, &one);
    clock.at(seconds.end).await;
    world.mend(&one, &other);
    world.mend(&other, &one);
}

/// Operator 0's shard moves to its second worker, and the first never hears of that.
#[test]
fn bidders_leave_a_gateway_that_is_cut_off_from_its_control_node() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        futures::join!(
            cut(&clock, [node(0, Some(0)), node(0, None)], -58.0..3.0),
            pause(&clock, 5..7, -33.0..3.0),
        );
    };
    let staged = stage(0, two_gateways(), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged), []);
}

#[test]
fn and_one_that_is_cut_off_from_the_sibling_with_the_shard() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        futures::join!(
            cut(&clock, [node(0, Some(0)), node(0, Some(1))], -60.9..3.0),
            pause(&clock, 5..7, -33.0..3.0),
        );
    };
    let staged = stage(0, two_gateways(), script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged), []);
}

/// Finding 261. Each of operator 0's gateways has one shard, and cannot reach the other.
#[test]
fn bidders_reach_both_shards_of_siblings_that_are_cut_off_from_each_other() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        futures::join!(
            cut(&clock, [node(0, Some(0)), node(0, Some(1))], -58.0..3.0),
            pause(&clock, 5..7, -33.0..3.0),
        );
    };
    let mut scenario = two_gateways();
    let exchange = Arc::get_mut(&mut scenario.exchanges[0]).unwrap();
    exchange.program.shards = 2;
    assert_every_bid_got_in(&stage(0, scenario, script).unwrap());
}

/// Finding 276. The same cut at five operators, from when all bids are saved.
#[test]
fn bidders_get_their_results_from_siblings_that_are_cut_off_from_each_other() {
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let cuts = (0..5).map(|operator| {
            let siblings = [node(operator, Some(0)), node(operator, Some(1))];
            cut(&clock, siblings, -10.0..61.0)
        });
        let check = async {
            clock.at(60.0).await;
            assert!(
                cluster.unfinished_bidders().is_empty(),
                "bidders lack the results of a published round"
            );
        };
        futures::join!(futures::future::join_all(cuts), check);
    };
    let mut scenario = two_gateways();
    let exchange = Arc::get_mut(&mut scenario.exchanges[0]).unwrap();
    exchange.program.shards = 2;
    stage(0, scenario, script).unwrap();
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
    Arc::get_mut(&mut scenario.exchanges[0]).unwrap().period = 3 * PERIOD;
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

/// Operators 5 and 6 grant no versions, and say in their heartbeats that all is well.
struct GrantNothing;

impl Meddler for GrantNothing {
    fn incoming(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        if insider.me.0 >= 5 && matches!(message, Message::Request(Request::Reserve { .. })) {
            return Vec::new();
        }
        vec![message]
    }
}

/// Finding 187.
#[test]
fn two_cheaters_that_grant_nothing_beside_one_dead_operator_cost_no_bid() {
    let mut scenario = reserving();
    scenario.cheats = [5, 6]
        .map(|operator| (OperatorId(operator), Vec::new()))
        .into();
    scenario.meddlers.push(Box::new(|| Box::new(GrantNothing)));
    let script = async |cluster: &Cluster| pause(&Clock::of(cluster).await, 0..1, -12.0..3.0).await;
    let staged = stage(0, scenario, script).unwrap();
    assert!(
        staged.took("sheet-refused") == 0 && staged.took("sheet-saved") > 0,
        "bids that could not be signed in the rush were refused"
    );
}

/// Operators 5 and 6 never see the messages that this picks out, and deny every outage.
fn ignoring(is_ignored: fn(&TappedLink, &Message) -> bool) -> Scenario {
    struct Ignore(fn(&TappedLink, &Message) -> bool);

    impl Meddler for Ignore {
        fn incoming(
            &mut self,
            insider: &mut Insider,
            line: &TappedLink,
            message: Message,
        ) -> Vec<Message> {
            if insider.me.0 >= 5 && self.0(line, &message) {
                return Vec::new();
            }
            vec![message]
        }
    }

    let mut scenario = reserving();
    scenario.cheats = [5, 6]
        .map(|operator| (OperatorId(operator), Vec::new()))
        .into();
    scenario
        .meddlers
        .push(Box::new(move || Box::new(Ignore(is_ignored))));
    scenario.meddlers.push(Box::new(|| Box::new(Deny(None))));
    scenario
}

fn is_about_grants(message: &Message) -> bool {
    matches!(
        message,
        Message::Request(Request::Reserve { .. } | Request::Appeal(_))
            | Message::Note(Note::Intake(_, IntakeMessage::WantGrant(_)))
    )
}

#[test]
fn if_they_grant_the_workers_nothing_either_the_close_moves() {
    for away in [0..1, 0..2] {
        let script =
            async |cluster: &Cluster| pause(&Clock::of(cluster).await, away, -12.0..3.0).await;
        let scenario = ignoring(|_, message| is_about_grants(message));
        let staged = stage(0, scenario, script).unwrap();
        assert_every_bid_got_in(&staged);
        assert_eq!(moves(&staged).len(), 1);
    }
}

/// That worker sees no outage, and with the cheaters it refutes the other three.
#[test]
fn if_they_grant_to_one_worker_alone_the_bidders_have_their_ranges_from_it() {
    let scenario = ignoring(|line, message| {
        is_about_grants(message) && line.peer != Peer::Operator(OperatorId(3))
    });
    let script = async |cluster: &Cluster| pause(&Clock::of(cluster).await, 0..1, -12.0..3.0).await;
    let staged = stage(0, scenario, script).unwrap();
    assert_every_bid_got_in(&staged);
    assert_eq!(moves(&staged), []);
}

/// Operator 4 is the only one that is up to which they grant truly.
#[test]
fn nor_do_answers_that_a_bidder_cannot_use_cost_a_bid() {
    for away in [0..1, 4..5] {
        let mut scenario = ignoring(|_, _| false);
        for cheats in scenario.cheats.values_mut() {
            cheats.push(Cheat::Stingy);
        }
        let script = async |cluster: &Cluster| {
            let clock = Clock::of(cluster).await;
            futures::join!(
                pause(&clock, 0..1, -12.0..3.0),
                pause(&clock, away, -12.0..3.0)
            );
        };
        let staged = stage(0, scenario, script).unwrap();
        assert!(staged.took("cheated: said that an appeal had outbid itself") > 0);
        assert!(staged.took("cheated: said that every other grant had ended") > 0);
        assert_every_bid_got_in(&staged);
    }
}

/// No bidder hears of a grant, so all of them appeal.
struct HideGrants;

impl Meddler for HideGrants {
    fn outgoing(&mut self, _: &mut Insider, _: &TappedLink, mut message: Message) -> Vec<Message> {
        if let Message::Reply(Reply::Reserved(answer)) = &mut message {
            answer.granted = None;
        }
        vec![message]
    }
}

#[test]
fn appeals_move_no_close_while_five_honest_operators_are_up() {
    let mut scenario = with_two_cheaters(reserving());
    for cheats in scenario.cheats.values_mut() {
        cheats.push(Cheat::Stingy);
    }
    scenario.meddlers.push(Box::new(|| Box::new(HideGrants)));
    let staged = stage(0, scenario, async |_| {}).unwrap();
    assert!(staged.took("range-appealed") > 0);
    assert_every_bid_got_in(&staged);
    assert_eq!(
        (moves(&staged).len(), staged.took("close-suspended")),
        (0, 0)
    );
}

/// Operators 5 and 6 never send a bidder the replies that this picks out.
struct Withhold(fn(&Reply) -> bool);

impl Meddler for Withhold {
    fn outgoing(
        &mut self,
        insider: &mut Insider,
        _: &TappedLink,
        message: Message,
    ) -> Vec<Message> {
        match &message {
            Message::Reply(reply) if insider.me.0 >= 5 && self.0(reply) => Vec::new(),
            _ => vec![message],
        }
    }
}

#[track_caller]
fn assert_new_bidders_lose_no_bid_without(is_withheld: fn(&Reply) -> bool) {
    new_bidders_lose_no_bid(ignoring(|_, _| false), is_withheld);
}

/// The bidders start on empty folders while operator 0 is away. Gives how often the close moved.
#[track_caller]
fn new_bidders_lose_no_bid(mut scenario: Scenario, is_withheld: fn(&Reply) -> bool) -> usize {
    scenario
        .meddlers
        .push(Box::new(move || Box::new(Withhold(is_withheld))));
    let script = async |cluster: &Cluster| {
        let clock = Clock::of(cluster).await;
        let start_anew = async {
            clock.at(-11.0).await;
            let bidders = cluster.bidders.lock().clone();
            for bidder in bidders.into_iter().map(Member::Bidder) {
                cluster.machine(&bidder).wipe();
                cluster.boot(&bidder);
            }
        };
        futures::join!(pause(&clock, 0..1, -12.0..3.0), start_anew);
    };
    let staged = stage(0, scenario, script).unwrap();
    assert!(
        staged.took("sheet-refused") == 0 && staged.took("sheet-saved") > 0,
        "bids that could not be signed in the rush were refused"
    );
    moves(&staged).len()
}

#[test]
fn a_new_process_on_an_empty_folder_can_appeal_too() {
    assert_new_bidders_lose_no_bid_without(|reply| matches!(reply, Reply::Reserved(_)));
}

/// Finding 230, like the next.
#[test]
fn two_cheaters_that_give_no_pad_keys_beside_one_dead_operator_cost_no_bid() {
    assert_new_bidders_lose_no_bid_without(|reply| matches!(reply, Reply::PadKeys { .. }));
}

#[test]
fn nor_do_two_that_show_a_new_process_no_sheets() {
    assert_new_bidders_lose_no_bid_without(|reply| matches!(reply, Reply::MySheets { .. }));
}

fn is_about_facts(message: &Message) -> bool {
    matches!(
        message,
        Message::Request(Request::FactsAppeal(_))
            | Message::Note(Note::Intake(_, IntakeMessage::WantFacts(_)))
    )
}

fn is_needed_to_sign(reply: &Reply) -> bool {
    matches!(
        reply,
        Reply::Calendar(_) | Reply::PadKeys { .. } | Reply::MySheets { .. } | Reply::Reserved(_)
    )
}

#[test]
fn if_they_state_no_facts_to_the_workers_either_the_close_moves() {
    let scenario = ignoring(|_, message| is_about_facts(message));
    assert_eq!(new_bidders_lose_no_bid(scenario, is_needed_to_sign), 1);
}

#[test]
fn if_they_state_them_to_one_worker_alone_the_bidders_have_them_from_it() {
    let scenario = ignoring(|line, message| {
        is_about_facts(message) && line.peer != Peer::Operator(OperatorId(3))
    });
    assert_eq!(new_bidders_lose_no_bid(scenario, is_needed_to_sign), 0);
}
