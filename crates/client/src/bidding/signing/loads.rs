//! Giving the rows of loads their versions, and putting them into sheets: rule D1 of `docs/protocol/inputs.md`.

use super::signer::{Signer, Value, WindowKeys};
use crate::{bidding::context::Rejection, sheet::Origin};
use bulkhead_protocol::{
    load::{LoadRow, Offer, Reference},
    sheet::SHEET_BYTES_MAX,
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
    /// The indexes of the posts that it carries.
    posts: Vec<usize>,
}

impl Row<'_> {
    fn weight_bytes(&self) -> u64 {
        let values = self.terms.iter().map(|it| &it.prepared);
        let values_bytes: usize = values.map(|it| it.clear.len() + it.sealed.len()).sum();
        (self.row.weight_bytes() + values_bytes) as u64
    }
}

/// `chosen` is the origin of the sheets if some post has no version.
pub(in crate::bidding) fn sign(
    signer: &mut Signer,
    keys: &WindowKeys,
    posts: &[PostDraft],
    chosen: Origin,
) -> Result<(), Rejection> {
    let chooses = posts.iter().any(|post| post.version.is_none());
    let origin = if chooses { chosen } else { Origin::Given };
    // A cancellation must not be refused with a posting for which the quota has no room.
    let rows = new_rows(signer, keys, posts)?.into_iter();
    let (cancellations, postings) = rows.partition(|it| it.row.offer.is_none());
    for rows in [cancellations, postings]
        .into_iter()
        .flat_map(cut_into_sheets)
    {
        let mut header = signer.header(keys.window, keys.epoch);
        header.loads = rows.iter().map(|row| row.row.clone()).collect();
        let values = rows.iter().flat_map(|row| row.terms).map(Some);
        let sheet = signer.encrypt_and_sign(header, values, &keys.pad_keys, origin);
        signer.carries(sheet, rows.into_iter().flat_map(|row| row.posts));
    }
    Ok(())
}

/// The rows that need a new sheet, in order of reference and version.
fn new_rows<'a>(
    signer: &mut Signer,
    keys: &WindowKeys,
    posts: &'a [PostDraft],
) -> Result<Vec<Row<'a>>, Rejection> {
    let signed = signer.register.of(keys.window);
    let mut by_reference = BTreeMap::<&Reference, BTreeMap<u64, Row>>::new();
    for (index, post) in posts.iter().enumerate() {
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
fn cut_into_sheets(rows: Vec<Row>) -> Vec<Vec<Row>> {
    let mut sheets: Vec<Vec<Row>> = Vec::new();
    let mut sheet_bytes = 0;
    for row in rows {
        let row_bytes = row.weight_bytes();
        match sheets.last_mut() {
            Some(sheet) if sheet_bytes < SHEET_BYTES_MAX / 2 => {
                sheet.push(row);
                sheet_bytes += row_bytes;
            }
            _ => {
                sheets.push(vec![row]);
                sheet_bytes = row_bytes;
            }
        }
    }
    sheets
}
