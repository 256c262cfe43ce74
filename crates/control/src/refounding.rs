//! Filling the folder on which a control node of format 11 goes on.

use crate::{
    Error,
    message::Published,
    result_store::ResultStore,
    store_snapshot,
    vault::{self, Vault},
};
use bulkhead_host::Host;
use bulkhead_mpc_core::{Holders, Seed};
use bulkhead_primitives::{DeploymentId, SeedEpoch};
use bulkhead_protocol::{
    erasure::ErasedEpochs, genesis::SignedGenesis, ledger::Ledger, snapshot::Image,
};
use std::collections::BTreeMap;

/// For each shard, the address of the worker that has its books and records.
pub type Homes = BTreeMap<(DeploymentId, u16), String>;
/// One operator's seeds of one epoch.
pub type HeldSeeds = BTreeMap<Holders, Seed>;

pub struct Contents {
    pub genesis: SignedGenesis,
    /// The one that the genesis names.
    pub image: Image,
    /// The operator's own. Only those that open the image's commitments are kept.
    pub seeds: Vec<(SeedEpoch, HeldSeeds)>,
    pub erased: ErasedEpochs,
    pub homes: Homes,
}

/// The disk must have no log. Its vault is replaced in one step, so this can be killed and repeated.
///
/// Nothing on it says that it is unused, since a backup would say so again. So the first start is
/// like one after a power cut.
pub async fn write(host: &Host, contents: Contents) -> Result<(), Error> {
    store_snapshot(host, &contents.image).await?;
    let ledger = Ledger::from_image(contents.genesis.statement.clone(), &contents.image);
    let ledger = ledger.ok_or(Error::Damaged("genesis"))?;
    let mut new = vault::Contents::default();
    for (epoch, seeds) in contents.seeds {
        let logged = ledger.seed_commitments(epoch).unwrap_or_default();
        for (holders, seed) in seeds {
            // The old cluster may have made other seeds for an epoch that the new one has yet to make.
            if logged.contains(&seed.commitment(epoch, holders)) && !contents.erased.contains(epoch)
            {
                new.seeds.entry(epoch).or_default().insert(holders, seed);
            }
        }
    }
    new.genesis = Some(contents.genesis);
    new.erased = contents.erased;
    new.served = contents.homes.keys().copied().collect();
    new.layout.homes = contents.homes;
    let mut vault = Vault::open(host).await?;
    vault.contents = new;
    vault.save().await
}

/// These must be in order, from each deployment's first window.
pub async fn write_results(host: &Host, all: Vec<Published>) -> Result<(), Error> {
    let mut stores = BTreeMap::new();
    for published in all {
        let id = published.head.statement.window.deployment;
        let store = stores
            .entry(id)
            .or_insert_with(|| ResultStore::empty(host, id));
        store.append(published).await?;
    }
    Ok(())
}
