//! Stops one receipt short of being saved, or tells only its accomplices, and never asks again.
//!
//! Whether the sheet counts is then up to the first five seals. Either way, all must compute on the
//! same set.

use super::{ForgedBid, Rogue};
use bulkhead_client::SheetWithValues;
use bulkhead_primitives::OperatorId;
use rand::{RngExt, seq::IteratorRandom};

pub fn play(rogue: &mut Rogue, lines: Vec<ForgedBid>) -> Vec<(SheetWithValues, Vec<OperatorId>)> {
    let operators = if rogue.random.random() {
        rogue.accomplices.clone()
    } else {
        let one_short = rogue.committee.quorum() - 1;
        rogue
            .committee
            .operators()
            .sample(&mut rogue.random, one_short)
    };
    tracing::info!(path = "cheated: stopped short of five receipts");
    vec![(rogue.sheet(&lines), operators)]
}
