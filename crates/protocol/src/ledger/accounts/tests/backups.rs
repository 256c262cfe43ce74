//! Rule AC10.

use super::*;
use crate::account::{BACKUP_BYTES_MAX, Backup, NewBackup};

fn back_up(
    ledger: &mut Ledger,
    party: Party,
    key: &SecretKey,
    revision: u32,
    length: usize,
) -> Result<(), Rejection> {
    let sealed = vec![0; length].into();
    let new = NewBackup::new(
        ledger.roster().genesis(),
        0,
        party,
        Backup { revision, sealed },
        key,
    );
    ledger.apply(&Entry::Account(AccountEntry::Backup(new.into())))
}

#[test]
fn only_a_partys_present_key_replaces_its_backup_and_only_so_often() {
    let mut ledger = with_registrar();
    let acme = Owner::new("acme", &["carrier"]);
    let party = acme.join(&mut ledger).unwrap()[0];
    let rival = Owner::new("rival", &["shipper"]);
    rival.join(&mut ledger).unwrap();
    let stolen = &acme.keys[0].1;
    assert_refused(
        back_up(&mut ledger, party, &rival.keys[0].1, 1, 9),
        "present key",
    );
    assert_refused(
        back_up(&mut ledger, party, stolen, 1, BACKUP_BYTES_MAX + 1),
        "16 KiB",
    );
    back_up(&mut ledger, party, stolen, 1, BACKUP_BYTES_MAX).unwrap();
    assert_eq!(
        back_up(&mut ledger, party, stolen, 1, 9),
        Err(Rejection::Repeated)
    );
    assert_eq!(ledger.backup_for(key("registrar").public(), 0, party), None);

    let new = key("new");
    acme.with_new_key(new.clone()).change(&mut ledger).unwrap();
    assert_refused(back_up(&mut ledger, party, stolen, 2, 9), "present key");
    for revision in 2..=CHANGES_AT_ONCE as u32 {
        back_up(&mut ledger, party, &new, revision, 9).unwrap();
    }
    assert_refused(back_up(&mut ledger, party, &new, 33, 9), "too often");
    (0..ROUNDS_A_CHANGE).for_each(|_| agree_a_round(&mut ledger));
    back_up(&mut ledger, party, &new, 33, 9).unwrap();
}
