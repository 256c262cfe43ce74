//! Coming back after a restart, when nothing says whether the disk is current.
//!
//! The node follows the log without voting, and announces a new incarnation under a fresh nonce.
//! That ends the log's consensus epoch. The node votes in each epoch in which the ledger names its
//! nonce, and so never beside the process that it replaces, dead or not. Once it also has every
//! result that a quorum has, it feeds its workers.
//!
//! The log may be unable to move without it: after a power cut, or with t operators dead. So when
//! it has caught up with a quorum and waited out the grace period, it votes on the strength of its
//! own disk, unless that disk is known to be empty or old. It is known to be old if a peer shows a
//! vote, or the log an incarnation, that the disk has forgotten. If it was old and nobody could
//! tell, this operator counts as faulty until its announcement is in the log.
//!
//! A node whose ledger names a later folder than its own has been replaced. It stops for good.

use super::{Node, workers::shard_keys};
use crate::Error;
use bulkhead_consensus::{ConsensusEpoch, View};
use bulkhead_host::Host;
use bulkhead_primitives::{Instant, Signed};
use bulkhead_protocol::{
    admin::Phase,
    folder::Role,
    incarnation::{Incarnation, NewIncarnation, Scope},
    ledger::{Entry, Ledger, Process},
};
use rand::RngExt;

pub(super) struct Rejoin {
    process: Process,
    /// The last block that the ledger has taken.
    applied: View,
    /// The consensus epoch that the ledger is in, and each control node's incarnation in it.
    epoch: ConsensusEpoch,
    incarnations: Vec<Incarnation>,
    announced: Option<Incarnation>,
    /// Since when we have been level with a quorum.
    level_since: Option<Instant>,
    /// How many deployments there were when the log recorded this incarnation; `None` until it has.
    deployments_before: Option<usize>,
    /// We have waited out the grace period, and vote on the strength of our own disk.
    has_grace: bool,
    /// We have been entitled to vote.
    voting: bool,
    /// We vote, and have been level with a quorum's results.
    caught_up: bool,
}

impl Rejoin {
    pub fn new(host: &Host, first_incarnation: bool, genesis: &Ledger) -> Self {
        Self {
            process: if first_incarnation {
                Process::Founder
            } else {
                Process::Successor(host.rng().random())
            },
            applied: 0,
            epoch: ConsensusEpoch::FIRST,
            incarnations: genesis.control_incarnations(),
            announced: None,
            level_since: None,
            deployments_before: if first_incarnation { Some(0) } else { None },
            has_grace: false,
            voting: false,
            caught_up: first_incarnation,
        }
    }

    /// The ledger has taken the blocks up to this one. Returns whether that began a consensus
    /// epoch.
    pub fn applied(&mut self, view: View, ledger: &Ledger) -> bool {
        self.applied = view;
        let incarnations = ledger.control_incarnations();
        if incarnations == self.incarnations {
            return false;
        }
        self.incarnations = incarnations;
        self.epoch = ConsensusEpoch { follows: view };
        true
    }

    pub fn is_recorded(&self) -> bool {
        self.deployments_before.is_some()
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up
    }

    /// Whether a deployment came after this incarnation began, so that no earlier one can have
    /// served it.
    pub fn predates(&self, deployment: usize) -> bool {
        self.deployments_before
            .is_some_and(|earlier| deployment >= earlier)
    }
}

impl Node {
    pub(super) fn phase(&self) -> Phase {
        if !self.rejoin.voting && self.vault.contents.rebuilding {
            Phase::Rebuilding
        } else if !self.rejoin.voting {
            Phase::Rejoining
        } else if self.rejoin.caught_up && self.missing_epochs().next().is_none() {
            Phase::Ready
        } else {
            Phase::CatchingUp
        }
    }

    pub(super) async fn incarnated(
        &mut self,
        announcement: &Signed<NewIncarnation>,
    ) -> Result<(), Error> {
        let NewIncarnation {
            scope,
            incarnation,
            nonce,
            ..
        } = announcement.statement;
        if scope != Scope::Control || announcement.signer != self.context.me {
            return Ok(());
        }
        self.check_disk().await?;
        if self.rejoin.is_recorded() {
            // Our own folder's id, and an incarnation after ours: a copy of this folder has taken
            // over.
            let by = self.ledger.control_folder(self.context.me).generation;
            return Err(self.folder.retire(by).await.into());
        }
        if self.rejoin.process != Process::Successor(nonce) {
            return Ok(());
        }
        tracing::info!(
            path = "control-rejoined",
            incarnation,
            "the log has recorded this incarnation"
        );
        self.rejoin.deployments_before = Some(self.ledger.deployments().len());
        Ok(())
    }

    /// Compares the disk with what the ledger says of our operator. This comes before any vote in
    /// an epoch, whether its first block came from a peer or from the disk: the process that stored
    /// the block may have died before it got here.
    pub(super) async fn check_disk(&mut self) -> Result<(), Error> {
        self.role().await?;
        if self.ledger.refutes_disk(
            self.context.me,
            self.folder.id(),
            &self.vault.contents.announced,
        ) {
            // This also ends our grace, so that we do not vote beside a process on a copy of our
            // folder.
            self.distrust_disk().await?;
        }
        Ok(())
    }

    async fn role(&mut self) -> Result<Role, Error> {
        let holder = self.ledger.control_folder(self.context.me);
        Ok(self.folder.learn_holder(Some(holder)).await?)
    }

    /// The log never starts an epoch's engine by itself, so this is asked once for each.
    pub(super) fn vote_if_entitled(&mut self) {
        let is_named = self.ledger.names(self.context.me, self.rejoin.process);
        // Grace outlasts an epoch, since the one after may be as short of voters, but not proof of
        // an old disk.
        let trusts_disk = self.rejoin.has_grace && !self.vault.contents.rebuilding;
        if is_named || trusts_disk {
            self.rejoin.voting = true;
            self.log.vote(self.rejoin.epoch);
        }
    }

    /// The log starts an engine only once its epoch's genesis is on the disk.
    fn is_epoch_on_disk(&self) -> bool {
        let log = self.log.status();
        log.voting && log.epoch == self.rejoin.epoch
    }

    async fn distrust_disk(&mut self) -> Result<(), Error> {
        if !self.vault.contents.rebuilding {
            self.vault.contents.rebuilding = true;
            tracing::warn!(
                path = "control-disk-old",
                "this disk has forgotten things that it signed"
            );
            self.vault.save().await?;
        }
        Ok(())
    }

    pub(super) async fn keep_rejoining(&mut self) -> Result<(), Error> {
        if !self.rejoin.is_recorded() {
            self.announce().await?;
        } else if self.vault.contents.rebuilding && self.is_epoch_on_disk() {
            self.vault.contents.rebuilding = false;
            // This disk cannot say which shards we have served, so it takes it that we served all.
            let shards = self.ledger.deployments().iter().flat_map(shard_keys);
            self.vault.contents.served.extend(shards);
            self.vault.save().await?;
        }
        if self.rejoin.voting && !self.rejoin.caught_up && self.has_results_of_a_quorum() {
            tracing::info!("caught up");
            self.rejoin.caught_up = true;
            self.seat_workers();
        }
        Ok(())
    }

    async fn announce(&mut self) -> Result<(), Error> {
        let Process::Successor(nonce) = self.rejoin.process else {
            return Ok(());
        };
        let status = self.log.status();
        let now = self.context.host.now();
        if status.forgot_votes {
            self.distrust_disk().await?;
        }
        let tip = self.rejoin.applied;
        let level = status
            .peers
            .iter()
            .filter(|peer| peer.tip.is_some_and(|theirs| theirs <= tip));
        if level.count() + 1 < self.context.committee.quorum() {
            return Ok(());
        }
        let incarnation = self.ledger.incarnation(Scope::Control, self.context.me) + 1;
        if self.rejoin.announced != Some(incarnation) {
            self.rejoin.announced = Some(incarnation);
            if let Role::Holder(folder) | Role::Claimant(folder) = self.role().await? {
                let announcement = NewIncarnation {
                    scope: Scope::Control,
                    incarnation,
                    nonce,
                    folder: Some(folder),
                };
                // Synced first, or after a crash the log's record of it would make this disk seem
                // old.
                self.vault.contents.announced.note(&announcement);
                self.vault.save().await?;
                self.submit(&Entry::Incarnation(self.sign(announcement)));
            } else {
                tracing::warn!(
                    path = "folder-early",
                    "the log has not heard of the folder that this one is to replace"
                );
            }
        }
        self.rejoin.level_since.get_or_insert(now);
        if now >= self.grace_ends() {
            tracing::warn!(
                path = "control-grace",
                "the log cannot move without us, so we trust our own disk"
            );
            let address = self.context.config.cluster.operators[self.context.me.index()]
                .control
                .clone();
            self.note_grace(address, self.context.host.wall_clock().unix_micros)
                .await?;
            self.rejoin.has_grace = true;
            self.vote_if_entitled();
        }
        Ok(())
    }

    /// When we go on with our own disk, if we are waiting for that.
    pub(super) fn grace_ends(&self) -> Instant {
        if self.rejoin.voting || self.vault.contents.rebuilding {
            return Instant::NEVER;
        }
        match (self.rejoin.level_since, self.context.config.policy.grace()) {
            (Some(since), Some(grace)) => since + grace,
            _ => Instant::NEVER,
        }
    }

    /// The vault keeps this, so that `status` still shows it after the next restart.
    pub(super) async fn note_grace(
        &mut self,
        address: String,
        unix_micros: u64,
    ) -> Result<(), Error> {
        if self.vault.contents.grace_used.insert(address, unix_micros) != Some(unix_micros) {
            self.vault.save().await?;
        }
        Ok(())
    }

    fn has_results_of_a_quorum(&self) -> bool {
        let ours: Vec<_> = self
            .ledger
            .deployments()
            .iter()
            .map(|deployment| self.unpublished(deployment))
            .collect();
        let level = self.standings.values().filter(|(_, theirs)| {
            theirs
                .iter()
                .zip(&ours)
                .all(|(theirs, ours)| theirs.unpublished <= *ours)
        });
        level.count() + 1 >= self.context.committee.quorum()
    }
}
