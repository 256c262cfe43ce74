//! What the directory sorts accounts by, so that a search or a carrier number takes no look at them all.

use super::joined_numbers::JoinedNumber;
use crate::account::{CarrierNumber, Profile};
use std::ops::RangeInclusive;

const BYTES: usize = 20;
const OF_COMPANY: u8 = 0;
const OF_NUMBER: u8 = 1;

/// A kind, and the start of a text. Two accounts may have the same.
pub(super) type Label = [u8; BYTES];

/// Its letters and digits, in lower case and without a leading "the".
pub(super) fn plain_name(company: &str) -> String {
    let company = company.trim().to_lowercase();
    let company = company.strip_prefix("the ").unwrap_or(&company);
    company.chars().filter(|it| it.is_alphanumeric()).collect()
}

fn padded(kind: u8, text: &str, filler: u8) -> Label {
    let mut bytes = [kind].into_iter().chain(text.bytes());
    std::array::from_fn(|_| bytes.next().unwrap_or(filler))
}

/// Some may be equal.
pub(super) fn of(profile: &Profile) -> Vec<Label> {
    let mut labels = vec![padded(OF_COMPANY, &plain_name(&profile.company), 0)];
    let numbers = CarrierNumber::held_by(&profile.carrier_number);
    labels.extend(numbers.iter().map(|it| of_digits(&it.digits)));
    labels.extend(JoinedNumber::of(&profile.carrier_number).map(|it| of_digits(&it.digits)));
    labels
}

/// A number's is the same in every register.
pub(super) fn of_digits(digits: &str) -> Label {
    padded(OF_NUMBER, digits, 0)
}

pub(super) fn of_names_from(start: &str) -> RangeInclusive<Label> {
    padded(OF_COMPANY, start, 0)..=padded(OF_COMPANY, start, u8::MAX)
}
