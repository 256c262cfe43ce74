//! Keeps one peer's flood from taking the time that is meant for the others.

use bulkhead_primitives::Instant;
use std::{collections::BTreeMap, time::Duration};

/// Counts what is used under each key, and starts again with each period. Keys must be few.
pub struct RateLimiter<Key> {
    period: Duration,
    began: Instant,
    used: BTreeMap<Key, usize>,
}

impl<Key: Ord> RateLimiter<Key> {
    pub fn new(period: Duration) -> Self {
        Self {
            period,
            began: Instant::default(),
            used: BTreeMap::new(),
        }
    }

    /// Counts `amount`, and says whether the key is still within `limit`.
    #[must_use]
    pub fn take(&mut self, now: Instant, key: Key, amount: usize, limit: usize) -> bool {
        if now >= self.began + self.period {
            self.began = now;
            self.used.clear();
        }
        let used = self.used.entry(key).or_default();
        *used = used.saturating_add(amount);
        *used <= limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_is_over_its_limit_waits_alone_for_the_next_period() {
        let (period, now) = (Duration::from_secs(1), Instant::default());
        let mut rate_limiter = RateLimiter::new(period);
        assert_eq!(
            [0, 0, 0, 1].map(|key| rate_limiter.take(now, key, 1, 2)),
            [true, true, false, true]
        );
        assert!(rate_limiter.take(now + period, 0, 2, 2));
    }
}
