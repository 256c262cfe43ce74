//! What a shard remembers of its latest windows, for the `pool` to forecast the next from.

use bulkhead_mpc_core::Usage;
use std::collections::BTreeMap;

/// The size of one shard of one window.
#[derive(Clone, Default)]
pub struct Load {
    pub auctions: usize,
    /// For each input.
    pub bids: Vec<usize>,
}

impl Load {
    pub fn all_bids(&self) -> usize {
        self.bids.iter().sum()
    }

    pub fn is_close_to(&self, other: &Self) -> bool {
        let is_close = |one: usize, other: usize| one.abs_diff(other) <= one / 8;
        is_close(self.auctions, other.auctions) && is_close(self.all_bids(), other.all_bids())
    }
}

/// What the latest windows of one stage were like.
#[derive(Clone, Default)]
pub struct Demand {
    /// What the last one took. Until it is computed, what it was expected to take.
    pub usage: Usage,
    /// The same if every stream had taken what any did. Each batch picks its own gates, and no stream can
    /// use another's triples.
    pub at_most: Usage,
    /// Of the last two that had bids, by round.
    pub loads: BTreeMap<u64, Load>,
    /// The latest estimate for a burst, and the usual load that it was made from.
    pub burst: Option<(Load, Usage)>,
    /// The same for what the administrators expect.
    pub expected: Option<(Load, Usage)>,
}

impl Demand {
    pub fn note(&mut self, round: u64, load: Load, usage: Usage) {
        self.at_most = usage.clone();
        self.usage = usage;
        self.loads.insert(round, load);
        if self.loads.len() > 2 {
            self.loads.pop_first();
        }
    }

    /// The smaller of the last two, so that one burst does not call for another on top of it.
    pub fn usual_load(&self) -> Option<&Load> {
        self.loads.values().min_by_key(|load| load.all_bids())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_burst_is_not_the_usual_load_and_two_are() {
        let mut demand = Demand::default();
        for (round, bids, usual) in [
            (0, 100, 100),
            (1, 500, 100),
            (2, 100, 100),
            (3, 500, 100),
            (4, 500, 500),
        ] {
            demand.note(
                round,
                Load {
                    auctions: 1,
                    bids: vec![bids],
                },
                Usage::default(),
            );
            assert_eq!(demand.usual_load().map(Load::all_bids), Some(usual));
        }
    }
}
