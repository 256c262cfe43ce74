//! Shows how far a run has come: as bars on a terminal, and otherwise as a line for each step.

use crate::play::Happening;
use bulkhead_client::Event;
use bulkhead_primitives::Party;
use indicatif::{MultiProgress, ProgressBar, ProgressStyle};
use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

/// Clients only add to its counters. Drawing is left to [`Self::draw`].
pub(crate) struct Progress {
    bars: MultiProgress,
    step: ProgressBar,
    bids: (ProgressBar, AtomicU64),
    results: (ProgressBar, AtomicU64),
    /// The party that hears every result.
    first: Option<Party>,
}

impl Progress {
    pub const REFRESH: Duration = Duration::from_millis(100);

    pub fn new(bids: u64, results: u64, first: Option<Party>) -> Self {
        let bars = MultiProgress::new();
        let bar = |length, template| {
            let style =
                ProgressStyle::with_template(template).expect("the templates are constants");
            bars.add(ProgressBar::new(length).with_style(style.progress_chars("=> ")))
        };
        let step = bar(0, "{spinner} {msg} ({elapsed})");
        let bids = bar(bids, "  bids settled [{bar:40}] {human_pos} of {human_len}");
        let results = bar(
            results,
            "  results      [{bar:40}] {human_pos} of {human_len}",
        );
        Self {
            bars,
            step,
            bids: (bids, 0.into()),
            results: (results, 0.into()),
            first,
        }
    }

    pub fn note(&self, happening: &Happening) {
        match happening {
            Happening::Step(what) if self.bars.is_hidden() => {
                eprintln!("{:5.1} s  {what}", self.elapsed())
            }
            Happening::Step(what) => self.step.set_message(*what),
            Happening::Client {
                event: Event::Settled { sheet, .. },
                ..
            } => {
                self.bids.1.fetch_add(sheet.values.len() as u64, Relaxed);
            }
            Happening::Results { party, published } if Some(*party) == self.first => {
                let results = published.results.len() as u64;
                self.results.1.fetch_add(results, Relaxed);
                if self.bars.is_hidden() {
                    let round = published.head.statement.window.round;
                    eprintln!("{:5.1} s  round {round}: {results} results", self.elapsed());
                }
            }
            _ => {}
        }
    }

    pub fn warn(&self, text: &str) {
        self.bars.suspend(|| eprintln!("warning: {text}"));
    }

    pub fn draw(&self) {
        for (bar, count) in [&self.bids, &self.results] {
            bar.set_position(count.load(Relaxed));
        }
        self.step.tick();
    }

    pub fn finish(&self) {
        for bar in [&self.step, &self.bids.0, &self.results.0] {
            bar.finish_and_clear();
        }
    }

    fn elapsed(&self) -> f64 {
        self.step.elapsed().as_secs_f64()
    }
}
