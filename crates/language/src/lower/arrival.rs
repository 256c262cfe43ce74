//! The refusal of first come, first served.
//!
//! The operators agree on which bids came before the close, and not on their order. So a bid has no
//! field for its arrival, and an author who looks for one is told why.

use super::{Failed, Lowerer};

/// What an author might call such a field.
const NAMES: &str = "time timestamp at when order sequence arrival arrival_time arrived arrived_at \
    received received_at sent sent_at submitted submitted_at created_at";

pub fn asks_for_arrival(field: &str) -> bool {
    NAMES.split(' ').any(|name| name == field)
}

impl Lowerer<'_> {
    pub fn refuse_arrival(&mut self, message: String) -> Failed {
        let error = self
            .error("first-come", message)
            .here("a bid has no time of arrival, so first come, first served cannot be written")
            .note("each operator sees the bids in another order, so those that cheat could choose the winner")
            .note("a time that the bidder states is no better, since it can state any")
            .help("draw lots among those who ask, as in `takes.min_by(|_| random(u32))`, and keep the rounds short");
        self.report(error)
    }
}
