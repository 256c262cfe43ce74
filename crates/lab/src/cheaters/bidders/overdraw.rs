//! Sends each operator other bids and other postings, so that several quotas are in the agreed set.
//!
//! In even rounds each operator gets a whole quota. In odd ones the sealed books together have two
//! quotas at most, all of which must count.

use super::{ForgedBid, Rogue};
use bulkhead_client::SheetWithValues;
use bulkhead_primitives::{Committee, OperatorId};
use bulkhead_protocol::posting::Posting;

/// How much of a quota each operator is sent.
pub fn portion(quota: u64, round: u64, committee: Committee) -> u64 {
    if round.is_multiple_of(2) {
        quota
    } else {
        2 * quota / committee.quorum() as u64
    }
}

/// `lines` has a portion for each operator, and no version twice.
pub fn play(
    rogue: &mut Rogue,
    mut lines: Vec<ForgedBid>,
) -> Vec<(SheetWithValues, Vec<OperatorId>)> {
    let portions = lines.len().div_ceil(rogue.committee.size());
    let mut sheets = Vec::new();
    for (operator, own) in rogue.everyone().into_iter().zip(lines.chunks_mut(portions)) {
        own.sort_by_key(|line| {
            let bid = line.bid;
            (bid.auction, bid.input, bid.slot, bid.version)
        });
        sheets.push((rogue.sheet(own), vec![operator]));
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
    let each = portion(quota, rogue.header.shard.window.round, rogue.committee);
    let mut sheets = Vec::new();
    for (turn, operator) in (0..).zip(rogue.everyone()) {
        for reference in turn * each..(turn + 1) * each {
            rogue.header.postings.push(Posting {
                reference,
                version: 1,
                parameters: draw(),
            });
        }
        sheets.push((rogue.sheet(&[]), vec![operator]));
        rogue.header.postings.clear();
    }
    tracing::info!(path = "cheated: sent each operator other postings");
    sheets
}
