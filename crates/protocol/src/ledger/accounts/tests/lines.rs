//! Numbers and revocations across a rule's versions.

use super::*;
use crate::limits::{Capacity, Quota};

const ROLES: [&str; 2] = ["carrier", "shipper"];
const SMALL: Quota = Quota { slots: 1, ..QUOTA };
const OLD: DeploymentId = 1;
const NEW: DeploymentId = 2;
const NEWEST: DeploymentId = 3;

/// Three deployments that nothing links yet.
struct Market(Ledger);

impl Market {
    fn new() -> Self {
        let mut market = Self(ledger(1));
        for name in ["old", "new", "newest"] {
            let mut program = Box::new(market.0.deployments()[0].program.clone());
            program.name = name.into();
            program.capacity = Capacity::UNLIMITED;
            let schedule = Schedule::BY_HAND;
            market.enact(Change::Deploy { program, schedule }).unwrap();
        }
        market.appoint(OLD, Some(FIRST_NUMBER), None);
        market
    }

    fn version(&self, id: DeploymentId) -> &Deployment {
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
            serial: self.version(deployment).registrar.appointments,
            mandate: first_number.map(|first_number| Mandate {
                key: key("registrar").public().clone(),
                first_number,
                budget: vec![budget(0), budget(1)],
            }),
            revoke_from,
        };
        self.enact(Change::Registrar {
            deployment,
            appointment,
        })
        .unwrap();
    }

    fn acceptance(&self, id: DeploymentId, owner: &Owner) -> AccountEntry {
        let declaration = owner.declare(Some(Application {
            deployment: self.version(id).program.name.clone(),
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
        let version = self.version(id);
        let parties = owner
            .keys
            .iter()
            .filter_map(|(_, key)| version.party_with_key(key.public()));
        parties
            .filter(|it| !version.is_revoked(*it))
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

    /// As `admin succeed` makes it.
    fn succession(&self, deployment: DeploymentId, successor: DeploymentId) -> Change {
        let [old, new] = [deployment, successor].map(|id| self.version(id));
        let mut bidders = Vec::new();
        for (party, quota) in old.quotas(u64::MAX) {
            let key = old.admission(party).unwrap().key.clone();
            bidders.push(Bidder { party, key, quota });
        }
        bidders.retain(|it| new.party_with_key(&it.key).is_none());
        let numbers = self.0.numbers_in_successor(old, new, &bidders, |_| true);
        for (bidder, number) in bidders.iter_mut().zip(numbers) {
            bidder.party.number = number.unwrap();
        }
        Change::Succeed {
            deployment,
            successor,
            bidders,
        }
    }

    fn succeed(&mut self, old: DeploymentId, new: DeploymentId) {
        self.enact(self.succession(old, new)).unwrap();
    }

    /// `Gone` is 1000 and revoked, and `Broker` is 1001, when the new version gets its registrar.
    fn with_a_gap(mut self) -> Self {
        self.join(OLD, &carrier("Gone")).unwrap();
        self.join(OLD, &carrier("Broker")).unwrap();
        self.revoke(OLD, 1000);
        self.succeed(OLD, NEW);
        self.appoint(NEW, Some(FIRST_NUMBER), None);
        self
    }
}

fn carrier(company: &str) -> Owner {
    Owner::new(company, &["carrier"])
}

fn in_both_roles(company: &str) -> Owner {
    Owner::new(company, &ROLES).next()
}

#[test]
fn a_revoked_key_gets_into_no_version_by_any_door() {
    let mut market = Market::new().with_a_gap();
    market.succeed(NEW, NEWEST);
    market.appoint(NEWEST, Some(FIRST_NUMBER), None);
    let gone = carrier("Gone").next();
    for deployment in [NEW, NEWEST] {
        assert_refused(market.join(deployment, &gone), "is revoked");
        let bidders = vec![Bidder {
            party: party(7),
            key: gone.keys[0].1.public().clone(),
            quota: SMALL,
        }];
        assert_refused(
            market.enact(Change::Admit {
                deployment,
                bidders,
            }),
            "is revoked",
        );
    }
    assert_eq!(market.join(NEWEST, &carrier("Late")), Ok(vec![1002]));
    market.revoke(NEWEST, 1002);
    assert_refused(market.join(OLD, &carrier("Late").next()), "is revoked");
}

#[test]
fn a_succession_revokes_a_key_that_joined_the_successor_beforehand() {
    let mut market = Market::new();
    market.join(OLD, &carrier("Gone")).unwrap();
    market.revoke(OLD, 1000);
    market.succeed(OLD, NEW);
    market.appoint(NEWEST, Some(FIRST_NUMBER), None);
    market.join(NEWEST, &carrier("Gone").next()).unwrap();
    market.succeed(NEW, NEWEST);
    assert!(market.numbers(NEWEST, &carrier("Gone")).is_empty());
}

#[test]
fn no_number_is_given_twice_and_an_account_keeps_its_own() {
    let mut market = Market::new().with_a_gap();
    assert_eq!(
        market.join(NEW, &in_both_roles("Broker")),
        Ok(vec![1001; 2])
    );
    assert_eq!(market.join(NEW, &carrier("New")), Ok(vec![1002]));
    assert_eq!(market.join(OLD, &carrier("Late")), Ok(vec![1003]));
    // Now no registrar's numbers include theirs.
    market.appoint(OLD, None, None);
    market.appoint(NEW, Some(5000), None);
    assert_eq!(market.join(NEW, &in_both_roles("New")), Ok(vec![1002; 2]));
    assert_eq!(market.join(NEW, &in_both_roles("Late")), Ok(vec![1003; 2]));
}

#[test]
fn a_dismissal_revokes_the_parties_that_an_earlier_version_numbered() {
    let mut market = Market::new().with_a_gap();
    market.appoint(NEW, None, Some(1001));
    assert!(market.numbers(NEW, &carrier("Broker")).is_empty());
}

#[test]
fn a_succession_gives_no_two_accounts_one_number() {
    let mut market = Market::new();
    market.appoint(NEW, Some(FIRST_NUMBER), None);
    let [first, second, third] = ["First", "Second", "Third"].map(carrier);
    for owner in [&first, &second, &third] {
        market.join(OLD, owner).unwrap();
    }
    let approved_before = market.succession(OLD, NEW);
    market
        .join(NEW, &Owner::new("Shipper", &["shipper"]))
        .unwrap();
    assert_refused(market.enact(approved_before), "share one");
    market.join(NEW, &carrier("Namesake")).unwrap();
    market.succeed(OLD, NEW);
    let numbers = [&first, &second, &third].map(|it| market.numbers(NEW, it));
    assert_eq!(numbers, [[1003], [1004], [1002]]);
    market.appoint(NEW, None, Some(1004));
    assert!(market.numbers(NEW, &second).is_empty());
}

#[test]
fn a_succession_gives_bare_keys_that_shared_a_number_one_new_number() {
    let mut market = Market::new();
    market.admit(OLD, 5, 0, "Broker carrier");
    market.admit(OLD, 5, 1, "Broker shipper");
    market.admit(NEW, 5, 0, "a stranger");
    market.succeed(OLD, NEW);
    assert_eq!(
        market.numbers(NEW, &in_both_roles("Broker")),
        [FIRST_NUMBER; 2]
    );
}

#[test]
fn an_adopted_party_gets_a_further_role_once_its_number_is_the_registrars() {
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
    assert_refused(market.join(OLD, &namesake), "two numbers");

    market.admit(NEW, 5, 0, "a stranger");
    market.succeed(OLD, NEW);
    assert_eq!(market.numbers(NEW, &broker), [FIRST_NUMBER; 2]);
}

#[test]
fn a_dismissal_revokes_no_key_that_the_administrators_admitted() {
    let mut market = Market::new();
    market.appoint(NEWEST, Some(FIRST_NUMBER), None);
    market.join(NEWEST, &carrier("Guest")).unwrap();
    market.admit(OLD, 1500, 0, "Guest carrier");
    market.admit(OLD, 1501, 0, "a bare key");
    market.appoint(OLD, Some(2000), None);
    market.join(OLD, &carrier("Fake")).unwrap();
    market.succeed(OLD, NEW);
    for version in [NEW, OLD] {
        market.appoint(version, None, Some(FIRST_NUMBER));
        assert_eq!(
            Vec::from_iter(market.version(version).admissions().revoked()),
            [party(2000)]
        );
    }
}

#[test]
#[should_panic(expected = "a stranger's number keeps it from a further role")]
fn an_adopted_party_gets_a_further_role_although_a_stranger_has_its_number_there() {
    let mut market = Market::new();
    market.admit(OLD, 6, 0, "bare key");
    market.admit(OLD, 6, 1, "a stranger");
    market.appoint(OLD, Some(5), None);
    let owner = Owner {
        adopts: Some(key("bare key")),
        adopted_seed: Some([0; 32]),
        ..Owner::new("Namesake", &ROLES)
    };
    market
        .join(OLD, &owner)
        .expect("a stranger's number keeps it from a further role");
}
