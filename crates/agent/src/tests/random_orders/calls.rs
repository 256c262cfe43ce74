//! Each order as the API's guide has a program send it.

use super::history::{Form, INPUTS, Order, Posting, Request, Terms};
use serde_json::{Value, json};

pub const NETWORK: &str = "core";

pub struct Call {
    pub method: &'static str,
    /// With its query.
    pub path: String,
    /// A string is a CSV file.
    pub body: Value,
}

pub fn inputs(terms: Terms) -> Value {
    let given = INPUTS.into_iter().zip(terms);
    let given = given.filter_map(|(name, value)| Some((name.into(), value?.into())));
    Value::Object(given.collect())
}

fn post(posting: &Posting, options: &mut Vec<String>) -> (&'static str, String, Value) {
    if let Some(span) = posting.span {
        options.push(format!("first_round={}", span.first));
        options.push(format!("last_round={}", span.last));
        options.push(format!("every={}", span.every));
    }
    if let Some(is_private) = posting.is_private {
        options.push(format!("network={}", if is_private { NETWORK } else { "" }));
    }
    options.extend(posting.again.map(|id| format!("again={id}")));
    if posting.form == Form::Single {
        let row = &posting.rows[0];
        let body = json!({"parameters": {"miles": row.miles}, "inputs": inputs(row.terms)});
        return ("PUT", format!("loads/{}", row.reference), body);
    }
    if posting.form == Form::FileWithReplace {
        options.push("replace=true".into());
    }
    let mut file = String::from("reference,miles,reserve.value,transit.value\n");
    for row in &posting.rows {
        let terms = row.terms.map(|it| it.unwrap().to_string()).join(",");
        file += &format!("{},{},{terms}\n", row.reference, row.miles);
    }
    ("POST", "loads".into(), file.into())
}

fn put_or_delete(path: String, value: Option<Value>) -> (&'static str, String, Value) {
    match value {
        Some(value) => ("PUT", path, value),
        None => ("DELETE", path, Value::Null),
    }
}

impl Request {
    pub fn call(&self) -> Call {
        let mut options = Vec::new();
        let (method, mut path, body) = match &self.order {
            Order::Post(posting) => post(posting, &mut options),
            Order::Terms(reference, terms) => {
                // They are meant for a waiting change too, though it has other details.
                options.push("unusual=true".into());
                ("PUT", format!("loads/{reference}/terms"), inputs(*terms))
            }
            Order::ReserveAsBid {
                round,
                auction,
                reserve,
                ..
            } => {
                let path = format!("rounds/{round}/bids/reserve/{auction}/0");
                put_or_delete(path, reserve.map(Value::from))
            }
            Order::Cancel(reference) => ("DELETE", format!("loads/{reference}"), Value::Null),
            Order::CancelAll(references) => ("POST", "loads/cancel".into(), json!(references)),
            Order::Resume(reference) => ("POST", "loads/resume".into(), json!([reference])),
            Order::Bid {
                round,
                auction,
                price,
            } => {
                let path = format!("rounds/{round}/bids/offers/{auction}/0");
                put_or_delete(path, price.map(|price| json!({"price": price})))
            }
            Order::FileOfBids { round, prices } => {
                let mut file = String::from("round,auction,price\n");
                for (auction, price) in prices {
                    file += &format!("{round},{auction},{price}\n");
                }
                ("POST", format!("rounds/{round}/bids/offers"), file.into())
            }
            Order::WithdrawAll { round } => ("DELETE", format!("rounds/{round}/bids"), Value::Null),
            Order::SaveStanding { price, cap } => {
                options.push("unmatched=true".into());
                let body = json!({
                    "input": "offers", "value": {"price": price}, "limits": {},
                    "expires": "2999-01-01T00:00:00Z", "wins_max": cap,
                });
                ("PUT", "standing-bids/all".into(), body)
            }
            Order::RemoveStanding => ("DELETE", "standing-bids/all".into(), Value::Null),
        };
        if !self.waits {
            options.push("wait_ms=0".into());
        }
        if !options.is_empty() {
            path += &format!("?{}", options.join("&"));
        }
        Call { method, path, body }
    }
}
