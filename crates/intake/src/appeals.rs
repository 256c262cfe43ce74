//! Passing on the [appeals](bulkhead_protocol::appeal) of bidders that get no range of versions, or
//! [no calendar or pad keys](bulkhead_protocol::facts_appeal): rules A2, A4 and A6 of `docs/protocol/inputs.md`.
//!
//! A heartbeat says that its sender is able to grant, and a cheater's may be false. An appeal that stays
//! open shows that no quorum answers, whatever they say, and `outage.rs` treats that like their silence.
//! One that comes before the rush is near is only *early*: it is passed on too, but shows nothing.
//!
//! An appeal that its bidder has stopped repeating is forgotten, so none keeps us out of touch for nobody.

use crate::{Effect, Intake, IntakeMessage, backoff_ticks};
use bulkhead_primitives::{Instant, OperatorId, Party, PublicKey, Shard, Signed};
use bulkhead_protocol::{
    appeal::{Answer, Appeal, Grant, Ruling, standing_quorum},
    bidder::{Calendar, Reply},
    facts_appeal::{Facts, FactsAppeal},
    incarnation::Scope,
    ledger::Ledger,
    timing,
};
use std::{
    cell::LazyCell,
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

/// Bidders must not be able to make honest workers slow to answer, for that would move the close.
const OPENED_A_TICK_MAX: usize = 32;
/// So many are open only in an outage. Until then, cheaters that answer slowly hold up no other appeal.
const OPEN_MAX: usize = OPENED_A_TICK_MAX
    * (1 + timing::OUTAGE_AFTER.as_millis() / timing::INTAKE_TICK.as_millis()) as usize;
/// Early appeals may come for every open window at once, and during another window's rush.
const EARLY_SLOWER_BY: usize = 8;
/// A bidder that still waits repeats its appeal at each [`timing::HEARTBEAT`].
const ABANDONED_AFTER: Duration = timing::GIVE_UP_AFTER;

const _: () = assert!(
    ABANDONED_AFTER.as_millis() > timing::OUTAGE_AFTER.as_millis() + timing::LAG_MAX.as_millis(),
    "an appeal that came just once must show an outage before it is forgotten"
);

/// A party has one appeal here at most, of either kind.
#[derive(Default)]
pub(crate) struct Appeals {
    waiting: BTreeMap<Party, Waiting>,
    /// The parties of those that wait, in the order in which they came.
    turns: VecDeque<Party>,
    open: BTreeMap<Party, OpenAppeal>,
    /// The same parties but for the early ones, each with the `clock` at which we first asked, oldest first.
    opened: VecDeque<(Duration, Party)>,
    /// It goes by our ticks, which come late while we are short of cores, and stands while answers wait for us.
    clock: Duration,
    /// Whether the driver has said since the last tick that they do.
    are_answers_waiting: bool,
    is_rush_near: bool,
}

enum Waiting {
    Range(Box<Appeal>),
    Facts(FactsAppeal),
}

struct OpenAppeal {
    matter: Matter,
    /// When we ask again.
    due_tick: u64,
    times_asked: u32,
    /// When we opened it, or its party last appealed since.
    wanted_at: Instant,
    is_early: bool,
}

/// What is asked, and the latest answer of each operator.
enum Matter {
    Range {
        appeal: Box<Appeal>,
        key: Box<PublicKey>,
        grants: BTreeMap<OperatorId, Signed<Grant>>,
    },
    Facts {
        appeal: FactsAppeal,
        answers: BTreeMap<OperatorId, Signed<Facts>>,
    },
}

impl Waiting {
    /// `None` if honest peers would not answer it, or it is not for the party's intake shard.
    fn open(self, ledger: &Ledger) -> Option<Matter> {
        Some(match self {
            Self::Range(appeal) => Matter::Range {
                key: Box::new(appeal.signer(ledger)?.clone()),
                appeal,
                grants: BTreeMap::new(),
            },
            Self::Facts(appeal) => {
                // Otherwise a party could keep every shard busy with its appeals.
                let deployment = ledger.deployment(appeal.shard.window.deployment)?;
                if deployment.intake_shard(appeal.party, appeal.shard.window) != appeal.shard {
                    return None;
                }
                Matter::Facts {
                    appeal,
                    answers: BTreeMap::new(),
                }
            }
        })
    }
}

fn calendar_of(shard: Shard, ledger: &Ledger) -> Option<Calendar> {
    ledger.deployment(shard.window.deployment).map(Calendar::of)
}

impl Appeals {
    /// The age of the oldest that has no ruling.
    pub fn open_for(&self) -> Option<Duration> {
        let (opened, _) = self.opened.front()?;
        Some(self.clock - *opened)
    }

    fn forget_abandoned(&mut self, now: Instant, ledger: &Ledger) {
        let Self { open, opened, .. } = self;
        let count = open.len();
        open.retain(|_, open| now.since(open.wanted_at) < ABANDONED_AFTER);
        // No honest worker answers a key that has been replaced, so its appeal would move the close.
        open.retain(|_, open| match &open.matter {
            Matter::Range { key, .. } => !ledger.is_replaced_key(key),
            Matter::Facts { .. } => true,
        });
        if open.len() < count {
            opened.retain(|(_, party)| open.contains_key(party));
        }
    }

    /// Early appeals are forgotten when the rush comes near. A bidder that still waits sends its own again.
    fn follow_rush(&mut self, is_near: bool) {
        if is_near && !self.is_rush_near {
            self.waiting.clear();
            self.turns.clear();
            self.open.retain(|_, open| !open.is_early);
        }
        self.is_rush_near = is_near;
    }
}

impl Intake {
    /// An appeal for this shard from its own party. If it is dropped, the bidder sends it again.
    pub fn offer_appeal(&mut self, appeal: Appeal, ledger: &Ledger) {
        // Honest workers cannot grant a height that the log has not reached.
        if appeal.wanted.height() <= self.outages.height_reached(ledger) {
            self.queue_appeal(appeal.party, Waiting::Range(Box::new(appeal)));
        }
    }

    /// The same for the calendar and the pad keys.
    pub fn offer_facts_appeal(&mut self, appeal: FactsAppeal) {
        self.queue_appeal(appeal.party, Waiting::Facts(appeal));
    }

    fn queue_appeal(&mut self, party: Party, appeal: Waiting) {
        self.appeals.follow_rush(self.outages.is_rush_near());
        // One that is open keeps its place, or a bidder's next would wipe out the time that it has waited.
        if let Some(open) = self.appeals.open.get_mut(&party) {
            open.wanted_at = self.outages.now();
            return;
        }
        if !self.takes_appeals() {
            return;
        }
        if self.appeals.waiting.insert(party, appeal).is_none() {
            self.appeals.turns.push_back(party);
        }
    }

    /// Past the close, a run of new appeals could keep us suspended.
    fn takes_appeals(&self) -> bool {
        !self.sealing.closed && !self.outages.time_left().is_zero()
    }

    /// Says, before a tick, that the driver has yet to hand over answers of t + 1 peers. Cheaters alone cannot
    /// bring that about.
    pub fn note_answers_waiting(&mut self) {
        self.appeals.are_answers_waiting = true;
    }

    pub(crate) fn tick_appeals(&mut self, ledger: &Ledger) {
        if self.sealing.closed {
            self.appeals = Appeals::default();
        }
        self.appeals.follow_rush(self.outages.is_rush_near());
        self.appeals.forget_abandoned(self.outages.now(), ledger);
        // Questions would only add to those.
        if mem::take(&mut self.appeals.are_answers_waiting) {
            return;
        }
        self.appeals.clock += timing::INTAKE_TICK;
        if self.takes_appeals() {
            self.open_appeals(ledger);
        }
        let scope = Scope::of(self.seat.shard);
        let calendar = LazyCell::new(|| calendar_of(self.seat.shard, ledger).map(|it| it.digest()));
        for open in self.appeals.open.values_mut() {
            if self.ticks < open.due_tick {
                continue;
            }
            open.times_asked += 1;
            open.due_tick = self.ticks + backoff_ticks(open.times_asked);
            for operator in ledger.roster().committee().operators() {
                let is_me = operator == self.seat.me;
                match &open.matter {
                    Matter::Range { appeal, grants, .. } => {
                        let grant = grants.get(&operator);
                        let granted_in =
                            grant.map(|it| it.statement.incarnations[operator.index()]);
                        if granted_in >= Some(ledger.incarnation(scope, operator)) {
                            continue;
                        }
                        self.effects.push(if is_me {
                            Effect::WantOwnGrant(appeal.clone())
                        } else {
                            Effect::ToPeer(operator, IntakeMessage::WantGrant(appeal.clone()))
                        });
                    }
                    Matter::Facts { appeal, answers } => {
                        // Our own is asked for each time, since our ledger may have caught up with the rest.
                        if is_me {
                            self.effects.push(Effect::WantOwnFacts(*appeal));
                        } else if answers.get(&operator).map(|it| it.statement.calendar)
                            != *calendar
                        {
                            self.effects
                                .push(Effect::ToPeer(operator, IntakeMessage::WantFacts(*appeal)));
                        }
                    }
                }
            }
        }
    }

    fn open_appeals(&mut self, ledger: &Ledger) {
        let appeals = &mut self.appeals;
        let is_early = !appeals.is_rush_near;
        let slower_by = if is_early { EARLY_SLOWER_BY } else { 1 };
        let room = (OPEN_MAX / slower_by).saturating_sub(appeals.open.len());
        for _ in 0..room.min(OPENED_A_TICK_MAX / slower_by) {
            let Some(party) = appeals.turns.pop_front() else {
                return;
            };
            let waiting = appeals.waiting.remove(&party);
            let Some(matter) = waiting.and_then(|appeal| appeal.open(ledger)) else {
                continue;
            };
            let open = OpenAppeal {
                matter,
                due_tick: self.ticks,
                times_asked: 0,
                wanted_at: self.outages.now(),
                is_early,
            };
            appeals.open.insert(party, open);
            if !is_early {
                appeals.opened.push_back((appeals.clock, party));
            }
        }
    }

    /// What our own worker has answered to [`Effect::WantOwnGrant`].
    pub fn take_own_answer(&mut self, party: Party, answer: Answer, ledger: &Ledger) {
        self.take_answer(self.seat.me, party, answer, ledger);
        self.advance(ledger);
    }

    /// An appeal ends only with a ruling that its bidder will accept. Otherwise cheaters could satisfy one
    /// honest worker, which would then deny the outage, and leave the bidder without a range.
    pub(crate) fn take_answer(
        &mut self,
        from: OperatorId,
        party: Party,
        answer: Answer,
        ledger: &Ledger,
    ) {
        let roster = ledger.roster();
        let matter = self.appeals.open.get_mut(&party).map(|it| &mut it.matter);
        let Some(Matter::Range {
            appeal,
            key,
            grants,
        }) = matter
        else {
            return;
        };
        let ruling = match answer {
            Answer::Outbid(rival) => {
                let is_outbid = appeal.is_outbid_by(&rival, ledger, key);
                is_outbid.then_some(Ruling::Outbid(rival))
            }
            Answer::Granted(grant) => {
                if grant.signer != from || !appeal.is_granted_by(&grant, roster) {
                    return;
                }
                grants.insert(from, grant);
                standing_quorum(grants, roster).map(Ruling::Granted)
            }
        };
        if let Some(ruling) = ruling {
            self.end_appeal(party, Reply::Ruling(self.seat.shard, ruling));
        }
    }

    /// What our own worker has answered to [`Effect::WantOwnFacts`].
    pub fn take_own_facts(&mut self, facts: Signed<Facts>, ledger: &Ledger) {
        self.take_facts(self.seat.me, facts, ledger);
        self.advance(ledger);
    }

    /// As in [`Self::take_answer`], only a ruling that its bidder will accept ends the appeal.
    pub(crate) fn take_facts(&mut self, from: OperatorId, facts: Signed<Facts>, ledger: &Ledger) {
        let roster = ledger.roster();
        let party = facts.statement.appeal.party;
        let matter = self.appeals.open.get_mut(&party).map(|it| &mut it.matter);
        let Some(Matter::Facts { appeal, answers }) = matter else {
            return;
        };
        if facts.signer != from || !appeal.is_answered_by(&facts, roster) {
            return;
        }
        answers.insert(from, facts);
        let calendar = calendar_of(self.seat.shard, ledger);
        if let Some(ruling) = calendar.and_then(|it| appeal.ruling(it, answers, roster)) {
            self.end_appeal(party, Reply::FactsRuling(Box::new(ruling)));
        }
    }

    fn end_appeal(&mut self, party: Party, ruling: Reply) {
        self.appeals.open.remove(&party);
        self.appeals.opened.retain(|(_, other)| *other != party);
        self.effects.push(Effect::ToBidder(party, ruling));
    }
}
