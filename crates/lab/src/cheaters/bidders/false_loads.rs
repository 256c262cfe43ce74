//! Posts in another party's name, gives one version twice, and stops one receipt short. It also posts one
//! load again in every round as if it had never ended, and claims to have read news that is yet to come.
//!
//! The first and the last must never be listed. Whether the others are is up to the first five seals.

use super::Rogue;
use bulkhead_client::SheetWithValues;
use bulkhead_primitives::{OperatorId, Party};
use bulkhead_protocol::load::{LoadRow, Offer, Span};
use rand::seq::IteratorRandom;

/// Under a reference of its own round, for the next round alone.
pub fn once(rogue: &Rogue, number: u64, parameters: Option<Vec<u64>>) -> LoadRow {
    let round = rogue.header.shard.window.round;
    let offer = |parameters| Offer {
        network: None,
        parameters,
        span: Span::once(round + 1),
        seen: round,
        inputs: Vec::new(),
    };
    LoadRow {
        reference: (1_000 * round + number).into(),
        version: 1,
        offer: parameters.map(offer).map(Box::new),
    }
}

/// `draw` gives some parameters in a party's name. `last_round` is given if loads may have several runs.
pub fn play(
    rogue: &mut Rogue,
    last_round: Option<u64>,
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
    let mut rows = Vec::new();
    for (number, party, operators) in plans {
        rows.push((once(rogue, number, draw(party)), operators));
    }
    if let Some(last_round) = last_round {
        for (version, seen) in [(1, 0), (2, u64::MAX)] {
            let mut row = once(rogue, 0, draw(own));
            row.reference = u64::MAX.into();
            row.version = version;
            if let Some(offer) = &mut row.offer {
                offer.span.last_round = last_round;
                offer.seen = seen;
            }
            rows.push((row, everyone.clone()));
        }
    }

    let mut sheets = Vec::new();
    for (row, operators) in rows {
        rogue.header.loads = vec![row];
        sheets.push((rogue.sheet(&[]), operators));
    }
    rogue.header.loads.clear();
    tracing::info!(path = "cheated: sent false loads");
    sheets
}
