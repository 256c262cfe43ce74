//! Driving the [machine](crate::outage) that decides when the shard closes, and doing what it says.

use crate::{
    Effect, Granting, Heartbeat, Intake, IntakeMessage,
    messages::Record,
    outage::{Outages, Phase, Situation},
};
use bulkhead_primitives::{Instant, OperatorId, Time};
use bulkhead_protocol::{ledger::Ledger, timing};
use std::time::Duration;

/// The close is journaled this many ticks late, so that in a normal close no ack waits for its
/// sync.
const JOURNAL_AFTER_TICKS: u64 = 4;

impl Intake {
    /// Tells the time. The driver does so whenever it wakes, and before it hands over any message:
    /// a process that has stood still must notice that before it reads the heartbeats that have
    /// piled up.
    pub fn set_time(&mut self, now: Instant, clock: Time, ledger: &Ledger) {
        let (outages, situation) = self.outages_in(ledger);
        outages.set_time(now, clock, situation);
    }

    /// To be called before [`Self::set_time`]. Until it is, the worker is taken to grant any height.
    pub fn set_granting(&mut self, granting: Granting) {
        self.outages.set_granting(granting);
    }

    /// Whether [lag](Self::note_lag) matters by now, and still does.
    pub fn is_close_near(&self, ledger: &Ledger) -> bool {
        self.outages.time_left() <= timing::NEAR_CLOSE && !self.is_agreed(ledger)
    }

    /// To be called before [`Self::set_time`] too: a tick has been overdue for so much longer, although the
    /// process did not stand still.
    pub fn note_lag(&mut self, lag: Duration) {
        self.outages.note_lag(lag);
    }

    /// Likewise: the line to this peer has been cut, so no lag excuses its silence.
    pub fn note_cut(&mut self, peer: OperatorId, now: Instant) {
        self.outages.note_cut(peer, now);
    }

    /// The earlier windows that this shard waits for have been cleared. Until then it takes bids up
    /// to its close like any other, but its rush has not begun, and it seals only after t + 1
    /// peers.
    pub fn set_ready(&mut self, ledger: &Ledger) {
        self.set_ready_since(self.outages.now(), ledger);
    }

    /// The same, if what the shard waited for last has turned out to be nothing that bidders lacked.
    pub fn set_ready_since(&mut self, since: Instant, ledger: &Ledger) {
        self.outages.set_ready_since(since);
        self.advance(ledger);
    }

    /// Whether we give no receipts because our clock is past the close, and far ahead of t + 1 others.
    pub fn is_suspended_by_fast_clock(&self, ledger: &Ledger) -> bool {
        self.outages.is_suspended()
            && !self.sealing.closed
            && self.outages.is_clock_fast(ledger.roster().committee())
    }

    /// To be called when the time has reached the ledger's close, so that the seal does not wait
    /// for a tick.
    pub fn close_by_clock(&mut self, ledger: &Ledger) {
        self.advance(ledger);
    }

    pub(crate) fn take_heartbeat(
        &mut self,
        from: OperatorId,
        heartbeat: Heartbeat,
        ledger: &Ledger,
    ) {
        let (outages, situation) = self.outages_in(ledger);
        outages.take_heartbeat(from, heartbeat, situation);
    }

    /// Closes the shard, suspends it, or lets it go on.
    pub(crate) fn close_if_due(&mut self, ledger: &Ledger) {
        let (outages, situation) = self.outages_in(ledger);
        if outages.decide(situation) == Phase::Closed {
            self.sealing.closed = true;
        }
        self.note_stop();
    }

    pub(crate) fn tick_outages(&mut self, ledger: &Ledger) {
        // Even in a full shard: should the close move, the new rush must find us in touch.
        if self.is_agreed(ledger) {
            return;
        }
        self.journal_close();
        self.probe_disk();
        let ticks = self.ticks;
        let (outages, situation) = self.outages_in(ledger);
        let outgoing = outages.tick(ticks, situation);
        self.effects
            .extend(outgoing.move_close.map(Effect::MoveClose));
        for (peer, heartbeat) in outgoing.heartbeats {
            self.send(peer, IntakeMessage::Heartbeat(heartbeat));
        }
    }

    fn probe_disk(&mut self) {
        let is_due = self.outages.is_disk_probe_due(self.ticks);
        if is_due && self.is_receipting() {
            let (close, left) = self.outages.rush_left();
            self.next_commit.write(&Record::Rush { close, left });
        }
    }

    /// Keeps a later incarnation from taking a restart after our seal for an outage in the rush.
    fn journal_close(&mut self) {
        if self.sealing.closed {
            self.sealing.ticks_closed += 1;
            if self.sealing.ticks_closed == JOURNAL_AFTER_TICKS {
                self.next_commit.write(&Record::Closed {
                    moves: self.sealing.moves,
                    is_by_hand: self.sealing.is_closed_by_hand,
                });
            }
        }
    }

    /// The machine, and all that it may know of us.
    fn outages_in<'a>(&'a mut self, ledger: &'a Ledger) -> (&'a mut Outages, Situation<'a>) {
        let situation = Situation {
            seat: &self.seat,
            ledger,
            is_recovering: self.recovery.is_some(),
            is_closed: self.sealing.closed,
            peers_closed: self.sealing.peers_closed(ledger.roster().committee()),
            moves: self.sealing.moves,
            appeal_open_for: self.appeals.open_for(),
        };
        (&mut self.outages, situation)
    }
}
