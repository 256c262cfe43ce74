//! All that this party is known to have signed in the rounds that matter.

use super::{
    names::{Names, Versioned},
    records::JournalRecord,
};
use crate::sheet::{Origin, SheetWithValues, Subject};
use bulkhead_primitives::{AuctionId, Window};
use bulkhead_protocol::{
    draws::Rows,
    posting::Posting,
    sheet::{Header, SheetId},
    terms::Terms,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// An auction, an input, and one of the party's slots for that input.
pub(super) type SlotId = (AuctionId, u8, u8);
/// A sheet, and an index among its bids or among its terms.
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
    /// By reference.
    postings: BTreeMap<u64, Vec<(Posting, SheetId)>>,
    /// By the reference of their posting.
    terms: BTreeMap<u64, Vec<InSheet>>,
    /// By reference, the highest version that has been given to a post which waits for its terms.
    promised: BTreeMap<u64, u64>,
}

/// The first window of the round in which the auctions that are posted in this one run.
pub(crate) fn running_window(posted_in: Window) -> Window {
    Window {
        round: posted_in.round.saturating_add(1),
        stage: 0,
        ..posted_in
    }
}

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
            JournalRecord::Begun(naming, sent) => {
                self.promise(&sent.versioned);
                self.names.begin(*naming, sent);
            }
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
        let header = &sheet.sheet.header;
        let rows = signed.rows_of(header);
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
        if series.is_last_resort {
            signed.last_resorts.push(sheet.clone());
        }
        for (index, bid) in header.bids.iter().enumerate() {
            let slot = signed.bids.entry((bid.auction, bid.input, bid.slot));
            let versions = slot.or_insert_with(|| Vec::with_capacity(1));
            versions.push((sheet.clone(), index));
        }
        for posting in &header.postings {
            let versions = signed.postings.entry(posting.reference).or_default();
            versions.push((posting.clone(), sheet.id));
        }
        for (index, terms) in header.terms.iter().enumerate() {
            let versions = signed.terms.entry(terms.posting.reference).or_default();
            versions.push((sheet.clone(), index));
        }
        true
    }

    /// Its successor has the same rows, which count only once.
    pub fn note_followed(&mut self, sheet: &SheetWithValues) {
        if let Some(signed) = self.windows.get_mut(&sheet.window()) {
            let rows = signed.rows_of(&sheet.sheet.header);
            let spent = signed.spent_like(&sheet.sheet.header);
            *spent = spent.saturating_sub(rows);
        }
    }

    pub fn note_disowned(&mut self, window: Window) {
        self.windows.entry(window).or_default().is_disowned = true;
    }

    /// Other posts go on while these wait for their terms, and must take higher versions.
    pub fn promise(&mut self, versioned: &Versioned) {
        let promised = &mut self.windows.entry(versioned.window).or_default().promised;
        for posting in &versioned.postings {
            let highest = promised.entry(posting.reference).or_default();
            *highest = posting.version.max(*highest);
        }
    }

    /// The highest version that a reference has had in the window, or 0.
    pub fn highest_posting_version(&self, window: Window, reference: u64) -> u64 {
        let signed = self.of(window);
        let mut highest = signed.promised.get(&reference).copied().unwrap_or(0);
        for (posting, _) in signed.postings(reference) {
            highest = highest.max(posting.version);
        }
        // An earlier process may have died between terms and their posting.
        for (terms, ..) in self.of(running_window(window)).terms(reference) {
            highest = highest.max(terms.posting.version);
        }
        highest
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

    /// Each row about a slot or a load.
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
            Subject::Posting(reference) => {
                let rows = self.postings(reference).iter();
                Vec::from_iter(rows.map(|(it, sheet)| Mention {
                    version: it.version,
                    withdraws: it.parameters.is_none(),
                    sheet: *sheet,
                }))
            }
            Subject::Terms(_) | Subject::Floor | Subject::Plan => Vec::new(),
        }
    }

    /// Each version in one slot.
    pub fn bids(&self, slot: SlotId) -> &[InSheet] {
        self.bids.get(&slot).map_or(&[], Vec::as_slice)
    }

    /// Each version under one reference.
    pub fn postings(&self, reference: u64) -> &[(Posting, SheetId)] {
        self.postings.get(&reference).map_or(&[], Vec::as_slice)
    }

    /// Those for any version of one posting, each with its sheet and its value.
    pub fn terms(&self, reference: u64) -> impl Iterator<Item = (Terms, SheetId, Option<&str>)> {
        let signed = self.terms.get(&reference).into_iter().flatten();
        signed.map(|(sheet, index)| {
            let header = &sheet.sheet.header;
            let value = sheet.values[header.bids.len() + index].as_deref();
            (header.terms[*index], sheet.id, value)
        })
    }

    /// What a new sheet adds to the counts by which a party can overdraw. A withdrawal adds nothing,
    /// unless it is the first row to name its reference.
    pub fn rows_of(&self, header: &Header) -> Rows {
        let bids = header.bids.iter().filter(|bid| !bid.withdrawn).count();
        let postings = header.postings.iter().filter(|posting| {
            posting.parameters.is_some() || !self.postings.contains_key(&posting.reference)
        });
        Rows {
            bids: (bids + header.terms.len()) as u64,
            postings: postings.count() as u64,
        }
    }
}
