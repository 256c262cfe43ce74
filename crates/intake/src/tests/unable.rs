//! Operators that are up and heard, but could not take a bid.

use super::{
    slow_clock::{CLOSE, LEAD, close_has_moved, scheduled_bench},
    *,
};
use std::ops::Range;

/// Whether the close moves if the `hindered` grant like this until 3 s after it. `edit` has each
/// heartbeat and its sender.
fn does_close_move(
    hindered: Range<usize>,
    granting: Granting,
    edit: impl Fn(usize, &mut Heartbeat),
) -> bool {
    let mut bench = scheduled_bench();
    let mut elapsed = Duration::ZERO;
    while bench.ledger.seals(SHARD).is_empty() {
        elapsed += timing::INTAKE_TICK;
        assert!(elapsed < 3 * LEAD, "the shard does not close");
        for operator in 0..7 {
            let intake = &mut bench.nodes[operator].intake;
            if hindered.contains(&operator) && elapsed < LEAD + Duration::from_secs(3) {
                intake.set_granting(granting);
            } else {
                intake.set_granting(since(0));
            }
            let now = Instant::default() + elapsed;
            intake.set_time(now, CLOSE - LEAD + elapsed, &bench.ledger);
            intake.set_ready(&bench.ledger);
            intake.tick(&bench.ledger);
            bench.drive(operator);
        }
        for (from, _, message) in &mut bench.in_flight {
            if let IntakeMessage::Heartbeat(heartbeat) = message {
                edit(from.index(), heartbeat);
            }
        }
        bench.deliver();
    }
    close_has_moved(&bench)
}

fn since(start: u64) -> Granting {
    let sync_began = None;
    Granting::Since { start, sync_began }
}

#[test]
fn three_that_grant_nothing_that_bidders_ask_for_move_the_close_and_two_do_not() {
    for granting in [Granting::NotYet, since(u64::MAX)] {
        assert!(does_close_move(0..3, granting, |_, _| {}));
        assert!(!does_close_move(0..2, granting, |_, _| {}));
    }
}

#[test]
fn two_cheaters_cannot_deny_that() {
    assert!(does_close_move(0..3, Granting::NotYet, |sender, it| {
        if sender >= 5 {
            it.outage_status = OutageStatus::NoOutage;
        }
    }));
}

#[test]
fn nor_can_they_make_honest_operators_unable_by_the_heights_that_they_name() {
    let start = scheduled_bench().ledger.height();
    for height in [0, u64::MAX] {
        assert!(!does_close_move(0..7, since(start), |sender, it| {
            if sender >= 5 {
                it.height = height;
                it.unable_for = None;
            }
        }));
    }
}
