//! Workloads for the rules in this folder, in the proportions that an estimate assumes.

use bulkhead_engine::Engine;
use bulkhead_primitives::Party;
use bulkhead_workload::{Arbitrary, Row, Workload};

/// So many auctions, each with so many bids for the last input: a quarter from one carrier if it
/// has the slots, and eight from each of the others.
pub fn even_workload(engine: &Engine, auctions: u32, bids: u32) -> Workload {
    let mut workload = Arbitrary {
        rounds: 1,
        auctions,
        ..Arbitrary::default()
    }
    .generate(engine.interface());
    let input = engine.interface().inputs.len() - 1;
    let columns = engine.interface().inputs[input].shape.columns();
    workload.rows.retain(|row| row.input != input);
    workload.members[0] = 1 + bids.div_ceil(8);
    let busiest = (bids / 4).min(256);
    for auction in 0..auctions {
        for bid in 0..bids {
            let words = columns
                .iter()
                .map(|ty| u64::from(1 + (31 * bid + auction) % 97) & ty.scalar.mask());
            let (number, slot) = match bid.checked_sub(busiest) {
                None => (0, bid as u8),
                Some(later) => (1 + later / 8, (later % 8) as u8),
            };
            let party = Party { role: 0, number };
            workload.rows.push(Row {
                round: 0,
                auction,
                input,
                party,
                slot,
                version: 1,
                at_ms: 0,
                words: Some(words.collect()),
            });
        }
    }
    workload
}
