//! Serving pages of a listing, at a cost that grows with the page and not with the listing.
//!
//! A market's parties ask for much the same pages, so each is encoded and hashed once. An index on
//! each word of the parameters finds the auctions that a filter admits, or that name a party.

use super::{invitations::Invitations, listing};
use crate::{account::Account, process::Process};
use bulkhead_primitives::{AuctionId, DeploymentId, Digest, Party, codec};
use bulkhead_protocol::{
    bidder::{Interest, Listed, Reply, Selection, selection_digest},
    ledger::{Deployment, WindowState},
    outline::Outline,
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

/// What copying and hashing one word of a selected auction costs, reckoned in bytes.
const WORD_BYTES: usize = 8;
/// Enough for two rounds of 50,000 loads, both whole and by region.
const KEPT_BYTES_MAX: usize = 16 << 20;
/// A shorter page is quicker to make again than worth pushing out another.
const KEPT_PAGE_BYTES_MIN: usize = 2 << 10;

/// The encoded replies to `Selection`, `SelectionDigest` and `SelectionOutline`.
#[derive(Clone)]
pub struct Frames {
    pub page: Bytes,
    pub digest: Bytes,
    pub outline: Bytes,
}

#[derive(Default)]
struct Selections {
    kept: BTreeMap<(DeploymentId, Digest), Frames>,
    oldest_first: VecDeque<(DeploymentId, Digest)>,
    kept_bytes: usize,
    /// For a round and a word of the parameters: the open auctions in the order of that word, and then the private ones.
    indexes: BTreeMap<(DeploymentId, u64, usize), Vec<AuctionId>>,
    invitations: Invitations,
}

/// The selections that all of a gateway's links share.
pub struct Selector {
    process: Arc<Process>,
    selections: Mutex<Selections>,
}

impl Selector {
    pub fn new(process: Arc<Process>) -> Self {
        Self {
            process,
            selections: Mutex::default(),
        }
    }

    pub(super) fn select(&self, selection: &Selection, asker: &Account) -> Option<Frames> {
        let mut selections = self.selections.lock();
        // Read under the lock, so that no index is of a later ledger than this.
        let view = self.process.view();
        selections.answer(view.deployment(asker.deployment), selection, asker)
    }

    /// Whether the page would have anything, or the filter is none of this rule's.
    pub(super) fn selects_any(
        &self,
        deployment: &Deployment,
        selection: &Selection,
        asker: &Account,
    ) -> bool {
        if !selection
            .filter
            .fits(&deployment.program_of(selection.round).form)
        {
            return true;
        }
        let candidates = (self.selections.lock()).candidates(deployment, selection, asker.party);
        asker.charge(candidates.len() * WORD_BYTES);
        !page_of(deployment, selection, candidates, asker.party).is_empty()
    }
}

impl Selections {
    /// `None` until this operator has the whole range. Of a round that is forgotten, nothing is
    /// selected.
    fn answer(
        &mut self,
        deployment: &Deployment,
        selection: &Selection,
        asker: &Account,
    ) -> Option<Frames> {
        let name = selection.name();
        let listing = deployment.auctions(selection.round);
        let stand = listing::stand(deployment, selection.round);
        if listing.is_empty() && stand == WindowState::Forgotten {
            return Some(Frames::of(name, Vec::new()));
        }
        let form = &deployment.program_of(selection.round).form;
        if listing.len() < selection.range.end as usize || !selection.filter.fits(form) {
            return None;
        }
        if let Some(frames) = self.kept.get(&(deployment.id, name)) {
            return Some(frames.clone());
        }
        let candidates = self.candidates(deployment, selection, asker.party);
        // Looking through them is work, however little it finds.
        asker.charge(candidates.len() * WORD_BYTES);
        let page = page_of(deployment, selection, candidates, asker.party);
        asker.charge(page.len() * (1 + form.parameters) * WORD_BYTES);
        let frames = Frames::of(name, page);
        // The name of any other selection does not say who asks, or is one party's alone.
        if selection.which == Interest::All && frames.page.len() >= KEPT_PAGE_BYTES_MIN {
            self.keep((deployment.id, name), frames.clone());
        }
        Some(frames)
    }

    fn keep(&mut self, name: (DeploymentId, Digest), frames: Frames) {
        self.kept_bytes += frames.bytes();
        self.kept.insert(name, frames);
        self.oldest_first.push_back(name);
        while self.kept_bytes > KEPT_BYTES_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            self.kept_bytes -= self.kept.remove(&oldest).map_or(0, |it| it.bytes());
        }
    }

    /// Rising. They include all that the page selects, and are all of interest.
    fn candidates(
        &mut self,
        deployment: &Deployment,
        selection: &Selection,
        asker: Party,
    ) -> Vec<AuctionId> {
        let form = &deployment.program_of(selection.round).form;
        let round = selection.round;
        let mut found = Vec::new();
        match &selection.which {
            Interest::These(wanted) => found.extend(wanted.iter().take(selection.length(form))),
            Interest::NamingMe => {
                for word in &form.party_words {
                    for is_private in [false, true] {
                        let value = (is_private, asker.to_word());
                        found.extend(self.having(deployment, round, *word, value));
                    }
                }
                found.extend(self.invitations.of(deployment, round, asker));
            }
            Interest::All => match self.narrowest_word(deployment, selection) {
                None => {
                    let all = selection.range.clone();
                    let open = all.filter(|it| !deployment.is_private(round, *it));
                    found.extend(open.take(selection.length(form)));
                }
                Some((word, values)) => {
                    for value in values {
                        found.extend(self.having(deployment, round, word, (false, value)));
                    }
                }
            },
        }
        // The asker is charged for each, and could count a guess's matches by how soon it is slowed.
        debug_assert!(
            selection.which != Interest::All
                || !found.iter().any(|it| deployment.is_private(round, *it))
        );
        found.sort();
        found.dedup();
        found
    }

    /// The word that the filter allows the fewest open auctions in, with the values that it allows.
    fn narrowest_word(
        &mut self,
        deployment: &Deployment,
        Selection { round, filter, .. }: &Selection,
    ) -> Option<(usize, BTreeSet<u64>)> {
        let mut words = Vec::new();
        for condition in &filter.conditions {
            for (place, word) in condition.words.clone().enumerate() {
                let values = condition.values.iter().map(|value| value[place]);
                words.push((word, BTreeSet::from_iter(values)));
            }
        }
        words.into_iter().min_by_key(|(word, values)| {
            let count = |value: &u64| {
                self.having(deployment, *round, *word, (false, *value))
                    .len()
            };
            values.iter().map(count).sum::<usize>()
        })
    }

    /// The private auctions, or else the open ones, that have this value in one word of their parameters.
    fn having(
        &mut self,
        deployment: &Deployment,
        round: u64,
        word: usize,
        (is_private, value): (bool, u64),
    ) -> &[AuctionId] {
        let listing = deployment.auctions(round);
        if listing.is_empty() {
            return &[];
        }
        let key = (deployment.id, round, word);
        if !self.indexes.contains_key(&key) {
            self.indexes.retain(|(id, round, _), _| {
                *id != deployment.id || !deployment.auctions(*round).is_empty()
            });
        }
        let key_of = |it: &AuctionId| {
            (
                deployment.is_private(round, *it),
                listing[*it as usize][word],
            )
        };
        let index = self.indexes.entry(key).or_default();
        // Whoever looks for dozers has read its ledger before it took the lock.
        if index.len() > listing.len() {
            index.clear();
        }
        // A listing only grows.
        if index.len() < listing.len() {
            index.extend(index.len() as AuctionId..listing.len() as AuctionId);
            index.sort_by_cached_key(key_of);
        }
        let start = index.partition_point(|auction| key_of(auction) < (is_private, value));
        let end = index.partition_point(|auction| key_of(auction) <= (is_private, value));
        &index[start..end]
    }
}

fn page_of(
    deployment: &Deployment,
    selection: &Selection,
    mut auctions: Vec<AuctionId>,
    asker: Party,
) -> Vec<Listed> {
    let Selection {
        round,
        filter,
        range,
        ..
    } = selection;
    let listing = deployment.auctions(*round);
    // A page of all is kept for other askers, and a filter would tell what a hidden auction has.
    let only_open = selection.which == Interest::All || !filter.admits_all();
    let may_have = |auction: &AuctionId| !only_open || !deployment.is_private(*round, *auction);
    auctions
        .retain(|it| range.contains(it) && may_have(it) && filter.admits(&listing[*it as usize]));
    auctions.truncate(selection.length(&deployment.program_of(selection.round).form));
    if !filter.admits_all() {
        let first_of = |auction: &AuctionId| deployment.first_of_group(*round, *auction);
        auctions.extend(BTreeSet::from_iter(
            auctions.iter().filter_map(first_of).filter(may_have),
        ));
        auctions.sort();
        auctions.dedup();
    }
    let listed = |auction| deployment.listed_for(*round, auction, asker);
    auctions.into_iter().filter_map(listed).collect()
}

impl Frames {
    fn bytes(&self) -> usize {
        self.page.len() + self.outline.len()
    }

    fn of(name: Digest, auctions: Vec<Listed>) -> Self {
        let digest = selection_digest(&auctions);
        let outline = Outline::of(&auctions);
        Self {
            outline: codec::encode(&Reply::SelectionOutline { name, outline }),
            page: codec::encode(&Reply::Selection { name, auctions }),
            digest: codec::encode(&Reply::SelectionDigest { name, digest }),
        }
    }
}
