//! How long bidders have waited for this worker, for its metrics.

use std::time::Duration;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Waits {
    /// From a sheet's arrival at its shard to our receipt, for a sample of the sheets.
    pub receipts: Histogram,
    /// From our close of a shard until we have its certified results.
    pub results: Histogram,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Histogram {
    /// For each bound, the waits that are within it and within no lower one. The last has the rest.
    pub counts: [u64; Self::BOUNDS_MS.len() + 1],
    pub sum: Duration,
}

impl Histogram {
    pub const BOUNDS_MS: [u64; 14] = [
        5, 10, 25, 50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000, 30_000, 60_000, 300_000,
    ];

    pub fn add(&mut self, wait: Duration) {
        let index = Self::BOUNDS_MS.partition_point(|bound| Duration::from_millis(*bound) < wait);
        self.counts[index] += 1;
        self.sum += wait;
    }
}
