//! A value in plaintext under its author's signature, so that whoever relays it need not be
//! trusted.
//!
//! A bidder signs the public part of its bid, and a quorum of operators signs each result.

use super::{Cost, Scheme, Work};
use crate::{
    Network,
    labels::{Label, formula::Formula},
};
use bulkhead_primitives::Committee;

pub struct Signed;

impl Scheme for Signed {
    /// Anyone can fetch the agreed bids, so a signature hides nothing.
    fn authority(&self, _: Committee, party: &Formula) -> Label {
        Label {
            readers: Formula::anyone(),
            corrupters: party.clone(),
        }
    }

    fn compute(&self, _: Work) -> Option<Cost> {
        None
    }

    fn enter(&self, bits: u64) -> Option<Cost> {
        Some(bits)
    }

    fn leave(&self, _: u64, _: Network) -> Cost {
        0
    }

    fn describe(&self, committee: Committee) -> String {
        format!(
            "relayed under the signature of its sender, or for a result, of {} operators",
            committee.quorum()
        )
    }
}
