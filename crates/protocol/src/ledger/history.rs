//! A value for each party, as it is now and as it was in each window that the ledger remembers.

use bulkhead_primitives::{Party, Window};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, ops::Bound, sync::Arc};

/// An undo log. So a value that has not changed is kept once, in memory and in a snapshot.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct History<T> {
    latest: Arc<BTreeMap<Party, Arc<T>>>,
    /// What the values were before each of these windows, for the parties whose value changes there.
    replaced: BTreeMap<Window, Arc<Replaced<T>>>,
}

/// `None` for a party that had no value.
type Replaced<T> = BTreeMap<Party, Option<Arc<T>>>;

impl<T> Default for History<T> {
    fn default() -> Self {
        Self {
            latest: Arc::default(),
            replaced: BTreeMap::new(),
        }
    }
}

impl<T> History<T> {
    pub fn latest(&self, party: Party) -> Option<&T> {
        self.latest.get(&party).map(|it| &**it)
    }

    /// Those that have ever had a value, rising.
    pub fn parties(&self) -> impl Iterator<Item = Party> {
        self.latest.keys().copied()
    }

    /// The window must not be forgotten.
    pub fn at(&self, party: Party, window: Window) -> Option<&T> {
        let mut later = self
            .replaced
            .range((Bound::Excluded(window), Bound::Unbounded));
        match later.find_map(|(_, before)| before.get(&party)) {
            Some(value) => value.as_deref(),
            None => self.latest(party),
        }
    }

    /// For this window and all later ones. It must be no earlier than that of any other change.
    pub fn set(&mut self, party: Party, value: T, from: Window) {
        let old = Arc::make_mut(&mut self.latest).insert(party, Arc::new(value));
        let before = Arc::make_mut(self.replaced.entry(from).or_default());
        before.entry(party).or_insert(old);
    }

    pub fn forget_before(&mut self, window: Window) {
        self.replaced = self.replaced.split_off(&window);
    }
}
