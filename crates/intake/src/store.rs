//! The sheets that an operator holds, and the list of those that it answers for.

use crate::{KeptSheet, quota::Usage};
use bulkhead_host::{DiskError, Spool, Spooled};
use bulkhead_primitives::{
    Party, codec,
    work::{self, Work},
};
use bulkhead_protocol::{
    sheet::{CheckedSheet, SheetId},
    sighting::SheetSighting,
};
use bytes::Bytes;
use hashbrown::HashTable;
use std::{
    collections::HashMap,
    hash::{BuildHasher, RandomState},
};

pub(crate) struct Store {
    /// How many of the deployment's shards clear auctions.
    pub shards: u16,
    pub spool: Spool,
    sheets: Vec<KeptSheet>,
    /// For each sheet that is sighted, the encoded evidence.
    sightings: Vec<Option<Spooled>>,
    /// By the hash of the sheet's id, which is not kept a second time.
    indexes: HashTable<u32>,
    hasher: RandomState,
    by_party: HashMap<Party, Vec<u32>>,
}

impl Store {
    pub fn new(shards: u16, spool: Spool) -> Self {
        Self {
            shards,
            spool,
            sheets: Vec::new(),
            sightings: Vec::new(),
            indexes: HashTable::new(),
            hasher: RandomState::new(),
            by_party: HashMap::new(),
        }
    }

    pub fn sheets(&self) -> &[KeptSheet] {
        &self.sheets
    }

    pub fn at(&self, index: u32) -> &KeptSheet {
        &self.sheets[index as usize]
    }

    pub fn index(&self, id: &SheetId) -> Option<u32> {
        work::charge(Work::Lookup, 1);
        self.indexes
            .find(self.hasher.hash_one(id), |&index| {
                self.at(index).id() == *id
            })
            .copied()
    }

    pub fn indexes_of(&self, party: Party) -> &[u32] {
        self.by_party.get(&party).map_or(&[], Vec::as_slice)
    }

    pub fn is_sighted(&self, index: u32) -> bool {
        self.sightings[index as usize].is_some()
    }

    /// The sheet's index, if it is here with its sightings. No other may be in a book or a copy.
    pub fn sighted_index(&self, id: &SheetId) -> Option<u32> {
        self.index(id).filter(|index| self.is_sighted(*index))
    }

    /// `None` if the sheet is not sighted. It may block for as long as the disk takes.
    pub fn sightings(&self, index: u32) -> Result<Option<Vec<SheetSighting>>, DiskError> {
        let Some(spooled) = &self.sightings[index as usize] else {
            return Ok(None);
        };
        let sightings = codec::decode(&spooled.read()?).map_err(DiskError::of_scratch)?;
        Ok(Some(sightings))
    }

    pub fn set_sightings(&mut self, index: u32, sightings: &[SheetSighting]) {
        // The encoder's buffer is up to twice as long, which the spool's budget would not count.
        let bytes = Bytes::copy_from_slice(&codec::encode(sightings));
        self.sightings[index as usize] = Some(self.spool.keep(bytes));
    }

    pub fn insert(&mut self, sheet: CheckedSheet) -> u32 {
        let index = self.sheets.len() as u32;
        let party = sheet.header.party;
        self.by_party.entry(party).or_default().push(index);
        self.sightings.push(None);
        self.sheets
            .push(KeptSheet::new(sheet, self.shards, &self.spool));
        let hash = |index: &u32| self.hasher.hash_one(self.sheets[*index as usize].id());
        self.indexes.insert_unique(hash(&index), index, hash);
        index
    }
}

/// Some of the store's sheets.
#[derive(Default)]
pub(crate) struct Indexes(Vec<bool>);

impl Indexes {
    pub fn contains(&self, index: u32) -> bool {
        self.0.get(index as usize) == Some(&true)
    }

    /// Whether the index is new.
    pub fn insert(&mut self, index: u32) -> bool {
        self.0.resize(self.0.len().max(index as usize + 1), false);
        !std::mem::replace(&mut self.0[index as usize], true)
    }
}

/// This operator's own book.
#[derive(Default)]
pub(crate) struct Book {
    pub ids: Vec<SheetId>,
    pub indexes: Vec<u32>,
    pub members: Indexes,
    /// Of the book, and of the sheets that are pending.
    pub usage: Usage,
    pub journaled: usize,
    /// Peers are shown no more than this, so a crash never leaves them knowing more than we do.
    pub synced: usize,
    pub announced: usize,
}

impl Book {
    pub fn len(&self) -> usize {
        self.ids.len()
    }

    pub fn push(&mut self, index: u32, sheet: &KeptSheet) {
        self.usage.add(sheet.summary());
        self.push_charged(index, sheet);
    }

    /// For a sheet that `usage` counts already.
    pub fn push_charged(&mut self, index: u32, sheet: &KeptSheet) {
        self.ids.push(sheet.id());
        self.indexes.push(index);
        self.members.insert(index);
    }
}
