//! The ledger's rules for a window that has several shards and one close, and for a revocation there.

use super::{Entry, Ledger, Rejection, WindowState};
use crate::{
    fixtures::*,
    limits::{Capacity, Quota},
    motion::{Bidder, Change, Schedule},
    party_seal::{PARTY_SEAL_SHEETS_MAX, PartySeal},
};
use bulkhead_primitives::{Digest, OperatorId, Party, Shard, Time, Window};
use std::{ops::Range, time::Duration};

const FIRST: Window = Window {
    deployment: 0,
    round: 0,
    stage: 0,
};
const SECOND: Window = Window { round: 1, ..FIRST };
const SCHEDULE: Schedule = Schedule {
    round: 0,
    close: Time {
        unix_micros: 1 << 40,
    },
    period: Duration::from_secs(20),
};

fn enact(ledger: &mut Ledger, change: Change) -> Result<(), Rejection> {
    ledger.apply(&motion(ledger, change))
}

fn reschedule(ledger: &mut Ledger, schedule: Schedule) -> Result<(), Rejection> {
    let change = Change::Reschedule {
        deployment: 0,
        schedule,
    };
    enact(ledger, change)
}

fn scheduled() -> Ledger {
    let mut ledger = ledger(2);
    reschedule(&mut ledger, SCHEDULE).unwrap();
    ledger
}

fn seal(ledger: &mut Ledger, shard: Shard, signers: Range<u8>) {
    for signer in signers.map(OperatorId) {
        let entry = Entry::Seal(held_seal(ledger, shard, signer));
        ledger.apply(&entry).unwrap();
    }
}

fn seconds_late(seconds: u64) -> Time {
    SCHEDULE.close + Duration::from_secs(seconds)
}

fn report_outage(ledger: &mut Ledger, shard: Shard) -> Result<(), Rejection> {
    ledger.apply(&move_close(ledger, shard, seconds_late(35)))
}

#[test]
fn a_move_from_a_shard_without_a_seal_deletes_those_of_all_shards_and_later_windows() {
    let mut ledger = scheduled();
    let old = Entry::Seal(held_seal(&ledger, FIRST.shard(0), OperatorId(0)));
    for window in [FIRST, SECOND] {
        seal(&mut ledger, window.shard(0), 0..5);
    }
    assert!(report_outage(&mut ledger, FIRST.shard(0)).is_err());
    report_outage(&mut ledger, FIRST.shard(1)).unwrap();

    let closes = [FIRST, SECOND].map(|window| ledger.deployments()[0].close_of(window));
    assert_eq!(closes, [35, 45].map(seconds_late));
    assert_eq!(ledger.apply(&old), Err(Rejection::Superseded));
    for window in [FIRST, SECOND] {
        seal(&mut ledger, window.shard(1), 0..5);
        assert_eq!(ledger.deployments()[0].stand(window), WindowState::Open);
        seal(&mut ledger, window.shard(0), 0..5);
        assert_eq!(ledger.deployments()[0].stand(window), WindowState::Agreed);
    }
}

#[test]
fn a_move_leaves_the_seals_of_earlier_windows() {
    let mut ledger = scheduled();
    seal(&mut ledger, FIRST.shard(0), 0..5);
    report_outage(&mut ledger, SECOND.shard(1)).unwrap();
    seal(&mut ledger, FIRST.shard(1), 0..5);
    assert_eq!(ledger.deployments()[0].stand(FIRST), WindowState::Agreed);
}

#[test]
fn reports_of_two_shards_on_one_close_make_one_move() {
    let mut ledger = scheduled();
    let slower = move_close(&ledger, FIRST.shard(0), seconds_late(38));
    report_outage(&mut ledger, FIRST.shard(1)).unwrap();
    assert!(ledger.apply(&slower).is_err());
}

#[test]
fn a_new_schedule_leaves_alone_all_shards_of_a_window_that_has_a_seal_in_any() {
    let mut ledger = scheduled();
    let made =
        [FIRST, SECOND].map(|it| Entry::Seal(held_seal(&ledger, it.shard(0), OperatorId(0))));
    seal(&mut ledger, FIRST.shard(1), 0..1);
    let later = Schedule {
        close: seconds_late(60),
        ..SCHEDULE
    };
    assert!(reschedule(&mut ledger, later).is_err());
    let slower = Schedule {
        period: 2 * SCHEDULE.period,
        ..SCHEDULE
    };
    reschedule(&mut ledger, slower).unwrap();
    assert_eq!(ledger.apply(&made[0]), Ok(()));
    assert_eq!(ledger.apply(&made[1]), Err(Rejection::Superseded));
}

/// Administrators who are told that a motion is declined take that for final.
#[test]
fn a_listing_is_refused_for_good_only_once_the_window_is_agreed() {
    let mut ledger = scheduled();
    let list = |ledger: &mut Ledger| {
        let listed = ledger.deployments()[0].auctions(0);
        let change = Change::List {
            deployment: 0,
            round: 0,
            first: listed.len() as u32,
            parameters: vec![listed[0].to_vec()],
        };
        enact(ledger, change)
    };
    seal(&mut ledger, FIRST.shard(0), 0..5);
    assert_eq!(
        list(&mut ledger),
        Err(Rejection::NotNow("the round is closing"))
    );
    report_outage(&mut ledger, FIRST.shard(1)).unwrap();
    assert_eq!(list(&mut ledger), Ok(()));
    for index in 0..2 {
        seal(&mut ledger, FIRST.shard(index), 0..5);
    }
    assert_eq!(
        list(&mut ledger),
        Err(Rejection::Invalid("the round has closed"))
    );
}

/// Five operators list these sheets in each open window of the deployment.
fn seal_party(ledger: &mut Ledger, deployment: usize, party: Party, sheets: &[Digest]) {
    let deployment = ledger.deployments()[deployment].clone();
    for window in deployment.windows() {
        let seal = PartySeal {
            shard: deployment
                .program
                .first_sharding()
                .intake_shard(party)
                .in_window(window),
            party,
            incarnation: 0,
            sheets: sheets.to_vec(),
        };
        for signer in (0..5).map(OperatorId) {
            let entry = Entry::PartySeal(sign(ledger, signer, seal.clone()));
            ledger.apply(&entry).unwrap();
        }
    }
}

fn revoke(ledger: &mut Ledger, party: Party) {
    let change = Change::Revoke {
        deployment: 0,
        party,
    };
    enact(ledger, change).unwrap();
}

#[test]
fn an_agreements_digest_waits_for_every_shard_and_covers_what_is_struck() {
    let digest_with = |listed: &[Digest]| {
        let mut ledger = scheduled();
        revoke(&mut ledger, party(1));
        seal_party(&mut ledger, 0, party(1), listed);
        seal(&mut ledger, FIRST.shard(0), 0..5);
        assert_eq!(ledger.agreement_digest(FIRST), None);
        seal(&mut ledger, FIRST.shard(1), 0..5);
        ledger.agreement_digest(FIRST).unwrap()
    };
    assert_eq!(digest_with(&[]), digest_with(&[]));
    assert_ne!(digest_with(&[]), digest_with(&[Digest::ZERO]));
}

#[test]
fn a_party_that_has_filled_the_largest_default_quota_is_sealed_in_one_of_four_shards() {
    let mut ledger = ledger(4);
    let capacity = Capacity {
        sheets: 2 * PARTY_SEAL_SHEETS_MAX,
        ..CAPACITY
    };
    let change = Change::Limit {
        deployment: 0,
        capacity: Some(capacity),
        roles: Vec::new(),
        quotas: Vec::new(),
    };
    enact(&mut ledger, change).unwrap();
    let party = party(7);
    let quota = Quota {
        sheets: PARTY_SEAL_SHEETS_MAX,
        slots: 0,
        ..QUOTA
    };
    let change = Change::Admit {
        deployment: 0,
        bidders: vec![Bidder {
            party,
            key: bidder_key(party).public().clone(),
            quota,
        }],
    };
    enact(&mut ledger, change).unwrap();
    revoke(&mut ledger, party);
    let id = |number: u64| Digest::of("sheet", &number);
    let sheets: Vec<_> = (0..quota.sheets).map(id).collect();
    seal_party(&mut ledger, 0, party, &sheets);
    assert!(ledger.is_party_sealed(0, party));
    let is_struck = |number| ledger.strikes(FIRST.shard(3), party, &id(number));
    assert_eq!(
        [quota.sheets - 1, quota.sheets].map(is_struck),
        [false, true]
    );
}

#[test]
fn two_false_clocks_do_not_date_a_close() {
    use crate::fixtures::{held_as, held_seal};
    let at = |unix_micros| Some(bulkhead_primitives::Time { unix_micros });
    let window = bulkhead_primitives::Window::first(0);
    for (lie, expected) in [(None, 10), (at(0), 10), (at(u64::MAX), 30)] {
        let mut ledger = crate::fixtures::ledger(1);
        for (signer, clock) in (0..).zip([lie, at(30), at(10), lie, at(20)]) {
            assert_eq!(ledger.deployments()[0].closed_at(window), None);
            let signer = bulkhead_primitives::OperatorId(signer);
            let mut seal = held_seal(&ledger, window.shard(0), signer).seal.statement;
            seal.clock = clock;
            ledger
                .apply(&Entry::Seal(held_as(&ledger, signer, seal)))
                .unwrap();
        }
        assert_eq!(ledger.deployments()[0].closed_at(window), at(expected));
    }
}
