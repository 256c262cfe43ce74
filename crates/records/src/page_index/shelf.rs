//! The indexes for which memory has no room, in a scratch file.
//!
//! Each is written once, however often it comes and goes. So the file takes some 44 bytes for each
//! auction of a stored record, what each reader may read, and the ends of its long pages.

use super::{PageIndex, USE_TIME};
use bulkhead_host::{DiskError, Host, Spool, SpoolBudget, Spooled};
use bulkhead_primitives::{Instant, Party, Window, codec, merkle};
use serde::de::DeserializeOwned;
use std::collections::BTreeMap;

pub struct Shelf {
    spool: Spool,
    indexes: BTreeMap<Window, ShelvedIndex>,
    last_used: Instant,
}

#[derive(Clone)]
pub struct ShelvedIndex {
    tables: Spooled,
    /// Apart from the tables, since an index gains them as it is used.
    long_pages: BTreeMap<(u32, Party), Spooled>,
    readers: BTreeMap<Party, Spooled>,
    record_bytes: u64,
    rewrites: u64,
}

impl Shelf {
    pub fn new(host: &Host) -> Self {
        Self {
            spool: host.spool(&SpoolBudget::new(0)),
            indexes: BTreeMap::new(),
            last_used: host.now(),
        }
    }

    /// The disk gets its room back only when the whole shelf is dropped.
    pub fn is_stale(&self, rewrites: u64, now: Instant) -> bool {
        now.since(self.last_used) >= USE_TIME
            || self.indexes.values().any(|it| it.rewrites != rewrites)
    }

    pub fn find(&mut self, window: Window, rewrites: u64, now: Instant) -> Option<ShelvedIndex> {
        let shelved = self.indexes.get(&window)?;
        self.last_used = now;
        (shelved.rewrites == rewrites).then(|| shelved.clone())
    }

    pub async fn put(&mut self, host: &Host, window: Window, index: PageIndex) {
        let earlier = self.find(window, index.rewrites, host.now());
        let spool = self.spool.clone();
        let write = move || ShelvedIndex::write(&spool, &index, earlier);
        self.indexes.insert(window, host.compute(write).await);
        self.last_used = host.now();
    }
}

impl ShelvedIndex {
    /// Writes only what the `earlier` copy lacks.
    fn write(spool: &Spool, index: &PageIndex, earlier: Option<Self>) -> Self {
        let leaves = index.tree.leaves();
        let tables = (
            &index.attestation,
            &index.auctions,
            &index.boundaries,
            leaves,
            index.is_public,
        );
        let mut shelved = earlier.unwrap_or_else(|| Self {
            tables: spool.keep(codec::encode(&tables)),
            long_pages: BTreeMap::new(),
            readers: BTreeMap::new(),
            record_bytes: index.record_bytes,
            rewrites: index.rewrites,
        });
        for (place, page) in &index.long_pages {
            let entry = shelved.long_pages.entry(*place);
            entry.or_insert_with(|| spool.keep(codec::encode(page)));
        }
        for (party, readable) in &index.readers {
            let entry = shelved.readers.entry(*party);
            entry.or_insert_with(|| spool.keep(codec::encode(readable)));
        }
        shelved
    }

    pub fn size_bytes(&self) -> usize {
        let parts = self
            .long_pages
            .values()
            .chain(self.readers.values())
            .chain([&self.tables]);
        parts.map(Spooled::size_bytes).sum()
    }

    /// It blocks for as long as the disk takes.
    pub fn read(&self) -> Result<PageIndex, DiskError> {
        let (attestation, auctions, boundaries, leaves, is_public) = decode(&self.tables)?;
        let mut long_pages = BTreeMap::new();
        for (place, page) in &self.long_pages {
            long_pages.insert(*place, decode(page)?);
        }
        let mut readers = BTreeMap::new();
        for (party, readable) in &self.readers {
            readers.insert(*party, decode(readable)?);
        }
        Ok(PageIndex {
            is_public,
            readers,
            attestation,
            auctions,
            boundaries,
            tree: merkle::Tree::new(leaves),
            long_pages,
            record_bytes: self.record_bytes,
            rewrites: self.rewrites,
        })
    }
}

fn decode<T: DeserializeOwned>(spooled: &Spooled) -> Result<T, DiskError> {
    codec::decode(&spooled.read()?).map_err(DiskError::of_scratch)
}
