//! The link between a bidder and one operator's gateway.

use crate::twelve::protocol::{genesis::Genesis, ledger::FormerKey, motion::Program};
use bulkhead_primitives::{DeploymentId, Party, Window};
use serde::{Deserialize, Serialize};

/// What never changes about a key's membership of a deployment.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Welcome {
    pub genesis: Genesis,
    pub deployment: DeploymentId,
    pub program: Program,
    pub party: Party,
    /// The earliest window that was not yet agreed when the party was admitted. From it on, the
    /// party's outputs are under its output keys, and before it under its early output keys.
    pub since: Window,
    /// See `Deployment::first_in_log`.
    pub first_in_log: Window,
    /// The party's keys before this one, oldest first.
    pub former_keys: Vec<FormerKey>,
}
