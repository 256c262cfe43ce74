//! A node that has restarted cannot know that its disk is current, so it starts a new incarnation
//! in the log.

use crate::twelve::protocol::folder::Folder;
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
        Self::Shard {
            deployment: shard.window.deployment,
            index: shard.index,
        }
    }
}

/// Incarnations count from 0, which needs no announcement. The log takes only the next number.
pub type Incarnation = u32;

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NewIncarnation {
    pub scope: Scope,
    pub incarnation: Incarnation,
    /// Fresh, so that a node can tell its own announcement from one that an earlier incarnation
    /// left in flight.
    pub nonce: [u8; 16],
    /// The folder on which a control node runs this incarnation. A worker's is in a
    /// `NewGeneration`.
    pub folder: Option<Folder>,
}

impl Statement for NewIncarnation {
    const DOMAIN: &'static str = "incarnation";
}

/// The latest incarnation that a control node's disk has announced, and every nonce under which it
/// has.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announced {
    pub incarnation: Incarnation,
    pub nonces: Vec<[u8; 16]>,
}
