//! Text that is passed over, but that may give the amounts beside it another unit.
//!
//! A title, a remark and a column of the file's own can each say "CAD" or "per mile". All of them
//! are read here, so that it makes no difference where in a file somebody has said it.

use super::{
    headings::{Wanted, giving_values, is_amount, words},
    unit_of,
};
use crate::{interface::Field, spreadsheet::fold};

/// Wherever one stands it may be the currency of the prices, even if the rule names no units.
const CURRENCIES: [&str; 25] = [
    "€",
    "£",
    "¥",
    "₹",
    "c$",
    "ca$",
    "can$",
    "mx$",
    "canadian dollars",
    "canadian funds",
    "aud",
    "brl",
    "cad",
    "cdn",
    "chf",
    "cny",
    "eur",
    "euros",
    "gbp",
    "inr",
    "jpy",
    "mxn",
    "mxp",
    "peso",
    "pesos",
];
/// So may these, under a rule that has another currency.
const DOLLARS: [&str; 3] = ["$", "usd", "dollars"];
/// In a title, such a word may give the columns another unit.
const UNITS: [&str; 12] = [
    "%",
    "percent",
    "cents",
    "thousands",
    "kg",
    "kgs",
    "tons",
    "tonnes",
    "cwt",
    "km",
    "days",
    "minutes",
];
/// What a price may be per. Each begins with the name that a rule would declare.
const BASES: [&[&str]; 10] = [
    &["mile", "miles", "mi"],
    &["kilometer", "kilometre", "km"],
    &["hour", "hr"],
    &["day"],
    &["pound", "lb", "lbs"],
    &["kilogram", "kilo", "kg"],
    &["hundredweight", "cwt"],
    &["ton", "tonne"],
    &["pallet", "skid"],
    &["stop"],
];
/// Words that say "per" and a base at once.
const RATES: [(&str, &str); 4] = [
    ("rpm", "mile"),
    ("cpm", "mile"),
    ("permile", "mile"),
    ("hourly", "hour"),
];
/// A column with such a heading gives each row's unit, so only a cell that is known to change
/// nothing may stand in it.
const UNIT_HEADINGS: [&str; 14] = [
    "ccy",
    "cur",
    "curr",
    "moneda",
    "devise",
    "per",
    "basis",
    "rateper",
    "ratebasis",
    "ratetype",
    "priceper",
    "pricebasis",
    "pricetype",
    "pricing",
];
/// Such cells say that a price is the whole price.
const WHOLE_PRICES: [&str; 11] = [
    "flat", "flatrate", "fixed", "total", "allin", "lumpsum", "load", "perload", "trip", "pertrip",
    "pertruck",
];

/// A unit that a title or a remark names, if it is none of the wanted columns'.
pub fn in_title(title: &str, wanted: &[Wanted]) -> Option<String> {
    let title = title.to_lowercase();
    let unit = foreign_unit(wanted, |unit| mentions(&title, unit));
    let unit = unit.or_else(|| foreign_currency(&title, wanted));
    unit.map(String::from)
        .or_else(|| foreign_rate(&title, wanted, |_| false))
}

/// The same for free text, in which a unit mostly belongs to something else, as in "2 days early" or
/// "detention $50 per hour". `is_own_amount` tells the numbers that the row's wanted columns have.
pub fn in_note(
    note: &str,
    wanted: &[Wanted],
    is_own_amount: impl Fn(f64) -> bool,
) -> Option<String> {
    let note = note.to_lowercase();
    let is_said =
        |unit: &str| note == unit || places(&note, unit).any(|it| note[..it].ends_with("in "));
    let unit = foreign_unit(wanted, is_said);
    let unit = unit.or_else(|| foreign_currency(&note, wanted));
    let is_of_another = |before: &str| last_number(before).is_some_and(|it| !is_own_amount(it));
    unit.map(String::from)
        .or_else(|| foreign_rate(&note, wanted, is_of_another))
}

/// Whether a column's heading says that its cells are units, and this cell may be a foreign one.
pub fn is_unknown_unit(heading: &str, cell: &str, wanted: &[Wanted]) -> bool {
    if !UNIT_HEADINGS.contains(&&*fold(heading)) {
        return false;
    }
    let cell = fold(cell);
    let is_dollars = DOLLARS.contains(&&*cell) && !has_other_currency(wanted);
    !(is_dollars || is_declared(&cell, wanted) || WHOLE_PRICES.contains(&&*cell))
}

/// The number with which a text ends.
pub fn last_number(text: &str) -> Option<f64> {
    let text = text.trim_end();
    let rest = text.trim_end_matches(|it: char| it.is_ascii_digit() || ",.".contains(it));
    text[rest.len()..].replace(',', "").parse().ok()
}

/// Where a phrase stands in a text, other than within a longer word.
fn places<'a>(text: &'a str, phrase: &'a str) -> impl Iterator<Item = usize> {
    let joins = |left: &str, right: &str| {
        left.ends_with(char::is_alphabetic) && right.starts_with(char::is_alphabetic)
    };
    let starts = text.match_indices(phrase).map(|(start, _)| start);
    starts.filter(move |&it| {
        !joins(&text[..it], phrase) && !joins(phrase, &text[it + phrase.len()..])
    })
}

fn mentions(text: &str, phrase: &str) -> bool {
    places(text, phrase).next().is_some()
}

fn is_declared(word: &str, wanted: &[Wanted]) -> bool {
    giving_values(wanted).any(|it| unit_of(&it.shape).is_some_and(|unit| unit.is_spelt(word)))
}

fn has_other_currency(wanted: &[Wanted]) -> bool {
    let mut signs = giving_values(wanted).filter_map(|it| unit_of(&it.shape)?.sign());
    signs.any(|sign| sign != "$") && !is_declared("$", wanted)
}

fn foreign_unit(wanted: &[Wanted], is_said: impl Fn(&str) -> bool) -> Option<&'static str> {
    let has_units = giving_values(wanted).any(|it| unit_of(&it.shape).is_some());
    let mut units = UNITS.into_iter();
    units.find(|unit| has_units && is_said(unit) && !is_declared(unit, wanted))
}

fn foreign_currency(text: &str, wanted: &[Wanted]) -> Option<&'static str> {
    let dollars: &[&str] = if has_other_currency(wanted) {
        &DOLLARS
    } else {
        &[]
    };
    let mut currencies = CURRENCIES.iter().chain(dollars).copied();
    currencies.find(|it| mentions(text, it) && !is_declared(it, wanted))
}

/// A rate such as "per mile", unless the text before it shows that it `is_of_another` amount.
fn foreign_rate(
    text: &str,
    wanted: &[Wanted],
    is_of_another: impl Fn(&str) -> bool,
) -> Option<String> {
    let text = text.replace("/ ", "/").replace(['-', '_'], " ");
    let mut phrases = Vec::from(RATES.map(|(word, base)| (word.to_owned(), base)));
    if text.contains("per ") || text.contains('/') {
        for spellings in BASES {
            for word in spellings {
                phrases.extend(["per ", "/"].map(|per| (format!("{per}{word}"), spellings[0])));
            }
        }
    }
    let is_foreign = |(phrase, base): &(String, &str)| {
        places(&text, phrase).any(|start| !is_of_another(&text[..start]))
            && !is_rate_of_its_columns(&text, base, wanted)
    };
    let (_, base) = phrases.into_iter().find(is_foreign)?;
    Some(format!("per {base}"))
}

/// Whether all the columns that a text may speak of are per this base: those that it names, or else
/// all that may be prices.
fn is_rate_of_its_columns(text: &str, base: &str, wanted: &[Wanted]) -> bool {
    let said = words(text);
    let amounts = || giving_values(wanted).filter(|it| is_amount(it));
    let is_named = |field: &&Field| {
        words(&field.name)
            .last()
            .is_some_and(|it| said.contains(it))
    };
    let may_be_price = |field: &&Field| {
        unit_of(&field.shape).is_none_or(|it| it.sign().is_some() || it.factors() > 1)
    };
    let mut meant = Vec::from_iter(amounts().filter(is_named));
    if meant.is_empty() {
        meant.extend(amounts().filter(may_be_price));
    }
    let ending = format!("per {base}");
    let has_base =
        |field: &&Field| unit_of(&field.shape).is_some_and(|it| it.to_string().ends_with(&ending));
    !meant.is_empty() && meant.iter().all(has_base)
}
