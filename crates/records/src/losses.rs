//! Deciding that a record from before a disaster is lost: rule G10.
//!
//! A worker first *gives up* a record, so that nothing waits for it. It tells parties of a loss only if,
//! besides, every peer was there to be asked, and nobody says that a cold store may have it. A peer's absence or
//! a store's error is no loss, but neither hides one that the plan has declared.

use crate::{RecordMessage, Records};
use bulkhead_primitives::{Instant, OperatorId, Window};
use parking_lot::Mutex;
use std::collections::BTreeMap;

/// How often all peers are asked for a record before it is given up.
const SEARCHES_MIN: u32 = 3;

#[derive(Default)]
pub struct Searches(Mutex<State>);

#[derive(Default)]
struct State {
    /// For each record that no peer has given: since when, and how often.
    in_vain: BTreeMap<Window, (Instant, u32)>,
    /// The same for the searches before each of which every peer was heard anew: the latest, and how many.
    in_full: BTreeMap<Window, (Instant, u32)>,
    /// For how many more searches a peer's word counts that its store may have the record.
    claimed: BTreeMap<Window, u32>,
    is_store_unheard: bool,
    is_store_failing: bool,
}

impl Searches {
    /// Whether we have a cold store that has not yet told this process its horizon.
    pub fn set_store_unheard(&self, is_unheard: bool) {
        self.0.lock().is_store_unheard = is_unheard;
    }

    /// Whether our cold store gave an error when it was last asked for its horizon.
    pub fn set_store_failing(&self, is_failing: bool) {
        self.0.lock().is_store_failing = is_failing;
    }

    pub fn end(&self, window: Window) {
        let mut state = self.0.lock();
        state.in_vain.remove(&window);
        state.in_full.remove(&window);
        state.claimed.remove(&window);
    }
}

impl Records {
    /// Whether parties are told that the window is lost.
    pub fn is_lost(&self, window: Window) -> bool {
        (self.archive.is_lost(window) && !self.may_be_with_a_peer(window))
            || self.view().ledger.is_cut(window)
            || self.cannot_refute_loss(window)
    }

    fn may_be_with_a_peer(&self, window: Window) -> bool {
        let is_declared = self.view().ledger.is_declared_lost(window);
        let state = self.searches.0.lock();
        // After a disaster one survivor may have the only copy, so a quorum's lack of it shows nothing.
        let (_, searches) = state.in_full.get(&window).copied().unwrap_or_default();
        let is_a_peer_unasked = searches < SEARCHES_MIN && !is_declared;
        is_a_peer_unasked || state.claimed.contains_key(&window)
    }

    /// A store's horizon passes lost windows too, so only the record itself speaks against the plan.
    fn cannot_refute_loss(&self, window: Window) -> bool {
        let is_failing = self.searches.0.lock().is_store_failing;
        (is_failing || self.archive.is_unreadable(window))
            && self.archive.is_cold(window)
            && self.view().ledger.is_declared_lost(window)
    }

    pub(crate) fn can_be_lost(&self, window: Window) -> bool {
        self.view().ledger.has_outlived_disks(window)
    }

    /// Answers a peer's probe at once, since the store may never give the record.
    pub fn claim_if_cold(&self, peer: OperatorId, window: Window) {
        let is_unheard = self.searches.0.lock().is_store_unheard;
        if self.can_be_lost(window) && (is_unheard || self.archive.is_cold(window)) {
            self.tell(peer, RecordMessage::MayBeCold(window));
        }
    }

    pub fn hear_claim(&self, peer: OperatorId, window: Window) {
        // Otherwise one cheater could keep parties waiting for a record that no report had.
        if !self.downloads.is_open(peer, window) || self.view().ledger.is_declared_lost(window) {
            return;
        }
        if self.archive.is_lost(window) {
            tracing::warn!(path = "record-claimed", peer = peer.0, shard = %self.shard(window), "an operator says that its cold store may have a record, and does not give it");
        }
        self.searches.0.lock().claimed.insert(window, SEARCHES_MIN);
    }

    /// Gives the record up if that is due. The search goes on all the same.
    pub(crate) fn note_vain_search(&self, window: Window) {
        // The survivors' reports have asked the stores for such a record already.
        let is_declared = self.view().ledger.is_declared_lost(window);
        let mut state = self.searches.0.lock();
        if let Some(left @ 1..) = state.claimed.remove(&window) {
            state.claimed.insert(window, left - 1);
        }
        let awaits_store = state.is_store_unheard && !is_declared;
        if !self.can_be_lost(window) || awaits_store {
            return;
        }
        let now = self.host.now();
        let committee = self.roster.committee();
        let (latest, count) = state.in_full.entry(window).or_insert((now, 0));
        if self.server.count_heard_since(*latest) >= committee.size() {
            *latest = now;
            *count = count.saturating_add(1);
        }
        if self.archive.is_lost(window) {
            return;
        }
        let (since, count) = state.in_vain.entry(window).or_insert((now, 0));
        // A worker that is cut off knows nothing of what its peers have.
        if self.server.count_heard_since(*since) < committee.quorum() {
            return;
        }
        *count += 1;
        if *count >= SEARCHES_MIN {
            tracing::error!(path = "record-lost", shard = %self.shard(window), "no operator gives a record from before a disaster");
            self.archive.give_up(window);
            state.in_vain.remove(&window);
        }
    }
}
