//! What the ledger tells of accounts. All ledgers of one height give the same answers.

use super::{joined_numbers::JoinedNumber, labels, store::KeyUse};
use crate::{
    account::{AccountRecord, CarrierNumber, KeyBytes, Profile},
    ledger::{Deployment, Ledger},
    registry::{
        AccountView, DIRECTORY_PAGE, DirectoryPage, Lookup, Membership, Onlooker, SEARCH_PAGE,
    },
    release::SECOND_PROTOCOL,
};
use bulkhead_primitives::{DeploymentId, Party, PublicKey};

impl Ledger {
    /// Whether it is an account's recovery key or device, or a registrar.
    pub fn is_in_registry(&self, key: &PublicKey) -> bool {
        let is_used_as = |used_as| self.state.accounts.with_key(&key.to_bytes(), used_as);
        is_used_as(KeyUse::Recovery).is_some()
            || is_used_as(KeyUse::Device).is_some()
            || self.is_registrar(key)
    }

    fn is_registrar(&self, key: &PublicKey) -> bool {
        self.deployments().iter().any(|it| it.has_registrar(key))
    }

    /// The account, if `asker` is its recovery key or one of its devices, or a registrar.
    pub fn account_for(&self, asker: &PublicKey, recovery_key: &KeyBytes) -> Option<AccountView> {
        let view = self.account(recovery_key)?;
        let record = &view.record;
        let key = asker.to_bytes();
        // A recovery key that has been replaced may be a thief's.
        let is_own = key == record.new_recovery_key.unwrap_or(record.recovery_key)
            || record.devices.iter().any(|it| it.key == key);
        (is_own || self.is_registrar(asker)).then_some(view)
    }

    /// That is for good.
    pub fn is_replaced_key(&self, key: &PublicKey) -> bool {
        let accounts = &self.state.accounts;
        let owner = accounts.with_key(&key.to_bytes(), KeyUse::Replaced);
        owner.is_some()
    }

    /// Whether the party's versions may begin with no height that the log has yet to reach. A thief could
    /// otherwise sign one that its account's next key can never outrank.
    pub fn bounds_versions_of(&self, deployment: DeploymentId, party: Party) -> bool {
        let admission = self
            .deployment(deployment)
            .and_then(|it| it.admission(party));
        let accounts = &self.state.accounts;
        let account =
            admission.and_then(|it| accounts.with_key(&it.key.to_bytes(), KeyUse::Working));
        account.is_some()
    }

    /// It only rises, so a ledger that has as many knows of the same.
    pub fn keys_replaced(&self) -> u64 {
        self.state.accounts.key_changes()
    }

    pub fn account(&self, recovery_key: &KeyBytes) -> Option<AccountView> {
        let (_, record) = self.account_with(recovery_key, KeyUse::Recovery)?;
        let mut memberships = Vec::new();
        for deployment in self.deployments() {
            for working in &record.keys {
                let Some(party) = deployment.admissions.with_key_bytes(&working.key) else {
                    continue;
                };
                let admission = deployment.admission(party)?;
                memberships.push(Membership {
                    deployment: deployment.name().to_owned(),
                    later_names: deployment
                        .programs()
                        .skip(1)
                        .map(|it| it.name.clone())
                        .collect(),
                    role: working.role.clone(),
                    party,
                    first_round: admission.first_round_of_key(),
                    are_former_keys_sealed: self.has_party_seals(deployment, party),
                    is_revoked: admission.until_round.is_some(),
                });
            }
        }
        Some(AccountView {
            record,
            memberships,
        })
    }

    /// A key's revoked parties, each with its deployment's name.
    pub fn revocations_of(&self, key: &KeyBytes) -> Vec<(String, Party)> {
        let revoked = |deployment: &Deployment| {
            let party = deployment.admissions.with_key_bytes(key)?;
            deployment
                .is_revoked(party)
                .then(|| (deployment.name().to_owned(), party))
        };
        self.deployments().iter().filter_map(revoked).collect()
    }

    /// With its contact. A party that was admitted by a bare key has none.
    pub fn profile(&self, deployment: &Deployment, party: Party) -> Option<Profile> {
        let key = deployment.admission(party)?.key.to_bytes();
        let (_, record) = self.account_with(&key, KeyUse::Working)?;
        Some(record.profile)
    }

    pub fn directory(
        &self,
        deployment: &Deployment,
        lookup: &Lookup,
        onlooker: Onlooker,
    ) -> DirectoryPage {
        let mut page = DirectoryPage::default();
        match lookup {
            Lookup::Parties(parties) => {
                for &party in parties.iter().take(DIRECTORY_PAGE) {
                    let profile = self.profile(deployment, party);
                    page.profiles.extend(profile.map(|it| (party, it)));
                }
            }
            // Only the shard's results say who those are.
            Lookup::Counterparties(..) => {}
            Lookup::Search(text) => {
                let mut found = self.search(text);
                page.is_full = found.len() > SEARCH_PAGE;
                found.truncate(SEARCH_PAGE);
                page.profiles = deployment.trading_parties(found);
            }
            Lookup::CarrierNumbers(numbers) => {
                let numbers = numbers.iter().take(DIRECTORY_PAGE);
                let found = numbers.flat_map(|it| self.accounts_numbered(it));
                page.profiles = deployment.trading_parties(found);
            }
            Lookup::ChangedAfter(stamp) => {
                page.stamp = *stamp;
                let changed = self.state.accounts.changed_after(*stamp);
                for (count, (stamp, account)) in (1..=DIRECTORY_PAGE).zip(changed) {
                    page.stamp = stamp;
                    page.is_full = count == DIRECTORY_PAGE;
                    let Some(record) = account.record() else {
                        continue;
                    };
                    for working in &record.keys {
                        let party = deployment.admissions.with_key_bytes(&working.key);
                        let profile = party.map(|party| (party, record.profile.clone()));
                        page.profiles.extend(profile);
                    }
                }
            }
        }
        for (party, profile) in &mut page.profiles {
            if onlooker != Onlooker::Registrar && onlooker != Onlooker::Party(*party) {
                *profile = std::mem::take(profile).without_contact();
            }
        }
        page
    }

    /// The accounts whose carrier number this text could mean.
    fn accounts_numbered(&self, text: &str) -> Vec<AccountRecord> {
        if self.protocol() < SECOND_PROTOCOL {
            let number = JoinedNumber::of(text);
            return number.map_or_else(Vec::new, |it| self.accounts_with_joined(&it));
        }
        let mut found = Vec::new();
        for number in CarrierNumber::read(text).unwrap_or_default() {
            let holders = self.holders_of(&number, CarrierNumber::could_mean);
            for record in holders.take(SEARCH_PAGE - found.len()) {
                if !found.contains(&record) {
                    found.push(record);
                }
            }
        }
        found
    }

    /// More than a page only if it has left some out.
    fn search(&self, text: &str) -> Vec<AccountRecord> {
        let mut found = self.accounts_numbered(text);
        let start = labels::plain_name(text);
        let named = self.state.accounts.labelled(labels::of_names_from(&start));
        for record in named.take(SEARCH_PAGE + 1) {
            let name = labels::plain_name(&record.profile.company);
            if name.starts_with(&start) && !found.contains(&record) {
                found.push(record);
            }
        }
        found
    }
}

impl Deployment {
    fn trading_parties(
        &self,
        accounts: impl IntoIterator<Item = AccountRecord>,
    ) -> Vec<(Party, Profile)> {
        let mut found = Vec::new();
        for record in accounts {
            let keys = record.keys.iter();
            let parties = keys.filter_map(|it| self.admissions.with_key_bytes(&it.key));
            let trading = parties.filter(|party| !self.is_revoked(*party));
            found.extend(trading.map(|party| (party, record.profile.clone())));
        }
        found
    }

    pub fn has_registrar(&self, key: &PublicKey) -> bool {
        let mandate = self.registrar.mandate.as_ref();
        mandate.is_some_and(|it| it.key == *key)
    }
}
