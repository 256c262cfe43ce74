//! Which column is which, and which columns may be passed over.
//!
//! People keep columns of their own in a file. Such a column is passed over only if neither its heading
//! nor its cells suggest that it changes what a row means. A heading that begins with `#` says that it
//! does not.

use super::unit_of;
use crate::{
    interface::{Field, Shape},
    scalar::Scalar,
    spreadsheet::{DateOrder, fold, is_separator},
};

/// In a heading, or as a whole cell, such a word may say that a row is not to count.
const WITHDRAWING_WORDS: [&str; 19] = [
    "withdraw",
    "withdrawn",
    "withdrawal",
    "cancel",
    "canceled",
    "cancelled",
    "delete",
    "deleted",
    "remove",
    "removed",
    "void",
    "voided",
    "skip",
    "ignore",
    "exclude",
    "excluded",
    "inactive",
    "disabled",
    "nobid",
];
/// A column with such a word in its heading may choose among rows, or give a row its own unit.
const QUALIFYING_WORDS: [&str; 9] = [
    "active", "enabled", "include", "action", "round", "currency", "unit", "units", "uom",
];
/// As a whole cell, so may these.
const WITHDRAWING_PHRASES: [&str; 4] = ["donotbid", "dontbid", "donotpost", "dontpost"];
/// And these, whatever follows them in a cell.
const WITHDRAWING_OPENINGS: [&str; 5] = ["withdrawn", "canceled", "cancelled", "void", "voided"];
/// Under a heading with such a word, a cell such as `no` may say that its row is not to count.
const CHOOSING_WORDS: [&str; 12] = [
    "bid", "offer", "quote", "post", "send", "submit", "upload", "use", "keep", "approved",
    "selected", "ok",
];
/// The columns whose numbers only say which row is which.
const ROW_NUMBERS: [&str; 6] = ["auction", "slot", "reference", "round", "version", "at_ms"];

/// A column that a file may have.
#[derive(Clone)]
pub struct Wanted {
    pub field: Field,
    pub presence: Presence,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Presence {
    Required,
    /// A key that has a default.
    Optional,
    /// One of the program's values, for which people have many names.
    OptionalValue,
    /// It gives no value, and is only compared with one that is known. So it has no say in how the
    /// other columns are read.
    Compared,
}

impl Wanted {
    pub fn key(name: &str, shape: Shape, presence: Presence) -> Self {
        let name = name.into();
        Self {
            field: Field { name, shape },
            presence,
        }
    }

    /// A key that is a whole number.
    pub fn number(name: &str, presence: Presence) -> Self {
        Self::key(name, Shape::Scalar(Scalar::Unsigned(64)), presence)
    }

    pub fn fields(fields: &[Field], presence: Presence) -> impl Iterator<Item = Self> {
        fields
            .iter()
            .cloned()
            .map(move |field| Self { field, presence })
    }

    pub(super) fn is_compared(&self) -> bool {
        self.presence == Presence::Compared
    }

    pub(super) fn must_be_filled(&self) -> bool {
        self.presence == Presence::Required && !matches!(self.field.shape, Shape::Optional(_))
    }
}

/// The fields of all but the columns that are only compared.
pub(super) fn giving_values(wanted: &[Wanted]) -> impl Iterator<Item = &Field> {
    wanted
        .iter()
        .filter(|it| !it.is_compared())
        .map(|it| &it.field)
}

/// Whether it holds a number of the program's, with a unit or without.
pub(super) fn is_amount(field: &Field) -> bool {
    let shape = match &field.shape {
        Shape::Optional(value) => value,
        shape => shape,
    };
    match shape {
        Shape::Quantity(..) => true,
        Shape::Scalar(scalar) => scalar.is_integer() && !ROW_NUMBERS.contains(&&*field.name),
        _ => false,
    }
}

/// Where a wanted column is.
#[derive(Clone, Copy)]
pub struct Found {
    pub index: usize,
    pub date_order: Option<DateOrder>,
}

/// What a heading says beyond a column's name, such as a unit. `None` unless it begins with that name.
fn after_name<'a>(heading: &'a str, name: &str) -> Option<&'a str> {
    let mut rest = heading.chars();
    for letter in name.chars().filter(|it| !is_separator(*it)) {
        rest.find(|it| !is_separator(*it))
            .filter(|it| it.eq_ignore_ascii_case(&letter))?;
    }
    let rest = rest.as_str();
    // People mark a column as a number, or as one that must be filled in.
    let is_around = |it: char| is_separator(it) || "()[],:*#?".contains(it);
    (!rest.starts_with(char::is_alphanumeric)).then(|| rest.trim_matches(is_around))
}

pub fn is_date(shape: &Shape) -> bool {
    match shape {
        Shape::Optional(value) => is_date(value),
        _ => *shape == Shape::Date,
    }
}

/// Whether the words after a column's name say nothing but what its type does.
fn agrees(hint: &str, shape: &Shape) -> bool {
    let hint = hint.replace('_', " ");
    if is_date(shape) {
        return DateOrder::named(&hint).is_some() || ["date", "yyyymmdd"].contains(&&*fold(&hint));
    }
    let hint = hint.strip_prefix("in ").unwrap_or(&hint);
    unit_of(shape).is_some_and(|unit| unit.is_spelt(hint) || unit.is_spelt(&hint.to_lowercase()))
}

fn names(heading: &str, field: &Field) -> bool {
    after_name(heading, &field.name)
        .is_some_and(|hint| hint.is_empty() || agrees(hint, &field.shape))
}

/// The place of each wanted column. An exact name goes first, and two columns of one name are taken in order.
/// Those that are only compared get what the others leave.
pub fn find(headings: &[String], wanted: &[Wanted]) -> Vec<Option<Found>> {
    let mut found: Vec<Option<Found>> = vec![None; wanted.len()];
    let mut is_taken = vec![false; headings.len()];
    let tests: [fn(&str, &Field) -> bool; 3] = [
        |heading, field| heading == field.name,
        |heading, field| after_name(heading, &field.name) == Some(""),
        names,
    ];
    let passes = [false, true].map(|is_compared| tests.map(|test| (is_compared, test)));
    for &(is_compared, test) in passes.as_flattened() {
        let columns = found.iter_mut().zip(wanted);
        for (place, Wanted { field, .. }) in
            columns.filter(|(_, it)| it.is_compared() == is_compared)
        {
            let fits = |index: &usize| !is_taken[*index] && test(&headings[*index], field);
            if place.is_none()
                && let Some(index) = (0..headings.len()).find(fits)
            {
                is_taken[index] = true;
                let hint = after_name(&headings[index], &field.name);
                let date_order = hint.and_then(DateOrder::named);
                *place = Some(Found { index, date_order });
            }
        }
    }
    found
}

/// The words of a name in lower case, parted at signs and at a capital within it.
pub(super) fn words(name: &str) -> Vec<String> {
    let mut spaced = String::new();
    for letter in name.chars() {
        if letter.is_uppercase() && spaced.ends_with(char::is_lowercase) {
            spaced.push(' ');
        }
        spaced.push(letter);
    }
    let words = spaced
        .split(|it: char| !it.is_alphanumeric())
        .filter(|it| !it.is_empty());
    words.map(str::to_lowercase).collect()
}

/// Whether a heading has a word of `name`, or is that name, but for a slip.
pub(super) fn may_mean(heading: &str, name: &str) -> bool {
    let is_near = |written: &String, meant: &String| {
        let slips_max = match meant.len() {
            0..4 => 0,
            4..8 => 1,
            _ => 2,
        };
        strsim::osa_distance(written, meant) <= slips_max
    };
    let forms = |text: &str| [words(text), vec![fold(text)]].concat();
    let meant = forms(name);
    forms(heading)
        .iter()
        .any(|written| meant.iter().any(|meant| is_near(written, meant)))
}

pub fn is_marked_as_own(heading: &str) -> bool {
    heading.starts_with('#')
}

/// How to have a column passed over.
pub const OWN_COLUMN_ADVICE: &str = "if it is only for you, begin its name with #";

/// A column of the file's own, and what its heading suggests.
pub struct OwnColumn {
    pub index: usize,
    /// Whether it has had anything in it.
    pub is_used: bool,
    is_choosing: bool,
    /// The wanted column whose amounts it may hold too, as `Revised linehaul` does.
    pub rival_of: Option<String>,
}

impl OwnColumn {
    pub fn new(index: usize, heading: &str, wanted: &[Wanted]) -> Self {
        let own = words(heading);
        let is_named = |field: &&Field| {
            let name = field.name.rsplit('.').next().unwrap_or_default();
            is_amount(field) && words(name).iter().all(|it| own.contains(it))
        };
        let rival = giving_values(wanted).find(is_named);
        Self {
            index,
            is_used: false,
            is_choosing: own.iter().any(|it| CHOOSING_WORDS.contains(&it.as_str())),
            rival_of: rival.map(|field| field.name.clone()),
        }
    }

    /// Whether one of its cells may say that its row is not to count.
    pub fn says_to_withdraw(&self, cell: &str) -> bool {
        const LETTERS_MAX: usize = 24;
        let start: String = cell.chars().take(LETTERS_MAX).collect();
        let words = words(&start);
        let whole = words.concat();
        let first = words.first().map_or("", String::as_str);
        WITHDRAWING_WORDS.contains(&&*whole)
            || WITHDRAWING_PHRASES.contains(&&*whole)
            || WITHDRAWING_OPENINGS.contains(&first)
            || (self.is_choosing && ["no", "n", "false", "0"].contains(&&*whole))
    }
}

/// Fails if a column is missing, or if one of `others` may not be passed over. `line` names the line of
/// the headings.
pub fn check(
    line: &str,
    others: &[&str],
    wanted: &[Wanted],
    found: &[Option<Found>],
) -> Result<(), String> {
    let others = || others.iter().filter(|it| !is_marked_as_own(it));
    for heading in others() {
        if let Some(it) = wanted.iter().find(|it| names(heading, &it.field)) {
            return Err(format!("{line} has `{}` twice", it.field.name));
        }
    }
    let missing = wanted
        .iter()
        .zip(found)
        .filter(|(it, found)| found.is_none() && !it.is_compared());
    for (Wanted { field, presence }, _) in missing {
        let name = &field.name;
        let hint = others().find_map(|heading| after_name(heading, name));
        if let (Some(hint), Some(unit)) = (hint, unit_of(&field.shape)) {
            return Err(format!("the column `{name}` must be in {unit}, not {hint}"));
        }
        // To pass over a misspelt column would post a load without its terms, or not withdraw it.
        let alike = others().find(|heading| may_mean(heading, name));
        match (presence, alike) {
            (Presence::Required, Some(heading)) => {
                return Err(format!(
                    "{line} lacks `{name}`, and has an unknown column `{heading}`; {}",
                    usual(wanted)
                ));
            }
            (Presence::Required, None) => {
                return Err(format!("{line} lacks `{name}`; {}", usual(wanted)));
            }
            (_, Some(heading)) => {
                return Err(format!(
                    "{line} has an unknown column `{heading}`; is it `{name}`? Rename it, or {OWN_COLUMN_ADVICE}"
                ));
            }
            (_, None) => {}
        }
    }
    for heading in others() {
        let has = |list: &[&str]| {
            words(heading)
                .iter()
                .any(|word| list.contains(&word.as_str()))
        };
        if has(&WITHDRAWING_WORDS) || has(&QUALIFYING_WORDS) {
            return Err(format!(
                "{line} has an unknown column `{heading}`, which may change what a row means; {}. Remove the column, or {OWN_COLUMN_ADVICE}",
                usual(wanted)
            ));
        }
    }
    Ok(())
}

fn usual(wanted: &[Wanted]) -> String {
    let names = |is_required: bool| {
        let some = wanted
            .iter()
            .filter(|it| !it.is_compared() && (it.presence == Presence::Required) == is_required);
        Vec::from_iter(some.map(|it| it.field.name.as_str()))
    };
    let required = names(true).join(",");
    match names(false).join(",") {
        optional if optional.is_empty() => format!("it should be {required}"),
        optional => format!("it should be {required} (and may have {optional})"),
    }
}
