//! Counting wins. They are counted from the results, in the same write that moves on to the next round, so a
//! crash counts none twice.

use super::StandingBid;
use crate::{
    bidder::{Bidder, ListSource},
    bids::Bid,
    results::{AuctionResult, Results},
};
use anyhow::Result;
use bulkhead_language::interface::Interface;
use bulkhead_primitives::AuctionId;
use std::collections::BTreeSet;

impl StandingBid {
    /// Adds the wins of its uncounted round, given the results of each stage. If no output names a winner,
    /// the auctions that the party has `bid_in` count as won.
    pub(super) fn count(
        &mut self,
        stages: &[Results],
        bid_in: &BTreeSet<AuctionId>,
        interface: &Interface,
        party: &str,
    ) {
        let named = |name: &String| interface.outputs.iter().find(|output| output.name == *name);
        let winner = self.terms.won_by.as_ref().and_then(named);
        let stage = winner.map_or(stages.len() - 1, |output| output.stage.into());
        let is_won = |result: &&AuctionResult| {
            let Some(winner) = winner else {
                return bid_in.contains(&result.auction);
            };
            let output = result.public.as_ref().and_then(|it| it.get(&winner.name));
            output.is_some_and(|output| output == party || output == true)
        };
        let won = stages[stage].auctions.iter().filter(is_won);
        let within = won.filter(|it| self.terms.covers(interface, &it.parameters));
        self.add_round(within.count() as u32);
    }

    /// For a round whose results are lost. Any of the party's bids there may have won.
    fn count_as_won(&mut self, bids: &[Bid], are_sheets_lost: bool) {
        let own = Vec::from_iter(bids.iter().filter(|it| it.input == self.terms.input));
        let counting = own.iter().filter(|it| it.may_count());
        let auctions = BTreeSet::from_iter(counting.map(|it| it.auction));
        let mut wins = auctions.len() as u32;
        // The folder may be a backup from before some of its bids, or one of several.
        if are_sheets_lost || own.is_empty() {
            wins = wins.max(self.wins_left());
        }
        self.add_round(wins);
    }

    fn add_round(&mut self, wins: u32) {
        if wins > 0 {
            self.won = self.won.saturating_add(wins);
            self.won_by_round.push((self.uncounted_round, wins));
        }
        self.uncounted_round += 1;
    }

    /// Takes back what it has counted of rounds that run again. `first_void_rounds` has one for each
    /// refounding, the oldest first.
    pub(super) fn allow_for(&mut self, first_void_rounds: &[u64], open_round: u64) {
        // Its edition is the same in every copy of the folder, so that one tombstone stops them all.
        if self.edition.is_none() {
            self.edition = Some(0);
            self.last_unmarked_round = Some(open_round);
        }
        let known = match self.refoundings.replace(first_void_rounds.len()) {
            Some(known) => known,
            // An earlier release wrote it. It can be ahead of the cluster only by void rounds.
            None if self.uncounted_round > open_round => first_void_rounds.len().saturating_sub(1),
            None => return,
        };
        let Some(&first_void) = first_void_rounds.iter().skip(known).min() else {
            return;
        };
        while let Some((_, wins)) = self.won_by_round.pop_if(|(round, _)| *round >= first_void) {
            self.won = self.won.saturating_sub(wins);
        }
        self.uncounted_round = self.uncounted_round.min(first_void);
    }
}

impl Bidder {
    pub(super) async fn take_back_void_wins(&self) -> Result<()> {
        let first_void_rounds = self.first_void_rounds();
        let all = self.standing.lock().await;
        let mut next = all.clone();
        for standing in &mut next {
            standing.allow_for(&first_void_rounds, self.calendar().open.round);
        }
        if next != *all {
            self.standing.replace(all, next).await?;
        }
        Ok(())
    }

    /// Counts those of all rounds before this one. False if too few operators answer for that.
    pub(super) async fn count_wins(&self, unpublished_round: u64) -> Result<bool> {
        loop {
            let all = self.standing.lock().await;
            let uncounted = all.iter().map(|it| it.uncounted_round).min();
            let counts_bids = all.iter().any(|it| it.terms.won_by.is_none());
            // Results may have to be fetched, and a removal must not wait for the operators.
            drop(all);
            let Some(round) = uncounted.filter(|round| *round < unpublished_round) else {
                return Ok(true);
            };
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
}
