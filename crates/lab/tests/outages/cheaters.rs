//! Two cheaters make an outage up, deny one, or try to choose the new close.

use super::*;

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

/// Operators 5 and 6 deny every outage, and keep operators 3 and 4 in recovery until their
/// administrators vouch for them.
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
    scenario.has_administrators = true;
    scenario.cheats = [5, 6]
        .map(|operator| (OperatorId(operator), Vec::new()))
        .into();
    scenario
        .meddlers
        .push(Box::new(|| Box::new(DenyAndHoldBack)));
    let script =
        async |cluster: &Cluster| power_off(&Clock::of(cluster).await, 0..7, -12.0..-2.0).await;
    let staged = stage(0, scenario, script).unwrap();
    assert!(staged.took("intake-from-current-disk") > 0);
    assert_every_bid_got_in(&staged);
}

#[test]
fn nor_can_they_when_all_are_killed_and_have_no_administrators() {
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
