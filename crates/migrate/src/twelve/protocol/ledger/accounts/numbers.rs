//! One number for each account, in all its roles and in all versions of a rule: rule AC8 of
//! `docs/protocol/governance.md`. Rules rely on it to keep a broker off its own load.

use super::store::{Accounts, KeyUse};
use crate::twelve::protocol::{
    account::{AccountEntry, AccountRecord, FIRST_NUMBER, KeyBytes, WorkingKey},
    ledger::{Deployment, Ledger, Line, Rejection, require, require_now},
    motion::{Bidder, Change},
};
use bulkhead_primitives::{DeploymentId, Party};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The parties of a succession that must have one number.
pub struct Mover {
    /// Their account's. A party whose number the administrators chose has none.
    pub keys: Vec<WorkingKey>,
    /// Their places among the motion's bidders, the account's oldest role first.
    pub places: Vec<usize>,
}

/// What a mover's parties have in common.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Bond {
    /// An account's last key, or that of a party that goes alone.
    Key(KeyBytes),
    /// The administrators chose it, and may have given it to one owner in several roles.
    Number(u32),
}

/// The numbers under which administrators have admitted keys of accounts, each with the account's name.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChosenNumbers(pub Arc<BTreeSet<(DeploymentId, KeyBytes, u32)>>);

impl Accounts {
    fn is_adopted(line: &Line, record: &AccountRecord, key: &KeyBytes, party: Party) -> bool {
        line.versions().any(|version| {
            let there = version.admissions.with_key_bytes(key);
            let namesake = there.filter(|it| it.number == party.number);
            // Any other change of key adds a secret to the keyring, so no record can feign this.
            namesake
                .and_then(|it| version.admission(it))
                .is_some_and(|it| it.former_keys.len() > record.keyring.earlier_secrets.len())
        })
    }

    pub fn given_from(
        &self,
        chosen: &ChosenNumbers,
        deployments: &[Deployment],
        version: &Deployment,
        first: u32,
    ) -> Vec<Party> {
        let line = Line::of(deployments, &[version.id]);
        let mut parties =
            version.parties_numbered(first..line.end_of_given_numbers().unwrap_or(first));
        parties.retain(|&party| {
            let Some(key) = version.admission(party).map(|it| it.key.to_bytes()) else {
                return false;
            };
            let record = self
                .with_key(&key, KeyUse::Working)
                .and_then(|it| it.record());
            record.is_some_and(|record| {
                let is_chosen = |it: &Deployment| {
                    chosen
                        .0
                        .contains(&(it.id, record.recovery_key, party.number))
                };
                !Self::is_adopted(&line, &record, &key, party) && !line.versions().any(is_chosen)
            })
        });
        parties
    }
}

impl Ledger {
    pub fn note_chosen_numbers(&mut self, change: &Change) {
        let (
            Change::Admit {
                deployment,
                bidders,
            },
            true,
        ) = (change, self.has_lines())
        else {
            return;
        };
        let line = Line::of(self.deployments(), &[*deployment]);
        let mut chosen = Vec::new();
        for Bidder { party, key, .. } in bidders {
            let Some((_, record)) = self.account_with(&key.to_bytes(), KeyUse::Working) else {
                continue;
            };
            // A number that a registrar gave stays the registrar's in a further role or version.
            let is_own = |version: &Deployment| {
                let mut parties = record
                    .keys
                    .iter()
                    .filter_map(|it| version.admissions.with_key_bytes(&it.key));
                parties.any(|it| it.number == party.number)
            };
            if !line.versions().any(is_own) {
                chosen.push((*deployment, record.recovery_key, party.number));
            }
        }
        if !chosen.is_empty() {
            Arc::make_mut(&mut self.state.additions.chosen_numbers.0).extend(chosen);
        }
    }

    fn number_holder(
        &self,
        line: &Line,
        version: &Deployment,
        party: Party,
    ) -> Option<Vec<WorkingKey>> {
        let key = version.admission(party)?.key.to_bytes();
        let (account, record) = self.account_with(&key, KeyUse::Working)?;
        if Accounts::is_adopted(line, &record, &key, party) {
            return None;
        }
        let mut mandates = line.versions().flat_map(|it| &it.registrar.mandate);
        if mandates.any(|it| party.number >= it.first_number) {
            return Some(record.keys);
        }
        if record.keyring.adopted_seed.is_some() && record.keys.first()?.key == key {
            return None;
        }
        // The ledger forgets the first number of a registrar that has been replaced.
        let is_at_home = line.versions().any(|it| it.id == account.home);
        (is_at_home || party.number >= FIRST_NUMBER).then_some(record.keys)
    }

    pub fn require_true_adoptions(&self, entry: &AccountEntry) -> Result<(), Rejection> {
        for declaration in entry.declarations() {
            let record = &declaration.record;
            let has_adopted = match self.account_with(&record.recovery_key, KeyUse::Recovery) {
                Some((_, old)) => old.keyring.adopted_seed.is_some(),
                None => declaration.application.iter().any(|it| it.adopts.is_some()),
            };
            require(
                !has_adopted || record.keyring.adopted_seed.is_some(),
                "the keyring must have the key that the account has taken over",
            )?;
        }
        Ok(())
    }

    fn number_in(&self, line: &Line, version: &Deployment, keys: &[WorkingKey]) -> Option<u32> {
        let members = &version.admissions;
        let mut parties = keys.iter().filter_map(|it| members.with_key_bytes(&it.key));
        let party = parties.find(|it| self.number_holder(line, version, *it).is_some())?;
        Some(party.number)
    }

    pub fn number_of_applicant(
        &self,
        line: &Line,
        deployment: &Deployment,
        keys: &[WorkingKey],
        batch: &[Bidder],
    ) -> Option<u32> {
        // Two versions may have given out one number before they were linked.
        let is_free = |number: &u32| {
            deployment.admissions.with_number(*number).next().is_none()
                && batch.iter().all(|it| it.party.number != *number)
        };
        let number_in = |version| self.number_in(line, version, keys);
        number_in(deployment).or_else(|| line.versions().filter_map(number_in).find(is_free))
    }

    pub fn numbers_in_successor(
        &self,
        old: &Deployment,
        new: &Deployment,
        bidders: &[Bidder],
        follows_namesakes: impl Fn(Party) -> bool,
    ) -> Vec<Option<u32>> {
        let line = Line::of(self.deployments(), &[old.id, new.id]);
        let names = BTreeSet::from_iter(bidders.iter().map(|it| it.party));
        let is_vacant = |place: usize, number| {
            let own = bidders[place].party;
            let party = Party { number, ..own };
            new.admission(party).is_none() && (party == own || !names.contains(&party))
        };
        let is_an_accounts = |number| {
            let mut parties = new.admissions.with_number(number);
            parties.any(|party| self.number_holder(&line, new, party).is_some())
        };

        let mut numbers = vec![None; bidders.len()];
        let mut of_accounts = BTreeSet::new();
        let mut next_new = line.end_of_given_numbers().unwrap_or(FIRST_NUMBER);
        for Mover { keys, places } in self.movers(&line, old, bidders, follows_namesakes) {
            let is_free = |&number: &u32| {
                let is_shared = is_an_accounts(number) || of_accounts.contains(&number);
                places.iter().all(|it| is_vacant(*it, number)) && (keys.is_empty() || !is_shared)
            };
            let mut own = places.iter().map(|place| bidders[*place].party.number);
            let kept = self.number_in(&line, new, &keys).or(own.find(is_free));
            let number = kept.unwrap_or_else(|| line.first_unused_number(next_new));
            if kept.is_none() {
                next_new = number.saturating_add(1);
            }
            if !keys.is_empty() {
                of_accounts.insert(number);
            }
            for place in places {
                numbers[place] = is_vacant(place, number).then_some(number);
            }
        }
        numbers
    }

    fn movers(
        &self,
        line: &Line,
        old: &Deployment,
        bidders: &[Bidder],
        follows_namesakes: impl Fn(Party) -> bool,
    ) -> Vec<Mover> {
        let mut by_bond = BTreeMap::new();
        for (place, Bidder { party, key, .. }) in bidders.iter().enumerate() {
            let number = old.party_with_key(key).unwrap_or(*party).number;
            // An adopted party goes with the further roles that its account has under that number.
            let namesakes = old.admissions.with_number(number);
            let mut holders = namesakes.filter_map(|it| self.number_holder(line, old, it));
            let holder = holders.find(|keys| keys.iter().any(|it| it.key == key.to_bytes()));
            let keys = holder.unwrap_or_default();
            let bond = match keys.last() {
                Some(last) => Bond::Key(last.key),
                None if follows_namesakes(*party) => Bond::Number(number),
                None => Bond::Key(key.to_bytes()),
            };
            let places = Vec::new();
            by_bond
                .entry(bond)
                .or_insert(Mover { keys, places })
                .places
                .push(place);
        }
        let mut movers = Vec::from_iter(by_bond.into_values());
        movers.sort_by_key(|it| it.places[0]);
        for Mover { keys, places } in &mut movers {
            let key_at = |place: usize| bidders[place].key.to_bytes();
            places.sort_by_key(|place| keys.iter().position(|it| it.key == key_at(*place)));
        }
        movers
    }

    pub fn allows_numbers(
        &self,
        old: &Deployment,
        new: &Deployment,
        bidders: &[Bidder],
    ) -> Result<(), Rejection> {
        let named = bidders.iter().map(|it| Some(it.party.number));
        require_now(
            named.eq(self.numbers_in_successor(old, new, bidders, |_| false)),
            "an account would have two numbers, or share one with another",
        )
    }
}

pub fn number_left_to_registrar(
    line: &Line,
    deployment: &Deployment,
    keys: &[KeyBytes],
) -> Option<u32> {
    let number = keys
        .iter()
        .find_map(|it| deployment.admissions.with_key_bytes(it))?
        .number;
    // In another role, a lower one may be meant for somebody else, and have outputs or state.
    if number < deployment.registrar.mandate.as_ref()?.first_number {
        return None;
    }
    let is_only_ours = |version: &Deployment| {
        let mut namesakes = version
            .admissions
            .with_number(number)
            .filter_map(|it| version.admission(it));
        namesakes.all(|it| keys.contains(&it.key.to_bytes()))
    };
    line.versions().all(is_only_ours).then_some(number)
}

pub fn require_one_number(
    deployment: &Deployment,
    keys: &[KeyBytes],
    admitted: &[Bidder],
) -> Result<(), Rejection> {
    let members = &deployment.admissions;
    let parties = keys.iter().filter_map(|key| members.with_key_bytes(key));
    let trading = parties.filter(|party| !deployment.is_revoked(*party));
    let numbers = BTreeSet::from_iter(trading.map(|party| party.number));
    require_now(
        numbers.is_empty() || admitted.iter().all(|it| numbers.contains(&it.party.number)),
        "the account would have two numbers, since the administrators chose its first. If nobody else has that one, they can leave it to the registrar with --first-number; otherwise, open a new account",
    )
}
