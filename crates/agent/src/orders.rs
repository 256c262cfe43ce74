//! Reading bids from JSON and CSV, and finding every row that is wrong before any is signed.

use crate::problem::{Complaint, Problem};
use axum::http::StatusCode;
use bulkhead_client::{Listing, Order};
use bulkhead_language::interface::{Interface, Shape};
use bulkhead_primitives::Party;
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value};
use std::collections::BTreeMap;
use utoipa::ToSchema;

/// Two bytes of a request can become a hundred in memory, so its length alone is no limit.
const ROWS_MAX: usize = 250_000;
const VALUES_MAX: usize = 8 * ROWS_MAX;

/// A bid, an amendment or a withdrawal.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewBid {
    pub auction: u32,
    /// A party holds one bid in each slot, and a new one replaces it.
    #[serde(default)]
    pub slot: u8,
    /// As the input's schema says.
    #[serde(default, deserialize_with = "even_if_null")]
    pub value: Option<Value>,
    /// Instead of a value. Leaving the value out is not enough, lest a slip take a bid back.
    #[serde(default)]
    pub withdraw: bool,
}

fn even_if_null<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Value>, D::Error> {
    Value::deserialize(from).map(Some)
}

/// Each row's number, and what could be made of it.
pub type Rows = Vec<(usize, Result<NewBid, String>)>;

fn at_most(most: usize, count: usize, what: &str) -> Result<(), Problem> {
    let advice = || format!("a request may hold about {most} {what}; send them in parts");
    (count <= most).then_some(()).ok_or_else(|| Problem::new(StatusCode::PAYLOAD_TOO_LARGE, advice()))
}

/// Comes before any parsing.
pub fn check_size(text: &[u8]) -> Result<(), Problem> {
    at_most(VALUES_MAX, text.iter().filter(|byte| b",[{".contains(byte)).count(), "values")
}

pub fn from_json(text: &[u8]) -> Result<Rows, Problem> {
    let items: Vec<Value> = serde_json::from_slice(text)
        .map_err(|error| Problem::invalid(format!("expected a JSON array of bids: {error}")))?;
    at_most(ROWS_MAX, items.len(), "bids")?;
    let read = |item| serde_json::from_value(item).map_err(|error| error.to_string());
    Ok(items.into_iter().map(read).enumerate().collect())
}

/// The columns are `auction`, `slot` if need be, and the input's fields, or `value` if it has none.
pub fn from_csv(text: &[u8], shape: &Shape) -> Result<Rows, Problem> {
    let (fields, is_record) = match shape {
        Shape::Record(fields) => (fields.iter().map(|field| field.name.as_str()).collect(), true),
        _ => (vec!["value"], false),
    };
    let mut reader = csv::ReaderBuilder::new().trim(csv::Trim::All).flexible(true).from_reader(text);
    let header = reader.headers().map_err(|_| Problem::invalid("the file is not UTF-8 text"))?.clone();
    check_header(&header.iter().collect::<Vec<_>>(), &fields).map_err(|flaw| {
        let wanted = fields.join(",");
        Problem::invalid(format!(
            "the first line {flaw}; it should be auction,slot,{wanted} (slot may be left out)"
        ))
    })?;

    let read = |record: &csv::ByteRecord| {
        if record.len() != header.len() {
            return Err(format!("it has {} cells, and the first line has {}", record.len(), header.len()));
        }
        let filled = header.iter().zip(record).filter(|(_, cell)| !cell.is_empty());
        let mut cells: Map<_, _> = filled.map(|(name, cell)| (name.into(), cell_value(cell))).collect();
        let auction = cells.shift_remove("auction").and_then(|cell| serde_json::from_value(cell).ok());
        let slot = cells.shift_remove("slot").map_or(Some(0), |cell| serde_json::from_value(cell).ok());
        let value = if is_record { (!cells.is_empty()).then(|| cells.into()) } else { cells.remove("value") };
        Ok(NewBid {
            auction: auction.ok_or("in `auction`: expected an auction's number")?,
            slot: slot.ok_or("in `slot`: expected a whole number from 0 to 255")?,
            withdraw: value.is_none(),
            value,
        })
    };
    let rows = reader.byte_records().zip(1..).map(|(record, count)| {
        at_most(ROWS_MAX, count, "bids")?;
        let record = record.map_err(|error| Problem::invalid(error.to_string()))?;
        Ok((record.position().map_or(0, |position| line_of(position, text)), read(&record)))
    });
    rows.collect()
}

/// The reader gives the place where it began to look, which is before any blank lines and half of a CRLF.
fn line_of(position: &csv::Position, text: &[u8]) -> usize {
    let skipped = text.iter().skip(position.byte() as usize).take_while(|byte| b"\r\n".contains(byte));
    position.line() as usize + skipped.filter(|byte| **byte == b'\n').count()
}

fn check_header(header: &[&str], fields: &[&str]) -> Result<(), String> {
    for (place, name) in header.iter().enumerate() {
        if !fields.contains(name) && !["auction", "slot"].contains(name) {
            return Err(format!("has an unknown column `{name}`"));
        } else if header[..place].contains(name) {
            return Err(format!("has `{name}` twice"));
        }
    }
    let missing = ["auction"].iter().chain(fields).find(|name| !header.contains(name));
    missing.map_or(Ok(()), |name| Err(format!("lacks `{name}`")))
}

/// JSON, except that a party's name needs no quotes.
fn cell_value(cell: &[u8]) -> Value {
    serde_json::from_slice(cell).unwrap_or_else(|_| String::from_utf8_lossy(cell).into())
}

/// The rows as orders of `party` for one input, or all that is wrong with them.
pub fn check(
    rows: Rows,
    interface: &Interface,
    input: u8,
    party: Party,
    listing: &Listing,
) -> Result<Vec<Order>, Problem> {
    let declared = &interface.inputs[usize::from(input)];
    let (name, mut taken) = (&declared.name, BTreeMap::new());
    let mut order = |row, NewBid { auction, slot, value, withdraw }| {
        let parameters =
            listing.get(&auction).ok_or_else(|| format!("this round has no auction {auction}"))?;
        if !interface.may_give(declared, party, 0, parameters) {
            return Err(format!(
                "{} may not give `{name}` in auction {auction}",
                interface.party_name(party)
            ));
        } else if !declared.slots && slot != 0 {
            return Err(format!("`{name}` has only slot 0"));
        } else if withdraw == value.is_some() {
            return Err("give either a `value` or `\"withdraw\": true`".into());
        } else if let Some(earlier) = taken.insert((auction, slot), row) {
            return Err(format!("row {earlier} is for the same auction and slot"));
        } else if let Some(value) = &value {
            interface.from_json(&declared.shape, value).map_err(|mismatch| mismatch.to_string())?;
        }
        Ok(Order { auction, input, slot, version: None, value })
    };
    let (mut orders, mut complaints) = (Vec::new(), Vec::new());
    for (row, bid) in rows {
        match bid.and_then(|bid| order(row, bid)) {
            Ok(order) => orders.push(order),
            Err(error) => complaints.push(Complaint { row, error }),
        }
    }
    match (complaints.is_empty(), orders.is_empty()) {
        (false, _) => Err(Problem::in_rows(complaints)),
        (true, true) => Err(Problem::invalid("there are no bids in it")),
        (true, false) => Ok(orders),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    /// What carrier-0 would send to lane's auctions 0 to 9 as `offers`, or else the error's JSON.
    fn offers(read: impl Fn(&Shape) -> Result<Rows, Problem>) -> Value {
        let interface =
            bulkhead_language::lower(include_str!("../../../examples/lane.bh")).unwrap().interface;
        let [carrier, shipper] = ["carrier-0", "shipper-0"].map(|name| interface.party_named(name).unwrap());
        let listing = (0..10).map(|auction| (auction, [shipper.to_word(), 100].into())).collect();
        match read(&interface.inputs[1].shape).and_then(|rows| check(rows, &interface, 1, carrier, &listing))
        {
            Ok(orders) => orders.into_iter().map(|it| json!([it.auction, it.slot, it.value])).collect(),
            Err(problem) => json!(problem),
        }
    }

    fn csv(text: &str) -> Value {
        offers(|shape| from_csv(text.as_bytes(), shape))
    }

    #[test]
    fn a_spreadsheet_is_read_as_it_was_saved() {
        let read = csv("\u{feff}fuel,auction,linehaul,transit\r\n2, 3 ,1,4\r\n,5,,\r\n");
        assert_eq!(read, json!([[3, 0, {"fuel": 2, "linehaul": 1, "transit": 4}], [5, 0, null]]));
    }

    #[test]
    fn every_bad_row_is_named_by_its_line() {
        let lines = [
            "auction,linehaul,fuel,transit",
            "0,1,1,1",
            "",
            "1,1,1,256",
            "10,1,1,1",
            "0,2,2,2",
            "2,1",
            "x,1,1,1",
        ];
        let expected = json!([
            {"row": 4, "error": "in `transit`: expected a whole number from 0 to 255, found 256"},
            {"row": 5, "error": "this round has no auction 10"},
            {"row": 6, "error": "row 2 is for the same auction and slot"},
            {"row": 7, "error": "it has 2 cells, and the first line has 4"},
            {"row": 8, "error": "in `auction`: expected an auction's number"},
        ]);
        assert_eq!(csv(&lines.join("\n"))["rows"], expected);
        assert_eq!(csv(&lines.join("\r\n"))["rows"], expected);
    }

    #[test]
    fn a_slip_withdraws_nothing() {
        assert!(csv("auction\n1\n")["error"].as_str().unwrap().contains("lacks `linehaul`"));
        let slips = br#"[{"auction": 1}, {"auction": 2, "value": null}, {"auction": 3, "withdraw": true}]"#;
        let rows = offers(|_| from_json(slips))["rows"].clone();
        assert_eq!(rows.as_array().unwrap().iter().map(|it| &it["row"]).collect::<Vec<_>>(), [0, 1]);
    }
}
