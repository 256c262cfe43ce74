//! Giving bids their versions, and putting them into as few sheets as can be.

use super::signer::{Signer, Value, WindowKeys};
use crate::{
    bidding::context::Rejection,
    orders::is_made_up,
    sheet::{Origin, SheetWithValues, Subject},
};
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    series::{Plan, Series},
    sheet::Bid,
};
use std::{collections::BTreeMap, iter, sync::Arc};

const WITHDRAWN_ABOVE: &str =
    "this slot was withdrawn under a version above all that can be given; give none";

/// An order as the sender's program has left it. Its version may be still to choose.
pub(crate) struct BidDraft {
    pub bid: Bid,
    pub needs_version: bool,
    pub value: Option<Value>,
}

impl BidDraft {
    pub(in crate::bidding) fn subject(&self) -> Subject {
        Subject::Slot(self.bid.auction, self.bid.input, self.bid.slot)
    }
}

/// A draft that is ready for a sheet.
struct Row<'a> {
    draft: &'a BidDraft,
    bid: Bid,
    /// The indexes of those that it carries.
    orders: Vec<usize>,
}

/// `chosen` is the origin of a sheet in which we choose a version. Standing bids have `kept_serials`.
pub(in crate::bidding) fn sign(
    signer: &mut Signer,
    keys: &WindowKeys,
    drafts: &[BidDraft],
    kept_serials: Option<&[u64]>,
    chosen: Origin,
) -> Result<(), Rejection> {
    let slot_of =
        |(_, draft): &(usize, &BidDraft)| (draft.bid.auction, draft.bid.input, draft.bid.slot);
    let mut drafts = Vec::from_iter(drafts.iter().enumerate());
    // The sort is stable, so of two orders for one slot the later gets the higher version.
    drafts.sort_by_cached_key(slot_of);

    // A withdrawal must not be refused with a bid for which the quota has no room. So withdrawals go apart, and first.
    // A plan counts as a whole, and a workload's sheets stay as it has cut them.
    let is_played = drafts.iter().all(|(_, it)| !it.needs_version) && is_made_up(&signer.me.key);
    let goes_apart = kept_serials.is_none() && !is_played;
    let mut piles: BTreeMap<(bool, usize), Vec<Row>> = BTreeMap::new();
    // The rows for one slot.
    let mut neighbours = Vec::new();
    for of_slot in drafts.chunk_by(|one, other| slot_of(one) == slot_of(other)) {
        for (order, draft) in of_slot {
            add_row(signer, keys.window, *order, draft, &mut neighbours)?;
        }
        // Two bids with one slot and version cannot share a sheet, so the second goes on another pile.
        neighbours.sort_by_key(|row| row.bid.version);
        let mut previous = None;
        let mut pile = 0;
        for row in neighbours.drain(..) {
            if previous == Some(row.bid.version) {
                pile += 1;
            } else {
                pile = 0;
            }
            previous = Some(row.bid.version);
            let is_with_bids = !(goes_apart && row.bid.withdrawn);
            piles.entry((is_with_bids, pile)).or_default().push(row);
        }
    }

    let rows_max = signer.rows_max::<Bid>();
    let mut sheets = Vec::from_iter(piles.values().flat_map(|pile| pile.chunks(rows_max)));
    let mut kept = kept_serials.map(<[_]>::to_vec);
    if kept.is_some() && sheets.is_empty() {
        sheets.push(&[]);
    }
    let mut serial = signer.register.of(keys.window).highest_serial;
    for rows in sheets {
        let mut header = signer.header(keys.window, keys.epoch);
        header.bids = rows.iter().map(|row| row.bid).collect();
        // Any of a plan's sheets may be the highest that counts, so each names all before it.
        if let Some(kept) = &mut kept {
            let next = signer.version_after(serial, iter::empty());
            serial = next.ok_or_else(Rejection::out_of_versions)?;
            header.set_series(Series {
                plan: Some(Plan::new(serial, kept.iter().copied())),
                ..header.series().clone()
            });
            kept.push(serial);
        }
        let has_chosen = kept.is_some() || rows.iter().any(|row| row.draft.needs_version);
        let origin = if has_chosen { chosen } else { Origin::Given };
        let values = rows.iter().map(|row| row.draft.value.as_ref());
        let sheet = signer.encrypt_and_sign(header, values, &keys.pad_keys, origin);
        signer.carries(sheet, rows.iter().flat_map(|row| &row.orders).copied());
    }
    Ok(())
}

/// Adds a row to those for its slot, unless one of them or an earlier sheet says the very same.
fn add_row<'a>(
    signer: &mut Signer,
    window: Window,
    order: usize,
    draft: &'a BidDraft,
    neighbours: &mut Vec<Row<'a>>,
) -> Result<(), Rejection> {
    let mut bid = draft.bid;
    let slot = (bid.auction, bid.input, bid.slot);
    let known = signer.register.of(window);
    let earlier = known.bids(slot);
    if draft.needs_version {
        // A value that has not changed gets a new version too, or everybody would see that.
        let unsigned = neighbours.iter().map(|it| it.bid.version).max();
        let Some(version) = signer.next_in_slot(window, slot, unsigned.unwrap_or(0)) else {
            return Err(Rejection::of([order], "this slot has run out of versions"));
        };
        bid.version = version;
    }

    // The same order again must share the first one's sheet. A new sheet would have a new pad, and so
    // look like another bid under the same version.
    let json_of = |draft: &'a BidDraft| draft.value.as_ref().map(|value| &value.json);
    for (signed, index) in earlier {
        if signed.sheet.header.bids[*index] == bid
            && signed.values[*index].as_ref() == json_of(draft)
        {
            signer.carries(signed.id, [order]);
            return Ok(());
        }
    }
    for other in neighbours.iter_mut() {
        if other.bid == bid && json_of(other.draft) == json_of(draft) {
            other.orders.push(order);
            return Ok(());
        }
    }
    // The caller cannot know of these, and its bid would be saved and never count.
    let is_merged =
        |(it, _): &(Arc<SheetWithValues>, usize)| it.sheet.header.series().is_last_resort;
    if !draft.needs_version && (bid.version < known.floor || earlier.iter().any(is_merged)) {
        return Err(Rejection::of([order], WITHDRAWN_ABOVE));
    }
    let orders = vec![order];
    neighbours.push(Row { draft, bid, orders });
    Ok(())
}
