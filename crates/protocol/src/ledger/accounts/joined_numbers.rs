//! Carrier numbers under the first protocol, which joins all of a text's digits and all of its letters.
//!
//! A log of that protocol must replay to the same ledger, and two releases must give the same directory.

use super::{labels, numbers::TAKEN, store::KeyUse};
use crate::{
    account::{AccountRecord, Declaration},
    ledger::{Ledger, Rejection, require_now},
    registry::SEARCH_PAGE,
};

#[derive(PartialEq)]
pub(super) struct JoinedNumber {
    pub digits: String,
    letters: String,
}

impl JoinedNumber {
    pub fn of(text: &str) -> Option<Self> {
        let digits = String::from_iter(text.chars().filter(char::is_ascii_digit));
        let digits = digits.trim_start_matches('0');
        let letters = text.chars().filter(|it| it.is_alphabetic());
        let letters = String::from_iter(letters.flat_map(char::to_uppercase));
        let letters = letters.strip_suffix("NO").unwrap_or(&letters);
        let letters = if letters == "USDOT" { "DOT" } else { letters };
        (!digits.is_empty()).then(|| Self {
            digits: digits.into(),
            letters: letters.into(),
        })
    }

    fn of_account(record: &AccountRecord) -> Option<Self> {
        Self::of(&record.profile.carrier_number)
    }

    fn could_mean(&self, other: &Self) -> bool {
        self.digits == other.digits && (self.letters.is_empty() || self.letters == other.letters)
    }
}

impl Ledger {
    pub(super) fn accounts_with_joined(&self, number: &JoinedNumber) -> Vec<AccountRecord> {
        let label = labels::of_digits(&number.digits);
        let alike = self.state.accounts.labelled(label..=label);
        let alike = alike.filter_map(|record| Some((JoinedNumber::of_account(&record)?, record)));
        let alike = alike.filter(|(its, _)| labels::of_digits(&its.digits) == label);
        let page = alike.take(SEARCH_PAGE);
        let meant = page.filter(|(its, _)| number.could_mean(its));
        meant.map(|(_, record)| record).collect()
    }

    pub(super) fn require_own_joined_numbers(
        &self,
        batch: &[Declaration],
    ) -> Result<(), Rejection> {
        let mut claimed = Vec::new();
        for Declaration { record, .. } in batch {
            let Some(number) = JoinedNumber::of_account(record) else {
                continue;
            };
            let old = self.account_with(&record.recovery_key, KeyUse::Recovery);
            let keeps_it = old.is_some_and(|(_, old)| {
                JoinedNumber::of_account(&old).as_ref() == Some(&number) && self.is_trading(&old)
            });
            let mut holders = self.accounts_with_joined(&number).into_iter();
            let is_taken = holders
                .any(|it| it.recovery_key != record.recovery_key && self.is_trading(&it))
                || claimed.iter().any(|it| number.could_mean(it));
            require_now(keeps_it || !is_taken, TAKEN)?;
            claimed.push(number);
        }
        Ok(())
    }
}
