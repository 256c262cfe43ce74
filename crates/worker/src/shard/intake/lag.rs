//! How late the intake driver's ticks come for want of cores. That is no outage, as standing still or a cut
//! in the network would be.

use bulkhead_host::{
    Host,
    backend::{CUT_MIN, Cuts, STANDSTILL_MIN, Standstills},
};
use bulkhead_primitives::Instant;
use bulkhead_protocol::timing;
use std::{mem, sync::Arc, time::Duration};

// The shortest silence that can move a close must not pass for lag.
const _: () = assert!(CUT_MIN.as_millis() == timing::OUTAGE_SUSPECTED_AFTER.as_millis());
const _: () = assert!(STANDSTILL_MIN.as_millis() < timing::OUTAGE_SUSPECTED_AFTER.as_millis());

pub struct LagMeter {
    pub cuts: Arc<dyn Cuts>,
    standstills: Arc<dyn Standstills>,
    read_at: Instant,
    /// By then.
    stood_still: Duration,
}

impl LagMeter {
    pub fn start(host: &Host) -> Self {
        let standstills = host.watch_standstills();
        Self {
            cuts: host.watch_cuts(),
            read_at: host.now(),
            stood_still: standstills.total(),
            standstills,
        }
    }

    /// For how long since the last reading the tick has been overdue while the process ran.
    pub fn read(&mut self, now: Instant, tick_due: Instant) -> Duration {
        let last = mem::replace(&mut self.read_at, now);
        let before = mem::replace(&mut self.stood_still, self.standstills.total());
        let overdue = now.since(last.max(tick_due));
        overdue.saturating_sub(self.stood_still - before)
    }
}
