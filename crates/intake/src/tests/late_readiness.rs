//! The earlier windows are cleared only after the close, so that nobody is ready for the rush.

use super::{
    slow_clock::{CLOSE, LEAD, close_has_moved, scheduled_bench},
    *,
};

const WITNESSES: [usize; 4] = [0, 1, 2, 3];
const DYING: usize = 4;
const CHEATERS: [usize; 2] = [5, 6];
/// The rush is the last 15 s of the [`LEAD`], and heartbeats begin 2 s before it.
const BEFORE_RUSH: Duration = Duration::from_millis(14_500);
const READY_AT: Duration = Duration::from_secs(40);

/// The cheaters deny the outage, and sign no report. One honest operator dies at `death`.
fn run_until_just_after_readiness(death: Duration) -> Bench {
    let mut bench = scheduled_bench();
    let mut elapsed = Duration::ZERO;
    while elapsed < READY_AT + Duration::from_secs(10) {
        elapsed += timing::INTAKE_TICK;
        bench.nodes[DYING].is_up = elapsed < death;
        for operator in 0..7 {
            let node = &mut bench.nodes[operator];
            if !node.is_up {
                continue;
            }
            let now = Instant::default() + elapsed;
            let clock = CLOSE - LEAD + elapsed;
            node.intake.set_time(now, clock, &bench.ledger);
            if elapsed >= READY_AT || CHEATERS.contains(&operator) {
                node.intake.set_ready(&bench.ledger);
            }
            node.intake.tick(&bench.ledger);
            bench.drive(operator);
        }
        bench.deliver();
    }
    bench
}

fn assert_bidders_get_their_time(bench: &Bench) {
    for witness in WITNESSES {
        let intake = &bench.nodes[witness].intake;
        assert!(!intake.is_closed(), "operator {witness} has sealed");
    }
    assert!(close_has_moved(bench));
}

#[test]
fn two_cheaters_cannot_deny_that_nobody_was_ready() {
    let bench = run_until_just_after_readiness(Duration::MAX);
    assert_bidders_get_their_time(&bench);
}

/// The dead operator's last word is that it has seen no outage, since the rush had not begun.
#[test]
fn a_denial_from_before_the_rush_does_not_help_them() {
    let bench = run_until_just_after_readiness(BEFORE_RUSH);
    assert_bidders_get_their_time(&bench);
}
