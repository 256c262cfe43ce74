//! Counting wins. They are counted from the results, in the same write that moves on to the next round, so a
//! crash counts none twice.

use super::StandingBid;
use crate::model::{
    bids::Bid,
    recognition::is_award,
    results::{AuctionResult, Results},
};
use bulkhead_language::interface::Interface;
use bulkhead_primitives::AuctionId;
use std::collections::BTreeSet;

impl StandingBid {
    /// Adds the wins of its uncounted round, given the results of each stage, and the auctions that the party has `bid_in`.
    pub fn count(
        &mut self,
        stages: &[Results],
        bid_in: &BTreeSet<AuctionId>,
        interface: &Interface,
        party: &str,
    ) {
        let is_private = |name: &String| {
            interface
                .outputs
                .iter()
                .any(|it| it.name == *name && it.is_private())
        };
        let is_won = |result: &AuctionResult| {
            let Some(winner) = &self.terms.won_by else {
                return is_award(interface, party, result);
            };
            match result.output(winner) {
                Some(output) => output == party || output == true,
                // A private `winner` need not go to the winner, and no win may go uncounted.
                None => is_private(winner) && is_award(interface, party, result),
            }
        };
        let counts_losses = self.terms.counts_losses(interface);
        let mut won = BTreeSet::new();
        let mut at_stake = BTreeSet::new();
        for result in stages.iter().flat_map(|it| &it.auctions) {
            let has_bid = bid_in.contains(&result.auction);
            // What the cap counts must not depend on a secret, so then it is the bids, and nothing else.
            if (counts_losses && !has_bid) || !self.terms.covers(interface, &result.parameters) {
                continue;
            }
            won.extend(is_won(result).then_some(result.auction));
            at_stake.extend(counts_losses.then_some(result.auction));
        }
        let lost = at_stake.difference(&won).count() as u32;
        self.won = self.won.saturating_add(won.len() as u32);
        self.secretly_lost = self.secretly_lost.saturating_add(lost);
        self.uncounted_round += 1;
    }

    /// For a round whose results are lost. Any of the party's bids there may have won.
    pub fn count_as_won(&mut self, bids: &[Bid], are_sheets_lost: bool) {
        let own = Vec::from_iter(bids.iter().filter(|it| it.input == self.terms.input));
        let counting = own.iter().filter(|it| it.may_count());
        let auctions = BTreeSet::from_iter(counting.map(|it| it.auction));
        let mut wins = auctions.len() as u32;
        // The folder may be a backup from before some of its bids, or one of several.
        if are_sheets_lost || own.is_empty() {
            wins = wins.max(self.wins_left());
        }
        self.won = self.won.saturating_add(wins);
        self.uncounted_round += 1;
    }
}
