//! From the circuits that the ledger names to an engine. This picks gates, so it is part of their hash.

use crate::this_release;
use bulkhead_engine::{Engine, Version};
use bulkhead_primitives::Digest;
use bulkhead_protocol::circuits::{Circuits, Network};

/// The engine with a deployment's circuits, for a caller that has checked that their hash is its
/// own.
pub fn tuned(engine: &Engine, circuits: &Circuits) -> Engine {
    let Network {
        round_trip_micros,
        megabits_per_second,
    } = circuits.network;
    let engine = engine.for_version(version_of(circuits.hash));
    engine.for_network(bulkhead_compiler::Network {
        round_trip_micros,
        megabits_per_second,
    })
}

fn version_of(hash: Digest) -> Version {
    if this_release().previous_circuits == Some(hash) {
        Version::Previous
    } else {
        Version::Newest
    }
}
