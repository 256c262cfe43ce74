//! Showing one load of a sheet, and nothing of its others: rule D11 of `docs/protocol/inputs.md`.
//!
//! Receipts name a sheet's id. If the sheet has a *row tree*, that id follows from the root of a
//! [scattered tree](crate::scattered) with one salted leaf for each reference, and from hashes of all else. The
//! salts follow from the header's, which a [`LoadExcerpt`] leaves out.

use super::{Header, Sheet, SheetId};
use crate::{
    load::{LoadRow, Reference},
    salt::{self, Salt},
    scattered::ScatteredTree,
};
use bulkhead_primitives::{Digest, Party, Roster, Shard, merkle};
use serde::{Deserialize, Serialize};

const LEVELS: u32 = 16;
const ROWS_MAX: usize = 1 << (LEVELS - 1);
// Nodes refuse a sheet of more rows for its weight. A row is smaller in a browser, which judges no sheet.
#[cfg(target_pointer_width = "64")]
const _: () =
    assert!(super::SHEET_BYTES_MAX as usize <= (ROWS_MAX + 1) * (size_of::<LoadRow>() + 1));

/// What a header says beside its rows of loads.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cover {
    pub program: Digest,
    pub shard: Shard,
    pub party: Party,
    /// Of the other fields, among which is the salt.
    rest: Digest,
}

impl Cover {
    fn header_digest(&self, genesis: &Digest, root: Digest) -> Digest {
        Digest::of("sheet header with a row tree", &(genesis, self, root))
    }
}

/// One sheet's rows under one reference, with what leads from them to the sheet's id.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadExcerpt {
    pub cover: Cover,
    pub rows: Vec<LoadRow>,
    salt: Salt,
    place: u32,
    path: merkle::Proof,
    /// The ciphertext's length would show how many loads the sheet has.
    ciphertext: Digest,
}

impl LoadExcerpt {
    /// `None` if the sheet has no row tree, or no row under this reference.
    pub fn of(sheet: &Sheet, reference: &Reference) -> Option<Self> {
        let header = &sheet.header;
        let tree = header.row_tree()?;
        let mut all = header.rows_by_reference().enumerate();
        let (index, rows) = all.find(|(_, rows)| rows[0].reference == *reference)?;
        let (place, path) = tree.prove(index);
        Some(Self {
            cover: header.cover(),
            rows: rows.into(),
            salt: header.salt_of_leaf(index),
            place,
            path,
            ciphertext: ciphertext_digest(&sheet.sealed),
        })
    }

    /// The id of the sheet that has these rows. `None` if the path has the wrong shape.
    pub fn sheet_id(&self, roster: &Roster) -> Option<SheetId> {
        let leaf = leaf(&self.salt, &self.rows);
        let root = self.path.root([(self.place, leaf)])?;
        let genesis = roster.genesis_of(self.cover.shard.window);
        let header = self.cover.header_digest(genesis, root);
        Some(identify(&header, self.ciphertext))
    }
}

impl Header {
    /// `None` if it has no row tree.
    pub(super) fn digest_of_row_tree(&self, genesis: &Digest) -> Option<Digest> {
        let root = self.row_tree()?.root();
        Some(self.cover().header_digest(genesis, root))
    }

    fn row_tree(&self) -> Option<ScatteredTree> {
        // A sheet with more rows is too heavy, but it needs an id to be refused by.
        if !self.has_row_tree || !(1..=ROWS_MAX).contains(&self.loads.len()) {
            return None;
        }
        let salted = |(index, rows)| leaf(&self.salt_of_leaf(index), rows);
        let leaves = Vec::from_iter(self.rows_by_reference().enumerate().map(salted));
        let secret = Digest::of("secret of a row tree", &self.salt);
        Some(ScatteredTree::new(secret, LEVELS, &leaves))
    }

    fn rows_by_reference(&self) -> impl Iterator<Item = &[LoadRow]> {
        self.loads
            .chunk_by(|one, next| one.reference == next.reference)
    }

    /// It covers the index, so the root fixes the order of the rows, and with it their parts of the pad.
    fn salt_of_leaf(&self, index: usize) -> Salt {
        salt::derive("salt of a load's rows", &(self.salt, index as u32))
    }

    fn cover(&self) -> Cover {
        // A field that is added to the header must be covered too.
        let Self {
            program,
            epoch,
            shard,
            party,
            salt,
            bids,
            clear,
            loads: _,
            has_row_tree: _,
            carried_rows,
            carried,
            series,
        } = self;
        let rest = (salt, epoch, bids, clear, carried_rows, carried, series);
        Cover {
            program: *program,
            shard: *shard,
            party: *party,
            rest: Digest::of("rest of a sheet's header", &rest),
        }
    }
}

fn leaf(salt: &Salt, rows: &[LoadRow]) -> Digest {
    Digest::of("rows of a load", &(salt, rows))
}

pub(super) fn ciphertext_digest(ciphertext: &[u8]) -> Digest {
    Digest::of("sheet's ciphertext", serde_bytes::Bytes::new(ciphertext))
}

pub(super) fn identify(header: &Digest, ciphertext: Digest) -> SheetId {
    Digest::of("sheet with a row tree", &(header, ciphertext))
}
