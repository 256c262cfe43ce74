//! What a bidder keeps on its own disk: one journal for each round, and one for its pad keys.
//!
//! A sheet is synced before it is sent. Otherwise a bidder that crashed would encrypt the same bid
//! again, and look like an equivocator. Pad keys are synced before any sheet that uses them, and
//! kept for good, since the operators erase theirs. Everything else can be had from the operators
//! once more, and is synced with the next sheet or a little later.

use crate::submitter::Fate;
use bulkhead_host::{DiskError, Host, Journal};
use bulkhead_mpc_core::PadKeys;
use bulkhead_primitives::{DeploymentId, Digest, Party, SeedEpoch, codec};
use bulkhead_protocol::{
    receipt::Receipt,
    results::Head,
    sheet::{Refusal, Sheet, SheetId},
};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};
use tokio::sync::mpsc;

const LAZY_SYNC: Duration = Duration::from_secs(2);
/// Sheets that come closer together than this share a sync, a frame to each operator, and often a
/// receipt. A sheet that comes alone does not wait.
const SYNC_SPACING: Duration = Duration::from_millis(8);

#[derive(Serialize, Deserialize)]
pub(crate) enum JournalRecord {
    Sheet(Arc<SheetWithValues>),
    Receipt(Arc<Receipt>),
    Fate(SheetId, Fate),
    /// Why t + 1 operators would not receipt the sheet. It may count all the same.
    Objection(SheetId, Refusal),
    /// The bidder has dealt with this window's results.
    Read(Head),
}

/// A sheet, and what it says.
#[derive(Serialize, Deserialize)]
pub struct SheetWithValues {
    /// The identity by which receipts and refusals name the sheet.
    pub id: SheetId,
    /// The signed sheet, as the operators get it.
    pub sheet: Sheet,
    /// For each of the sheet's bids, its value as JSON. `None` for a withdrawal, and throughout a
    /// sheet that was recovered from the operators after a lost disk.
    pub values: Vec<Option<String>>,
}

/// Names the journals of one party in one deployment of one cluster, so that others may share its
/// disk.
#[derive(Clone)]
pub(crate) struct JournalNames {
    host: Host,
    prefix: String,
    keys_journal: String,
}

impl JournalNames {
    pub fn new(host: Host, genesis: &Digest, deployment: DeploymentId, party: Party) -> Self {
        let cluster = &genesis.to_string()[..16];
        let owner = format!("{cluster}-d{deployment}-p{}", party.to_word());
        Self {
            host,
            prefix: format!("bids-{owner}-r"),
            keys_journal: format!("keys-{owner}"),
        }
    }

    /// The pad keys of every epoch that this party has ever fetched them for.
    pub async fn pad_keys(&self) -> Result<BTreeMap<SeedEpoch, Arc<PadKeys>>, DiskError> {
        let (_, records) = self.host.open_journal(&self.keys_journal).await?;
        let keys: Result<_, _> = records.iter().map(|record| codec::decode(record)).collect();
        keys.map_err(|error| DiskError {
            journal: self.keys_journal.clone(),
            reason: error.to_string(),
        })
    }

    async fn keep_pad_keys(&self, epoch: SeedEpoch, keys: &PadKeys) -> Result<(), DiskError> {
        let (mut journal, _) = self.host.open_journal(&self.keys_journal).await?;
        journal.append(codec::encode(&(epoch, keys)));
        journal.sync().await
    }

    pub async fn rounds(&self) -> Result<BTreeSet<u64>, DiskError> {
        let names = self.host.journals().await?;
        Ok(names
            .iter()
            .filter_map(|name| name.strip_prefix(&self.prefix)?.parse().ok())
            .collect())
    }

    pub async fn open(&self, round: u64) -> Result<(Journal, Vec<JournalRecord>), DiskError> {
        let journal = self.name(round);
        let (opened, records) = self.host.open_journal(&journal).await?;
        let notes = records
            .iter()
            .map(|record| codec::decode(record))
            .collect::<Result<_, _>>();
        Ok((
            opened,
            notes.map_err(|error| DiskError {
                journal,
                reason: error.to_string(),
            })?,
        ))
    }

    fn name(&self, round: u64) -> String {
        format!("{}{round}", self.prefix)
    }
}

pub(crate) type AfterSync = Box<dyn FnOnce() + Send>;

pub(crate) enum JournalCommand {
    /// Makes a round's journal ahead of its first note.
    Open(u64),
    Note(u64, JournalRecord),
    /// These are durable before any later errand is begun.
    PadKeys(SeedEpoch, Arc<PadKeys>),
    /// Runs once everything before it is durable, and never if the disk fails.
    Sync(AfterSync),
    /// Closes the journals before this round, and destroys those before `destroy_before`.
    Shelve {
        before: u64,
        destroy_before: u64,
    },
}

/// The one task that writes. Whatever piles up during a sync goes into the next.
pub(crate) struct JournalWriter {
    shelf: JournalNames,
    journals: BTreeMap<u64, Journal>,
    unsynced: BTreeSet<u64>,
}

impl JournalWriter {
    pub fn new(shelf: JournalNames, journals: BTreeMap<u64, Journal>) -> Self {
        Self {
            shelf,
            journals,
            unsynced: BTreeSet::new(),
        }
    }

    pub fn first_round(&self) -> Option<u64> {
        self.journals.keys().next().copied()
    }

    pub async fn run(
        mut self,
        mut errands: mpsc::UnboundedReceiver<JournalCommand>,
    ) -> Result<(), DiskError> {
        let host = self.shelf.host.clone();
        let mut batch = Vec::new();
        loop {
            let next = errands.recv_many(&mut batch, usize::MAX);
            let received = match self.unsynced.is_empty() {
                true => Some(next.await),
                false => host.timeout(LAZY_SYNC, next).await,
            };
            let mut waiting = Vec::new();
            for command in batch.drain(..) {
                match command {
                    JournalCommand::Open(round) => drop(self.journal(round).await?),
                    JournalCommand::Note(round, note) => {
                        self.journal(round).await?.append(codec::encode(&note));
                        self.unsynced.insert(round);
                    }
                    JournalCommand::PadKeys(epoch, keys) => {
                        self.shelf.keep_pad_keys(epoch, &keys).await?
                    }
                    JournalCommand::Sync(then) => waiting.push(then),
                    JournalCommand::Shelve {
                        before,
                        destroy_before,
                    } => self.shelve(before, destroy_before).await?,
                }
            }
            if !waiting.is_empty() || received.is_none() {
                let spacing = host.sleep(SYNC_SPACING);
                self.sync().await?;
                for on_durable in waiting {
                    on_durable();
                }
                spacing.await;
            }
            if received == Some(0) {
                return self.sync().await;
            }
        }
    }

    async fn journal(&mut self, round: u64) -> Result<&mut Journal, DiskError> {
        use std::collections::btree_map::Entry;
        Ok(match self.journals.entry(round) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(self.shelf.open(round).await?.0),
        })
    }

    async fn sync(&mut self) -> Result<(), DiskError> {
        for round in std::mem::take(&mut self.unsynced) {
            self.journal(round).await?.sync().await?;
        }
        Ok(())
    }

    async fn shelve(&mut self, before: u64, destroy_before: u64) -> Result<(), DiskError> {
        self.sync().await?;
        self.journals = self.journals.split_off(&before);
        for round in self
            .shelf
            .rounds()
            .await?
            .range(..destroy_before.min(before))
        {
            self.shelf
                .host
                .destroy_journal(&self.shelf.name(*round))
                .await?;
        }
        Ok(())
    }
}
