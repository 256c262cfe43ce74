use super::*;
use crate::{
    bidder::Calendar,
    fixtures::{held_seal, ledger, motion, move_close},
    ledger::{Entry, Ledger},
    motion::Change,
};
use bulkhead_primitives::{OperatorId, Time};
use std::time::Duration;

fn at(seconds: u64) -> Time {
    Time::default() + Duration::from_secs(1_000_000 + seconds)
}

fn from(round: u64, close_s: u64, period_s: u64) -> Schedule {
    Schedule {
        round,
        close: at(close_s),
        period: Duration::from_secs(period_s),
    }
}

fn window(round: u64) -> Window {
    Window {
        round,
        ..Window::first(0)
    }
}

fn set(ledger: &mut Ledger, schedule: Schedule) -> Result<(), Rejection> {
    let change = Change::Reschedule {
        deployment: 0,
        schedule,
    };
    ledger.apply(&motion(ledger, change))
}

fn every_300_s() -> Ledger {
    let mut ledger = ledger(1);
    set(&mut ledger, from(0, 0, 300)).unwrap();
    ledger
}

fn agree_on_a_round(ledger: &mut Ledger) {
    let shard = ledger.deployments()[0].first_open().shard(0);
    for signer in (0..5).map(OperatorId) {
        let seal = Entry::Seal(held_seal(ledger, shard, signer));
        ledger.apply(&seal).unwrap();
    }
}

/// From the earliest open round on, as bidders are told them.
fn closes<const N: usize>(ledger: &Ledger) -> [Time; N] {
    let calendar = Calendar::of(&ledger.deployments()[0]);
    std::array::from_fn(|it| calendar.close_of(window(calendar.open.round + it as u64)))
}

#[test]
fn a_schedule_changes_no_close_before_its_round() {
    let mut ledger = every_300_s();
    set(&mut ledger, from(2, 600, 3600)).unwrap();
    assert_eq!(closes(&ledger), [0, 300, 600, 4200, 7800, 11400].map(at));
    set(&mut ledger, from(4, 4300, 100)).unwrap();
    assert_eq!(closes(&ledger), [0, 300, 600, 4200, 4300, 4400].map(at));
    agree_on_a_round(&mut ledger);
    assert_eq!(closes(&ledger), [300, 600, 4200, 4300].map(at));

    // It takes the place of those that were to begin later.
    set(&mut ledger, from(3, 700, 50)).unwrap();
    assert_eq!(closes(&ledger), [300, 600, 700, 750].map(at));
    let by_hand = Schedule {
        round: 3,
        ..Schedule::BY_HAND
    };
    set(&mut ledger, by_hand).unwrap();
    assert_eq!(closes(&ledger), [at(300), at(600), Time::NEVER]);
    set(&mut ledger, from(0, 0, 10)).unwrap();
    assert_eq!(closes(&ledger), [10, 20, 30].map(at));
}

#[test]
fn no_round_can_be_set_to_close_before_an_earlier_one() {
    let mut ledger = every_300_s();
    assert!(set(&mut ledger, from(2, 449, 3600)).is_err());
    assert!(set(&mut ledger, from(2, 304, 10)).is_err());
    set(&mut ledger, from(2, 450, 3600)).unwrap();

    set(&mut ledger, Schedule::BY_HAND).unwrap();
    assert!(set(&mut ledger, from(1, 600, 300)).is_err());
    agree_on_a_round(&mut ledger);
    set(&mut ledger, from(1, 600, 300)).unwrap();
}

#[test]
fn earlier_rounds_keep_their_moves_and_their_seals() {
    let mut ledger = every_300_s();
    let outage = move_close(&ledger, window(0).shard(0), at(400));
    ledger.apply(&outage).unwrap();
    let seal = Entry::Seal(held_seal(&ledger, window(0).shard(0), OperatorId(6)));
    let count = ledger.deployments()[0].moves().total();

    set(&mut ledger, from(3, 900, 3600)).unwrap();
    assert_eq!(closes(&ledger), [400, 415, 600, 900, 4500].map(at));
    assert_eq!(ledger.allows(&seal), Ok(()));
    // Bidders know the later of two calendars by this count.
    assert!(ledger.deployments()[0].moves().total() > count);
}

#[test]
fn after_an_outage_the_closes_catch_up_with_a_later_schedule_and_none_comes_forward() {
    for period_s in [10, 3600] {
        let mut ledger = every_300_s();
        set(&mut ledger, from(3, 900, period_s)).unwrap();
        let outage = move_close(&ledger, window(0).shard(0), at(1000));
        ledger.apply(&outage).unwrap();
        let told: [Time; 120] = closes(&ledger);
        assert!(told.is_sorted_by(|one, next| one < next));
        assert_eq!(told[119], at(900 + 116 * period_s));
        for close in &told[..10] {
            assert_eq!(closes(&ledger), [*close]);
            agree_on_a_round(&mut ledger);
        }
    }
}

#[test]
fn only_schedules_that_are_still_needed_count_towards_the_limit() {
    let mut ledger = every_300_s();
    let next = |round| from(round, 300 * round, 300);
    let most = Schedules::COUNT_MAX as u64;
    for round in 1..most {
        set(&mut ledger, next(round)).unwrap();
    }
    assert!(set(&mut ledger, next(most)).is_err());
    agree_on_a_round(&mut ledger);
    set(&mut ledger, next(most)).unwrap();
}
