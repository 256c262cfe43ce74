//! Bids in each of a round's first auctions, whether or not it has been shown them.

use super::{ForgedBid, Rogue};
use bulkhead_client::SheetWithValues;
use bulkhead_primitives::OperatorId;

const AUCTIONS: u32 = 6;

/// Each bid has a sheet of its own, since operators refuse one that names an auction which is not listed.
pub fn play(rogue: &mut Rogue, sample: &ForgedBid) -> Vec<(SheetWithValues, Vec<OperatorId>)> {
    tracing::info!(path = "cheated: bid unasked");
    let sheet_for = |auction| {
        let mut line = sample.clone();
        line.bid.auction = auction;
        (rogue.sheet(&[line]), rogue.everyone())
    };
    (0..AUCTIONS).map(sheet_for).collect()
}
