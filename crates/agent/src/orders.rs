//! Reading bids from JSON and CSV, and finding every row that is wrong before any is signed.

use crate::problem::{Complaint, Problem};
use axum::http::StatusCode;
use bulkhead_client::{Listing, Order};
use bulkhead_language::interface::{Input, Interface};
use bulkhead_language::table::{self, AuctionDescription, Parsed};
use bulkhead_primitives::Party;
use serde::{Deserialize, Deserializer, de::DeserializeOwned};
use serde_json::Value;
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
    /// Only a CSV file gives one.
    #[serde(skip)]
    pub description: AuctionDescription,
}

fn even_if_null<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Value>, D::Error> {
    Value::deserialize(from).map(Some)
}

pub type Rows = table::Rows<NewBid>;

fn at_most(most: usize, count: usize, what: &str) -> Result<(), Problem> {
    if count > most {
        let advice = format!("a request may hold about {most} {what}; send them in parts");
        return Err(Problem::new(StatusCode::PAYLOAD_TOO_LARGE, advice));
    }
    Ok(())
}

/// Comes before any parsing.
pub fn check_size(text: &[u8]) -> Result<(), Problem> {
    // A value follows each of these, so their number bounds what the parser will allocate.
    let values = text.iter().filter(|byte| b",;\t|[{".contains(byte)).count();
    at_most(VALUES_MAX, values, "values, empty cells included")
}

pub fn from_json(text: &[u8]) -> Result<Rows, Problem> {
    json_rows(text, "bids")
}

pub fn json_rows<T: DeserializeOwned>(text: &[u8], what: &str) -> Result<table::Rows<T>, Problem> {
    let items: Vec<Value> = serde_json::from_slice(text)
        .map_err(|error| Problem::invalid(format!("expected a JSON array of {what}: {error}")))?;
    at_most(ROWS_MAX, items.len(), what)?;
    let read = |item| serde_json::from_value(item).map_err(|error| error.to_string());
    Ok(items.into_iter().map(read).enumerate().collect())
}

pub fn check_lines(text: &[u8], what: &str) -> Result<(), Problem> {
    let lines = text
        .split(|byte| b"\r\n".contains(byte))
        .filter(|line| !line.is_empty());
    at_most(ROWS_MAX, lines.skip(1).count(), what)
}

pub fn from_csv(
    text: &[u8],
    interface: &Interface,
    input: &Input,
    round: u64,
) -> Result<Parsed<NewBid>, Problem> {
    check_lines(text, "bids")?;
    let Parsed { rows, notes } =
        table::bids(text, interface, input, round).map_err(Problem::invalid)?;
    let new = |table::Bid {
                   auction,
                   slot,
                   value,
                   description,
               }| NewBid {
        auction,
        slot,
        withdraw: value.is_none(),
        value,
        description,
    };
    let rows = rows
        .into_iter()
        .map(|(line, bid)| (line, bid.map(new)))
        .collect();
    Ok(Parsed { rows, notes })
}

/// The auctions of those rows that could be read.
pub fn auctions_of(rows: &Rows) -> Vec<u32> {
    rows.iter()
        .filter_map(|(_, bid)| Some(bid.as_ref().ok()?.auction))
        .collect()
}

/// The rows of a repeat as orders. They are only compared with the first request's slots.
pub fn unchecked(rows: &Rows, input: u8) -> Result<Vec<Order>, Problem> {
    let order = |&(row, ref bid): &(usize, Result<NewBid, String>)| {
        let bid = bid.as_ref().map_err(String::clone);
        let bid = bid.map_err(|error| Problem::in_rows("bid", vec![Complaint { row, error }]))?;
        Ok(Order {
            auction: bid.auction,
            input,
            slot: bid.slot,
            version: None,
            value: bid.value.clone(),
        })
    };
    rows.iter().map(order).collect()
}

/// The rows as orders of `party` for one input, or all that is wrong with them.
pub fn check(
    rows: &Rows,
    interface: &Interface,
    input: u8,
    party: Party,
    listing: &Listing,
) -> Result<Vec<Order>, Problem> {
    let declared = &interface.inputs[usize::from(input)];
    let name = &declared.name;
    let known = listing.iter().map(|(number, words)| (*number, &words[..]));
    let mut taken = BTreeMap::new();
    let mut order = |row, bid: &NewBid| {
        let NewBid {
            auction,
            slot,
            ref value,
            withdraw,
            ref description,
        } = *bid;
        let parameters = listing
            .get(&auction)
            .ok_or_else(|| format!("this round has no auction {auction}"))?;
        description.check(interface, auction, parameters)?;
        if !interface.may_give(declared, party, 0, parameters) {
            return Err(format!(
                "{} may not give `{name}` in auction {auction}",
                interface.party_name(party)
            ));
        } else if declared.of_group
            && let first = interface.first_of_group(auction, parameters, known.clone())
            && first != auction
        {
            return Err(format!(
                "`{name}` belongs to the group, and is sent to its first auction, {first}"
            ));
        } else if declared.slots == 1 && slot != 0 {
            return Err(format!("`{name}` has only slot 0"));
        } else if u16::from(slot) >= declared.slots {
            return Err(format!(
                "`{name}` has only slots 0 to {}",
                declared.slots - 1
            ));
        } else if withdraw == value.is_some() {
            return Err("give either a `value` or `\"withdraw\": true`".into());
        } else if let Some(earlier) = taken.insert((auction, slot), row) {
            return Err(format!("row {earlier} is for the same auction and slot"));
        } else if let Some(value) = value {
            interface
                .from_json(&declared.shape, value)
                .map_err(|mismatch| mismatch.to_string())?;
        }
        Ok(Order {
            auction,
            input,
            slot,
            version: None,
            value: value.clone(),
        })
    };
    let mut orders = Vec::new();
    let mut complaints = Vec::new();
    for &(row, ref bid) in rows {
        let bid = bid.as_ref().map_err(String::clone);
        match bid.and_then(|bid| order(row, bid)) {
            Ok(order) => orders.push(order),
            Err(error) => complaints.push(Complaint { row, error }),
        }
    }
    if !complaints.is_empty() {
        return Err(Problem::in_rows("bid", complaints));
    }
    if orders.is_empty() {
        return Err(Problem::invalid("there are no bids in it"));
    }
    Ok(orders)
}

#[cfg(test)]
mod tests {
    use super::*;
    use serde_json::json;

    /// What carrier-0 would send to lane's auctions 0 to 9 as `offers`, or else the error's JSON.
    fn offers(read: impl Fn(&Interface) -> Result<Rows, Problem>) -> Value {
        let interface = bulkhead_language::lower(include_str!("../../../examples/lane.bh"))
            .unwrap()
            .interface;
        let [carrier, shipper] =
            ["carrier-0", "shipper-0"].map(|name| interface.party_named(name).unwrap());
        let listing = (0..10)
            .map(|auction| (auction, [shipper.to_word(), 100].into()))
            .collect();
        match read(&interface).and_then(|rows| check(&rows, &interface, 1, carrier, &listing)) {
            Ok(orders) => orders
                .into_iter()
                .map(|it| json!([it.auction, it.slot, it.value]))
                .collect(),
            Err(problem) => json!(problem),
        }
    }

    fn csv(text: &str) -> Value {
        offers(|it| Ok(from_csv(text.as_bytes(), it, &it.inputs[1], 0)?.rows))
    }

    #[test]
    fn a_spreadsheet_is_read_as_it_was_saved() {
        let read = csv("\u{feff}fuel,auction,linehaul,transit,round\r\n2, 3 ,1,4,0\r\n,5,,,0\r\n");
        assert_eq!(
            read,
            json!([[3, 0, {"fuel": 2, "linehaul": 1, "transit": 4}], [5, 0, null]])
        );
    }

    #[test]
    fn every_bad_row_is_named_by_its_line() {
        let lines = [
            "round,auction,linehaul,fuel,transit",
            "0,0,1,1,1",
            "",
            "0,1,1,1,256",
            "0,10,1,1,1",
            "0,0,2,2,2",
            "0,2,1",
            "0,x,1,1,1",
        ];
        let expected = json!([
            {"row": 4, "error": "in `transit`: expected a whole number from 0 to 255, found 256"},
            {"row": 5, "error": "this round has no auction 10"},
            {"row": 6, "error": "row 2 is for the same auction and slot"},
            {"row": 7, "error": "it has 3 cells, and the first line has 5"},
            {"row": 8, "error": "in `auction`: expected an auction's number, found x"},
        ]);
        assert_eq!(csv(&lines.join("\n"))["rows"], expected);
        assert_eq!(csv(&lines.join("\r\n"))["rows"], expected);
    }

    #[test]
    fn a_row_that_describes_another_auction_is_refused() {
        let header = "auction,linehaul,fuel,transit,shipper,miles";
        let right = format!("{header}\n0,1,1,1,Shipper-0,100\n");
        assert_eq!(
            csv(&right),
            csv("round,auction,linehaul,fuel,transit\n0,0,1,1,1")
        );
        let rows = &csv(&format!("{right}1,1,1,1,,250\n"))["rows"];
        let error = "`miles` is 250 here, but auction 1 has 100; the file may be for another round";
        assert_eq!(rows[0]["row"], 3);
        assert!(rows[0]["error"].as_str().unwrap().starts_with(error));
    }

    #[test]
    fn a_slip_withdraws_nothing() {
        assert!(
            csv("auction\n1\n")["error"]
                .as_str()
                .unwrap()
                .contains("lacks `linehaul`")
        );
        let slips =
            br#"[{"auction": 1}, {"auction": 2, "value": null}, {"auction": 3, "withdraw": true}]"#;
        let rows = offers(|_| from_json(slips))["rows"].clone();
        assert_eq!(
            rows.as_array()
                .unwrap()
                .iter()
                .map(|it| &it["row"])
                .collect::<Vec<_>>(),
            [0, 1]
        );
    }
}
