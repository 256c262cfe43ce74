//! Counting the standing bids' wins, round by round.

use crate::{
    driver::{Bidder, ListSource},
    model::{confirming::WINNER, results::Results},
};
use anyhow::Result;
use std::{collections::BTreeSet, ops::Range};

impl Bidder {
    /// Counts those of all rounds before this one. False if too few operators answer for that.
    pub(super) async fn count_wins(&self, unpublished_round: u64) -> Result<bool> {
        loop {
            let all = self.standing.lock().await;
            let uncounted = all.iter().map(|it| it.uncounted_round).min();
            let counts_bids = all
                .iter()
                .any(|it| it.terms.counts_losses(self.interface()));
            // Results may have to be fetched, and a removal must not wait for the operators.
            drop(all);
            let Some(round) = uncounted.filter(|round| *round < unpublished_round) else {
                return Ok(true);
            };
            let next_notable = self.next_round_with_awards(round).min(unpublished_round);
            if next_notable > round && self.skip_rounds(round..next_notable).await? {
                continue;
            }
            let mut stages = Vec::new();
            for stage in 0..self.stages() {
                stages.push(self.results(self.window(round, stage)).await?);
            }
            let is_lost = stages.iter().any(Results::is_lost);
            let mut lost_inputs = BTreeSet::new();
            for stage in 0..self.stages() {
                if is_lost && self.client.are_sheets_lost(self.window(round, stage)).await {
                    let inputs = self.interface().inputs.iter();
                    lost_inputs.extend(inputs.filter(|it| it.stage == stage).map(|it| &it.name));
                }
            }
            let mut bids = Vec::new();
            if is_lost || (counts_bids && stages.iter().any(|it| !it.auctions.is_empty())) {
                let Ok(listed) = self.bids(round, ListSource::Operators).await else {
                    return Ok(false);
                };
                bids = listed;
            }
            let counting = bids.iter().filter(|it| it.may_count());
            let bid_in = BTreeSet::from_iter(counting.map(|it| it.auction));
            let all = self.standing.lock().await;
            let mut next = all.clone();
            for standing in next.iter_mut().filter(|it| it.uncounted_round == round) {
                if is_lost {
                    standing.count_as_won(&bids, lost_inputs.contains(&standing.terms.input));
                } else {
                    standing.count(&stages, &bid_in, self.interface(), &self.description.party);
                }
            }
            self.standing.replace(all, next).await?;
        }
    }

    /// The first round from this one on that has an award, or may have.
    fn next_round_with_awards(&self, round: u64) -> u64 {
        self.store
            .state()
            .market
            .history
            .next_round_with_awards(round)
    }

    /// Counts rounds without awards, if each standing bid that is at the first of them can win only an award.
    async fn skip_rounds(&self, rounds: Range<u64>) -> Result<bool> {
        let all = self.standing.lock().await;
        let mut next = all.clone();
        for standing in next
            .iter_mut()
            .filter(|it| it.uncounted_round == rounds.start)
        {
            let is_award = standing
                .terms
                .won_by
                .as_deref()
                .is_none_or(|it| it == WINNER);
            if !is_award || standing.terms.counts_losses(self.interface()) {
                return Ok(false);
            }
            standing.uncounted_round = rounds.end;
        }
        self.standing.replace(all, next).await?;
        Ok(true)
    }
}
