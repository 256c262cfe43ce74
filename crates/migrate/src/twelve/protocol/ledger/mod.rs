//! What the log's entries add up to.

pub mod accounts;
pub mod additions;
pub mod awaited_seeds;
pub mod checkpoints;
pub mod deployment;
pub mod epoch_boundary;
pub mod later_key_seals;
pub mod line;
pub mod lost_rounds;
pub mod members;
pub mod mirrors;
pub mod missed_seeds;
pub mod motions;
pub mod party_keys;
pub mod party_seals;
pub mod pool;
pub mod postings;
pub mod quotas;
pub mod registrar;
pub mod releases;
pub mod resharding;
pub mod rosters;
pub mod state_keys;
pub mod successors;

pub use checkpoints::Progress;
pub use deployment::{BACKLOG_ROUNDS, Deployment, OPEN_ROUNDS, REMEMBERED_ROUNDS, WindowState};
pub use epoch_boundary::EpochEnds;
pub use line::Line;
pub use members::Members;
pub use mirrors::MirrorDrop;
pub use party_keys::FormerKey;
pub use quotas::Admission;
pub use registrar::Registrar;

use crate::twelve::protocol::{
    account::AccountEntry,
    close::MoveClose,
    folder::{Folder, NewGeneration},
    genesis::{Genesis, SignedEpoch},
    incarnation::{Incarnation, NewIncarnation, Scope},
    motion::{ApprovedMotion, Change},
    party_seal::{LaterKeySeal, PartySeal},
    posting::{PARAMETER_WORDS_MAX, PostingsPage, PostingsVote},
    release::{NewRelease, ProtocolVersion},
    roster::{KeyChange, SignedRotation},
    seal::{CertifiedSeal, Seal},
    snapshot::Checkpoint,
    stock::Continuation,
    voucher::Voucher,
};
use bulkhead_mpc_core::Evidence;
use bulkhead_primitives::{
    Certificate, DeploymentId, Digest, OperatorId, Roster, SeedEpoch, Signed,
};
use checkpoints::Enacted;
use releases::Releases;
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Far more entries than any log will have, and far from an overflow.
const HEIGHT_MAX: u64 = 1 << 56;
const LISTED_TOO_FAR_AHEAD: &str =
    "the rounds that are not open yet would have more auctions than the capacity pays for";
const UNUSABLE_NETWORK: &str =
    "a network needs some bandwidth, and a round trip of a minute at most";

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Motion(ApprovedMotion),
    Epoch(SignedEpoch),
    Incarnation(Signed<NewIncarnation>),
    Seal(CertifiedSeal),
    Evidence(Box<Evidence>),
    MoveClose(MoveClose),
    Seat(Signed<NewGeneration>),
    Continuation(Signed<Continuation>),
    PartySeal(Signed<PartySeal>),
    PostingsVote(Signed<PostingsVote>),
    PostingsPage(PostingsPage),
    Voucher(Box<Certificate<Voucher>>),
    Checkpoint(Certificate<Checkpoint>),
    MirrorDrop(Signed<MirrorDrop>),
    Release(Signed<NewRelease>),
    Account(AccountEntry),
    Rotation(Box<SignedRotation>),
    KeyChange(Box<Certificate<KeyChange>>),
    LaterKeySeal(Signed<LaterKeySeal>),
}

/// Why an entry has no effect.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Rejection {
    #[error("it lacks the signatures that it needs")]
    Unsigned,
    #[error("it has already happened")]
    Repeated,
    #[error("it is out of turn")]
    OutOfTurn,
    #[error("it was signed in an incarnation that has ended")]
    Superseded,
    #[error("there is no such deployment")]
    UnknownDeployment,
    /// A later entry may remove the reason.
    #[error("{0}")]
    NotNow(&'static str),
    /// Said of a motion, this is final: no later entry can make it valid.
    #[error("{0}")]
    Invalid(&'static str),
}

#[derive(Debug, Clone)]
pub struct Ledger {
    pub roster: Roster,
    pub genesis: Arc<Genesis>,
    pub state: State,
}

/// A ledger as one node has it, ready to be sent to its own workers. Others get its
/// image.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshot {
    pub genesis: Genesis,
    pub state: State,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct State {
    /// It must stay first: see `Image::protocol`.
    pub releases: Releases,
    pub height: u64,
    pub checkpoints: u64,
    pub at_checkpoint: Progress,
    /// The commitments to the seeds of each epoch.
    pub epochs: Vec<Vec<Digest>>,
    /// Rounds open under the epoch after those.
    pub awaits_seeds: bool,
    pub deployments: Vec<Deployment>,
    pub enacted: Enacted,
    pub incarnations: BTreeMap<(Scope, OperatorId), Signed<NewIncarnation>>,
    pub worker_seats: BTreeMap<OperatorId, Arc<BTreeMap<Digest, Folder>>>,
    pub dropped_mirrors: mirrors::DroppedMirrors,
    pub blamed: BTreeSet<OperatorId>,
    pub rosters: Arc<rosters::Rosters>,
    pub accounts: accounts::Accounts,
    #[serde(skip)]
    pub additions: additions::Additions,
}

impl Ledger {
    pub fn new(genesis: Genesis) -> Option<Self> {
        let awaits_seeds = genesis.leaves_seeds_to_the_log();
        let state = State {
            epochs: Vec::from_iter((!awaits_seeds).then(|| genesis.seeds.clone())),
            awaits_seeds,
            ..State::default()
        };
        Self::restore(Snapshot { genesis, state })
    }

    pub fn restore(Snapshot { genesis, state }: Snapshot) -> Option<Self> {
        let mut deployments = (0..).zip(&state.deployments);
        let is_possible = (state.awaits_seeds || !state.epochs.is_empty())
            && state.height <= HEIGHT_MAX
            && state.checkpoints <= state.height
            && deployments.all(|(id, it)| it.id == id && it.is_possible_at(state.height))
            && successors::are_possible(&state.deployments);
        if !is_possible {
            return None;
        }
        Some(Self {
            roster: state.rosters.roster(genesis.roster()?)?,
            genesis: Arc::new(genesis),
            state,
        })
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn height(&self) -> u64 {
        self.state.height
    }

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn epoch(&self) -> SeedEpoch {
        self.next_epoch() - SeedEpoch::from(!self.awaits_seeds())
    }

    pub fn deployments(&self) -> &[Deployment] {
        &self.state.deployments
    }

    pub fn deployment(&self, id: DeploymentId) -> Option<&Deployment> {
        self.state.deployments.get(id as usize)
    }

    pub fn deployment_named(&self, name: &str) -> Option<&Deployment> {
        self.state
            .deployments
            .iter()
            .find(|deployment| deployment.program.name == name)
    }

    pub fn has_enacted(&self, motion: &Digest) -> bool {
        self.state.enacted.contains(motion)
    }

    pub fn motions_enacted(&self) -> u64 {
        self.state.enacted.count()
    }

    pub fn blamed(&self) -> &BTreeSet<OperatorId> {
        &self.state.blamed
    }

    pub fn announcement(
        &self,
        scope: Scope,
        operator: OperatorId,
    ) -> Option<&Signed<NewIncarnation>> {
        self.state.incarnations.get(&(scope, operator))
    }

    pub fn incarnation(&self, scope: Scope, operator: OperatorId) -> Incarnation {
        self.announcement(scope, operator)
            .map_or(0, |announcement| announcement.statement.incarnation)
    }

    pub fn apply(&mut self, entry: &Entry) -> Result<(), Rejection> {
        if let Entry::Motion(_) | Entry::Account(_) = entry {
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
            Entry::Epoch(epoch) => epoch.verify(&self.roster),
            Entry::Incarnation(announcement) => announcement.verify(&self.roster),
            Entry::Seat(claim) => claim.verify(&self.roster),
            Entry::Release(new) => new.verify(&self.roster),
            Entry::MirrorDrop(drop) => drop.verify(&self.roster),
            Entry::Continuation(vote) => vote.verify(&self.roster),
            Entry::Account(entry) => entry.verify(self.roster.genesis()),
            Entry::PartySeal(seal) => seal.verify(&self.roster),
            Entry::LaterKeySeal(seal) => seal.verify(&self.roster),
            Entry::PostingsVote(vote) => vote.verify(&self.roster),
            Entry::Voucher(voucher) => voucher.verify(&self.roster),
            Entry::Rotation(signed) => self.is_signed_by_root(signed),
            Entry::KeyChange(change) => change.verify(&self.roster),
            Entry::Checkpoint(checkpoint) => checkpoint.verify(&self.roster),
            // It is allowed only if votes in the log name its digest.
            Entry::PostingsPage(_) => true,
            Entry::Seal(CertifiedSeal { seal, acks }) => {
                seal.verify(&self.roster) && acks.iter().all(|ack| ack.verify(&self.roster))
            }
            Entry::MoveClose(MoveClose { reports, .. }) => {
                reports.iter().all(|report| report.verify(&self.roster))
            }
            Entry::Evidence(evidence) => evidence.check(&self.roster) == Some(evidence.accused()),
        }
    }

    pub fn allows(&self, entry: &Entry) -> Result<(), Rejection> {
        match entry {
            Entry::Motion(approved) => self.allows_approved(approved),
            Entry::Epoch(SignedEpoch { statement, .. }) => {
                self.allows_epoch(statement.epoch)?;
                // An operator that has restarted since it signed may have lost the new seeds.
                for &(operator, incarnation) in &statement.participants {
                    if incarnation != self.incarnation(Scope::Control, operator) {
                        return Err(Rejection::Superseded);
                    }
                }
                Ok(())
            }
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
            Entry::PartySeal(seal) => self.allows_party_seal(seal.into()),
            Entry::LaterKeySeal(seal) => self.allows_party_seal(seal.into()),
            Entry::Continuation(vote) => self
                .known(vote.statement.shard.window.deployment)?
                .allows_continuation(vote),
            Entry::PostingsVote(vote) => self
                .known(vote.statement.shard.window.deployment)?
                .allows_postings_vote(vote),
            Entry::PostingsPage(page) => self
                .known(page.shard.window.deployment)?
                .allows_postings_page(page),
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

    pub fn allows_change(&self, change: &Change) -> Result<(), Rejection> {
        self.allows_keys_of(change)?;
        self.allows_by_itself(change)?;
        self.leaves_room_for_saved_postings(change)?;
        self.allows_in_line(change)
    }

    fn allows_by_itself(&self, change: &Change) -> Result<(), Rejection> {
        match change {
            Change::Deploy { program, .. } => {
                require(
                    self.deployment_named(&program.name).is_none(),
                    "a deployment has that name already",
                )?;
                require(program.first_circuits.network.is_usable(), UNUSABLE_NETWORK)?;
                require(
                    program.form.poster.is_none() || program.form.parameters <= PARAMETER_WORDS_MAX,
                    "the auctions have too many parameters to be posted",
                )?;
                require(
                    program.shards > 0 && program.form.stages > 0,
                    "one of the program's sizes is zero",
                )
            }
            Change::Admit {
                deployment,
                bidders,
            } => self.known(*deployment)?.allows_admitting(bidders),
            Change::Limit {
                deployment,
                capacity,
                quotas,
            } => self.known(*deployment)?.allows_limits(*capacity, quotas),
            Change::Revoke { deployment, party } => require_now(
                self.known(*deployment)?.admission(*party).is_some(),
                "the party is not admitted",
            ),
            Change::List {
                deployment,
                round,
                first,
                parameters,
            } => self
                .known(*deployment)?
                .allows_listing(*round, *first, parameters),
            Change::MoveCircuits {
                deployment,
                circuits,
                auction_bids_max,
            } => self
                .known(*deployment)?
                .allows_circuits(circuits, *auction_bids_max),
            Change::Reschedule {
                deployment,
                schedule,
            } => self.known(*deployment)?.allows_schedule(schedule),
            Change::Roster(change) => self.allows_roster_change(change),
            Change::SwitchCircuits {
                deployment,
                circuits,
            } => self.allows_switch(*deployment, circuits),
            Change::RaiseProtocol { version } => self.allows_protocol(*version),
            Change::Registrar {
                deployment,
                appointment,
            } => self.known(*deployment)?.allows_appointment(appointment),
            Change::Reshard {
                deployment,
                shards,
                capacity,
            } => self
                .known(*deployment)?
                .allows_resharding(*shards, *capacity),
            Change::Retire { deployment } => self.known(*deployment).map(drop),
            Change::Succeed {
                deployment,
                successor,
                bidders,
            } => self
                .known(*deployment)?
                .allows_successor(self.known(*successor)?, bidders),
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

    fn known(&self, id: DeploymentId) -> Result<&Deployment, Rejection> {
        self.deployment(id).ok_or(Rejection::UnknownDeployment)
    }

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

    fn enact(&mut self, entry: &Entry) {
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

fn enact_change(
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
        Change::Retire { deployment } => deployments[*deployment as usize].retire(),
        Change::MoveCircuits {
            deployment,
            circuits,
            auction_bids_max,
        } => deployments[*deployment as usize].move_circuits(*circuits, *auction_bids_max),
    }
}

fn is_next(number: u32, current: u32) -> Result<(), Rejection> {
    match number.checked_sub(current) {
        Some(1) => Ok(()),
        Some(0) | None => Err(Rejection::Repeated),
        Some(_) => Err(Rejection::OutOfTurn),
    }
}

fn require(condition: bool, otherwise: &'static str) -> Result<(), Rejection> {
    if condition {
        Ok(())
    } else {
        Err(Rejection::Invalid(otherwise))
    }
}

fn require_now(condition: bool, otherwise: &'static str) -> Result<(), Rejection> {
    if condition {
        Ok(())
    } else {
        Err(Rejection::NotNow(otherwise))
    }
}
