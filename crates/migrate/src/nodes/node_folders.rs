//! The folders of one operator's nodes, and what a refounding from format 11 writes into them.

use super::data_folder::DataFolder;
use crate::{eleven, twelve};
use anyhow::{Context, Result};
use bulkhead_control::refounding::{Contents, Homes};
use bulkhead_folder::{OwnFolder, Owner};
use bulkhead_host::Runtime;
use bulkhead_primitives::{OperatorId, PublicKey};
use bulkhead_protocol::{folder::worker_seat, ledger::Ledger, operator::Operator};
use bulkhead_worker::refounding::write_home;
use std::collections::BTreeMap;

pub struct NodeFolders<'a> {
    pub runtime: &'a Runtime,
    owner: PublicKey,
    pub control: DataFolder<'a>,
    /// By address.
    pub workers: BTreeMap<String, DataFolder<'a>>,
    /// How many of them are to have no shard.
    spares: usize,
}

/// The earlier format that the operator's control node is in, or is on its way from.
pub fn old_format(runtime: &Runtime, operator: &Operator) -> Option<u32> {
    let path = &operator.control.folder;
    match DataFolder::new(runtime, path, twelve::ORIGINALS).membership() {
        Err(bulkhead_folder::Error::OtherFormat(format)) => Some(format),
        Ok(None) if path.join(twelve::ORIGINALS).exists() => Some(twelve::FORMAT),
        Ok(None) if path.join(eleven::ORIGINALS).exists() => Some(eleven::FORMAT),
        _ => None,
    }
}

impl<'a> NodeFolders<'a> {
    pub fn new(
        runtime: &'a Runtime,
        operator: &Operator,
        owner: &PublicKey,
        originals: &str,
    ) -> Self {
        let folder = |path| DataFolder::new(runtime, path, originals);
        let workers = operator.workers.iter();
        Self {
            runtime,
            owner: owner.clone(),
            spares: operator.policy.spares,
            control: folder(&operator.control.folder),
            workers: workers
                .map(|it| (it.address.clone(), folder(&it.folder)))
                .collect(),
        }
    }

    /// The control node's comes first.
    pub fn all(&self) -> impl Iterator<Item = &DataFolder<'a>> {
        [&self.control].into_iter().chain(self.workers.values())
    }

    /// Each shard stays with its former worker, if that is still configured. The others leave the spares free.
    pub fn homes(&self, ledger: &Ledger, former: &Homes) -> Result<Homes> {
        let mut others = Vec::from_iter(self.workers.keys());
        others.sort_by_key(|worker| !former.values().any(|home| home == *worker));
        others.truncate(others.len().saturating_sub(self.spares).max(1));
        let mut others = others.into_iter().cycle();
        let mut homes = Homes::new();
        for deployment in ledger.deployments() {
            for index in 0..deployment.most_shards() {
                let home = former
                    .get(&(deployment.id, index))
                    .filter(|it| self.workers.contains_key(*it))
                    .or_else(|| others.next());
                let home = home.context("this operator has no worker")?;
                homes.insert((deployment.id, index), home.clone());
            }
        }
        Ok(homes)
    }

    /// Ends the conversion of the worker at this address. The new cluster starts from `ledger`.
    pub fn commit_worker(
        &self,
        address: &str,
        homes: &Homes,
        ledger: &Ledger,
        me: OperatorId,
    ) -> Result<()> {
        let folder = &self.workers[address];
        for (shard, _) in homes.iter().filter(|(_, home)| *home == address) {
            self.runtime
                .block_on(write_home(&folder.host(), *shard, ledger, me))?;
        }
        folder.commit(async |host| {
            bulkhead_folder::admit_for(host, Some(1), Some(worker_seat(address))).await?;
            let mut folder = OwnFolder::open(host, Owner::worker(&self.owner)).await?;
            Ok(folder.join(*ledger.roster().genesis()).await?)
        })
    }

    /// The same for the control node, which comes last.
    pub fn commit_control(&self, contents: Contents) -> Result<()> {
        let genesis = contents.genesis.statement.id();
        let host = self.control.host();
        self.runtime
            .block_on(bulkhead_control::refounding::write(&host, contents))?;
        self.control.commit(async |host| {
            bulkhead_folder::admit(host, Some(1)).await?;
            let mut folder = OwnFolder::open(host, Owner::control(&self.owner)).await?;
            folder.join(genesis).await?;
            Ok(folder.become_founder().await?)
        })
    }
}
