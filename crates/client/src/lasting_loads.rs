//! Fetching only what has changed in a listing: rule D10 of `docs/protocol/inputs.md`.
//!
//! In short rounds most loads of a page have run a moment ago, and a load's parameters never change. Nothing here is
//! trusted: the page that it puts together is checked like any other.

use bulkhead_primitives::AuctionId;
use bulkhead_protocol::{
    bidder::{Listed, Reach},
    load::LoadId,
};
use std::collections::BTreeMap;

/// By default a load runs once a minute, which is every sixth of the shortest rounds.
const KEPT_ROUNDS: u64 = 8;

/// The loads on the long pages of recent rounds.
#[derive(Default)]
pub(crate) struct LastingLoads {
    latest_round: u64,
    /// With the last round that had it.
    loads: BTreeMap<LoadId, (u64, Vec<u64>)>,
}

/// A page, as far as it is known.
#[derive(Default)]
pub(crate) struct PartialPage {
    pub known: Vec<Listed>,
    /// Rising.
    pub missing: Vec<AuctionId>,
}

impl LastingLoads {
    pub fn has_any_for(&self, round: u64) -> bool {
        !self.loads.is_empty() && round <= self.latest_round + KEPT_ROUNDS
    }

    pub fn note(&mut self, round: u64, page: &[Listed]) {
        if round > self.latest_round {
            self.latest_round = round;
            self.loads
                .retain(|_, (last, _)| round < *last + KEPT_ROUNDS);
        }
        let entry = |it: &Listed| Some((it.load?, (round, it.parameters.clone())));
        self.loads.extend(page.iter().filter_map(entry));
    }

    pub fn fill(&self, entries: Vec<(AuctionId, Option<LoadId>)>) -> PartialPage {
        let mut page = PartialPage::default();
        for (auction, load) in entries {
            match load.and_then(|id| self.loads.get(&id)) {
                Some((_, parameters)) => page.known.push(Listed {
                    auction,
                    parameters: parameters.clone(),
                    load,
                    reach: Reach::Open,
                }),
                None => page.missing.push(auction),
            }
        }
        page
    }
}
