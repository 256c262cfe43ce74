//! Proposing a new close, and pressing it on the log: rules O2 and O4.

use super::{OutageStatus, Outages, Situation};
use bulkhead_primitives::{Committee, Instant, Signed};
use bulkhead_protocol::{
    close::{Cause, MoveClose, OutageReport},
    ledger::{Entry, Ledger},
    timing,
};
use std::time::Duration;

/// After the log was first too slow for a move, the next proposal allows it so much more at most.
const FIRST_SLOW_LOG_TIME: Duration = Duration::from_secs(4);
/// A clock that is in dispute puts a close off by so much at a time. If it is right, the moves go on.
const DISPUTED_MOVE_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(super) struct Proposing {
    /// Some move that we asked for has left bidders the time that they were owed.
    pub has_made_up: bool,
    /// The move that we last pressed on the log.
    wanted_move: Option<MoveClose>,
    /// Since when we have been pressing a move of this close.
    pub pressed_since: Option<Instant>,
    /// What our proposals allow for a log that has shown itself to be slow, beyond the usual.
    slow_log_time: Duration,
    /// The reports on this close have made no move, so we propose what all can: a whole rush, and the least for
    /// the log.
    pub is_proposal_bare: bool,
}

/// Which reports are their signers' last say.
#[derive(Clone, Copy)]
enum Proposals {
    Any,
    /// See [`Proposing::is_proposal_bare`].
    Bare,
}

impl Outages {
    pub(super) fn outage_status(&self, situation: Situation) -> OutageStatus {
        if !self.has_seen_outage(situation) {
            return OutageStatus::NoOutage;
        }
        let committee = situation.committee();
        let (Some(_), Some(clock)) = (self.steady_since(), self.checked_clock(committee)) else {
            return OutageStatus::OutOfTouch;
        };
        if !self.is_confirmed(committee) {
            return OutageStatus::Unconfirmed;
        }
        // Were this too short, each move would break the rush that it gives.
        let mut move_time =
            (3 * self.round_trip(committee)).clamp(timing::MOVE_TIME, timing::CLOCK_SKEW_MAX);
        if self.proposing.is_proposal_bare {
            move_time = timing::MOVE_TIME;
        } else if clock == self.clock {
            // Only then, since our peers tell from the proposal whether we go by our own clock.
            move_time += self.proposing.slow_log_time;
        }
        // Our clock is borne out by t + 1 peers, and belied by as many. Cheaters may be siding with it.
        let is_in_dispute = clock == self.clock && self.is_outvoted(clock, committee);
        let clock = if clock == self.clock {
            self.caught_up_clock(committee)
        } else {
            clock
        };
        let cause = self.cause(situation);
        // If only the results were late, and the move will be in before the close, receipts never
        // stop. The rush can then begin now, which lets a program of many stages catch up with its
        // schedule.
        let is_move_in_time = clock + move_time < self.close;
        let rush_start = if cause == Cause::LateResults && is_move_in_time {
            clock
        } else {
            clock + move_time
        };
        let mut proposed = rush_start + self.owed();
        if is_in_dispute {
            proposed = proposed.min(self.close + DISPUTED_MOVE_MAX);
        }
        let report = OutageReport {
            shard: situation.seat.shard,
            close: self.close,
            moves: situation.moves,
            proposed,
            cause,
        };
        OutageStatus::Outage(Box::new(Signed::new(
            report,
            situation.ledger.roster(),
            situation.seat.me,
            &situation.seat.key,
        )))
    }

    /// Why we have seen an outage, given that we have.
    fn cause(&self, situation: Situation) -> Cause {
        let is_later_stage = situation.seat.shard.window.stage > 0;
        // Later windows lose their claim to more time only if we could have denied an outage.
        if is_later_stage && self.covers_rush(self.in_touch_since()) {
            Cause::LateResults
        } else {
            Cause::Outage
        }
    }

    /// The same entry goes again each time, so that a log that has stalled is not filled with its
    /// variants.
    pub(super) fn press_move(
        &mut self,
        own: &Signed<OutageReport>,
        ledger: &Ledger,
    ) -> Option<MoveClose> {
        let is_allowed =
            |wanted: &MoveClose| ledger.allows(&Entry::MoveClose(wanted.clone())).is_ok();
        if !self.proposing.wanted_move.as_ref().is_some_and(is_allowed) {
            self.proposing.wanted_move = self.gather_move(own, ledger);
        }
        if self.proposing.wanted_move.is_some() {
            self.proposing.pressed_since.get_or_insert(self.now);
        }
        self.proposing.wanted_move.clone()
    }

    fn gather_move(&self, own: &Signed<OutageReport>, ledger: &Ledger) -> Option<MoveClose> {
        let OutageReport {
            shard,
            close,
            moves,
            ..
        } = own.statement;
        let mut reports = vec![own.clone()];
        for (peer, (_, heartbeat)) in &self.heard {
            let OutageStatus::Outage(report) = &heartbeat.outage_status else {
                continue;
            };
            let theirs = report.statement;
            let is_about_ours =
                theirs.shard == shard && theirs.close == close && theirs.moves == moves;
            if report.signer == *peer && is_about_ours && report.verify(ledger.roster()) {
                reports.push((**report).clone());
            }
        }
        // If any t + 1 proposals are close enough together, so are some t + 1 neighbours.
        reports.sort_by_key(|report| report.statement.proposed);
        for neighbours in reports.windows(ledger.roster().committee().one_honest()) {
            let mut wanted = MoveClose {
                shard,
                reports: neighbours.to_vec(),
            };
            wanted.reports.sort_by_key(|report| report.signer);
            if ledger.allows(&Entry::MoveClose(wanted.clone())).is_ok() {
                return Some(wanted);
            }
        }
        None
    }

    /// If the log takes so long that a move leaves bidders too little time, the close would move for ever.
    /// So the next proposal allows for that wait. It grows only after we have really waited, so cheaters gain
    /// nothing by wasting moves, and it only doubles, since the wait may have been an outage of the log.
    pub(super) fn note_move(&mut self, needed: Duration) {
        let Some(since) = self.proposing.pressed_since.take() else {
            return;
        };
        self.proposing.has_made_up |= self.time_left() >= needed;
        let waited = self.now.since(since);
        if waited > 2 * timing::MOVE_TIME + self.proposing.slow_log_time {
            self.proposing.slow_log_time =
                waited.min(FIRST_SLOW_LOG_TIME.max(2 * self.proposing.slow_log_time));
        }
    }

    /// Whether we and a quorum have all had our last say, and the reports still make no move. That is
    /// so if a witness's clock is far behind, and then waiting would never end.
    ///
    /// Cheaters cannot bring this about by themselves. If the honest operators of that quorum all
    /// report, with good clocks that nobody holds back, they are enough for a move. If one of them
    /// denies the outage, the cheaters could refute it anyway.
    pub(super) fn are_reports_at_odds(&self, committee: Committee) -> bool {
        // Cheaters have a say in what more a witness allows, and may keep it from seeing the need to
        // drop that.
        self.proposing.is_proposal_bare && self.make_no_move(Proposals::Bare, committee)
    }

    /// Whether we and a quorum have had our say, and there is no move.
    fn make_no_move(&self, counted: Proposals, committee: Committee) -> bool {
        let mut decided_peers = 0;
        for (heard_at, last) in self.heard.values() {
            // A dead peer's proposal falls behind the others, however good its clock was.
            let is_alive = self.now.since(*heard_at) < timing::OUTAGE_AFTER;
            let is_decided = match &last.outage_status {
                OutageStatus::Unconfirmed => false,
                OutageStatus::Outage(report) => {
                    let proposed = report.statement.proposed;
                    let (owed, move_time_max) = match counted {
                        Proposals::Any => (last.account.owed, Duration::MAX),
                        Proposals::Bare => (self.least_time, timing::MOVE_TIME),
                    };
                    let soonest = last.clock + owed;
                    let is_by_own_clock = proposed >= soonest;
                    (is_by_own_clock || self.is_outvoted(last.clock, committee))
                        && proposed.since(soonest) <= move_time_max
                }
                OutageStatus::NoOutage | OutageStatus::OutOfTouch => true,
            };
            if is_alive && is_decided && self.is_fresh_answer(last) {
                decided_peers += 1;
            }
        }
        let is_by_own_clock = self.checked_clock(committee) == Some(self.clock);
        // Cheaters may be holding a good clock back, which ends when one more honest peer is up.
        if !is_by_own_clock && !self.is_outvoted(self.clock, committee) {
            return false;
        }
        decided_peers + 1 >= committee.quorum()
            && self.is_confirmed(committee)
            && self.proposing.wanted_move.is_none()
    }

    /// Peers that have restarted, or seem to be nearer to theirs, allow the log less time. Good clocks must still agree.
    pub(super) fn bare_proposal_if_at_odds(&mut self, committee: Committee) {
        if self.make_no_move(Proposals::Any, committee) {
            self.proposing.is_proposal_bare = true;
            self.proposing.slow_log_time = Duration::ZERO;
        }
    }
}
