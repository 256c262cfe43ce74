//! Withdrawals that are taken only at the close: rule Q12 of `docs/protocol/inputs.md`.
//!
//! A book only grows, so it cannot take a sheet for each of a party's withdrawals, and nobody knows when administrators
//! will close. So a process whose withdrawals wait for room sends them all in a *parting sheet*, anew with each that is
//! added. We hold its latest ones outside the book, and take those as we close. They were read in time, so they count
//! as any such sheet does.

use crate::{Intake, Summary};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    account::{DEVICES_MAX, KeyBytes},
    ledger::Ledger,
    limits::PARTING_SHEETS_A_PROCESS,
    series::PartingNumber,
    sheet::{CheckedSheet, Refusal},
    versions::Mark,
};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, VecDeque},
    mem,
};

/// For each key, its processes in the order in which they were last heard.
#[derive(Default)]
pub(crate) struct PartingSheets(BTreeMap<(Party, Option<KeyBytes>), VecDeque<OfProcess>>);

struct OfProcess {
    mark: Mark,
    /// The latest first.
    sheets: Vec<Held>,
}

struct Held {
    sheet: CheckedSheet,
    serial: u64,
    /// The number of the first roll call after it came.
    roll_call: u64,
}

impl PartingSheets {
    fn hold(&mut self, mark: Mark, held: Held) {
        let header = &held.sheet.header;
        let key = (header.party, header.later_key().copied());
        let processes = self.0.entry(key).or_default();
        let place = processes.iter().position(|it| it.mark == mark);
        let known = place.and_then(|it| processes.remove(it));
        let mut sheets = known.map(|it| it.sheets).unwrap_or_default();
        if sheets.iter().all(|it| it.sheet.id() != held.sheet.id()) {
            sheets.push(held);
        }
        // A repeat of an earlier one may come last.
        sheets.sort_by_key(|it| Reverse(it.serial));
        sheets.truncate(PARTING_SHEETS_A_PROCESS);
        processes.push_back(OfProcess { mark, sheets });
        if processes.len() > DEVICES_MAX {
            processes.pop_front();
        }
    }
}

impl Intake {
    /// For a sheet that has come from its bidder in time.
    pub(crate) fn hold_parting_sheet(
        &mut self,
        sheet: CheckedSheet,
        number: PartingNumber,
        ledger: &Ledger,
    ) {
        let summary = Summary::of(&sheet, self.store.shards);
        let objection = self.objection(&summary, &self.book.usage, ledger);
        self.waiting.add(summary.party, sheet.id());
        // That is no final reason, and keeps the bidder from taking the sheet for lost.
        let reason = objection.unwrap_or(Refusal::OverWithdrawalQuota(0));
        self.refuse(summary.party, vec![sheet.id()], reason);
        if objection.is_none() {
            let roll_call = self.roll_calls.next();
            let held = Held {
                sheet,
                serial: number.serial,
                roll_call,
            };
            self.parting.hold(number.process, held);
            self.call_roll(ledger);
        }
    }

    /// Just before our last word.
    pub(crate) fn take_parting_sheets(&mut self, ledger: &Ledger) {
        let processes = mem::take(&mut self.parting).0.into_values().flatten();
        let mut held = Vec::from_iter(processes.flat_map(|it| it.sheets));
        held.retain(|it| self.roll_calls.has_passed(it.roll_call));
        if held.is_empty() {
            return;
        }
        for Held {
            sheet, roll_call, ..
        } in held
        {
            self.enter(sheet, roll_call, ledger);
        }
        self.sign_sightings(ledger);
        self.gather_sightings(ledger);
        self.book_sighted_sheets();
    }
}
