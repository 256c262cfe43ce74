//! What is chosen for a role holds for those who come later.

use super::*;
use bulkhead_protocol::account::{Appointment, Mandate, RoleBudget};

fn carriers(numbers: std::ops::Range<u32>) -> Vec<Party> {
    numbers.map(|number| Party { role: 0, number }).collect()
}

fn for_carriers(ledger: &Ledger, interface: &Interface, options: QuotaOptions) -> Result<Limits> {
    let deployment = &ledger.deployments()[1];
    let names = ["carrier".into()];
    Limits::of(
        deployment,
        interface,
        &names,
        options,
        RoomOptions::default(),
    )
}

fn sheets(count: u64) -> QuotaOptions {
    QuotaOptions {
        sheets: Some(count),
        ..QuotaOptions::default()
    }
}

#[test]
fn a_role_that_grows_keeps_its_chosen_number_and_shares_the_others() {
    let (mut ledger, interface) = deployed("lane");
    admit(&mut ledger, &carriers(0..40), QuotaOptions::default());
    let bids_before = ledger.deployments()[1].quotas(2)[&carriers(0..1)[0]].bids;
    let limits = for_carriers(&ledger, &interface, sheets(7)).unwrap();
    let change = limits.change(&ledger.deployments()[1]);
    enact(&mut ledger, change);
    assert!(limits.are_in_force(&ledger.deployments()[1]));

    admit(&mut ledger, &carriers(100..300), QuotaOptions::default());
    let two_slots = QuotaOptions {
        slots: Some(2),
        ..QuotaOptions::default()
    };
    admit(&mut ledger, &carriers(300..301), two_slots);
    let quotas = ledger.deployments()[1].quotas(2);
    assert_eq!(quotas.len(), 241);
    assert!(
        quotas
            .values()
            .all(|it| it.sheets == 7 && it.bids < bids_before)
    );
}

#[test]
fn a_roles_limit_must_leave_room_for_the_registrars_budget() {
    let (mut ledger, interface) = deployed("lane");
    let planned = plan(&ledger.deployments()[1], &carriers(0..100), sheets(3)).unwrap();
    let budget = RoleBudget {
        name: "carrier".into(),
        role: 0,
        parties: 100,
        quota: planned.newcomers[0].1,
    };
    let mandate = Mandate {
        suspensions_max: 0,
        key: fixtures::bidder_key(fixtures::party(0)).public().clone(),
        first_number: 1000,
        budget: vec![budget],
    };
    let appointment = Appointment {
        serial: 0,
        mandate: Some(mandate),
        revoke_from: None,
        lifts_suspensions: false,
    };
    enact(
        &mut ledger,
        Change::Registrar {
            deployment: 1,
            appointment,
        },
    );
    let too_many = ledger.deployments()[1].capacity().sheets / 50;
    let refusal = for_carriers(&ledger, &interface, sheets(too_many))
        .err()
        .unwrap();
    assert!(
        refusal
            .to_string()
            .contains("100 parties that the registrar")
    );
    let limits = for_carriers(&ledger, &interface, sheets(4)).unwrap();
    assert!(!limits.are_in_force(&ledger.deployments()[1]));
}

#[test]
fn a_retired_rule_still_admits() {
    let (mut ledger, _) = deployed("lane");
    admit(&mut ledger, &carriers(0..64), QuotaOptions::default());
    enact(&mut ledger, Change::Retire { deployment: 1 });
    // Its last round is not open yet, so the others can make room there.
    admit(&mut ledger, &carriers(64..200), QuotaOptions::default());
    assert_eq!(ledger.deployments()[1].quotas(2).len(), 200);
    close_a_round(&mut ledger);
    let planned = plan(
        &ledger.deployments()[1],
        &carriers(200..260),
        QuotaOptions {
            bids: Some(1),
            slots: Some(1),
            ..sheets(1)
        },
    );
    assert_eq!(planned.unwrap().room.lowered, []);
}
