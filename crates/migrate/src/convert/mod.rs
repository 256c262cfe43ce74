//! From the types of format 12 to today's: one function for each kind of data.
//!
//! Whatever is signed or hashed must keep its digest, or old bids would not count and old proofs would not
//! verify.

mod bidder;
#[cfg(not(target_family = "wasm"))]
mod ledger;
#[cfg(not(target_family = "wasm"))]
mod lines;
#[cfg(not(target_family = "wasm"))]
mod loads;
#[cfg(not(target_family = "wasm"))]
mod nodes;
mod signed;

pub use bidder::*;
pub use signed::*;
#[cfg(not(target_family = "wasm"))]
pub use {ledger::*, lines::markets, nodes::*};

use bulkhead_primitives::codec;
use serde::{Serialize, de::DeserializeOwned};

/// Today's value with the very bytes of the old one, for a type whose encoding has not changed.
///
/// A tuple has the bytes of a struct with the same fields. So this also builds a type whose fields are private.
#[track_caller]
pub fn same<New: DeserializeOwned>(old: &impl Serialize) -> New {
    match codec::decode(&codec::encode(old)) {
        Ok(new) => new,
        Err(_) => panic!(
            "the encoding of {} has changed since format 12, and its conversion has not",
            std::any::type_name::<New>()
        ),
    }
}

fn each<Old, New>(old: Vec<Old>, convert: impl FnMut(Old) -> New) -> Vec<New> {
    old.into_iter().map(convert).collect()
}
