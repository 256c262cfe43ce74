//! What a stopped operator still has of each shard.

use bulkhead_intake::refounding::HeldBooks;
use bulkhead_primitives::{DeploymentId, Window};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// What a disk has of one shard of a deployment's windows.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// The operator's cold store has the records before this one.
    pub horizon: Option<Window>,
    pub records: BTreeSet<Window>,
    pub books: BTreeMap<Window, HeldBooks>,
}

impl Holdings {
    pub fn has_record(&self, window: Window) -> bool {
        Some(window) < self.horizon || self.records.contains(&window)
    }

    /// Adds what another of the operator's workers has. They share one cold store.
    pub fn add(&mut self, other: Self) {
        self.horizon = self.horizon.max(other.horizon);
        self.records.extend(other.records);
        for (window, books) in other.books {
            self.books.entry(window).or_default().add(books);
        }
    }
}

/// By deployment and shard.
pub type AllHoldings = BTreeMap<(DeploymentId, u16), Holdings>;
