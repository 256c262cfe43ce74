//! Withdrawals that are taken only at the close: rule Q12 of `docs/protocol/inputs.md`.
//!
//! A book only grows, so it cannot take a sheet for each of a party's withdrawals, and nobody knows when administrators
//! will close. So a process whose withdrawals wait for room sends them all in a *parting sheet*, anew with each that is
//! added. We hold two of them outside the book, and take those as we close: the latest, and the latest that is *sighted*.
//!
//! Operators close at different moments, so their latest sheets may all differ. A sighted one needs nobody's word any
//! more. So once a quorum has told the process that its sheet is sighted, t + 1 honest books will have that one or a
//! later one, and one of them is among any quorum of seals. `verify/models/tests/parting_sheets.rs` is the model.

use crate::{
    Intake, IntakeMessage, Summary, early::PeerSighting, retry::Retry, sightings::ASKED_SHEETS_MAX,
};
use bulkhead_primitives::{OperatorId, Party};
use bulkhead_protocol::{
    account::{DEVICES_MAX, KeyBytes},
    ledger::Ledger,
    series::PartingNumber,
    sheet::{CheckedSheet, Refusal, Stamp},
    sighting::SheetSighting,
    versions::Mark,
};
use std::{
    collections::{BTreeMap, VecDeque},
    mem,
};

type Key = (Party, Option<KeyBytes>);

#[derive(Default)]
pub(crate) struct PartingSheets {
    held: BTreeMap<Stamp, Held>,
    /// For each key, its processes in the order in which they were last heard.
    processes: BTreeMap<Key, VecDeque<Process>>,
}

struct Process {
    mark: Mark,
    /// The highest serial that it has sent.
    serial: u64,
    latest: Stamp,
    /// The latest that was sighted when a later one came.
    sighted: Option<Stamp>,
}

struct Held {
    sheet: CheckedSheet,
    /// The number of the first roll call after it came.
    roll_call: u64,
    /// The peers'. With our own, t of them are enough.
    sightings: BTreeMap<OperatorId, SheetSighting>,
    is_sighted: bool,
    asking: Retry,
}

impl PartingSheets {
    /// Says whether it is sighted.
    fn hold(&mut self, sheet: CheckedSheet, number: PartingNumber, roll_call: u64) -> bool {
        let stamp = sheet.stamp();
        if let Some(held) = self.held.get(&stamp) {
            return held.is_sighted;
        }
        let key = (sheet.header.party, sheet.header.later_key().copied());
        let processes = self.processes.entry(key).or_default();
        let place = processes.iter().position(|it| it.mark == number.process);
        // A repeat of an earlier one may come last.
        if place.is_some_and(|it| processes[it].serial >= number.serial) {
            return false;
        }

        let mut sighted = None;
        let mut dropped = Vec::new();
        if let Some(before) = place.and_then(|it| processes.remove(it)) {
            if self.held[&before.latest].is_sighted {
                sighted = Some(before.latest);
                dropped.extend(before.sighted);
            } else {
                sighted = before.sighted;
                dropped.push(before.latest);
            }
        }
        processes.push_back(Process {
            mark: number.process,
            serial: number.serial,
            latest: stamp,
            sighted,
        });
        if processes.len() > DEVICES_MAX
            && let Some(idlest) = processes.pop_front()
        {
            dropped.extend(idlest.sighted.into_iter().chain([idlest.latest]));
        }
        for stamp in &dropped {
            self.held.remove(stamp);
        }
        let held = Held {
            sheet,
            roll_call,
            sightings: BTreeMap::new(),
            is_sighted: false,
            asking: Retry::Idle,
        };
        self.held.insert(stamp, held);
        false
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
        let (party, id) = (sheet.header.party, sheet.id());
        let summary = Summary::of(&sheet, self.store.shards);
        let objection = self.objection(&summary, &self.book.usage, ledger);
        let reason = objection.unwrap_or_else(|| {
            let is_sighted = self.parting.hold(sheet, number, self.roll_calls.next());
            self.call_roll(ledger);
            Refusal::Held { is_sighted }
        });
        self.waiting.add(party, id);
        self.refuse(party, vec![id], reason);
    }

    /// Whether we hold this sheet, and may sign that it came in time.
    pub(crate) fn has_sighted_parting_sheet(&self, stamp: &Stamp) -> bool {
        let held = self.parting.held.get(stamp);
        held.is_some_and(|it| self.roll_calls.has_passed(it.roll_call))
    }

    /// Tells bidders of the sheets that have become sighted, and asks the peers about the others. To do so only at a
    /// tick bounds what a party can make us sign, however many parting sheets it sends.
    pub(crate) fn tick_parting_sheets(&mut self, ledger: &Ledger) {
        if !self.is_receipting() {
            return;
        }
        let peers_needed = ledger.roster().committee().one_honest() - 1;
        let mut sighted = Vec::new();
        let mut wanted = Vec::new();
        for (stamp, held) in self.parting.held.iter_mut() {
            if held.is_sighted || !self.roll_calls.has_passed(held.roll_call) {
                continue;
            }
            if held.sightings.len() >= peers_needed {
                held.is_sighted = true;
                sighted.push((held.sheet.header.party, held.sheet.id()));
            } else if wanted.len() < ASKED_SHEETS_MAX && held.asking.is_due(self.ticks) {
                wanted.push(*stamp);
            }
        }
        for (party, id) in sighted {
            self.refuse(party, vec![id], Refusal::Held { is_sighted: true });
        }
        if !wanted.is_empty() {
            for peer in self.peers(ledger) {
                self.send(peer, IntakeMessage::WantSightings(wanted.clone()));
            }
        }
    }

    /// Keeps what a peer's sighting says of the sheets that we hold. False if it is forged.
    pub(crate) fn take_parting_sightings(
        &mut self,
        sighting: &PeerSighting,
        ledger: &Ledger,
    ) -> bool {
        if self.parting.held.is_empty() {
            return true;
        }
        let peers_needed = ledger.roster().committee().one_honest() - 1;
        for (position, stamp) in (0..).zip(sighting.stamps()) {
            let held = self.parting.held.get_mut(stamp);
            let Some(held) = held.filter(|it| it.sightings.len() < peers_needed) else {
                continue;
            };
            let Some(group) = sighting.checked(self.seat.shard, ledger.roster()) else {
                return false;
            };
            let of_peer = held.sightings.entry(sighting.signer);
            of_peer.or_insert_with(|| group.of_sheet(position));
        }
        true
    }

    /// Just before our last word.
    pub(crate) fn take_parting_sheets(&mut self, ledger: &Ledger) {
        let mut held = Vec::from_iter(mem::take(&mut self.parting).held);
        held.retain(|(_, it)| self.roll_calls.has_passed(it.roll_call));
        if held.is_empty() {
            return;
        }
        // A window whose close has moved may have room for only some.
        held.sort_by_key(|(_, it)| !it.is_sighted);
        for (stamp, held) in held {
            self.enter(held.sheet, held.roll_call, ledger);
            if let Some(index) = self.store.index(&stamp).filter(|_| held.is_sighted) {
                let mut sightings = held.sightings;
                sightings.insert(self.seat.me, self.sign_group(&[stamp], ledger).of_sheet(0));
                self.keep_sightings(index, sightings.into_values().collect());
            }
        }
        self.sign_sightings(ledger);
        self.gather_sightings(ledger);
        self.book_sighted_sheets();
    }
}
