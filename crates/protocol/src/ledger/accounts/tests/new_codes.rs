//! Replacing a recovery code.

use super::*;
use crate::account::NewCode;

/// The owner's record, with `code` as its present recovery key.
fn under(code: &str, owner: &Owner) -> Declaration {
    let mut record = owner.declare(None).record;
    record.new_recovery_key = Some(key(code).public().to_bytes());
    Declaration::new(record, None, [&key(code), &owner.keys[0].1])
}

fn replace(ledger: &mut Ledger, old: &str, declaration: Declaration) -> Result<(), Rejection> {
    let new = NewCode::new(declaration, &key(old));
    ledger.apply(&Entry::Account(AccountEntry::NewCode(new.into())))
}

fn declare(ledger: &mut Ledger, declaration: Declaration) -> Result<(), Rejection> {
    ledger.apply(&Entry::Account(AccountEntry::Declared(declaration.into())))
}

#[test]
fn an_owner_that_has_its_recovery_code_can_replace_it() {
    let ledger = &mut with_registrar();
    let first = Owner::new("Acme", &["carrier"]);
    let parties = first.join(ledger).unwrap();
    let second = first.with_new_key(key("second"));
    assert_refused(
        replace(ledger, "Acme", under("new", &first.next())),
        "new working keys",
    );
    replace(ledger, "Acme", under("new", &second)).unwrap();
    let view = ledger.account(&key("new").public().to_bytes()).unwrap();
    assert_eq!(view.memberships[0].party, parties[0]);

    *ledger = Ledger::from_image(ledger.genesis().clone(), &ledger.image().unwrap()).unwrap();
    let third = second.with_new_key(key("third"));
    assert_refused(third.change(ledger), "not the account's");
    assert_refused(second.next().join(ledger), "not the account's");
    assert_refused(
        replace(ledger, "Acme", under("thief", &third)),
        "not the account's",
    );
    declare(ledger, under("new", &third)).unwrap();
    replace(
        ledger,
        "new",
        under("newer", &third.with_new_key(key("fourth"))),
    )
    .unwrap();
}

#[test]
fn nobody_else_replaces_a_recovery_code() {
    let ledger = &mut with_registrar();
    let owner = Owner::new("Acme", &["carrier"]);
    let application = owner.application(ledger).application;
    let signers = [&key("thief"), &owner.keys[0].1];
    let squatting = Declaration::new(under("thief", &owner).record, application, signers);
    assert_refused(
        accept(ledger, "registrar", vec![squatting]),
        "no such account",
    );
    owner.join(ledger).unwrap();

    let stolen = under("thief", &owner.with_new_key(key("second")));
    assert_refused(declare(ledger, stolen.clone()), "not the account's");
    assert_refused(
        replace(ledger, "Acme carrier", stolen.clone()),
        "not the account's",
    );
    let mut forged = NewCode::new(stolen, &key("thief"));
    forged.old_key = owner.recovery.public().to_bytes();
    let forged = Entry::Account(AccountEntry::NewCode(forged.into()));
    assert_eq!(ledger.apply(&forged), Err(Rejection::Unsigned));

    Owner::new("Other", &["shipper"]).join(ledger).unwrap();
    let with_anothers_code = under("Other", &owner.with_new_key(key("second")));
    assert_refused(replace(ledger, "Acme", with_anothers_code), KEY_IN_USE);
}
