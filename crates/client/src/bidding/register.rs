//! All that this party is known to have signed in the rounds that matter.

use super::{fitting::Fitting, names::Names, records::JournalRecord};
use crate::sheet::{Origin, SheetWithValues, Subject};
use bulkhead_primitives::{AuctionId, Window};
use bulkhead_protocol::{
    draws::Rows,
    load::{LoadRow, Reference},
    sheet::{Header, SheetId},
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

/// An auction, an input, and one of the party's slots for that input.
pub(super) type SlotId = (AuctionId, u8, u8);
/// A sheet, and an index among its bids.
type InSheet = (Arc<SheetWithValues>, usize);

#[derive(Default, Clone)]
pub(super) struct Register {
    windows: BTreeMap<Window, Signed>,
    /// For the windows that are not there.
    nothing: Signed,
    pub names: Names,
}

/// What has been signed in one window, whatever became of it.
#[derive(Default, Clone)]
pub(super) struct Signed {
    pub sheets: BTreeSet<SheetId>,
    /// Those of other folders.
    pub taken_back: Vec<Arc<SheetWithValues>>,
    /// What counts against a strict quota, of the round's own key and of later ones.
    spent_by_key: [Rows; 2],
    /// Whether our key has disowned the earlier ones, in a sheet that is saved or that operators have shown us.
    pub is_disowned: bool,
    /// The highest.
    pub floor: u64,
    /// Of the plans.
    pub highest_serial: u64,
    /// Of the bids and the floors.
    pub highest_bid_version: u64,
    pub last_resorts: Vec<Arc<SheetWithValues>>,
    bids: BTreeMap<SlotId, Vec<InSheet>>,
    floors: Vec<Mention>,
    fitting: Fitting,
    /// The highest version of each sheet that has a bid.
    of_bid_sheets: BTreeSet<u64>,
    loads: BTreeMap<Subject, Vec<SignedRow>>,
}

#[derive(Clone)]
pub(super) struct SignedRow {
    pub row: LoadRow,
    /// Of its terms, as [`SheetWithValues::values`] has them.
    pub values: Vec<Option<String>>,
    pub sheet: SheetId,
}

#[derive(Clone, Copy)]
pub(super) struct Mention {
    pub version: u64,
    pub withdraws: bool,
    pub sheet: SheetId,
}

impl Register {
    pub fn of(&self, window: Window) -> &Signed {
        self.windows.get(&window).unwrap_or(&self.nothing)
    }

    /// Takes up a record from the journal of this round.
    pub fn recall(&mut self, round: u64, record: &JournalRecord) {
        match record {
            JournalRecord::Sheet(sheet) => {
                self.remember(sheet);
            }
            JournalRecord::Named(request) => self.names.remember(round, request),
            _ => {}
        }
    }

    /// False if the sheet is here already.
    pub fn remember(&mut self, sheet: &Arc<SheetWithValues>) -> bool {
        let signed = self.windows.entry(sheet.window()).or_default();
        if !signed.sheets.insert(sheet.id) {
            return false;
        }
        if sheet.origin == Origin::TakenBack {
            signed.taken_back.push(sheet.clone());
        }
        signed.fitting.remember(sheet);
        let header = &sheet.sheet.header;
        let rows = rows_of(header);
        let spent = signed.spent_like(header);
        *spent = spent.saturating_add(rows);
        let series = header.series();
        signed.floor = series.floor.max(signed.floor);
        if let Some(plan) = &series.plan {
            signed.highest_serial = plan.serial.max(signed.highest_serial);
        }
        let versions = header
            .bids
            .iter()
            .map(|it| it.version)
            .chain([series.floor]);
        signed.highest_bid_version = versions.fold(signed.highest_bid_version, u64::max);
        if series.floor > 0 {
            signed.floors.push(Mention {
                version: series.floor,
                withdraws: true,
                sheet: sheet.id,
            });
        }
        if !header.only_withdraws() {
            let highest = header.bids.iter().map(|it| it.version).max();
            signed.of_bid_sheets.extend(highest);
        }
        if series.is_last_resort && series.parting.is_none() {
            signed.last_resorts.push(sheet.clone());
        }
        for (index, bid) in header.bids.iter().enumerate() {
            let slot = signed.bids.entry((bid.auction, bid.input, bid.slot));
            let versions = slot.or_insert_with(|| Vec::with_capacity(1));
            versions.push((sheet.clone(), index));
        }
        let mut values = sheet.values.iter().skip(header.bids.len());
        for row in header.load_rows().iter() {
            let versions = signed
                .loads
                .entry(Subject::load(&row.reference))
                .or_default();
            versions.push(SignedRow {
                row: row.clone(),
                values: values.by_ref().take(row.inputs().len()).cloned().collect(),
                sheet: sheet.id,
            });
        }
        true
    }

    /// Its successor has the same rows, which count only once.
    pub fn note_followed(&mut self, sheet: &SheetWithValues) {
        if let Some(signed) = self.windows.get_mut(&sheet.window()) {
            let rows = rows_of(&sheet.sheet.header);
            let spent = signed.spent_like(&sheet.sheet.header);
            *spent = spent.saturating_sub(rows);
        }
    }

    pub fn fitting(&mut self, window: Window) -> &mut Fitting {
        &mut self.windows.entry(window).or_default().fitting
    }

    pub fn note_disowned(&mut self, window: Window) {
        self.windows.entry(window).or_default().is_disowned = true;
    }

    pub fn forget_before(&mut self, window: Window) {
        self.windows = self.windows.split_off(&window);
        self.names.forget_before(window.round);
    }
}

impl Signed {
    /// What counts against a strict quota.
    pub fn spent(&self) -> Rows {
        let [of_first_key, of_later_keys] = self.spent_by_key;
        if self.is_disowned {
            return of_later_keys;
        }
        of_first_key.saturating_add(of_later_keys)
    }

    fn spent_like(&mut self, header: &Header) -> &mut Rows {
        &mut self.spent_by_key[usize::from(header.later_key().is_some())]
    }

    /// Those that have had a row.
    pub fn slots(&self) -> impl Iterator<Item = SlotId> {
        self.bids.keys().copied()
    }

    /// Each row about a slot or a load, or each floor.
    pub fn mentions(&self, subject: Subject) -> Vec<Mention> {
        match subject {
            Subject::Slot(auction, input, slot) => {
                let mention = |(it, row): &InSheet| Mention {
                    version: it.sheet.header.bids[*row].version,
                    withdraws: it.sheet.header.bids[*row].withdrawn,
                    sheet: it.id,
                };
                self.bids((auction, input, slot))
                    .iter()
                    .map(mention)
                    .collect()
            }
            Subject::Load(_) => {
                let mention = |it: &SignedRow| Mention {
                    version: it.row.version,
                    withdraws: it.row.offer.is_none(),
                    sheet: it.sheet,
                };
                self.rows_about(subject).iter().map(mention).collect()
            }
            Subject::Floor => self.floors.clone(),
            Subject::Plan => Vec::new(),
        }
    }

    /// Whether a floor at the end of these versions would replace a sheet that one at their start does not.
    pub fn has_bids_within(&self, versions: Range<u64>) -> bool {
        self.of_bid_sheets.range(versions).next().is_some()
    }

    /// Each version in one slot.
    pub fn bids(&self, slot: SlotId) -> &[InSheet] {
        self.bids.get(&slot).map_or(&[], Vec::as_slice)
    }

    /// Each version under one reference.
    pub fn load_rows(&self, reference: &Reference) -> &[SignedRow] {
        self.rows_about(Subject::load(reference))
    }

    pub fn rows_about(&self, load: Subject) -> &[SignedRow] {
        self.loads.get(&load).map_or(&[], Vec::as_slice)
    }
}

/// What a sheet adds to the counts by which a party can overdraw. Withdrawals and cancellations add nothing.
pub(super) fn rows_of(header: &Header) -> Rows {
    let bids = header.bids.iter().filter(|bid| !bid.withdrawn).count();
    let rows = header.load_rows();
    Rows {
        bids: (bids + header.carried_terms().len()) as u64,
        postings: rows.iter().filter(|row| row.offer.is_some()).count() as u64,
    }
}
