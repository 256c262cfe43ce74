//! Named, append-only sequences of records that survive a crash.
//!
//! Each is a Commonware journal of one section, so one file of checksummed pages: a group commit is
//! one flush, and a torn tail is cut off when the journal is next opened.

use crate::{Host, commonware::Context};
use bytes::Bytes;
use commonware_codec::RangeCfg;
use commonware_runtime::{ReadOptions, Storage, buffer::paged::CacheRef};
use commonware_storage::journal::{Error, segmented::variable};
use commonware_utils::{NZU16, NZUsize};
use std::{io, num::NonZeroUsize};

const FOLDER_PREFIX: &str = "journal-";
const SECTION: u64 = 0;
const BUFFER_BYTES: NonZeroUsize = NZUsize!(256 << 10);

type Records = variable::Journal<Context, Bytes>;

/// The disk failed. Nothing since the last good sync can be counted on, and the node should stop.
#[derive(Debug, Clone, thiserror::Error)]
#[error("journal {journal}: {reason}")]
pub struct DiskError {
    pub journal: String,
    pub reason: String,
}

fn failure(journal: &str, reason: impl ToString) -> DiskError {
    DiskError {
        journal: journal.into(),
        reason: reason.to_string(),
    }
}

/// An open journal. Only one may be open under each name.
pub struct Journal {
    host: Host,
    name: String,
    /// Away during a sync, and for ever after one that failed or was cancelled.
    records: Option<Records>,
    pending: Vec<Bytes>,
}

impl Host {
    /// Opens a journal, made empty if there was none, and gives its records, all of them durable.
    /// A name is made of letters, digits, `-` and `_`.
    pub async fn open_journal(&self, name: &str) -> Result<(Journal, Vec<Bytes>), DiskError> {
        let mut found = Vec::new();
        let journal = self
            .replay_journal(name, |record| found.push(record))
            .await?;
        Ok((journal, found))
    }

    /// The same for a journal that may not fit in memory. It gives the records one by one.
    pub async fn replay_journal(
        &self,
        name: &str,
        take: impl FnMut(Bytes),
    ) -> Result<Journal, DiskError> {
        let records = replay(Context::new(self), folder(name), take)
            .await
            .map_err(|e| failure(name, e))?;
        Ok(Journal {
            host: self.clone(),
            name: name.into(),
            records: Some(records),
            pending: vec![],
        })
    }

    /// The names of all journals, sorted.
    pub async fn journals(&self) -> Result<Vec<String>, DiskError> {
        let folders = self
            .backends()
            .disk
            .folders()
            .await
            .map_err(|error| failure("*", error))?;
        Ok(folders
            .iter()
            .filter_map(|folder| Some(folder.strip_prefix(FOLDER_PREFIX)?.into()))
            .collect())
    }

    /// Durably removes a journal that is not open, if there is one.
    pub async fn destroy_journal(&self, name: &str) -> Result<(), DiskError> {
        match self.backends().disk.remove(&folder(name), None).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome.map_err(|error| failure(name, error)),
        }
    }
}

fn folder(name: &str) -> String {
    format!("{FOLDER_PREFIX}{name}")
}

async fn replay(
    context: Context,
    partition: String,
    mut take: impl FnMut(Bytes),
) -> Result<Records, Error> {
    // Making the file now keeps that cost out of the first commit.
    context.open(&partition, &SECTION.to_be_bytes()).await?;
    let config = variable::Config {
        partition,
        compression: None,
        codec_config: RangeCfg::from(..),
        // With its checksums, a page is 4 KiB. Records are read only once, so none is cached.
        page_cache: CacheRef::new(NZU16!(4084), NZUsize!(1)),
        write_buffer: BUFFER_BYTES,
    };
    let records = Records::init(context, config).await?;
    let mut replay = records
        .replay(SECTION, 0, BUFFER_BYTES, ReadOptions::default())
        .await?;
    while let Some(item) = replay.next().await {
        let (_section, _offset, _size, record) = item?;
        take(record);
    }
    replay.finish()
}

impl Journal {
    /// Adds a record, in memory only until the next [`Self::sync`].
    pub fn append(&mut self, record: Bytes) {
        self.pending.push(record);
    }

    /// Makes every record appended so far durable, with one flush.
    ///
    /// After a sync that failed or was cancelled, every later one fails: a kernel may forget the
    /// pages that it could not write, and then report the next flush as a success.
    pub async fn sync(&mut self) -> Result<(), DiskError> {
        let failed = |error: Error| failure(&self.name, error);
        let mut records = self
            .records
            .take()
            .ok_or_else(|| failure(&self.name, "an earlier sync did not finish"))?;
        for record in std::mem::take(&mut self.pending) {
            (records, _, _) = records.append(SECTION, &record).await.map_err(failed)?;
        }
        self.records = Some(records.sync_all().await.map_err(failed)?);
        Ok(())
    }

    /// Durably removes the journal.
    pub async fn destroy(mut self) -> Result<(), DiskError> {
        self.records = None;
        self.host.destroy_journal(&self.name).await
    }
}
