//! The dearest entries about accounts and networks. Anybody can make them, with keys of its own.

use bulkhead_client::account::{Amendment, RecoveryCode};
use bulkhead_host::Rng;
use bulkhead_primitives::{Party, SecretKey, codec};
use bulkhead_protocol::{
    account::{APPLICATIONS_IN_A_BATCH, Acceptance, AccountEntry, Profile, ROLES_MAX},
    ledger::{Entry, Ledger},
    network::{Edit, MEMBERS_MAX, NetworkChange, NetworkName},
};
use bytes::Bytes;

/// More than a block has room for.
const ENTRIES: usize = 6;

/// Full batches in which every signature holds. Only the ledger knows that their signer is no registrar.
pub fn batches_of_strangers(ledger: &Ledger, random: &mut Rng) -> Option<Vec<Bytes>> {
    let content = Amendment {
        profile: Some(Profile {
            company: "Nobody".into(),
            ..Profile::default()
        }),
        new_roles: (0..ROLES_MAX).map(|role| role.to_string()).collect(),
        apply_to: Some(ledger.deployment(0)?.program.name.clone()),
        ..Amendment::default()
    };
    let adopted = SecretKey::generate(random);
    let application = RecoveryCode::generate(random).open_account(content, Some(&adopted), random);
    let batch = vec![application.ok()?; APPLICATIONS_IN_A_BATCH];
    let mut entries = Vec::new();
    for _ in 0..ENTRIES {
        let signer = SecretKey::generate(random);
        let acceptance = Acceptance::new(ledger.roster().genesis(), 0, batch.clone(), &signer);
        entries.push(codec::encode(&Entry::Account(AccountEntry::Accepted(
            acceptance,
        ))));
    }
    let parties = Vec::from_iter((0..MEMBERS_MAX as u32).map(|number| Party { number, role: 0 }));
    let change = NetworkChange {
        deployment: 0,
        poster: parties[0],
        serial: 0,
        name: NetworkName::new("strangers").ok()?,
        edit: Edit::Amend {
            added: parties.clone(),
            removed: parties,
        },
    };
    let signed = change.sign(ledger.roster().genesis(), &SecretKey::generate(random));
    entries.push(codec::encode(&Entry::Network(signed.into())));
    Some(entries)
}
