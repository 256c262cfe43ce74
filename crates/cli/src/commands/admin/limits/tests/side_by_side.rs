//! Two changes that each fit, of which one still awaits other operators' approval.

use super::*;
use crate::commands::admin::side_by_side::check;
use bulkhead_protocol::account::{Appointment, Mandate, RoleBudget};

/// A ledger, an admission that fills its window, and a window that is a tenth as long.
fn two_changes() -> (Ledger, [Change; 1], [Change; 1]) {
    let (ledger, _) = deployed_far(&source_of("capacity"), 600);
    let deployment = &ledger.deployments()[1];
    let with_key = |party| (party, fixtures::bidder_key(party).public().clone());
    let keys = Vec::from_iter(first_carriers(40).into_iter().map(with_key));
    let (_, batches) = plan_batches(deployment, &keys, QuotaOptions::default()).unwrap();
    let admission = Change::Admit {
        deployment: 1,
        bidders: batches.concat(),
    };
    let haste = period(&ledger, 60);
    (ledger, [admission], [haste])
}

fn period(ledger: &Ledger, seconds: u64) -> Change {
    let schedule = Schedule {
        period: Duration::from_secs(seconds),
        ..ledger.deployments()[1].schedule
    };
    Change::Reschedule {
        deployment: 1,
        schedule,
    }
}

#[test]
fn whoever_has_approved_either_refuses_the_other() {
    let (ledger, admission, haste) = two_changes();
    for (first, second) in [(&admission, &haste), (&haste, &admission)] {
        check(&ledger, &[], first).unwrap();
        let refusal = format!("{:#}", check(&ledger, first, second).unwrap_err());
        assert!(
            refusal.contains("may not fit its window of 60 s"),
            "{refusal}"
        );
    }
}

#[test]
fn a_motion_that_was_made_before_the_other_was_enacted_gets_no_approval() {
    let (mut ledger, [admission], haste) = two_changes();
    enact(&mut ledger, admission);
    assert!(check(&ledger, &[], &haste).is_err());
}

#[test]
fn nobody_counts_on_a_longer_window_that_may_never_be_enacted() {
    let (ledger, admission, [haste]) = two_changes();
    assert!(check(&ledger, &[haste, period(&ledger, 1200)], &admission).is_err());
    check(&ledger, &[period(&ledger, 1200)], &admission).unwrap();
}

#[test]
fn a_command_may_be_repeated_while_its_approval_stands() {
    let (ledger, admission, haste) = two_changes();
    check(&ledger, &[admission.clone(), haste].concat(), &admission).unwrap();
}

#[test]
#[should_panic(expected = "the window is too short for the registrar's budget")]
fn a_window_stays_long_enough_for_those_whom_the_registrar_may_still_admit() {
    let (mut ledger, [admission], haste) = two_changes();
    let Bidder { key, quota, .. } = admission.bidders()[0].clone();
    let budget = vec![RoleBudget {
        name: "carrier".into(),
        role: 0,
        parties: 40,
        quota,
    }];
    let appointment = Appointment {
        serial: 0,
        mandate: Some(Mandate {
            key,
            first_number: 0,
            budget,
        }),
        revoke_from: None,
    };
    enact(
        &mut ledger,
        Change::Registrar {
            deployment: 1,
            appointment,
        },
    );
    assert!(
        check(&ledger, &[], &haste).is_err(),
        "the window is too short for the registrar's budget"
    );
}
