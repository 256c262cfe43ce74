//! Sheets that others stand in for: rules R8 and Q10 of `docs/protocol/inputs.md`.
//!
//! A caller is told what became of its request, and not of the sheet that first carried it. So a ticket follows
//! its sheet's *successor*, and the lists leave out a sheet that has one.

use super::fates::{Fates, Status};
use crate::sheet::Fate;
use bulkhead_protocol::sheet::SheetId;
use std::collections::BTreeMap;

#[derive(Default, Clone)]
pub(super) struct Successors(BTreeMap<SheetId, SheetId>);

fn counts(status: Status) -> bool {
    matches!(status, Status::Settled(it) if matches!(it.fate, Fate::Saved | Fate::Contested))
}

impl Successors {
    /// False if the sheet had one already.
    pub fn add(&mut self, sheet: SheetId, successor: SheetId) -> bool {
        self.0.insert(sheet, successor).is_none()
    }

    pub fn has(&self, sheet: &SheetId) -> bool {
        self.0.contains_key(sheet)
    }

    /// The sheet whose fate is that of this one's request.
    pub fn decider(&self, sheet: SheetId, fates: &Fates) -> SheetId {
        let own = fates.status(&sheet);
        let Some(successor) = self.0.get(&sheet).filter(|_| !counts(own)) else {
            return sheet;
        };
        let successor = self.decider(*successor, fates);
        let later = fates.status(&successor);
        let has_failed = |status| matches!(status, Status::Settled(_)) && !counts(status);
        // A request is refused only once none of its sheets can count.
        if has_failed(later) && !has_failed(own) {
            sheet
        } else {
            successor
        }
    }

    /// Those that have one.
    pub fn followed(&self) -> impl Iterator<Item = SheetId> {
        self.0.keys().copied()
    }

    pub fn forget_unknown(&mut self, fates: &Fates) {
        self.0
            .retain(|sheet, _| fates.status(sheet) != Status::Unknown);
    }
}
