//! One number for each account, in all its roles and deployments: rule AC8 of
//! `docs/protocol/governance.md`. Rules rely on it to keep a broker off its own load.
//! And one account for each carrier number: rule AC11.

use super::{labels, store::KeyUse};
use crate::{
    account::{AccountRecord, BadCarrierNumber, CarrierNumber, Declaration, KeyBytes},
    ledger::{Deployment, Ledger, Rejection, require, require_now},
    motion::Bidder,
    release::SECOND_PROTOCOL,
};
use std::collections::BTreeSet;

pub(super) const TAKEN: &str = "another account has that carrier number. If it is this company's and its recovery code is lost, the administrators can revoke it first";

impl Ledger {
    /// The lowest from this one on that no party has ever had, in any role or deployment.
    pub fn first_unused_number(&self, mut number: u32) -> u32 {
        loop {
            let before = number;
            for deployment in self.deployments() {
                number = deployment.admissions.first_unused_number(number);
            }
            if number == before {
                return number;
            }
        }
    }

    /// The number under which the applicant with these keys is known already. `batch` is admitted along with it.
    pub(super) fn number_of_applicant(
        &self,
        deployment: &Deployment,
        keys: &[KeyBytes],
        batch: &[Bidder],
    ) -> Result<Option<u32>, Rejection> {
        if let Some(number) = registered_number(deployment, keys) {
            return Ok(Some(number));
        }
        let members = &deployment.admissions;
        let mandate = deployment.registrar.mandate.as_ref();
        let first_number = mandate.map_or(0, |it| it.first_number);
        let is_free = |number: &u32| {
            let mut namesakes = members
                .with_number(*number)
                .filter_map(|it| members.get(it));
            namesakes.all(|it| keys.contains(&it.key.to_bytes()))
                && batch.iter().all(|it| it.party.number != *number)
        };
        let chosen = keys.iter().filter_map(|it| members.with_key_bytes(it));
        // A lower one may be meant for somebody else, and have outputs or state.
        let mut chosen = chosen.map(|it| it.number).filter(|it| *it >= first_number);
        if let Some(number) = chosen.find(is_free) {
            return Ok(Some(number));
        }
        // Only an earlier release can have given it to another party here. The account then gets a new one.
        let others = self.deployments().iter();
        let own = others
            .filter_map(|it| registered_number(it, keys))
            .find(is_free);
        let is_admitted = keys.iter().any(|it| members.with_key_bytes(it).is_some());
        require_now(
            is_admitted || own.is_none_or(|it| it >= first_number),
            "the account's number is below those that this registrar gives out. The administrators can lower --first-number",
        )?;
        Ok(own.filter(|it| *it >= first_number))
    }

    /// Otherwise one number would mean two companies, and its account would need a second.
    pub(super) fn require_no_accounts_number(&self, bidders: &[Bidder]) -> Result<(), Rejection> {
        let owner = |key: &KeyBytes| {
            let (_, record) = self.account_with(key, KeyUse::Working)?;
            Some(record.recovery_key)
        };
        let deployments = self.deployments().iter();
        for deployment in deployments.filter(|it| it.registrar.next_number > 0) {
            let members = &deployment.admissions;
            for bidder in bidders {
                let namesakes = members.with_number(bidder.party.number);
                let mut namesakes = namesakes.filter_map(|it| members.get(it));
                let is_anothers = namesakes.any(|it| {
                    it.registered_at.is_some()
                        && owner(&it.key.to_bytes()) != owner(&bidder.key.to_bytes())
                });
                require(
                    !is_anothers,
                    "that number is an account's, in every role and rule",
                )?;
            }
        }
        Ok(())
    }

    /// Accounts that an earlier release has let share a carrier number keep it, however they have written it.
    pub(super) fn require_own_carrier_numbers(
        &self,
        batch: &[Declaration],
    ) -> Result<(), Rejection> {
        if self.protocol() < SECOND_PROTOCOL {
            return self.require_own_joined_numbers(batch);
        }
        let mut claimed = Vec::<CarrierNumber>::new();
        for Declaration { record, .. } in batch {
            let text = &record.profile.carrier_number;
            let old = self.account_with(&record.recovery_key, KeyUse::Recovery);
            let old = old.map(|(_, old)| old).filter(|it| self.is_trading(it));
            let old_text = old.as_ref().map_or("", |it| &it.profile.carrier_number);
            require(
                text == old_text || CarrierNumber::read(text).is_ok(),
                BadCarrierNumber::ADVICE,
            )?;
            let kept = CarrierNumber::held_by(old_text);
            let numbers = CarrierNumber::held_by(text);
            for number in numbers.iter().filter(|it| !kept.contains(it)) {
                let mut holders = self.holders_of(number, CarrierNumber::could_be);
                let is_taken = holders.any(|it| it.recovery_key != record.recovery_key)
                    || claimed.iter().any(|it| number.could_be(it));
                require_now(!is_taken, TAKEN)?;
            }
            claimed.extend(numbers);
        }
        Ok(())
    }

    /// The accounts, not revoked, that hold a number which `fits` this one.
    pub(super) fn holders_of(
        &self,
        number: &CarrierNumber,
        fits: fn(&CarrierNumber, &CarrierNumber) -> bool,
    ) -> impl Iterator<Item = AccountRecord> {
        let label = labels::of_digits(&number.digits);
        let alike = self.state.accounts.labelled(label..=label);
        alike.filter(move |record| {
            let held = CarrierNumber::held_by(&record.profile.carrier_number);
            held.iter().any(|it| fits(number, it)) && self.is_trading(record)
        })
    }

    /// Whether any party of the account is not revoked.
    pub(super) fn is_trading(&self, record: &AccountRecord) -> bool {
        self.deployments().iter().any(|deployment| {
            let keys = record.keys.iter();
            let mut parties = keys.filter_map(|it| deployment.admissions.with_key_bytes(&it.key));
            parties.any(|party| !deployment.is_revoked(party))
        })
    }
}

/// The number that a deployment's registrar has given to one of these keys.
fn registered_number(deployment: &Deployment, keys: &[KeyBytes]) -> Option<u32> {
    let members = &deployment.admissions;
    let mut parties = keys.iter().filter_map(|it| members.with_key_bytes(it));
    let party = parties.find(|it| {
        members
            .get(*it)
            .is_some_and(|it| it.registered_at.is_some())
    })?;
    Some(party.number)
}

/// A number that the administrators chose, and did not leave to the registrar, is not its to give in a further
/// role. With another number the account could win its own load, so it gets none.
pub(super) fn require_one_number(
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
