//! A bidder signs a hash of its value and a nonce, and seals both in its bid.
//!
//! The operators open them after the close without the bidder, and anyone can check the opening
//! against the hash, so no number of operators can alter the value. Nothing can be computed on it
//! until then.

use super::{Cost, Scheme, Work, shared::Shared, too_many};
use crate::{
    Network,
    labels::{Label, formula::Formula},
};
use bulkhead_primitives::Committee;

const NONCE_BITS: u64 = 256;
const HASH_BITS: u64 = 256;

pub struct Commitment;

impl Scheme for Commitment {
    fn authority(&self, committee: Committee, party: &Formula) -> Label {
        Label {
            readers: party.or(&too_many(committee)),
            corrupters: party.clone(),
        }
    }

    fn compute(&self, _: Work) -> Option<Cost> {
        None
    }

    fn enter(&self, bits: u64) -> Option<Cost> {
        Some(Shared.enter(bits + NONCE_BITS)? + HASH_BITS)
    }

    fn leave(&self, bits: u64, network: Network) -> Cost {
        Shared.leave(bits + NONCE_BITS, network)
    }

    fn always_opens(&self) -> bool {
        true
    }

    fn describe(&self, _: Committee) -> String {
        "fixed by a hash when it is sent, and opened after the close; no number of operators can alter it"
            .into()
    }
}
