//! Withdrawals that found no room just before the close: rule Q14 of `docs/protocol/inputs.md`.
//!
//! It takes a bidder some round trips to hear that there is no room, and to put its withdrawal into a sheet of last
//! resort or a [parting](crate::parting) one. The window may close meanwhile. So we hold each key's latest such sheets
//! outside the book, and take them as we close. They were read in time, so they count as any such sheet does.

use crate::{Intake, Summary};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    account::KeyBytes,
    ledger::Ledger,
    room::Room,
    sheet::{CheckedSheet, Refusal, SheetId},
};
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    mem,
};

/// Beyond so many of one key, a repeat may push out a later sheet.
const REMEMBERED_SHEETS_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Overflow {
    by_key: BTreeMap<(Party, Option<KeyBytes>), OfKey>,
    /// The number of the roll call that the latest sheet waits for.
    roll_call: u64,
}

#[derive(Default)]
struct OfKey {
    /// The oldest first.
    held: VecDeque<Held>,
    /// All that have been held. A bidder repeats them until the close.
    known: BTreeSet<SheetId>,
}

struct Held {
    sheet: CheckedSheet,
    summary: Summary,
    /// The number of the first roll call after it came.
    roll_call: u64,
}

impl Intake {
    /// For a sheet that has come from its bidder in time. It does nothing unless that is a withdrawal without room.
    pub(crate) fn hold_overflow(&mut self, sheet: &CheckedSheet, ledger: &Ledger) {
        let header = &sheet.header;
        if !header.only_withdraws() || header.series().is_last_resort || self.has_taken(sheet) {
            return;
        }
        let summary = Summary::of(sheet, self.store.shards);
        let objection = self.objection(&summary, &self.book.usage, ledger);
        let (Some(Refusal::OverWithdrawalQuota(_)), Some(room)) =
            (objection, Room::of(&summary, ledger))
        else {
            return;
        };
        let used = self.book.usage.of(header.party);
        let key = (header.party, header.later_key().copied());
        let OfKey { held, known } = self.overflow.by_key.entry(key).or_default();
        if known.contains(&sheet.id()) || !room.can_hold(&used, [&summary]) {
            return;
        }
        if known.len() < REMEMBERED_SHEETS_MAX {
            known.insert(sheet.id());
        }
        let roll_call = self.roll_calls.next();
        self.overflow.roll_call = roll_call;
        held.push_back(Held {
            sheet: sheet.clone(),
            summary,
            roll_call,
        });
        while !room.can_hold(&used, held.iter().map(|it| &it.summary)) {
            held.pop_front();
        }
    }

    /// After a batch of sheets, which share one. Nobody answers a roll call after the close.
    pub(crate) fn call_roll_for_overflow(&mut self, ledger: &Ledger) {
        if self.overflow.roll_call == self.roll_calls.next() {
            self.call_roll(ledger);
        }
    }

    /// Just before our last word.
    pub(crate) fn take_overflow(&mut self, ledger: &Ledger) {
        let by_key = mem::take(&mut self.overflow).by_key;
        if by_key.is_empty() {
            return;
        }
        for held in by_key.into_values().flat_map(|it| it.held) {
            let objection = self.objection(&held.summary, &self.book.usage, ledger);
            let lacks_only_room = matches!(objection, None | Some(Refusal::OverWithdrawalQuota(_)));
            if !lacks_only_room
                || !self.roll_calls.has_passed(held.roll_call)
                || self.has_taken(&held.sheet)
            {
                continue;
            }
            let stamp = held.sheet.stamp();
            let index = (self.stored_index(&held.sheet))
                .unwrap_or_else(|| self.keep_new(held.sheet, stamp, held.summary));
            if !self.signatures.is_false(index) {
                self.add_pending(index, held.roll_call);
            }
        }
        self.sign_sightings(ledger);
        self.gather_sightings(ledger);
        self.book_sighted_sheets();
    }

    fn has_taken(&self, sheet: &CheckedSheet) -> bool {
        let index = self.stored_index(sheet);
        index.is_some_and(|it| self.book.members.contains(it) || self.sightings.is_pending(it))
    }
}
