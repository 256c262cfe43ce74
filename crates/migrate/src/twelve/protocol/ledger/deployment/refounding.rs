//! The ledger from which a refounded cluster starts.

use super::Deployment;
use bulkhead_primitives::{Digest, Window};
use serde::{Deserialize, Serialize};

/// Where a deployment stood when its cluster was refounded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refounded {
    pub former_hash: Digest,
    /// See `Deployment::first_in_log`.
    pub first_open: Window,
    pub first_future_round: u64,
}

impl Deployment {
    pub fn first_in_log(&self) -> Window {
        self.refounded
            .map_or(Window::first(self.id), |it| it.first_open)
    }
}
