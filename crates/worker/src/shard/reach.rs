//! Knowing whether the counterparts can be reached.
//!
//! Without them a worker gives no receipt. Far from a close they may have nothing to say to each other,
//! and a link that a firewall has cut looks like an idle one. So the worker asks, and each answer shows
//! that both directions work. This decides only what the worker reports.

use super::ShardServer;
use crate::wire::Note;
use bulkhead_primitives::{Committee, Instant, OperatorId};
use bulkhead_protocol::timing;
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

/// When each counterpart last answered.
pub struct Reach(Mutex<BTreeMap<OperatorId, Instant>>);

impl Reach {
    /// A counterpart is counted on until it has had time to answer.
    pub fn new(committee: Committee, me: OperatorId, now: Instant) -> Self {
        Self(Mutex::new(
            committee.peers(me).map(|peer| (peer, now)).collect(),
        ))
    }

    pub fn hear(&self, peer: OperatorId, now: Instant) {
        self.0.lock().insert(peer, now);
    }

    pub fn has_quorum(&self, committee: Committee, now: Instant) -> bool {
        let answered = self.0.lock();
        let recent = answered
            .values()
            .filter(|moment| now.since(**moment) < timing::UNREACHABLE_AFTER);
        recent.count() + 1 >= committee.quorum()
    }
}

pub async fn keep_asking(server: Arc<ShardServer>) {
    let worker = &server.worker;
    loop {
        worker.host.sleep(timing::REACH_PROBE).await;
        for peer in worker.roster.committee().peers(worker.me) {
            // Any question would do that is answered at once.
            server.tell(peer, &Note::WantMyIncarnation);
        }
    }
}
