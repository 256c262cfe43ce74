//! CSV files of bids and auctions, as a person or a spreadsheet writes them.
//!
//! A record has a column for each field, and any other bid has the one column `value`. A cell holds
//! JSON, except that a party's name needs no quotes. What is wrong is told by the line of the file,
//! counted from 1.

use crate::interface::{Field, Interface, Shape};
use bulkhead_primitives::AuctionId;
use csv::StringRecord;
use serde::de::DeserializeOwned;
use serde_json::{Map, Value as Json};
use std::collections::BTreeMap;

/// The columns beside an input's fields. The compiler lets no field have such a name.
pub(crate) const BID_KEYS: [&str; 2] = ["auction", "slot"];
/// The same for a program's parameters.
pub(crate) const AUCTION_KEYS: [&str; 2] = ["round", "auction"];

/// Each row's line, and what could be made of it.
pub type Rows<T> = Vec<(usize, Result<T, String>)>;

/// One auction of one round, with the values of the program's parameters.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Listing {
    pub round: u64,
    pub auction: AuctionId,
    pub parameters: Vec<u64>,
}

pub struct Bid {
    pub auction: AuctionId,
    pub slot: u8,
    /// Not yet checked against the input's type. `None`, from a row whose fields are all empty,
    /// withdraws.
    pub value: Option<Json>,
}

/// One party's bids for an input. The columns are `auction`, `slot` if need be, and the input's
/// own. None of those may be left out, lest a slip take every bid back.
pub fn bids(text: &[u8], shape: &Shape) -> Result<Rows<Bid>, String> {
    let fields = fields(shape);
    Table::new(text)?.by_name(&header(&BID_KEYS, &fields), &["slot"], |mut cells| {
        let auction = take(&mut cells, "auction", "an auction's number")?;
        let slot = take(&mut cells, "slot", "a whole number from 0 to 255")?;
        let value = match shape {
            Shape::Record(_) => (!cells.is_empty()).then(|| cells.into()),
            _ => cells.remove("value"),
        };
        let auction = auction.ok_or("in `auction`: expected an auction's number")?;
        Ok(Bid {
            auction,
            slot: slot.unwrap_or(0),
            value,
        })
    })
}

/// The columns are the program's parameters, and perhaps `round` and `auction`. Without those the
/// auctions are for the given round, and count from 0 in each round.
pub fn auctions(text: &[u8], interface: &Interface, round: u64) -> Result<Rows<Listing>, String> {
    let keys = AUCTION_KEYS;
    let shape = interface.parameter_shape();
    let mut places = BTreeMap::new();
    Table::new(text)?.by_name(&header(&keys, &interface.parameters), &keys, |mut cells| {
        let round = take(&mut cells, "round", "a round's number")?.unwrap_or(round);
        let place = places.entry(round).or_insert(0..).next();
        let auction = take(&mut cells, "auction", "an auction's number")?.or(place);
        let auction = auction
            .filter(|number| *number < AuctionId::MAX)
            .ok_or("auctions count from 0")?;
        let parameters = interface
            .from_json(&shape, &cells.into())
            .map_err(|error| error.to_string())?;
        Ok(Listing {
            round,
            auction,
            parameters,
        })
    })
}

/// What a cell holds.
pub fn value(cell: &str) -> Json {
    serde_json::from_str(cell).unwrap_or_else(|_| cell.into())
}

/// The columns of a bid.
pub fn fields(shape: &Shape) -> Vec<Field> {
    match shape {
        Shape::Record(fields) => fields.clone(),
        _ => vec![Field {
            name: "value".into(),
            shape: shape.clone(),
        }],
    }
}

/// The names of a file's columns: the keys, and then the fields.
pub fn header<'a>(keys: &[&'a str], fields: &'a [Field]) -> Vec<&'a str> {
    keys.iter()
        .copied()
        .chain(fields.iter().map(|field| field.name.as_str()))
        .collect()
}

/// Takes out a cell that is not one of the program's own fields.
fn take<T: DeserializeOwned>(
    cells: &mut Cells,
    column: &str,
    expected: &str,
) -> Result<Option<T>, String> {
    let cell = cells.shift_remove(column).map(serde_json::from_value);
    cell.transpose()
        .map_err(|_| format!("in `{column}`: expected {expected}"))
}

/// A row's cells, by their columns' names. Empty ones are left out.
type Cells = Map<String, Json>;

/// A CSV file that is read row by row.
pub struct Table<'a> {
    pub header: StringRecord,
    text: &'a [u8],
    reader: csv::Reader<&'a [u8]>,
    record: StringRecord,
}

impl<'a> Table<'a> {
    pub fn new(text: &'a [u8]) -> Result<Self, String> {
        let mut reader = csv::ReaderBuilder::new()
            .trim(csv::Trim::Headers)
            .flexible(true)
            .from_reader(text);
        let header = reader
            .headers()
            .map_err(|_| "the file is not UTF-8 text")?
            .clone();
        Ok(Self {
            header,
            text,
            reader,
            record: StringRecord::new(),
        })
    }

    /// A row's line, and a cell for each column, with any spaces around it.
    pub fn next_row(&mut self) -> Option<(usize, Result<&StringRecord, String>)> {
        let (line, columns) = (self.next_line(), self.header.len());
        let row = match self.reader.read_record(&mut self.record) {
            Ok(false) => return None,
            Ok(true) if self.record.len() == columns => Ok(&self.record),
            Ok(true) => Err(format!(
                "it has {} cells, and the first line has {columns}",
                self.record.len()
            )),
            Err(_) => Err("it is not UTF-8 text".into()),
        };
        Some((line, row))
    }

    /// The reader stands before any blank lines, and in the middle of a CRLF.
    fn next_line(&self) -> usize {
        let position = self.reader.position();
        let skipped = self
            .text
            .iter()
            .skip(position.byte() as usize)
            .take_while(|byte| b"\r\n".contains(byte));
        position.line() as usize + skipped.filter(|byte| **byte == b'\n').count()
    }

    /// Reads a table whose columns may come in any order.
    fn by_name<T>(
        mut self,
        columns: &[&str],
        optional: &[&str],
        mut read: impl FnMut(Cells) -> Result<T, String>,
    ) -> Result<Rows<T>, String> {
        let (header, mut rows) = (self.header.clone(), Vec::new());
        check_header(&header.iter().collect::<Vec<_>>(), columns, optional).map_err(|flaw| {
            let (columns, optional) = (columns.join(","), optional.join(" and "));
            format!("the first line {flaw}; it should be {columns} ({optional} may be left out)")
        })?;
        while let Some((line, row)) = self.next_row() {
            let cells = row.map(|row| {
                let filled = header
                    .iter()
                    .zip(row.iter().map(str::trim))
                    .filter(|(_, cell)| !cell.is_empty());
                filled
                    .map(|(name, cell)| (name.into(), value(cell)))
                    .collect()
            });
            rows.push((line, cells.and_then(&mut read)));
        }
        Ok(rows)
    }
}

fn check_header(header: &[&str], columns: &[&str], optional: &[&str]) -> Result<(), String> {
    for (place, name) in header.iter().enumerate() {
        if !columns.contains(name) {
            return Err(format!("has an unknown column `{name}`"));
        } else if header[..place].contains(name) {
            return Err(format!("has `{name}` twice"));
        }
    }
    let missing = columns
        .iter()
        .find(|name| !header.contains(name) && !optional.contains(name));
    missing.map_or(Ok(()), |name| Err(format!("lacks `{name}`")))
}
