//! Whether the peers refute or confirm an outage that we have seen: rule O2.

use super::{Heartbeat, OutageStatus, Outages};
use bulkhead_primitives::{Committee, Instant};
use bulkhead_protocol::timing;

impl Outages {
    /// Whether it was sent since our outage ended. An earlier one may have been waiting in a
    /// socket, or be the last word of a peer that died before the rush.
    ///
    /// Until we are ready, it is enough that we were in touch. We then seal only after t + 1 peers,
    /// so an old denial decides nothing.
    pub(super) fn is_fresh(&self, heartbeat: &Heartbeat) -> bool {
        let since = self.steady_since().or(self.in_touch_since());
        since.is_some_and(|since| (since..=self.now).contains(&heartbeat.echo))
    }

    /// Whether it says how the sender sees our close, and was sent since our outage ended.
    pub(super) fn is_fresh_answer(&self, heartbeat: &Heartbeat) -> bool {
        self.is_fresh(heartbeat)
            && heartbeat.close == self.close
            && heartbeat.outage_status != OutageStatus::OutOfTouch
    }

    pub(super) fn fresh_answers(&self) -> impl Iterator<Item = &OutageStatus> {
        let heartbeats = self.heard.values().map(|(_, heartbeat)| heartbeat);
        heartbeats
            .filter(|heartbeat| self.is_fresh_answer(heartbeat))
            .map(|heartbeat| &heartbeat.outage_status)
    }

    /// Whether some honest peer has been in touch all through the rush, or has sealed. Peers that fell silent
    /// before the close are waited for as long as any others.
    pub(super) fn is_refuted(&self, committee: Committee) -> bool {
        if self.clock >= self.close + timing::SUSPECT_AFTER {
            return self.is_refuted_at_close(committee);
        }
        self.denials_since(Instant::LONG_AGO) >= committee.one_honest()
    }

    /// An earlier denial says nothing of the last second, which its sender may have missed.
    pub(super) fn is_refuted_at_close(&self, committee: Committee) -> bool {
        self.denials_since(self.close_instant() - timing::LAST_MOMENT) >= committee.one_honest()
    }

    fn denials_since(&self, moment: Instant) -> usize {
        let recent = self.heard.values().filter(|(at, _)| *at >= moment);
        let answers = recent.filter(|(_, last)| self.is_fresh_answer(last));
        answers
            .filter(|(_, last)| last.outage_status == OutageStatus::NoOutage)
            .count()
    }

    /// Whether we may sign a report of the outage that we have seen.
    pub(super) fn is_confirmed(&self, committee: Committee) -> bool {
        // Unlike a denial, this word does not go stale: a rush that was broken stays so.
        let agrees = |last: &Heartbeat| {
            last.close == self.close && last.outage_status != OutageStatus::NoOutage
        };
        let peers_agreeing = self.heard.values().filter(|(_, last)| agrees(last)).count();
        if peers_agreeing + 1 >= committee.quorum() {
            return true;
        }
        // We cannot wait for the last t peers, who may be dead. Of the quorum that has answered,
        // t + 1 agree.
        let timeout = timing::SUSPECT_AFTER.max(3 * self.round_trip(committee));
        let has_waited = self
            .answered_since
            .is_some_and(|since| self.now.since(since) >= timeout);
        has_waited && peers_agreeing + 1 >= committee.one_honest() && !self.is_refuted(committee)
    }
}
