//! Signatures are verified as time allows, and every operator comes to the same verdicts.

use super::{slow_clock::scheduled_bench, *};
use bulkhead_protocol::account::{
    Acceptance, AccountEntry, AccountRecord, Application, Appointment, Declaration, Mandate,
    RoleBudget, WorkingKey,
};

fn forge(sheet: &Sheet) -> Sheet {
    let mut forged = sheet.clone();
    forged.signature.0[0] ^= 1;
    forged
}

fn allow_time(bench: &mut Bench, has_time: bool) {
    for node in &mut bench.nodes {
        node.has_time_to_verify = has_time;
    }
}

#[test]
fn the_seals_wait_for_no_signature_and_the_receipts_and_the_agreed_set_do() {
    let mut bench = scheduled_bench();
    allow_time(&mut bench, false);
    let (sheet, forged) = (bench.sheet(0, 1), forge(&bench.sheet(1, 1)));
    bench.send(&sheet, 0..5);
    bench.send(&forged, 0..7);
    bench.wait(5);
    bench.close(0..7);
    bench.wait(5);
    assert_eq!(bench.ledger.seals(SHARD).len(), 5);
    assert!(bench.tallies.is_empty() && bench.nodes.iter().all(|it| it.agreed.is_none()));

    allow_time(&mut bench, true);
    assert_eq!(bench.agreed(), [bench.id(&sheet)].into());
    assert!(bench.is_saved(&sheet) && !bench.tallies.contains_key(&bench.id(&forged)));
}

#[test]
fn a_receipt_follows_as_soon_as_there_is_time() {
    let mut bench = scheduled_bench();
    allow_time(&mut bench, false);
    let sheet = bench.sheet(0, 1);
    bench.send(&sheet, 0..5);
    bench.wait(5);
    allow_time(&mut bench, true);
    bench.deliver();
    assert!(bench.is_saved(&sheet));
}

#[test]
fn operators_that_are_sent_different_signatures_agree() {
    for (true_at, counts) in [(0..2, false), (0..3, true), (3..7, true)] {
        let mut bench = scheduled_bench();
        let sheet = bench.sheet(0, 1);
        bench.send(&forge(&sheet), (0..7).filter(|it| !true_at.contains(it)));
        bench.send(&sheet, true_at);
        bench.deliver();
        bench.close(0..7);
        assert_eq!(bench.agreed().contains(&bench.id(&sheet)), counts);
    }
}

#[test]
fn a_restart_does_not_make_a_false_signature_true() {
    let mut bench = scheduled_bench();
    let forged = forge(&bench.sheet(0, 1));
    bench.send(&forged, 0..7);
    bench.wait(5);
    for (operator, records, start) in [(0, usize::MAX, RESTARTED), (1, 0, Start::Rebuilding)] {
        bench.restart(operator, records, start);
        bench.wait(5);
        assert!(bench.nodes[operator].intake.has(&bench.id(&forged)));
        bench.send(&forged, [operator]);
    }
    bench.close(0..7);
    assert!(bench.agreed().is_empty() && bench.tallies.is_empty());
}

#[test]
fn a_flood_delays_only_its_own_receipts_and_a_forger_goes_last() {
    let mut bench = scheduled_bench();
    bench.send(&forge(&bench.sheet(2, 0)), [0]);
    allow_time(&mut bench, false);
    let flood = (1..20).map(|version| bench.sheet(0, version));
    let mut sheets = Vec::from_iter([bench.sheet(2, 1)].into_iter().chain(flood));
    sheets.push(bench.sheet(1, 1));
    sheets.iter().for_each(|sheet| bench.submit(sheet, [0]));
    let intake = &mut bench.nodes[0].intake;
    intake.verify(17, &bench.ledger, &mut bench.random);
    bench.drive(0);
    let has_receipt = |index: usize| bench.tallies.contains_key(&bench.id(&sheets[index]));
    assert_eq!([0, 19, 20].map(has_receipt), [false, false, true]);
}

/// Three operators had the first sheet in format 12, and its party now sends it to the others.
#[test]
fn a_sheet_that_was_taken_under_its_id_counts_once_beside_its_stamp() {
    let mut bench = scheduled_bench();
    let sheets = [bench.sheet(0, 1), bench.sheet(1, 1)];
    let carried = |sheet: &Sheet| {
        let sign =
            |it| fixtures::sighting(&bench.ledger, SHARD, OperatorId(it), &[bench.id(sheet)]);
        SightedSheet {
            sheet: sheet.clone(),
            sightings: [0, 1, 2].map(|it| sign(it).of_sheet(0)).into(),
        }
    };
    let journal = Vec::from_iter(journal_of_book(sheets.iter().map(carried).collect()));
    for operator in 0..3 {
        bench.nodes[operator].intake = open(operator, Start::Fresh, &journal, &bench.ledger);
    }
    bench.send(&sheets[0], 0..7);
    bench.deliver();
    assert!(bench.is_saved(&sheets[0]));
    bench.close(0..7);
    assert_eq!(
        bench.agreed(),
        sheets.each_ref().map(|it| bench.id(it)).into()
    );
    assert!(bench.nodes.iter().all(|it| it.intake.sheets().len() == 3));
}

/// Admits an account and replaces its key.
fn replace_key(bench: &mut Bench, new: &SecretKey) -> Party {
    let [old, registrar, recovery] = [7, 8, 9].map(|seed| SecretKey::from_seed(&[seed; 32]));
    let budget = RoleBudget {
        name: "carrier".into(),
        role: 0,
        parties: 1,
        quota: fixtures::QUOTA,
    };
    let appointment = Appointment {
        serial: 0,
        mandate: Some(Mandate {
            suspensions_max: 0,
            key: registrar.public().clone(),
            first_number: 1000,
            budget: vec![budget],
        }),
        revoke_from: None,
        lifts_suspensions: false,
    };
    let change = Change::Registrar {
        deployment: 0,
        appointment,
    };
    bench.log(&fixtures::motion(&bench.ledger, change));
    let record = |key: &SecretKey, revision: u32| {
        let mut record = AccountRecord {
            recovery_key: recovery.public().to_bytes(),
            new_recovery_key: None,
            revision,
            profile: Default::default(),
            keys: vec![WorkingKey {
                role: "carrier".into(),
                key: key.public().to_bytes(),
            }],
            devices: Vec::new(),
            keyring: Default::default(),
        };
        record.profile.company = "Acme".into();
        record.keyring.earlier_secrets = vec![[0; 16]; revision as usize];
        record
    };
    let application = Application {
        deployment: bench.ledger.deployments()[0].program.name.clone(),
        adopts: None,
    };
    let joining = Declaration::new(record(&old, 0), Some(application), [&recovery, &old]);
    let acceptance = Acceptance::new(
        bench.ledger.roster().genesis(),
        0,
        vec![joining],
        &registrar,
    );
    bench.log(&Entry::Account(AccountEntry::Accepted(acceptance)));
    let replacing = Declaration::new(record(new, 1), None, [&recovery, new]);
    bench.log(&Entry::Account(AccountEntry::Declared(replacing.into())));
    party(1000)
}

#[test]
fn a_thief_cannot_use_up_the_new_keys_room_with_false_signatures() {
    let mut bench = scheduled_bench();
    let key = SecretKey::from_seed(&[10; 32]);
    let owner = replace_key(&mut bench, &key);
    let sheet = |version| {
        let mut header = fixtures::header(SHARD, owner, version);
        header.name_later_key(&key.public().to_bytes());
        Sheet::sign(
            header,
            Bytes::from_static(b"bits"),
            bench.ledger.roster().genesis(),
            &key,
        )
    };
    let sheets = Vec::from_iter((0..=fixtures::QUOTA.sheets).map(sheet));
    for sheet in &sheets[1..] {
        bench.send(&forge(sheet), 0..7);
    }
    bench.send(&sheets[0], 0..7);
    bench.deliver();
    assert!(bench.is_saved(&sheets[0]));
}
