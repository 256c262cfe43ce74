//! How many sheets the intake driver works on at once.
//!
//! A sheet costs less in a large batch. But heartbeats and seals wait for it, and on a machine that is short of
//! cores a batch of a fixed size would silence us for as long as an outage does.

use std::time::Duration;

const SHEETS_MAX: usize = 1024;
const TIME_MAX: Duration = Duration::from_millis(50);

pub struct BatchSize {
    sheets: usize,
    sheets_min: usize,
}

impl BatchSize {
    pub fn at_least(sheets: usize) -> Self {
        Self {
            sheets,
            sheets_min: sheets,
        }
    }

    pub fn get(&self) -> usize {
        self.sheets
    }

    /// A batch of so many sheets has taken so long.
    pub fn note(&mut self, sheets: usize, time: Duration) {
        let fitting = (sheets as f64 * TIME_MAX.div_duration_f64(time)) as usize;
        // Only a size that has been tried is doubled.
        let tried = self.sheets.max(2 * sheets);
        self.sheets = fitting.min(tried).clamp(self.sheets_min, SHEETS_MAX);
    }
}
