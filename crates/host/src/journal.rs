//! Named, append-only sequences of records that survive a crash.

use crate::{Host, backend::File};
use bulkhead_primitives::Digest;
use bytes::{Buf, Bytes};
use std::{io, sync::Arc};

const FOLDER: &str = "journals";

/// The disk failed. Nothing since the last good sync can be counted on, and the node should stop.
#[derive(Debug, Clone, thiserror::Error)]
#[error("journal {journal}: {reason}")]
pub struct DiskError {
    pub journal: String,
    pub reason: String,
}

/// An open journal. Only one may be open under each name.
pub struct Journal {
    host: Host,
    name: String,
    /// Away during a sync, and for ever after one that failed or was cancelled.
    file: Option<Arc<dyn File>>,
    length: u64,
    pending: Vec<u8>,
}

fn failure(journal: &str, reason: impl ToString) -> DiskError {
    DiskError { journal: journal.into(), reason: reason.to_string() }
}

impl Host {
    /// Opens a journal, made empty if there was none, and gives its records, all of them durable.
    /// A name is made of letters, digits, `-` and `_`.
    pub async fn open_journal(&self, name: &str) -> Result<(Journal, Vec<Bytes>), DiskError> {
        let failed = |error: io::Error| failure(name, error);
        let (file, size) = self.backends().disk.open(FOLDER, name).await.map_err(failed)?;
        let mut rest = Bytes::from(file.read(0, size as usize).await.map_err(failed)?);
        let (mut records, mut length) = (Vec::new(), 0);
        while let Ok(size) = rest.try_get_u32_le().map(|size| size as usize) {
            if rest.len() < size + 32 || rest[size..size + 32] != Digest::of_bytes(&rest[..size]).0 {
                break;
            }
            records.push(rest.split_to(size));
            rest.advance(32);
            length += size as u64 + 36;
        }
        file.resize(length).await.map_err(failed)?;
        Ok((
            Journal { host: self.clone(), name: name.into(), file: Some(file), length, pending: vec![] },
            records,
        ))
    }

    /// The names of all journals, sorted.
    pub async fn journals(&self) -> Result<Vec<String>, DiskError> {
        match self.backends().disk.list(FOLDER).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
            names => names.map_err(|error| failure("*", error)),
        }
    }

    /// Durably removes a journal that is not open, if there is one.
    pub async fn destroy_journal(&self, name: &str) -> Result<(), DiskError> {
        match self.backends().disk.remove(FOLDER, Some(name)).await {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            outcome => outcome.map_err(|error| failure(name, error)),
        }
    }
}

impl Journal {
    /// Adds a record, in memory only until the next [`Self::sync`].
    pub fn append(&mut self, record: Bytes) {
        self.pending.extend((record.len() as u32).to_le_bytes());
        self.pending.extend(&record[..]);
        self.pending.extend(Digest::of_bytes(&record).0);
    }

    /// Makes every record appended so far durable, with one write and one flush.
    ///
    /// After a sync that failed or was cancelled, every later one fails: a kernel may forget the pages
    /// that it could not write, and then report the next flush as a success.
    pub async fn sync(&mut self) -> Result<(), DiskError> {
        let file = self.file.take().ok_or_else(|| failure(&self.name, "an earlier sync did not finish"))?;
        let bytes = Bytes::from(std::mem::take(&mut self.pending));
        let offset = self.length;
        self.length += bytes.len() as u64;
        file.write(offset, bytes).await.map_err(|error| failure(&self.name, error))?;
        file.sync().await.map_err(|error| failure(&self.name, error))?;
        self.file = Some(file);
        Ok(())
    }

    /// Durably removes the journal.
    pub async fn destroy(self) -> Result<(), DiskError> {
        self.host.destroy_journal(&self.name).await
    }
}
