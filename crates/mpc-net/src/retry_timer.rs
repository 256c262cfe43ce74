//! When to suspect that a frame is lost.
//!
//! A timer cannot tell a lost frame from one that waits in a queue, and to ask for that one again
//! makes the queue longer. So what is overdue is first *probed* for. The answer travels behind all
//! that the peer has sent, so whatever it reports as sent and we still lack is really lost. Only
//! that is asked for.

use crate::{RETRY_TICK, context::Context};

/// Counts the ticks that something has been waited for.
#[derive(Default)]
pub struct RetryTimer(u32);

impl RetryTimer {
    /// Whether to look into it now: 2, 4 and 8 ticks after the declared round trip, and then after
    /// every 8.
    pub fn tick(&mut self, context: &Context) -> bool {
        self.0 = self.0.wrapping_add(1);
        let late_ticks = self.late_ticks(context);
        matches!(late_ticks, 2 | 4) || (late_ticks > 0 && late_ticks.is_multiple_of(8))
    }

    /// Whether looking into it twice has not helped.
    pub fn is_long_overdue(&self, context: &Context) -> bool {
        self.late_ticks(context) > 4
    }

    fn late_ticks(&self, context: &Context) -> u128 {
        let trip_ticks = context.network.round_trip.as_millis() / RETRY_TICK.as_millis();
        u128::from(self.0).saturating_sub(trip_ticks)
    }
}
