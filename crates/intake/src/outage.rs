//! Deciding whether a window closes when its time has come, or had an outage and asks the log for more time.
//!
//! `bulkhead_protocol::close` has the log's side. Here is one operator's:
//!
//! 1. From just before the rush, counterparts that can take bids send each other a [`Heartbeat`]. An operator is
//!    *in touch* while it can take bids and hears from enough peers to make a quorum.
//! 2. One that has been in touch all through the rush closes on time, and waits for nobody.
//! 3. Any other has *seen an outage*: it or its peers were down or cut off, or the window opened late. Once it is
//!    in touch again its heartbeats carry a signed report, and whoever has a quorum of them submits the move.
//! 4. If the close comes first, it *suspends*: it neither seals nor gives receipts. So no honest operator takes a
//!    sheet after the close that the log shows. It goes on when the close moves, and seals when it is clear that
//!    the close will not.

use crate::{Effect, Intake, Message, messages::Record};
use bulkhead_primitives::{OperatorId, Signed, Time};
use bulkhead_protocol::{
    close::{MOVES_MAX, MoveClose, OutageReport},
    ledger::{Deployment, Entry, Ledger},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// A peer that has been silent for this long is out of touch. A busy or distant one is far quicker.
pub const SILENCE_MAX: Duration = Duration::from_secs(2);
/// If the close finds a quorum silent for this long, an outage may have begun. We wait to see.
const SUSPICIOUS_SILENCE: Duration = Duration::from_millis(700);
const HEARTBEAT_TICKS: u64 = 2;
/// Heartbeats begin this long before the rush, so that everybody is in touch when it starts.
const HEARTBEAT_LEAD: Duration = Duration::from_secs(2);
/// What a proposed close allows for the move's way through the log.
const MOVE_TIME: Duration = Duration::from_secs(1);
/// How long an operator waits for more reports, once a quorum has answered and their reports do not suffice.
const REPORTS_TIMEOUT: Duration = Duration::from_secs(3);
/// How long it waits at most for peers that are recovering.
/// Two cheaters can keep an honest witness at that for its whole grace period.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(20);
/// The close is journaled this many ticks late, so that in a normal close no hold waits for its sync.
const JOURNAL_AFTER_TICKS: u64 = 4;

/// "I can take bids for this shard, or have sealed it."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// By the sender's clock.
    pub sent: Time,
    /// The `sent` of the last heartbeat that the sender had from the recipient.
    pub echo: Time,
    /// The window's close in the sender's ledger.
    pub close: Time,
    pub testimony: Testimony,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    NoOutage,
    /// The outage is not over for the sender.
    OutOfTouch,
    Outage(Box<Signed<OutageReport>>),
}

#[derive(Default)]
pub(crate) struct Outages {
    pub now: Time,
    /// The window's close in the ledger that we last saw.
    pub close: Time,
    /// Whether the driver lets the clock close the window.
    is_clock_armed: bool,
    /// Each peer's last heartbeat, and when it came.
    heard: BTreeMap<OperatorId, (Time, Heartbeat)>,
    /// The peers that have asked for our book after a restart, and have sent no heartbeat since.
    pub recovering: BTreeSet<OperatorId>,
    /// When the latest of those was heard from again.
    recovered_at: Time,
    /// `None` while we are out of touch.
    in_touch_since: Option<Time>,
    /// The move of `close` that we press on the log.
    wanted_move: Option<MoveClose>,
    /// Since when a quorum has been saying whether it saw an outage, while we have seen one.
    answered_since: Option<Time>,
    pub is_suspended: bool,
    ticks_closed: u64,
}

impl Outages {
    pub fn has_heard_heartbeat(&self) -> bool {
        !self.heard.is_empty()
    }

    /// What the peers have said of our close since we have been in touch again.
    fn fresh_answers(&self) -> impl Iterator<Item = &Testimony> {
        let is_fresh_answer = |heartbeat: &&Heartbeat| {
            // One that was sent before the peer had noticed the outage may have been waiting in a socket.
            let is_fresh = self.in_touch_since.is_some_and(|since| heartbeat.echo >= since);
            is_fresh && heartbeat.close == self.close && heartbeat.testimony != Testimony::OutOfTouch
        };
        let heartbeats = self.heard.values().map(|(_, heartbeat)| heartbeat);
        heartbeats.filter(is_fresh_answer).map(|heartbeat| &heartbeat.testimony)
    }
}

impl Intake {
    /// Tells the time. The driver does so whenever it wakes, and before it hands over any message: a process
    /// that has stood still must notice that before it reads the heartbeats that have piled up.
    pub fn set_time(&mut self, now: Time, ledger: &Ledger) {
        self.outages.now = now;
        if !self.is_in_touch(ledger) {
            self.outages.in_touch_since = None;
            self.outages.answered_since = None;
        }
    }

    /// From now on the window closes when the time reaches the ledger's close, unless it has had an outage.
    pub fn close_by_clock(&mut self, ledger: &Ledger) {
        self.outages.is_clock_armed = true;
        self.advance(ledger);
    }

    pub(crate) fn take_heartbeat(&mut self, from: OperatorId, heartbeat: Heartbeat) {
        if self.outages.recovering.remove(&from) {
            self.outages.recovered_at = self.outages.now;
        }
        self.outages.heard.insert(from, (self.outages.now, heartbeat));
    }

    /// Closes the window, suspends it, or lets it go on.
    pub(crate) fn close_if_due(&mut self, ledger: &Ledger) {
        let Some(deployment) = ledger.deployment(self.seat.shard.window.deployment) else { return };
        if self.outages.in_touch_since.is_none() && self.is_in_touch(ledger) {
            self.outages.in_touch_since = Some(self.outages.now);
        }
        self.follow_close(deployment);
        if self.sealing.closed {
            return;
        }
        if !self.is_due(deployment, ledger) {
            self.outages.is_suspended = false;
        } else if self.may_close_move(deployment, ledger) {
            if !self.outages.is_suspended {
                tracing::info!(path = "close-suspended", shard = %self.seat.shard, "an outage broke the rush");
            }
            self.outages.is_suspended = true;
        } else {
            self.sealing.closed = true;
        }
    }

    fn follow_close(&mut self, deployment: &Deployment) {
        let close = deployment.close_of(self.seat.shard.window);
        let outages = &mut self.outages;
        if close == outages.close {
            return;
        }
        outages.close = close;
        outages.wanted_move = None;
        outages.answered_since = None;
        // We took no bids while we waited for the log. If that took long, the new rush is broken too.
        if outages.is_suspended && outages.in_touch_since.is_some() {
            outages.in_touch_since = Some(outages.now);
        }
    }

    fn is_due(&self, deployment: &Deployment, ledger: &Ledger) -> bool {
        if self.outages.is_clock_armed && self.outages.now >= self.outages.close {
            return true;
        }
        // Of t + 1 who have sealed, one is honest and saw the time come. But it may be the time before a move.
        let has_moved = deployment.has_moved(self.seat.shard.window);
        !has_moved && self.sealing.peers_heard() >= ledger.roster().committee().witnesses()
    }

    fn is_in_touch(&self, ledger: &Ledger) -> bool {
        self.recovery.is_none() && self.has_heard_quorum_within(SILENCE_MAX, ledger)
    }

    fn has_heard_quorum_within(&self, span: Duration, ledger: &Ledger) -> bool {
        let Outages { now, heard, .. } = &self.outages;
        let peers = heard.values().filter(|(at, _)| now.since(*at) < span).count();
        peers + 1 >= ledger.roster().committee().quorum()
    }

    fn has_moves_left(&self, deployment: &Deployment) -> bool {
        deployment.moves().times(self.seat.shard) < MOVES_MAX
    }

    /// False once the close can move no more, since nothing would come of it.
    fn has_seen_outage(&self, deployment: &Deployment) -> bool {
        let Outages { now, close, in_touch_since, .. } = self.outages;
        let steady_since = in_touch_since.unwrap_or(now);
        self.has_moves_left(deployment) && steady_since + deployment.schedule.least_time() > close
    }

    /// Whether it is worth waiting for the log to move the close.
    ///
    /// We wait without a limit only for a quorum or for the log, and our seal would get nowhere without those.
    fn may_close_move(&self, deployment: &Deployment, ledger: &Ledger) -> bool {
        let outages = &self.outages;
        if !self.has_seen_outage(deployment) {
            let is_time_up = outages.now >= outages.close;
            let is_suspicious = !self.has_heard_quorum_within(SUSPICIOUS_SILENCE, ledger);
            return is_time_up && is_suspicious && self.has_moves_left(deployment);
        }
        if outages.wanted_move.is_some() {
            return true;
        }
        let witnesses = ledger.roster().committee().witnesses();
        let peers_ahead = outages.heard.values().filter(|(_, last)| last.close > outages.close).count();
        if peers_ahead >= witnesses {
            return true; // An honest peer has seen the move, and our ledger is behind.
        }
        let denials = outages.fresh_answers().filter(|answer| **answer == Testimony::NoOutage).count();
        if denials >= witnesses {
            return false; // There can be no quorum of reports. The outage was ours alone.
        }
        // A peer's first heartbeat after its recovery has no report yet, so it too gets the time to send one.
        let is_witness_due =
            !outages.recovering.is_empty() || outages.now.since(outages.recovered_at) < REPORTS_TIMEOUT;
        let timeout = if is_witness_due { RECOVERY_TIMEOUT } else { REPORTS_TIMEOUT };
        outages.answered_since.is_none_or(|since| outages.now.since(since) < timeout)
    }

    pub(crate) fn tick_outages(&mut self, ledger: &Ledger) {
        let Some(deployment) = ledger.deployment(self.seat.shard.window.deployment) else { return };
        if self.is_fixed(ledger) {
            return;
        }
        self.journal_close();
        // After an outage, bidders are waiting for each step.
        let is_turn = self.has_seen_outage(deployment) || self.ticks.is_multiple_of(HEARTBEAT_TICKS);
        if self.recovery.is_some() || !is_turn {
            return;
        }
        let Outages { now, close, .. } = self.outages;
        let is_rush_near = now + HEARTBEAT_LEAD + deployment.schedule.least_time() >= close;
        // A peer whose clock is ahead of ours needs our heartbeats before we would begin them.
        if !is_rush_near && self.outages.heard.is_empty() {
            return;
        }

        let testimony = self.testimony(deployment, ledger);
        if let Testimony::Outage(own) = &testimony {
            self.press_move(own, ledger);
            if self.outages.fresh_answers().count() + 1 >= ledger.roster().committee().quorum() {
                self.outages.answered_since.get_or_insert(now);
            }
        }
        for peer in self.peers(ledger) {
            let echo = self.outages.heard.get(&peer).map_or(Time::default(), |(_, last)| last.sent);
            let heartbeat = Heartbeat { sent: now, echo, close, testimony: testimony.clone() };
            self.send(peer, Message::Heartbeat(heartbeat));
        }
    }

    /// Keeps a later life from taking a restart after our seal for an outage in the rush.
    fn journal_close(&mut self) {
        if self.sealing.closed {
            self.outages.ticks_closed += 1;
            if self.outages.ticks_closed == JOURNAL_AFTER_TICKS {
                self.next_commit.write(&Record::Closed);
            }
        }
    }

    fn testimony(&self, deployment: &Deployment, ledger: &Ledger) -> Testimony {
        if !self.has_seen_outage(deployment) {
            return Testimony::NoOutage;
        }
        if self.outages.in_touch_since.is_none() {
            return Testimony::OutOfTouch;
        }
        let report = OutageReport {
            shard: self.seat.shard,
            close: self.outages.close,
            proposed: self.outages.now + MOVE_TIME + deployment.schedule.least_time(),
            has_sealed: self.sealing.closed,
        };
        Testimony::Outage(Box::new(Signed::new(report, ledger.roster(), self.seat.me, &self.seat.key)))
    }

    /// The same entry goes again each time, so that a log that has stalled is not filled with its variants.
    fn press_move(&mut self, own: &Signed<OutageReport>, ledger: &Ledger) {
        if self.outages.wanted_move.is_none() {
            self.outages.wanted_move = self.gather_move(own, ledger);
        }
        if let Some(wanted) = &self.outages.wanted_move {
            self.effects.push(Effect::MoveClose(wanted.clone()));
        }
    }

    fn gather_move(&self, own: &Signed<OutageReport>, ledger: &Ledger) -> Option<MoveClose> {
        let OutageReport { shard, close, .. } = own.statement;
        let mut reports = vec![own.clone()];
        for (peer, (_, heartbeat)) in &self.outages.heard {
            let Testimony::Outage(report) = &heartbeat.testimony else { continue };
            let is_about_ours = report.statement.shard == shard && report.statement.close == close;
            if report.signer == *peer && is_about_ours && report.verify(ledger.roster()) {
                reports.push((**report).clone());
            }
        }
        // Those who have not sealed come first, since the move needs t + 1 of them.
        reports.sort_by_key(|report| report.statement.has_sealed);
        reports.truncate(ledger.roster().committee().quorum());
        reports.sort_by_key(|report| report.signer);

        let wanted = MoveClose { shard, reports };
        ledger.allows(&Entry::MoveClose(wanted.clone())).ok()?;
        Some(wanted)
    }
}
