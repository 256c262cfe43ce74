//! A sheet's way from its signing to its first sending: rule R1 of `docs/protocol/inputs.md`.
//!
//! It is synced first. If it left before it was durable, a crash could make us sign another under the same
//! version, which is equivocation. Nothing else holds it back, since what counts is when it arrives.

use super::{
    context::Context,
    records::{JournalRecord, Rivalry},
};
use crate::sheet::SheetWithValues;
use bulkhead_protocol::sheet::SheetId;
use std::{collections::BTreeMap, mem, sync::Arc};

#[derive(Default, Clone)]
pub(super) struct Outgoing {
    /// Those that have come since [`Self::take_new`].
    new: Vec<Arc<SheetWithValues>>,
    /// For the few sheets whose rivals are not to be asked for.
    rivalries: BTreeMap<SheetId, Rivalry>,
}

impl Outgoing {
    /// Journals the sheet.
    pub fn push(
        &mut self,
        sheet: Arc<SheetWithValues>,
        rivalry: Option<Rivalry>,
        context: &mut Context,
    ) {
        let round = sheet.window().round;
        context.append(round, JournalRecord::Sheet(sheet.clone()));
        if let Some(rivalry) = rivalry {
            context.append(round, JournalRecord::Rivalry(sheet.id, rivalry));
            self.rivalries.insert(sheet.id, rivalry);
        }
        self.new.push(sheet);
    }

    pub fn take_new(&mut self) -> Vec<Arc<SheetWithValues>> {
        mem::take(&mut self.new)
    }

    pub fn take_rivalry(&mut self, id: &SheetId) -> Option<Rivalry> {
        self.rivalries.remove(id)
    }
}
