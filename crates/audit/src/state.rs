//! What an auditor can tell of persistent state without opening it: that no key's state is lost,
//! doubled or given to another key's auction.

use anyhow::{Result, ensure};
use bulkhead_engine::Engine;
use bulkhead_language::interface::StateKey;
use bulkhead_protocol::record::Record;
use std::collections::BTreeSet;

/// Checks the shards of one window. `listed` are the keys of all windows before it, and gains those
/// of this one.
pub(crate) fn check(
    shards: &[Record],
    engine: &Engine,
    listed: &mut BTreeSet<StateKey>,
) -> Result<()> {
    if !engine.has_state() {
        return Ok(());
    }
    let mut kept = BTreeSet::new();
    for record in shards {
        let mut keys = Vec::new();
        for carry in &record.carry.0 {
            let key = engine.key_of_carry(carry)?;
            if let Some(key) = &key {
                ensure!(kept.insert(key.clone()), "the key {key:?} has two states");
            }
            keys.push(key);
        }
        let mut seen = BTreeSet::new();
        for (index, result) in record.results.iter().enumerate() {
            let key = engine.interface().state_key_of(&result.parameters);
            // A group's state is left by its first auction.
            let is_holder = seen.insert(key.clone()) || !engine.interface().groups_own_state();
            ensure!(
                keys.get(index) == Some(&is_holder.then(|| key.clone())),
                "auction {} left no state for its own key",
                result.auction
            );
            listed.insert(key);
        }
    }
    ensure!(
        kept == *listed,
        "it does not keep exactly the keys that have been listed so far"
    );
    Ok(())
}

/// The keys whose state the shards of one window hand on.
pub(crate) fn keys(shards: &[Record], engine: &Engine) -> Result<BTreeSet<StateKey>> {
    let mut keys = BTreeSet::new();
    if engine.has_state() {
        for carry in shards.iter().flat_map(|record| &record.carry.0) {
            keys.extend(engine.key_of_carry(carry)?);
        }
    }
    Ok(keys)
}
