//! The ledger's rules for an [`AccountEntry`]: AC1 and AC2 of `docs/protocol/governance.md`.

mod backups;
mod joined_numbers;
mod labels;
mod numbers;
mod reading;
mod store;
#[cfg(test)]
mod tests;

pub(super) use backups::Backups;
pub(super) use store::Accounts;

use super::{
    Deployment, Ledger, Registrar, Rejection, is_next, registrar::NO_REGISTRAR, require,
    require_now,
};
use crate::{
    account::{
        APPLICATIONS_IN_A_BATCH, Acceptance, AccountEntry, AccountRecord, Declaration,
        ENTRY_BYTES_MAX, KeyBytes,
    },
    motion::{Bidder, Change},
};
use bulkhead_primitives::{DeploymentId, PublicKey, codec};
use std::collections::BTreeSet;
use store::{Account, KeyUse};

/// An account may make so many changes by itself at once. That bounds what it can add to the log.
const CHANGES_AT_ONCE: u64 = 32;
/// It earns another with so many agreed rounds.
const ROUNDS_A_CHANGE: u64 = 8;
/// Any account may weigh so much, which is three times the usual.
const OWN_ROOM_BYTES: u64 = 1 << 10;
/// One grows beyond that only while all together weigh less than this. A ledger must fit into a worker's feed.
const COMMON_ROOM_BYTES: u64 = 384 << 20;

const KEY_IN_USE: &str = "a key belongs to another account or party";

impl Ledger {
    pub(super) fn allows_account_entry(&self, entry: &AccountEntry) -> Result<(), Rejection> {
        self.require_present_codes(entry)?;
        match entry {
            AccountEntry::Declared(declaration) => self.allows_own_change(declaration),
            AccountEntry::NewCode(new) => self.allows_own_change(&new.declaration),
            AccountEntry::Backup(new) => self.allows_backup(new),
            AccountEntry::Accepted(acceptance) => {
                self.admissions_by(acceptance)?;
                let is_short = codec::encode(entry).len() <= ENTRY_BYTES_MAX;
                require(is_short, "the batch is too long")
            }
        }
    }

    /// An entry's signatures are of the keys that it names. Those must be the accounts' own.
    fn require_present_codes(&self, entry: &AccountEntry) -> Result<(), Rejection> {
        const WRONG_CODE: &str = "that is not the account's recovery code";
        for Declaration { record, .. } in entry.declarations() {
            let Some((_, old)) = self.account_with(&record.recovery_key, KeyUse::Recovery) else {
                // Otherwise anybody could take the name of an account that is yet to be accepted.
                require_now(
                    record.new_recovery_key.is_none(),
                    "there is no such account",
                )?;
                continue;
            };
            is_next(record.revision, old.revision)?;
            require(record.recovery_key == old.recovery_key, KEY_IN_USE)?;
            let AccountEntry::NewCode(new) = entry else {
                require(record.new_recovery_key == old.new_recovery_key, WRONG_CODE)?;
                continue;
            };
            require(new.old_key == old.present_recovery_key(), WRONG_CODE)?;
            require(self.is_unused(&record.present_recovery_key()), KEY_IN_USE)?;
            // The old code opens the records in the log, and so has the working keys.
            require(record.keys != old.keys, "a new code takes new working keys")?;
        }
        Ok(())
    }

    /// The administrators may have approved a motion before one of its keys was stolen.
    pub(super) fn allows_keys_of(&self, change: &Change) -> Result<(), Rejection> {
        let mut bidders = change.bidders().iter();
        require(
            !bidders.any(|it| self.is_replaced_key(&it.key)),
            "an account has replaced one of these keys",
        )?;
        self.require_no_accounts_number(change.bidders())
    }

    pub(super) fn note_admissions(&mut self, change: &Change) {
        for bidder in change.bidders() {
            self.state.accounts.touch(&bidder.key.to_bytes());
        }
    }

    fn all_rounds_agreed(&self) -> u64 {
        let rounds = self.deployments().iter().map(|it| it.first_open().round);
        rounds.fold(0, u64::saturating_add)
    }

    fn is_unused(&self, key: &KeyBytes) -> bool {
        let accounts = &self.state.accounts;
        let mut uses = [KeyUse::Recovery, KeyUse::Working, KeyUse::Replaced].into_iter();
        let mut deployments = self.deployments().iter();
        uses.all(|used_as| accounts.with_key(key, used_as).is_none())
            && deployments.all(|it| it.admissions.with_key_bytes(key).is_none())
    }

    /// The account that a record is the next of. `None` if it opens one.
    fn predecessor(
        &self,
        record: &AccountRecord,
    ) -> Result<Option<(&Account, AccountRecord)>, Rejection> {
        record.check().map_err(Rejection::Invalid)?;
        let Some((account, old)) = self.account_with(&record.recovery_key, KeyUse::Recovery) else {
            require_now(record.revision == 0, "there is no such account")?;
            require(
                record.keyring.earlier_secrets.is_empty(),
                "a new account has no earlier keys",
            )?;
            self.require_room(&Account::default(), record, &[])?;
            return Ok(None);
        };
        // A record that was made from an older one could let a device back in that has been removed since.
        is_next(record.revision, old.revision)?;
        let debt = account.rested_at.saturating_sub(self.all_rounds_agreed());
        require_now(
            debt < CHANGES_AT_ONCE * ROUNDS_A_CHANGE,
            "the account has changed too often; it can change again within eight rounds",
        )?;
        let replaced = old.keys.iter().filter(|it| !record.keys.contains(it));
        self.require_room(account, record, &Vec::from_iter(replaced.map(|it| it.key)))?;
        Ok(Some((account, old)))
    }

    fn require_room(
        &self,
        before: &Account,
        record: &AccountRecord,
        replaced_keys: &[KeyBytes],
    ) -> Result<(), Rejection> {
        let mut after = before.clone();
        after.set_record(record, replaced_keys);
        require_now(
            after.weight_bytes() <= before.weight_bytes().max(OWN_ROOM_BYTES)
                || self.state.accounts.weight_bytes() < COMMON_ROOM_BYTES,
            "the ledger has no room for an account of over 1 KiB; shorten the profile, or remove more devices",
        )
    }

    fn account_with(&self, key: &KeyBytes, used_as: KeyUse) -> Option<(&Account, AccountRecord)> {
        let account = self.state.accounts.with_key(key, used_as)?;
        Some((account, account.record()?))
    }

    fn allows_own_change(&self, declaration: &Declaration) -> Result<(), Rejection> {
        const TAKES_REGISTRAR: &str =
            "a new account, company, carrier number or role takes the registrar";
        let new = &declaration.record;
        let (_, old) = self
            .predecessor(new)?
            .ok_or(Rejection::Invalid(TAKES_REGISTRAR))?;
        let roles = new.keys.iter().map(|it| &it.role);
        let is_own_business = declaration.application.is_none()
            && new.profile.is_same_company(&old.profile)
            && roles.eq(old.keys.iter().map(|it| &it.role));
        require(is_own_business, TAKES_REGISTRAR)?;
        let replaces_keys = new.keys != old.keys;
        if replaces_keys {
            // A key that came back would bring its pads with it, which a thief may have.
            require(
                new.keys.iter().all(|it| self.is_unused(&it.key)),
                KEY_IN_USE,
            )?;
        }
        require_keyring(&old, new, replaces_keys)
    }

    /// The parties that an acceptance admits, and the registrar as it leaves it.
    fn admissions_by(
        &self,
        acceptance: &Acceptance,
    ) -> Result<(Vec<Bidder>, Registrar), Rejection> {
        let deployment = self.known(acceptance.deployment)?;
        let mandate = deployment.registrar.mandate.as_ref();
        let is_registrar = mandate.is_some_and(|it| it.key.to_bytes() == acceptance.registrar);
        require_now(is_registrar, NO_REGISTRAR)?;
        require(
            (1..=APPLICATIONS_IN_A_BATCH).contains(&acceptance.declarations.len()),
            "a batch has 1 to 64 applications",
        )?;
        let mut registrar = deployment.registrar.clone();
        let mut bidders = Vec::new();
        let mut claimed = BTreeSet::new();
        self.require_own_carrier_numbers(&acceptance.declarations)?;
        for declaration in &acceptance.declarations {
            let adopted = self.allows_application(deployment, declaration)?;
            let record = &declaration.record;
            let keys = record.keys.iter().map(|it| it.key);
            let mut keys = keys.chain([record.recovery_key]).chain(adopted);
            require(keys.all(|key| claimed.insert(key)), KEY_IN_USE)?;
            let newcomers = &record.keys[usize::from(adopted.is_some())..];
            let keys = Vec::from_iter(record.keys.iter().map(|it| it.key).chain(adopted));
            let number = self.number_of_applicant(deployment, &keys, &bidders)?;
            let admitted = registrar.spend(self, deployment, newcomers, number)?;
            if admitted.is_empty() {
                require_a_party(deployment, &keys)?;
            }
            numbers::require_one_number(deployment, &keys, &admitted)?;
            bidders.extend(admitted);
        }
        deployment.allows_admitting(&bidders)?;
        Ok((bidders, registrar))
    }

    /// Gives the bare key that it takes over, if any.
    fn allows_application(
        &self,
        deployment: &Deployment,
        declaration: &Declaration,
    ) -> Result<Option<KeyBytes>, Rejection> {
        let new = &declaration.record;
        let application = declaration.application.as_ref();
        let application = application
            .filter(|it| deployment.has_name(&it.deployment))
            .ok_or(Rejection::Invalid(
                "the application is not for this deployment",
            ))?;
        let predecessor = self.predecessor(new)?;
        let budgets = deployment
            .registrar
            .mandate
            .iter()
            .flat_map(|it| &it.budget);
        let role_named = |name: &str| Some(budgets.clone().find(|it| it.name == name)?.role);
        let kept = predecessor.as_ref().map_or(&[][..], |(_, old)| &old.keys);
        // Only the account's own change replaces keys, so that no registrar has a say in when.
        require(
            new.keys.starts_with(kept),
            "an application keeps the account's keys",
        )?;
        for added in &new.keys[kept.len()..] {
            require(self.is_unused(&added.key), KEY_IN_USE)?;
            // Otherwise the account would cost the registrar nothing.
            require_now(
                role_named(&added.role).is_some(),
                "the registrar may not admit that role",
            )?;
        }
        if let Some((account, old)) = &predecessor {
            require_keyring(old, new, false)?;
            require(
                application.adopts.is_none(),
                "only a new account can take over a bare key",
            )?;
            require(
                new.profile.is_same_company(&old.profile) || account.home == deployment.id,
                "only the registrar of the account's first deployment can change its company",
            )?;
            return Ok(None);
        }
        require(self.is_unused(&new.recovery_key), KEY_IN_USE)?;
        if let Some(adopted) = &application.adopts {
            // A stolen device has the working keys, and must not move them to an account of the thief's.
            let owner = self.state.accounts.with_key(adopted, KeyUse::Working);
            require(owner.is_none(), KEY_IN_USE)?;
            let party = deployment.admissions.with_key_bytes(adopted);
            require_now(
                party.is_some_and(|it| Some(it.role) == role_named(&new.keys[0].role)),
                "the key that is to be taken over is not admitted in the account's first role",
            )?;
        }
        Ok(application.adopts)
    }

    pub(super) fn add_account_entry(&mut self, entry: &AccountEntry) {
        if let AccountEntry::Backup(new) = entry {
            return self.add_backup(new);
        }
        let mut accepted_in = None;
        if let AccountEntry::Accepted(acceptance) = entry
            && let Ok((bidders, registrar)) = self.admissions_by(acceptance)
        {
            let deployment = &mut self.state.deployments[acceptance.deployment as usize];
            deployment.admit(&bidders, Some(registrar.next_number.saturating_sub(1)));
            deployment.registrar = registrar;
            accepted_in = Some(deployment.id);
        }
        for declaration in entry.declarations() {
            self.add_declaration(declaration, accepted_in);
        }
    }

    fn add_declaration(&mut self, declaration: &Declaration, accepted_in: Option<DeploymentId>) {
        let new = &declaration.record;
        let mut account = Account::default();
        let mut old_keys =
            Vec::from_iter(declaration.application.as_ref().and_then(|it| it.adopts));
        match self.account_with(&new.recovery_key, KeyUse::Recovery) {
            Some((existing, old)) => {
                account = existing.clone();
                old_keys = old.keys.iter().map(|it| it.key).collect();
            }
            None => account.home = accepted_in.unwrap_or_default(),
        }
        let mut replaced = Vec::new();
        for (old, working) in old_keys.into_iter().zip(&new.keys) {
            if old != working.key
                && let Ok(key) = PublicKey::from_bytes(&working.key)
            {
                // A thief would otherwise live on in another deployment.
                for deployment in &mut self.state.deployments {
                    deployment.replace_key(&old, &key, self.state.height);
                }
                replaced.push(old);
            }
        }
        account.set_record(new, &replaced);
        let rested_at = account.rested_at.max(self.all_rounds_agreed());
        account.rested_at = rested_at.saturating_add(ROUNDS_A_CHANGE);
        self.state.accounts.put(&new.recovery_key, account);
    }
}

/// An application that admits nobody is for an account that can bid in the deployment already.
fn require_a_party(deployment: &Deployment, keys: &[KeyBytes]) -> Result<(), Rejection> {
    let members = &deployment.admissions;
    let mut parties = keys.iter().filter_map(|key| members.with_key_bytes(key));
    if parties.any(|party| !deployment.is_revoked(party)) {
        return Ok(());
    }
    require(
        keys.iter().all(|key| members.with_key_bytes(key).is_none()),
        "the account is revoked",
    )?;
    Err(Rejection::NotNow(
        "the registrar may admit none of the account's roles",
    ))
}

/// The keyring counts the changes of key, which bounds the former keys that the ledger keeps.
fn require_keyring(
    old: &AccountRecord,
    new: &AccountRecord,
    replaces_keys: bool,
) -> Result<(), Rejection> {
    let expected = old.keyring.earlier_secrets.len() + usize::from(replaces_keys);
    require(
        new.keyring.earlier_secrets.len() == expected,
        "the keyring must have every earlier secret",
    )
}
