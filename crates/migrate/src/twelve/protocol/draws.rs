//! How a party's processes share a strict quota, whatever disks they lose:
//! rules Q4 and Q5 of `docs/protocol/inputs.md`.

use serde::{Deserialize, Serialize};

/// So many of each kind that a quota limits. Terms are bids.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rows {
    pub bids: u64,
    pub postings: u64,
}

/// The rows of one window that one process may sign.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Draw {
    /// It must have opened, since workers keep only the draws of a party's latest rounds.
    pub round: u64,
    pub stage: u8,
    pub from: Rows,
    pub until: Rows,
}
