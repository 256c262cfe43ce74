//! Which silences can have kept a timely sheet from an operator, although they are too short for an outage.
//!
//! A sheet that leaves its client [`timing::LAST_SECOND`] before the close must count. A worker that runs in that
//! second notes when the sheet came, however far behind it is. One that stands still notes nothing, and a later
//! request on the link then makes the sheet late. One that is cut off gets it only when TCP sends it again.
//!
//! No worker can tell afterwards which of its sheets were timely, and to guess would give cheaters a last look. So
//! such an operator has *missed the close*, and is not counted among those that took bids until it. If that
//! leaves no quorum, the rush is broken, and the close moves for everybody.
//!
//! `verify/models/tests/last_second.rs` searches these rules.

use bulkhead_primitives::Instant;
use bulkhead_protocol::timing;
use std::time::Duration;

/// From one sign that an operator runs and can be reached to the next.
#[derive(Clone, Copy)]
pub(super) struct Silence {
    pub began: Instant,
    pub ended: Instant,
    /// So much of it was for want of cores.
    pub excused: Duration,
}

impl Silence {
    pub fn misses(self, close: Instant) -> bool {
        let length = self.ended.since(self.began).saturating_sub(self.excused);
        if length < timing::OUTAGE_SUSPECTED_AFTER {
            return false;
        }
        // Every timely sheet had its time by then, and no peer waits for us.
        if self.began + timing::LAST_MOMENT > close {
            return false;
        }
        // TCP doubles its pauses, so a cut can hold a sheet back for as long again. And if we stood still when it
        // began, we have seen only a part of it.
        let aftermath = timing::OUTAGE_AFTER.min(2 * length);
        self.ended + aftermath >= close
    }
}
