//! An account's one number, in all its roles and deployments.

use super::*;
use crate::{
    fixtures::raise_protocol,
    limits::{Capacity, Quota},
};

const ROLES: [&str; 2] = ["carrier", "shipper"];
const SMALL: Quota = Quota { slots: 1, ..QUOTA };
const OLD: DeploymentId = 1;
const NEW: DeploymentId = 2;

/// Two deployments.
struct Market(Ledger);

impl Market {
    fn new() -> Self {
        let mut market = Self(ledger(1));
        for name in ["old", "new"] {
            let mut program = Box::new(market.0.deployments()[0].program.clone());
            program.name = name.into();
            program.capacity = Capacity::UNLIMITED;
            let schedule = Schedule::BY_HAND;
            market.enact(Change::Deploy { program, schedule }).unwrap();
        }
        market.appoint(OLD, Some(FIRST_NUMBER), None);
        market
    }

    fn deployment(&self, id: DeploymentId) -> &Deployment {
        self.0.deployment(id).unwrap()
    }

    fn enact(&mut self, change: Change) -> Result<(), Rejection> {
        self.0.apply(&motion(&self.0, change))
    }

    fn appoint(
        &mut self,
        deployment: DeploymentId,
        first_number: Option<u32>,
        revoke_from: Option<u32>,
    ) {
        let budget = |role: u8| RoleBudget {
            name: ROLES[usize::from(role)].into(),
            role,
            parties: 9,
            quota: SMALL,
        };
        let appointment = Appointment {
            serial: self.deployment(deployment).registrar.appointments,
            mandate: first_number.map(|first_number| Mandate {
                suspensions_max: 0,
                key: key("registrar").public().clone(),
                first_number,
                budget: vec![budget(0), budget(1)],
            }),
            revoke_from,
            lifts_suspensions: false,
        };
        self.enact(Change::Registrar {
            deployment,
            appointment,
        })
        .unwrap();
    }

    fn acceptance(&self, id: DeploymentId, owner: &Owner) -> AccountEntry {
        let declaration = owner.declare(Some(Application {
            deployment: self.deployment(id).program.name.clone(),
            adopts: owner.adopts.as_ref().map(|it| it.public().to_bytes()),
        }));
        let genesis = self.0.roster().genesis();
        AccountEntry::Accepted(Acceptance::new(
            genesis,
            id,
            vec![declaration],
            &key("registrar"),
        ))
    }

    /// Gives its numbers there.
    fn join(&mut self, id: DeploymentId, owner: &Owner) -> Result<Vec<u32>, Rejection> {
        self.0.apply(&Entry::Account(self.acceptance(id, owner)))?;
        Ok(self.numbers(id, owner))
    }

    fn numbers(&self, id: DeploymentId, owner: &Owner) -> Vec<u32> {
        let deployment = self.deployment(id);
        let parties = owner
            .keys
            .iter()
            .filter_map(|(_, key)| deployment.party_with_key(key.public()));
        parties
            .filter(|it| !deployment.is_revoked(*it))
            .map(|it| it.number)
            .collect()
    }

    fn admit(&mut self, deployment: DeploymentId, number: u32, role: u8, name: &str) {
        let bidders = vec![Bidder {
            party: Party { number, role },
            key: key(name).public().clone(),
            quota: SMALL,
        }];
        self.enact(Change::Admit {
            deployment,
            bidders,
        })
        .unwrap();
    }

    fn revoke(&mut self, deployment: DeploymentId, number: u32) {
        let party = party(number);
        self.enact(Change::Revoke { deployment, party }).unwrap();
    }
}

fn carrier(company: &str) -> Owner {
    Owner::new(company, &["carrier"])
}

fn in_both_roles(company: &str) -> Owner {
    Owner::new(company, &ROLES).next()
}

#[test]
fn no_number_is_given_twice_and_an_account_keeps_its_own_in_every_role_and_deployment() {
    let mut market = Market::new();
    market.join(OLD, &carrier("Gone")).unwrap();
    market.join(OLD, &carrier("Broker")).unwrap();
    market.revoke(OLD, 1000);
    assert_refused(market.join(OLD, &carrier("Gone").next()), "is revoked");
    market.appoint(NEW, Some(FIRST_NUMBER), None);
    assert_eq!(
        market.join(NEW, &in_both_roles("Broker")),
        Ok(vec![1001; 2])
    );
    assert_eq!(market.join(NEW, &carrier("New")), Ok(vec![1002]));
    assert_eq!(market.join(OLD, &carrier("Late")), Ok(vec![1003]));
    // Now the registrar's numbers include neither's, and one below them may be meant for somebody else.
    market.appoint(NEW, Some(5000), None);
    assert_eq!(market.join(NEW, &in_both_roles("New")), Ok(vec![1002; 2]));
    assert_refused(market.join(NEW, &in_both_roles("Late")), "--first-number");
    market.appoint(NEW, Some(FIRST_NUMBER), None);
    assert_eq!(market.join(NEW, &in_both_roles("Late")), Ok(vec![1003; 2]));
}

#[test]
fn the_administrators_give_no_accounts_number_to_another_and_an_account_takes_none_that_they_once_gave()
 {
    let mut market = Market::new();
    market.join(OLD, &carrier("Guest")).unwrap();
    let bidders = vec![Bidder {
        party: Party {
            number: 1000,
            role: 1,
        },
        key: key("a stranger").public().clone(),
        quota: SMALL,
    }];
    let admission = Change::Admit {
        deployment: NEW,
        bidders: bidders.clone(),
    };
    assert_refused(market.enact(admission), "is an account's");
    // As an earlier release let them.
    market.0.state.deployments[NEW as usize].admit(&bidders, None);
    market.appoint(NEW, Some(FIRST_NUMBER), None);
    assert_eq!(market.join(NEW, &carrier("Guest").next()), Ok(vec![1001]));
}

#[test]
fn a_dismissal_reaches_an_old_number_that_the_registrar_has_admitted_since() {
    let mut market = Market::new();
    let [early, accomplice] = ["Early", "Accomplice"].map(carrier);
    for owner in [&early, &accomplice] {
        market.join(OLD, owner).unwrap();
    }
    market.appoint(NEW, Some(FIRST_NUMBER), None);
    assert_eq!(market.join(NEW, &early.next()), Ok(vec![1000]));
    assert_eq!(market.join(NEW, &carrier("Fake")), Ok(vec![1002]));
    assert_eq!(market.join(NEW, &accomplice.next()), Ok(vec![1001]));
    market.appoint(NEW, None, Some(1002));
    assert!(
        market
            .deployment(NEW)
            .admissions()
            .revoked()
            .eq([party(1001), party(1002)])
    );
}

#[test]
fn a_dismissal_revokes_no_key_that_the_administrators_admitted() {
    let mut market = Market::new();
    market.appoint(NEW, Some(FIRST_NUMBER), None);
    market.join(NEW, &carrier("Guest")).unwrap();
    market.admit(OLD, 1500, 0, "Guest carrier");
    market.admit(OLD, 1501, 0, "a bare key");
    market.appoint(OLD, Some(2000), None);
    market.join(OLD, &carrier("Fake")).unwrap();
    market.appoint(OLD, None, Some(FIRST_NUMBER));
    assert!(
        market
            .deployment(OLD)
            .admissions()
            .revoked()
            .eq([party(2000)])
    );
}

#[test]
fn an_adopted_party_gets_a_further_role_once_its_number_is_the_registrars_and_nobody_elses() {
    let mut market = Market::new();
    let mut adopting = |number, company| {
        let bare = format!("bare key of {company}");
        market.admit(OLD, number, 0, &bare);
        Owner {
            adopts: Some(key(&bare)),
            adopted_seed: Some([0; 32]),
            ..Owner::new(company, &ROLES)
        }
    };
    let broker = adopting(5, "Broker");
    let namesake = adopting(6, "Namesake");
    market.admit(OLD, 6, 1, "another shipper");
    assert_refused(market.join(OLD, &broker), "--first-number");
    market.appoint(OLD, Some(5), None);
    assert_eq!(market.join(OLD, &broker), Ok(vec![5; 2]));
    // With any other number it could win its own load.
    assert_refused(market.join(OLD, &namesake), "two numbers");
}

#[test]
fn only_who_had_no_part_in_an_appointment_is_late_for_it() {
    let mut market = Market::new();
    let appointment = Appointment {
        serial: 1,
        mandate: market.deployment(OLD).registrar.mandate.clone(),
        revoke_from: None,
        lifts_suspensions: false,
    };
    let change = Change::Registrar {
        deployment: OLD,
        appointment,
    };
    let id = market.0.next_motion(change.clone()).id();
    market.enact(change).unwrap();
    let are_late = [0, 6].map(|it| market.0.was_appointed_without(&[OperatorId(it)], id));
    assert_eq!(are_late, [false, true]);
}

fn numbered(company: &str, carrier_number: &'static str) -> Owner {
    Owner {
        carrier_number,
        ..carrier(company)
    }
}

/// On the first protocol, and on the second.
fn markets() -> [Market; 2] {
    let mut raised = Market::new();
    raise_protocol(&mut raised.0);
    [Market::new(), raised]
}

#[test]
fn a_carrier_number_has_one_account_however_it_is_spelt_until_that_is_revoked() {
    markets().into_iter().for_each(give_each_number_once);
}

fn give_each_number_once(mut market: Market) {
    market.appoint(NEW, Some(FIRST_NUMBER), None);
    let acme = numbered("Acme", "MC-012345");
    market.join(OLD, &acme).unwrap();
    for spelling in [
        "MC-012345",
        "mc 12345",
        "MC# 12,345",
        "MC No. 12345",
        "12345",
    ] {
        assert_refused(
            market.join(NEW, &numbered("Thief", spelling)),
            "that carrier number",
        );
    }
    for (company, number) in [
        ("Other", "USDOT 12345"),
        ("None", "n/a"),
        ("Neither", "n/a"),
    ] {
        market.join(OLD, &numbered(company, number)).unwrap();
    }
    let renumbered = numbered("Other", "MC12345").next();
    assert_refused(market.join(OLD, &renumbered), "that carrier number");
    let twins = ["One", "Two"].map(|it| numbered(it, "MC 7").declare(None));
    assert_refused(
        market.0.require_own_carrier_numbers(&twins),
        "that carrier number",
    );

    market.revoke(OLD, 1000);
    market
        .join(OLD, &numbered("Acme anew", "MC 12345"))
        .unwrap();
    assert_refused(market.join(NEW, &acme.next()), "that carrier number");
}

#[test]
fn the_directory_finds_a_company_by_the_start_of_its_name_or_by_its_number() {
    markets().into_iter().for_each(search_directory);
}

fn search_directory(mut market: Market) {
    for (company, number) in [
        ("The Acme Co.", "MC 1"),
        ("ACME Freight", "DOT 1"),
        ("Gone", "MC 2"),
        ("Zed", ""),
    ] {
        market.join(OLD, &numbered(company, number)).unwrap();
    }
    market.revoke(OLD, 1002);
    let found = |text: &str| {
        let lookup = Lookup::Search(text.into());
        let page = market
            .0
            .directory(market.deployment(OLD), &lookup, Onlooker::Other);
        Vec::from_iter(page.profiles.iter().map(|(party, _)| party.number))
    };
    let searches = ["acme", "Acme F", "mc-1", "1", "gone", "freight"];
    let expected: [&[u32]; 6] = [&[1000, 1001], &[1001], &[1000], &[1000, 1001], &[], &[]];
    assert_eq!(searches.map(found), expected);
}

#[test]
fn no_other_spelling_of_a_number_opens_a_second_account() {
    for (first, second) in [
        ("123456", "MC-123456"),
        ("MC-123456", "MC-123456-C"),
        ("MC-123456", "MC Number 123456"),
        ("MC-123456", "Docket MC-123456"),
        ("MC-123456", "123456.0"),
        ("MC-123456", "USDOT 7 / MC 123456"),
        ("MC 654321 / USDOT 2345678", "MC-654321"),
        ("MC 654321 / USDOT 2345678", "DOT 2345678"),
        ("Texas 123456", "MC-123456"),
    ] {
        let mut market = Market::new();
        market.join(OLD, &numbered("First", first)).unwrap();
        raise_protocol(&mut market.0);
        let again = market.join(OLD, &numbered("Second", second));
        assert_refused(again, "that carrier number");
    }
    let [_, mut market] = markets();
    let twins =
        [("One", "7"), ("Two", "MC 7")].map(|(it, number)| numbered(it, number).declare(None));
    let together = market.0.require_own_carrier_numbers(&twins);
    assert_refused(together, "that carrier number");
    let unknown = market.join(OLD, &numbered("Third", "MCC 123456"));
    assert_refused(unknown, "is a whole number after");
}

#[test]
fn accounts_that_share_a_number_from_the_first_protocol_keep_it() {
    let mut market = Market::new();
    market.appoint(NEW, Some(FIRST_NUMBER), None);
    let owners = [("A", "123456"), ("B", "MC-123456"), ("C", "MCC 123456")];
    let owners = owners.map(|(company, number)| numbered(company, number));
    for owner in &owners {
        market.join(OLD, owner).unwrap();
    }
    raise_protocol(&mut market.0);
    let snapshot = codec::decode(&codec::encode(&market.0.snapshot())).unwrap();
    market.0 = Ledger::restore(snapshot).unwrap();
    for owner in owners {
        market.join(NEW, &owner.next()).unwrap();
    }
}
