//! What a bidder keeps on its own disk: one journal for each round, and one for its pad keys.
//!
//! A sheet is synced before it is sent. Otherwise a bidder that crashed would encrypt the same bid
//! again, and look like an equivocator. Pad keys are synced before any sheet that uses them, so
//! that it can sign more while the operators are out of reach. Everything else can be had from the operators
//! once more, and is synced with the next sheet or a little later.

use crate::{
    Origin,
    bidding::{JournalRecord, drop_torn_requests},
};
use bulkhead_host::{DiskError, Host, Journal};
use bulkhead_mpc_core::PadKeys;
use bulkhead_primitives::{DeploymentId, Digest, PublicKey, Roster, SeedEpoch, Window, codec};
use bulkhead_protocol::bidder::Welcome;
use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    sync::Arc,
    time::Duration,
};
use tokio::sync::{mpsc, oneshot};

/// It differs from those of earlier formats, since a journal does not name its format.
pub const ROUND_PREFIX: &str = "round-";
const LAZY_SYNC: Duration = Duration::from_secs(2);
/// Sheets that come closer together than this share a sync, a frame to each operator, and often a
/// receipt. A sheet that comes alone does not wait.
const SYNC_SPACING: Duration = Duration::from_millis(8);
/// Each open journal takes a descriptor, and a folder may have any number of rounds that are not
/// marked as read.
const OPEN_JOURNALS_MAX: usize = 8;

/// Names the journals of one party in one deployment of one cluster, so that others may share its
/// disk. A round that a refounding of format 12 opened again has a journal of its own, and so have the pad keys.
#[derive(Clone)]
pub(crate) struct JournalNames {
    host: Host,
    roster: Roster,
    deployment: DeploymentId,
    /// The deployment and the party.
    owner: String,
    keys_journal: String,
    intake_shard: u16,
}

fn keys_prefix(cluster: &Digest) -> String {
    format!("keys-{:.16}-", cluster.to_string())
}

impl JournalNames {
    pub fn new(host: Host, roster: &Roster, welcome: &Welcome, key: &PublicKey) -> Self {
        let Welcome {
            deployment, party, ..
        } = *welcome;
        let owner = format!("d{deployment}-p{}", party.to_word());
        // A cluster that is given up may have had other seeds in an epoch of the same number.
        let cluster = if roster.lineage().0.is_empty() {
            roster.origin()
        } else {
            roster.genesis()
        };
        let mut keys_journal = keys_prefix(cluster) + &owner;
        // Each key has pads of its own, and a thief may have those of a former one.
        if welcome.former_keys.first().is_some_and(|it| it.key != *key) {
            keys_journal += &format!("-{:.16}", key.to_string());
        }
        Self {
            host,
            roster: roster.clone(),
            deployment,
            keys_journal,
            owner,
            intake_shard: welcome.program.first_sharding().intake_shard(party).index(),
        }
    }

    /// The pad keys of every epoch that this party has ever fetched them for.
    pub async fn pad_keys(&self) -> Result<BTreeMap<SeedEpoch, Arc<PadKeys>>, DiskError> {
        let (_, records) = self.host.open_journal(&self.keys_journal).await?;
        let keys: Result<_, _> = records.iter().map(|record| codec::decode(record)).collect();
        keys.map_err(|error| DiskError {
            journal: self.keys_journal.clone(),
            reason: error.to_string(),
            is_damage: true,
        })
    }

    async fn keep_pad_keys(&self, epoch: SeedEpoch, keys: &PadKeys) -> Result<(), DiskError> {
        let (mut journal, _) = self.host.open_journal(&self.keys_journal).await?;
        journal.append(codec::encode(&(epoch, keys)));
        journal.sync().await
    }

    pub fn keys_journal(&self) -> &str {
        &self.keys_journal
    }

    /// The journals with keys of a deployment that a refounding has lost since.
    pub async fn keys_of_lost_deployments(&self) -> Result<BTreeSet<String>, DiskError> {
        let names = self.host.journals().await?;
        let mut lost = BTreeSet::new();
        let mut kept = usize::MAX;
        for ancestor in self.roster.lineage().0.iter().rev() {
            kept = kept.min(ancestor.void_from.len());
            let prefix = keys_prefix(&ancestor.genesis) + "d";
            let number =
                |name: &String| name.strip_prefix(&prefix)?.split_once('-')?.0.parse().ok();
            lost.extend(names.iter().filter(|it| number(it) >= Some(kept)).cloned());
        }
        Ok(lost)
    }

    pub async fn rounds(&self) -> Result<BTreeSet<u64>, DiskError> {
        let names = self.host.journals().await?;
        let round_of = |name: &String| {
            let round = name.rsplit_once("-r")?.1.parse().ok()?;
            (*name == self.name(round)).then_some(round)
        };
        Ok(names.iter().filter_map(round_of).collect())
    }

    pub async fn open(&self, round: u64) -> Result<(Journal, Vec<JournalRecord>), DiskError> {
        let name = self.name(round);
        let (journal, encoded) = self.host.open_journal(&name).await?;
        let mut records = Vec::new();
        for bytes in &encoded {
            let mut record = codec::decode(bytes).map_err(|error| DiskError {
                journal: name.clone(),
                reason: error.to_string(),
                is_damage: true,
            })?;
            // A folder is converted with no operator in reach, and so without knowing these.
            if let JournalRecord::Sheet(own) = &mut record
                && let Some(own) = Arc::get_mut(own)
                && let Some(carried) = &mut own.sheet.header.carried
            {
                carried.genesis = *self.roster.origin();
                own.sheet.header.shard.index = self.intake_shard;
                if let Origin::Chosen(range) | Origin::ChosenUnread(range) = &mut own.origin {
                    range.shard = self.intake_shard;
                }
            }
            records.push(record);
        }
        drop_torn_requests(&mut records);
        Ok((journal, records))
    }

    fn name(&self, round: u64) -> String {
        let window = Window {
            round,
            ..Window::first(self.deployment)
        };
        let cluster = self.roster.reopened_under(window);
        let cluster = cluster.unwrap_or(self.roster.origin());
        format!(
            "{ROUND_PREFIX}{:.16}-{}-r{round}",
            cluster.to_string(),
            self.owner
        )
    }
}

type AfterSync = Box<dyn FnOnce() + Send>;

pub(crate) enum JournalCommand {
    Open(u64),
    Append(u64, JournalRecord),
    KeepPadKeys(SeedEpoch, Arc<PadKeys>),
    Sync(AfterSync),
    Reread(u64, oneshot::Sender<Vec<JournalRecord>>),
    Close { before: u64, destroy_before: u64 },
}

/// The way to the [`JournalWriter`], which does what it is told in order. No call waits, and none
/// has any effect once the disk has failed.
#[derive(Clone)]
pub(crate) struct JournalHandle(mpsc::UnboundedSender<JournalCommand>);

impl JournalHandle {
    /// Also gives the commands, for [`JournalWriter::run`].
    pub fn new() -> (Self, mpsc::UnboundedReceiver<JournalCommand>) {
        let (sender, commands) = mpsc::unbounded_channel();
        (Self(sender), commands)
    }

    /// Makes a round's journal ahead of time, so that its first sheet need not wait for that.
    pub fn open(&self, round: u64) {
        self.send(JournalCommand::Open(round));
    }

    /// The record becomes durable with the next sync.
    pub fn append(&self, round: u64, record: JournalRecord) {
        self.send(JournalCommand::Append(round, record));
    }

    /// The keys are durable before any later command is begun.
    pub fn keep_pad_keys(&self, epoch: SeedEpoch, keys: Arc<PadKeys>) {
        self.send(JournalCommand::KeepPadKeys(epoch, keys));
    }

    /// Runs `action` once everything before it is durable, and never if the disk fails.
    pub fn after_sync(&self, action: impl FnOnce() + Send + 'static) {
        self.send(JournalCommand::Sync(Box::new(action)));
    }

    /// All that a round's journal holds by now. `None` if the disk has failed.
    pub async fn reread(&self, round: u64) -> Option<Vec<JournalRecord>> {
        let (answer, records) = oneshot::channel();
        self.send(JournalCommand::Reread(round, answer));
        records.await.ok()
    }

    /// Closes the journals of the rounds before `before`, and destroys those of them that are also
    /// before `destroy_before`.
    pub fn close(&self, before: u64, destroy_before: u64) {
        self.send(JournalCommand::Close {
            before,
            destroy_before,
        });
    }

    /// Ends once the disk has failed.
    pub async fn failed(&self) {
        self.0.closed().await;
    }

    fn send(&self, command: JournalCommand) {
        // A failed disk shows where it matters: nothing that waits for a sync is ever done.
        self.0.send(command).ok();
    }
}

/// Why the writer has stopped waiting.
#[derive(PartialEq)]
enum Wakeup {
    Commands,
    /// Some records have been left unsynced, and nothing has come for [`LAZY_SYNC`].
    Quiet,
    ClientDropped,
}

/// The one task that writes. Whatever piles up during a sync goes into the next.
pub(crate) struct JournalWriter {
    names: JournalNames,
    journals: BTreeMap<u64, Journal>,
    /// The journals of these rounds are open.
    unsynced: BTreeSet<u64>,
    first_round: Option<u64>,
}

impl JournalWriter {
    pub fn new(names: JournalNames) -> Self {
        Self {
            names,
            journals: BTreeMap::new(),
            unsynced: BTreeSet::new(),
            first_round: None,
        }
    }

    /// Takes a journal that has just been read. The latest rounds come first.
    pub fn adopt(&mut self, round: u64, journal: Journal) {
        self.first_round = Some(round);
        if self.journals.len() < OPEN_JOURNALS_MAX {
            self.journals.insert(round, journal);
        }
    }

    /// The earliest round that was adopted.
    pub fn first_round(&self) -> Option<u64> {
        self.first_round
    }

    pub async fn run(
        mut self,
        mut commands: mpsc::UnboundedReceiver<JournalCommand>,
    ) -> Result<(), DiskError> {
        let host = self.names.host.clone();
        let mut batch = Vec::new();
        loop {
            let wakeup = self.wait(&mut commands, &mut batch).await;
            let mut waiting = Vec::new();
            for command in batch.drain(..) {
                match command {
                    JournalCommand::Open(round) => {
                        self.journal(round).await?;
                    }
                    JournalCommand::Append(round, record) => {
                        self.journal(round).await?.append(codec::encode(&record));
                        self.unsynced.insert(round);
                    }
                    JournalCommand::KeepPadKeys(epoch, keys) => {
                        self.names.keep_pad_keys(epoch, &keys).await?
                    }
                    JournalCommand::Sync(on_durable) => waiting.push(on_durable),
                    JournalCommand::Reread(round, answer) => {
                        answer.send(self.reread(round).await?).ok();
                    }
                    JournalCommand::Close {
                        before,
                        destroy_before,
                    } => self.close(before, destroy_before).await?,
                }
            }
            // Sheets are sent by those who wait here, so they must not run before the sync is done.
            if !waiting.is_empty() || wakeup == Wakeup::Quiet {
                let spacing = host.sleep(SYNC_SPACING);
                self.sync().await?;
                for on_durable in waiting {
                    on_durable();
                }
                spacing.await;
            }
            if wakeup == Wakeup::ClientDropped {
                return self.sync().await;
            }
        }
    }

    /// Moves all the commands that have come into `batch`.
    async fn wait(
        &self,
        commands: &mut mpsc::UnboundedReceiver<JournalCommand>,
        batch: &mut Vec<JournalCommand>,
    ) -> Wakeup {
        let receive = commands.recv_many(batch, usize::MAX);
        if self.unsynced.is_empty() {
            receive.await;
        } else if self.names.host.timeout(LAZY_SYNC, receive).await.is_none() {
            return Wakeup::Quiet;
        }
        // Only a closed channel gives nothing.
        if batch.is_empty() {
            Wakeup::ClientDropped
        } else {
            Wakeup::Commands
        }
    }

    async fn journal(&mut self, round: u64) -> Result<&mut Journal, DiskError> {
        if self.journals.len() >= OPEN_JOURNALS_MAX && !self.journals.contains_key(&round) {
            self.close_earliest().await?;
        }
        match self.journals.entry(round) {
            Entry::Occupied(entry) => Ok(entry.into_mut()),
            Entry::Vacant(entry) => {
                let (journal, _) = self.names.open(round).await?;
                Ok(entry.insert(journal))
            }
        }
    }

    async fn close_earliest(&mut self) -> Result<(), DiskError> {
        // Closing a journal drops the records that have not been synced.
        if let Some((round, mut journal)) = self.journals.pop_first()
            && self.unsynced.remove(&round)
        {
            journal.sync().await?;
        }
        Ok(())
    }

    async fn sync(&mut self) -> Result<(), DiskError> {
        for round in std::mem::take(&mut self.unsynced) {
            self.journal(round).await?.sync().await?;
        }
        Ok(())
    }

    async fn reread(&mut self, round: u64) -> Result<Vec<JournalRecord>, DiskError> {
        self.sync().await?;
        self.journals.remove(&round);
        // Opening would make one.
        if !self.names.rounds().await?.contains(&round) {
            return Ok(Vec::new());
        }
        let (_, records) = self.names.open(round).await?;
        Ok(records)
    }

    async fn close(&mut self, before: u64, destroy_before: u64) -> Result<(), DiskError> {
        self.sync().await?;
        self.journals = self.journals.split_off(&before);
        if destroy_before == 0 {
            return Ok(());
        }
        let rounds = self.names.rounds().await?;
        for round in rounds.range(..destroy_before.min(before)) {
            let name = self.names.name(*round);
            self.names.host.destroy_journal(&name).await?;
        }
        Ok(())
    }
}
