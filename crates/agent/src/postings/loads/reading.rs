//! Giving each load's [`Life`] the operators' word: listings, results and refoundings.

use super::{
    Entry,
    life::{Finding, Life, Listed, Step},
    signing::Steps,
};
use crate::{bidder::Bidder, results::AuctionResult};
use anyhow::Result;
use bulkhead_client::account::is_something;
use bulkhead_protocol::posting::PostingFate;
use std::collections::{BTreeMap, BTreeSet};

/// The party's part of one round's final listing.
pub(super) struct OwnListing {
    pub round: u64,
    /// By reference. `None` if the operators have forgotten it.
    fates: Option<BTreeMap<u64, PostingFate>>,
}

impl OwnListing {
    fn under(&self, reference: u64) -> Listed {
        match self.fates.as_ref().map(|fates| fates.get(&reference)) {
            None => Listed::Forgotten,
            Some(Some(PostingFate::Listed(auction))) => Listed::Auction(*auction),
            Some(Some(PostingFate::Withdrawn)) => Listed::Withdrawal,
            Some(_) => Listed::Nothing,
        }
    }

    /// `retired_after` is the rule's last round.
    fn is_last_for(&self, entry: &Entry, retired_after: Option<u64>) -> bool {
        let mut last_rounds = entry.load.span.last_round.into_iter().chain(retired_after);
        let is_marked = |mark| self.under(mark) == Listed::Withdrawal;
        last_rounds.any(|last| last <= self.round) || entry.expiry_mark.is_some_and(is_marked)
    }
}

/// The names of the public outputs that name a party, or are true.
fn given_outputs(result: &AuctionResult) -> impl Iterator<Item = &String> {
    let outputs = result.public.iter().filter_map(|it| it.as_object());
    let given = outputs.flatten().filter(|(_, value)| is_something(value));
    given.map(|(name, _)| name)
}

impl Bidder {
    /// Waits until it is final. The agent's caches will not do, since they are empty for a listing that is forgotten.
    pub(super) async fn own_listing(&self, round: u64) -> OwnListing {
        let mut postings = self.client.postings(round).await;
        if self.calendar().retired_before(round).is_some() {
            postings = Some(Vec::new());
        }
        let fates = postings.map(|all| all.iter().map(|it| (it.reference, it.fate)).collect());
        OwnListing { round, fates }
    }

    /// It must be done before any load is added or posted.
    pub(crate) async fn void_for_loads(&self) -> Result<()> {
        let market = self.market();
        let ancestors = self.client.roster().lineage().0.clone();
        let deployment = self.client.welcome().deployment;
        let rounds = Vec::from_iter(ancestors.iter().map(|it| it.first_void_round(deployment)));
        let voiding = self.loads.change(|contents, change| {
            let new = rounds.iter().skip(contents.refoundings_of(&market).len());
            if let Some(&round) = new.min() {
                for entry in contents.of_market(&market) {
                    change.edit(entry, |life| life.void_from(round));
                }
                change.refoundings.insert(market.clone(), rounds);
            }
            Ok(())
        });
        voiding.await
    }

    /// For a round that has no results yet. Gives what the loads want in the next listing.
    pub(super) async fn see_for_loads(&self, listing: &OwnListing) -> Result<Steps> {
        let round = listing.round;
        let market = self.market();
        let timing_of = self.timing_of(round + 1);
        let retired_after = self.last_round();
        let has_left = self.accepted_successor()?.is_some();
        let seeing = self.loads.change(|contents, change| {
            let mut steps = Steps::default();
            for entry in contents.of_market(&market) {
                let load = &entry.load;
                if !load.life.is_at(round) {
                    continue;
                }
                let is_last = listing.is_last_for(entry, retired_after);
                let life = change.edit(entry, |life| {
                    life.see(listing.under(load.reference), is_last);
                    if has_left {
                        life.cancel();
                    }
                });
                match life.step(round, timing_of(&load.span)) {
                    // This round's result ends it.
                    _ if is_last => {}
                    Some(Step::Posting) => steps.postings.push(load.reference),
                    Some(Step::Withdrawal) => steps.withdrawals.extend([load.reference]),
                    Some(Step::Expiry) => steps.withdrawals.extend(entry.expiry_mark),
                    None => {}
                }
            }
            // The quota may not do for all, so those that have waited longest go first.
            let last_run = |it: &u64| contents.entries[it].load.life.run.map(|run| run.round);
            steps.postings.sort_by_cached_key(last_run);
            Ok(steps)
        });
        seeing.await
    }

    pub(super) async fn read_for_loads(&self, listing: &OwnListing) -> Result<()> {
        let round = listing.round;
        let mut by_auction: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for stage in 0..self.stages() {
            for result in self.results(self.window(round, stage)).await?.auctions {
                by_auction.entry(result.auction).or_default().push(result);
            }
        }
        let market = self.market();
        let retired_after = self.last_round();
        let interface = self.interface();
        let shape = interface.parameter_shape();
        let reading = self.loads.change(|contents, change| {
            let due = contents.of_market(&market);
            let due: Vec<_> = due.filter(|it| it.load.life.is_at(round)).collect();
            // Without the listing, only its parameters say whose an award may be.
            let mut unclaimed = BTreeSet::new();
            if listing.fates.is_none() {
                let claimed = due.iter().filter_map(|it| it.load.life.auction());
                let claimed: BTreeSet<_> = claimed.collect();
                let results = by_auction.values().flatten();
                for result in results.filter(|it| !claimed.contains(&it.auction)) {
                    let words = interface.from_json(&shape, &result.parameters).ok();
                    unclaimed.extend(given_outputs(result).map(|name| (name, words.clone())));
                }
            }
            let finding_of = |Entry { load, won_by, .. }: &Entry, life: &Life| {
                let words = || interface.posted_from_json(self.client.party(), &load.parameters);
                let has_lookalike = || unclaimed.contains(&(won_by, words().ok()));
                let is_won = |result| given_outputs(result).any(|name| name == won_by);
                match life.auction().map(|auction| by_auction.get(&auction)) {
                    Some(Some(stages)) if stages.iter().any(is_won) => Finding::Awarded,
                    Some(Some(_)) => Finding::Unawarded,
                    Some(None) => Finding::Unclear,
                    None if !unclaimed.is_empty() && has_lookalike() => Finding::Unclear,
                    None => Finding::Unawarded,
                }
            };
            for entry in due {
                let is_last = listing.is_last_for(entry, retired_after);
                change.edit(entry, |life| {
                    life.see(listing.under(entry.load.reference), is_last);
                    life.read(finding_of(entry, life), is_last);
                });
            }
            Ok(())
        });
        reading.await
    }
}
