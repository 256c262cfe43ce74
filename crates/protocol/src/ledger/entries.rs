//! The kinds of entry in the log, and what each needs and does.

use super::{
    Ledger, MirrorDrop, Rejection, changes::enact_change, checkpoints, epoch_boundary, is_next,
    require,
};
use crate::{
    account::AccountEntry,
    close::MoveClose,
    folder::NewGeneration,
    genesis::SignedEpoch,
    inbox::{NewInbox, SignedParcels},
    incarnation::{NewIncarnation, Scope},
    load::{LoadsPage, LoadsVote},
    motion::{ApprovedMotion, Change},
    network::SignedChange,
    party_seal::{LaterKeySeal, PartySeal},
    release::NewRelease,
    resumption::Resumption,
    roster::{KeyChange, SignedRotation},
    seal::{CertifiedSeal, Seal},
    snapshot::Checkpoint,
    stock::Continuation,
    suspension::SignedDecision,
    voucher::Voucher,
};
use bulkhead_mpc_core::Evidence;
use bulkhead_primitives::{Certificate, OperatorId, Signed};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Motion(ApprovedMotion),
    Epoch(SignedEpoch, SignedParcels),
    Incarnation(Signed<NewIncarnation>),
    Seal(CertifiedSeal),
    Evidence(Box<Evidence>),
    MoveClose(MoveClose),
    Seat(Signed<NewGeneration>),
    Continuation(Signed<Continuation>),
    PartySeal(Signed<PartySeal>),
    LoadsVote(Signed<LoadsVote>),
    LoadsPage(LoadsPage),
    Voucher(Box<Certificate<Voucher>>),
    Checkpoint(Certificate<Checkpoint>),
    MirrorDrop(Signed<MirrorDrop>),
    Release(Signed<NewRelease>),
    Account(AccountEntry),
    Rotation(Box<SignedRotation>),
    KeyChange(Box<Certificate<KeyChange>>),
    LaterKeySeal(Signed<LaterKeySeal>),
    Inbox(Signed<NewInbox>),
    Resumption(Resumption),
    Network(Box<SignedChange>),
    Decision(Box<SignedDecision>),
}

impl Entry {
    /// Whether judging it can cost more than its signatures do.
    pub fn is_dear_to_judge(&self) -> bool {
        matches!(
            self,
            Self::Motion(_) | Self::Account(_) | Self::Network(_) | Self::Decision(_)
        )
    }
}

impl Ledger {
    /// Takes the next entry of the log.
    pub fn apply(&mut self, entry: &Entry) -> Result<(), Rejection> {
        if entry.is_dear_to_judge() {
            // Judging a motion costs as much as the deployment is large, so only a quorum may make
            // us do it. The same holds for a batch of applications, and its registrar.
            self.require_signed(entry)?;
            self.allows(entry)?;
        } else {
            // Judging any other entry costs less than one signature, and most that fail are honest
            // repeats.
            self.allows(entry)?;
            self.require_signed(entry)?;
        }
        self.enact(entry);
        Ok(())
    }

    /// Takes an entry whose signatures this operator has already checked.
    pub fn replay(&mut self, entry: &Entry) -> Result<(), Rejection> {
        self.allows(entry)?;
        self.enact(entry);
        Ok(())
    }

    fn require_signed(&self, entry: &Entry) -> Result<(), Rejection> {
        if self.is_signed(entry) {
            Ok(())
        } else {
            Err(Rejection::Unsigned)
        }
    }

    #[must_use]
    pub fn is_signed(&self, entry: &Entry) -> bool {
        match entry {
            Entry::Motion(approved) => approved.verify(&self.roster),
            Entry::Epoch(epoch, parcels) => {
                epoch.verify(&self.roster) && parcels.verify(&epoch.statement, &self.roster)
            }
            Entry::Inbox(new) => new.verify(&self.roster),
            // No node votes for a block that has one, so its block's finalization is the administrators'.
            Entry::Resumption(_) => true,
            Entry::Incarnation(announcement) => announcement.verify(&self.roster),
            Entry::Seat(claim) => claim.verify(&self.roster),
            Entry::Release(new) => new.verify(&self.roster),
            Entry::MirrorDrop(drop) => drop.verify(&self.roster),
            Entry::Continuation(vote) => vote.verify(&self.roster),
            Entry::Account(entry) => entry.verify(self.roster.genesis()),
            Entry::Network(signed) => signed.verify(self.roster.genesis()),
            Entry::Decision(signed) => signed.verify(self.roster.genesis()),
            Entry::PartySeal(seal) => seal.verify(&self.roster),
            Entry::LaterKeySeal(seal) => seal.verify(&self.roster),
            Entry::LoadsVote(vote) => vote.verify(&self.roster),
            Entry::Voucher(voucher) => voucher.verify(&self.roster),
            Entry::Rotation(signed) => self.is_signed_by_root(signed),
            Entry::KeyChange(change) => change.verify(&self.roster),
            Entry::Checkpoint(checkpoint) => checkpoint.verify(&self.roster),
            // It is allowed only if votes in the log name its digest.
            Entry::LoadsPage(_) => true,
            Entry::Seal(CertifiedSeal { seal, acks }) => {
                seal.verify(&self.roster) && acks.iter().all(|ack| ack.verify(&self.roster))
            }
            Entry::MoveClose(MoveClose { reports, .. }) => {
                reports.iter().all(|report| report.verify(&self.roster))
            }
            Entry::Evidence(evidence) => evidence.check(&self.roster) == Some(evidence.accused()),
        }
    }

    /// Whether the entry would take effect now, if its signatures hold.
    pub fn allows(&self, entry: &Entry) -> Result<(), Rejection> {
        match entry {
            Entry::Motion(approved) => self.allows_approved(approved),
            Entry::Epoch(SignedEpoch { statement, .. }, parcels) => {
                self.allows_epoch(statement.epoch)?;
                // An operator that has restarted since it signed may have lost the new seeds.
                for &(operator, incarnation) in &statement.participants {
                    if incarnation != self.incarnation(Scope::Control, operator) {
                        return Err(Rejection::Superseded);
                    }
                }
                self.allows_parcels(statement, parcels)
            }
            Entry::Inbox(new) => self.allows_inbox(new.signer, &new.statement),
            Entry::Resumption(_) => Ok(()),
            Entry::Incarnation(Signed {
                statement, signer, ..
            }) => match statement.scope {
                Scope::Control => epoch_boundary::allows_announcement(
                    statement,
                    self.control_announcement(*signer),
                ),
                Scope::Shard { deployment, index } => {
                    require(
                        index < self.known(deployment)?.most_shards(),
                        "there is no such shard",
                    )?;
                    is_next(
                        statement.incarnation,
                        self.incarnation(statement.scope, *signer),
                    )
                }
            },
            Entry::Seat(claim) => self.allows_claim(claim.signer, &claim.statement),
            Entry::MirrorDrop(drop) => self.allows_mirror_drop(drop),
            Entry::Seal(certified) => self.allows_seal(certified),
            Entry::Account(entry) => self.allows_account_entry(entry),
            Entry::Network(signed) => self
                .known(signed.change.deployment)?
                .allows_network_change(signed),
            Entry::Decision(signed) => self
                .known(signed.decision.deployment)?
                .allows_decision(signed),
            Entry::PartySeal(seal) => self.allows_party_seal(seal.into()),
            Entry::LaterKeySeal(seal) => self.allows_party_seal(seal.into()),
            Entry::Continuation(vote) => self
                .known(vote.statement.shard.window.deployment)?
                .allows_continuation(vote),
            Entry::LoadsVote(vote) => self
                .known(vote.statement.shard.window.deployment)?
                .allows_loads_vote(vote),
            Entry::LoadsPage(page) => self
                .known(page.shard.window.deployment)?
                .allows_loads_page(page),
            Entry::Voucher(voucher) => {
                let shard = voucher.statement.cleared.shard;
                if self.known(shard.window.deployment)?.takes_voucher_of(shard) {
                    Ok(())
                } else {
                    Err(Rejection::Repeated)
                }
            }
            Entry::MoveClose(wanted) => self
                .known(wanted.shard.window.deployment)?
                .allows_move(wanted, self.roster.committee()),
            Entry::Evidence(evidence) if self.blamed().contains(&evidence.accused()) => {
                Err(Rejection::Repeated)
            }
            Entry::Rotation(signed) => self.allows_rotation(&signed.rotation),
            Entry::KeyChange(change) => self.allows_key_change(&change.statement),
            Entry::Evidence(_) => Ok(()),
            Entry::Release(new) => self.allows_release(new),
            Entry::Checkpoint(new) => {
                checkpoints::allows_checkpoint(&new.statement, self.checkpoints())
            }
        }
    }

    fn allows_seal(&self, CertifiedSeal { seal, acks }: &CertifiedSeal) -> Result<(), Rejection> {
        let Seal {
            shard, incarnation, ..
        } = seal.statement;
        let quorum = self.roster.committee().quorum();
        self.known(shard.window.deployment)?
            .allows_seal(seal, quorum)?;

        // The author and its holders must be a quorum of different operators. Then t + 1 honest
        // ones have every sheet, and the book can always be fetched.
        let are_distinct = acks.is_sorted_by(|earlier, later| earlier.signer < later.signer)
            && acks.iter().all(|ack| ack.signer != seal.signer);
        if acks.len() + 1 != quorum || !are_distinct {
            return Err(Rejection::Unsigned);
        }
        for ack in acks {
            if ack.statement.author != seal.signer || ack.statement.seal != seal.statement {
                return Err(Rejection::Unsigned);
            }
        }
        // An operator that has restarted since it signed may no longer have what it signed for.
        let scope = Scope::of(shard);
        for ack in acks {
            if ack.statement.incarnation != self.incarnation(scope, ack.signer) {
                return Err(Rejection::Superseded);
            }
        }
        if incarnation != self.incarnation(scope, seal.signer) {
            return Err(Rejection::Superseded);
        }
        Ok(())
    }

    /// The operator, if the entry gives one of its seats to another folder than the one that has it.
    fn replaces_folder(&self, entry: &Entry) -> Option<OperatorId> {
        match entry {
            Entry::Incarnation(new) if new.statement.scope == Scope::Control => {
                let holder = self.control_folder(new.signer);
                (new.statement.folder != Some(holder)).then_some(new.signer)
            }
            Entry::Seat(claim) => {
                let holder = self.worker_folder(claim.signer, claim.statement.seat);
                holder.map(|_| claim.signer)
            }
            _ => None,
        }
    }

    /// The entry must have passed [`Ledger::allows`], which has checked every index used here.
    fn enact(&mut self, entry: &Entry) {
        if let Some(operator) = self.replaces_folder(entry) {
            for deployment in &mut self.state.deployments {
                deployment.note_replacement(operator);
            }
        }

        let epoch = self.epoch();
        let state = &mut self.state;
        state.height += 1;
        match entry {
            Entry::Motion(approved @ ApprovedMotion { motion, .. }) => {
                state.enacted.insert(motion);
                enact_change(&mut state.deployments, &motion.change, epoch);
                self.note_appointers(approved);
                self.note_admissions(&motion.change);
                if let Change::Roster(change) = &motion.change {
                    self.change_roster(change);
                }
                if let Change::Auditor { key, is_named } = &motion.change {
                    self.set_auditor(key, *is_named);
                }
                if let Change::RaiseProtocol { version } = motion.change {
                    self.raise_protocol(version);
                }
                self.follow_releases();
            }
            Entry::Release(new) => {
                state.releases.log(new);
                self.follow_releases();
            }
            Entry::Epoch(new, parcels) => {
                state.epochs.push(new.statement.seeds.clone());
                state.awaits_seeds = false;
                self.add_parcels(parcels);
                self.confirm_roster(new);
            }
            Entry::Incarnation(new) => {
                state
                    .incarnations
                    .insert((new.statement.scope, new.signer), new.clone());
            }
            Entry::Seat(claim) => {
                let seats = state.worker_seats.entry(claim.signer).or_default();
                Arc::make_mut(seats).insert(claim.statement.seat, claim.statement.folder);
            }
            Entry::Seal(CertifiedSeal { seal, .. }) => {
                let deployment =
                    &mut state.deployments[seal.statement.shard.window.deployment as usize];
                deployment.add_seal(seal.clone(), self.roster.committee().quorum(), epoch);
            }
            Entry::MoveClose(wanted) => {
                let shard = wanted.shard;
                state.deployments[shard.window.deployment as usize].move_close(wanted);
            }
            Entry::Continuation(vote) => {
                let deployment =
                    &mut state.deployments[vote.statement.shard.window.deployment as usize];
                deployment.add_continuation(vote, self.roster.committee().one_honest());
            }
            Entry::LoadsVote(vote) => {
                let deployment =
                    &mut state.deployments[vote.statement.shard.window.deployment as usize];
                let votes_needed = self.roster.committee().one_honest();
                deployment.add_loads_vote(vote, votes_needed, state.releases.protocol());
            }
            Entry::Voucher(voucher) => {
                let shard = voucher.statement.cleared.shard;
                state.deployments[shard.window.deployment as usize].add_voucher_of(shard);
            }
            Entry::LoadsPage(page) => {
                let deployment = &mut state.deployments[page.shard.window.deployment as usize];
                deployment.add_loads_page(page, state.releases.protocol());
            }
            Entry::Evidence(evidence) => {
                state.blamed.insert(evidence.accused());
            }
            Entry::Account(entry) => self.add_account_entry(entry),
            Entry::Network(signed) => {
                state.deployments[signed.change.deployment as usize].change_network(&signed.change);
            }
            Entry::Decision(signed) => {
                state.deployments[signed.decision.deployment as usize].decide(&signed.decision);
            }
            Entry::Rotation(signed) => self.add_rotation(&signed.rotation),
            Entry::KeyChange(change) => self.add_key_change(change),
            Entry::PartySeal(seal) => self.add_party_seal(seal),
            Entry::LaterKeySeal(seal) => state.later_key_seals.add(seal),
            Entry::MirrorDrop(drop) => state.dropped_mirrors.add(drop),
            Entry::Checkpoint(_) => self.add_checkpoint(),
            Entry::Inbox(new) => self.add_inbox(new),
            Entry::Resumption(resumption) => self.resume(resumption),
        }
    }
}
