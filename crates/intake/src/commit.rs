//! One group commit: records for the journal, and what must wait until they are synced.

use crate::{Effect, messages::Record};
use bulkhead_primitives::codec;
use bytes::Bytes;
use std::mem;

/// Records share an item of the journal up to this size, and a larger one has its own. To frame and
/// hash an item costs more than to make a small record.
const ITEM_BYTES: usize = 8 << 10;

/// Records for the journal, and what must wait until they are synced.
#[derive(Default)]
pub struct Commit {
    items: Vec<Bytes>,
    /// The item that is being filled.
    draft: Vec<u8>,
    /// Some record must not wait for others.
    is_urgent: bool,
    pub(crate) book_sheets: usize,
    /// By index in the store.
    pub(crate) receipts: Vec<u32>,
    pub(crate) effects: Vec<Effect>,
}

impl Commit {
    pub fn records(&self) -> &[Bytes] {
        &self.items
    }

    pub(crate) fn write(&mut self, record: &Record) {
        self.write_ahead(record);
        self.is_urgent = true;
    }

    /// For sheets and sightings, and gives the record's bytes. Nothing rests on those alone, so they
    /// wait for the book or the ack that needs them, and share its sync.
    pub(crate) fn write_ahead(&mut self, record: &Record) -> &[u8] {
        let start = self.draft.len();
        codec::append(&mut self.draft, record);
        if self.draft.len() <= ITEM_BYTES {
            return &self.draft[start..];
        }
        self.finish_item(start);
        &self.draft
    }

    /// What was written ahead waits no longer.
    pub(crate) fn hurry(&mut self) {
        self.is_urgent = self.has_records();
    }

    pub(crate) fn has_records(&self) -> bool {
        !self.items.is_empty() || !self.draft.is_empty()
    }

    /// Takes all that has gathered, if any of it is waiting for a sync.
    pub(crate) fn take_if_due(&mut self) -> Option<Self> {
        if !self.is_urgent && self.receipts.is_empty() && self.effects.is_empty() {
            return None;
        }
        self.finish_item(self.draft.len());
        Some(mem::take(self))
    }

    fn finish_item(&mut self, end: usize) {
        if end > 0 {
            self.items.push(Bytes::copy_from_slice(&self.draft[..end]));
            self.draft.drain(..end);
        }
    }
}
