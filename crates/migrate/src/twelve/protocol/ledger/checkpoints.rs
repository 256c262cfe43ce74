//! The ledger at a checkpoint, as bytes that are the same at every node.

use super::{Deployment, Ledger, REMEMBERED_ROUNDS, Rejection, Snapshot};
use crate::twelve::protocol::{
    genesis::Genesis,
    motion::{APPROVAL_ROUNDS, Change, Motion},
    snapshot::{Checkpoint, Image},
};
use bulkhead_primitives::{DeploymentId, Digest, Window, codec};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// How far a log had come at some point.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// How many entries had taken effect.
    pub entries: u64,
    /// How many rounds were agreed, in all deployments together.
    pub rounds: u64,
}

/// The motions that have taken effect, by their ids. A ledger is copied for each block, so copies
/// share those from before the last checkpoint.
///
/// There may be a listing for each round, so listings are forgotten `APPROVAL_ROUNDS` after their
/// round. None can take effect again, since a round that is agreed takes no more auctions.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enacted {
    /// The forgotten ones included.
    pub count: u64,
    pub earlier: Arc<BTreeMap<Digest, Kept>>,
    pub recent: BTreeMap<Digest, Kept>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kept {
    ForGood,
    UntilRound(DeploymentId, u64),
}

impl Enacted {
    pub fn contains(&self, motion: &Digest) -> bool {
        self.recent.contains_key(motion) || self.earlier.contains_key(motion)
    }

    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn count_besides_listings_of(&self, deployment: DeploymentId) -> u64 {
        let all = self.earlier.values().chain(self.recent.values());
        let own = all.filter(|it| matches!(it, Kept::UntilRound(id, _) if *id == deployment));
        self.count.saturating_sub(own.count() as u64)
    }

    pub fn insert(&mut self, motion: &Motion) {
        let kept = match motion.change {
            Change::List {
                deployment, round, ..
            } => Kept::UntilRound(deployment, round.saturating_add(APPROVAL_ROUNDS)),
            _ => Kept::ForGood,
        };
        self.recent.insert(motion.id(), kept);
        self.count = self.count.saturating_add(1);
    }

    pub fn note(&mut self, fact: Digest) {
        self.recent.insert(fact, Kept::ForGood);
    }

    fn settle(&mut self, deployments: &[Deployment]) {
        let earlier = Arc::make_mut(&mut self.earlier);
        earlier.append(&mut self.recent);
        earlier.retain(|_, kept| match *kept {
            Kept::ForGood => true,
            Kept::UntilRound(id, round) => {
                let deployment = deployments.get(id as usize);
                deployment.is_none_or(|it| it.first_open().round <= round)
            }
        });
    }
}

pub fn allows_checkpoint(new: &Checkpoint, so_far: u64) -> Result<(), Rejection> {
    match new.serial.checked_sub(so_far) {
        Some(1) => Ok(()),
        Some(0) | None => Err(Rejection::Repeated),
        Some(_) => Err(Rejection::OutOfTurn),
    }
}

impl Deployment {
    pub fn first_to_remember(&self) -> Window {
        Window {
            deployment: self.id,
            round: self.first_open().round.saturating_sub(REMEMBERED_ROUNDS),
            stage: 0,
        }
    }
}

impl Ledger {
    pub fn checkpoints(&self) -> u64 {
        self.state.checkpoints
    }

    fn progress(&self) -> Progress {
        let rounds = self.deployments().iter().map(|it| it.first_open().round);
        Progress {
            entries: self.height(),
            rounds: rounds.fold(0, u64::saturating_add),
        }
    }

    pub fn add_checkpoint(&mut self) {
        self.state.checkpoints += 1;
        self.state.at_checkpoint = self.progress();
        self.state.enacted.settle(&self.state.deployments);
    }

    pub fn forget_old_windows(&mut self) {
        for deployment in &mut self.state.deployments {
            deployment.forget_before(deployment.first_to_remember());
            self.state
                .additions
                .later_key_seals
                .forget_before(deployment.first_remembered());
        }
    }

    pub fn from_image(genesis: Genesis, image: &Image) -> Option<Self> {
        let state = codec::decode(image.bytes()).ok()?;
        Self::restore(Snapshot { genesis, state })
    }
}
