//! One bidder computes on its own machine, before it sends a bid or after it gets a result.
//!
//! Nobody checks that it does. A cheater can send any bits in place of the outcome, so a value may
//! be computed this way only if its label lets that bidder corrupt it.

use super::{Cost, Scheme, Work};
use crate::{
    Network,
    labels::{Label, formula::Formula},
};
use bulkhead_primitives::Committee;

pub struct Local;

impl Scheme for Local {
    fn authority(&self, _: Committee, party: &Formula) -> Label {
        Label {
            readers: party.clone(),
            corrupters: party.clone(),
        }
    }

    fn compute(&self, _: Work) -> Option<Cost> {
        Some(0)
    }

    fn enter(&self, _: u64) -> Option<Cost> {
        None
    }

    fn leave(&self, _: u64, _: Network) -> Cost {
        0
    }

    fn describe(&self, _: Committee) -> String {
        "computed by one bidder on its own machine, and trusted only as far as that bidder is"
            .into()
    }
}
