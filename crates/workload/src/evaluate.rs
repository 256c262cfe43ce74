//! What a workload must give: the central program, on the bids that stand.

use crate::{Listing, ResultRow, Row, Workload};
use bulkhead_language::{
    interpreter::{Auction, Bid},
    ir::Program,
};
use bulkhead_primitives::Party;
use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;

/// What is left of one stage of one auction once versions and withdrawals are resolved.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Standing<'a> {
    /// By input, then in bidder order. Those of equivocators are still here.
    pub bids: Vec<Bid<'a>>,
    /// In bidder order: the parties that sent two different bids as one version.
    pub equivocators: Vec<Party>,
}

impl<'a> Standing<'a> {
    /// `rows` are those of one stage of one auction.
    pub fn of(rows: impl IntoIterator<Item = &'a Row>) -> Self {
        let place = |row: &Row| (row.input, row.party, row.slot);
        let mut rows: Vec<_> = rows.into_iter().collect();
        rows.sort_by_key(|row| (place(row), row.version));
        let mut standing = Self::default();
        for versions in rows.chunk_by(|a, b| place(a) == place(b)) {
            let Some(&&Row {
                input,
                party,
                slot,
                ref words,
                ..
            }) = versions.last()
            else {
                continue;
            };
            if let Some(words) = words {
                standing.bids.push(Bid {
                    input,
                    party,
                    slot,
                    words,
                });
            }
            let conflict = |pair: &[&Row]| {
                pair[0].version == pair[1].version && pair[0].words != pair[1].words
            };
            if versions.windows(2).any(conflict) {
                standing.equivocators.push(party);
            }
        }
        standing.equivocators.sort_unstable();
        standing.equivocators.dedup();
        standing
    }
}

/// One line for each auction, in order. Rows that operators would refuse are ignored.
/// The auctions must pass [`crate::check_state_keys`], as those that are read or drawn here do.
/// The seed matters only to a program that [`Program::is_random`].
pub fn evaluate(program: &Program, workload: &Workload, seed: u64) -> Vec<ResultRow> {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut rows: Vec<_> = workload.rows.iter().collect();
    rows.sort_by_key(|row| (row.round, row.auction));

    let mut lines = Vec::new();
    let mut states = BTreeMap::new();
    for round in 0..workload.rounds {
        for listing in workload.listings(round) {
            let key = program.interface.state_key_of(&listing.parameters);
            let mut auction = Auction::new(
                program,
                listing.auction,
                &listing.parameters,
                states.remove(&key),
            );
            let mut line = ResultRow::new(round, listing.auction);
            for stage in (0..).take(program.stages.len()) {
                let admitted = rows_of(&rows, listing).iter().copied().filter(|row| {
                    let input = &program.interface.inputs[row.input];
                    input.stage == stage
                        && program.interface.may_give(
                            input,
                            row.party,
                            row.slot,
                            &listing.parameters,
                        )
                });
                let Standing { bids, equivocators } = Standing::of(admitted);
                let verdict = auction.stage(&bids, &equivocators, &mut || rng.next_u64());
                line.record(&program.interface, verdict);
            }
            states.insert(key, auction.into_state());
            lines.push(line);
        }
    }
    lines
}

fn rows_of<'a, 'row>(sorted: &'a [&'row Row], listing: &Listing) -> &'a [&'row Row] {
    let auction = (listing.round, listing.auction);
    let from = &sorted[sorted.partition_point(|row| (row.round, row.auction) < auction)..];
    &from[..from.partition_point(|row| (row.round, row.auction) == auction)]
}
