//! How late the intake driver's ticks come for want of cores. That is no outage, as standing still would be.

use bulkhead_host::{Host, backend::Standstills};
use bulkhead_primitives::Instant;
use std::{mem, sync::Arc, time::Duration};

/// A tick that is so late shows that cores are short, which is then assumed for the second span.
const LATE: Duration = Duration::from_millis(25);
const STARVED_TIME: Duration = Duration::from_secs(3);

pub struct LagMeter {
    standstills: Arc<dyn Standstills>,
    read_at: Instant,
    /// By then.
    stood_still: Duration,
    starved_until: Instant,
}

impl LagMeter {
    pub fn start(host: &Host) -> Self {
        let standstills = host.watch_standstills();
        Self {
            read_at: host.now(),
            stood_still: standstills.total(),
            starved_until: Instant::LONG_AGO,
            standstills,
        }
    }

    /// For how long since the last reading the tick has been overdue while the process ran.
    pub fn read(&mut self, now: Instant, tick_due: Instant) -> Duration {
        let last = mem::replace(&mut self.read_at, now);
        let before = mem::replace(&mut self.stood_still, self.standstills.total());
        let overdue = now.since(last.max(tick_due));
        let lag = overdue.saturating_sub(self.stood_still - before);
        if lag >= LATE {
            self.starved_until = now + STARVED_TIME;
        }
        lag
    }

    pub fn is_starved(&self, now: Instant) -> bool {
        now < self.starved_until
    }
}
