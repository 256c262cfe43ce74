//! New keys in the rounds that were open.

use super::*;
use crate::{
    party_seal::{LaterKeySeal, PartySeal},
    sheet::Refusal,
};

const ACME: Party = Party {
    number: FIRST_NUMBER,
    role: 0,
};

fn bytes(name: &str) -> KeyBytes {
    key(name).public().to_bytes()
}

/// What a worker makes of a sheet in round 0 that names one key, and is signed by another.
fn check(ledger: &Ledger, named: &str, signer: &str) -> Result<(), Refusal> {
    let mut header = header(window(0).shard(0), ACME, 1);
    header.name_later_key(&bytes(named));
    let bits = Bytes::from_static(b"bits");
    let sheet = Sheet::sign(header, bits, ledger.roster().genesis(), &key(signer));
    let is_signed = are_signed(&[sheet.inspect(ledger)?], ledger, &mut rand::rng())[0];
    is_signed.then_some(()).ok_or(Refusal::BadSignature)
}

#[test]
fn after_a_removal_the_owner_signs_in_the_open_rounds() {
    let mut ledger = with_registrar();
    let owner = Owner::new("Acme", &["carrier"]);
    owner.join(&mut ledger).unwrap();
    owner.with_new_key(key("new")).change(&mut ledger).unwrap();
    assert_eq!(check(&ledger, "new", "new"), Ok(()));
    let admission = ledger.deployments()[0].admission(ACME).unwrap();
    assert!(admission.bars(0, None) && !admission.bars(0, Some(&bytes("new"))));
    let stolen = "Acme carrier";
    assert_eq!(check(&ledger, "new", stolen), Err(Refusal::BadSignature));
    assert_eq!(check(&ledger, stolen, stolen), Err(Refusal::NotAdmitted));
}

#[test]
fn each_key_of_an_open_round_has_party_seals_of_its_own() {
    let mut ledger = with_registrar();
    let mut owner = Owner::new("Acme", &["carrier"]);
    owner.join(&mut ledger).unwrap();
    for name in ["second", "third"] {
        owner = owner.with_new_key(key(name));
        owner.change(&mut ledger).unwrap();
    }
    let [second, third] = ["second", "third"].map(bytes);
    let shard = window(0).shard(0);
    assert_eq!(ledger.unsealed_keys(shard, ACME), [None, Some(second)]);

    let [listed, unlisted] = [1, 2].map(|it| Digest([it; 32]));
    let seal_of = |ledger: &Ledger, signer, key| {
        let seal = PartySeal {
            shard,
            party: ACME,
            incarnation: 0,
            sheets: vec![listed],
        };
        Entry::LaterKeySeal(sign(ledger, OperatorId(signer), LaterKeySeal { key, seal }))
    };
    assert_eq!(
        ledger.apply(&seal_of(&ledger, 0, third)),
        Err(Rejection::OutOfTurn)
    );
    for signer in 0..5 {
        assert!(!ledger.is_struck(shard, ACME, Some(&second), &unlisted));
        ledger.apply(&seal_of(&ledger, signer, second)).unwrap();
    }
    let mut ledger =
        Ledger::from_image(ledger.genesis().clone(), &ledger.image().unwrap()).unwrap();
    assert!(ledger.is_struck(shard, ACME, Some(&second), &unlisted));
    assert!(!ledger.is_struck(shard, ACME, Some(&second), &listed));
    assert!(!ledger.is_struck(shard, ACME, Some(&third), &unlisted));

    let revocation = Change::Revoke {
        deployment: 0,
        party: ACME,
    };
    ledger.apply(&motion(&ledger, revocation)).unwrap();
    assert_eq!(ledger.unsealed_keys(shard, ACME), [None, Some(third)]);
}
