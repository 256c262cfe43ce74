//! Whether the log could order an entry, for `status` and `/ready`. Nothing else rests on it.
//!
//! Peers may answer and still not vote, as those on empty disks do. One that votes warily says that
//! it votes, so that shows only in entries that never become final.

use bulkhead_consensus::{Status, View};
use bulkhead_primitives::{Committee, Instant};
use bulkhead_protocol::timing;
use std::time::Duration;

/// Far more than two failed views and a good one take.
const ROUND_TRIPS_TO_WAIT: u32 = 20;

pub(super) struct LogWatch {
    tip: View,
    /// From then on the log counts as stuck, unless it is seen to be well before.
    deadline: Instant,
}

impl LogWatch {
    pub fn new(now: Instant) -> Self {
        Self {
            tip: 0,
            deadline: now + timing::GIVE_UP_AFTER,
        }
    }

    pub fn observe(&mut self, log: &Status, committee: Committee, now: Instant) {
        let voters = log.peers.iter().filter(|peer| peer.voting).count() + 1;
        let has_nothing_to_do = log.pending_entries == 0 && voters >= committee.quorum();
        if has_nothing_to_do || log.tip != self.tip {
            let round_trip = log.round_trip.unwrap_or(Duration::ZERO);
            self.tip = log.tip;
            self.deadline = now + timing::GIVE_UP_AFTER + ROUND_TRIPS_TO_WAIT * round_trip;
        }
    }

    pub fn is_stuck(&self, now: Instant) -> bool {
        now >= self.deadline
    }
}
