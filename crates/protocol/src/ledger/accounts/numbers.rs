//! One number for each account, in all its roles and deployments: rule AC8 of
//! `docs/protocol/governance.md`. Rules rely on it to keep a broker off its own load.

use crate::{
    account::KeyBytes,
    ledger::{Deployment, Ledger, Rejection, require_now},
    motion::Bidder,
};
use std::collections::BTreeSet;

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
    ) -> Option<u32> {
        if let Some(number) = registered_number(deployment, keys) {
            return Some(number);
        }
        let members = &deployment.admissions;
        let first_number = deployment.registrar.mandate.as_ref()?.first_number;
        let is_for_it = |number: &u32| {
            let mut namesakes = members
                .with_number(*number)
                .filter_map(|it| members.get(it));
            // A lower one may be meant for somebody else, and have outputs or state.
            *number >= first_number
                && namesakes.all(|it| keys.contains(&it.key.to_bytes()))
                && batch.iter().all(|it| it.party.number != *number)
        };
        let chosen = keys.iter().filter_map(|it| members.with_key_bytes(it));
        let others = self.deployments().iter();
        let elsewhere = others.filter_map(|it| registered_number(it, keys));
        chosen.map(|it| it.number).chain(elsewhere).find(is_for_it)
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
