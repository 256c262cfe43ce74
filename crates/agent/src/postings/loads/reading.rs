//! Giving each load's [`Life`] the operators' word: listings, results and refoundings.

use super::{
    Entry,
    life::{Finding, Life, Listed, Step},
    signing::Steps,
    store::Contents,
};
use crate::{bidder::Bidder, postings::history, results::AuctionResult};
use anyhow::Result;
use bulkhead_client::account::is_something;
use bulkhead_protocol::posting::PostingFate;
use std::collections::{BTreeMap, BTreeSet};

/// The party's part of one round's final listing.
pub(super) struct OwnListing {
    pub round: u64,
    /// By reference. `None` if it cannot be made again.
    fates: Option<BTreeMap<u64, PostingFate>>,
    /// The version that is listed under each of those.
    pub versions: BTreeMap<u64, u64>,
    /// In the place of `fates`: the references under which any of the party's folders is known to have signed.
    signed: BTreeSet<u64>,
}

impl OwnListing {
    pub fn under(&self, reference: u64) -> Listed {
        match self.fates.as_ref().map(|fates| fates.get(&reference)) {
            None => Listed::Forgotten,
            Some(Some(PostingFate::Listed(auction))) => Listed::Auction(*auction),
            Some(Some(PostingFate::Withdrawn)) => Listed::Withdrawal,
            Some(_) => Listed::Nothing,
        }
    }

    /// Why the ledger has passed a posting over, if it has.
    fn obstacle_to(&self, reference: u64) -> Option<&'static str> {
        match self.fates.as_ref()?.get(&reference)? {
            PostingFate::Listed(_) | PostingFate::Withdrawn => None,
            PostingFate::KeyTaken(_) => Some("another auction had its key of state"),
            PostingFate::TooManyKeys => Some("this party may add no more keys of state"),
            PostingFate::Equivocated => Some("two postings were signed as one version"),
            PostingFate::NewVersion => Some("a new version of the rule began"),
            PostingFate::Overdrawn => Some("over twice the quota of postings was signed"),
        }
    }

    pub fn expires_unrun(&self, entry: &Entry, last_round: Option<u64>) -> bool {
        let is_unrun =
            entry.load.life.run.is_none() && self.under(entry.load.reference) == Listed::Nothing;
        self.is_next_for(entry) && is_unrun && self.is_last_for(entry, last_round)
    }

    fn is_next_for(&self, entry: &Entry) -> bool {
        entry.load.life.is_at(self.round)
    }

    /// `last_round` is the last that can list anything of the party's.
    fn is_last_for(&self, entry: &Entry, last_round: Option<u64>) -> bool {
        let mut last_rounds = entry.load.span.last_round.into_iter().chain(last_round);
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
    /// Waits until it is final.
    pub(super) async fn own_listing(&self, round: u64) -> Result<OwnListing> {
        let mut postings = self.client.postings(round).await;
        if self.calendar().retired_before(round).is_some() {
            postings = Some(Vec::new());
        }
        let mut signed = BTreeSet::new();
        if postings.is_none() {
            self.client.catch_up(round.saturating_sub(1)).await?;
            let own = self.client.own_postings(round).await?;
            signed.extend(own.iter().map(|it| it.latest.reference));
        }
        let versions = postings
            .iter()
            .flatten()
            .map(|it| (it.reference, it.version))
            .collect();
        let fates = postings.map(|all| all.iter().map(|it| (it.reference, it.fate)).collect());
        Ok(OwnListing {
            round,
            fates,
            versions,
            signed,
        })
    }

    /// It must be done before any load is added or posted.
    pub(crate) async fn void_for_loads(&self) -> Result<()> {
        let market = self.market();
        self.loads.revoked_after.lock().remove(&market);
        let ancestors = self.client.roster().lineage().0.clone();
        let deployment = self.client.welcome().deployment;
        let rounds = Vec::from_iter(ancestors.iter().map(|it| it.first_void_round(deployment)));
        let holding = self.loads.change(|contents, change| {
            let is_in_doubt = |it: &&Entry| it.transfer.as_ref().is_some_and(|it| it != "done");
            for entry in contents.of_market(&market).filter(is_in_doubt) {
                change.revise(entry, |entry| {
                    entry.transfer = None;
                    entry.load.life.hold();
                });
            }
            anyhow::Ok(())
        });
        holding.await?;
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
    pub(super) async fn see_for_loads(
        &self,
        listing: &OwnListing,
        last_round: Option<u64>,
    ) -> Result<Steps> {
        let round = listing.round;
        let market = self.market();
        let timing_of = self.timing_of(round + 1);

        let seeing = self.loads.change(|contents, change| {
            let mut steps = Steps::default();
            for entry in contents.of_market(&market) {
                let load = &entry.load;
                if !listing.is_next_for(entry) {
                    continue;
                }
                let is_last = listing.is_last_for(entry, last_round);
                let life = change.edit(entry, |life| {
                    life.see(listing.under(load.reference), is_last);
                });
                match life.step(round, timing_of(&load.span)) {
                    // This round's result ends it.
                    _ if is_last => {}
                    Some(Step::Posting) if entry.added_in.is_some() => {
                        steps.hindrance = Some(format!(
                            "load {} is posted only by the folder that has taken it to {}",
                            load.reference, load.deployment
                        ));
                    }
                    Some(Step::Posting) => steps.postings.push(load.reference),
                    Some(Step::Withdrawal) => steps.withdrawals.extend([load.reference]),
                    Some(Step::Expiry) => steps.withdrawals.extend(entry.expiry_mark),
                    None => {}
                }
            }
            // The quota may not do for all, so those that have waited longest go first.
            steps.postings.sort_by_cached_key(|reference| {
                let entry = &contents.entries[reference];
                // One that cannot be listed would otherwise be first for ever.
                let has_failed = listing.obstacle_to(*reference).is_some();
                (has_failed, entry.due_round(), entry.added_for_round)
            });
            if let Some(&last) = steps.postings.last()
                && let Some(obstacle) = listing.obstacle_to(last)
            {
                steps.hindrance = Some(format!(
                    "load {last} was not listed in round {round}, since {obstacle}"
                ));
            }
            self.keep_one_for_each_key(&mut steps, contents);
            Ok(steps)
        });
        seeing.await
    }

    /// A round has one auction for each key of state. The ledger would always give it to the lowest reference.
    fn keep_one_for_each_key(&self, steps: &mut Steps, contents: &Contents) {
        let form = &self.client.program().form;
        if form.state_key.is_none() || form.groups_own_state() {
            return;
        }
        let mut keys = BTreeSet::new();
        steps.postings.retain(|reference| {
            let parameters = &contents.entries[reference].load.parameters;
            let words = self
                .interface()
                .posted_from_json(self.client.party(), parameters);
            let is_first = words.is_ok_and(|words| keys.insert(form.key_of(&words)));
            if !is_first && steps.hindrance.is_none() {
                steps.hindrance = Some(format!(
                    "load {reference} waits for another with the same key of state"
                ));
            }
            is_first
        });
    }

    pub(super) async fn read_for_loads(
        &self,
        listing: &OwnListing,
        last_round: Option<u64>,
    ) -> Result<()> {
        let round = listing.round;
        let mut by_auction: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let mut is_lost = false;
        for stage in 0..self.stages() {
            let results = self.results(self.window(round, stage)).await?;
            is_lost |= results.is_lost();
            for result in results.auctions {
                by_auction.entry(result.auction).or_default().push(result);
            }
        }
        let is_all_lost =
            is_lost && listing.fates.is_none() && history::is_unrecorded(self, round, None).await;
        let market = self.market();
        let interface = self.interface();
        let shape = interface.parameter_shape();
        let given = self.given_inputs(listing).await?;
        let reading = self.loads.change(|contents, change| {
            let due = contents.of_market(&market);
            let due: Vec<_> = due.filter(|it| listing.is_next_for(it)).collect();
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
            let finding_of = |entry: &Entry, life: &Life| {
                let Entry { load, won_by, .. } = entry;
                let words = || interface.posted_from_json(self.client.party(), &load.parameters);
                let has_lookalike = || unclaimed.contains(&(won_by, words().ok()));
                let is_won = |result| given_outputs(result).any(|name| name == won_by);
                let is_other = |result| self.may_have_other_parameters(entry, result);
                let is_amended = |result| self.may_be_amended(entry, result, &given);
                // Another folder may have posted the reference before its first round here.
                let may_have_run = load.span.first_round <= Some(round)
                    || listing.signed.contains(&load.reference);
                match life.auction().map(|auction| by_auction.get(&auction)) {
                    // It may have been other freight, or this one after a correction.
                    Some(Some(stages)) if stages.iter().any(|it| is_won(it) && is_other(it)) => {
                        Finding::Unclear
                    }
                    Some(Some(stages)) if stages.iter().any(is_won) => Finding::Awarded,
                    // Whoever read the lost results in time may hold an award of this load.
                    Some(_) if is_lost => Finding::Unclear,
                    None if is_lost && listing.fates.is_none() && may_have_run => Finding::Unclear,
                    Some(Some(stages)) if is_amended(&stages[0]) => Finding::Amended,
                    Some(Some(_)) => Finding::Unawarded,
                    Some(None) => Finding::Unclear,
                    None if !unclaimed.is_empty() && has_lookalike() => Finding::Unclear,
                    None => Finding::Unawarded,
                }
            };
            for entry in due {
                let is_last = listing.is_last_for(entry, last_round);
                let take_in = |life: &mut Life| {
                    life.see(listing.under(entry.load.reference), is_last);
                    life.read(finding_of(entry, life), is_last);
                };
                if is_all_lost {
                    change.revise(entry, |entry| {
                        entry.unrecorded_round = Some(round);
                        entry.load.life = entry.life_after(take_in);
                    });
                } else {
                    change.edit(entry, take_in);
                }
            }
            Ok(())
        });
        reading.await
    }
}
