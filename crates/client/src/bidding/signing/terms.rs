//! Saving a poster's own inputs ahead of its postings: rule D7 of `docs/protocol/inputs.md`.
//!
//! Terms do nothing until their posting is listed. So they go first, and the posting is signed only
//! once they are saved. An auction then never runs without the terms that it was posted with,
//! whenever the poster dies.

use super::{
    postings::PostDraft,
    signer::{Signer, Value, WindowKeys},
};
use crate::{
    bidding::{context::Rejection, names::Versioned},
    sheet::Origin,
};
use bulkhead_protocol::terms::{PostingId, Terms};
use std::collections::BTreeMap;

const CONFLICT: &str = "this version has been sent with other inputs, or from a lost disk";

/// Terms that are ready for a sheet.
struct Row<'a> {
    value: &'a Value,
    /// The indexes of the posts that they belong to.
    posts: Vec<usize>,
}

/// Signs the terms of each post that has any. `keys` are those of the window in which the auctions run.
pub(in crate::bidding) fn sign(
    signer: &mut Signer,
    keys: &WindowKeys,
    posts: &[PostDraft],
    versioned: &Versioned,
    origin: Origin,
) -> Result<(), Rejection> {
    let signed = signer.register.of(keys.window);
    let mut rows: BTreeMap<Terms, Row> = BTreeMap::new();
    for (index, (post, posting)) in posts.iter().zip(&versioned.postings).enumerate() {
        let Some(parameters) = &posting.parameters else {
            continue;
        };
        let posting = PostingId::new(posting.reference, posting.version, parameters);
        for (&input, value) in &post.terms {
            let name = Terms { posting, input };
            // A second sheet with the same terms would be equivocation, whatever their values.
            let mut earlier = signed.terms(posting.reference);
            if let Some((_, sheet, json)) = earlier.find(|(terms, ..)| *terms == name) {
                if json != Some(&value.json) {
                    return Err(Rejection::of([index], CONFLICT));
                }
                signer.carries(sheet, [index]);
                continue;
            }
            let posts = Vec::new();
            let row = rows.entry(name).or_insert(Row { value, posts });
            if row.value.json != value.json {
                return Err(Rejection::of([index], CONFLICT));
            }
            row.posts.push(index);
        }
    }

    for rows in Vec::from_iter(rows).chunks(signer.rows_max::<Terms>()) {
        let mut header = signer.header(keys.window, keys.epoch);
        header.terms = rows.iter().map(|(terms, _)| *terms).collect();
        let values = rows.iter().map(|(_, row)| Some(row.value));
        let sheet = signer.encrypt_and_sign(header, values, &keys.pad_keys, origin);
        signer.carries(sheet, rows.iter().flat_map(|(_, row)| &row.posts).copied());
    }
    Ok(())
}
