//! Putting seals and holds together for the log.
//!
//! Seals and holds go to everyone, so the log's leader has them all two hops after the close. Its workers hand it
//! the five that the shard needs, and it proposes them without waiting a third hop for their authors to submit them.
//!
//! That is only a shortcut. The ledger checks every seal alike, whoever assembled it. And each author still submits
//! its own: the leader may be faulty, or may have picked a hold that a cheater then voids by restarting.

use crate::{Effect, Intake, Message};
use bulkhead_primitives::{OperatorId, Signed};
use bulkhead_protocol::{
    ledger::Ledger,
    seal::{HeldSeal, Hold, Seal},
};
use std::collections::{BTreeMap, BTreeSet};

/// Every signature in here has been checked.
#[derive(Default)]
pub(crate) struct Assembly {
    /// Each author's latest.
    seals: BTreeMap<OperatorId, Signed<Seal>>,
    /// At most one for each author and holder, oldest first.
    holds: Vec<Signed<Hold>>,
    /// Our own seal, as we last submitted it.
    submitted: Option<HeldSeal>,
    pub has_offered: bool,
    /// Who has sent a hold with a bad signature. Each would cost us a whole check, and its sender nothing.
    forgers: BTreeSet<OperatorId>,
}

impl Assembly {
    pub fn add_seal(&mut self, seal: Signed<Seal>) {
        self.seals.insert(seal.signer, seal);
    }

    /// What we submitted may have been lost.
    pub fn submit_again(&mut self) {
        self.submitted = None;
    }
}

impl Intake {
    /// A third party's hold can overtake the seal that it is for, so we keep it without knowing that seal.
    pub(crate) fn take_hold(&mut self, from: OperatorId, hold: Signed<Hold>, ledger: &Ledger) {
        let is_news = !self.is_fixed(ledger) && hold.signer == from && self.is_new_hold(&hold, ledger);
        if !is_news || self.assembly.forgers.contains(&from) {
            return;
        }
        if hold.verify(ledger.roster()) {
            self.add_hold(hold, ledger);
        } else {
            self.assembly.forgers.insert(from);
        }
    }

    /// Takes our own holds from a commit that is synced. Before that they may not reach the log by any way.
    pub(crate) fn note_own_holds(&mut self, synced: &[Effect], ledger: &Ledger) {
        for effect in synced {
            if let Effect::ToPeer(_, Message::Held(hold)) = effect
                && self.is_new_hold(hold, ledger)
            {
                self.add_hold(hold.clone(), ledger);
            }
        }
    }

    /// An honest operator holds one seal for each life of an author, so a holder's first word stands.
    fn is_new_hold(&self, hold: &Signed<Hold>, ledger: &Ledger) -> bool {
        let Hold { author, seal, .. } = hold.statement;
        let is_known = |had: &Signed<Hold>| {
            had.signer == hold.signer && had.statement.author == author && self.is_current(had, ledger)
        };
        seal.shard == self.seat.shard
            && seal.moves == self.sealing.moves
            && ledger.roster().committee().contains(author)
            && author != hold.signer
            && self.is_current(hold, ledger)
            && !self.assembly.holds.iter().any(is_known)
    }

    fn add_hold(&mut self, hold: Signed<Hold>, ledger: &Ledger) {
        let mut holds = std::mem::take(&mut self.assembly.holds);
        holds.retain(|had| self.is_current(had, ledger));
        holds.push(hold);
        self.assembly.holds = holds;
    }

    /// Whether neither the holder nor the author has restarted since.
    fn is_current(&self, hold: &Signed<Hold>, ledger: &Ledger) -> bool {
        let Hold { author, seal, life } = hold.statement;
        life == self.book_of(hold.signer, ledger).life && seal.life == self.book_of(author, ledger).life
    }

    /// Takes the holds that have stood longest. A cheater can void its own by restarting before the log has
    /// ordered the seal, but its next one then comes after the honest ones.
    fn held_seal(
        &self,
        author: OperatorId,
        may_sign: impl Fn(OperatorId) -> bool,
        ledger: &Ledger,
    ) -> Option<HeldSeal> {
        if !may_sign(author) {
            return None;
        }
        let seal = self.assembly.seals.get(&author)?;
        let needed = ledger.roster().committee().quorum() - 1;
        let is_for_seal = |hold: &&Signed<Hold>| {
            hold.statement.author == author
                && hold.statement.seal == seal.statement
                && self.is_current(hold, ledger)
                && may_sign(hold.signer)
        };
        let mut holds: Vec<_> = self.assembly.holds.iter().filter(is_for_seal).take(needed).collect();
        if holds.len() < needed {
            return None;
        }
        holds.sort_unstable_by_key(|hold| hold.signer);
        Some(HeldSeal { seal: seal.clone(), holds: holds.into_iter().cloned().collect() })
    }

    pub(crate) fn submit_seals(&mut self, ledger: &Ledger) {
        if !self.sealing.closed || self.is_fixed(ledger) {
            return;
        }
        self.offer_seals(ledger);
        self.submit_own_seal(ledger);
    }

    /// As soon as it is held, and again as soon as a void hold has been replaced.
    fn submit_own_seal(&mut self, ledger: &Ledger) {
        if self.is_seal_wanted(ledger)
            && let Some(held) = self.held_seal(self.seat.me, |_| true, ledger)
            && self.assembly.submitted.as_ref() != Some(&held)
        {
            self.assembly.submitted = Some(held.clone());
            self.effects.push(Effect::ToLog(held));
        }
    }

    /// Once, when we have enough to fix the shard. Fewer would only use up the leader's turn.
    fn offer_seals(&mut self, ledger: &Ledger) {
        if !self.assembly.has_offered
            && let Some(held) = self.lacking_seals(|_| true, ledger)
        {
            self.assembly.has_offered = true;
            self.effects.push(Effect::ToLeader(held));
        }
    }

    /// Seals that the ledger would take now and that would fix the shard, if we have enough from these signers.
    pub(crate) fn lacking_seals(
        &self,
        may_sign: impl Fn(OperatorId) -> bool,
        ledger: &Ledger,
    ) -> Option<Vec<HeldSeal>> {
        let logged = ledger.seals(self.seat.shard);
        let lacking = ledger.roster().committee().quorum() - logged.len();
        let is_wanted = |author: &OperatorId| logged.iter().all(|seal| seal.signer != *author);
        let authors = self.assembly.seals.keys().copied().filter(is_wanted);
        let held: Vec<_> =
            authors.filter_map(|author| self.held_seal(author, &may_sign, ledger)).take(lacking).collect();
        (held.len() == lacking).then_some(held)
    }
}
