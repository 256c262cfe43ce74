//! What each entry does to the ledger, once it is allowed.

use super::{Deployment, Entry, Ledger, accounts, registrar, successors};
use crate::{
    incarnation::Scope,
    motion::{ApprovedMotion, Change},
    release::ProtocolVersion,
    seal::CertifiedSeal,
};
use bulkhead_primitives::{DeploymentId, OperatorId, SeedEpoch};
use std::sync::Arc;

impl Ledger {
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
    pub(super) fn enact(&mut self, entry: &Entry) {
        if let Some(operator) = self.replaces_folder(entry) {
            for deployment in &mut self.state.deployments {
                deployment.note_replacement(operator);
            }
        }
        if let Entry::Motion(approved) = entry {
            self.note_chosen_numbers(&approved.motion.change);
        }
        let epoch = self.epoch();
        let protocol = self.protocol();
        let state = &mut self.state;
        state.height += 1;
        match entry {
            Entry::Motion(approved @ ApprovedMotion { motion, .. }) => {
                state.enacted.insert(motion);
                enact_change(
                    &mut state.deployments,
                    &state.accounts,
                    &state.additions.chosen_numbers,
                    &motion.change,
                    epoch,
                    protocol,
                );
                self.note_appointers(approved);
                self.note_admissions(&motion.change);
                if let Change::Roster(change) = &motion.change {
                    self.change_roster(change);
                }
                if let Change::RaiseProtocol { version } = motion.change {
                    self.state.releases.raise_protocol(version);
                }
                self.follow_releases();
            }
            Entry::Release(new) => {
                state.releases.log(new);
                self.follow_releases();
            }
            Entry::Epoch(new) => {
                state.epochs.push(new.statement.seeds.clone());
                state.awaits_seeds = false;
                self.note_missed_seeds(&new.statement);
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
            Entry::PostingsVote(vote) => {
                let deployment =
                    &mut state.deployments[vote.statement.shard.window.deployment as usize];
                deployment.add_postings_vote(vote, self.roster.committee().one_honest(), protocol);
            }
            Entry::Voucher(voucher) => {
                let shard = voucher.statement.cleared.shard;
                state.deployments[shard.window.deployment as usize].add_voucher_of(shard);
            }
            Entry::PostingsPage(page) => {
                state.deployments[page.shard.window.deployment as usize]
                    .add_postings_page(page, protocol);
            }
            Entry::Evidence(evidence) => {
                state.blamed.insert(evidence.accused());
            }
            Entry::Account(entry) => self.add_account_entry(entry),
            Entry::Rotation(signed) => self.add_rotation(&signed.rotation),
            Entry::KeyChange(change) => self.add_key_change(change),
            Entry::PartySeal(seal) => self.add_party_seal(seal),
            Entry::LaterKeySeal(seal) => state.additions.later_key_seals.add(seal),
            Entry::MirrorDrop(drop) => state.dropped_mirrors.add(drop),
            Entry::Checkpoint(_) => self.add_checkpoint(),
        }
    }
}

pub(super) fn enact_change(
    deployments: &mut Vec<Deployment>,
    accounts: &accounts::Accounts,
    chosen: &accounts::ChosenNumbers,
    change: &Change,
    epoch: SeedEpoch,
    protocol: ProtocolVersion,
) {
    match change {
        Change::Deploy { program, schedule } => {
            let id = deployments.len() as DeploymentId;
            deployments.push(Deployment::new(id, (**program).clone(), *schedule, epoch));
        }
        Change::Admit {
            deployment,
            bidders,
        } => deployments[*deployment as usize].admit(bidders),
        Change::Limit {
            deployment,
            capacity,
            quotas,
        } => {
            deployments[*deployment as usize].set_limits(*capacity, quotas);
        }
        Change::Revoke { deployment, party } => {
            successors::revoke(deployments, *deployment, *party)
        }
        Change::Succeed {
            deployment,
            successor,
            bidders,
        } => successors::succeed(deployments, *deployment, *successor, bidders, protocol),
        Change::List {
            deployment,
            round,
            parameters,
            ..
        } => {
            deployments[*deployment as usize].list(*round, parameters);
        }
        Change::Reschedule {
            deployment,
            schedule,
        } => deployments[*deployment as usize].reschedule(*schedule),
        Change::Roster(_) => {}
        Change::SwitchCircuits {
            deployment,
            circuits,
        } => deployments[*deployment as usize].switch_circuits(*circuits),
        Change::RaiseProtocol { .. } => {}
        Change::Registrar {
            deployment,
            appointment,
        } => registrar::appoint(
            deployments,
            accounts,
            chosen,
            *deployment,
            appointment,
            protocol,
        ),
        Change::Reshard {
            deployment,
            shards,
            capacity,
        } => deployments[*deployment as usize].reshard(*shards, *capacity),
        Change::Retire { deployment } => deployments[*deployment as usize].retire(protocol),
        Change::MoveCircuits {
            deployment,
            circuits,
            auction_bids_max,
        } => deployments[*deployment as usize].move_circuits(*circuits, *auction_bids_max),
    }
}
