//! Sheets that come just after our close.
//!
//! A sheet that is sent in the last moment is sighted at some operators before the close, and reaches
//! others after it. The latter need it all the same, to hold the books of the former, and fetching it would cost
//! two hops. So they keep it.
//!
//! A late sheet is kept, not booked. It must fit a quota, but stays in memory and apart
//! from the store until some peer's book lists it and its sightings are here, and then it is as if we had fetched it. It never
//! enters our own book by this way, and gets a receipt only if the log counts it. Whatever is not
//! kept can still be fetched.

use crate::{Intake, Summary, early::EarlySightings, kept, quota::Usage};
use bulkhead_primitives::work::{self, Work};
use bulkhead_protocol::{
    ledger::Ledger,
    sheet::{CheckedSheet, Stamp},
};
use std::collections::HashMap;

#[derive(Default)]
pub(crate) struct LateSheets {
    sheets: HashMap<Stamp, CheckedSheet>,
    /// Of all that were ever kept. It is a quota of its own, so a party whose book is full can
    /// still be late.
    usage: Usage,
}

impl LateSheets {
    /// Without its sightings the sheet is of no use, and has to be fetched like any other.
    pub fn take(
        &mut self,
        id: &Stamp,
        sightings: &EarlySightings,
        ledger: &Ledger,
    ) -> Option<(Stamp, CheckedSheet)> {
        work::charge(Work::Lookup, 1);
        let shard = self.sheets.get(id)?.header.shard;
        if !sightings.suffice_for(id, shard, ledger.roster()) {
            return None;
        }
        self.sheets.remove_entry(id)
    }
}

impl Intake {
    pub(crate) fn keep_late_sheet(&mut self, sheet: CheckedSheet, ledger: &Ledger) {
        if !self.sealing.closed || self.sealing.counted.is_some() {
            return;
        }
        let stamp = sheet.stamp();
        if self.store.index(&stamp).is_some() || self.late.sheets.contains_key(&stamp) {
            return;
        }
        let summary = Summary::of(&sheet, self.store.shards);
        let is_wanted = self.objection(&summary, &self.late.usage, ledger).is_none();
        if is_wanted && self.store.spool.reserve(kept::memory_bytes(&sheet)) {
            self.late.usage.add(&summary);
            self.late.sheets.insert(stamp, sheet);
        }
    }

    /// Moves each copy on as far as the late sheets take it. They go into the store, and so onto
    /// the disk before any ack.
    ///
    /// This runs after every message, so it looks only at the next sheet that each copy lacks. A
    /// cheater's book may list tens of thousands that do not exist. Late sheets further on are
    /// taken when we ask for the rest.
    pub(crate) fn take_in_late_sheets(&mut self, ledger: &Ledger) {
        let mut taken = 0;
        while !self.late.sheets.is_empty() {
            self.catch_up_copies(ledger);
            let found = self
                .copies
                .all()
                .filter_map(|copy| copy.ids.get(copy.indexes.len()))
                .find_map(|id| self.late.take(id, &self.sightings.early, ledger));
            let Some((stamp, sheet)) = found else { break };
            self.keep(sheet, stamp);
            self.gather_sightings(ledger);
            taken += 1;
        }
        if taken > 0 {
            tracing::info!(
                path = "late-sheet-wanted",
                sheets = taken,
                "a peer's book has sheets that we got late"
            );
        }
    }
}
