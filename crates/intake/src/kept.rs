//! A sheet that an operator holds, in memory or in a scratch file.
//!
//! No limit may refuse a sheet that is in a peer's book, since it may be saved. And a party that
//! sends the operators different sheets fills several quotas. So what an operator holds is bounded only by
//! its disk, and once its spool's budget is used up, memory has no more of a sheet than its entry
//! in the index.

use bulkhead_host::{DiskError, Extent, Spool};
use bulkhead_primitives::{Digest, Party, codec};
use bulkhead_protocol::{
    account::KeyBytes,
    room::Summary,
    sheet::{CheckedSheet, Sheet, SheetId},
};
use std::sync::Arc;

/// Cheap to clone.
#[derive(Clone)]
pub struct KeptSheet(Arc<Entry>);

struct Entry {
    id: SheetId,
    summary: Summary,
    location: Location,
}

enum Location {
    Memory(CheckedSheet),
    Disk(Extent),
}

/// A sheet's weight leaves out its digests, and the allocations of its parts.
pub(crate) fn memory_bytes(sheet: &Sheet) -> u64 {
    sheet.weight_bytes() + 256
}

impl KeptSheet {
    /// About what a sheet takes even when it is on disk: this, where its sightings are, and its
    /// index in a book and in the lists of sheets. At most, in a deployment with so many shards.
    pub fn index_bytes(shards: u16) -> u64 {
        360 + u64::from(shards) * size_of::<(u16, u16)>() as u64
    }

    pub fn new(sheet: CheckedSheet, shards: u16, spool: &Spool) -> Self {
        let summary = Summary::of(&sheet, shards);
        Self::with_summary(sheet, summary, spool)
    }

    pub(crate) fn with_summary(sheet: CheckedSheet, summary: Summary, spool: &Spool) -> Self {
        let id = sheet.id();
        let encode = || codec::encode(&(sheet.header_digest(), &*sheet));
        let location = match spool.spill(memory_bytes(&sheet), encode) {
            Some(extent) => Location::Disk(extent),
            None => Location::Memory(sheet),
        };
        Self(Arc::new(Entry {
            id,
            summary,
            location,
        }))
    }

    pub fn id(&self) -> SheetId {
        self.0.id
    }

    pub fn later_key(&self) -> Option<&KeyBytes> {
        self.summary().later_key.as_deref()
    }

    pub fn summary(&self) -> &Summary {
        &self.0.summary
    }

    pub fn party(&self) -> Party {
        self.0.summary.party
    }

    /// It may block for as long as the disk takes.
    pub fn read(&self) -> Result<CheckedSheet, DiskError> {
        match &self.0.location {
            Location::Memory(sheet) => Ok(sheet.clone()),
            Location::Disk(extent) => {
                let (header_digest, sheet): (Digest, Sheet) =
                    codec::decode(&extent.read()?).map_err(DiskError::of_scratch)?;
                Ok(CheckedSheet::from_own_scratch(
                    sheet,
                    self.0.id,
                    header_digest,
                ))
            }
        }
    }
}
