//! Passing on the [appeals](bulkhead_protocol::appeal) of bidders that get no range of versions: rules
//! A2 and A4 of `docs/protocol.md`.
//!
//! A heartbeat says that its sender is able to grant, and a cheater's may be false. An appeal that stays
//! open shows that no quorum grants, whatever they say, and `outage.rs` treats that like their silence.
//! One that comes before the rush is near is only *early*: it is passed on too, but shows nothing.

use crate::{Effect, Intake, Message, RETRY_TICKS};
use bulkhead_primitives::{Instant, OperatorId, Party, PublicKey, Signed};
use bulkhead_protocol::{
    appeal::{Answer, Appeal, Grant, Ruling, standing_quorum},
    bidder::Reply,
    incarnation::Scope,
    ledger::Ledger,
    timing,
};
use std::collections::{BTreeMap, VecDeque};

/// Bidders must not be able to make honest workers slow to answer, for that would move the close.
const OPENED_A_TICK_MAX: usize = 32;
/// So many are open only in an outage. Until then, cheaters that answer slowly hold up no other appeal.
const OPEN_MAX: usize = OPENED_A_TICK_MAX
    * (1 + timing::OUTAGE_AFTER.as_millis() / timing::INTAKE_TICK.as_millis()) as usize;
/// Early appeals may come for every open window at once, and during another window's rush.
const EARLY_SLOWER_BY: usize = 8;

/// A party has one appeal here at most.
#[derive(Default)]
pub(crate) struct Appeals {
    waiting: BTreeMap<Party, Appeal>,
    /// The parties of those that wait, in the order in which they came.
    turns: VecDeque<Party>,
    open: BTreeMap<Party, OpenAppeal>,
    /// The same parties but for the early ones, each with when we first asked, oldest first.
    opened: VecDeque<(Instant, Party)>,
    is_rush_near: bool,
}

struct OpenAppeal {
    appeal: Appeal,
    key: PublicKey,
    opened_tick: u64,
    is_early: bool,
    grants: BTreeMap<OperatorId, Signed<Grant>>,
}

impl Appeals {
    /// When we first asked about the oldest that has no ruling.
    pub fn open_since(&self) -> Option<Instant> {
        self.opened.front().map(|(since, _)| *since)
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
        self.appeals.follow_rush(self.outages.is_rush_near());
        // Honest workers cannot grant a height that the log has not reached.
        let is_reached = appeal.wanted.height() <= self.outages.height_reached(ledger);
        // One that is open keeps its place, or a bidder's next would wipe out the time that it has waited.
        if !is_reached || !self.takes_appeals() || self.appeals.open.contains_key(&appeal.party) {
            return;
        }
        let party = appeal.party;
        if self.appeals.waiting.insert(party, appeal).is_none() {
            self.appeals.turns.push_back(party);
        }
    }

    /// Past the close, a run of new appeals could keep us suspended.
    fn takes_appeals(&self) -> bool {
        let outages = &self.outages;
        !self.sealing.closed && outages.clock < outages.close
    }

    pub(crate) fn tick_appeals(&mut self, ledger: &Ledger) {
        if self.sealing.closed {
            self.appeals = Appeals::default();
        }
        self.appeals.follow_rush(self.outages.is_rush_near());
        if self.takes_appeals() {
            self.open_appeals(ledger);
        }
        let scope = Scope::of(self.seat.shard);
        for open in self.appeals.open.values() {
            if !(self.ticks - open.opened_tick).is_multiple_of(RETRY_TICKS) {
                continue;
            }
            for operator in ledger.roster().committee().operators() {
                let grant = open.grants.get(&operator);
                let granted_in = grant.map(|it| it.statement.incarnations[operator.index()]);
                if granted_in >= Some(ledger.incarnation(scope, operator)) {
                    continue;
                }
                let appeal = Box::new(open.appeal.clone());
                self.effects.push(if operator == self.seat.me {
                    Effect::WantOwnGrant(appeal)
                } else {
                    Effect::ToPeer(operator, Message::WantGrant(appeal))
                });
            }
        }
    }

    fn open_appeals(&mut self, ledger: &Ledger) {
        let appeals = &mut self.appeals;
        let is_early = !appeals.is_rush_near;
        let slower_by = if is_early { EARLY_SLOWER_BY } else { 1 };
        let room = (OPEN_MAX / slower_by).saturating_sub(appeals.open.len());
        for _ in 0..room.min(OPENED_A_TICK_MAX / slower_by) {
            let party = appeals.turns.pop_front();
            let Some(appeal) = party.and_then(|party| appeals.waiting.remove(&party)) else {
                return;
            };
            // Honest peers would not answer it.
            let Some(key) = appeal.signer(ledger) else {
                continue;
            };
            let party = appeal.party;
            let open = OpenAppeal {
                appeal,
                key: key.clone(),
                opened_tick: self.ticks,
                is_early,
                grants: BTreeMap::new(),
            };
            appeals.open.insert(party, open);
            if !is_early {
                appeals.opened.push_back((self.outages.now, party));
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
        let Some(open) = self.appeals.open.get_mut(&party) else {
            return;
        };
        let ruling = match answer {
            Answer::Outbid(rival) => {
                let is_outbid = open.appeal.is_outbid_by(&rival, roster, &open.key);
                is_outbid.then_some(Ruling::Outbid(rival))
            }
            Answer::Granted(grant) => {
                if grant.signer != from || !open.appeal.is_granted_by(&grant, roster) {
                    return;
                }
                open.grants.insert(from, grant);
                standing_quorum(&open.grants, roster).map(Ruling::Granted)
            }
        };
        let Some(ruling) = ruling else {
            return;
        };
        self.appeals.open.remove(&party);
        self.appeals.opened.retain(|(_, other)| *other != party);
        let reply = Reply::Ruling(self.seat.shard, ruling);
        self.effects.push(Effect::ToBidder(party, reply));
    }
}
