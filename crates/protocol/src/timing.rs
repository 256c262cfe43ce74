//! The timers that depend on each other.

use std::time::Duration;

/// The longest rush that a shard is owed: long enough for every bidder to connect again and resend, and short enough
/// to wait for a result.
pub const LEAST_TIME_MAX: Duration = Duration::from_secs(15);
/// Clocks that differ by no more than this agree. An operator whose clock is further ahead goes by its peers'.
pub const CLOCK_SKEW_MAX: Duration = Duration::from_secs(5);
