//! Which results are awards. The agent knows no rule, so it goes by the outputs' types.

use crate::results::AuctionResult;
use bulkhead_language::{
    interface::{Interface, Shape},
    scalar::Scalar,
};
use serde_json::Value;

/// A result is an award if any of these holds:
///
/// - an output names the party;
/// - a private output of the party is something;
/// - a parameter names the party, so that the auction is its own, and a public output is something.
pub fn is_award(interface: &Interface, party: &str, result: &AuctionResult) -> bool {
    let is_own = names(&interface.parameter_shape(), &result.parameters, party);
    for output in &interface.outputs {
        let outputs = if output.public {
            &result.public
        } else {
            &result.private
        };
        let Some(value) = outputs.as_ref().and_then(|all| all.get(&output.name)) else {
            continue;
        };
        let is_for_party = is_own || !output.public;
        if names(&output.shape, value, party) || (is_for_party && is_something(value)) {
            return true;
        }
    }
    false
}

/// It goes by the shape, since anyone can put a party's name into a string.
fn names(shape: &Shape, value: &Value, party: &str) -> bool {
    match shape {
        Shape::Scalar(Scalar::Party) | Shape::Member(_) => value == party,
        Shape::Scalar(_) | Shape::Quantity(..) | Shape::Text(_) | Shape::Date => false,
        Shape::Optional(inner) => names(inner, value, party),
        Shape::Tuple(parts) => (0..parts.len()).any(|it| names(&parts[it], &value[it], party)),
        Shape::Record(fields) => fields
            .iter()
            .any(|field| names(&field.shape, &value[&field.name], party)),
        Shape::Array(item, _) | Shape::List(item) => {
            let mut items = value.as_array().into_iter().flatten();
            items.any(|value| names(item, value, party))
        }
        Shape::Table(_) => is_something(&value[party]),
        Shape::Enum(enumeration) => enumeration.variants.iter().any(|variant| {
            let payload = variant.payload.as_ref();
            payload.is_some_and(|payload| names(payload, &value[&variant.name], party))
        }),
    }
}

/// Anything but none, false, zero and an empty string, or a collection of only those.
fn is_something(value: &Value) -> bool {
    match value {
        Value::Null => false,
        Value::Bool(flag) => *flag,
        Value::Number(number) => number.as_u64() != Some(0),
        Value::String(text) => !text.chars().all(|it| it == '0' || it == '.'),
        Value::Array(items) => items.iter().any(is_something),
        Value::Object(fields) => fields.values().any(is_something),
    }
}
