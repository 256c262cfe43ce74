//! The link between an operator's administrator and its control node.
//!
//! An administrator speaks for one operator. A change happens when five of them approve the same motion.

use crate::motion::Motion;
use bulkhead_primitives::{DeploymentId, Digest, Epoch, OperatorId, Window};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// Answered once the log has enacted the motion, or at once if this operator will not approve it.
    Approve(Motion),
    /// Closes a window now, at this operator, whatever the schedule says.
    Close(Window),
    Status,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Enacted { serial: u64 },
    Declined { serial: u64, reason: String },
    Closing(Window),
    Status(Box<Status>),
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// `None` until the ceremony is over.
    pub genesis: Option<Digest>,
    pub epoch: Epoch,
    pub leader: Option<OperatorId>,
    pub deployments: Vec<DeploymentStatus>,
    pub named: Vec<OperatorId>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeploymentStatus {
    pub id: DeploymentId,
    pub name: String,
    pub open: Window,
    pub published: Option<Window>,
}
