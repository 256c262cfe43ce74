//! When a node's next heartbeat is due.

use crate::Host;
use bulkhead_primitives::{Instant, Time};
use std::time::Duration;

/// Heartbeats fall on multiples of their period on the wall clock. So those of all peers arrive
/// together, and wake a node once. A wrong clock only costs wake-ups.
#[derive(Default)]
pub struct LastHeartbeat {
    at: Instant,
    clock: Time,
}

impl LastHeartbeat {
    pub fn now(host: &Host) -> Self {
        Self {
            at: host.now(),
            clock: host.wall_clock(),
        }
    }

    pub fn next(&self, period: Duration) -> Instant {
        // By a slow wall clock the last one was early, and must not be repeated at once.
        let least = period / 16;
        self.at + least + (self.clock + least).until_beat(period)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_that_was_a_little_early_or_late_is_followed_by_one_on_the_next_beat() {
        let millis = Duration::from_millis;
        for (clock_ms, wait_ms) in [(1_000, 200), (1_003, 197), (999, 201), (1_150, 50)] {
            let last = LastHeartbeat {
                at: Instant::default(),
                clock: Time::default() + millis(clock_ms),
            };
            assert_eq!(last.next(millis(200)).since(last.at), millis(wait_ms));
        }
    }
}
