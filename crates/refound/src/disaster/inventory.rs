//! What an operator's workers have between them.
//!
//! A shard may have moved just before the disaster, or because of it. Its records, vouchers and books
//! are then spread over several folders, and the control node names the one that has least. So a
//! report covers every folder, and all that it claims is gathered where the successor will serve it.

use super::kept_rounds::KeptRounds;
use crate::{data_folder::DataFolder, node_folders::NodeFolders};
use anyhow::{Context, Result};
use bulkhead_control::refounding::Homes;
use bulkhead_host::Host;
use bulkhead_intake::{IntakeContext, refounding::items_to_inherit};
use bulkhead_primitives::{DeploymentId, OperatorId, Roster, SecretKey, Shard, Window};
use bulkhead_protocol::{incarnation::Scope, ledger::Ledger};
use bulkhead_worker::refounding::{
    AllHoldings, has_whole_record, has_whole_voucher, intake_journal, read_holdings,
    record_journal, voucher_journal, write_horizon,
};
use std::collections::{BTreeMap, BTreeSet};

pub(super) struct Inventory<'a> {
    folders: &'a NodeFolders<'a>,
    /// By address.
    disks: BTreeMap<&'a String, WorkerDisk<'a>>,
}

struct WorkerDisk<'a> {
    folder: &'a DataFolder<'a>,
    holdings: AllHoldings,
    journals: BTreeSet<String>,
}

impl WorkerDisk<'_> {
    fn has_record(&self, Shard { window, index }: Shard) -> bool {
        let holdings = self.holdings.get(&(window.deployment, index));
        holdings.is_some_and(|it| it.records.contains(&window))
    }

    fn count_records(&self, shard: &(DeploymentId, u16)) -> usize {
        self.holdings.get(shard).map_or(0, |it| it.records.len())
    }
}

impl<'a> Inventory<'a> {
    pub fn of(folders: &'a NodeFolders<'a>, roster: &Roster) -> Result<Self> {
        let mut disks = BTreeMap::new();
        for (address, folder) in &folders.workers {
            let host = folder.host();
            let holdings = folders.runtime.block_on(read_holdings(&host, roster));
            let mut holdings = holdings.with_context(|| format!("cannot read {folder}"))?;
            let kept = KeptRounds::of(folder, roster)?;
            for (&(deployment, _), of_shard) in &mut holdings {
                // A void round must not pass for the one that has opened again.
                of_shard.cut_at(kept.end(deployment));
                // The note of a horizon outlives a cold store that its operator has given up.
                if !folders.has_cold_store {
                    of_shard.horizon = None;
                }
            }
            let disk = WorkerDisk {
                folder,
                holdings,
                journals: BTreeSet::from_iter(folders.runtime.block_on(host.journals())?),
            };
            disks.insert(address, disk);
        }
        Ok(Self { folders, disks })
    }

    pub fn total(&self) -> AllHoldings {
        let mut total = AllHoldings::new();
        for (shard, holdings) in self.disks.values().flat_map(|it| &it.holdings) {
            total.entry(*shard).or_default().add(holdings.clone());
        }
        total
    }

    /// Each shard goes to the worker that has most of its records, and among equals to the one that is
    /// `named`. Gathering adds records only there, so a repeat chooses the same.
    pub fn homes(&self, named: &Homes) -> Homes {
        let mut homes = named.clone();
        for shard in self.total().into_keys() {
            let best = self.disks.iter().max_by_key(|(address, disk)| {
                (
                    disk.count_records(&shard),
                    named.get(&shard) == Some(address),
                )
            });
            homes.extend(best.map(|(address, _)| (shard, address.to_string())));
        }
        homes
    }

    /// Gives the worker at this address all that its siblings have of its shards. They keep theirs.
    pub fn gather(
        &self,
        address: &String,
        homes: &Homes,
        ledger: &Ledger,
        (me, key): (OperatorId, &SecretKey),
    ) -> Result<()> {
        let home = &self.disks[address];
        for ((id, index), total) in self.total() {
            let Some(deployment) = ledger.deployment(id) else {
                continue;
            };
            if let Some(horizon) = total.horizon {
                let horizon = horizon.shard(index);
                let host = home.folder.host();
                self.folders
                    .runtime
                    .block_on(write_horizon(&host, horizon))?;
            }
            if homes.get(&(id, index)) != Some(address) {
                continue;
            }
            // Whatever is still on a disk may be what the cold store lacks.
            let mut window = Window::first(id);
            while window < deployment.first_open() {
                let shard = window.shard(index);
                self.gather_voucher(home, shard)?;
                if total.records.contains(&window) {
                    self.gather_record(home, shard)?;
                } else if window >= deployment.first_remembered() && !total.has_record(window) {
                    let seat = IntakeContext {
                        shard,
                        me,
                        key: key.clone(),
                        incarnation: ledger.incarnation(Scope::of(shard), me),
                    };
                    self.gather_books(address, seat, ledger)?;
                }
                window = deployment.after(window);
            }
        }
        Ok(())
    }

    /// The sibling from which `home` should copy something. Copies are read only if there are several to choose from.
    fn source(
        &self,
        home: &WorkerDisk,
        has: impl Fn(&WorkerDisk) -> bool,
        is_whole: impl AsyncFn(&Host) -> Result<bool, bulkhead_worker::Error>,
    ) -> Result<Option<&WorkerDisk<'a>>> {
        let is_sibling = |disk: &&WorkerDisk| !std::ptr::addr_eq(*disk, home);
        let mut holders = Vec::from_iter(self.disks.values().filter(|it| has(it)));
        holders.sort_by_key(is_sibling);
        for holder in &holders {
            if holders.len() == 1
                || self
                    .folders
                    .runtime
                    .block_on(is_whole(&holder.folder.host()))?
            {
                return Ok(Some(*holder).filter(is_sibling));
            }
        }
        Ok(None)
    }

    fn gather_voucher(&self, home: &WorkerDisk, shard: Shard) -> Result<()> {
        let name = voucher_journal(shard);
        let is_whole = async |host: &Host| has_whole_voucher(host, shard).await;
        match self.source(home, |it| it.journals.contains(&name), is_whole)? {
            Some(holder) => home.folder.copy_journal(holder.folder, &name),
            None => Ok(()),
        }
    }

    fn gather_record(&self, home: &WorkerDisk, shard: Shard) -> Result<()> {
        let is_whole = async |host: &Host| has_whole_record(host, shard).await;
        if let Some(holder) = self.source(home, |it| it.has_record(shard), is_whole)? {
            home.folder
                .copy_journal(holder.folder, &record_journal(shard))?;
            // A record counts only once the window's books are gone.
            let host = home.folder.host();
            let books = intake_journal(shard);
            self.folders
                .runtime
                .block_on(host.destroy_journal(&books))?;
        }
        Ok(())
    }

    fn gather_books(&self, address: &String, seat: IntakeContext, ledger: &Ledger) -> Result<()> {
        let name = intake_journal(seat.shard);
        self.folders.runtime.block_on(async {
            let mut theirs = Vec::new();
            for (sibling, disk) in &self.disks {
                if *sibling != address && disk.journals.contains(&name) {
                    theirs.push(disk.folder.host().open_journal(&name).await?.1);
                }
            }
            if theirs.is_empty() {
                return Ok(());
            }
            let host = self.disks[address].folder.host();
            let (mut journal, ours) = host.open_journal(&name).await?;
            for item in items_to_inherit(seat, &ours, &theirs, ledger)? {
                journal.append(item);
            }
            Ok(journal.sync().await?)
        })
    }
}
