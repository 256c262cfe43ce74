//! A node that has restarted cannot know that its disk is current, so it starts a new life in the log.
//!
//! What it signed in an earlier life it may have forgotten. Such signatures stop counting towards a quorum
//! that is still being gathered.

use crate::folder::Folder;
use bulkhead_primitives::{DeploymentId, Shard, Statement};
use serde::{Deserialize, Serialize};

/// The part of an operator that restarts on its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Scope {
    Control,
    /// Whichever worker serves this shard of each window.
    Shard {
        deployment: DeploymentId,
        index: u16,
    },
}

impl Scope {
    pub fn of(shard: Shard) -> Self {
        Self::Shard { deployment: shard.window.deployment, index: shard.index }
    }
}

/// Lives count from 0, which needs no announcement. The log takes only the next number.
pub type Life = u32;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    pub scope: Scope,
    pub life: Life,
    /// Fresh, so that a node can tell its own announcement from one that an earlier life left in flight.
    pub nonce: [u8; 16],
    /// The folder on which a control node lives this life. A worker's is in a [`SeatClaim`](crate::folder::SeatClaim).
    pub folder: Option<Folder>,
}

impl Statement for Incarnation {
    const DOMAIN: &'static str = "incarnation";
}

/// The latest life that a control node's disk has announced, and every nonce under which it has.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announced {
    life: Life,
    nonces: Vec<[u8; 16]>,
}

impl Announced {
    pub fn note(&mut self, announcement: &Incarnation) {
        if announcement.life > self.life {
            self.life = announcement.life;
            self.nonces.clear();
        }
        self.nonces.push(announcement.nonce);
    }

    /// Whether an announcement of our operator's must have come from another disk, or a later state of this one.
    #[must_use]
    pub fn has_missed(&self, announcement: &Incarnation) -> bool {
        let Incarnation { life, nonce, .. } = announcement;
        *life > self.life || (*life == self.life && !self.nonces.contains(nonce))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn life(life: Life, nonce: u8) -> Incarnation {
        Incarnation { scope: Scope::Control, life, nonce: [nonce; 16], folder: Some(Folder::FOUNDER) }
    }

    #[test]
    fn a_disk_knows_its_own_announcements_from_a_rivals_of_the_same_life() {
        let mut announced = Announced::default();
        announced.note(&life(1, 1));
        announced.note(&life(1, 2));
        assert!(!announced.has_missed(&life(1, 1)));
        assert!(announced.has_missed(&life(1, 3)));
        assert!(announced.has_missed(&life(2, 2)));
    }
}
