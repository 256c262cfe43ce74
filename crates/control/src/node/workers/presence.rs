//! When a worker last gave a sign of life that counts.
//!
//! A service manager restarts a worker that dies at its first write, as on a full disk, and each of
//! those processes calls us. If that counted, its shards would stay with it for ever.

use super::lateness::Lateness;
use bulkhead_primitives::{Digest, Instant};
use bulkhead_protocol::timing;
use std::{mem, time::Duration};

/// After so many starts in a row that came to nothing, a call alone no longer counts.
const FAILED_STARTS_MAX: u32 = 2;

pub(super) struct Presence {
    pub heard: Instant,
    /// The latest process, and when it first called.
    process: Option<(Digest, Instant)>,
    /// How many processes have called since one last stayed up for long enough.
    unproven_starts: u32,
    /// How often a healthy worker reports.
    period: Duration,
    /// When the latest process last did.
    reported: Instant,
    /// Whether a shard has been taken from it since.
    has_lost_a_shard: bool,
    pub lateness: Lateness,
}

impl Presence {
    pub fn new(period: Duration, now: Instant) -> Self {
        Self {
            heard: now,
            process: None,
            unproven_starts: 0,
            period,
            reported: now,
            has_lost_a_shard: false,
            lateness: Lateness::default(),
        }
    }

    pub fn note_call(&mut self, process: Digest, now: Instant) {
        if self.process.is_none_or(|(known, _)| known != process) {
            self.process = Some((process, now));
            self.unproven_starts = self.unproven_starts.saturating_add(1);
            self.reported = now;
        }
        self.note_report(now);
    }

    pub fn note_report(&mut self, now: Instant) {
        let silence = now.since(mem::replace(&mut self.reported, now));
        let late = silence.saturating_sub(self.period);
        self.lateness
            .note(late, mem::take(&mut self.has_lost_a_shard), now);
        self.note_life(now);
    }

    pub fn note_shard_taken(&mut self) {
        self.has_lost_a_shard = true;
    }

    fn note_life(&mut self, now: Instant) {
        if self.has_lived_for(timing::GIVE_UP_AFTER, now) {
            self.unproven_starts = 0;
        }
        if self.unproven_starts <= FAILED_STARTS_MAX {
            self.heard = now;
        }
    }

    /// The end of a link can come seconds after its process has died. One that had lived for more than
    /// a heartbeat would have reported again.
    pub fn note_link_ended(&mut self, now: Instant) {
        self.note_life(now.min(self.heard + timing::HEARTBEAT));
    }

    /// To hold a shard it must have written to its disk. But it may still die at its next write.
    pub fn note_shard_held(&mut self, now: Instant) {
        if self.has_lived_for(timing::HEARTBEAT, now) {
            self.unproven_starts = 0;
            self.heard = now;
        }
    }

    fn has_lived_for(&self, span: Duration, now: Instant) -> bool {
        self.process
            .is_some_and(|(_, since)| now.since(since) >= span)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_ends_long_after_the_last_report_is_no_new_sign_of_life() {
        let reported = Instant::LONG_AGO + timing::NEAR_CLOSE;
        let mut presence = Presence::new(timing::HEARTBEAT, reported);
        presence.note_link_ended(reported + timing::GIVE_UP_AFTER);
        assert_eq!(presence.heard.since(reported), timing::HEARTBEAT);
    }
}
