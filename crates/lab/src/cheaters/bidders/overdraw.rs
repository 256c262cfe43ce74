//! Sends different operators other bids and other postings, so that over two quotas are in the agreed
//! set.
//!
//! A sheet is booked only once t + 1 operators have sighted it, so each goes to that many. In even
//! rounds each operator gets a whole quota. In odd ones all sheets together have two quotas, all of
//! which must count.

use super::{ForgedBid, Rogue, false_loads};
use bulkhead_client::SheetWithValues;
use bulkhead_primitives::{Committee, OperatorId};

/// How many rows are sent in all.
pub fn rows(quota: u64, round: u64, committee: Committee) -> u64 {
    if round.is_multiple_of(2) {
        quota * committee.size() as u64 / committee.one_honest() as u64
    } else {
        2 * quota
    }
}

/// Deals rows out to sheets, and gives each sheet's operators. Every row goes to the t + 1 operators
/// after those of the row before, so all get equally many.
fn deal<Row>(rows: Vec<Row>, committee: Committee) -> Vec<(Vec<Row>, Vec<OperatorId>)> {
    let size = committee.size();
    let copies = committee.one_honest();
    let mut hands = Vec::new();
    for hand in 0..size.min(rows.len()) {
        let places = hand * copies..(hand + 1) * copies;
        let operators = places.map(|place| OperatorId((place % size) as u8));
        hands.push((Vec::new(), operators.collect()));
    }
    for (index, row) in rows.into_iter().enumerate() {
        hands[index % size].0.push(row);
    }
    hands
}

/// `lines` has no version twice.
pub fn play(rogue: &mut Rogue, lines: Vec<ForgedBid>) -> Vec<(SheetWithValues, Vec<OperatorId>)> {
    let mut sheets = Vec::new();
    for (mut own, operators) in deal(lines, rogue.committee) {
        own.sort_by_key(|line| {
            let bid = line.bid;
            (bid.auction, bid.input, bid.slot, bid.version)
        });
        sheets.push((rogue.sheet(&own), operators));
    }
    tracing::info!(path = "cheated: sent each operator other bids");
    sheets
}

/// `draw` gives some parameters in the rogue's name.
pub fn post(
    rogue: &mut Rogue,
    quota: u64,
    mut draw: impl FnMut() -> Option<Vec<u64>>,
) -> Vec<(SheetWithValues, Vec<OperatorId>)> {
    let count = rows(quota, rogue.header.shard.window.round, rogue.committee);
    let posted = Vec::from_iter((0..count).map(|it| false_loads::once(rogue, it, draw())));
    let mut sheets = Vec::new();
    for (own, operators) in deal(posted, rogue.committee) {
        rogue.header.loads = own;
        sheets.push((rogue.sheet(&[]), operators));
    }
    rogue.header.loads.clear();
    tracing::info!(path = "cheated: sent each operator other postings");
    sheets
}
