//! Two changes that each fit, of which one still awaits other operators' approval.

use super::*;
use bulkhead_deployment::side_by_side::check;
use bulkhead_protocol::account::{Appointment, Mandate, RoleBudget};

/// A ledger, an admission that fills its window, and a window that is a tenth as long.
fn two_changes() -> (Ledger, [Change; 1], [Change; 1]) {
    two_changes_at("1000")
}

/// At 100 Mbit/s, the admission's quotas have been cut to fit the longer window.
fn two_changes_at(mbit: &str) -> (Ledger, [Change; 1], [Change; 1]) {
    let (ledger, _) = deployed_for(&source_of("capacity"), 600, "60", mbit);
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
        ..ledger.deployments()[1].schedule()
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

fn budget_for(admission: &Change) -> Change {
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
            suspensions_max: 0,
            key,
            first_number: 0,
            budget,
        }),
        revoke_from: None,
        lifts_suspensions: false,
    };
    Change::Registrar {
        deployment: 1,
        appointment,
    }
}

#[test]
fn an_admission_gets_only_the_time_that_the_registrars_budget_leaves() {
    let (mut ledger, admission, _) = two_changes_at("100");
    enact(&mut ledger, budget_for(&admission[0]));
    let refusal = check(&ledger, &[], &admission).unwrap_err().to_string();
    assert!(
        refusal.contains("40 parties that the registrar"),
        "{refusal}"
    );
    admit(&mut ledger, &first_carriers(1), QuotaOptions::default());
    assert_eq!(overrun(&ledger), None);
}

#[test]
fn a_window_stays_long_enough_for_those_whom_the_registrar_may_still_admit() {
    let (mut ledger, [admission], haste) = two_changes();
    let appointment = [budget_for(&admission)];
    let before = ledger.clone();
    enact(&mut ledger, appointment[0].clone());
    assert!(
        check(&ledger, &[], &haste).is_err(),
        "the window is too short for the registrar's budget"
    );
    assert!(check(&before, &appointment, &haste).is_err());
    assert!(check(&before, &haste, &appointment).is_err());
}

/// Its open rounds are full, and its later ones almost empty.
fn with_lowered_quotas() -> (Ledger, [Change; 1]) {
    let (mut ledger, [admission], haste) = two_changes_at("100");
    let lower = |it: &Bidder| {
        (
            it.party,
            Quota {
                bids: 1,
                slots: 1,
                is_default: false,
                ..it.quota
            },
        )
    };
    let quotas = admission.bidders().iter().map(lower).collect();
    enact(&mut ledger, admission);
    enact(
        &mut ledger,
        Change::Limit {
            deployment: 1,
            capacity: None,
            roles: Vec::new(),
            quotas,
        },
    );
    (ledger, haste)
}

#[test]
fn a_shorter_period_waits_for_the_open_rounds_that_keep_higher_quotas() {
    let (mut ledger, haste) = with_lowered_quotas();
    for _ in 0..2 {
        let refusal = check(&ledger, &[], &haste).unwrap_err().to_string();
        assert!(refusal.contains("round 1 is open"), "{refusal}");
        close_a_round(&mut ledger);
    }
    check(&ledger, &[], &haste).unwrap();
}

/// The ledger must have room for them as it is.
fn admission_of(ledger: &Ledger, parties: &[Party]) -> Change {
    let with_key = |party: &Party| (*party, fixtures::bidder_key(*party).public().clone());
    let keys = Vec::from_iter(parties.iter().map(with_key));
    let deployment = &ledger.deployments()[1];
    let (room, batches) = plan_batches(deployment, &keys, QuotaOptions::default()).unwrap();
    assert_eq!(room.change(deployment), None);
    Change::Admit {
        deployment: 1,
        bidders: batches.concat(),
    }
}

/// Only a later round is forecast, so it gets the quotas of each open one.
fn assert_open_rounds_fit(ledger: &Ledger) {
    let deployment = &ledger.deployments()[1];
    for round in deployment.first_open().round..deployment.first_future_round() {
        let mut trial = ledger.clone();
        let limit = Change::Limit {
            deployment: 1,
            capacity: None,
            roles: Vec::new(),
            quotas: Vec::from_iter(deployment.quotas(round)),
        };
        enact(&mut trial, limit);
        assert!(
            overrun(&trial).is_none(),
            "an open round has the time of its earlier members given twice"
        );
    }
}

#[test]
fn newcomers_join_no_open_round_whose_time_is_taken() {
    let (mut ledger, _) = with_lowered_quotas();
    let admission = [admission_of(&ledger, &first_carriers(80)[40..])];
    while check(&ledger, &[], &admission).is_err() {
        assert!(close_a_round(&mut ledger) < 2, "they wait for good");
    }
    enact(&mut ledger, admission[0].clone());
    assert_open_rounds_fit(&ledger);
}

#[test]
fn nor_does_a_registrar_get_that_time_for_its_newcomers() {
    let (mut ledger, _) = with_lowered_quotas();
    let budget = [budget_for(&admission_of(
        &ledger,
        &first_carriers(80)[40..],
    ))];
    for _ in 0..2 {
        let refusal = check(&ledger, &[], &budget).unwrap_err().to_string();
        assert!(refusal.contains("round 1 is open"), "{refusal}");
        close_a_round(&mut ledger);
    }
    check(&ledger, &[], &budget).unwrap();
}
