//! Checking the old log, and finding what it adds up to.

use super::{
    deployment::{Deployment, is_usable},
    entries::{Change, Entry, Genesis, Motion},
};
use crate::twelve::protocol::{
    folder::Folder,
    incarnation::{Incarnation, NewIncarnation, Scope},
    motion::Approval,
    seal::CertifiedSeal,
};
use anyhow::{Context, Result, ensure};
use bulkhead_consensus::{Block, BlockRef, ConsensusEpoch, Final};
use bulkhead_primitives::{DeploymentId, Digest, OperatorId, Roster, SeedEpoch, Signed, codec};
use std::collections::{BTreeMap, BTreeSet};

pub struct Ledger {
    pub roster: Roster,
    pub tip: BlockRef,
    /// With those that had no effect, so it is at least the height.
    pub entries: u64,
    pub epochs: Vec<Vec<Digest>>,
    pub deployments: Vec<Deployment>,
    pub blamed: BTreeSet<OperatorId>,
    consensus_epoch: ConsensusEpoch,
    enacted: BTreeSet<Digest>,
    incarnations: BTreeMap<(Scope, OperatorId), NewIncarnation>,
}

impl Ledger {
    /// Trusts nothing but the genesis.
    pub fn replay(genesis: &Genesis, log: &[Final]) -> Result<Self> {
        let roster = genesis.roster().context("the genesis has no committee")?;
        let mut ledger = Self {
            tip: BlockRef {
                view: 0,
                digest: Digest::of("log genesis", roster.genesis()),
            },
            roster,
            entries: 0,
            epochs: vec![genesis.seeds.clone()],
            deployments: Vec::new(),
            blamed: BTreeSet::new(),
            consensus_epoch: ConsensusEpoch { follows: 0 },
            enacted: BTreeSet::new(),
            incarnations: BTreeMap::new(),
        };
        for lot in log {
            ledger.follow(lot)?;
        }
        Ok(ledger)
    }

    fn follow(&mut self, lot: &Final) -> Result<()> {
        let epoch = self.consensus_epoch;
        // No signature covers where a lot is cut, so we find the end of its epoch ourselves.
        let chain = || lot.blocks.iter().chain(&lot.descendants);
        let mut parent = self.tip;
        for block in chain() {
            ensure!(
                block.parent == parent,
                "its log has a gap before view {}",
                block.view
            );
            parent = block.block_ref();
        }
        ensure!(
            lot.is_certified(&self.roster, epoch),
            "view {} of its log is not certified",
            lot.view()
        );
        for block in chain() {
            self.tip = block.block_ref();
            self.entries += block.entries.len() as u64;
            for entry in entries(block) {
                self.apply(entry);
            }
            if self.consensus_epoch != epoch {
                break;
            }
        }
        Ok(())
    }

    pub fn deployment(&self, id: DeploymentId) -> Option<&Deployment> {
        self.deployments.get(id as usize)
    }

    /// Whether a block beyond the tip would seal a window or enact a motion, if it were final.
    pub fn would_be_changed_by(&self, block: &Block) -> bool {
        let matters = |entry| match entry {
            Entry::Motion(motion, approvals) => self.allows(&motion, &approvals),
            Entry::Seal(certified) => {
                let seal = certified.seal.statement;
                let deployment = self.deployment(seal.shard.window.deployment);
                deployment.is_some_and(|it| it.close_stands(seal.shard, seal.moves))
                    && self.is_certified(&certified)
            }
            _ => false,
        };
        block.view > self.tip.view && entries(block).any(matters)
    }

    fn incarnation(&self, scope: Scope, operator: OperatorId) -> Incarnation {
        self.incarnations
            .get(&(scope, operator))
            .map_or(0, |it| it.incarnation)
    }

    fn apply(&mut self, entry: Entry) -> Option<()> {
        let epoch = self.epochs.len() as SeedEpoch - 1;
        let committee = self.roster.committee();
        match entry {
            Entry::Motion(motion, approvals) if self.allows(&motion, &approvals) => {
                self.enacted.insert(Digest::of("motion", &motion));
                if let Change::Deploy(program, schedule) = motion.change {
                    let id = self.deployments.len() as DeploymentId;
                    self.deployments.push(Deployment::new(
                        id,
                        *program,
                        schedule,
                        epoch,
                        committee.quorum(),
                    ));
                } else {
                    self.deployments
                        .get_mut(motion.change.deployment()? as usize)?
                        .enact(motion.change);
                }
            }
            Entry::Epoch(new) => {
                let is_current =
                    |&(operator, its): &_| its == self.incarnation(Scope::Control, operator);
                if new.statement.epoch == epoch + 1
                    && new.statement.participants.iter().all(is_current)
                    && new.verify(&self.roster)
                {
                    self.epochs.push(new.statement.seeds);
                }
            }
            Entry::Incarnation(new) if self.is_next(&new) => {
                if new.statement.scope == Scope::Control {
                    self.consensus_epoch.follows = self.tip.view;
                }
                self.incarnations
                    .insert((new.statement.scope, new.signer), new.statement);
            }
            Entry::Seal(certified)
                if self.is_current(&certified) && self.is_certified(&certified) =>
            {
                let Signed {
                    statement, signer, ..
                } = certified.seal;
                self.deployments
                    .get_mut(statement.shard.window.deployment as usize)?
                    .take_seal(statement, signer, epoch);
            }
            Entry::Evidence(evidence)
                if evidence.check(&self.roster) == Some(evidence.accused()) =>
            {
                self.blamed.insert(evidence.accused());
            }
            Entry::MoveClose(wanted) => {
                self.deployments
                    .get_mut(wanted.shard.window.deployment as usize)?
                    .take_move(&wanted, &self.roster);
            }
            Entry::PartySeal(signed) => {
                let shard = signed.statement.shard;
                if signed.statement.incarnation == self.incarnation(Scope::of(shard), signed.signer)
                    && signed.verify(&self.roster)
                {
                    let deployment = self.deployments.get_mut(shard.window.deployment as usize)?;
                    deployment.take_party_seal(
                        signed.statement,
                        signed.signer,
                        committee.size() as u64,
                    );
                }
            }
            _ => {}
        }
        Some(())
    }

    fn is_next(&self, signed: &Signed<NewIncarnation>) -> bool {
        let new = &signed.statement;
        let is_placed = match new.scope {
            Scope::Shard { deployment, index } => self
                .deployment(deployment)
                .is_some_and(|it| index < it.program.shards),
            Scope::Control => {
                let latest = self.incarnations.get(&(new.scope, signed.signer));
                let holder = latest.and_then(|it| it.folder).unwrap_or(Folder::FOUNDER);
                new.folder
                    .is_some_and(|it| it == holder || it.succeeds(Some(holder)))
            }
        };
        is_placed
            && new
                .incarnation
                .checked_sub(self.incarnation(new.scope, signed.signer))
                == Some(1)
            && signed.verify(&self.roster)
    }

    fn is_current(&self, CertifiedSeal { seal, acks }: &CertifiedSeal) -> bool {
        let scope = Scope::of(seal.statement.shard);
        seal.statement.incarnation == self.incarnation(scope, seal.signer)
            && acks
                .iter()
                .all(|ack| ack.statement.incarnation == self.incarnation(scope, ack.signer))
    }

    fn is_certified(&self, CertifiedSeal { seal, acks }: &CertifiedSeal) -> bool {
        acks.len() + 1 == self.roster.committee().quorum()
            && acks.is_sorted_by(|earlier, later| earlier.signer < later.signer)
            && seal.verify(&self.roster)
            && acks.iter().all(|ack| {
                let is_for_seal =
                    ack.statement.author == seal.signer && ack.statement.seal == seal.statement;
                is_for_seal && ack.signer != seal.signer && ack.verify(&self.roster)
            })
    }

    fn allows(&self, motion: &Motion, approvals: &[Signed<Approval>]) -> bool {
        let id = Digest::of("motion", motion);
        let target = motion.change.deployment();
        let first_open = self.deployments.iter().map(|it| it.first_open);
        let concerned = first_open.filter(|it| target.is_none_or(|id| id == it.deployment));
        let rounds_agreed: u64 = concerned.map(|it| it.round).sum();
        let standing = approvals.iter().filter(|it| {
            it.statement.incarnation == self.incarnation(Scope::Control, it.signer)
                && rounds_agreed <= it.statement.last_round
        });
        let is_approved = standing.count() >= self.roster.committee().quorum()
            && approvals.is_sorted_by(|earlier, later| earlier.signer < later.signer)
            && approvals
                .iter()
                .all(|it| it.statement.motion == id && it.verify(&self.roster));
        if !is_approved || self.enacted.contains(&id) {
            return false;
        }
        let Change::Deploy(program, _) = &motion.change else {
            return target
                .and_then(|id| self.deployment(id))
                .is_some_and(|it| it.allows(motion));
        };
        motion.serial == 0
            && self
                .deployments
                .iter()
                .all(|it| it.program.name != program.name)
            && is_usable(program.first_circuits.network)
            && program.shards > 0
            && program.form.stages > 0
    }
}

fn entries(block: &Block) -> impl Iterator<Item = Entry> {
    block
        .entries
        .iter()
        .filter_map(|bytes| codec::decode(bytes).ok())
}
