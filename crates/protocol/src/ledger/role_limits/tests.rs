use super::*;
use crate::{
    account::{Appointment, Mandate, RoleBudget},
    fixtures::{CAPACITY, QUOTA, bidder_key, ledger, motion, party, succession},
    ledger::Ledger,
    motion::{Bidder, Change},
};

const DEFAULT: Quota = Quota {
    is_default: true,
    slots: 1,
    ..QUOTA
};

fn enact(ledger: &mut Ledger, change: Change) {
    ledger.apply(&motion(ledger, change)).unwrap();
}

fn limit(bids: Option<u64>, sheets: Option<u64>) -> Change {
    let choice = QuotaChoice {
        bids,
        sheets,
        ..QuotaChoice::default()
    };
    Change::Limit {
        deployment: 0,
        capacity: None,
        roles: vec![(0, choice)],
        quotas: Vec::new(),
    }
}

fn admit(party: Party, quota: Quota) -> Change {
    let key = bidder_key(party).public().clone();
    Change::Admit {
        deployment: 0,
        bidders: vec![Bidder { party, key, quota }],
    }
}

fn appoint(serial: u64, quota: Quota) -> Change {
    let budget = |(role, name): (u8, &str)| RoleBudget {
        name: name.into(),
        role,
        parties: 1,
        quota,
    };
    let mandate = Mandate {
        suspensions_max: 0,
        key: bidder_key(party(99)).public().clone(),
        first_number: 1000,
        budget: [(0, "carrier"), (1, "shipper")].map(budget).into(),
    };
    Change::Registrar {
        deployment: 0,
        appointment: Appointment {
            serial,
            mandate: Some(mandate),
            revoke_from: None,
            lifts_suspensions: false,
        },
    }
}

/// Its bids and its sheets.
fn numbers(ledger: &Ledger, party: Party, round: u64) -> (u64, u64) {
    let quota = ledger.deployments()[0].quotas(round)[&party];
    (quota.bids, quota.sheets)
}

#[test]
fn a_roles_limit_reaches_members_of_whom_the_motion_did_not_know() {
    let mut ledger = ledger(1);
    let made_before = limit(None, Some(7));
    enact(
        &mut ledger,
        admit(
            party(8),
            Quota {
                bids: 3,
                is_default: false,
                ..DEFAULT
            },
        ),
    );
    enact(&mut ledger, made_before);
    assert_eq!(numbers(&ledger, party(8), 1), (3, QUOTA.sheets));
    assert_eq!(numbers(&ledger, party(8), 2), (3, 7));
    assert_eq!(numbers(&ledger, party(0), 2), (QUOTA.bids, 7));

    enact(&mut ledger, limit(Some(5), None));
    enact(&mut ledger, admit(party(9), DEFAULT));
    assert_eq!(numbers(&ledger, party(9), 2), (5, 7));
    let of_another_role = Party { number: 9, role: 1 };
    enact(&mut ledger, admit(of_another_role, DEFAULT));
    assert_eq!(
        numbers(&ledger, of_another_role, 2),
        (QUOTA.bids, QUOTA.sheets)
    );
    enact(
        &mut ledger,
        admit(
            party(10),
            Quota {
                bids: 2,
                is_default: false,
                ..DEFAULT
            },
        ),
    );
    assert_eq!(numbers(&ledger, party(10), 2), (2, QUOTA.sheets));
}

#[test]
fn it_reaches_the_registrars_budget_and_the_next_one() {
    let mut ledger = ledger(1);
    let sheets = |ledger: &Ledger| {
        let budget = ledger.deployments()[0].registrar().budget();
        Vec::from_iter(budget.iter().map(|it| it.quota.sheets))
    };
    enact(&mut ledger, appoint(0, QUOTA));
    enact(&mut ledger, limit(None, Some(7)));
    assert_eq!(sheets(&ledger), [7, QUOTA.sheets]);
    enact(&mut ledger, appoint(1, DEFAULT));
    assert_eq!(sheets(&ledger), [7, QUOTA.sheets]);
}

#[test]
fn it_outlasts_a_new_version_whose_defaults_change_the_other_numbers() {
    let mut ledger = ledger(1);
    enact(&mut ledger, admit(party(8), DEFAULT));
    enact(&mut ledger, limit(None, Some(7)));
    let mut next = succession(&ledger, 0, |_| {});
    next.defaults = [(0, Quota { bids: 9, ..DEFAULT })].into();
    enact(&mut ledger, Change::Succeed(next.into()));
    assert_eq!(numbers(&ledger, party(8), 2), (9, 7));
}

#[test]
fn it_is_refused_unless_all_members_fit_and_so_is_a_newcomer_under_it() {
    let mut ledger = ledger(1);
    let members = ledger.deployments()[0].admissions().len() as u64;
    let most = CAPACITY.bids / members;
    assert!(ledger.allows_change(&limit(Some(most + 1), None)).is_err());
    enact(&mut ledger, limit(Some(most), None));
    let tiny = Quota { bids: 0, ..DEFAULT };
    assert!(ledger.allows_change(&admit(party(8), tiny)).is_err());
}
