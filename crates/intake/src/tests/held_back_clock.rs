//! All lose power before the close. Three honest operators are back soon after it, and the other two
//! a minute later. Every honest clock is right.

use super::{
    slow_clock::{CLOSE, close_has_moved, scheduled_bench},
    *,
};

const CHEATERS: [usize; 2] = [5, 6];
const LATE: [usize; 2] = [3, 4];

/// The cheaters deny the outage, and sign no report. They tell the `deceived` that it is 1970.
fn run(deceived: &[usize]) -> Bench {
    let mut bench = scheduled_bench();
    let mut elapsed = Duration::ZERO;
    while elapsed < Duration::from_secs(70) && !close_has_moved(&bench) {
        elapsed += timing::INTAKE_TICK;
        let now = Instant::default() + elapsed;
        let clock = CLOSE + elapsed;
        for operator in 0..7 {
            let node = &mut bench.nodes[operator];
            let is_late = LATE.contains(&operator) && elapsed < Duration::from_secs(60);
            node.is_up = !is_late && !CHEATERS.contains(&operator);
            if !node.is_up {
                continue;
            }
            node.intake.set_time(now, clock, &bench.ledger);
            node.intake.set_ready(&bench.ledger);
            for cheater in CHEATERS {
                let heartbeat = Heartbeat {
                    incarnation: 0,
                    clock: if deceived.contains(&operator) {
                        Time::default()
                    } else {
                        clock
                    },
                    sent: now,
                    echo: now,
                    close: CLOSE,
                    height: 0,
                    unable_for: Some(Duration::ZERO),
                    account: account(),
                    outage_status: OutageStatus::NoOutage,
                };
                let (from, message) = (
                    OperatorId(cheater as u8),
                    IntakeMessage::Heartbeat(heartbeat),
                );
                node.intake
                    .receive(from, message, &bench.ledger, &mut bench.random);
            }
            node.intake.tick(&bench.ledger);
            bench.drive(operator);
        }
        bench.deliver();
    }
    bench
}

#[test]
fn two_cheaters_with_true_clocks_cannot_deny_the_outage() {
    assert!(close_has_moved(&run(&[])));
}

#[test]
fn nor_can_they_by_holding_back_the_witnesses_clocks() {
    for deceived in [&[0, 1, 2][..], &[0, 1], &[0]] {
        let bench = run(deceived);
        let seals = bench.ledger.seals(SHARD).len();
        assert!(close_has_moved(&bench), "no move, and {seals} seals");
        let is_closed = bench.nodes.iter().any(|node| node.intake.is_closed());
        assert!(!is_closed, "a witness has given up");
    }
}
