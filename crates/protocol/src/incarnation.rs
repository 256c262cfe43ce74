//! A node that has restarted cannot know that its disk is current, so it starts a new life in the log.
//!
//! What it signed in an earlier life it may have forgotten. Such signatures stop counting towards a quorum
//! that is still being gathered.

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

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Incarnation {
    pub scope: Scope,
    pub life: Life,
    /// Fresh, so that a node can tell its own announcement from one that an earlier life left in flight.
    pub nonce: [u8; 16],
}

impl Statement for Incarnation {
    const DOMAIN: &'static str = "incarnation";
}
