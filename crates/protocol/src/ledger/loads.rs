//! The loads that the ledger holds, and how it collects the workers' reports on them: rule D4.
//!
//! A round takes no seal until its loads are [listed](listing), and that takes every shard's report
//! on the round before. So the ledger collects the reports on one round at a time.

mod listing;
mod losses;
mod reporting;
mod room;
#[cfg(test)]
mod tests;

use super::{Deployment, Rejection, WindowState, require};
use crate::{
    load::{CarriedTerms, Chain, LiveLoad, LoadId, LoadsPage, LoadsVote, RoundLoads, RoundReport},
    release::ProtocolVersion,
};
use bulkhead_primitives::{AuctionId, Digest, OperatorId, Party, Shard, Signed, Window};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    ops::{Range, RangeInclusive},
    sync::Arc,
};

/// Every copy of the ledger has the news of so many listings. A row is stale if its party has older
/// news that it has not seen.
pub const NEWS_ROUNDS: u64 = 4;

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Loads {
    /// The listings of the rounds up to this one have their loads. Round 0 has none to wait for.
    last_listed_round: u64,
    /// What the log has of the reports on that round, by shard.
    reports: Arc<BTreeMap<u16, Collection>>,
    last_id: LoadId,
    /// By poster, and then by rising id.
    live: Arc<BTreeMap<Party, Vec<LiveLoad>>>,
    /// By the round that they were listed for.
    rounds: BTreeMap<u64, Arc<RoundLoads>>,
    chains: Arc<BTreeMap<Party, Chain>>,
    /// See [`Deployment::unchained_rounds`].
    unchained: Option<(u64, u64)>,
    /// Format 12 has reported on the rounds before these. Its [rows](crate::load::CarriedRows) may be in
    /// any round up to the last of these.
    carried: Range<u64>,
}

impl Loads {
    pub fn forget_before(&mut self, round: u64) {
        // Copies forget at different times, and must all find the same rows stale.
        let first_needed = (self.last_listed_round + 1).saturating_sub(NEWS_ROUNDS);
        self.rounds = self.rounds.split_off(&round.min(first_needed));
    }

    pub fn note_unchained(&mut self, round: u64) {
        let (first, last) = self.unchained.unwrap_or((round, round));
        self.unchained = Some((first.min(round), last.max(round)));
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
enum Collection {
    /// Only the votes' digests, so that a cheater's long vote takes no room.
    Voting(BTreeMap<OperatorId, Digest>),
    Confirmed {
        digests: Vec<Digest>,
        pages: BTreeMap<u32, Bytes>,
    },
}

impl Collection {
    fn is_possible(&self) -> bool {
        match self {
            Self::Voting(_) => true,
            Self::Confirmed { digests, pages } => pages
                .keys()
                .all(|number| (*number as usize) < digests.len()),
        }
    }

    fn is_complete(&self) -> bool {
        match self {
            Self::Voting(_) => false,
            Self::Confirmed { digests, pages } => digests.len() == pages.len(),
        }
    }
}

impl Deployment {
    /// Whether all the loads that run in this round are in its listing.
    pub fn has_loads_for(&self, round: u64) -> bool {
        round <= self.loads.last_listed_round || !self.takes_loads(round - 1)
    }

    /// Whether this round's version of the rule lets anybody post.
    pub fn takes_loads(&self, round: u64) -> bool {
        self.program_of(round).form.poster.is_some()
    }

    /// For a new version from this round on, which is yet to be added. If the old one takes no loads, the new
    /// one's first round has none to wait for.
    pub(super) fn await_loads_from(&mut self, round: u64) {
        if self.program.form.poster.is_none() {
            self.loads.last_listed_round = round;
        }
    }

    /// The latest round whose loads are listed. Under a retired rule, the one after its last round
    /// ends them all.
    pub fn last_listed_round(&self) -> u64 {
        self.loads.last_listed_round
    }

    /// `None` before the round's loads are listed, once it is forgotten, and if nobody could post for it.
    pub fn loads_of(&self, round: u64) -> Option<&Arc<RoundLoads>> {
        self.loads.rounds.get(&round)
    }

    /// The load that an auction is a run of.
    pub fn load_in(&self, round: u64, auction: AuctionId) -> Option<LoadId> {
        Some(self.loads_of(round)?.run_of(auction)?.id)
    }

    /// By rising id, as the latest listing has left them.
    pub fn live_loads(&self, party: Party) -> &[LiveLoad] {
        self.loads.live.get(&party).map_or(&[], Vec::as_slice)
    }

    /// The rounds from which the links lead to all of a party's news, rising.
    pub fn news_head(&self, party: Party) -> &[u64] {
        self.loads.chains.get(&party).map_or(&[], Chain::rounds)
    }

    /// Outside these rounds, every award is in the news of its poster and of its winner.
    pub fn unchained_rounds(&self) -> Option<RangeInclusive<u64>> {
        self.loads.unchained.map(|(first, last)| first..=last)
    }

    pub(crate) fn takes_carried_rows(&self, round: u64) -> bool {
        round < self.loads.carried.end
    }

    /// False only for the later stages of a round after which format 12 has listed the next.
    pub(crate) fn reports_on(&self, round: u64) -> bool {
        round >= self.loads.carried.start
    }

    /// What turns the carried terms of a window into bids. `None` before its round's loads are
    /// listed, and once it is forgotten.
    pub fn carried_terms(&self, window: Window) -> Option<CarriedTerms> {
        if !self.takes_loads(window.round) {
            return Some(CarriedTerms::default());
        }
        // To take a forgotten round for one without postings would drop bids that peers have.
        if !self.has_loads_for(window.round) || self.stand(window) == WindowState::Forgotten {
            return None;
        }
        let loads = self.loads_of(window.round);
        Some(loads.map(|it| it.carried_terms.clone()).unwrap_or_default())
    }

    /// The last window of the agreed round on which the ledger awaits reports, if there is one.
    pub fn window_to_report(&self) -> Option<Window> {
        let window = Window {
            deployment: self.id,
            round: self.loads.last_listed_round,
            stage: self.rules().of(self.loads.last_listed_round).stages - 1,
        };
        let is_agreed = window < self.first_open();
        (is_agreed && !self.has_loads_for(window.round + 1)).then_some(window)
    }

    /// Whether the ledger is waiting for votes on this shard's report, or for its pages.
    pub fn lacks_report_of(&self, shard: Shard) -> bool {
        let collection = self.loads.reports.get(&shard.index);
        self.window_to_report() == Some(shard.window)
            && !collection.is_some_and(Collection::is_complete)
    }

    /// Whether t + 1 operators have voted alike on this shard's report, which is not yet applied.
    pub fn has_confirmed_report_of(&self, shard: Shard) -> bool {
        matches!(
            self.collection(shard),
            Ok(Some(Collection::Confirmed { .. }))
        )
    }

    /// Whether some log could have left the loads as they are.
    pub(super) fn are_loads_possible(&self) -> bool {
        let loads = &self.loads;
        let listed = loads.last_listed_round;
        let first_open = self.first_open().round;
        // A round is sealed only after its loads are listed, and those wait for the round before.
        let latest_version = self.rules().latest().first_round;
        let is_in_step = if self.takes_loads(listed) {
            (first_open.saturating_sub(1)..=latest_version.max(first_open + 1)).contains(&listed)
        } else {
            listed <= latest_version && loads.reports.is_empty()
        };
        let is_of_this_program = |live: &LiveLoad| {
            live.load.parameters.len() == self.program_of(listed).form.parameters
                && live.load.posted_in.round < listed
        };
        is_in_step
            && loads.last_id <= u64::MAX / 2
            && (loads.reports.keys()).all(|index| self.sharding(listed).has(*index))
            && loads.reports.values().all(Collection::is_possible)
            && loads.live.values().flatten().all(is_of_this_program)
            && loads.chains.values().all(Chain::is_possible)
    }

    fn collection(&self, shard: Shard) -> Result<Option<&Collection>, Rejection> {
        require(self.has_shard(shard), "there is no such shard")?;
        if self.window_to_report() != Some(shard.window) {
            return Err(Rejection::OutOfTurn);
        }
        Ok(self.loads.reports.get(&shard.index))
    }

    pub(super) fn allows_loads_vote(&self, vote: &Signed<LoadsVote>) -> Result<(), Rejection> {
        match self.collection(vote.statement.shard)? {
            None => Ok(()),
            Some(Collection::Voting(votes)) if !votes.contains_key(&vote.signer) => Ok(()),
            Some(_) => Err(Rejection::Repeated),
        }
    }

    pub(super) fn add_loads_vote(
        &mut self,
        vote: &Signed<LoadsVote>,
        votes_needed: usize,
        protocol: ProtocolVersion,
    ) {
        let collection = Arc::make_mut(&mut self.loads.reports)
            .entry(vote.statement.shard.index)
            .or_insert(Collection::Voting(BTreeMap::new()));
        let Collection::Voting(votes) = collection else {
            return;
        };
        let digest = Digest::of("loads vote", &vote.statement);
        votes.insert(vote.signer, digest);
        let equal_votes = votes.values().filter(|other| **other == digest);
        // Fewer could all be cheaters, who could then drop a row, forge one, or hide an award.
        if equal_votes.count() >= votes_needed {
            *collection = Collection::Confirmed {
                digests: vote.statement.pages.clone(),
                pages: BTreeMap::new(),
            };
            self.list_loads_if_reported(protocol);
        }
    }

    pub(super) fn allows_loads_page(&self, page: &LoadsPage) -> Result<(), Rejection> {
        let Some(Collection::Confirmed { digests, pages }) = self.collection(page.shard)? else {
            return Err(Rejection::OutOfTurn);
        };
        if pages.contains_key(&page.number) {
            return Err(Rejection::Repeated);
        }
        // The votes are all that vouches for a page.
        if digests.get(page.number as usize) != Some(&page.digest()) {
            return Err(Rejection::Unsigned);
        }
        Ok(())
    }

    pub(super) fn add_loads_page(&mut self, page: &LoadsPage, protocol: ProtocolVersion) {
        let collection = Arc::make_mut(&mut self.loads.reports).get_mut(&page.shard.index);
        if let Some(Collection::Confirmed { pages, .. }) = collection {
            pages.insert(page.number, page.bytes.clone());
        }
        self.list_loads_if_reported(protocol);
    }

    fn list_loads_if_reported(&mut self, protocol: ProtocolVersion) {
        let collections = self.loads.reports.values();
        let complete = collections.filter(|collection| collection.is_complete());
        if complete.count() < usize::from(self.sharding(self.loads.last_listed_round).count()) {
            return;
        }
        let mut report = RoundReport::default();
        for collection in std::mem::take(&mut self.loads.reports).values() {
            if let Collection::Confirmed { pages, .. } = collection {
                for bytes in pages.values() {
                    report.add_page(bytes, &self.program_of(self.loads.last_listed_round).form);
                }
            }
        }
        self.list_loads(report, protocol);
    }
}
