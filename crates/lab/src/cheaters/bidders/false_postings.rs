//! Posts in another party's name, gives one version twice, and stops one receipt short.
//!
//! The first must never be listed. Whether the others are is up to the first five seals.

use super::Rogue;
use bulkhead_client::SheetWithValues;
use bulkhead_primitives::{OperatorId, Party};
use bulkhead_protocol::posting::Posting;
use rand::seq::IteratorRandom;

/// `draw` gives some parameters in a party's name.
pub fn play(
    rogue: &mut Rogue,
    mut draw: impl FnMut(Party) -> Option<Vec<u64>>,
) -> Vec<(SheetWithValues, Vec<OperatorId>)> {
    let own = rogue.header.party;
    let neighbour = Party {
        number: own.number ^ 1,
        ..own
    };
    let everyone = rogue.everyone();
    let (some, others) = everyone.split_at(everyone.len() / 2);
    let one_short = rogue.committee.quorum() - 1;
    let too_few = (rogue.committee.operators()).sample(&mut rogue.random, one_short);
    let plans = [
        (0, neighbour, everyone.clone()),
        (1, own, some.to_vec()),
        (1, own, others.to_vec()),
        (2, own, too_few),
        (3, own, rogue.accomplices.clone()),
    ];

    let mut sheets = Vec::new();
    for (reference, party, operators) in plans {
        rogue.header.postings = vec![Posting {
            reference,
            version: 1,
            parameters: draw(party),
        }];
        sheets.push((rogue.sheet(&[]), operators));
    }
    rogue.header.postings.clear();
    tracing::info!(path = "cheated: sent false postings");
    sheets
}
