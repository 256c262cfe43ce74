//! The most that an operator sends to each peer for a round, from the program alone.
//!
//! All of it is kept for laggards until the window is stored, so this is what a round takes of a
//! disk. A motion can tune the circuits for another network after the quotas are fixed, so nothing
//! here depends on the network.

use crate::{CostModel, Engine, LOOP_PRODUCTS_MAX, LinearPrice};

/// An AND takes one bit to prepare, and opens two.
const BYTES_AN_AND: f64 = 3.0 / 8.0;
/// Wide gates and the proofs of products take no more than this many times the bytes of the
/// shallowest narrow gates. That is measured, and a test holds it against the dearest network.
const WIDE_FACTOR: f64 = 3.5;
/// A vector's name and signature, and the last group of each template, which is sent whole.
const BYTES_AN_EXCHANGE: f64 = 4096.0;
/// The same in a loop that has gone over to narrow gates, which have one template.
const BYTES_A_NARROW_EXCHANGE: f64 = 1024.0;
/// What a batch's loops may spend before that. A wide gate opens about as much as it prepares.
const WIDE_LOOP_BYTES: u64 = 2 * LOOP_PRODUCTS_MAX / 8;

/// Of all stages together.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TrafficPrice {
    pub auctions: LinearPrice,
    /// What each batch adds, however few its bids.
    pub bytes_a_batch: u64,
}

impl Engine {
    /// For auctions in which no input has more than `bids_max` bids.
    pub fn traffic_price(&self, bids_max: u64) -> TrafficPrice {
        let most_ands = self.clone().with_shape(CostModel::SHALLOW);
        let most_exchanges = self.clone().with_shape(CostModel::SMALL);
        let inputs = 0..self.interface().inputs.len();
        let ciphertext_bytes: usize = inputs.map(|it| self.sizes(it).ciphertext_bytes).sum();

        let auction_bytes = |bids: u64| {
            let ands: f64 = most_ands.prices(1, bids).iter().map(|it| it.ands).sum();
            let prices = most_exchanges.prices(1, bids);
            // An auction with a long loop may be the only one in its batch.
            let loop_exchanges: f64 = prices.iter().map(|it| it.loop_exchanges).sum();
            // Commitments are opened, and so are outputs and carries under their pads.
            let opened_bytes =
                bids as f64 * ciphertext_bytes as f64 + self.footprint(bids).result_bytes as f64;
            let gate_bytes = WIDE_FACTOR * BYTES_AN_AND * ands;
            (gate_bytes + opened_bytes + loop_exchanges * BYTES_A_NARROW_EXCHANGE) as u64
        };

        let mut bytes_a_batch: u64 = 0;
        for price in most_exchanges.prices(1, bids_max.max(1)) {
            let exchanges = price.exchanges - price.loop_exchanges + 2.0;
            bytes_a_batch = bytes_a_batch.saturating_add((exchanges * BYTES_AN_EXCHANGE) as u64);
            if price.loop_exchanges > 0.0 {
                bytes_a_batch = bytes_a_batch.saturating_add(WIDE_LOOP_BYTES);
            }
        }
        TrafficPrice {
            auctions: LinearPrice::above(bids_max, auction_bytes),
            bytes_a_batch,
        }
    }
}
