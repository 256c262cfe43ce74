//! How the postings of one round become auctions of the next: rules D4 and D5.
//!
//! A round takes no seal until the postings for it are listed. So the ledger collects the postings
//! of one window at a time.

#[cfg(test)]
mod tests;

use super::{Deployment, Rejection, WindowState, require};
use crate::{
    limits::QUOTAS_MAX,
    posting::{
        Posted, PostedRound, Posting, PostingFate, PostingsPage, PostingsVote, Resolution,
        Resolved, resolve,
    },
    release::ProtocolVersion,
    terms::ListedPostings,
};
use bulkhead_primitives::{
    AuctionId, Digest, OperatorId, Party, Shard, Signed, Window, codec,
    work::{self, Work},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Postings {
    /// The listings of the rounds up to this one have their postings. Round 0 has none to wait for.
    last_listed_round: u64,
    /// What the log has of that round's own postings, by shard.
    shards: Arc<BTreeMap<u16, Collection>>,
    /// By the round in whose listing they are.
    posted: BTreeMap<u64, Arc<PostedRound>>,
}

impl Postings {
    pub fn forget_before(&mut self, round: u64) {
        self.posted = self.posted.split_off(&round);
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

/// Under how many references a party with this quota of postings can post without overdrawing.
fn references_max(quota: u64) -> u64 {
    quota.saturating_mul(QUOTAS_MAX)
}

impl Deployment {
    /// Whether all auctions that parties can post for this round are in its listing.
    pub fn has_postings_for(&self, round: u64) -> bool {
        round <= self.postings.last_listed_round || !self.takes_postings(round - 1)
    }

    fn takes_postings(&self, round: u64) -> bool {
        self.program_of(round).form.poster.is_some()
    }

    /// For a new version from this round on, which is yet to be added. If the old one takes no postings, the new
    /// one's first round has none to wait for.
    pub(super) fn await_postings_from(&mut self, round: u64) {
        if self.program.form.poster.is_none() {
            self.postings.last_listed_round = round;
        }
    }

    /// What became of the postings for a round. `None` before they are listed, and once the round
    /// is forgotten.
    pub fn posted(&self, round: u64) -> Option<&PostedRound> {
        self.postings.posted.get(&round).map(Arc::as_ref)
    }

    /// What turns a window's terms into bids. `None` before its postings are listed, and once it is
    /// forgotten.
    pub fn listed_postings(&self, window: Window) -> Option<ListedPostings> {
        if !self.takes_postings(window.round) {
            return Some(ListedPostings::default());
        }
        // To take a forgotten round for one without postings would drop bids that peers have.
        if !self.has_postings_for(window.round) || self.stand(window) == WindowState::Forgotten {
            return None;
        }
        let posted = self.postings.posted.get(&window.round);
        let auctions = self.listings.get(&window.round);
        Some(ListedPostings {
            posted: posted.cloned().unwrap_or_default(),
            auctions: auctions.cloned().unwrap_or_default(),
        })
    }

    /// The agreed window whose postings are not listed yet, if there is one.
    pub fn window_to_list(&self) -> Option<Window> {
        let window = Window {
            deployment: self.id,
            round: self.postings.last_listed_round,
            stage: 0,
        };
        let next_round = window.round + 1;
        let is_agreed = matches!(
            self.stand(window),
            WindowState::Agreed | WindowState::Forgotten
        );
        // After a retired deployment's last round, no round opens to list them in.
        let has_next = next_round < self.first_future_round();
        (is_agreed && has_next && !self.has_postings_for(next_round)).then_some(window)
    }

    /// Whether the ledger is waiting for votes on this shard's postings, or for their pages.
    pub fn lacks_postings_of(&self, shard: Shard) -> bool {
        let collection = self.postings.shards.get(&shard.index);
        self.window_to_list() == Some(shard.window)
            && !collection.is_some_and(Collection::is_complete)
    }

    /// Whether t + 1 operators have voted alike on this shard's postings, which are not yet listed.
    pub fn has_confirmed_postings_of(&self, shard: Shard) -> bool {
        matches!(
            self.collection(shard),
            Ok(Some(Collection::Confirmed { .. }))
        )
    }

    /// How many pages an honest vote on this shard can name.
    pub fn postings_pages_max(&self, shard: Shard) -> u64 {
        let mut postings: u64 = 0;
        for ((kind, quota), count) in self.posters(shard.window.round) {
            if kind.intake_shard == shard.index {
                let each = references_max(self.ceiling_of(quota, shard.window.round).postings)
                    .saturating_add(1);
                postings = postings.saturating_add(each.saturating_mul(count));
            }
        }
        PostingsPage::count_max(
            postings,
            self.program_of(shard.window.round).form.parameters,
        )
    }

    /// What the log is told of the postings in an agreed set of this round. They may come in any
    /// order, but each sheet's only once. The answer is in order of party and reference.
    pub fn resolve_postings(&self, round: u64, postings: Vec<(Party, Posting)>) -> Vec<Resolved> {
        let mut resolved = Vec::new();
        for own in resolve(postings).chunk_by(|one, other| one.party == other.party) {
            let most = self.references_max(own[0].party, round);
            if own.len() as u64 <= most {
                resolved.extend_from_slice(own);
                continue;
            }
            // The party has overdrawn. The log gets just enough to see that, since it has not been
            // budgeted for more.
            for posting in &own[..=most as usize] {
                resolved.push(Resolved {
                    resolution: Resolution::Withdrawn,
                    ..*posting
                });
            }
        }
        resolved
    }

    fn references_max(&self, party: Party, round: u64) -> u64 {
        let quota = self.ceiling(party, round);
        references_max(quota.map_or(0, |quota| quota.postings))
    }

    /// Whether some log could have left the postings as they are.
    pub(super) fn are_postings_possible(&self) -> bool {
        let Postings {
            last_listed_round,
            shards,
            ..
        } = &self.postings;
        let first_open = self.first_open().round;
        if !self.takes_postings(*last_listed_round) {
            return shards.is_empty() && *last_listed_round <= self.rules().latest().first_round;
        }
        let ahead = self.rules().latest().first_round.max(first_open + 1);
        // A round is sealed only after its postings are listed, and those wait for the round before.
        (first_open.saturating_sub(1)..=ahead).contains(last_listed_round)
            && shards
                .keys()
                .all(|index| self.sharding(*last_listed_round).has(*index))
            && shards.values().all(Collection::is_possible)
    }

    fn collection(&self, shard: Shard) -> Result<Option<&Collection>, Rejection> {
        require(self.has_shard(shard), "there is no such shard")?;
        if self.window_to_list() != Some(shard.window) {
            return Err(Rejection::OutOfTurn);
        }
        Ok(self.postings.shards.get(&shard.index))
    }

    pub(super) fn allows_postings_vote(
        &self,
        vote: &Signed<PostingsVote>,
    ) -> Result<(), Rejection> {
        match self.collection(vote.statement.shard)? {
            None => Ok(()),
            Some(Collection::Voting(votes)) if !votes.contains_key(&vote.signer) => Ok(()),
            Some(_) => Err(Rejection::Repeated),
        }
    }

    pub(super) fn add_postings_vote(
        &mut self,
        vote: &Signed<PostingsVote>,
        votes_needed: usize,
        protocol: ProtocolVersion,
    ) {
        let collection = Arc::make_mut(&mut self.postings.shards)
            .entry(vote.statement.shard.index)
            .or_insert(Collection::Voting(BTreeMap::new()));
        let Collection::Voting(votes) = collection else {
            return;
        };
        let digest = Digest::of("postings vote", &vote.statement);
        votes.insert(vote.signer, digest);
        let equal_votes = votes.values().filter(|other| **other == digest);
        // Fewer could all be cheaters, who could then drop a posting or forge one.
        if equal_votes.count() >= votes_needed {
            *collection = Collection::Confirmed {
                digests: vote.statement.pages.clone(),
                pages: BTreeMap::new(),
            };
            self.list_postings_if_complete(protocol);
        }
    }

    pub(super) fn allows_postings_page(&self, page: &PostingsPage) -> Result<(), Rejection> {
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

    pub(super) fn add_postings_page(&mut self, page: &PostingsPage, protocol: ProtocolVersion) {
        let collection = Arc::make_mut(&mut self.postings.shards).get_mut(&page.shard.index);
        if let Some(Collection::Confirmed { pages, .. }) = collection {
            pages.insert(page.number, page.bytes.clone());
        }
        self.list_postings_if_complete(protocol);
    }

    fn list_postings_if_complete(&mut self, protocol: ProtocolVersion) {
        let collections = self.postings.shards.values();
        let complete = collections.filter(|collection| collection.is_complete());
        if complete.count() < usize::from(self.sharding(self.postings.last_listed_round).count()) {
            return;
        }
        let mut resolved = Vec::new();
        for collection in std::mem::take(&mut self.postings.shards).values() {
            if let Collection::Confirmed { pages, .. } = collection {
                for bytes in pages.values() {
                    // An honest worker encoded it.
                    resolved.extend(codec::decode::<Vec<Resolved>>(bytes).unwrap_or_default());
                }
            }
        }
        // The numbers depend neither on the order of the entries, nor on how parties fall into
        // shards.
        resolved.sort_by_key(|posting| (posting.party, posting.reference));
        self.postings.last_listed_round += 1;
        self.list_postings(self.postings.last_listed_round, resolved, protocol);
    }

    /// Appends the postings that stand to the round's listing. No number that is given changes.
    fn list_postings(&mut self, round: u64, resolved: Vec<Resolved>, protocol: ProtocolVersion) {
        let listed_before = self.auctions(round);
        work::charge(Work::Lookup, listed_before.len() + resolved.len());
        let form = self.program_of(round).form.clone();
        let mut owners = BTreeMap::new();
        for (auction, parameters) in (0..).zip(listed_before) {
            if let Some(key) = form.key_of(parameters) {
                owners.insert(key, auction);
            }
        }

        let overdrawn = self.overdrawn_posters(round - 1, &resolved);
        let mut next_auction = listed_before.len() as AuctionId;
        let mut spare_keys = self.state_keys_for_former_quotas(protocol);
        let mut added = Vec::new();
        let mut postings = Vec::with_capacity(resolved.len());
        for posting in resolved {
            let fate = match posting.resolution {
                _ if overdrawn.contains(&posting.party) => PostingFate::Overdrawn,
                Resolution::Withdrawn => PostingFate::Withdrawn,
                Resolution::Equivocated => PostingFate::Equivocated,
                // Its parameters and terms would get a meaning that its poster never signed for.
                Resolution::Stands(_) if self.rules().begins_at(round) => PostingFate::NewVersion,
                Resolution::Stands(parameters) => {
                    let mut fate = PostingFate::Listed(next_auction);
                    if let Some(key) = form.key_of(&parameters) {
                        // Two auctions with one key would both start from its state, and each leave
                        // another. So the first to have a key keeps it, unless they are one group.
                        let is_exclusive = !form.groups_own_state();
                        if is_exclusive && let Some(&owner) = owners.get(&key) {
                            fate = PostingFate::KeyTaken(owner);
                        } else if self.register_posted_key(
                            &key,
                            posting.party,
                            round - 1,
                            &mut spare_keys,
                        ) {
                            owners.insert(key, next_auction);
                        } else {
                            fate = PostingFate::TooManyKeys;
                        }
                    }
                    if fate == PostingFate::Listed(next_auction) {
                        added.push(parameters);
                        next_auction += 1;
                    }
                    fate
                }
            };
            let posted = Posted {
                reference: posting.reference,
                version: posting.version,
                fate,
            };
            postings.push((posting.party, posted));
        }
        self.list(round, &added);
        let posted = PostedRound {
            listed: next_auction,
            postings,
        };
        self.postings.posted.insert(round, Arc::new(posted));
    }

    /// Those who have posted under more references in this round than an honest party can have
    /// signed. `resolved` is in order of party.
    pub fn overdrawn_posters(&self, round: u64, resolved: &[Resolved]) -> BTreeSet<Party> {
        let mut overdrawn = BTreeSet::new();
        for own in resolved.chunk_by(|one, other| one.party == other.party) {
            if own.len() as u64 > self.references_max(own[0].party, round) {
                overdrawn.insert(own[0].party);
            }
        }
        overdrawn
    }
}
