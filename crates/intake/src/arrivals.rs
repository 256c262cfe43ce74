//! Taking sheets from their bidders.
//!
//! A sheet is in time if it was *read* before our close, by the door or by the kernel, however much later its turn comes. So after the
//! close we still take what the driver has waiting, and only then say our [last word](crate::last_words).
//!
//! To take a sheet is to count it against its party's quota, keep it, and sight its stamp. Its signature can wait
//! (`signatures.rs`): it came on the party's own link, so a false one costs only that party's room.

use crate::{Intake, Summary};
use bulkhead_primitives::{Instant, Party};
use bulkhead_protocol::{
    ledger::Ledger,
    sheet::{CheckedSheet, Refusal, SheetId, are_signed},
};
use rand_core::CryptoRng;
use std::mem;

/// A sheet from its own party's link.
pub struct Arrival {
    pub sheet: CheckedSheet,
    /// No sooner than the sheet's last byte reached this machine. Otherwise a worker that has stood still would sight
    /// sheets that came after the close.
    pub read_at: Instant,
}

pub(crate) struct Arrivals {
    was_receipting: bool,
    /// When we last closed or were suspended.
    stopped_at: Instant,
    offered_until: Instant,
}

impl Default for Arrivals {
    fn default() -> Self {
        Self {
            was_receipting: false,
            stopped_at: Instant::LONG_AGO,
            offered_until: Instant::NEVER,
        }
    }
}

impl Intake {
    /// Takes sheets that share one sighting. Gives how many were new and in time.
    pub fn offer(
        &mut self,
        arrivals: Vec<Arrival>,
        ledger: &Ledger,
        random: &mut impl CryptoRng,
    ) -> usize {
        // A process that has stood still must notice the close before it signs a sighting.
        self.close_if_due(ledger);
        let before = self.store.sheets().len();
        for Arrival { sheet, read_at } in self.without_thieves(arrivals, ledger, random) {
            if sheet.header.shard != self.seat.shard {
                self.refuse(sheet.header.party, vec![sheet.id()], Refusal::Malformed);
            } else if !self.is_in_time(read_at) {
                self.put_off(sheet.header.party, sheet.id());
                self.keep_late_sheet(sheet, ledger);
            } else if let Some(number) = sheet.header.series().parting {
                self.hold_parting_sheet(sheet, number, ledger);
            } else {
                self.hold_overflow(&sheet, ledger);
                self.enter(sheet, self.roll_calls.next(), ledger);
            }
        }
        let taken = self.store.sheets().len() - before;
        self.sign_sightings(ledger);
        self.call_roll_for_overflow(ledger);
        // Our own comes first, since it needs no check.
        self.gather_sightings(ledger);
        self.book_sighted_sheets();
        if self.sealing.closed {
            // An ack may be waiting for one of these.
            self.advance(ledger);
        }
        self.give_verdicts(ledger);
        taken
    }

    /// Says that every sheet which was read before this moment has been offered. A driver that lets sheets wait
    /// begins with [`Instant::LONG_AGO`], and says more whenever the intake [awaits](Self::awaits_offers) that.
    pub fn set_offered_until(&mut self, moment: Instant, ledger: &Ledger) {
        self.arrivals.offered_until = moment;
        self.advance(ledger);
    }

    /// Whether we have stopped giving receipts, and the driver may still have sheets that were in time.
    pub fn awaits_offers(&self) -> bool {
        self.outages.has_clock() && self.arrivals.offered_until < self.arrivals.stopped_at
    }

    /// To be called whenever we may have closed or been suspended.
    pub(crate) fn note_stop(&mut self) {
        let is_receipting = self.is_receipting();
        if mem::replace(&mut self.arrivals.was_receipting, is_receipting) && !is_receipting {
            self.arrivals.stopped_at = self.outages.now();
        }
    }

    fn is_in_time(&self, read_at: Instant) -> bool {
        // Without a clock, only a roll call could tell, and it is too late for that.
        let was_waiting = self.outages.has_clock()
            && read_at < self.arrivals.stopped_at
            && !self.sealing.last_words.has_spoken();
        self.outages.is_before_close(read_at) && (self.is_receipting() || was_waiting)
    }

    /// A gateway that lags may still serve a key that its party has replaced. Whoever has that must not use up the
    /// new key's room, so such a party's signatures are verified first.
    fn without_thieves(
        &mut self,
        mut arrivals: Vec<Arrival>,
        ledger: &Ledger,
        random: &mut impl CryptoRng,
    ) -> Vec<Arrival> {
        let deployment = ledger.deployment(self.seat.shard.window.deployment);
        let is_doubtful = |sheet: &CheckedSheet| {
            deployment.is_some_and(|it| it.replacement_key(sheet.header.party).is_some())
        };
        let sheets = arrivals.iter().map(|it| &it.sheet);
        let doubtful = Vec::from_iter(sheets.filter(|it| is_doubtful(it)).cloned());
        if doubtful.is_empty() {
            return arrivals;
        }
        let mut verdicts = are_signed(&doubtful, ledger, random).into_iter();
        arrivals.retain(|Arrival { sheet, .. }| {
            let is_forged = is_doubtful(sheet) && verdicts.next() != Some(true);
            if is_forged {
                self.refuse(sheet.header.party, vec![sheet.id()], Refusal::BadSignature);
            }
            !is_forged
        });
        arrivals
    }

    fn put_off(&mut self, party: Party, id: SheetId) {
        self.waiting.add(party, id);
        if !self.sealing.closed {
            self.refuse(party, vec![id], Refusal::NotReady);
        }
    }

    /// `roll_call` is the number of the first after the sheet came.
    pub(crate) fn enter(&mut self, sheet: CheckedSheet, roll_call: u64, ledger: &Ledger) {
        let stamp = sheet.stamp();
        if let Some(index) = self.stored_index(&sheet) {
            return self.enter_stored(index, roll_call, ledger);
        }
        let summary = Summary::of(&sheet, self.store.shards);
        if self.admit(sheet.id(), &summary, || Some(&*sheet), ledger) {
            let index = self.keep_new(sheet, stamp, summary);
            self.add_pending(index, roll_call);
        }
    }

    pub(crate) fn stored_index(&self, sheet: &CheckedSheet) -> Option<u32> {
        let stored = self.store.index(&sheet.stamp());
        stored.or_else(|| self.store.carried_index(&sheet.id()))
    }

    fn enter_stored(&mut self, index: u32, roll_call: u64, ledger: &Ledger) {
        let sheet = self.store.at(index).clone();
        if self.signatures.is_false(index) {
            self.refuse(sheet.party(), vec![sheet.id()], Refusal::BadSignature);
        } else if self.book.members.contains(index) {
            // Even for a repeat the receipt waits for a commit, since the first may not be synced.
            self.owe_answer(index);
        } else if self.sightings.is_pending(index) {
            // The receipt follows once the sheet is sighted.
            self.sightings.hasten(sheet.party(), index, self.ticks);
        } else if self.admit(sheet.id(), sheet.summary(), || sheet.read().ok(), ledger) {
            self.add_pending(index, roll_call);
        }
    }
}
