//! Whether this operator could take a bid now, even from a process that has yet to reserve its
//! [versions](bulkhead_protocol::versions).
//!
//! That it is up and hears its peers is not enough. It must grant the range that bidders ask for, and
//! its disk must take the grant. A sheet needs no disk until the close. Each operator judges only itself, and its heartbeats say
//! when it last was *able*. So distance does not enter into it, and cheaters cannot speak for others.

use bulkhead_primitives::{Committee, Instant};
use bulkhead_protocol::timing;
use std::time::Duration;

/// What the driver knows of the worker's grants in this shard.
#[derive(Debug, Clone, Copy)]
pub enum Granting {
    NotYet,
    Since {
        /// The lowest height that it grants.
        start: u64,
        /// When the sync began that answers are waiting for, if any are.
        sync_began: Option<Instant>,
    },
}

pub(crate) struct Ability {
    pub granting: Granting,
    /// When the commit began that is under way.
    pub commit_began: Option<Instant>,
    /// The height that t + 1 operators have reached, which bounds what bidders ask for under V1. `None`
    /// until a quorum has told us theirs.
    pub reached: Option<u64>,
    /// Such a height that our ledger lacks, and when we learned of it.
    behind: Option<(u64, Instant)>,
}

impl Default for Ability {
    fn default() -> Self {
        Self {
            granting: Granting::Since {
                start: 0,
                sync_began: None,
            },
            commit_began: None,
            reached: None,
            behind: None,
        }
    }
}

impl Ability {
    /// Cheaters can name no height that an honest operator lacks, nor one below all honest operators'.
    pub fn compare_heights(
        &mut self,
        ours: u64,
        peers: impl Iterator<Item = u64>,
        committee: Committee,
        now: Instant,
    ) {
        let mut heights: Vec<u64> = peers.chain([ours]).collect();
        if heights.len() < committee.quorum() {
            return;
        }
        heights.sort_unstable();
        let reached = heights[heights.len() - committee.one_honest()];
        self.reached = Some(reached);
        self.behind.take_if(|(height, _)| *height <= ours);
        if reached > ours {
            self.behind.get_or_insert((reached, now));
        }
    }

    /// The last moment at which we were able, which is now if all is well. `None` if we have yet to be.
    pub fn last_able(&self, now: Instant, close: Instant) -> Option<Instant> {
        let Granting::Since { start, sync_began } = self.granting else {
            return None;
        };
        if self.reached.is_some_and(|reached| reached < start) {
            return None;
        }
        // A ledger that lags seldom lacks the very height that is asked for. So under load it need not move a
        // close as soon as a grant that waits. But a lag that lasts until the close must count by then.
        let allowed_until = close - timing::OUTAGE_AFTER;
        let lag = (self.behind).map(|(_, it)| allowed_until.clamp(it, it + timing::LAG_MAX));
        Some(lag.into_iter().chain(sync_began).fold(now, Instant::min))
    }

    /// How long the commit has taken that is under way.
    pub fn disk_wait(&self, now: Instant) -> Duration {
        now.since(self.commit_began.unwrap_or(now))
    }
}
