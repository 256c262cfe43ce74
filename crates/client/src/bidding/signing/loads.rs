//! Giving the rows of loads their versions, and putting them into sheets: rule D1 of `docs/protocol/inputs.md`.

use super::{
    bids::BidDraft,
    signer::{Signer, Value, WindowKeys},
};
use crate::{
    bidding::context::Rejection,
    sheet::{Origin, Subject},
};
use bulkhead_protocol::{
    load::{LoadRow, Offer, Reference},
    sheet::{Bid, SHEET_BYTES_MAX},
};
use std::collections::BTreeMap;

const CONFLICT: &str = "this version has been sent with other values, or from another folder";

/// A post that has been checked. Its version may be still to choose.
pub(crate) struct PostDraft {
    pub reference: Reference,
    pub version: Option<u64>,
    pub offer: Option<Offer>,
    /// One for each of the offer's inputs.
    pub terms: Vec<Value>,
}

/// A [change](crate::LoadChange) that has been checked.
pub(crate) struct ChangeDraft {
    pub reference: Option<Reference>,
    pub post: Option<PostDraft>,
    /// All their versions are still to choose.
    pub bids: Vec<BidDraft>,
}

impl ChangeDraft {
    pub fn chooses(&self) -> bool {
        !self.bids.is_empty() || self.post.as_ref().is_some_and(|it| it.version.is_none())
    }

    /// One by which its sheet can be told.
    pub(in crate::bidding) fn subject(&self) -> Option<Subject> {
        let of_post = self.post.as_ref().map(|it| Subject::load(&it.reference));
        self.bids.first().map(BidDraft::subject).or(of_post)
    }
}

impl PostDraft {
    /// Whether a row with these values asks for the same.
    fn is_like<'a>(&'a self, row: &LoadRow, values: impl Iterator<Item = Option<&'a str>>) -> bool {
        // A resend may have read more news.
        let unread = |offer: &Offer| Offer {
            seen: 0,
            ..offer.clone()
        };
        self.offer.as_ref().map(unread) == row.offer.as_deref().map(unread)
            && values.eq(self.terms.iter().map(|it| Some(it.json.as_str())))
    }
}

/// A row that is ready for a sheet.
struct Row<'a> {
    row: LoadRow,
    terms: &'a [Value],
    /// The indexes of the changes that it carries.
    posts: Vec<usize>,
}

/// What shares a sheet, and so has one fate.
#[derive(Default)]
struct Part<'a> {
    row: Option<Row<'a>>,
    bids: Vec<(Bid, Option<&'a Value>)>,
    /// The index of the change that the bids are of.
    change: Option<usize>,
}

impl Part<'_> {
    fn terms(&self) -> impl Iterator<Item = &Value> {
        self.row.iter().flat_map(|it| it.terms)
    }

    fn posts(&self) -> bool {
        self.row.as_ref().is_some_and(|it| it.row.offer.is_some())
    }

    fn places_bids(&self) -> bool {
        self.bids.iter().any(|(bid, _)| !bid.withdrawn)
    }

    fn weight_bytes(&self) -> u64 {
        let values = self.terms().chain(self.bids.iter().filter_map(|it| it.1));
        let values = values.map(|it| it.prepared.clear.len() + it.prepared.sealed.len());
        let row_bytes = self.row.as_ref().map_or(0, |it| it.row.weight_bytes());
        (row_bytes + self.bids.len() * size_of::<Bid>() + values.sum::<usize>()) as u64
    }
}

/// `chosen` is the origin of the sheets if we choose some version.
pub(in crate::bidding) fn sign(
    signer: &mut Signer,
    keys: &WindowKeys,
    changes: &[ChangeDraft],
    chosen: Origin,
) -> Result<(), Rejection> {
    let chooses = changes.iter().any(ChangeDraft::chooses);
    let origin = if chooses { chosen } else { Origin::Given };
    // A cancellation or a withdrawal must not be refused with something for which the quota has no room.
    let parts = parts_of(signer, keys, changes)?.into_iter();
    let (placing, withdrawing) = parts.partition(|it| it.posts() || it.places_bids());
    for parts in [withdrawing, placing].into_iter().flat_map(cut_into_sheets) {
        let rows = parts.iter().flat_map(|it| &it.row);
        let mut bids = Vec::from_iter(parts.iter().flat_map(|it| &it.bids));
        bids.sort_by_key(|(bid, _)| *bid);
        let mut header = signer.header(keys.window, keys.epoch);
        header.bids = bids.iter().map(|(bid, _)| *bid).collect();
        header.loads = rows.clone().map(|row| row.row.clone()).collect();
        let terms = parts.iter().flat_map(Part::terms).map(Some);
        let values = bids.iter().map(|(_, value)| *value).chain(terms);
        let sheet = signer.encrypt_and_sign(header, values, &keys.pad_keys, origin);
        let mut carried = Vec::from_iter(rows.flat_map(|row| row.posts.iter().copied()));
        let without_row = parts.iter().filter(|it| it.row.is_none());
        carried.extend(without_row.filter_map(|it| it.change));
        signer.carries(sheet, carried);
    }
    Ok(())
}

/// Those that have rows come first, in order of reference and version.
fn parts_of<'a>(
    signer: &mut Signer,
    keys: &WindowKeys,
    changes: &'a [ChangeDraft],
) -> Result<Vec<Part<'a>>, Rejection> {
    let mut amendments = BTreeMap::new();
    for (index, change) in changes.iter().enumerate() {
        for BidDraft { bid, value, .. } in &change.bids {
            let slot = (bid.auction, bid.input, bid.slot);
            let Some(version) = signer.next_in_slot(keys.window, slot, 0) else {
                return Err(Rejection::of([index], "this slot has run out of versions"));
            };
            let part: &mut Part = amendments.entry(index).or_default();
            part.bids.push((Bid { version, ..*bid }, value.as_ref()));
            part.change = Some(index);
        }
    }
    let mut parts = Vec::new();
    for row in new_rows(signer, keys, changes)? {
        let index = row.posts[0];
        let is_shared =
            row.row.offer.is_some() && amendments.get(&index).is_some_and(Part::places_bids);
        let shared = is_shared.then(|| amendments.remove(&index)).flatten();
        parts.push(Part {
            row: Some(row),
            ..shared.unwrap_or_default()
        });
    }
    parts.extend(amendments.into_values());
    Ok(parts)
}

/// The rows that need a new sheet, in order of reference and version.
fn new_rows<'a>(
    signer: &mut Signer,
    keys: &WindowKeys,
    changes: &'a [ChangeDraft],
) -> Result<Vec<Row<'a>>, Rejection> {
    let signed = signer.register.of(keys.window);
    let mut by_reference = BTreeMap::<&Reference, BTreeMap<u64, Row>>::new();
    for (index, change) in changes.iter().enumerate() {
        let Some(post) = &change.post else {
            continue;
        };
        let earlier = signed.load_rows(&post.reference);
        let rows = by_reference.entry(&post.reference).or_default();
        let versions = earlier.iter().map(|it| it.row.version);
        let highest = versions.clone().chain(rows.keys().copied()).max();
        let next = || signer.version_after(highest.unwrap_or(0), versions);
        let Some(version) = post.version.or_else(next) else {
            let complaint = "this reference has run out of versions";
            return Err(Rejection::of([index], complaint));
        };

        // A second row with one version would be equivocation, even if it asked for the same.
        if let Some(first) = earlier.iter().find(|it| it.row.version == version) {
            if !post.is_like(&first.row, first.values.iter().map(Option::as_deref)) {
                return Err(Rejection::of([index], CONFLICT));
            }
            signer.carries(first.sheet, [index]);
            continue;
        }
        let row = rows.entry(version).or_insert_with(|| Row {
            row: LoadRow {
                reference: post.reference.clone(),
                version,
                offer: post.offer.clone().map(Box::new),
            },
            terms: &post.terms,
            posts: Vec::new(),
        });
        if !post.is_like(&row.row, row.terms.iter().map(|it| Some(it.json.as_str()))) {
            return Err(Rejection::of([index], CONFLICT));
        }
        row.posts.push(index);
    }
    let rows = by_reference.into_values();
    Ok(rows.flat_map(BTreeMap::into_values).collect())
}

/// Each sheet is at most about half of the largest that operators take.
fn cut_into_sheets(parts: Vec<Part>) -> Vec<Vec<Part>> {
    let mut sheets: Vec<Vec<Part>> = Vec::new();
    let mut sheet_bytes = 0;
    for part in parts {
        let part_bytes = part.weight_bytes();
        match sheets.last_mut() {
            Some(sheet) if sheet_bytes < SHEET_BYTES_MAX / 2 => {
                sheet.push(part);
                sheet_bytes += part_bytes;
            }
            _ => {
                sheets.push(vec![part]);
                sheet_bytes = part_bytes;
            }
        }
    }
    sheets
}
