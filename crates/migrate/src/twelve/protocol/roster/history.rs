//! Following the changes of the roster without a ledger.

use super::KeyChange;
use crate::twelve::protocol::genesis::SignedEpoch;
use bulkhead_primitives::{Certificate, Digest, Term};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Every change of a key so far. It proves itself to whoever has the cluster file of any time.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterHistory {
    pub changes: Arc<Vec<LoggedChange>>,
    pub confirmation: Option<Arc<Confirmation>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedChange {
    /// Of the log that took it.
    pub genesis: Digest,
    /// By the roster before it.
    pub certificate: Certificate<KeyChange>,
    /// Of the key that it retires. Only a confirmation vouches for this.
    pub term: Term,
}

/// The first seeds after a change. Their makers have signed the id of their roster.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Confirmation {
    pub genesis: Digest,
    pub serial: u32,
    pub seeds: SignedEpoch,
}

impl RosterHistory {
    pub fn confirmed(&self) -> usize {
        self.confirmation
            .as_ref()
            .map_or(0, |it| it.serial as usize)
    }

    pub fn awaits_confirmation(&self) -> bool {
        self.confirmed() < self.changes.len()
    }
}
