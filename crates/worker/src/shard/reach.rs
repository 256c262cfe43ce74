//! Knowing whether the counterparts can be reached.
//!
//! Without them a worker gives no receipt. Far from a close they may have nothing to say to each other,
//! and a link that a firewall has cut looks like an idle one. So the worker asks, and each answer shows
//! that both directions work. This decides only what the worker reports, and which links it dials.
//!
//! Answers go to the address that the counterparts have for this shard. So a worker that has been
//! replaced gets none, even if it can still call out and never hears of its successor.
//!
//! Such a worker also takes calls, and keeps them. So a link that is up is dialled again if its
//! counterpart does not answer while others do, or never learns of our incarnation.

use crate::{shard::local::LocalShard, wire::Note};
use bulkhead_host::Latest;
use bulkhead_primitives::{Committee, Instant, OperatorId};
use bulkhead_protocol::timing;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Questions are counted and not time, so that a process that stood still asks before it gives up.
const UNANSWERED_PROBES_MAX: u32 = 8;
/// A worker that has been replaced holds its places for QUIC for so many questions at most.
const PATIENCE_MAX: u32 = 16 * UNANSWERED_PROBES_MAX;

struct Probes {
    /// How often we have asked since the last time that more had answered than can be cheaters.
    unanswered: u32,
    /// With more than this we are abandoned.
    patience: u32,
}

impl Default for Probes {
    fn default() -> Self {
        Self {
            unanswered: 0,
            patience: UNANSWERED_PROBES_MAX,
        }
    }
}

impl Probes {
    fn is_abandoned(&self) -> bool {
        self.unanswered > self.patience
    }

    /// To give up ends our dials, and so does taking that back. With a fixed patience, no link would ever be
    /// made over a network on which that takes longer.
    fn note_answered(&mut self) {
        if self.is_abandoned() {
            self.patience = PATIENCE_MAX.min(2 * self.patience);
        }
        self.unanswered = 0;
    }
}

/// The questions on our link to one counterpart.
struct LinkProbes {
    /// How many have gone unanswered in a row. `None` while there is no connection.
    unanswered: Option<u32>,
    /// It doubles whenever it runs out, since the link may be only slow.
    patience: u32,
}

impl LinkProbes {
    const UNCONNECTED: Self = Self {
        unanswered: None,
        patience: 2 * UNANSWERED_PROBES_MAX,
    };

    /// True if the connection is to be given up.
    fn note_question(&mut self) -> bool {
        let Some(unanswered) = &mut self.unanswered else {
            return false;
        };
        if *unanswered < self.patience {
            *unanswered += 1;
            return false;
        }
        self.unanswered = None;
        self.patience = PATIENCE_MAX.min(2 * self.patience);
        true
    }
}

pub struct Reach {
    /// When each counterpart last answered.
    answered: Mutex<BTreeMap<OperatorId, Instant>>,
    probes: Latest<Probes>,
    links: Mutex<BTreeMap<OperatorId, LinkProbes>>,
    to_dial_again: Latest<BTreeSet<OperatorId>>,
}

impl Reach {
    /// A counterpart is counted on until it has had time to answer.
    pub fn new(committee: Committee, me: OperatorId, now: Instant) -> Self {
        Self {
            answered: Mutex::new(committee.peers(me).map(|peer| (peer, now)).collect()),
            probes: Latest::default(),
            links: Mutex::default(),
            to_dial_again: Latest::default(),
        }
    }

    pub fn hear(&self, peer: OperatorId, committee: Committee, now: Instant) {
        self.answered.lock().insert(peer, now);
        if self.count_recent(now) >= committee.one_honest() {
            self.probes.update(Probes::note_answered);
        }
    }

    pub fn note_connection(&self, peer: OperatorId, is_up: bool) {
        let mut links = self.links.lock();
        let link = links.entry(peer).or_insert(LinkProbes::UNCONNECTED);
        link.unanswered = is_up.then_some(0);
    }

    /// An answer that shows our present incarnation. A replaced worker answers from the ledger that it had.
    pub fn note_informed_answer(&self, peer: OperatorId) {
        if let Some(link) = self.links.lock().get_mut(&peer)
            && let Some(unanswered) = &mut link.unanswered
        {
            *unanswered = 0;
        }
    }

    fn note_questions(&self) {
        self.probes
            .update(|it| it.unanswered = it.unanswered.saturating_add(1));
        // If nearly all are silent, no single link is to blame.
        if self.is_abandoned() {
            return;
        }
        for (peer, link) in self.links.lock().iter_mut() {
            if link.note_question() {
                self.to_dial_again.update(|peers| peers.insert(*peer));
            }
        }
    }

    /// Waits for a counterpart whose links may lead to a worker that has been replaced. Cancelling this
    /// loses nothing.
    pub async fn next_to_dial_again(&self) -> OperatorId {
        let peer = self.to_dial_again.find(|it| it.first().copied()).await;
        self.to_dial_again.update(|peers| peers.remove(&peer));
        peer
    }

    /// For as long as we ask nobody, all are counted on.
    fn excuse_all(&self, now: Instant) {
        for moment in self.answered.lock().values_mut() {
            *moment = now;
        }
        self.probes.update(|probes| probes.unanswered = 0);
    }

    fn count_recent(&self, now: Instant) -> usize {
        let answered = self.answered.lock();
        let recent = answered
            .values()
            .filter(|moment| now.since(**moment) < timing::UNREACHABLE_AFTER);
        recent.count()
    }

    pub fn has_quorum(&self, committee: Committee, now: Instant) -> bool {
        self.count_recent(now) + 1 >= committee.quorum()
    }

    /// It counts this operator too.
    pub fn count_heard_since(&self, since: Instant) -> usize {
        let answered = self.answered.lock();
        let later = answered.values().filter(|moment| **moment > since);
        later.count() + 1
    }

    /// Whether so few have answered for so long that they may be talking to a successor.
    pub fn is_abandoned(&self) -> bool {
        self.probes.read(Probes::is_abandoned)
    }

    pub async fn until_abandoned_is(&self, wanted: bool) {
        self.probes
            .until(|probes| probes.is_abandoned() == wanted)
            .await;
    }

    pub async fn keep_asking(self: Arc<Self>, local: Arc<LocalShard>) {
        let process = &local.process;
        loop {
            process.host.sleep(timing::REACH_PROBE).await;
            // It gives no more receipts, and questions would keep its links connected.
            if local.is_finished(&process.view()) {
                self.excuse_all(process.host.now());
                continue;
            }
            self.note_questions();
            for peer in process.roster.committee().peers(process.me) {
                // Any question would do that is answered at once.
                local.tell(peer, &Note::WantMyIncarnation);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A handshake and an answer take 24 questions at a round trip of 16 s.
    #[test]
    fn a_worker_that_gave_up_too_soon_comes_to_wait_for_a_slow_handshake() {
        let mut probes = Probes::default();
        let mut gives_up_after = |unanswered| {
            probes.unanswered = unanswered;
            let is_abandoned = probes.is_abandoned();
            probes.note_answered();
            is_abandoned
        };
        // Prompt answers add no patience.
        assert_eq!([1, 1, 9].map(&mut gives_up_after), [false, false, true]);
        assert_eq!([24, 24].map(&mut gives_up_after), [true, false]);
        assert_eq!([PATIENCE_MAX + 1; 9].map(&mut gives_up_after), [true; 9]);
    }
}
