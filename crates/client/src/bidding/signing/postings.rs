//! Giving postings their versions, and putting them into sheets: rule D1 of `docs/protocol/inputs.md`.

use super::signer::{Signer, Value};
use crate::{
    bidding::{context::Rejection, names::Versioned},
    sheet::Origin,
};
use bulkhead_primitives::{SeedEpoch, Window};
use bulkhead_protocol::{posting::Posting, sheet::SHEET_BYTES_MAX};
use bytes::Bytes;
use std::collections::BTreeMap;

/// A post that has been checked. Its version may be still to choose.
pub(crate) struct PostDraft {
    pub reference: u64,
    pub version: Option<u64>,
    pub parameters: Option<Vec<u64>>,
    /// By input.
    pub terms: BTreeMap<u8, Value>,
}

/// A posting that is ready for a sheet.
struct Row {
    posting: Posting,
    /// The indexes of the posts that it carries.
    posts: Vec<usize>,
}

/// Gives each post that has no version one above all that its reference has had. `chosen` is the origin
/// of their sheets if there is such a post.
pub(in crate::bidding) fn give_versions(
    signer: &mut Signer,
    window: Window,
    posts: &[PostDraft],
    chosen: Origin,
) -> Result<Versioned, Rejection> {
    let mut postings = Vec::new();
    let mut origin = Origin::Given;
    let mut highest_by_reference = BTreeMap::new();
    for (index, post) in posts.iter().enumerate() {
        let highest = highest_by_reference
            .entry(post.reference)
            .or_insert_with(|| {
                signer
                    .register
                    .highest_posting_version(window, post.reference)
            });

        let mut version = post.version;
        if version.is_none() {
            let signed = signer.register.of(window).postings(post.reference).iter();
            version = signer.version_after(*highest, signed.map(|(it, _)| it.version));
            origin = chosen;
        }
        let Some(version) = version else {
            return Err(Rejection::of(
                [index],
                "this reference has run out of versions",
            ));
        };
        *highest = version.max(*highest);
        postings.push(Posting {
            reference: post.reference,
            version,
            parameters: post.parameters.clone(),
        });
    }
    Ok(Versioned {
        window,
        postings,
        origin,
        salt: signer.salt(),
    })
}

pub(in crate::bidding) fn sign(signer: &mut Signer, epoch: SeedEpoch, versioned: &Versioned) {
    for rows in cut_into_sheets(new_rows(signer, versioned)) {
        let mut header = signer.header(versioned.window, epoch);
        // These sheets have no pad, so they can share a salt.
        header.salt = versioned.salt;
        header.postings = rows.iter().map(|row| row.posting.clone()).collect();
        signer.name_key_if_later(&mut header);
        let sheet = signer.sign(header, Bytes::new(), Vec::new(), versioned.origin);
        signer.carries(sheet.id, rows.into_iter().flat_map(|row| row.posts));
    }
}

/// The rows that need a new sheet, in order of reference and version.
fn new_rows(signer: &mut Signer, versioned: &Versioned) -> Vec<Row> {
    let signed = signer.register.of(versioned.window);
    let mut rows_by_reference: BTreeMap<u64, Vec<Row>> = BTreeMap::new();
    for (index, posting) in versioned.postings.iter().cloned().enumerate() {
        let earlier = signed.postings(posting.reference);
        let rows = rows_by_reference.entry(posting.reference).or_default();
        // The same post again must share the first one's sheet, or it would be equivocation too.
        if let Some((_, sheet)) = earlier.iter().find(|(signed, _)| *signed == posting) {
            signer.carries(*sheet, [index]);
        } else if let Some(row) = rows.iter_mut().find(|row| row.posting == posting) {
            row.posts.push(index);
        } else {
            let posts = vec![index];
            rows.push(Row { posting, posts });
        }
    }
    let mut rows: Vec<Row> = rows_by_reference.into_values().flatten().collect();
    rows.sort_by_key(|row| (row.posting.reference, row.posting.version));
    rows
}

/// Each sheet is at most about half of the largest that operators take.
fn cut_into_sheets(rows: Vec<Row>) -> Vec<Vec<Row>> {
    let mut sheets: Vec<Vec<Row>> = Vec::new();
    let mut sheet_bytes = 0;
    let mut previous = None;
    for row in rows {
        let name = (row.posting.reference, row.posting.version);
        // Two postings with one reference and version cannot share a sheet.
        let is_repeat = previous.replace(name) == Some(name);
        let row_bytes = row.posting.weight_bytes() as u64;
        match sheets.last_mut() {
            Some(sheet) if !is_repeat && sheet_bytes < SHEET_BYTES_MAX / 2 => {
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
