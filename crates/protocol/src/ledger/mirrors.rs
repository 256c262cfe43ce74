//! Which mirrors a spare may go on from: rules Z1 to Z4 of `docs/protocol/recovery.md`.
//!
//! A worker promises nothing that its spare lacks, so the spare can take its place. If the spare falls
//! silent, the worker must go on without it. Each may wrongly think the other dead, so the log decides:
//! it takes either the worker's [`MirrorDrop`] or the spare's new incarnation first.

use super::{Ledger, Rejection, require};
use crate::incarnation::{Incarnation, Scope};
use bulkhead_primitives::{DeploymentId, OperatorId, Signed, Statement};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// One of the mirrors that an operator's workers have made of a shard. Later ones are greater.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MirrorName {
    pub deployment: DeploymentId,
    pub index: u16,
    pub incarnation: Incarnation,
    /// Counts the mirrors of that incarnation.
    pub serial: u64,
}

impl MirrorName {
    fn scope(self) -> Scope {
        Scope::Shard {
            deployment: self.deployment,
            index: self.index,
        }
    }
}

/// Its signer will make promises that this mirror and all earlier ones lack.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirrorDrop(pub MirrorName);

impl Statement for MirrorDrop {
    const DOMAIN: &'static str = "mirror drop";
}

/// The latest that each operator has dropped in each shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct DroppedMirrors(Arc<BTreeMap<(Scope, OperatorId), MirrorName>>);

impl DroppedMirrors {
    pub fn add(&mut self, drop: &Signed<MirrorDrop>) {
        let MirrorDrop(name) = drop.statement;
        Arc::make_mut(&mut self.0).insert((name.scope(), drop.signer), name);
    }
}

impl Ledger {
    /// This is final once the mirror's incarnation has ended.
    pub fn is_mirror_dropped(&self, operator: OperatorId, name: MirrorName) -> bool {
        self.state.dropped_mirrors.0.get(&(name.scope(), operator)) >= Some(&name)
    }

    /// Whether a whole mirror has all that its operator promised before an incarnation that is in the log.
    pub fn may_go_on_from(
        &self,
        operator: OperatorId,
        name: MirrorName,
        successor: Incarnation,
    ) -> bool {
        // An incarnation in between has made promises of its own.
        if name.incarnation.checked_add(1) != Some(successor) {
            return false;
        }
        !self.is_mirror_dropped(operator, name)
    }

    /// Whether it is of the current incarnation, and not dropped.
    pub fn is_mirror_current(&self, operator: OperatorId, name: MirrorName) -> bool {
        self.incarnation(name.scope(), operator) == name.incarnation
            && !self.is_mirror_dropped(operator, name)
    }

    pub(super) fn allows_mirror_drop(&self, drop: &Signed<MirrorDrop>) -> Result<(), Rejection> {
        let MirrorDrop(name) = drop.statement;
        let shards = self.known(name.deployment)?.most_shards();
        require(name.index < shards, "there is no such shard")?;
        // A successor may have gone on from this very mirror.
        if name.incarnation != self.incarnation(name.scope(), drop.signer) {
            return Err(Rejection::Superseded);
        }
        if self.is_mirror_dropped(drop.signer, name) {
            return Err(Rejection::Repeated);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures::{ledger, sign},
        incarnation::NewIncarnation,
        ledger::Entry,
    };

    #[test]
    fn a_mirror_cannot_be_dropped_once_a_successor_is_in_the_log() {
        let me = OperatorId(1);
        let mut ledger = ledger(1);
        let name = |serial| MirrorName {
            deployment: 0,
            index: 0,
            incarnation: 0,
            serial,
        };
        let [first, second] =
            [0, 1].map(|it| Entry::MirrorDrop(sign(&ledger, me, MirrorDrop(name(it)))));
        assert_eq!(ledger.apply(&first), Ok(()));
        assert_eq!(ledger.apply(&first), Err(Rejection::Repeated));
        assert!(ledger.is_mirror_dropped(me, name(0)));
        assert!(ledger.is_mirror_current(OperatorId(2), name(0)));

        let successor = NewIncarnation {
            scope: name(0).scope(),
            incarnation: 1,
            nonce: [0; 16],
            folder: None,
        };
        let successor = Entry::Incarnation(sign(&ledger, me, successor));
        assert_eq!(ledger.apply(&successor), Ok(()));
        assert_eq!(ledger.apply(&second), Err(Rejection::Superseded));
        assert!(ledger.may_go_on_from(me, name(1), 1));
        assert!(!ledger.may_go_on_from(me, name(0), 1));
        assert!(!ledger.may_go_on_from(me, name(1), 2));
    }
}
