//! What a row of bids says of its auction, in columns that are named after the program's parameters.
//!
//! Each round numbers its auctions afresh, so only such cells can show that a file was made for another round.
//! A row must therefore have its round, or something that tells its load from others.

use super::{Presence, Table, Wanted, headings::OWN_COLUMN_ADVICE};
use crate::{
    interface::{Input, Interface, Shape},
    spreadsheet::fold,
};
use bulkhead_primitives::AuctionId;
use serde_json::Value as Json;

#[derive(Default)]
pub struct AuctionDescription {
    /// Each with its index among the program's.
    parameters: Vec<(usize, Json)>,
}

/// The columns by which a file of bids may say which round and which auctions it is for.
pub(super) struct DescribingColumns {
    round: usize,
    /// Each parameter's index, and its column.
    parameters: Vec<(usize, usize)>,
    /// The columns of those parameters that can tell a load from others.
    naming: Vec<usize>,
}

impl DescribingColumns {
    /// Adds them to a bid's own columns, which keep their names.
    pub fn add_to(wanted: &mut Vec<Wanted>, interface: &Interface, input: &Input) -> Self {
        let taken = Vec::from_iter(wanted.iter().map(|it| fold(&it.field.name)));
        let presence = Presence::Compared;
        let round = wanted.len();
        wanted.push(Wanted::number("round", presence));
        let mut add = |column: Wanted| {
            if taken.contains(&fold(&column.field.name)) {
                return None;
            }
            wanted.push(column);
            Some(wanted.len() - 1)
        };
        let mut parameters = Vec::new();
        for (index, (field, words)) in interface.parameter_words().enumerate() {
            // A group's input is sent to one auction, but is about all that share its key.
            if input.of_group && !interface.is_in_group_key(words.start) {
                continue;
            }
            let field = field.clone();
            parameters.extend(add(Wanted { field, presence }).map(|column| (index, column)));
        }
        let columns = parameters.iter().map(|&(_, column)| column);
        let naming = columns
            .filter(|&it| tells_loads_apart(&wanted[it].field.shape))
            .collect();
        Self {
            round,
            parameters,
            naming,
        }
    }

    /// Refuses a whole file at once if none of its rows can name a round or a load.
    pub fn check_columns(&self, table: &Table, round: u64) -> Result<(), String> {
        if table.has(self.round) || self.naming.iter().any(|&column| table.has(column)) {
            return Ok(());
        }
        Err(format!(
            "the file names neither its round nor its loads, and each round numbers its auctions afresh; if it is meant for this round, add a column `round` that says {round}"
        ))
    }

    /// For a row that names no round.
    pub fn check_names_load(&self, row: &Table, round: u64) -> Result<(), String> {
        if self
            .naming
            .iter()
            .any(|&column| !row.text(column).is_empty())
        {
            return Ok(());
        }
        Err(format!(
            "it names neither its round nor its load; if it is meant for this round, write {round} in a column `round`"
        ))
    }

    /// False if the row names none.
    pub fn check_round(&self, row: &Table, round: u64) -> Result<bool, String> {
        match super::key::<u64>(row, self.round, "round", "a round's number")? {
            Some(written) if written != round => Err(format!(
                "`round` is {written} here, but the file is sent to round {round}; it may be an old file, and each round numbers its auctions afresh"
            )),
            written => Ok(written.is_some()),
        }
    }

    pub fn has_parameters(&self, row: &Table) -> bool {
        let mut columns = self.parameters.iter();
        columns.any(|(_, column)| !row.text(*column).is_empty())
    }

    /// A cell that cannot be read is refused, since it may well mean another auction.
    pub fn read(&self, row: &Table, interface: &Interface) -> Result<AuctionDescription, String> {
        let advise = |flaw| {
            format!("{flaw}; this column is compared with the auction, so {OWN_COLUMN_ADVICE}")
        };
        let mut values = Vec::new();
        for &(index, column) in &self.parameters {
            let field = &interface.parameters[index];
            let Some(mut value) = row.value(column).map_err(advise)? else {
                continue;
            };
            // Text may be too long for its type by its spaces alone.
            if !is_text(&field.shape) {
                let words = interface.from_json(&field.shape, &value);
                let words = words.map_err(|flaw| advise(flaw.within(&field.name).to_string()))?;
                value = interface.words_to_json(&field.shape, &words);
            }
            values.push((index, value));
        }
        Ok(AuctionDescription { parameters: values })
    }
}

impl AuctionDescription {
    pub fn is_empty(&self) -> bool {
        self.parameters.is_empty()
    }

    /// Fails unless it agrees with the words of the parameters with which the auction is listed.
    pub fn check(
        &self,
        interface: &Interface,
        auction: AuctionId,
        parameters: &[u64],
    ) -> Result<(), String> {
        if self.is_empty() {
            return Ok(());
        }
        // Values are compared and not words, since a poster's words may have bits that mean nothing.
        let all_listed = interface.words_to_json(&interface.parameter_shape(), parameters);
        for (index, written) in &self.parameters {
            let field = &interface.parameters[*index];
            let name = &field.name;
            let listed = &all_listed[name];
            if !is_same(written, listed, &field.shape) {
                return Err(format!(
                    "`{name}` is {written} here, but auction {auction} has {listed}; the file may be for another round, since each numbers its auctions afresh. Correct the row, or the column: {OWN_COLUMN_ADVICE}"
                ));
            }
        }
        Ok(())
    }
}

/// Many loads have the same shipper, the same flag or the same choice of trailer.
fn tells_loads_apart(shape: &Shape) -> bool {
    match shape {
        Shape::Optional(value) => tells_loads_apart(value),
        Shape::Scalar(scalar) => scalar.is_integer(),
        Shape::Member(_) | Shape::Enum(_) => false,
        _ => true,
    }
}

fn is_text(shape: &Shape) -> bool {
    match shape {
        Shape::Optional(value) => is_text(value),
        _ => matches!(shape, Shape::Text(_)),
    }
}

/// Case and spaces make no difference to text.
fn is_same(written: &Json, listed: &Json, shape: &Shape) -> bool {
    let letters = |text: &str| text.to_uppercase().replace(char::is_whitespace, "");
    match (written.as_str(), listed.as_str()) {
        (Some(written), Some(listed)) if is_text(shape) => letters(written) == letters(listed),
        _ => written == listed,
    }
}
