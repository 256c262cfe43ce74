//! Rows of a file of loads that are no loads, and references that a spreadsheet has changed.
//!
//! Any text is a reference. So either would make a load that nobody meant, and a carrier could win it.

use super::{
    Table,
    headings::{Wanted, is_amount, words},
};
use serde_json::Value as Json;

const TOTAL_WORDS: [&str; 10] = [
    "total",
    "totals",
    "subtotal",
    "subtotals",
    "sum",
    "sums",
    "average",
    "totale",
    "summe",
    "gesamt",
];
/// What spreadsheets, data frames and databases write for a value that they lack, in lower case.
const MISSING_VALUES: [&str; 14] = [
    "#n/a", "#ref!", "#value!", "#name?", "#num!", "#div/0!", "#null!", "#spill!", "#error!",
    "n/a", "<na>", "nan", "null", "none",
];
const AS_IT_IS: &str = "If that is a load's reference, post the load by itself";

fn is_digits(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit())
}

fn has_exponent(cell: &str) -> bool {
    let Some((mantissa, exponent)) = cell.split_once(['e', 'E']) else {
        return false;
    };
    let signed = exponent.strip_prefix(['+', '-']);
    // `12E45` is a reference like any other.
    match mantissa.split_once(['.', ',']) {
        Some((whole, fraction)) => {
            is_digits(whole) && is_digits(fraction) && is_digits(signed.unwrap_or(exponent))
        }
        None => is_digits(mantissa) && signed.is_some_and(is_digits),
    }
}

/// As `88214.0` and `88,214` are.
fn is_formatted_number(cell: &str) -> bool {
    let groups = Vec::from_iter(cell.split([',', '.', '\u{2019}', '\u{a0}', '\u{202f}']));
    let [first, .., last] = groups[..] else {
        return false;
    };
    let has_thousands = first.len() <= 3 && groups[1..].iter().all(|it| it.len() == 3);
    groups.iter().all(|it| is_digits(it)) && (has_thousands || last.bytes().all(|it| it == b'0'))
}

/// Nothing is restored, since a load may have been posted under either form.
pub fn check_form(cell: &str) -> Result<(), String> {
    let is_missing = MISSING_VALUES
        .iter()
        .any(|it| it.eq_ignore_ascii_case(cell));
    let flaw = if has_exponent(cell) {
        "has an exponent, and may have lost digits"
    } else if is_formatted_number(cell) {
        "is a number as a spreadsheet shows it, and would be another load than its digits alone"
    } else if is_missing || cell.bytes().all(|it| it == b'#') {
        "stands for a value that is missing"
    } else if cell.starts_with('=') {
        "is a formula"
    } else if cell.strip_prefix('\'').is_some_and(is_digits) {
        "begins with a spreadsheet's mark for text"
    } else {
        return Ok(());
    };
    Err(format!(
        "in `reference`: {cell:.64} {flaw}; save the column as plain text. {AS_IT_IS}"
    ))
}

/// The sums of some rows' amounts, by column.
#[derive(Clone)]
struct Sums {
    rows: usize,
    amounts: Vec<f64>,
}

impl Sums {
    fn add(&mut self, amounts: &[f64]) {
        self.rows += 1;
        for (sum, amount) in self.amounts.iter_mut().zip(amounts) {
            *sum += amount;
        }
    }

    /// How many of a row's amounts are these. A row may well be like the one before it.
    fn count_in(&self, amounts: &[f64]) -> usize {
        let is_sum = |(sum, amount): &(&f64, &f64)| {
            self.rows > 1 && **amount != 0.0 && (*sum - *amount).abs() <= amount.abs() * 1e-9
        };
        self.amounts.iter().zip(amounts).filter(is_sum).count()
    }
}

/// Finds the rows of totals in one file.
pub struct Totals {
    /// Those with amounts.
    columns: Vec<usize>,
    of_all: Sums,
    since_last_total: Sums,
    /// The first word of the last load's reference, such as `po`.
    prefix: Option<String>,
}

impl Totals {
    pub fn new(wanted: &[Wanted]) -> Self {
        let columns = Vec::from_iter((0..wanted.len()).filter(|it| is_amount(&wanted[*it].field)));
        let none = Sums {
            rows: 0,
            amounts: vec![0.0; columns.len()],
        };
        Self {
            columns,
            of_all: none.clone(),
            since_last_total: none,
            prefix: None,
        }
    }

    /// Takes each row in turn.
    pub fn check(&mut self, row: &Table, reference: &str) -> Result<(), String> {
        let amount = |column: &usize| match row.value(*column) {
            Ok(Some(Json::String(text))) => text.parse().ok(),
            Ok(Some(number)) => number.as_f64(),
            _ => None,
        };
        let amounts = Vec::from_iter(self.columns.iter().map(|it| amount(it).unwrap_or(0.0)));
        let runs = [&self.of_all, &self.since_last_total];
        let prefix = words(reference).into_iter().next();
        let is_like_last = prefix.is_some() && prefix == self.prefix;
        let totals = |above: &&Sums| is_total(reference, &amounts, above, is_like_last);
        if runs.iter().any(totals) {
            self.since_last_total.rows = 0;
            self.since_last_total.amounts.fill(0.0);
            return Err(format!(
                "`{reference:.64}` looks like a row of totals, which is no load; remove it. {AS_IT_IS}"
            ));
        }
        self.prefix = prefix;
        self.of_all.add(&amounts);
        self.since_last_total.add(&amounts);
        Ok(())
    }
}

/// Neither a word nor a sum is enough in a reference such as `TOTAL-4711`, which has a number of its own.
fn is_total(reference: &str, amounts: &[f64], above: &Sums, is_like_last: bool) -> bool {
    let words = words(reference);
    let is_total_word = |word: &String| TOTAL_WORDS.contains(&&**word);
    let has_number = reference.contains(char::is_numeric);
    let sums = above.count_in(amounts);
    if words.iter().any(is_total_word) {
        let is_code = has_number && !reference.contains(' ');
        return !has_number || sums > 0 || (!is_code && !is_name_and_number(&words));
    }
    // `PO-C` below `PO-B` is a load, whatever its amounts happen to be.
    let could_be_label = !has_number && !is_like_last;
    // The label may be in another language, or count the rows. A reference may be such a number too.
    let counts_rows = words.first() == Some(&above.rows.to_string());
    (sums >= 2 && could_be_label) || (sums >= 3 && counts_rows)
}

/// As in `Total 450012`, where `Total 3` and `Week 1 Total` are labels.
fn is_name_and_number(words: &[String]) -> bool {
    matches!(words, [name, .., number] if !name.starts_with("sub") && number.len() > 3 && is_digits(number))
}
