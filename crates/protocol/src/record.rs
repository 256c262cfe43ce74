//! The record of one shard of one window: what went in, what came out, and who vouches for
//! it.
//!
//! The sheets are those of the shard's parties, and the results those of its auctions.
//!
//! All of it hangs from the certified head, so it may be taken from anybody. An auditor reads it,
//! and an operator that has fallen behind adopts it in place of computing. The head also certifies
//! its [size](RecordSize), and is in the first piece. So no source can make a receiver take more
//! than the true record has.

use crate::{
    bidder::REPLY_LIST_BYTES_MAX,
    ledger::Ledger,
    load::LoadRow,
    resting::{HandOver, LoadRecord},
    results::{AuctionResult, Publication, results_tree},
    salt::ShardSalt,
    seal::{BookPrefix, Seal, agreed_set_digest},
    sheet::{Sheet, SheetId, stamp_of},
    shuffle::Participation,
};
use bulkhead_primitives::{
    Digest, Party, Roster, Shard, Signature, Signed, codec, verify_together,
};
use bytes::Bytes;
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, ops::Range};

/// An encoded record travels in pieces of this size, all from one operator: two copies may differ
/// in whose signatures certify them.
pub const PIECE_BYTES: usize = 1 << 20;
/// The span that asks for all of a piece.
pub const WHOLE_PIECE: Range<u32> = 0..PIECE_BYTES as u32;
/// A request for a piece with this number or a higher one is a *probe*. Whoever stores the record
/// answers with an empty piece of the same number, behind the pieces that were asked for earlier. So
/// the asker learns cheaply who has a record, and whether a piece is lost or only slow.
pub const FIRST_PROBE: u32 = 1 << 31;
/// The publication, the seals and the name of the struck sheets, with which a record opens, take no more than this.
pub const OPENING_BYTES_MAX: usize = 16 << 10;
/// The longest encoding of a list's length.
const LENGTH_BYTES_MAX: u64 = 10;
/// The longest encoding of an index in a book.
const INDEX_BYTES_MAX: u64 = 5;
/// The bidders' signatures in a record are checked in batches of this many.
const SIGNATURES_AT_ONCE_MAX: usize = 1024;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub publication: Publication,
    /// In the order of the log.
    pub seals: Vec<Signed<Seal>>,
    /// Names the ids of `struck_sheets`.
    pub struck: BookPrefix,
    pub loads: LoadRecord,
    /// The book under each seal, as indexes into `sheets` followed by `struck_sheets`. The count of all those
    /// is added wherever the book has the sheet's [stamp](crate::sheet::Stamp), and not its id.
    pub books: Vec<Vec<u32>>,
    /// The agreed set.
    pub sheets: Vec<Sheet>,
    /// Those in the books that are not in it, by rising id: one that a [revocation](crate::party_seal) keeps out,
    /// one with a false signature, or a second copy of an agreed sheet.
    pub struck_sheets: Vec<Sheet>,
    /// In order of auction.
    pub results: Vec<AuctionResult>,
    pub carry: Carry,
    pub participation: Participation,
}

/// The size of those parts of a record that are equally long in every copy.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordSize {
    /// The struck ones too.
    pub sheets: u64,
    /// Of all the sheets' encodings.
    pub sheets_bytes: u64,
    /// Of the encodings of the results, the carry, the participation and the loads.
    pub results_bytes: u64,
}

/// A [`RecordSize`] under a pad, since it shows how many have bid.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaddedSize([u64; 3]);

impl PaddedSize {
    pub fn open(self, salt: ShardSalt) -> RecordSize {
        let pad = salt.pad();
        let [sheets, sheets_bytes, results_bytes] = std::array::from_fn(|it| self.0[it] ^ pad[it]);
        RecordSize {
            sheets,
            sheets_bytes,
            results_bytes,
        }
    }
}

impl RecordSize {
    pub fn padded(self, salt: ShardSalt) -> PaddedSize {
        let numbers = [self.sheets, self.sheets_bytes, self.results_bytes];
        let pad = salt.pad();
        PaddedSize(std::array::from_fn(|it| numbers[it] ^ pad[it]))
    }

    /// A migration can add a few bytes to each sheet, after this was signed.
    pub fn sheets_bytes_max(&self) -> u64 {
        self.sheets_bytes + 4 * self.sheets
    }

    /// A migration can add two bytes to each result, and a few to the record, after this was signed.
    pub fn results_bytes_max(&self) -> u64 {
        self.results_bytes + self.results_bytes / 4 + 8
    }
}

/// The most that the books under these seals take in a record, with the number of sheets that
/// follows them. Copies differ in it, since they number the sheets differently.
pub fn books_bytes_max(seals: &[Signed<Seal>]) -> u64 {
    let mut bytes = 2 * LENGTH_BYTES_MAX;
    for seal in seals {
        bytes += LENGTH_BYTES_MAX + INDEX_BYTES_MAX * u64::from(seal.statement.book.sheets);
    }
    bytes
}

/// The most memory that the lists in so many bytes of a true record take once they are decoded. A reader
/// that allows less would lose published results, and one that allows more only helps a cheater.
pub fn list_bytes_max(encoded_bytes: usize) -> usize {
    // No item grows more than this: each is compared with its shortest encoding.
    const GROWTH_MAX: usize = 16;
    const {
        assert!(size_of::<u64>() <= GROWTH_MAX);
        assert!(size_of::<(Party, Vec<u8>)>() <= 3 * GROWTH_MAX);
        assert!(size_of::<LoadRow>() <= 3 * GROWTH_MAX);
        // A result with its empty entry of the carry. The sum below covers the few whose numbers are short.
        assert!(size_of::<AuctionResult>() + size_of::<Bytes>() <= 12 * GROWTH_MAX);
    }
    let grown_bytes = encoded_bytes.saturating_mul(GROWTH_MAX);
    grown_bytes.saturating_add(REPLY_LIST_BYTES_MAX)
}

/// What each of a shard's auctions hands on to the next window, in order, and after them the state
/// of the keys that were last listed in this shard and are not in this round. Its secrets are under
/// a pad.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carry(pub Vec<Bytes>);

impl Carry {
    /// A page ends with the entry that brings it to this size.
    const PAGE_BYTES: usize = 256 << 10;

    /// Another shard takes a carry page by page, and checks each before it asks for the next.
    pub fn pages(&self) -> Vec<&[Bytes]> {
        let mut pages = Vec::new();
        let mut start = 0;
        let mut page_bytes = 0;
        for (index, entry) in self.0.iter().enumerate() {
            page_bytes += 1 + entry.len();
            if page_bytes >= Self::PAGE_BYTES || index + 1 == self.0.len() {
                pages.push(&self.0[start..=index]);
                start = index + 1;
                page_bytes = 0;
            }
        }
        pages
    }

    pub fn page_digest(page: &[Bytes]) -> Digest {
        Digest::of("carry page", &page)
    }

    pub fn page_digests(&self) -> Vec<Digest> {
        self.pages().into_iter().map(Self::page_digest).collect()
    }
}

/// All that the check of a record needs of one of its sheets.
pub struct SignedId {
    id: SheetId,
    shard_index: u16,
    party: Party,
    later_key: Option<Box<crate::account::KeyBytes>>,
    signature: Signature,
}

impl SignedId {
    pub fn of(sheet: &Sheet, genesis: &Digest) -> Self {
        Self {
            id: sheet.id(genesis),
            shard_index: sheet.header.shard.index,
            party: sheet.header.party,
            later_key: sheet.header.later_key().copied().map(Box::new),
            signature: sheet.signature,
        }
    }
}

/// One piece of an encoded [`Record`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub shard: Shard,
    pub number: u32,
    pub of: u32,
    pub bytes: Bytes,
}

impl Piece {
    /// Whether it is the answer to a [probe](FIRST_PROBE), and no part of a record.
    #[must_use]
    pub fn answers_probe(&self) -> bool {
        self.number >= FIRST_PROBE
    }

    /// Whether it is cut as a piece of a record with so many pieces must be. A worker serves a
    /// record in the pieces in which it got it, so every receiver must ask the same of them.
    #[must_use]
    pub fn fits(&self, pieces: u32) -> bool {
        if self.of != pieces || self.number >= pieces {
            return false;
        }
        if self.number + 1 == pieces {
            (1..=PIECE_BYTES).contains(&self.bytes.len())
        } else {
            self.bytes.len() == PIECE_BYTES
        }
    }

    /// Whether this is the first piece of a certified record of the shard, and announces no more
    /// pieces than that record can have. What follows the seals may still be false.
    #[must_use]
    pub fn opens_record_of(&self, shard: Shard, roster: &Roster) -> bool {
        if self.number != 0 || !self.fits(self.of) {
            return false;
        }
        let opening = &self.bytes[..self.bytes.len().min(OPENING_BYTES_MAX)];
        let Ok(((publication, seals, struck), _)) =
            codec::decode_start::<(Publication, Vec<Signed<Seal>>, BookPrefix)>(opening)
        else {
            return false;
        };
        let cleared = &publication.cleared;
        // The record of another shard or window is certified too.
        if cleared.shard != shard
            || agreed_set_digest(&seals, struck) != cleared.agreed_set
            || !publication.verify(roster)
        {
            return false;
        }
        let size = cleared.record.open(ShardSalt::of(&seals));
        let bytes_max = OPENING_BYTES_MAX as u64
            + books_bytes_max(&seals)
            + size.sheets_bytes_max()
            + LENGTH_BYTES_MAX
            + size.results_bytes_max();
        u64::from(self.of) <= bytes_max.div_ceil(PIECE_BYTES as u64)
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Flaw {
    #[error("its results are not certified")]
    Uncertified,
    #[error("its seals are not those that the results were computed from")]
    Seals,
    #[error("its sheets are not exactly those under its seals")]
    Sheets,
    #[error("one of its sheets is not signed by an admitted party")]
    Unsigned,
    #[error("its results are not the certified ones")]
    Results,
    #[error("its carry, or what it has of loads, is not the certified one")]
    Carry,
    #[error("its list of who bid where is not the certified one")]
    Participation,
}

impl Record {
    /// Decodes a copy that may come from a cheater.
    pub fn decode(bytes: &[u8]) -> Result<Self, codec::Malformed> {
        codec::decode_within(bytes, list_bytes_max(bytes.len()))
    }

    pub fn shard(&self) -> Shard {
        self.publication.cleared.shard
    }

    pub fn salt(&self) -> ShardSalt {
        ShardSalt::of(&self.seals)
    }

    /// Checks every byte against the certified head, and gives the names of the agreed sheets in
    /// their order. Any ledger will do that has admitted the bidders, even one that has forgotten the
    /// window.
    pub fn verify(
        &self,
        ledger: &Ledger,
        random: &mut impl CryptoRng,
    ) -> Result<Vec<SheetId>, Flaw> {
        let genesis = ledger.roster().genesis_of(self.shard().window);
        // Otherwise a copy could move a sheet from the one list to the other.
        if self.struck_sheets.len() != self.struck.sheets as usize {
            return Err(Flaw::Sheets);
        }
        let sheets: Vec<_> = self
            .sheets
            .iter()
            .chain(&self.struck_sheets)
            .map(|sheet| SignedId::of(sheet, genesis))
            .collect();
        self.verify_with(&sheets, ledger, random)
    }

    /// The same for a record whose sheets were too many to keep, and of which only these are left.
    /// The struck ones come last, and the caller has seen that they are as many as `struck` says.
    pub fn verify_with(
        &self,
        sheets: &[SignedId],
        ledger: &Ledger,
        random: &mut impl CryptoRng,
    ) -> Result<Vec<SheetId>, Flaw> {
        let roster = ledger.roster();
        let cleared = &self.publication.cleared;
        let require = |holds: bool, flaw| if holds { Ok(()) } else { Err(flaw) };
        require(self.publication.verify(roster), Flaw::Uncertified)?;
        require(
            agreed_set_digest(&self.seals, self.struck) == cleared.agreed_set,
            Flaw::Seals,
        )?;
        require(
            results_tree(&self.results).root() == cleared.results,
            Flaw::Results,
        )?;
        let salt = self.salt();
        let handed_over = HandOver::of(&self.carry, &self.loads, salt);
        require(handed_over.digest() == cleared.carry, Flaw::Carry)?;
        require(
            self.participation.digest(salt) == cleared.participation,
            Flaw::Participation,
        )?;
        // The id of a carried sheet does not cover its intake shard.
        let is_of_shard = |sheet: &SignedId| sheet.shard_index == cleared.shard.index;
        require(sheets.iter().all(is_of_shard), Flaw::Sheets)?;
        require(self.is_union_of_books(sheets), Flaw::Sheets)?;
        let agreed_count = sheets.len().saturating_sub(self.struck.sheets as usize);
        let (agreed, struck) = sheets.split_at(agreed_count);
        // No seal vouches for the signature of a sheet that a book names by its id.
        let indexes = self.books.iter().flatten().map(|it| *it as usize);
        let struck_by_id = indexes.filter_map(|it| struck.get(it.checked_sub(agreed_count)?));
        let must_be_signed = Vec::from_iter(agreed.iter().chain(struck_by_id));
        require(
            self.is_signed_by_bidders(&must_be_signed, ledger, random),
            Flaw::Unsigned,
        )?;
        let ids_of = |sheets: &[SignedId]| Vec::from_iter(sheets.iter().map(|sheet| sheet.id));
        require(BookPrefix::of(&ids_of(struck)) == self.struck, Flaw::Sheets)?;
        let ids = ids_of(agreed);
        require(BTreeSet::from_iter(&ids).len() == ids.len(), Flaw::Sheets)?;
        Ok(ids)
    }

    fn is_union_of_books(&self, sheets: &[SignedId]) -> bool {
        if self.books.len() != self.seals.len() {
            return false;
        }
        let mut names = vec![None; sheets.len()];
        for (book, seal) in self.books.iter().zip(&self.seals) {
            let mut listed = Vec::new();
            for &entry in book {
                let stamped = (entry as usize).checked_sub(sheets.len());
                let index = stamped.unwrap_or(entry as usize);
                let Some(sheet) = sheets.get(index) else {
                    return false;
                };
                let (first_entry, name) = *names[index].get_or_insert_with(|| match stamped {
                    Some(_) => (entry, stamp_of(&sheet.id, &sheet.signature)),
                    None => (entry, sheet.id),
                });
                if entry != first_entry {
                    return false;
                }
                listed.push(name);
            }
            if BookPrefix::of(&listed) != seal.statement.book {
                return false;
            }
        }
        // No seal vouches for a sheet that is in no book, or for a second copy of one.
        let distinct = BTreeSet::from_iter(names.iter().flatten().map(|(_, name)| name));
        distinct.len() == sheets.len()
    }

    fn is_signed_by_bidders(
        &self,
        sheets: &[&SignedId],
        ledger: &Ledger,
        random: &mut impl CryptoRng,
    ) -> bool {
        let deployment = ledger.deployment(self.shard().window.deployment);
        for batch in sheets.chunks(SIGNATURES_AT_ONCE_MAX) {
            let mut signatures = Vec::new();
            for sheet in batch {
                let Some(admission) = deployment.and_then(|it| it.admission(sheet.party)) else {
                    return false;
                };
                let round = self.shard().window.round;
                let Some(key) = admission.signer(round, sheet.later_key.as_deref()) else {
                    return false;
                };
                signatures.push((key, sheet.id, sheet.signature));
            }
            if verify_together(&signatures, random).contains(&false) {
                return false;
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_pages_of_a_carry_are_bounded_and_hold_all_of_it() {
        let carry = Carry((0..=255).map(|byte| vec![byte; 3_000].into()).collect());
        let pages = carry.pages();
        assert_eq!(
            pages.iter().map(|page| page.len()).collect::<Vec<_>>(),
            [88, 88, 80]
        );
        assert_eq!(pages.concat(), carry.0);
        assert!(Carry::default().pages().is_empty());
    }
}
