//! Whether we are *in touch*: whether a quorum is able to take bids, by the heartbeats and the appeals.

use super::{Outages, Situation};
use bulkhead_primitives::{Instant, OperatorId};
use bulkhead_protocol::timing;
use std::time::Duration;

impl Outages {
    pub(super) fn is_in_touch(&self, situation: Situation) -> bool {
        !situation.is_recovering && self.was_quorum_able_within(timing::OUTAGE_AFTER, situation)
    }

    pub(super) fn is_outage_suspected(&self, situation: Situation) -> bool {
        !self.was_quorum_able_within(timing::OUTAGE_SUSPECTED_AFTER, situation)
    }

    /// We need not be of that quorum: if five others take bids, our own trouble is no outage.
    fn was_quorum_able_within(&self, span: Duration, situation: Situation) -> bool {
        // An answer takes a round trip. So many peers are honest and up even beside cheaters and one that is away.
        let honest_peers = situation.committee().quorum() - 2;
        let patience = 2 * self.round_trips.to_nearest(honest_peers);
        // No quorum has granted since then, whatever the heartbeats say.
        if let Some(since) = situation.appeal_open_since
            && self.now.since(since) >= patience.max(span + self.appeal_allowance(situation))
        {
            return false;
        }
        self.quorum_unable_for(situation)
            .is_some_and(|it| it < span)
    }

    /// By the heartbeats alone.
    pub fn quorum_unable_for(&self, situation: Situation) -> Option<Duration> {
        let own = self
            .last_able(situation)
            .filter(|_| !situation.is_recovering);
        let mut moments = Vec::from_iter(self.peers_able.values().copied().chain(own));
        moments.sort_unstable();
        let moment = moments
            .iter()
            .nth_back(situation.committee().quorum() - 1)?;
        Some(self.now.since(*moment))
    }

    /// An answer to an appeal may wait for two syncs, where a heartbeat tells of one. If every operator hears
    /// us and is able, a quorum of honest ones will answer whatever the cheaters do, and we wait for that.
    fn appeal_allowance(&self, situation: Situation) -> Duration {
        // The bidder still has to send its sheet.
        if self.clock + timing::OUTAGE_AFTER >= self.close {
            return Duration::ZERO;
        }
        let is_recent = |moment: Instant| self.now.since(moment) < timing::OUTAGE_AFTER;
        let will_answer = |peer: OperatorId| {
            let echo = self.heard.get(&peer).map(|(_, last)| last.echo);
            let able = self.peers_able.get(&peer).copied();
            echo.is_some_and(is_recent) && able.is_some_and(is_recent)
        };
        let mut peers = situation.committee().peers(situation.seat.me);
        if self.last_able(situation).is_some_and(is_recent) && peers.all(will_answer) {
            timing::LAG_MAX
        } else {
            Duration::ZERO
        }
    }

    /// That we have closed changes nothing. We may have done so by hand, or by a schedule that has since
    /// been put off, and bidders then still need our grants.
    fn last_able(&self, situation: Situation) -> Option<Instant> {
        // Once we have closed, our commits are for seals and acks, and keep their whole allowance.
        let time_left = if situation.is_closed {
            timing::NEAR_CLOSE
        } else {
            self.close.since(self.clock).min(timing::NEAR_CLOSE)
        };
        self.ability.last_able(self.now, self.now + time_left)
    }

    /// As in a `Heartbeat`.
    pub(super) fn unable_for(&self, situation: Situation) -> Option<Duration> {
        Some(self.now.since(self.last_able(situation)?))
    }
}
