//! Exactly three operators see an outage, and two of the others then die. So a move needs the
//! reports of all three, and the seals of those who saw none are too few to close the shard.

use super::*;

const WITNESSES: [usize; 3] = [0, 1, 2];
const DYING: [usize; 2] = [5, 6];
const CLOSE: Time = Time {
    unix_micros: 1 << 40,
};
/// How long before the close a run begins.
const LEAD: Duration = Duration::from_secs(30);

/// Runs until two minutes after the scheduled close, with operator 2's clock so far behind.
fn run_with_a_clock_behind_by(lag: Duration) -> Bench {
    let mut ledger = fixtures::ledger(1);
    let schedule = Schedule {
        round: 0,
        close: CLOSE,
        period: Duration::from_secs(600),
    };
    let change = Change::Reschedule {
        deployment: 0,
        schedule,
    };
    ledger.apply(&fixtures::motion(&ledger, change)).unwrap();
    let mut bench = Bench::on(ledger, 0);

    let outage = LEAD - Duration::from_secs(6)..LEAD - Duration::from_secs(2);
    let mut elapsed = Duration::ZERO;
    while elapsed < LEAD + Duration::from_secs(120) {
        elapsed += timing::INTAKE_TICK;
        for operator in 0..7 {
            let mut clock = CLOSE - LEAD + elapsed;
            if operator == 2 {
                clock = clock - lag;
            }
            let node = &mut bench.nodes[operator];
            node.is_up = !DYING.contains(&operator) || elapsed < outage.end;
            let now = Instant::default() + elapsed;
            node.intake.set_time(now, clock, &bench.ledger);
            node.intake.close_by_clock(&bench.ledger);
            node.intake.tick(&bench.ledger);
            bench.drive(operator);
        }
        if outage.contains(&elapsed) {
            bench
                .in_flight
                .retain(|(_, to, _)| !WITNESSES.contains(&to.index()));
        }
        bench.deliver();
    }
    bench
}

/// The schedule itself counts as the first move.
fn close_has_moved(bench: &Bench) -> bool {
    bench.ledger.deployment(0).unwrap().moves().count(SHARD) > 1
}

#[test]
fn three_witnesses_whose_clocks_agree_move_the_close() {
    let bench = run_with_a_clock_behind_by(Duration::ZERO);
    assert!(close_has_moved(&bench));
    assert_eq!(bench.ledger.seals(SHARD).len(), 5);
}

#[test]
fn three_witnesses_whose_proposals_never_agree_do_not_wait_for_ever() {
    let bench = run_with_a_clock_behind_by(timing::CLOCK_SKEW_MAX + Duration::from_secs(3));
    assert!(!close_has_moved(&bench));
    assert_eq!(bench.ledger.seals(SHARD).len(), 5);
}
