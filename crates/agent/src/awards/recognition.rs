//! Which results are awards. The agent knows no rule, so it goes by the outputs' types.

use crate::results::AuctionResult;
use bulkhead_client::account::{is_something, parties_named};
use bulkhead_language::interface::{Interface, Shape};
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

fn names(shape: &Shape, value: &Value, party: &str) -> bool {
    parties_named(shape, value).contains(&party)
}
