//! How long a replaced key counts, and a roster that keeps up with such changes.

use crate::{Roster, Window};
use serde::{Deserialize, Serialize};
use std::{
    ops::Deref,
    sync::{Arc, OnceLock},
};

/// The rounds that had opened when a key was retired.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Term {
    /// For each deployment that there was, the first round that had not.
    Before(Vec<u64>),
    /// To whoever has no ledger, until new seeds confirm the change. The key is one of the t faults
    /// for that long anyway.
    Unknown,
}

impl Term {
    pub(crate) fn covers(&self, window: Window) -> bool {
        match self {
            Self::Before(ends) => ends
                .get(window.deployment as usize)
                .is_some_and(|end| window.round < *end),
            Self::Unknown => true,
        }
    }
}

/// The latest roster that a process knows of. Clones share it, and reading it takes no lock.
#[derive(Debug, Clone)]
pub struct LiveRoster(Arc<Version>);

#[derive(Debug)]
struct Version {
    roster: Roster,
    next: OnceLock<LiveRoster>,
}

impl LiveRoster {
    /// Callers must take turns.
    pub fn advance(&self, roster: &Roster) {
        let latest = self.latest();
        if latest.roster != *roster {
            latest.next.get_or_init(|| roster.clone().into());
        }
    }

    fn latest(&self) -> &Version {
        let mut version = &*self.0;
        while let Some(next) = version.next.get() {
            version = &next.0;
        }
        version
    }
}

impl From<Roster> for LiveRoster {
    fn from(roster: Roster) -> Self {
        let next = OnceLock::new();
        Self(Arc::new(Version { roster, next }))
    }
}

impl Deref for LiveRoster {
    type Target = Roster;

    fn deref(&self) -> &Roster {
        &self.latest().roster
    }
}
