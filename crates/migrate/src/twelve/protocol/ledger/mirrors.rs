//! Which mirrors a spare may go on from: rules Z1 to Z4 of `docs/protocol/recovery.md`.

use super::{Ledger, Rejection, require};
use crate::twelve::protocol::incarnation::{Incarnation, Scope};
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
pub struct DroppedMirrors(pub Arc<BTreeMap<(Scope, OperatorId), MirrorName>>);

impl DroppedMirrors {
    pub fn add(&mut self, drop: &Signed<MirrorDrop>) {
        let MirrorDrop(name) = drop.statement;
        Arc::make_mut(&mut self.0).insert((name.scope(), drop.signer), name);
    }
}

impl Ledger {
    pub fn is_mirror_dropped(&self, operator: OperatorId, name: MirrorName) -> bool {
        self.state.dropped_mirrors.0.get(&(name.scope(), operator)) >= Some(&name)
    }

    pub fn allows_mirror_drop(&self, drop: &Signed<MirrorDrop>) -> Result<(), Rejection> {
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
