//! Every operator computes in plaintext, and a result counts once a quorum has signed the same one.

use super::{Cost, Scheme, Work, too_many};
use crate::{
    Network,
    labels::{Label, formula::Formula},
};
use bulkhead_primitives::Committee;

pub struct Replicated;

impl Scheme for Replicated {
    fn authority(&self, committee: Committee, _: &Formula) -> Label {
        Label {
            // A plaintext value shapes the circuits, whose size and time anyone can see.
            readers: Formula::anyone(),
            corrupters: too_many(committee),
        }
    }

    fn compute(&self, _: Work) -> Option<Cost> {
        Some(1)
    }

    fn enter(&self, _: u64) -> Option<Cost> {
        None
    }

    fn leave(&self, _: u64, _: Network) -> Cost {
        0
    }

    fn describe(&self, committee: Committee) -> String {
        format!(
            "computed in the clear by every operator; it takes {} of them to alter it",
            committee.one_honest()
        )
    }
}
