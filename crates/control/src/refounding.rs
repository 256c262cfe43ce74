//! Filling the folder on which a control node starts after a refounding.

use crate::{Error, message::Published, result_store::ResultStore, store_snapshot, vault::Vault};
use bulkhead_host::Host;
use bulkhead_mpc_core::{Holders, Seed};
use bulkhead_primitives::{DeploymentId, SeedEpoch};
use bulkhead_protocol::{erasure::ErasedEpochs, genesis::SignedGenesis, snapshot::Image};
use std::collections::BTreeMap;

pub struct Contents {
    pub genesis: SignedGenesis,
    /// The one that the genesis names.
    pub image: Image,
    /// The operator's own, as its old vault has them.
    pub seeds: BTreeMap<SeedEpoch, BTreeMap<Holders, Seed>>,
    pub erased: ErasedEpochs,
    /// For every shard, the address of the worker that has its books and records.
    pub homes: BTreeMap<(DeploymentId, u16), String>,
    /// In order, from each deployment's first window.
    pub published: Vec<Published>,
}

/// The disk must have no journals.
///
/// Nothing on it says that it is unused, since a backup would say so again. So the first start is
/// like one after a power cut.
pub async fn write(host: &Host, contents: Contents) -> Result<(), Error> {
    store_snapshot(host, &contents.image).await?;
    let mut stores = BTreeMap::new();
    for published in contents.published {
        let id = published.head.statement.window.deployment;
        let store = stores
            .entry(id)
            .or_insert_with(|| ResultStore::empty(host, id));
        store.append(published).await?;
    }
    let mut vault = Vault::open(host).await?;
    vault.contents.genesis = Some(contents.genesis);
    vault.contents.seeds = contents.seeds;
    vault.contents.erased = contents.erased;
    vault.contents.served = contents.homes.keys().copied().collect();
    vault.contents.layout.homes = contents.homes;
    vault.save().await
}
