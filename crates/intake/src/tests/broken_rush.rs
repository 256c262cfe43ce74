//! Faults in the rush that move no close, and cheaters who try to keep one from moving it.

use super::{
    slow_clock::{CLOSE, LEAD, close_has_moved, scheduled_bench},
    *,
};
use bulkhead_protocol::close::{Cause, MoveClose, OutageReport};
use std::ops::Range;

const CHEATERS: [usize; 2] = [5, 6];
const SECOND: Duration = Duration::from_secs(1);

fn set_time(bench: &mut Bench, elapsed: Duration) {
    for Node { intake, .. } in &mut bench.nodes {
        let clock = CLOSE - LEAD + elapsed;
        intake.set_time(Instant::default() + elapsed, clock, &bench.ledger);
        intake.set_ready(&bench.ledger);
    }
}

/// Lets a silence of this tick pass for want of cores. So it moves no close, even in the last second.
pub(super) fn lag(bench: &mut Bench) {
    for node in &mut bench.nodes {
        node.intake.note_lag(timing::INTAKE_TICK);
    }
}

/// One tick, in which the `deaf` hear nothing, although they are heard.
fn tick(bench: &mut Bench, deaf: Range<usize>) {
    tick_losing(bench, |_, to| deaf.contains(&to));
}

/// `is_lost` is given a message's sender and its receiver.
fn tick_losing(bench: &mut Bench, is_lost: impl Fn(usize, usize) -> bool) {
    for operator in 0..7 {
        bench.nodes[operator].intake.tick(&bench.ledger);
        bench.drive(operator);
    }
    while !bench.in_flight.is_empty() {
        for (from, to, message) in mem::take(&mut bench.in_flight) {
            if !is_lost(from.index(), to.index()) {
                let intake = &mut bench.nodes[to.index()].intake;
                intake.receive(from, message, &bench.ledger, &mut bench.random);
                bench.drive(to.index());
            }
        }
    }
}

/// The sheet reaches all seven a second before the close. From then on their links lose everything,
/// but that passes for lag.
#[test]
fn a_timely_sheet_counts_although_its_sightings_are_lost_until_the_close() {
    for gap_ms in GAPS_MS {
        assert!(!close_has_moved(&save_despite_a_gap(
            gap_ms,
            true,
            3 * SECOND
        )));
    }
}

#[test]
fn so_it_does_if_no_lag_excuses_that_loss() {
    for gap_ms in GAPS_MS {
        assert!(close_has_moved(&save_despite_a_gap(
            gap_ms,
            false,
            10 * SECOND
        )));
    }
}

const GAPS_MS: [u64; 4] = [900, 1_000, 1_100, 1_500];

/// Runs for so long past the scheduled close, and requires that the sheet counts.
fn save_despite_a_gap(gap_ms: u64, is_lagging: bool, past_close: Duration) -> Bench {
    let sent = LEAD - SECOND;
    let mut bench = scheduled_bench();
    let sheet = bench.sheet(0, 1);
    let gap = sent..sent + Duration::from_millis(gap_ms);
    let mut elapsed = Duration::ZERO;
    while elapsed < LEAD + past_close {
        elapsed += timing::INTAKE_TICK;
        if is_lagging {
            lag(&mut bench);
        }
        set_time(&mut bench, elapsed);
        if elapsed == sent {
            bench.send(&sheet, 0..7);
        }
        tick(&mut bench, if gap.contains(&elapsed) { 0..7 } else { 0..0 });
    }
    assert_eq!(bench.refusals, [].into(), "a timely sheet is refused");
    assert!(bench.is_saved(&sheet));
    assert_eq!(bench.agreed(), [bench.id(&sheet)].into());
    bench
}

/// Four honest operators are heard, but hear nobody until after the close. The fifth is in touch, and
/// with the cheaters it refutes the outage. They take no sheet, and keep its seal out of the log.
#[test]
fn so_does_one_whose_sightings_only_one_honest_operator_could_hear() {
    let mut bench = scheduled_bench();
    bench.log_takes_from = Vec::new();
    let sheet = bench.sheet(0, 1);
    let cut = LEAD - 10 * SECOND..LEAD + 5 * SECOND;
    let mut elapsed = Duration::ZERO;
    let mut certified = BTreeMap::new();
    while elapsed < cut.end + 5 * SECOND {
        elapsed += timing::INTAKE_TICK;
        set_time(&mut bench, elapsed);
        if elapsed == LEAD - 5 * SECOND {
            bench.send(&sheet, 0..5);
        }
        tick(&mut bench, if cut.contains(&elapsed) { 0..4 } else { 0..0 });
    }
    assert!(!close_has_moved(&bench));
    for operator in 0..7 {
        let others = |signer: OperatorId| signer.index() != 4;
        let intake = &bench.nodes[operator].intake;
        for seal in intake.lacking_seals(others, &bench.ledger).unwrap() {
            certified.insert(seal.seal.signer, seal);
        }
    }
    for seal in certified.into_values().rev() {
        bench.log(&Entry::Seal(seal));
    }
    bench.agreed();
    assert_eq!(bench.refusals, [].into(), "a timely sheet is refused");
    assert!(bench.is_saved(&sheet));
}

/// A party gives its sheet to one operator alone, so that it is pending for good.
#[test]
fn a_sheet_that_is_never_sighted_puts_off_a_seal_only_after_a_gap_and_by_a_second() {
    for (gap, delay) in [(Duration::ZERO, Duration::ZERO), (SECOND, SECOND)] {
        let mut bench = scheduled_bench();
        bench.log_takes_from = vec![0];
        bench.send(&bench.sheet(0, 1), [0]);
        let mut elapsed = Duration::ZERO;
        while bench.ledger.seals(SHARD).is_empty() {
            elapsed += timing::INTAKE_TICK;
            assert!(elapsed <= LEAD + delay + 2 * timing::INTAKE_TICK * gap.as_secs() as u32);
            lag(&mut bench);
            set_time(&mut bench, elapsed);
            let is_gap = (LEAD - gap..LEAD).contains(&elapsed);
            tick(&mut bench, if is_gap { 0..7 } else { 0..0 });
        }
    }
}

/// The gap then moves the close. Another party's sheet reaches all seven as the gap begins.
#[test]
fn without_lag_it_puts_off_no_seal_beyond_the_moved_close_and_a_timely_sheet_counts() {
    let mut bench = scheduled_bench();
    bench.log_takes_from = vec![0];
    bench.send(&bench.sheet(0, 1), [0]);
    let timely = bench.sheet(1, 1);
    let gap = LEAD - SECOND..LEAD;
    let mut elapsed = Duration::ZERO;
    while bench.ledger.seals(SHARD).is_empty() {
        elapsed += timing::INTAKE_TICK;
        let close = bench.ledger.deployment(0).unwrap().close_of(SHARD.window);
        assert!(close < CLOSE + 6 * SECOND);
        assert!(elapsed <= LEAD + close.since(CLOSE) + SECOND + 2 * timing::INTAKE_TICK);
        set_time(&mut bench, elapsed);
        if elapsed == gap.start {
            bench.send(&timely, 0..7);
        }
        tick(&mut bench, if gap.contains(&elapsed) { 0..7 } else { 0..0 });
    }
    assert!(close_has_moved(&bench));
    bench.log_takes_from = Vec::from_iter(0..7);
    assert_eq!(bench.agreed(), [bench.id(&timely)].into());
    assert!(bench.is_saved(&timely));
}

/// Operators 0 to 2 receive nothing from 1.6 s before the close until 0.3 s after it, and the cheaters ignore
/// the bidder. Its sheet leaves 1.1 s before the close, and again every second from the end of the cut.
fn counts_despite_a_cut_of_three(is_both_ways: bool) -> bool {
    let mut bench = scheduled_bench();
    let sheet = bench.sheet(0, 1);
    let cut = LEAD - Duration::from_millis(1_600)..LEAD + Duration::from_millis(300);
    let mut resend_at = cut.end;
    let mut elapsed = Duration::ZERO;
    while elapsed < LEAD + 15 * SECOND {
        elapsed += timing::INTAKE_TICK;
        set_time(&mut bench, elapsed);
        if elapsed == LEAD - Duration::from_millis(1_100) {
            bench.send(&sheet, 3..5);
        }
        if elapsed == resend_at && !bench.is_saved(&sheet) {
            bench.send(&sheet, 0..5);
            resend_at += SECOND;
        }
        tick_losing(&mut bench, |from, to| {
            cut.contains(&elapsed) && (to < 3 || (is_both_ways && from < 3))
        });
    }
    bench.agreed().contains(&bench.id(&sheet))
}

#[test]
fn a_timely_sheet_counts_although_three_are_cut_off_at_the_close_and_two_ignore_it() {
    assert!(counts_despite_a_cut_of_three(true));
}

/// An open bug: `journal/bugs/5138-a-one-way-cut-at-the-close.md`.
#[test]
#[should_panic(expected = "a one-way cut at the close has lost a timely sheet")]
fn so_it_does_if_the_three_are_still_heard() {
    assert!(
        counts_despite_a_cut_of_three(false),
        "a one-way cut at the close has lost a timely sheet"
    );
}

/// All lose power before the close. Operators 0 to 2 are back at once, and the other honest ones a
/// minute later. Operator 0's clock is 2 s fast, which is well within what is allowed. The cheaters
/// deny the outage, and answer operator 0's heartbeats so late that it allows the log 4 s more.
#[test]
fn two_cheaters_cannot_deny_an_outage_by_seeming_far_away_to_one_witness() {
    for is_answered in [true, false] {
        let mut bench = scheduled_bench();
        let mut elapsed = Duration::ZERO;
        while elapsed < 70 * SECOND && !close_has_moved(&bench) {
            elapsed += timing::INTAKE_TICK;
            let now = Instant::default() + elapsed;
            for operator in 0..7 {
                let node = &mut bench.nodes[operator];
                node.is_up = operator < 3 || (operator < 5 && elapsed >= 60 * SECOND);
                if !node.is_up {
                    continue;
                }
                let lead = if operator == 0 { 2 } else { 0 } * SECOND;
                node.intake
                    .set_time(now, CLOSE + elapsed + lead, &bench.ledger);
                node.intake.set_ready(&bench.ledger);
                // Then it does not see that everybody has had their say.
                let outage_status = if operator == 0 && !is_answered {
                    OutageStatus::Unconfirmed
                } else {
                    OutageStatus::NoOutage
                };
                let heartbeat = Heartbeat {
                    incarnation: 0,
                    clock: CLOSE + elapsed,
                    sent: now,
                    echo: Instant::default() + elapsed.saturating_sub(lead),
                    close: CLOSE,
                    height: 0,
                    unable_for: Some(Duration::ZERO),
                    account: account(),
                    outage_status,
                };
                // The others hear of no cheater until operator 0 has measured its round trips.
                for cheater in CHEATERS.map(|it| OperatorId(it as u8)) {
                    let message = IntakeMessage::Heartbeat(heartbeat.clone());
                    if operator == 0 || elapsed > 3 * SECOND {
                        node.intake
                            .receive(cheater, message, &bench.ledger, &mut bench.random);
                    }
                }
                node.intake.tick(&bench.ledger);
                bench.drive(operator);
            }
            bench.deliver();
            let is_closed = bench.nodes.iter().any(|node| node.intake.is_closed());
            assert!(!is_closed, "a witness has given up");
        }
        assert!(close_has_moved(&bench));
    }
}

/// Has the log put the close off by five minutes, as a long outage in an earlier round does.
fn put_off_by_five_minutes(bench: &mut Bench) -> Time {
    let report = OutageReport {
        shard: SHARD,
        close: CLOSE,
        moves: 1,
        proposed: CLOSE + 300 * SECOND,
        cause: Cause::Outage,
    };
    let sign = |signer| fixtures::sign(&bench.ledger, OperatorId(signer), report);
    let reports = (0..3).map(sign).collect();
    bench.log(&Entry::MoveClose(MoveClose {
        shard: SHARD,
        reports,
    }));
    assert!(close_has_moved(bench));
    report.proposed
}

/// A cheater's heartbeat makes everybody send theirs, long before the rush.
#[test]
fn an_early_heartbeat_does_not_use_up_the_overtime_of_a_close_that_is_far_off() {
    let mut bench = scheduled_bench();
    let close = put_off_by_five_minutes(&mut bench);
    let heartbeat = Heartbeat {
        incarnation: 0,
        clock: CLOSE,
        sent: Instant::default(),
        echo: Instant::default(),
        close,
        height: 0,
        unable_for: Some(Duration::ZERO),
        account: account(),
        outage_status: OutageStatus::NoOutage,
    };
    let early = (
        OperatorId(6),
        OperatorId(0),
        IntakeMessage::Heartbeat(heartbeat),
    );
    bench.in_flight.push(early);
    let end = LEAD + close.since(CLOSE);
    let outage = end - 10 * SECOND..end;
    let mut elapsed = Duration::ZERO;
    while elapsed < end + 5 * SECOND {
        elapsed += timing::INTAKE_TICK;
        set_time(&mut bench, elapsed);
        tick(
            &mut bench,
            if outage.contains(&elapsed) {
                0..7
            } else {
                0..0
            },
        );
    }
    let moved = bench.ledger.deployment(0).unwrap().close_of(SHARD.window);
    assert!(moved > close, "the outage moved nothing");
}
