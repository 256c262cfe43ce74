//! A node that has restarted cannot know that its disk is current, so it starts a new incarnation
//! in the log.
//!
//! What it signed in an earlier incarnation it may have forgotten. Such signatures stop counting
//! towards a quorum that is still being gathered.

use crate::folder::Folder;
use bulkhead_primitives::{DeploymentId, OperatorId, Roster, Shard, Signed, Statement};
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
    /// [`NewGeneration`](crate::folder::NewGeneration).
    pub folder: Option<Folder>,
}

impl Statement for NewIncarnation {
    const DOMAIN: &'static str = "incarnation";
}

/// The latest announcement of each operator that a bidder has been shown in one shard.
///
/// A bidder cannot tell whether the log has it. Its signer may have died first, and the shard may be
/// back with a worker that never let it go. Cheaters could then void that worker's answers for good.
/// So a bidder shows the announcement to any worker whose answer it voids, which submits it.
#[derive(Debug, Clone, Default)]
pub struct KnownIncarnations(Vec<Signed<NewIncarnation>>);

impl KnownIncarnations {
    pub fn hear(&mut self, seen: &[Signed<NewIncarnation>], scope: Scope, roster: &Roster) {
        for news in seen.iter().take(roster.committee().size()) {
            let known = self
                .of(news.signer)
                .map_or(0, |it| it.statement.incarnation);
            let is_news = news.statement.incarnation > known && news.statement.scope == scope;
            // Only an operator's own signature voids its answers, or one cheater could void them all.
            if is_news && news.verify(roster) {
                self.0.retain(|earlier| earlier.signer != news.signer);
                self.0.push(news.clone());
            }
        }
    }

    /// The announcement that ends this incarnation, if there is one.
    pub fn end_of(
        &self,
        operator: OperatorId,
        incarnation: Incarnation,
    ) -> Option<&Signed<NewIncarnation>> {
        self.of(operator)
            .filter(|latest| latest.statement.incarnation > incarnation)
    }

    fn of(&self, operator: OperatorId) -> Option<&Signed<NewIncarnation>> {
        self.0.iter().find(|it| it.signer == operator)
    }
}

/// The latest incarnation that a control node's disk has announced, and every nonce under which it
/// has.
#[derive(Debug, Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Announced {
    incarnation: Incarnation,
    nonces: Vec<[u8; 16]>,
}

impl Announced {
    pub fn note(&mut self, announcement: &NewIncarnation) {
        if announcement.incarnation > self.incarnation {
            self.incarnation = announcement.incarnation;
            self.nonces.clear();
        }
        self.nonces.push(announcement.nonce);
    }

    /// Whether an announcement of our operator's must have come from another disk, or a later state
    /// of this one.
    #[must_use]
    pub fn has_missed(&self, announcement: &NewIncarnation) -> bool {
        let NewIncarnation {
            incarnation, nonce, ..
        } = announcement;
        *incarnation > self.incarnation
            || (*incarnation == self.incarnation && !self.nonces.contains(nonce))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn incarnation(incarnation: Incarnation, nonce: u8) -> NewIncarnation {
        NewIncarnation {
            scope: Scope::Control,
            incarnation,
            nonce: [nonce; 16],
            folder: Some(Folder::FOUNDER),
        }
    }

    #[test]
    fn a_disk_knows_its_own_announcements_from_a_rivals_of_the_same_incarnation() {
        let mut announced = Announced::default();
        announced.note(&incarnation(1, 1));
        announced.note(&incarnation(1, 2));
        assert!(!announced.has_missed(&incarnation(1, 1)));
        assert!(announced.has_missed(&incarnation(1, 3)));
        assert!(announced.has_missed(&incarnation(2, 2)));
    }
}
