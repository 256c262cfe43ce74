mod backups;
mod later_keys;
mod new_codes;
mod numbers;

use super::*;
use crate::{
    account::{Application, Appointment, Mandate, Profile, RoleBudget, WorkingKey},
    appeal::Appeal,
    fixtures::*,
    incarnation::Scope,
    ledger::{Entry, Snapshot},
    motion::Schedule,
    registry::{Lookup, Onlooker},
    sheet::{Sheet, are_signed},
    versions::{Grants, HighestGrants, Reserving},
};
use bulkhead_mpc_core::PadOwner;
use bulkhead_primitives::{Digest, OperatorId, Party, SecretKey, Window};
use bytes::Bytes;

const FIRST_NUMBER: u32 = 1000;

fn key(name: &str) -> SecretKey {
    SecretKey::from_seed(&Digest::of("a key", name).0)
}

fn appoint(ledger: &mut Ledger, registrar: Option<&str>, revoke_from: Option<u32>) {
    let budget = |name: &str, role| RoleBudget {
        name: name.into(),
        role,
        parties: 1,
        quota: QUOTA,
    };
    let appointment = Appointment {
        serial: ledger.deployments()[0].registrar.appointments,
        mandate: registrar.map(|name| Mandate {
            suspensions_max: 0,
            key: key(name).public().clone(),
            first_number: FIRST_NUMBER,
            budget: vec![budget("carrier", 0), budget("shipper", 1)],
        }),
        revoke_from,
        lifts_suspensions: false,
    };
    let change = Change::Registrar {
        deployment: 0,
        appointment,
    };
    ledger.apply(&motion(ledger, change)).unwrap();
}

fn with_registrar() -> Ledger {
    let mut ledger = ledger(1);
    appoint(&mut ledger, Some("registrar"), None);
    ledger
}

#[derive(Clone)]
struct Owner {
    recovery: SecretKey,
    keys: Vec<(&'static str, SecretKey)>,
    adopts: Option<SecretKey>,
    adopted_seed: Option<[u8; 32]>,
    company: String,
    carrier_number: &'static str,
    revision: u32,
    key_changes: usize,
}

impl Owner {
    fn new(company: &str, roles: &[&'static str]) -> Self {
        let with_key = |role: &&'static str| (*role, key(&format!("{company} {role}")));
        Self {
            recovery: key(company),
            keys: roles.iter().map(with_key).collect(),
            adopts: None,
            adopted_seed: None,
            company: company.into(),
            carrier_number: "",
            revision: 0,
            key_changes: 0,
        }
    }

    fn next(&self) -> Self {
        let mut next = self.clone();
        next.revision += 1;
        next.adopts = None;
        next
    }

    fn with_new_key(&self, new: SecretKey) -> Self {
        let mut next = self.next();
        next.keys[0].1 = new;
        next.key_changes += 1;
        next
    }

    fn declare(&self, application: Option<Application>) -> Declaration {
        let working = |(role, key): &(&str, SecretKey)| WorkingKey {
            role: (*role).into(),
            key: key.public().to_bytes(),
        };
        let mut record = AccountRecord {
            recovery_key: self.recovery.public().to_bytes(),
            new_recovery_key: None,
            revision: self.revision,
            profile: Profile::default(),
            keys: self.keys.iter().map(working).collect(),
            devices: Vec::new(),
            keyring: Default::default(),
        };
        record.profile.company = self.company.clone();
        record.profile.carrier_number = self.carrier_number.into();
        record.keyring.earlier_secrets = vec![[0; 16]; self.key_changes];
        record.keyring.adopted_seed = self.adopted_seed;
        let working = self.keys.iter().map(|(_, key)| key);
        let signers = [&self.recovery].into_iter().chain(working);
        Declaration::new(record, application, signers.chain(&self.adopts))
    }

    fn application(&self, ledger: &Ledger) -> Declaration {
        self.declare(Some(Application {
            deployment: ledger.deployments()[0].program.name.clone(),
            adopts: self.adopts.as_ref().map(|it| it.public().to_bytes()),
        }))
    }

    fn join(&self, ledger: &mut Ledger) -> Result<Vec<Party>, Rejection> {
        accept(ledger, "registrar", vec![self.application(ledger)])?;
        let view = ledger.account(&self.recovery.public().to_bytes()).unwrap();
        Ok(view.memberships.iter().map(|it| it.party).collect())
    }

    fn change(&self, ledger: &mut Ledger) -> Result<(), Rejection> {
        let entry = AccountEntry::Declared(self.declare(None).into());
        ledger.apply(&Entry::Account(entry))
    }
}

fn accept(ledger: &mut Ledger, registrar: &str, batch: Vec<Declaration>) -> Result<(), Rejection> {
    let acceptance = Acceptance::new(ledger.roster().genesis(), 0, batch, &key(registrar));
    ledger.apply(&Entry::Account(AccountEntry::Accepted(acceptance)))
}

fn agree_a_round(ledger: &mut Ledger) {
    let shard = ledger.deployments()[0].first_open().shard(0);
    for signer in (0..5).map(OperatorId) {
        let seal = held_seal(ledger, shard, signer);
        ledger.apply(&Entry::Seal(seal)).unwrap();
    }
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(outcome: Result<T, Rejection>, words: &str) {
    let reason = outcome.unwrap_err().to_string();
    assert!(reason.contains(words), "{reason}");
}

#[test]
fn a_broker_has_one_number_in_both_roles_and_uses_up_the_budget() {
    let mut ledger = with_registrar();
    let broker = Owner::new("Broker", &["carrier"]);
    assert_eq!(broker.join(&mut ledger), Ok(vec![party(FIRST_NUMBER)]));
    assert_eq!(broker.join(&mut ledger), Err(Rejection::Repeated));
    let both = Owner::new("Broker", &["carrier", "shipper"]).next();
    assert_refused(both.change(&mut ledger), "takes the registrar");
    let number = FIRST_NUMBER;
    let parties = [0, 1].map(|role| Party { number, role });
    assert_eq!(both.join(&mut ledger).unwrap(), parties);
    assert_refused(Owner::new("Late", &["carrier"]).join(&mut ledger), "budget");
    assert_refused(
        Owner::new("Odd", &["banker"]).join(&mut ledger),
        "that role",
    );

    let sent: Snapshot = codec::decode(&codec::encode(&ledger.snapshot())).unwrap();
    assert_eq!(sent, ledger.snapshot());
}

#[test]
fn a_cheating_registrar_takes_over_no_key_and_alters_no_profile() {
    let mut ledger = with_registrar();
    let victim = Owner::new("Victim", &["shipper"]);
    let mut altered = victim.application(&ledger);
    altered.record.profile.phone = "the registrar's".into();
    assert_refused(
        accept(&mut ledger, "registrar", vec![altered]),
        "signatures",
    );
    victim.join(&mut ledger).unwrap();

    // It signs with all the keys that it has.
    let fake = Owner::new("Fake", &["carrier"]);
    let ours = [&fake.recovery, &fake.keys[0].1, &fake.recovery];
    let Declaration {
        mut record,
        application,
        ..
    } = fake.application(&ledger);
    let mut adoption = application.clone().unwrap();
    adoption.adopts = Some(bidder_key(party(0)).public().to_bytes());
    let adopting = Declaration::new(record.clone(), Some(adoption), ours);
    record.keys[0].key = key("about to be admitted").public().to_bytes();
    let squatting = Declaration::new(record, application, ours[..2].iter().copied());
    for forged in [adopting, squatting] {
        assert_refused(accept(&mut ledger, "registrar", vec![forged]), "signatures");
    }
    let twice = vec![fake.application(&ledger); 2];
    assert_refused(
        accept(&mut ledger, "stranger", twice[..1].into()),
        "not the",
    );
    assert_refused(accept(&mut ledger, "registrar", twice), KEY_IN_USE);
}

#[test]
fn one_motion_dismisses_a_registrar_and_revokes_its_later_parties() {
    let mut ledger = with_registrar();
    Owner::new("Real", &["shipper"]).join(&mut ledger).unwrap();
    let fakes = Owner::new("Fake", &["carrier"]).join(&mut ledger).unwrap();
    appoint(&mut ledger, None, Some(FIRST_NUMBER + 1));
    let revoked = ledger.deployments()[0].admissions().revoked();
    assert_eq!(Vec::from_iter(revoked), fakes);
    assert_refused(
        Owner::new("More", &["carrier"]).join(&mut ledger),
        "not the",
    );
}

#[test]
fn a_stolen_working_key_gives_no_hold_on_the_account_and_never_comes_back() {
    let mut ledger = with_registrar();
    let owner = Owner::new("Acme", &["carrier"]);
    owner.join(&mut ledger).unwrap();
    let stolen = owner.keys[0].1.clone();
    let mut thief = Owner::new("Thief", &["carrier"]);
    thief.adopts = Some(stolen.clone());
    thief.adopted_seed = Some([0; 32]);
    assert_refused(thief.join(&mut ledger), KEY_IN_USE);

    let mut program = Box::new(ledger.deployments()[0].program.clone());
    let admit = |deployment| Change::Admit {
        deployment,
        bidders: vec![Bidder {
            party: party(7),
            key: stolen.public().clone(),
            quota: QUOTA,
        }],
    };
    for name in ["second", "third"] {
        program.name = name.into();
        let deploy = Change::Deploy {
            program: program.clone(),
            schedule: Schedule::BY_HAND,
        };
        ledger.apply(&motion(&ledger, deploy)).unwrap();
    }
    ledger.apply(&motion(&ledger, admit(1))).unwrap();
    let approved_before = motion(&ledger, admit(2));

    let recovered = owner.with_new_key(key("new"));
    recovered.change(&mut ledger).unwrap();
    let second = &ledger.deployments()[1];
    assert_eq!(second.party_with_key(stolen.public()), None);
    assert_eq!(second.party_with_key(key("new").public()), Some(party(7)));
    assert_refused(ledger.apply(&approved_before), "has replaced");
    assert_refused(
        recovered.with_new_key(stolen).change(&mut ledger),
        KEY_IN_USE,
    );
    let from_old_record = owner.with_new_key(key("other"));
    assert_eq!(
        from_old_record.change(&mut ledger),
        Err(Rejection::Repeated)
    );
}

/// Party 0's bare key is replaced while rounds 1 and 2 are open. Then round 3 opens.
fn with_adopted_party() -> (Ledger, [SecretKey; 2]) {
    let mut ledger = with_registrar();
    agree_a_round(&mut ledger);
    let mut owner = Owner::new("Acme", &["carrier"]);
    owner.adopts = Some(bidder_key(party(0)));
    owner.adopted_seed = Some([0; 32]);
    assert_eq!(owner.join(&mut ledger), Ok(vec![party(0)]));
    agree_a_round(&mut ledger);
    (ledger, [bidder_key(party(0)), owner.keys.remove(0).1])
}

fn window(round: u64) -> Window {
    Window {
        round,
        ..Window::first(0)
    }
}

#[test]
fn open_rounds_keep_the_old_key_and_its_pads_but_their_outputs_are_for_the_new() {
    let (mut ledger, keys) = with_adopted_party();
    for (round, signs) in [(2, [true, false]), (3, [false, true])] {
        let listing = Change::List {
            deployment: 0,
            round,
            first: 0,
            parameters: ledger.deployments()[0]
                .auctions(0)
                .iter()
                .map(|it| it.to_vec())
                .collect(),
        };
        ledger.apply(&motion(&ledger, listing)).unwrap();
        let shard = window(round).shard(0);
        let is_taken = |key| {
            let header = header(shard, party(0), 1);
            let bits = Bytes::from_static(b"bits");
            let sheet = Sheet::sign(header, bits, ledger.roster().genesis(), key);
            let sheets = [sheet.inspect(&ledger).unwrap()];
            are_signed(&sheets, &ledger, &mut rand::rng())[0]
        };
        assert_eq!(keys.each_ref().map(is_taken), signs);
        assert_eq!(ledger.wants_party_seals(shard, party(0)), signs[0]);
        let owner = ledger.deployments()[0].pad_owners(round)(party(0));
        assert_eq!(owner == PadOwner::First(party(0)), signs[0]);
    }
    for (round, key) in (0..).zip(&keys) {
        let reader = ledger.deployments()[0].reading_key(party(0), window(round));
        assert_eq!(reader, Some(key.public()));
    }
}

#[test]
fn a_former_key_reserves_none_of_the_new_keys_versions() {
    let (ledger, [old, new]) = with_adopted_party();
    let shard = window(3).shard(0);
    let scope = Scope::of(shard);
    let roster = ledger.roster();
    let (_, first_height) = ledger.deployments()[0].replacement_key(party(0)).unwrap();
    let mut grants = Grants::new(scope, OperatorId(0), 0, &with_registrar());
    for (key, height, is_good) in [
        (&old, ledger.height(), false),
        (&old, first_height - 1, false),
        (&new, first_height - 1, false),
        (&new, first_height, true),
    ] {
        let wanted = Reserving::new(roster, key, scope, [0; 16]).sign(height << 16);
        let appeal = Appeal::new(shard, party(0), wanted.clone(), roster, key);
        assert_eq!(appeal.signer(&ledger).is_some(), is_good);
        let answer = grants.answer(party(0), Some(wanted), &HighestGrants::default(), &ledger);
        assert_eq!(answer.unwrap().granted.is_some(), is_good);
    }
}

#[test]
fn an_account_changes_only_so_often_and_the_directory_shows_each_change_once() {
    let mut ledger = with_registrar();
    let mut owner = Owner::new("Acme", &["carrier"]);
    owner.join(&mut ledger).unwrap();
    Owner::new("Other", &["shipper"]).join(&mut ledger).unwrap();
    for _ in 1..CHANGES_AT_ONCE {
        owner = owner.next();
        owner.change(&mut ledger).unwrap();
    }
    owner = owner.next();
    assert_refused(owner.change(&mut ledger), "too often");
    agree_a_round(&mut ledger);
    owner.company = "Renamed".into();
    assert_refused(owner.change(&mut ledger), "takes the registrar");
    owner.join(&mut ledger).unwrap();

    let companies = |lookup| {
        let page = ledger.directory(&ledger.deployments()[0], &lookup, Onlooker::Other);
        Vec::from_iter(page.profiles.into_iter().map(|(_, it)| it.company))
    };
    assert_eq!(companies(Lookup::ChangedAfter(0)), ["Other", "Renamed"]);
    assert_eq!(companies(Lookup::ChangedAfter(2)), ["Renamed"]);
    let parties = vec![party(0), party(FIRST_NUMBER)];
    assert_eq!(companies(Lookup::Parties(parties)), ["Renamed"]);
}

#[test]
fn an_account_is_shown_to_its_owner_and_the_registrar_and_to_no_other() {
    let mut ledger = with_registrar();
    for (company, role) in [("Acme", "carrier"), ("Other", "shipper")] {
        Owner::new(company, &[role]).join(&mut ledger).unwrap();
    }
    let acme = key("Acme").public().to_bytes();
    let is_shown = |asker| ledger.account_for(key(asker).public(), &acme).is_some();
    assert_eq!(
        ["Acme", "registrar", "Other"].map(is_shown),
        [true, true, false]
    );
}

#[test]
fn accounts_that_fill_the_ledger_keep_nobody_from_joining_or_removing_a_device() {
    let mut ledger = with_registrar();
    let mut record = Owner::new("Hog", &["carrier"]).declare(None).record;
    record.profile.contact = "x".repeat(1 << 20);
    let mut hog = Account::default();
    hog.set_record(&record, &[]);
    while ledger.state.accounts.weight_bytes() < COMMON_ROOM_BYTES {
        ledger.state.accounts.put(&[0; 32], hog.clone());
    }
    let mut owner = Owner::new("Acme", &["carrier"]);
    owner.join(&mut ledger).unwrap();
    for number in 0..9 {
        owner = owner.with_new_key(key(&number.to_string()));
        owner.change(&mut ledger).unwrap();
    }
    assert_refused(
        owner.with_new_key(key("last")).change(&mut ledger),
        "no room",
    );
}

#[test]
fn an_adopted_party_gets_no_second_number_for_a_further_role() {
    let mut ledger = with_registrar();
    let [carrier, broker] = [&["carrier"][..], &["carrier", "shipper"]].map(|roles| Owner {
        adopts: Some(bidder_key(party(0))),
        adopted_seed: Some([0; 32]),
        ..Owner::new("Acme", roles)
    });
    assert_refused(broker.join(&mut ledger), "two numbers");
    assert_eq!(carrier.join(&mut ledger), Ok(vec![party(0)]));
    assert_refused(broker.next().join(&mut ledger), "two numbers");
}

#[test]
fn an_account_that_denies_its_adoption_does_not_get_its_number_in_another_role() {
    let mut ledger = with_registrar();
    let mut owner = Owner::new("Acme", &["carrier"]);
    owner.adopts = Some(bidder_key(party(0)));
    assert_eq!(owner.join(&mut ledger), Ok(vec![party(0)]));
    let broker = Owner::new("Acme", &["carrier", "shipper"]).next();
    assert_refused(broker.join(&mut ledger), "two numbers");
}
