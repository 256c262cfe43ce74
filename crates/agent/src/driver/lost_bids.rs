//! Which of a party's bids have not won.

use super::{Bidder, ListSource};
use crate::model::{
    confirming::{WINNER, known_party},
    problem::Problem,
    recognition::is_award_under,
};
use serde::Serialize;
use std::{collections::BTreeSet, ops::Range};

/// The auction may have gone to another, or stayed unsold.
#[derive(Serialize)]
pub struct LostBid {
    auction: u32,
    /// If it was a load's auction: the load's id.
    load: Option<u64>,
}

impl Bidder {
    pub fn first_undecided_round(&self) -> u64 {
        self.awaited.borrow().round
    }

    /// The rounds from this one on that the reader has passed, once there is one.
    pub async fn decided_rounds(&self, first: u64) -> Range<u64> {
        let mut awaited = self.awaited.subscribe();
        drop(awaited.wait_for(|it| it.round > first).await);
        first..self.first_undecided_round()
    }

    /// In a round that the reader has passed. There are none under a rule without a known winner.
    pub async fn lost_bids(&self, round: u64) -> Result<Vec<LostBid>, Problem> {
        let version = self.under(round).await?;
        let (interface, rule) = (version.interface(), &version.description);
        let Some(winner) = known_party(interface, WINNER) else {
            return Ok(Vec::new());
        };
        let results = version.kept_results(self.window(round, winner.stage)).await;
        let mut unwon = results.map_or_else(Vec::new, |it| it.auctions);
        unwon
            .retain(|it| !it.is_of(interface, &rule.party) && !is_award_under(interface, rule, it));
        if !unwon.is_empty() {
            let bids = version.bids(round, ListSource::Operators).await?;
            let competing = bids.iter().filter(|it| it.competes(interface));
            let auctions = BTreeSet::from_iter(competing.map(|it| it.auction));
            unwon.retain(|it| auctions.contains(&it.auction));
        }
        let lost = unwon.iter().map(|it| LostBid {
            auction: it.auction,
            load: it.load,
        });
        Ok(lost.collect())
    }
}
