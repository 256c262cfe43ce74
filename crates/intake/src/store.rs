//! The sheets that an operator holds, and the list of those that it answers for.

use crate::quota::Usage;
use bulkhead_primitives::work::{self, Work};
use bulkhead_protocol::sheet::{CheckedSheet, SheetId};
use std::collections::HashMap;

#[derive(Default)]
pub(crate) struct Store {
    sheets: Vec<CheckedSheet>,
    places: HashMap<SheetId, u32>,
}

impl Store {
    pub fn sheets(&self) -> &[CheckedSheet] {
        &self.sheets
    }

    pub fn at(&self, place: u32) -> &CheckedSheet {
        &self.sheets[place as usize]
    }

    pub fn place(&self, id: &SheetId) -> Option<u32> {
        work::charge(Work::Lookup, 1);
        self.places.get(id).copied()
    }

    pub fn insert(&mut self, sheet: CheckedSheet) -> u32 {
        let place = self.sheets.len() as u32;
        self.places.insert(sheet.id(), place);
        self.sheets.push(sheet);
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

    pub fn push(&mut self, place: u32, sheet: &CheckedSheet) {
        self.ids.push(sheet.id());
        self.places.push(place);
        self.members.insert(place);
        self.usage.add(sheet);
    }
}
