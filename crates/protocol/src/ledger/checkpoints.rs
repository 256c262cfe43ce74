//! The ledger at a checkpoint, as bytes that are the same at every node.

use super::{Deployment, Ledger, REMEMBERED_ROUNDS, Rejection, Snapshot};
use crate::{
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
/// There may be a listing for each round, so listings are forgotten [`APPROVAL_ROUNDS`] after their
/// round. None can take effect again, since a round that is agreed takes no more auctions.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Enacted {
    /// The forgotten ones included.
    count: u64,
    earlier: Arc<BTreeMap<Digest, Kept>>,
    recent: BTreeMap<Digest, Kept>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Kept {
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

    /// It rises with each motion that is no listing of this deployment, and when one that is gets forgotten.
    pub fn count_besides_listings_of(&self, deployment: DeploymentId) -> u64 {
        let all = self.earlier.values().chain(self.recent.values());
        let own = all.filter(|it| matches!(it, Kept::UntilRound(id, _) if *id == deployment));
        self.count.saturating_sub(own.count() as u64)
    }

    /// The motion must be new.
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

    /// Keeps a digest that says more of a motion than its id does.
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

/// The one test of a checkpoint's turn, for the log and for the ledger.
pub(super) fn allows_checkpoint(new: &Checkpoint, so_far: u64) -> Result<(), Rejection> {
    match new.serial.checked_sub(so_far) {
        Some(1) => Ok(()),
        Some(0) | None => Err(Rejection::Repeated),
        Some(_) => Err(Rejection::OutOfTurn),
    }
}

impl Deployment {
    /// The first window that an image has. The log shows that the records of all before it, and of
    /// its own round, are stored: see [`Self::first_in_backlog`].
    pub fn first_to_remember(&self) -> Window {
        Window {
            deployment: self.id,
            round: self.first_open().round.saturating_sub(REMEMBERED_ROUNDS),
            stage: 0,
        }
    }
}

impl Ledger {
    /// How many checkpoints have taken effect, which is the last one's serial.
    pub fn checkpoints(&self) -> u64 {
        self.state.checkpoints
    }

    /// How far the log has come since its last checkpoint.
    pub fn since_checkpoint(&self) -> Progress {
        let now = self.progress();
        let then = self.state.at_checkpoint;
        Progress {
            entries: now.entries.saturating_sub(then.entries),
            rounds: now.rounds.saturating_sub(then.rounds),
        }
    }

    fn progress(&self) -> Progress {
        let rounds = self.deployments().iter().map(|it| it.first_open().round);
        Progress {
            entries: self.height(),
            rounds: rounds.fold(0, u64::saturating_add),
        }
    }

    pub(super) fn add_checkpoint(&mut self) {
        self.state.checkpoints += 1;
        self.state.at_checkpoint = self.progress();
        self.state.enacted.settle(&self.state.deployments);
    }

    /// Forgets the windows that an image leaves out.
    pub fn forget_old_windows(&mut self) {
        for deployment in &mut self.state.deployments {
            deployment.forget_before(deployment.first_to_remember());
            self.state
                .later_key_seals
                .forget_before(deployment.first_remembered());
        }
    }

    /// The ledger as bytes that follow from the log alone, whenever this copy forgot old windows.
    /// `None` if it has ever [forgotten](Self::forget_before) one that an image had to have.
    pub fn image(&self) -> Option<Image> {
        if self.has_forgotten_early {
            return None;
        }
        let mut trimmed = self.clone();
        trimmed.forget_old_windows();
        Some(Image::new(codec::encode(&trimmed.state)))
    }

    /// The caller must have the image's id from this genesis, or from a certified summary.
    pub fn from_image(genesis: Genesis, image: &Image) -> Option<Self> {
        let state = codec::decode(image.bytes()).ok()?;
        Self::restore(Snapshot { genesis, state })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures::{checkpoint, held_seal, ledger, motion, restart},
        ledger::{Entry, WindowState},
    };
    use bulkhead_primitives::OperatorId;

    /// Takes one round's entries, and gives them.
    fn play_round(ledger: &mut Ledger) -> Vec<Entry> {
        let window = ledger.deployments()[0].first_open();
        let mut entries = Vec::new();
        let mut take = |entry: &dyn Fn(&Ledger) -> Entry| {
            let entry = entry(ledger);
            ledger.apply(&entry).unwrap();
            entries.push(entry);
        };
        let listing = Change::List {
            deployment: 0,
            round: window.round + 9,
            first: 0,
            parameters: vec![vec![window.round]],
        };
        take(&|ledger| motion(ledger, listing.clone()));
        take(&|ledger| restart(ledger, window.shard(0), OperatorId(6)));
        for signer in (0..5).map(OperatorId) {
            // In the middle of a close.
            if signer.0 == 2 && window.round % 3 == 2 {
                take(&checkpoint);
            }
            take(&|ledger| Entry::Seal(held_seal(ledger, window.shard(0), signer)));
        }
        entries
    }

    fn restored(ledger: &Ledger) -> Ledger {
        Ledger::from_image(ledger.genesis().clone(), &ledger.image().unwrap()).unwrap()
    }

    #[test]
    fn a_restored_ledger_stays_equal_to_one_that_replayed_the_log() {
        let mut replayed = ledger(1);
        let mut copies = Vec::new();
        let mut log = Vec::new();
        for round in 0..14 {
            copies.push(restored(&replayed));
            let entries = play_round(&mut replayed);
            for (number, copy) in copies.iter_mut().enumerate() {
                for entry in &entries {
                    assert_eq!(copy.replay(entry), Ok(()));
                }
                for old in &log {
                    assert_eq!(copy.allows(old), replayed.allows(old));
                }
                if round % (number + 1) == 0 {
                    copy.forget_old_windows();
                }
                assert_eq!(copy.image(), replayed.image(), "the images differ");
            }
            log.extend(entries);
        }
        assert_eq!(replayed.checkpoints(), 4);
        assert_eq!(replayed.since_checkpoint().rounds, 3);
        for entry in &log {
            assert!(copies[13].allows(entry).is_err());
            if let Entry::Motion(approved) = entry {
                assert!(copies[13].has_enacted(&approved.motion.id()));
            }
        }
    }

    #[test]
    fn an_image_does_not_grow_with_listed_rounds_and_a_forgotten_listing_stays_void() {
        let mut ledger = ledger(1);
        let first_round = play_round(&mut ledger);
        let mut bytes_after = |rounds| {
            (0..rounds).for_each(|_| drop(play_round(&mut ledger)));
            ledger.image().unwrap().bytes().len()
        };
        // By then every round's number that it has is two bytes long.
        assert_eq!(bytes_after(240), bytes_after(60), "the image grows");
        assert!(ledger.motions_enacted() > 300);
        assert!(first_round.iter().all(|it| ledger.allows(it).is_err()));
    }

    #[test]
    fn an_image_keeps_the_seals_of_every_window_that_may_be_unstored() {
        let mut ledger = ledger(1);
        (0..9).for_each(|_| drop(play_round(&mut ledger)));
        let restored = restored(&ledger);
        let deployment = &restored.deployments()[0];
        assert_eq!(deployment.stand(Window::first(0)), WindowState::Forgotten);
        let oldest = deployment.first_in_backlog().shard(0);
        assert_eq!(restored.seals(oldest).len(), 5);
    }

    #[test]
    fn a_ledger_that_forgot_a_recent_window_has_no_image() {
        let mut ledger = ledger(1);
        (0..9).for_each(|_| drop(play_round(&mut ledger)));
        let image = ledger.image();
        ledger.forget_before(ledger.deployments()[0].first_to_remember());
        assert_eq!(ledger.image(), image);
        ledger.forget_before(ledger.deployments()[0].first_in_backlog());
        assert_eq!(ledger.image(), None);
    }

    #[test]
    fn a_checkpoint_takes_a_quorum_and_counts_once() {
        let mut ledger = ledger(1);
        let entry = checkpoint(&ledger);
        let Entry::Checkpoint(mut short) = entry.clone() else {
            unreachable!()
        };
        short.signatures.pop();
        let outcome = ledger.apply(&Entry::Checkpoint(short));
        assert_eq!(outcome, Err(Rejection::Unsigned));
        assert_eq!(ledger.apply(&entry), Ok(()));
        assert_eq!(ledger.apply(&entry), Err(Rejection::Repeated));
    }
}
