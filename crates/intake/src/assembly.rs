//! Putting seals and acks together for the log.
//!
//! Seals and acks go to everyone, so the log's leader has them all two hops after the close. Its
//! workers hand it the five that the shard needs, and it proposes them without waiting a third hop
//! for their authors to submit them.
//!
//! That is only a shortcut. The ledger checks every seal alike, whoever assembled it. And each
//! author still submits its own: the leader may be faulty, or may have picked an ack that a cheater
//! then voids by restarting.

use crate::{Effect, Intake, IntakeMessage};
use bulkhead_primitives::{OperatorId, Signed};
use bulkhead_protocol::{
    ledger::Ledger,
    seal::{AvailabilityAck, CertifiedSeal, Seal},
};
use std::collections::{BTreeMap, BTreeSet};

/// Every signature in here has been checked.
#[derive(Default)]
pub(crate) struct Assembly {
    /// Each author's latest.
    seals: BTreeMap<OperatorId, Signed<Seal>>,
    /// At most one for each author and holder, oldest first.
    acks: Vec<Signed<AvailabilityAck>>,
    /// Our own seal, as we last submitted it.
    submitted: Option<CertifiedSeal>,
    pub has_offered: bool,
    /// Who has sent an ack with a bad signature. Each would cost us a whole check, and its sender
    /// nothing.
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
    /// A third party's ack can overtake the seal that it is for, so we keep it without knowing that
    /// seal.
    pub(crate) fn take_ack(
        &mut self,
        from: OperatorId,
        ack: Signed<AvailabilityAck>,
        ledger: &Ledger,
    ) {
        let is_news = !self.is_full(ledger) && ack.signer == from && self.is_new_ack(&ack, ledger);
        if !is_news || self.assembly.forgers.contains(&from) {
            return;
        }
        if ack.verify(ledger.roster()) {
            self.add_ack(ack, ledger);
        } else {
            self.assembly.forgers.insert(from);
        }
    }

    /// Takes our own acks from a commit that is synced. Before that they may not reach the log by
    /// any way.
    pub(crate) fn note_own_acks(&mut self, synced: &[Effect], ledger: &Ledger) {
        for effect in synced {
            if let Effect::ToPeer(_, IntakeMessage::Ack(ack)) = effect
                && self.is_new_ack(ack, ledger)
            {
                self.add_ack(ack.clone(), ledger);
            }
        }
    }

    /// An honest operator acks one seal for each incarnation of an author, so a holder's first
    /// word stands.
    fn is_new_ack(&self, ack: &Signed<AvailabilityAck>, ledger: &Ledger) -> bool {
        let AvailabilityAck { author, seal, .. } = ack.statement;
        let is_known = |had: &Signed<AvailabilityAck>| {
            had.signer == ack.signer
                && had.statement.author == author
                && self.is_current(had, ledger)
        };
        seal.shard == self.seat.shard
            && seal.moves == self.sealing.moves
            && ledger.roster().committee().contains(author)
            && author != ack.signer
            && self.is_current(ack, ledger)
            && !self.assembly.acks.iter().any(is_known)
    }

    fn add_ack(&mut self, ack: Signed<AvailabilityAck>, ledger: &Ledger) {
        let mut acks = std::mem::take(&mut self.assembly.acks);
        acks.retain(|had| self.is_current(had, ledger));
        acks.push(ack);
        self.assembly.acks = acks;
    }

    /// Whether neither the holder nor the author has restarted since.
    fn is_current(&self, ack: &Signed<AvailabilityAck>, ledger: &Ledger) -> bool {
        let AvailabilityAck {
            author,
            seal,
            incarnation,
        } = ack.statement;
        incarnation == self.book_of(ack.signer, ledger).incarnation
            && seal.incarnation == self.book_of(author, ledger).incarnation
    }

    /// Takes the acks that have stood longest. A cheater can void its own by restarting before the
    /// log has ordered the seal, but its next one then comes after the honest ones.
    fn certified_seal(
        &self,
        author: OperatorId,
        may_sign: impl Fn(OperatorId) -> bool,
        ledger: &Ledger,
    ) -> Option<CertifiedSeal> {
        if !may_sign(author) {
            return None;
        }
        let seal = self.assembly.seals.get(&author)?;
        let needed = ledger.roster().committee().quorum() - 1;
        let is_for_seal = |ack: &&Signed<AvailabilityAck>| {
            ack.statement.author == author
                && ack.statement.seal == seal.statement
                && self.is_current(ack, ledger)
                && may_sign(ack.signer)
        };
        let mut acks: Vec<_> = self
            .assembly
            .acks
            .iter()
            .filter(is_for_seal)
            .take(needed)
            .collect();
        if acks.len() < needed {
            return None;
        }
        acks.sort_unstable_by_key(|ack| ack.signer);
        Some(CertifiedSeal {
            seal: seal.clone(),
            acks: acks.into_iter().cloned().collect(),
        })
    }

    pub(crate) fn submit_seals(&mut self, ledger: &Ledger) {
        if !self.sealing.closed || self.is_full(ledger) {
            return;
        }
        self.offer_seals(ledger);
        self.submit_own_seal(ledger);
    }

    /// As soon as it is certified, and again as soon as a void ack has been replaced.
    fn submit_own_seal(&mut self, ledger: &Ledger) {
        if self.is_seal_wanted(ledger)
            && let Some(certified) = self.certified_seal(self.seat.me, |_| true, ledger)
            && self.assembly.submitted.as_ref() != Some(&certified)
        {
            self.assembly.submitted = Some(certified.clone());
            self.effects.push(Effect::ToLog(certified));
        }
    }

    /// Once, when we have enough to fill the shard. Fewer would only use up the leader's turn.
    fn offer_seals(&mut self, ledger: &Ledger) {
        if !self.assembly.has_offered
            && let Some(certified) = self.lacking_seals(|_| true, ledger)
        {
            self.assembly.has_offered = true;
            self.effects.push(Effect::ToLeader(certified));
        }
    }

    /// Seals that the ledger would take now and that would fill the shard, if we have enough from
    /// these signers.
    pub(crate) fn lacking_seals(
        &self,
        may_sign: impl Fn(OperatorId) -> bool,
        ledger: &Ledger,
    ) -> Option<Vec<CertifiedSeal>> {
        let logged = ledger.seals(self.seat.shard);
        let lacking = ledger.roster().committee().quorum() - logged.len();
        let is_wanted = |author: &OperatorId| logged.iter().all(|seal| seal.signer != *author);
        let authors = self.assembly.seals.keys().copied().filter(is_wanted);
        let certified: Vec<_> = authors
            .filter_map(|author| self.certified_seal(author, &may_sign, ledger))
            .take(lacking)
            .collect();
        if certified.len() < lacking {
            return None;
        }
        Some(certified)
    }
}
