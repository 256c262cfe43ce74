//! Named, append-only sequences of records that survive a crash.
//!
//! Each is a Commonware journal of one section, so one file of checksummed pages: a group commit is
//! one flush, and a torn tail is cut off when the journal is next opened. Damage to what was synced
//! is an error, and nothing is cut then (`file`).

mod file;

use crate::{
    Host,
    backend::Backends,
    commonware::Context,
    witness::{Comparison, Tally},
};
use bytes::Bytes;
use commonware_codec::{Decode, EncodeSize, RangeCfg, ReadExt, varint::UInt};
use commonware_runtime::{ReadOptions, buffer::paged::CacheRef};
use commonware_storage::journal::{Error, segmented::variable};
use commonware_utils::{NZU16, NZUsize};
use file::{FILE_NAME, JournalFile, PAGE_DATA_BYTES, Tail};
use std::{io, num::NonZeroUsize};

const FOLDER_PREFIX: &str = "journal-";
/// Nothing reads these folders. They are for whoever wants to rescue a damaged journal.
const SET_ASIDE_PREFIX: &str = "damaged-";
const SECTION: u64 = 0;
const BUFFER_BYTES: NonZeroUsize = NZUsize!(256 << 10);

type Records = variable::Journal<Context, Bytes>;

/// The disk failed. Nothing since the last good sync can be counted on, and the node should stop.
#[derive(Debug, Clone, thiserror::Error)]
#[error("journal {journal}: {reason}")]
pub struct DiskError {
    pub journal: String,
    pub reason: String,
    /// The disk works, but no longer holds what was synced to this journal.
    pub is_damage: bool,
}

/// What a look at a journal finds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Condition {
    /// It has all that is known to have been synced.
    Whole,
    Damaged,
    /// It has no file, though a crash may have left its name among [`Host::journals`].
    Absent,
}

fn failure(journal: &str, reason: impl ToString) -> DiskError {
    DiskError {
        journal: journal.into(),
        reason: reason.to_string(),
        is_damage: false,
    }
}

/// An open journal. Only one may be open under each name.
pub struct Journal {
    host: Host,
    name: String,
    /// Away during a sync, and for ever after one that failed or was cancelled.
    open: Option<(JournalFile, Records)>,
    pending: Vec<Bytes>,
    /// Of the records that have been written. `None` unless the witness watches this journal.
    tally: Option<Box<Tally>>,
}

impl Host {
    /// Opens a journal, made empty if there was none, and gives its records, all of them durable,
    /// even those that an earlier process failed to sync. For that it writes the whole file again.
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
        let failed = |error: io::Error| failure(name, error);
        let mut comparison = self.shared.witness.opening(name)?;
        let mut file = self.undamaged_file(name, Tail::MayBeTorn).await?;
        self.wait_for_disk(file.write_back())
            .await
            .map_err(failed)?;
        let records = self
            .replay(name, &mut file, compared(&mut comparison, take))
            .await?;
        note_synced(name, &mut file, &records).await?;
        Ok(Journal {
            host: self.clone(),
            name: name.into(),
            open: Some((file, records)),
            pending: vec![],
            tally: self.shared.witness.opened(name, comparison)?,
        })
    }

    /// The records of a journal that is known to have been synced after its last append. This does
    /// not write it again.
    pub async fn read_finished_journal(&self, name: &str) -> Result<Vec<Bytes>, DiskError> {
        let mut found = Vec::new();
        self.replay_finished_journal(name, |record| found.push(record))
            .await?;
        Ok(found)
    }

    /// The same for a journal that may not fit in memory.
    pub async fn replay_finished_journal(
        &self,
        name: &str,
        take: impl FnMut(Bytes),
    ) -> Result<(), DiskError> {
        let mut comparison = self.shared.witness.opening(name)?;
        let mut file = self.undamaged_file(name, Tail::Synced).await?;
        let records = self
            .replay(name, &mut file, compared(&mut comparison, take))
            .await?;
        note_synced(name, &mut file, &records).await?;
        self.shared.witness.opened(name, comparison).map(drop)
    }

    /// One record of a finished journal, and how many it has. All but the last must be `full_bytes`
    /// long, so that no other has to be read. `None` if there are not that many.
    pub async fn read_finished_record(
        &self,
        name: &str,
        full_bytes: usize,
        number: u32,
    ) -> Result<Option<(Bytes, u32)>, DiskError> {
        let failed = |error: io::Error| failure(name, error);
        let damaged = || DiskError {
            is_damage: true,
            ..failure(name, "it is damaged")
        };
        let file = self.journal_file(name).await?;
        let total_bytes = file.finished_bytes().await.map_err(failed)?;
        let total_bytes = total_bytes.ok_or_else(damaged)?;
        // The library writes an item's size, and then the item: the record's length and its bytes.
        let item_bytes = full_bytes.encode_size() + full_bytes;
        let stride = (UInt(item_bytes as u32).encode_size() + item_bytes) as u64;
        let start = u64::from(number) * stride;
        if start >= total_bytes {
            return Ok(None);
        }
        let stretch = file.read_stretch(start..total_bytes.min(start + stride));
        let mut item = stretch.await.map_err(failed)?.ok_or_else(damaged)?;
        let size = UInt::<u32>::read(&mut item).map_err(|_| damaged())?;
        if size.0 as usize != item.len() {
            return Err(damaged());
        }
        let record = Bytes::decode_cfg(item, &RangeCfg::from(..)).map_err(|_| damaged())?;
        Ok(Some((record, total_bytes.div_ceil(stride) as u32)))
    }

    /// Looks at a journal that is not open, and changes nothing.
    pub async fn check_journal(&self, name: &str) -> Result<Condition, DiskError> {
        let files = match self.backends().disk.list(&folder(name)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            outcome => outcome.map_err(|error| failure(name, error))?,
        };
        if !files.iter().any(|file| file == FILE_NAME) {
            return Ok(Condition::Absent);
        }
        match self.undamaged_file(name, Tail::MayBeTorn).await {
            Ok(_) => Ok(Condition::Whole),
            Err(error) if error.is_damage => Ok(Condition::Damaged),
            Err(error) => Err(error),
        }
    }

    /// Empties a journal that is not open, once a copy of its file is durable in a folder
    /// `damaged-NAME`. The journal exists throughout.
    pub async fn set_journal_aside(&self, name: &str) -> Result<(), DiskError> {
        let file = self.copy_aside(name).await?;
        file.clear().await.map_err(|error| failure(name, error))
    }

    /// The same, but the journal keeps the records that come before its first bad page. It then
    /// looks whole, as an old copy of it would.
    pub async fn salvage_journal(&self, name: &str) -> Result<(), DiskError> {
        let file = self.copy_aside(name).await?;
        let reset = file.reset_header().await;
        reset.map_err(|error| failure(name, error))
    }

    async fn copy_aside(&self, name: &str) -> Result<JournalFile, DiskError> {
        let file = self.journal_file(name).await?;
        let disk = &self.backends().disk;
        let aside = format!("{SET_ASIDE_PREFIX}{name}");
        let copying = async {
            // An earlier copy is never written over.
            let mut number = 0;
            let copy = loop {
                let (copy, length) = disk.open(&aside, &number.to_string()).await?;
                if length == 0 {
                    break copy;
                }
                number += 1;
            };
            if let Err(error) = file.copy_to(&*copy).await {
                // Or each start on a disk that is nearly full would leave another part.
                copy.resize(0).await.ok();
                return Err(error);
            }
            Ok(())
        };
        copying.await.map_err(|error| failure(name, error))?;
        Ok(file)
    }

    async fn journal_file(&self, name: &str) -> Result<JournalFile, DiskError> {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        if !name.bytes().all(is_plain) {
            return Err(failure(name, "that is not a journal's name"));
        }
        let folder = folder(name);
        let file = self
            .wait_for_disk(JournalFile::open(&*self.backends().disk, &folder))
            .await;
        file.map_err(|error| failure(name, error))
    }

    async fn undamaged_file(&self, name: &str, tail: Tail) -> Result<JournalFile, DiskError> {
        let file = self.journal_file(name).await?;
        let is_damaged = file.is_damaged(tail).await;
        if is_damaged.map_err(|error| failure(name, error))? {
            let reason = "it is damaged, or was written by an older release. Nothing has been cut \
                          off it. Keep this folder, and go on with a new one";
            return Err(DiskError {
                is_damage: true,
                ..failure(name, reason)
            });
        }
        Ok(file)
    }

    async fn replay(
        &self,
        name: &str,
        file: &mut JournalFile,
        take: impl FnMut(Bytes),
    ) -> Result<Records, DiskError> {
        let on_pages = Host::new(Backends {
            disk: file.pages().await.map_err(|error| failure(name, error))?,
            ..self.backends().clone()
        });
        let records = replay(Context::new(&on_pages), folder(name), take).await;
        records.map_err(|error| failure(name, error))
    }

    /// The names of all journals, sorted. A crash while one was being made or removed may have left
    /// only its name, which opens as an empty journal.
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

    /// Durably makes a journal whose name says all that there is to say.
    pub async fn mark_journal(&self, name: &str) -> Result<(), DiskError> {
        let (mut journal, _) = self.open_journal(name).await?;
        // The witness would not miss a journal without records.
        journal.append(Bytes::from_static(b"mark"));
        journal.sync().await
    }

    /// Durably removes a journal that is not open, if there is one.
    pub async fn destroy_journal(&self, name: &str) -> Result<(), DiskError> {
        self.shared.witness.destroying(name)?;
        let folder = folder(name);
        match self
            .wait_for_disk(self.backends().disk.remove(&folder, None))
            .await
        {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            outcome => outcome.map_err(|error| failure(name, error))?,
        }
        self.shared.witness.destroyed(name)
    }
}

fn folder(name: &str) -> String {
    format!("{FOLDER_PREFIX}{name}")
}

/// Shows each record to the witness before it is taken.
fn compared(
    comparison: &mut Option<Box<Comparison>>,
    mut take: impl FnMut(Bytes),
) -> impl FnMut(Bytes) {
    move |record| {
        if let Some(comparison) = comparison {
            comparison.add(&record);
        }
        take(record);
    }
}

async fn replay(
    context: Context,
    partition: String,
    mut take: impl FnMut(Bytes),
) -> Result<Records, Error> {
    let config = variable::Config {
        partition,
        compression: None,
        codec_config: RangeCfg::from(..),
        // Records are read only once, so none is cached.
        page_cache: CacheRef::new(NZU16!(PAGE_DATA_BYTES), NZUsize!(1)),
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

async fn note_synced(
    name: &str,
    file: &mut JournalFile,
    records: &Records,
) -> Result<(), DiskError> {
    let record_bytes = records
        .size(SECTION)
        .map_err(|error| failure(name, error))?;
    let noted = file.note_synced(record_bytes).await;
    noted.map_err(|error| failure(name, error))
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
        let host = self.host.clone();
        host.wait_for_disk(self.commit()).await
    }

    async fn commit(&mut self) -> Result<(), DiskError> {
        let failed = |error: Error| failure(&self.name, error);
        let (mut file, mut records) = self
            .open
            .take()
            .ok_or_else(|| failure(&self.name, "an earlier sync did not finish"))?;
        for record in std::mem::take(&mut self.pending) {
            if let Some(tally) = &mut self.tally {
                tally.add(&record);
            }
            (records, _, _) = records.append(SECTION, &record).await.map_err(failed)?;
        }
        // The last pages, their flush and the header then go to the disk's thread together.
        file.defer();
        let records = records.sync_all().await.map_err(failed)?;
        note_synced(&self.name, &mut file, &records).await?;
        // Only now, so that the witness never counts what a failed sync has left.
        if let Some(tally) = &self.tally {
            self.host.shared.witness.synced(&self.name, tally)?;
        }
        self.open = Some((file, records));
        Ok(())
    }

    /// Durably removes the journal.
    pub async fn destroy(mut self) -> Result<(), DiskError> {
        self.open = None;
        self.host.destroy_journal(&self.name).await
    }
}
