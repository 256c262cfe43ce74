//! Knowing whether the counterparts can be reached.
//!
//! Without them a worker gives no receipt. Far from a close they may have nothing to say to each other,
//! and a link that a firewall has cut looks like an idle one. So the worker asks, and each answer shows
//! that both directions work. This decides only what the worker reports, and which links it dials.
//!
//! Answers go to the address that the counterparts have for this shard. So a worker that has been
//! replaced gets none, even if it can still call out and never hears of its successor.

use super::ShardServer;
use crate::{latest::Latest, wire::Note};
use bulkhead_primitives::{Committee, Instant, OperatorId};
use bulkhead_protocol::timing;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// Questions are counted and not time, so that a process that stood still asks before it gives up.
const UNANSWERED_PROBES_MAX: u32 = 8;

pub struct Reach {
    /// When each counterpart last answered.
    answered: Mutex<BTreeMap<OperatorId, Instant>>,
    /// How often we have asked since the last time that more had answered than can be cheaters.
    unanswered_probes: Latest<u32>,
}

impl Reach {
    /// A counterpart is counted on until it has had time to answer.
    pub fn new(committee: Committee, me: OperatorId, now: Instant) -> Self {
        Self {
            answered: Mutex::new(committee.peers(me).map(|peer| (peer, now)).collect()),
            unanswered_probes: Latest::default(),
        }
    }

    pub fn hear(&self, peer: OperatorId, committee: Committee, now: Instant) {
        self.answered.lock().insert(peer, now);
        if self.count_recent(now) >= committee.one_honest() {
            self.unanswered_probes.update(|count| *count = 0);
        }
    }

    /// For as long as we ask nobody, all are counted on.
    fn excuse_all(&self, now: Instant) {
        for moment in self.answered.lock().values_mut() {
            *moment = now;
        }
        self.unanswered_probes.update(|count| *count = 0);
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

    /// Whether so few have answered for so long that they may be talking to a successor.
    pub fn is_abandoned(&self) -> bool {
        self.unanswered_probes
            .read(|count| *count > UNANSWERED_PROBES_MAX)
    }

    pub async fn until_abandoned_is(&self, wanted: bool) {
        self.unanswered_probes
            .until(|count| (*count > UNANSWERED_PROBES_MAX) == wanted)
            .await;
    }
}

pub async fn keep_asking(server: Arc<ShardServer>) {
    let worker = &server.worker;
    loop {
        worker.host.sleep(timing::REACH_PROBE).await;
        // It gives no more receipts, and questions would keep its links connected.
        if server.is_finished(&worker.view()) {
            server.reach.excuse_all(worker.host.now());
            continue;
        }
        let probes = &server.reach.unanswered_probes;
        probes.update(|count| *count = count.saturating_add(1));
        for peer in worker.roster.committee().peers(worker.me) {
            // Any question would do that is answered at once.
            server.tell(peer, &Note::WantMyIncarnation);
        }
    }
}
