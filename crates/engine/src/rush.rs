//! Foreseeing what a round with groups will use, when most of its bids are still to come.
//!
//! Such a round cannot be scaled up from its early bids. As its auctions gain bidders it compares more
//! pairs, on other templates. So the dry run takes the early bids together with made-up later ones.

use crate::{Batch, Bids, Engine, RoundSize, Sizes, segments::Segments};
use bulkhead_mpc_core::Usage;
use std::collections::BTreeMap;

/// An auction borrows from so many of the next ones at most.
const LENDERS_MAX: usize = 16;

impl Engine {
    /// About what clearing a whole round would use, if each auction got so many `times` its bids, as
    /// far as its bidders have slots. `None` if finding out could take more than `memory_bytes`.
    pub fn usage_with_more_bids(
        &self,
        round: &Batch,
        times: usize,
        memory_bytes: u64,
    ) -> Option<Usage> {
        let size = RoundSize::of(round);
        let most_bids = size.bids.saturating_mul(times).max(size.auctions);
        if self.footprint(most_bids as u64).memory_bytes > memory_bytes {
            return None;
        }
        let interface = self.interface();
        let mut round = round.clone();
        for (index, (input, bids)) in interface.inputs.iter().zip(&mut round.inputs).enumerate() {
            if !input.of_group && !interface.is_single(input) {
                *bids = multiplied(bids, self.sizes(index), times);
            }
        }
        let size = RoundSize::of(&round);
        self.usage_of(round, size)
    }
}

/// Each auction borrows bids from the next ones, for the senders and slots that it lacks. The shares
/// are left blank.
fn multiplied(bids: &Bids, sizes: Sizes, times: usize) -> Bids {
    let auctions: Vec<_> = Segments::new(bids.counts.iter().copied()).runs().collect();
    let mut more = Bids::default();
    for (auction, own) in auctions.iter().enumerate() {
        let lenders = auctions[auction..].iter().chain(&auctions);
        let mut rows = BTreeMap::new();
        for row in lenders.take(1 + LENDERS_MAX).cloned().flatten() {
            if rows.len() == times * own.len() {
                break;
            }
            let row = row as usize;
            rows.entry((bids.senders[row], bids.slots[row]))
                .or_insert(row);
        }
        more.counts.push(rows.len() as u32);
        for ((sender, slot), row) in rows {
            let clear = &bids.clear[row * sizes.plaintext_bytes..][..sizes.plaintext_bytes];
            more.senders.push(sender);
            more.slots.push(slot);
            more.clear.extend_from_slice(clear);
        }
    }
    for plane in &mut more.sealed {
        plane.resize(more.senders.len() * sizes.ciphertext_bytes, 0);
    }
    more
}
