//! How much work one peer or party may cause.

use bulkhead_primitives::Instant;
use parking_lot::Mutex;
use std::time::Duration;

/// Work is reckoned in bytes: those read, those written, and a price for whatever else takes time.
const BYTES_A_SECOND: u64 = 32 << 20;
/// An allowance saves up for this long at most.
const BURST: Duration = Duration::from_secs(4);

/// A token bucket, kept as the moment at which it will be full again.
#[derive(Default)]
pub struct TokenBucket(Mutex<Instant>);

impl TokenBucket {
    pub fn charge(&self, bytes: usize, now: Instant) {
        let mut full = self.0.lock();
        *full = now.max(*full) + Duration::from_micros(bytes as u64 * 1_000_000 / BYTES_A_SECOND);
    }

    /// How long until it is no longer overdrawn.
    pub fn debt(&self, now: Instant) -> Duration {
        self.0.lock().since(now).saturating_sub(BURST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_allowance_permits_a_burst_and_then_its_rate() {
        let allowance = TokenBucket::default();
        let start = Instant::LONG_AGO + Duration::from_secs(1000);
        allowance.charge(4 * BYTES_A_SECOND as usize, start);
        assert_eq!(allowance.debt(start), Duration::ZERO);
        allowance.charge(3 * BYTES_A_SECOND as usize, start);
        assert_eq!(
            allowance.debt(start + Duration::from_secs(1)),
            Duration::from_secs(2)
        );

        let much_later = start + Duration::from_secs(1000);
        allowance.charge(5 * BYTES_A_SECOND as usize, much_later);
        assert_eq!(allowance.debt(much_later), Duration::from_secs(1));
    }
}
