//! No two auctions of one round may have the same key, since each would leave a different state for
//! it. The exception is a program with `state per group`.

use crate::Listing;
use bulkhead_language::interface::Interface;
use serde_json::Value as Json;
use std::collections::BTreeMap;

/// Refuses the first two auctions that share a key, in words for whoever listed them.
pub fn check_state_keys(interface: &Interface, listings: &[Listing]) -> Result<(), String> {
    if interface.state_key.is_none() || interface.groups_own_state() {
        return Ok(());
    }
    let mut owners = BTreeMap::new();
    for Listing {
        round,
        auction,
        parameters,
    } in listings
    {
        let key = interface.state_key_of(parameters);
        let owner = *owners.entry((round, key)).or_insert(auction);
        if owner != auction {
            let key = describe_key(interface, parameters);
            return Err(format!(
                "auctions {owner} and {auction} of round {round} have the same key ({key}), \
                 but persistent state allows a round only one auction for each key, \
                 unless the rule says `state per group`"
            ));
        }
    }
    Ok(())
}

/// As in `shipper = shipper-3, lane = 7`.
fn describe_key(interface: &Interface, parameters: &[u64]) -> String {
    let mut parts = Vec::new();
    for (field, words) in interface.state_key_parameters() {
        let value = match interface.words_to_json(&field.shape, &parameters[words]) {
            Json::String(name) => name,
            json => json.to_string(),
        };
        parts.push(format!("{} = {value}", field.name));
    }
    parts.join(", ")
}
