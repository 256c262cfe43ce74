//! The public record of one shard of one window: what went in, what came out, and who vouches for it.
//!
//! All of it hangs from the certified head, so it may be taken from anybody. An auditor reads it, and an
//! operator that has fallen behind adopts it in place of computing.

use crate::{
    bidder::REPLY_LIST_BYTES_MAX,
    ledger::Ledger,
    results::{AuctionResult, Publication, results_tree},
    seal::{Extent, Seal, agreed_set_digest},
    sheet::{Sheet, SheetId},
};
use bulkhead_primitives::{Digest, Shard, Signed, codec, verify_together};
use bytes::Bytes;
use rand_core::CryptoRng;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// An encoded record travels in pieces of this size, all from one operator: two copies may differ in whose
/// signatures certify them.
pub const PIECE_BYTES: usize = 1 << 20;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub publication: Publication,
    /// In the order of the log.
    pub seals: Vec<Signed<Seal>>,
    /// The book under each seal, as places in `sheets`.
    pub books: Vec<Vec<u32>>,
    /// The agreed set.
    pub sheets: Vec<Sheet>,
    /// In order of auction.
    pub results: Vec<AuctionResult>,
    pub carry: Carry,
}

/// What each of a shard's auctions hands on to the next window, in order, and after them the state of those
/// that only earlier rounds listed. Its secrets are under a pad.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carry(pub Vec<Bytes>);

impl Carry {
    pub fn digest(&self) -> Digest {
        Digest::of("carry", self)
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
    #[error("its carry is not the certified one")]
    Carry,
}

impl Record {
    /// Decodes a copy that may come from a cheater. Sheets take at most four times their length, and the rest of the
    /// budget is for the results.
    pub fn decode(bytes: &[u8]) -> Result<Self, codec::Malformed> {
        codec::decode_within(bytes, bytes.len().saturating_mul(4).saturating_add(REPLY_LIST_BYTES_MAX))
    }

    pub fn shard(&self) -> Shard {
        self.publication.cleared.shard
    }

    /// Checks every byte against the certified head, and gives the names of the sheets in their order.
    /// Any ledger will do that has admitted the bidders, even one that has forgotten the window.
    pub fn verify(&self, ledger: &Ledger, random: &mut impl CryptoRng) -> Result<Vec<SheetId>, Flaw> {
        let (roster, cleared) = (ledger.roster(), &self.publication.cleared);
        let require = |holds: bool, flaw| if holds { Ok(()) } else { Err(flaw) };
        require(self.publication.verify(roster), Flaw::Uncertified)?;
        require(agreed_set_digest(&self.seals) == cleared.agreed_set, Flaw::Seals)?;
        require(results_tree(&self.results).root() == cleared.results, Flaw::Results)?;
        require(self.carry.digest() == cleared.carry, Flaw::Carry)?;
        let ids: Vec<_> = self.sheets.iter().map(|sheet| sheet.id(roster.genesis())).collect();
        require(self.is_union_of_books(&ids), Flaw::Sheets)?;
        require(self.is_signed_by_bidders(&ids, ledger, random), Flaw::Unsigned)?;
        Ok(ids)
    }

    fn is_union_of_books(&self, ids: &[SheetId]) -> bool {
        let is_sealed = |(book, seal): (&Vec<u32>, &Signed<Seal>)| {
            let named: Option<Vec<_>> = book.iter().map(|&place| ids.get(place as usize).copied()).collect();
            named.is_some_and(|named| Extent::of(&named) == seal.statement.book)
        };
        self.books.len() == self.seals.len()
            && self.books.iter().zip(&self.seals).all(is_sealed)
            && self.books.iter().flatten().collect::<BTreeSet<_>>().len() == ids.len()
            && ids.iter().collect::<BTreeSet<_>>().len() == ids.len()
    }

    fn is_signed_by_bidders(&self, ids: &[SheetId], ledger: &Ledger, random: &mut impl CryptoRng) -> bool {
        let deployment = ledger.deployment(self.shard().window.deployment);
        let claim = |(sheet, id): (&Sheet, &SheetId)| {
            Some((&deployment?.admission(sheet.header.party)?.key, *id, sheet.signature))
        };
        let claims: Option<Vec<_>> = self.sheets.iter().zip(ids).map(claim).collect();
        claims.is_some_and(|claims| {
            claims.chunks(1024).all(|some| !verify_together(some, random).contains(&false))
        })
    }
}
