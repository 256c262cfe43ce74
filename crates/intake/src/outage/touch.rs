//! Whether we are *in touch*: whether a quorum is able to take bids, by the heartbeats and the appeals.
//!
//! A heartbeat may be late because its sender is short of cores, or because we are. So silence only makes us
//! wait. The heartbeat that ends it says whether its sender was able throughout, and how far it lagged. Then
//! only the rest of the gap counts, which is the network's. All of it counts if the kernel has found the line cut.
//!
//! In the [last second](super::last_second) a shorter silence counts too.

use super::{Outages, RushAccount, Situation, last_second::Silence};
use bulkhead_primitives::{Instant, OperatorId};
use bulkhead_protocol::timing;
use std::{collections::BTreeMap, time::Duration};

/// A time without a gap of [`timing::OUTAGE_AFTER`].
#[derive(Clone, Copy)]
pub(super) struct Stretch {
    pub since: Instant,
    pub until: Instant,
}

impl Stretch {
    fn is_live(&self, now: Instant) -> bool {
        now.since(self.until) < timing::OUTAGE_AFTER
    }
}

/// The latest stretch in which one operator was able.
struct Able {
    stretch: Stretch,
    /// On its own clock. It changes when the operator has had a break.
    since_by_its_account: Instant,
    /// What it and we together had lagged by the end of the stretch.
    lags: Duration,
    /// When its disk last had kept nothing waiting either.
    prompt_at: Instant,
    /// When we last found the line to it cut.
    cut_at: Option<Instant>,
    /// When it last gave a sign of life, however long it had been unable by then.
    heard_at: Instant,
    /// Then it does not extend the quorum's stretch.
    has_missed_close: bool,
}

#[derive(Default)]
pub(super) struct Touch {
    /// We are among them. We need not be of the quorum: if five others take bids, our own trouble is no outage.
    operators: BTreeMap<OperatorId, Able>,
    /// The latest stretch in which a quorum was able. Late heartbeats may yet extend it.
    pub quorum: Option<Stretch>,
    /// Ours, in all.
    pub lag: Duration,
}

/// The latest of these moments that so many have reached.
fn reached_by(count: usize, moments: impl Iterator<Item = Instant>) -> Option<Instant> {
    let mut moments = Vec::from_iter(moments);
    moments.sort_unstable();
    moments.into_iter().nth_back(count - 1)
}

impl Touch {
    /// A cheater gains nothing by its account, since it could as well say that it is able in every heartbeat.
    pub fn note_able(
        &mut self,
        operator: OperatorId,
        unable_for: Duration,
        account: &RushAccount,
        now: Instant,
        close: Instant,
    ) {
        let until = now - unable_for;
        let lags = self.lag.saturating_add(account.lag);
        let able = self.operators.entry(operator).or_insert(Able {
            stretch: Stretch {
                since: until,
                until,
            },
            since_by_its_account: account.able_since,
            lags,
            prompt_at: Instant::LONG_AGO,
            cut_at: None,
            heard_at: Instant::LONG_AGO,
            has_missed_close: false,
        });
        let mut silent_since = std::mem::replace(&mut able.heard_at, now);
        if able.since_by_its_account != account.able_since {
            able.since_by_its_account = account.able_since;
            able.lags = lags;
            // If we lag, we may read the heartbeats from before and after its break together.
            silent_since = silent_since.min(now - timing::OUTAGE_SUSPECTED_AFTER);
        }
        let excused = if able.cut_at >= Some(able.stretch.until) {
            Duration::ZERO
        } else {
            lags.saturating_sub(able.lags).min(timing::HANG_AFTER)
        };
        if until.since(able.stretch.until) >= timing::OUTAGE_AFTER + excused {
            able.stretch.since = until;
        }
        let silence = Silence {
            began: silent_since,
            ended: now,
            excused,
        };
        if silence.misses(close) {
            able.has_missed_close = true;
            // If it is we, our heartbeats tell the peers, who might excuse it by their own lag.
            able.stretch.since = until;
        }
        able.stretch.until = able.stretch.until.max(until);
        // While it was unable, each of us can have lagged for so long.
        let unspent = unable_for.saturating_mul(2);
        able.lags = able.lags.max(lags.saturating_sub(unspent));
        able.prompt_at = able.prompt_at.max(until.min(now - account.disk_wait));
    }

    fn follow_quorum(&mut self, size: usize, now: Instant) {
        let has_any_missed_close = self.has_any_missed_close();
        let present = self.operators.values().filter(|it| !it.has_missed_close);
        let stretches = || present.clone().map(|it| it.stretch);
        if has_any_missed_close && let Some(quorum) = &mut self.quorum {
            // Those who have missed the close may have extended it before.
            let until = reached_by(size, stretches().map(|it| it.until));
            quorum.until = quorum.until.min(until.unwrap_or(Instant::LONG_AGO));
        }
        while let Some(quorum) = &mut self.quorum {
            let adjoins = |it: &Stretch| it.since.since(quorum.until) < timing::OUTAGE_AFTER;
            match reached_by(size, stretches().filter(adjoins).map(|it| it.until)) {
                Some(until) if until > quorum.until => quorum.until = until,
                _ if quorum.is_live(now) => return,
                _ => break,
            }
        }
        let until = reached_by(size, self.operators.values().map(|it| it.stretch.until));
        let next = until.map(|until| Stretch { since: now, until });
        if let Some(next) = next.filter(|it| it.is_live(now)) {
            self.quorum = Some(next);
            self.forget_missed_close();
        }
    }

    fn has_any_missed_close(&self) -> bool {
        self.operators.values().any(|it| it.has_missed_close)
    }

    /// For a new stretch, or another close.
    pub fn forget_missed_close(&mut self) {
        for able in self.operators.values_mut() {
            able.has_missed_close = false;
        }
    }

    pub fn able_since(&self, operator: OperatorId) -> Instant {
        let able = self.operators.get(&operator);
        able.map_or(Instant::LONG_AGO, |it| it.stretch.since)
    }
}

impl Outages {
    /// `None` while we are out of touch.
    pub(super) fn in_touch_since(&self) -> Option<Instant> {
        let quorum = self.touch.quorum.filter(|it| it.is_live(self.now))?;
        // Others who are silent may have missed the close too. Until we know, we must deny nobody's outage.
        let is_stalled =
            self.now.min(self.close_instant()).since(quorum.until) >= timing::LAST_MOMENT;
        if is_stalled && self.touch.has_any_missed_close() {
            return None;
        }
        Some(quorum.since)
    }

    /// The latest stretch in which we were both ready and in touch. Only that time counts towards a rush.
    pub(super) fn steady(&self) -> Option<Stretch> {
        let quorum = self.touch.quorum?;
        let since = quorum.since.max(self.ready_since?);
        Some(Stretch { since, ..quorum })
    }

    /// `None` unless we still are.
    pub(super) fn steady_since(&self) -> Option<Instant> {
        self.in_touch_since().and(self.steady()).map(|it| it.since)
    }

    pub(super) fn note_able(
        &mut self,
        operator: OperatorId,
        unable_for: Duration,
        account: &RushAccount,
    ) {
        let close = self.close_instant();
        (self.touch).note_able(operator, unable_for, account, self.now, close);
    }

    pub fn note_cut(&mut self, peer: OperatorId, now: Instant) {
        if let Some(able) = self.touch.operators.get_mut(&peer) {
            able.cut_at = Some(now);
        }
    }

    pub fn note_lag(&mut self, lag: Duration) {
        self.touch.lag += lag;
    }

    pub(super) fn explain_loss_of_touch(&self, situation: Situation) {
        let silences = self.heard.values().map(|(at, _)| self.now.since(*at));
        let inabilities = self.heard.values().map(|(_, last)| last.unable_for);
        tracing::info!(
            shard = %situation.seat.shard,
            time_left = ?self.time_left(),
            appeal_open_for = ?situation.appeal_open_for,
            unable_for = ?self.unable_for(situation),
            lag = ?self.touch.lag,
            peers_silent_for = ?Vec::from_iter(silences),
            peers_unable_for = ?Vec::from_iter(inabilities),
            "out of touch with a quorum"
        );
    }

    pub(super) fn follow_touch(&mut self, situation: Situation) {
        if situation.is_recovering {
            self.touch.quorum = None;
            return;
        }
        if let Some(unable_for) = self.unable_for(situation) {
            let account = RushAccount {
                disk_wait: self.ability.disk_wait(self.now),
                ..RushAccount::default()
            };
            self.note_able(situation.seat.me, unable_for, &account);
        }
        if self.is_appeal_overdue(timing::OUTAGE_AFTER, situation) {
            self.touch.quorum = None;
            return;
        }
        let since = self.touch.quorum.map(|it| it.since);
        (self.touch).follow_quorum(situation.committee().quorum(), self.now);
        if since.is_some() && since != self.touch.quorum.map(|it| it.since) {
            // One stretch can follow another at once. The peers have yet to answer about this break.
            self.answered_since = None;
            if self.was_in_touch && !situation.is_closed {
                self.explain_loss_of_touch(situation);
            }
        }
    }

    /// Whether the quorum's stretch has lasted until this moment. We take that for granted if it nearly
    /// has and their disks were prompt, for then no grant can have been kept waiting.
    pub(super) fn has_touch_lasted(&self, moment: Instant, situation: Situation) -> bool {
        let Some(quorum) = self.touch.quorum else {
            return false;
        };
        if self.is_appeal_overdue(timing::OUTAGE_SUSPECTED_AFTER, situation) {
            return false;
        }
        let prompt = self.touch.operators.values().map(|it| it.prompt_at);
        let prompt_at = reached_by(situation.committee().quorum(), prompt).unwrap_or_default();
        let is_near = moment.since(quorum.until) < timing::LAST_MOMENT
            && moment.since(prompt_at) < timing::OUTAGE_SUSPECTED_AFTER;
        quorum.until >= moment || (is_near && quorum.is_live(self.now))
    }

    /// Then no quorum has granted for so long, whatever the heartbeats say.
    fn is_appeal_overdue(&self, span: Duration, situation: Situation) -> bool {
        situation.appeal_open_for.is_some_and(|open_for| {
            // An answer takes a round trip. So many peers are honest and up even beside cheaters and one that is away.
            let honest_peers = situation.committee().quorum() - 2;
            let patience = 2 * self.round_trips.to_nearest(honest_peers);
            open_for >= patience.max(span + self.appeal_allowance(situation))
        })
    }

    /// An answer to an appeal may wait for two syncs, where a heartbeat tells of one. If every operator hears
    /// us and is able, a quorum of honest ones will answer whatever the cheaters do, and we wait for that.
    fn appeal_allowance(&self, situation: Situation) -> Duration {
        // The bidder still has to send its sheet.
        if self.clock + timing::OUTAGE_AFTER >= self.close {
            return Duration::ZERO;
        }
        let is_able = |operator: OperatorId| {
            let able = self.touch.operators.get(&operator);
            able.is_some_and(|it| it.stretch.is_live(self.now))
        };
        let hears_us = |peer: OperatorId| {
            let heard = self.heard.get(&peer);
            heard.is_some_and(|(_, last)| self.now.since(last.echo) < timing::OUTAGE_AFTER)
        };
        let committee = situation.committee();
        if committee.operators().all(is_able) && committee.peers(situation.seat.me).all(hears_us) {
            timing::LAG_MAX
        } else {
            Duration::ZERO
        }
    }

    /// As in a `Heartbeat`. That we have closed changes nothing. We may have done so by hand, or by a schedule
    /// that has since been put off, and bidders then still need our grants.
    pub(super) fn unable_for(&self, situation: Situation) -> Option<Duration> {
        // Once we have closed, our ledger keeps its whole allowance.
        let time_left = if situation.is_closed {
            timing::NEAR_CLOSE
        } else {
            self.time_left().min(timing::NEAR_CLOSE)
        };
        let last_able = self.ability.last_able(self.now, self.now + time_left)?;
        Some(self.now.since(last_able))
    }
}
