//! Refusing at once what the operators have no room for.
//!
//! Their own refusal cannot be final before the close, since another operator may have taken the sheet. One that is
//! never sent is refused for good. So this goes by the most room that the party can have, and counts only the sheets
//! that operators have taken or are about to. What it lets through may still meet an objection.

use super::{
    context::Identity,
    fates::{Fates, Outlook},
};
use crate::sheet::SheetWithValues;
use bulkhead_protocol::{
    limits::Quota,
    room::{Room, Summary, Used},
    sheet::{Refusal, SheetId},
};
use std::sync::Arc;

/// The sheets with bids or postings of one window.
#[derive(Default, Clone)]
pub(super) struct Fitting {
    sheets: Vec<Arc<SheetWithValues>>,
    /// By so many of the first. Some may have failed since.
    used: Used,
    counted: usize,
}

/// What a window's sheets must fit.
#[derive(Clone, Copy)]
pub(super) struct Bounds {
    pub ceiling: Quota,
    pub clearing_shards: u16,
}

impl Fitting {
    pub fn remember(&mut self, sheet: &Arc<SheetWithValues>) {
        if !sheet.sheet.header.only_withdraws() {
            self.sheets.push(sheet.clone());
        }
    }

    /// Gives the first of these new sheets that cannot fit, and why.
    pub fn check(
        &mut self,
        fresh: &[Arc<SheetWithValues>],
        bounds: Bounds,
        fates: &Fates,
        me: &Identity,
    ) -> Result<(), (SheetId, Refusal)> {
        self.check_once(fresh, bounds, fates, me).or_else(|_| {
            self.used = Used::default();
            self.counted = 0;
            self.check_once(fresh, bounds, fates, me)
        })
    }

    fn check_once(
        &mut self,
        fresh: &[Arc<SheetWithValues>],
        bounds: Bounds,
        fates: &Fates,
        me: &Identity,
    ) -> Result<(), (SheetId, Refusal)> {
        let summary = |it: &SheetWithValues| Summary::of(&it.sheet, bounds.clearing_shards);
        for sheet in &self.sheets[self.counted..] {
            // The owner may yet disown a former key's.
            if me.has_signed(&sheet.sheet.header) && fates.outlook(&sheet.id) != Outlook::Fails {
                self.used.add(&summary(sheet));
            }
        }
        self.counted = self.sheets.len();

        let room = Room::within(bounds.ceiling);
        let mut used = self.used.clone();
        for sheet in fresh {
            let summary = summary(sheet);
            room.fits(&used, &summary).map_err(|it| (sheet.id, it))?;
            used.add(&summary);
        }
        Ok(())
    }
}
