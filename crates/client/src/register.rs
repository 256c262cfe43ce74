//! All that this party is known to have signed in the rounds that matter.

use crate::{
    journal::SheetWithValues, names::Names, posting::SignedPostings, recovery::Recovery,
    spending::Spending, terms::SignedTerms,
};
use bulkhead_host::Rng;
use bulkhead_primitives::{AuctionId, Window};
use bulkhead_protocol::sheet::{Header, SheetId};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// A window, an auction, an input, and one of the party's slots for that input.
type SlotId = (Window, AuctionId, u8, u8);

/// Whoever signs a sheet holds this until the sheet is in it.
pub(crate) struct Register {
    pub random: Rng,
    sheets: BTreeMap<Window, BTreeSet<SheetId>>,
    /// Each version in each slot, with its sheet and its row there.
    bids: BTreeMap<SlotId, Vec<(Arc<SheetWithValues>, usize)>>,
    pub postings: SignedPostings,
    pub terms: SignedTerms,
    pub spending: Spending,
    pub names: Names,
    pub recovery: Recovery,
}

impl Register {
    pub fn new(random: Rng) -> Self {
        Self {
            random,
            sheets: BTreeMap::new(),
            bids: BTreeMap::new(),
            postings: SignedPostings::default(),
            terms: SignedTerms::default(),
            spending: Spending::default(),
            names: Names::default(),
            recovery: Recovery::default(),
        }
    }

    pub fn remember(&mut self, signed: &Arc<SheetWithValues>) {
        let Header { shard, bids, .. } = &signed.sheet.header;
        self.sheets
            .entry(shard.window)
            .or_default()
            .insert(signed.id);
        self.spending.remember(&signed.sheet.header, &self.postings);
        self.postings.remember(signed);
        self.terms.remember(signed);
        for (row, bid) in bids.iter().enumerate() {
            let slot_id = (shard.window, bid.auction, bid.input, bid.slot);
            self.bids
                .entry(slot_id)
                .or_insert_with(|| Vec::with_capacity(1))
                .push((signed.clone(), row));
        }
    }

    /// The last round that has a sheet.
    pub fn last_round(&self) -> Option<u64> {
        let (window, _) = self.sheets.last_key_value()?;
        Some(window.round)
    }

    pub fn forget_before(&mut self, window: Window) {
        self.sheets = self.sheets.split_off(&window);
        self.bids = self.bids.split_off(&(window, 0, 0, 0));
        self.postings.forget_before(window);
        self.terms.forget_before(window);
        self.spending.forget_before(window);
        self.names.forget_before(window.round);
        self.recovery.forget_before(window);
    }

    /// What has been signed in one slot: each sheet, and the row in it.
    pub fn versions(&self, slot_id: SlotId) -> &[(Arc<SheetWithValues>, usize)] {
        match self.bids.get(&slot_id) {
            Some(versions) => versions,
            None => &[],
        }
    }

    pub fn sheet_ids(&self, window: Window) -> BTreeSet<SheetId> {
        self.sheets.get(&window).cloned().unwrap_or_default()
    }
}
