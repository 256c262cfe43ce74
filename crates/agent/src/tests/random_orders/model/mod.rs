//! Judges a [`History`] by the manual. It uses nothing of the agent's, and reads no sheet.
//!
//! [`claims`] reads from each answer whether its request counts, may count or never does. For each load and each slot
//! for a bid, [`search`] then looks for an order of those requests and the closes that keeps to real time, and under
//! which [`loads`] or [`bids`] gives what was listed and what ran. That is a check of linearizability (Herlihy and
//! Wing, 1990), one subject at a time.

mod bids;
mod claims;
mod loads;
mod search;
mod standing;
mod views;

use super::history::{History, Moment, REFERENCES, Subject};
use std::fmt;

/// A broken promise.
pub struct Breach {
    /// Which one. An expected failure names these words.
    pub promise: &'static str,
    pub subject: Subject,
    /// When it showed.
    pub moment: Moment,
    pub detail: String,
}

impl fmt::Display for Breach {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}: {:?}: {}", self.promise, self.subject, self.detail)
    }
}

/// The earliest first. What follows the first breach of a subject is often its echo.
pub fn judge(history: &History) -> Vec<Breach> {
    let mut breaches = Vec::new();
    let claims = claims::read(history, &mut breaches);
    for reference in REFERENCES {
        let model = loads::Model::new(history, reference);
        breaches.extend(search::explain(history, &claims, &model).err());
    }
    if (history.requests.iter()).any(|it| it.touches(Subject::StandingBid)) {
        breaches.extend(standing::check(history, &claims).err());
    } else {
        for model in bids::Model::of_each_auction(history) {
            breaches.extend(search::explain(history, &claims, &model).err());
        }
    }
    breaches.extend(views::check(history));
    breaches.sort_by_key(|it| it.moment);
    breaches
}
