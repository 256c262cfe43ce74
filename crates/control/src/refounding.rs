//! Reading a stopped control node's folder, and filling the one on which it starts after a refounding.

use crate::{
    Error,
    message::Published,
    node::cold,
    result_store::{self, ResultStore, VOLUME_WINDOWS},
    snapshot_store::{Certified, load_starting},
    store_snapshot,
    vault::{self, Vault},
};
use bulkhead_cold_store::{Failure, Retention};
use bulkhead_consensus::{
    Block, ColdLog, Final, Position,
    refounding::{read_log, whole_after},
};
use bulkhead_host::{Condition, Host};
use bulkhead_mpc_core::{Holders, Seed};
use bulkhead_primitives::{Certificate, DeploymentId, SeedEpoch, Window, codec};
use bulkhead_protocol::{
    erasure::ErasedEpochs,
    genesis::SignedGenesis,
    ledger::Ledger,
    snapshot::{Image, Summary},
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// For each shard, the address of the worker that has its books and records.
pub type Homes = BTreeMap<(DeploymentId, u16), String>;
/// One operator's seeds of one epoch.
pub type HeldSeeds = BTreeMap<Holders, Seed>;

/// A node's log, from its latest snapshot on. It proves itself, and has no secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct LogEnd {
    pub genesis: SignedGenesis,
    pub summary: Option<Certificate<Summary>>,
    /// The one that the summary names, or else the genesis, if that names any.
    pub image: Option<Bytes>,
    pub log: Vec<Final>,
    /// Later blocks, which may be final elsewhere.
    pub pending: Vec<Block>,
}

/// The parts of a vault that outlast a refounding.
#[derive(Default)]
pub struct Remains {
    pub genesis: Option<SignedGenesis>,
    /// The disk is known to be new or old.
    pub is_rebuilding: bool,
    /// With those of ceremonies that the log may not have chosen.
    pub seeds: Vec<(SeedEpoch, HeldSeeds)>,
    pub homes: Homes,
}

pub async fn read_vault(host: &Host) -> Result<Remains, Error> {
    let vault = Vault::open(host).await?.contents;
    let signed = vault.signed_seeds.into_iter();
    let signed = signed.map(|((epoch, _), seeds)| (epoch, seeds));
    Ok(Remains {
        genesis: vault.genesis,
        is_rebuilding: vault.rebuilding,
        seeds: vault.seeds.into_iter().chain(signed).collect(),
        homes: vault.layout.homes,
    })
}

/// `cold` is the cluster's part of the operator's cold store. It is read only if the snapshot is damaged.
pub async fn read_log_end(
    host: &Host,
    cold: Option<&Retention>,
    genesis: SignedGenesis,
) -> Result<LogEnd, Error> {
    let statement = genesis.statement.clone();
    let (summary, image) = match (Certified::load(host).await?, statement.start()) {
        (Some(latest), _) => (Some(latest.summary), Some(latest.image)),
        (None, Some(id)) => (None, load_starting(host, id).await?),
        (None, None) => (None, None),
    };
    let ledger = match &image {
        Some(image) => Ledger::from_image(statement, image),
        None => Ledger::new(statement),
    };
    let ledger = ledger.ok_or(Error::Damaged("genesis"))?;
    let start = match &summary {
        Some(summary) => Position::of_snapshot(&summary.statement, &ledger),
        None => Position::genesis(ledger.roster()),
    };
    // To open the log without its store would give the cold blocks up for good.
    if cold.is_none() && start.view() < whole_after(host).await? {
        return Err(Error::Config(
            "the snapshot is damaged, and the log's first blocks are not on this disk. Name the cold store in operator.toml",
        ));
    }
    let (log, pending) = read_log(host, ledger.roster(), &start, cold.map(ColdLog::new)).await?;
    Ok(LogEnd {
        genesis,
        summary,
        image: image.map(|it| it.bytes().clone()),
        log,
        pending,
    })
}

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

/// Copies the results of the rounds that are kept, for the successor that starts from `ledger`. Its
/// node fetches whatever is missing or damaged.
///
/// `cold` is the old cluster's part of the operator's cold store. What is there comes back to the disk,
/// since the successor has a part of its own. `end` gives the first window that is void on the old disk.
pub async fn copy_results(
    old: &Host,
    cold: Option<&Retention>,
    new: &Host,
    ledger: &Ledger,
    end: impl Fn(DeploymentId) -> Window,
) -> Result<(), Error> {
    let names = old.journals().await?;
    for deployment in ledger.deployments() {
        let id = deployment.id;
        let series = cold.map(|it| cold::results_series(it, id));
        let first_void = deployment.first_open().min(end(id));
        let windows = Window {
            stage: 0,
            ..first_void
        }
        .position(deployment.rules()) as u64;
        for volume in 0..windows.div_ceil(VOLUME_WINDOWS) {
            let name = result_store::name(id, volume);
            let mut found = Vec::new();
            if names.contains(&name) && old.check_journal(&name).await? == Condition::Whole {
                found = result_store::decode(&old.open_journal(&name).await?.1)?;
            } else if let Some(series) = &series {
                found = match cold::download(series, volume).await {
                    Ok(found) if found.iter().all(|it| it.is_certified(ledger)) => found,
                    Ok(_) | Err(Failure::Lost) => Vec::new(),
                    Err(failure) => {
                        failure.report();
                        return Err(Error::Config(
                            "the cold store does not answer; repeat this once it does, or delete the object that it cannot read",
                        ));
                    }
                };
            }
            found.retain(|it| it.head.statement.window < first_void);
            for published in &mut found {
                let window = published.head.statement.window;
                if ledger.is_cut(window) {
                    *published = Published::cut(window);
                }
            }
            if found.is_empty() {
                new.mark_journal(&result_store::gap_name(id)).await?;
                continue;
            }
            let (mut journal, _) = new.open_journal(&name).await?;
            for published in &found {
                journal.append(codec::encode(published));
            }
            journal.sync().await?;
        }
    }
    Ok(())
}
