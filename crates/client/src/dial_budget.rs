//! One budget for all the handshakes that a bidder costs one operator, whatever they are for.
//!
//! A call that nobody takes costs the operator nothing, and is not counted. Each that it takes or turns
//! away doubles the pause before the next, until a link comes of one.

use bulkhead_primitives::Instant;
use rand::RngExt;
use std::{io, time::Duration};

const PAUSE_MIN: Duration = Duration::from_millis(250);
/// An operator that turns a caller away has a queue that takes about so long.
const TURNED_AWAY_PAUSE_MIN: Duration = Duration::from_secs(1);
const PRESSING_PAUSE_MAX: Duration = Duration::from_secs(4);
const PAUSE_MAX: Duration = Duration::from_secs(16);

#[derive(Clone, Copy)]
pub(crate) enum Urgency {
    /// We have no link that is known to work.
    Pressing,
    /// We only look for a better one.
    Optional,
}

#[derive(Default)]
pub(crate) struct DialBudget {
    last_spent: Instant,
    pause: Duration,
    /// The part of the pause that we wait, so that bidders that called together do not again.
    jitter: f64,
}

impl DialBudget {
    /// Counts a call that has ended so.
    pub fn spend<T>(&mut self, outcome: &io::Result<T>, now: Instant, random: &mut impl RngExt) {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof};
        let least = match outcome.as_ref().map_err(io::Error::kind) {
            Ok(_) => PAUSE_MIN,
            Err(BrokenPipe | ConnectionReset | UnexpectedEof) => TURNED_AWAY_PAUSE_MIN,
            Err(_) => return,
        };
        if now.since(self.last_spent) > 2 * PAUSE_MAX {
            self.pause = Duration::ZERO;
        }
        self.last_spent = now;
        self.pause = (self.pause * 2).clamp(least, PAUSE_MAX);
        self.jitter = random.random_range(0.5..=1.0);
    }

    /// When the next call may be made.
    pub fn next_turn(&self, urgency: Urgency) -> Instant {
        let pause = match urgency {
            Urgency::Pressing => self.pause.min(PRESSING_PAUSE_MAX),
            Urgency::Optional => self.pause,
        };
        self.last_spent + pause.mul_f64(self.jitter)
    }

    /// Whether so many calls have been in vain that any gateway will do.
    pub fn is_used_up(&self) -> bool {
        self.pause >= PRESSING_PAUSE_MAX
    }
}
