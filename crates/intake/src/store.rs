//! The sheets that an operator holds, and the list of those that it answers for.

use crate::{KeptSheet, quota::Usage};
use bulkhead_host::Spool;
use bulkhead_primitives::work::{self, Work};
use bulkhead_protocol::sheet::{CheckedSheet, SheetId};
use hashbrown::HashTable;
use std::hash::{BuildHasher, RandomState};

pub(crate) struct Store {
    /// How many of the deployment's shards clear auctions.
    pub shards: u16,
    pub spool: Spool,
    sheets: Vec<KeptSheet>,
    /// By the hash of the sheet's id, which is not kept a second time.
    indexes: HashTable<u32>,
    hasher: RandomState,
}

impl Store {
    pub fn new(shards: u16, spool: Spool) -> Self {
        Self {
            shards,
            spool,
            sheets: Vec::new(),
            indexes: HashTable::new(),
            hasher: RandomState::new(),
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

    pub fn insert(&mut self, sheet: CheckedSheet) -> u32 {
        let index = self.sheets.len() as u32;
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
        self.ids.push(sheet.id());
        self.indexes.push(index);
        self.members.insert(index);
        self.usage.add(sheet.summary());
    }
}
