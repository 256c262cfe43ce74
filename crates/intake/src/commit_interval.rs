//! How long work may gather before it is done: the interval of the group commit.
//!
//! A check, a flush and a signature cost about as much for one sheet as for fifty. So far from the
//! close, where nobody is in a hurry, sheets share them. Only sheets from bidders wait, and they do
//! so *before* they enter the book. Whatever is in the book, and every seal, ack and report, is
//! committed at once. So the pace decides when a receipt is given, and never what it promises.

use crate::Intake;
use bulkhead_protocol::timing;
use std::time::Duration;

/// Long enough for the last interval to be over, and its pages delivered, well before the close.
const PROMPT_SPAN: Duration = Duration::from_secs(1);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CommitInterval {
    /// The close is far off.
    Calm,
    /// The close is near.
    Brisk,
    /// The close is upon us or may come at any moment, or the operator is recovering.
    Prompt,
}

impl CommitInterval {
    /// How long a sheet may wait for others. With the longest, a receipt takes under 200 ms where a hop takes 30.
    pub fn interval(self) -> Duration {
        match self {
            Self::Calm => Duration::from_millis(80),
            Self::Brisk => Duration::from_millis(50),
            Self::Prompt => Duration::ZERO,
        }
    }

    /// How often the driver calls [`Intake::tick`]. A sheet that a peer's book lists is fetched a
    /// whole tick later. That is two intervals at least, or we would fetch sheets that are waiting
    /// in our own queue.
    pub fn tick(self) -> Duration {
        match self {
            Self::Calm => 6 * self.interval(),
            Self::Brisk | Self::Prompt => timing::INTAKE_TICK.max(2 * self.interval()),
        }
    }
}

impl Intake {
    /// As of the last [`Intake::set_time`].
    pub fn pace(&self) -> CommitInterval {
        let time_left = self.outages.time_left();
        // Without a clock the window closes when the last bid is saved, so every wait would delay
        // the result.
        if !self.outages.has_clock() || !self.is_receipting() || time_left <= PROMPT_SPAN {
            return CommitInterval::Prompt;
        }
        // Heartbeats that come early are from a peer whose clock is ahead of ours.
        if time_left <= timing::NEAR_CLOSE || self.outages.has_heard_heartbeat() {
            return CommitInterval::Brisk;
        }
        CommitInterval::Calm
    }
}
