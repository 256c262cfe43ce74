//! What counterparts tell each other from just before the rush: rule O1.

use super::{Outages, Situation};
use bulkhead_primitives::{Committee, Instant, OperatorId, Signed, Time};
use bulkhead_protocol::{
    close::{MoveClose, OutageReport},
    incarnation::{Incarnation, Scope},
    timing,
};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// "I have recovered this window, and this is how I stand."
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// The sender's incarnation in the shard.
    pub incarnation: Incarnation,
    /// The sender's wall clock.
    pub clock: Time,
    pub sent: Instant,
    /// The `sent` of the last heartbeat that the sender had from the recipient.
    pub echo: Instant,
    /// The window's close in the sender's ledger.
    pub close: Time,
    /// The height of that ledger.
    pub height: u64,
    /// For how long the sender has been unable to take a bid. That is zero if it is able,
    /// and `None` if it has yet to be able.
    pub unable_for: Option<Duration>,
    pub account: RushAccount,
    pub outage_status: OutageStatus,
}

/// How the rush has gone for a heartbeat's sender.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RushAccount {
    /// It has had no break since then, by its own clock.
    pub able_since: Instant,
    /// How late its ticks have come in all, for want of cores.
    pub lag: Duration,
    /// How long its present commit has taken.
    pub disk_wait: Duration,
    /// For how long the shard must still take bids.
    pub owed: Duration,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutageStatus {
    /// The sender has seen none, or has sealed.
    NoOutage,
    /// The outage is not over for the sender.
    OutOfTouch,
    /// The sender has seen an outage, but its peers have refuted that or still may.
    Unconfirmed,
    Outage(Box<Signed<OutageReport>>),
}

/// What is to be sent at one tick.
#[derive(Default)]
pub(crate) struct Outgoing {
    pub move_close: Option<MoveClose>,
    pub heartbeats: Vec<(OperatorId, Heartbeat)>,
}

impl Outages {
    pub fn take_heartbeat(&mut self, from: OperatorId, heartbeat: Heartbeat, situation: Situation) {
        let scope = Scope::of(situation.seat.shard);
        // A worker that is cut off from its control node may never learn of its successor. Its
        // grants count no more, so it must not pass for one of those that take bids.
        if heartbeat.incarnation < situation.ledger.incarnation(scope, from) {
            return;
        }
        if self.is_fresh(&heartbeat) {
            self.round_trips.add(from, self.now.since(heartbeat.echo));
        }
        if let Some(unable_for) = heartbeat.unable_for {
            self.note_able(from, unable_for, &heartbeat.account);
        }
        self.heard.insert(from, (self.now, heartbeat));
    }

    /// `ticks` counts this one too.
    pub fn tick(&mut self, ticks: u64, situation: Situation) -> Outgoing {
        let mut outgoing = Outgoing::default();
        if situation.deployment().is_none() {
            return outgoing;
        }
        let period = timing::INTAKE_TICK * timing::RUSH_HEARTBEAT_TICKS;
        // Just before the close, short silences must be measured well. After it, and after an outage, bidders are
        // waiting for each step.
        let is_turn = (!situation.is_closed && self.time_left() < timing::OUTAGE_AFTER)
            || self.has_seen_outage(situation)
            || ticks.is_multiple_of(timing::RUSH_HEARTBEAT_TICKS.into())
            || self.now.since(self.last_heartbeat_sent) >= period;
        if situation.is_recovering || !is_turn {
            return outgoing;
        }
        let Outages {
            now, clock, close, ..
        } = *self;
        // A peer whose clock is ahead of ours needs our heartbeats before we would begin them.
        if !self.is_rush_near() && self.heard.is_empty() {
            return outgoing;
        }

        self.last_heartbeat_sent = now;
        let outage_status = self.outage_status(situation);
        let account = RushAccount {
            able_since: self.touch.able_since(situation.seat.me),
            lag: self.touch.lag,
            disk_wait: self.ability.disk_wait(now),
            owed: self.owed(),
        };
        let has_quorum_answered =
            self.fresh_answers().count() + 1 >= situation.committee().quorum();
        if outage_status == OutageStatus::Unconfirmed && has_quorum_answered {
            self.answered_since.get_or_insert(now);
        }
        if let OutageStatus::Outage(own) = &outage_status {
            outgoing.move_close = self.press_move(own, situation.ledger);
            self.bare_proposal_if_at_odds(situation.committee());
        }
        // Peers hold a proposal against the clock that comes with it.
        let clock = match outage_status {
            OutageStatus::Outage(_) => self.caught_up_clock(situation.committee()),
            _ => clock,
        };
        let unable_for = self.unable_for(situation);
        for peer in situation.committee().peers(situation.seat.me) {
            let echo = self
                .heard
                .get(&peer)
                .map_or(Instant::LONG_AGO, |(_, last)| last.sent);
            let heartbeat = Heartbeat {
                incarnation: situation.seat.incarnation,
                clock,
                sent: now,
                echo,
                close,
                height: situation.ledger.height(),
                unable_for,
                account: account.clone(),
                outage_status: outage_status.clone(),
            };
            outgoing.heartbeats.push((peer, heartbeat));
        }
        outgoing
    }

    pub fn has_heard_heartbeat(&self) -> bool {
        !self.heard.is_empty()
    }

    /// Their last heartbeats.
    pub(super) fn live_peers(&self) -> impl Iterator<Item = &Heartbeat> {
        let heard = self.heard.values();
        heard.filter_map(|(at, last)| (self.now.since(*at) < timing::OUTAGE_AFTER).then_some(last))
    }

    pub(super) fn round_trip(&self, committee: Committee) -> Duration {
        self.round_trips.to_nearest(committee.quorum() - 1)
    }
}
