//! Reading the values of flags.

use bulkhead_primitives::Committee;
use std::time::Duration;

pub fn seconds(text: &str) -> Result<Duration, String> {
    const YEAR: f64 = 365.0 * 24.0 * 3600.0;
    let seconds = text.parse().ok().filter(|seconds| (0.001..=YEAR).contains(seconds));
    seconds.map(Duration::from_secs_f64).ok_or_else(|| "expected a positive number of seconds".into())
}

pub fn committee(text: &str) -> Result<Committee, &'static str> {
    text.parse().ok().and_then(Committee::of_size).ok_or("a cluster has 4 or 7 operators")
}

pub fn share(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).ok_or("expected a number from 0 to 1")
}
