//! Our turn to lead: when to propose, and what.

use super::LogNode;
use crate::{
    Block, Effect, LogMessage, View, allowance::Bill, chain::Ancestors, engine::Turn,
    pending_blocks::StoreRequest,
};
use bulkhead_primitives::{Digest, Instant};
use bytes::Bytes;
use std::collections::BTreeSet;

/// After so many views without a block, a leader makes an empty one, which lets the engine forget
/// them.
const BARREN_VIEWS_MAX: View = 16;

pub(super) struct Lead {
    turn: Turn,
    /// When we stop waiting for more entries. If ours came first, the others' are still a hop away.
    gathering: Option<Instant>,
    /// When we propose even without any.
    stalled: Option<Instant>,
    /// Waiting entries that we have tried, and that cannot go into this block as things stand.
    pub tried: BTreeSet<Digest>,
}

impl Lead {
    pub fn new(turn: Turn) -> Self {
        Self {
            turn,
            gathering: None,
            stalled: None,
            tried: BTreeSet::new(),
        }
    }
}

/// Entries for a block of our own. See [`Log::offer`](crate::Log::offer).
pub(super) struct Offer {
    entries: Vec<Bytes>,
    /// By then their submitters' copies are in the mempool.
    expires: Instant,
}

impl LogNode {
    pub(super) fn take_offer(&mut self, mut entries: Vec<Bytes>) {
        let now = self.host.now();
        if let Some(earlier) = self.offer.take()
            && now <= earlier.expires
        {
            entries.extend(earlier.entries);
        }
        let round_trip = self.peers.round_trip();
        let expires = now + round_trip / 2 + self.pacemaker.gathering(round_trip);
        if !entries.is_empty() {
            self.offer = Some(Offer { entries, expires });
        }
    }

    /// Proposes if we lead and it is time. Otherwise says when it will be.
    pub(super) fn propose_if_due(&mut self) -> Instant {
        self.lead.take_if(|lead| lead.turn.is_over());
        self.offer.take_if(|offer| self.host.now() > offer.expires);
        if self.lead.is_some()
            && let Some(offer) = self.offer.take()
        {
            self.propose_entries(offer.entries);
        }
        let Some(lead) = &mut self.lead else {
            return Instant::NEVER;
        };
        let barren_views = lead.turn.view.saturating_sub(self.chain.tip().view);
        if self.mempool.len() == 0 && barren_views <= BARREN_VIEWS_MAX {
            lead.gathering = None;
            lead.stalled = None;
            return Instant::NEVER;
        }
        let now = self.host.now();
        let round_trip = self.peers.round_trip();
        let mut taken = self.chain.in_flight(lead.turn.parent);
        taken.extend(&lead.tried);
        let round_trips = self.peers.round_trips(self.host.flush_time());
        let timeout = self.pacemaker.least_timeout(round_trips);
        let submitters = self.mempool.submitters_of_any_but(&taken);
        // An empty block is only for when the one before it has not become final by itself.
        let (deadline, wait) = match submitters[..] {
            [] => (&mut lead.stalled, timeout / 2),
            [only] if only == self.config.me => (
                &mut lead.gathering,
                self.pacemaker.gathering(round_trip) + round_trip / 2,
            ),
            // They have had a whole view to gather in.
            _ if taken.is_empty() && self.pacemaker.has_missed() => {
                (&mut lead.gathering, std::time::Duration::ZERO)
            }
            _ => (&mut lead.gathering, self.pacemaker.gathering(round_trip)),
        };
        // The second bound is for a clock that was set back.
        let due = deadline.unwrap_or(now + wait).min(now + timeout);
        *deadline = Some(due);
        if now < due {
            return due;
        }
        if submitters.is_empty() {
            self.propose_nothing();
            return Instant::NEVER;
        }
        self.propose_entries(Vec::new());
        // If we still lead, every waiting entry has now been tried.
        self.propose_if_due()
    }

    /// Proposes those of the offered and waiting entries that would take effect, if there are any.
    fn propose_entries(&mut self, offered: Vec<Bytes>) {
        let Some(lead) = &mut self.lead else {
            return;
        };
        let parent = lead.turn.parent;
        let mut taken = self.chain.in_flight(parent);
        taken.extend(&lead.tried);
        lead.tried.extend(self.mempool.digests());
        if !self.allowances.has_room(self.config.me) {
            return;
        }
        let mut trial = match self.chain.ancestors(parent) {
            Ancestors::Known(ancestors) => self.judge.try_after(&ancestors),
            Ancestors::Missing(block_ref) => return self.want_ancestor(block_ref),
            Ancestors::PassedOver => return,
        };
        let now = self.host.now();
        let mut bill = Bill::default();
        let admit = |entry: &[u8], effect: Effect| {
            let with_it = bill.with(entry, effect);
            // The trial comes last, since it cannot be undone.
            let is_admitted = self.allowances.affords(self.config.me, &with_it, now)
                && trial(entry) != Effect::Void;
            if is_admitted {
                bill = with_it;
            }
            is_admitted
        };
        let offered = offered.into_iter().map(|entry| {
            let effect = self.judge.effect(&entry);
            (entry, effect)
        });
        let entries = self.mempool.fill_block(offered.collect(), taken, admit);
        if !entries.is_empty() {
            self.propose(entries, bill);
        }
    }

    /// Proposes an empty block, if we can pay for it.
    fn propose_nothing(&mut self) {
        let Some(lead) = &self.lead else {
            return;
        };
        let bill = self.bill_for_empty_child(lead.turn.parent);
        let now = self.host.now();
        let affords = |bill: &Bill| self.allowances.affords(self.config.me, bill, now);
        let is_needed = self.mempool.len() > 0;
        if affords(&bill) && (is_needed || affords(&Bill::of_needless_block())) {
            self.propose(Vec::new(), bill);
        }
    }

    fn propose(&mut self, entries: Vec<Bytes>, bill: Bill) {
        let Some(Lead { turn, .. }) = self.lead.take() else {
            return;
        };
        let block = Block {
            view: turn.view,
            parent: turn.parent,
            entries,
        };
        let block_ref = block.block_ref();
        self.allowances
            .back(block_ref, block.weight(), bill, self.host.now());
        self.broadcast(&LogMessage::Block(block.clone()));
        turn.propose(block_ref.digest);
        self.disk
            .pending_blocks
            .send(StoreRequest {
                block_ref,
                block: block.clone(),
                done: None,
            })
            .ok();
        self.chain.add_candidate(block_ref, block);
        self.answer_questions_about(block_ref);
    }
}
