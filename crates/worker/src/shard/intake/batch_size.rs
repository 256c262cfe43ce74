//! How many sheets the intake driver works on at once.
//!
//! A sheet costs less in a large batch. But heartbeats and seals wait for it, and on a machine that is short of
//! cores a batch of a fixed size would silence us for as long as an outage does.

use std::time::Duration;

const SHEETS_MIN: usize = 8;
const SHEETS_MAX: usize = 1024;
const TIME_MAX: Duration = Duration::from_millis(50);

pub struct BatchSize(usize);

impl Default for BatchSize {
    fn default() -> Self {
        Self(SHEETS_MAX / 4)
    }
}

impl BatchSize {
    pub fn get(&self) -> usize {
        self.0
    }

    /// A batch of so many sheets has taken so long.
    pub fn note(&mut self, sheets: usize, time: Duration) {
        // The time of a small batch is mostly what any batch costs, or a wait for the core.
        if sheets < self.0 / 2 {
            return;
        }
        let fitting = (sheets as f64 * TIME_MAX.div_duration_f64(time)) as usize;
        self.0 = fitting.min(2 * self.0).clamp(SHEETS_MIN, SHEETS_MAX);
    }
}
