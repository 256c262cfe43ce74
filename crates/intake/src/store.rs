//! The sheets that an operator holds, and the list of those that it answers for.

use crate::{KeptSheet, quota::Usage};
use bulkhead_host::Spool;
use bulkhead_primitives::work::{self, Work};
use bulkhead_protocol::sheet::{CheckedSheet, SheetId};
use hashbrown::HashTable;
use std::hash::{BuildHasher, RandomState};

pub(crate) struct Store {
    pub spool: Spool,
    sheets: Vec<KeptSheet>,
    /// By the hash of the sheet's id, which is not kept a second time.
    places: HashTable<u32>,
    hasher: RandomState,
}

impl Store {
    pub fn new(spool: Spool) -> Self {
        Self { spool, sheets: Vec::new(), places: HashTable::new(), hasher: RandomState::new() }
    }

    pub fn sheets(&self) -> &[KeptSheet] {
        &self.sheets
    }

    pub fn at(&self, place: u32) -> &KeptSheet {
        &self.sheets[place as usize]
    }

    pub fn place(&self, id: &SheetId) -> Option<u32> {
        work::charge(Work::Lookup, 1);
        self.places.find(self.hasher.hash_one(id), |&place| self.at(place).id() == *id).copied()
    }

    pub fn insert(&mut self, sheet: CheckedSheet) -> u32 {
        let place = self.sheets.len() as u32;
        self.sheets.push(KeptSheet::new(sheet, &self.spool));
        let hash = |place: &u32| self.hasher.hash_one(self.sheets[*place as usize].id());
        self.places.insert_unique(hash(&place), place, hash);
        place
    }
}

/// Some of the store's sheets.
#[derive(Default)]
pub(crate) struct Places(Vec<bool>);

impl Places {
    pub fn contains(&self, place: u32) -> bool {
        self.0.get(place as usize) == Some(&true)
    }

    /// Whether the place is new.
    pub fn insert(&mut self, place: u32) -> bool {
        self.0.resize(self.0.len().max(place as usize + 1), false);
        !std::mem::replace(&mut self.0[place as usize], true)
    }
}

/// This operator's own book.
#[derive(Default)]
pub(crate) struct Book {
    pub ids: Vec<SheetId>,
    pub places: Vec<u32>,
    pub members: Places,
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

    pub fn push(&mut self, place: u32, sheet: &KeptSheet) {
        self.ids.push(sheet.id());
        self.places.push(place);
        self.members.insert(place);
        self.usage.add(sheet.summary());
    }
}
