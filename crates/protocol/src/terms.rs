//! A poster's own bids, sent with a posting: rules D7 and D8 of `docs/protocol/inputs.md`.
//!
//! A posted auction gets its number only after its poster may have gone. So these *terms* name the
//! posting instead. They are rows of an ordinary sheet of the round in which the auction runs, under
//! that round's pads and quota, and become bids once the ledger has listed the postings.

use crate::{
    input_schema::InputSchema,
    posting::{PostedRound, PostingFate},
    sheet::{Bid, Header},
};
use bulkhead_primitives::{Digest, Party};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The version of the bid that terms become. It is the lowest, so that the poster can still amend
/// or withdraw that bid by the auction's number.
pub const TERMS_VERSION: u64 = 0;

/// A bid for slot 0 of one input, in the auction that one of the party's own postings becomes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Terms {
    pub posting: PostingId,
    pub input: u8,
}

/// Names one version of one of a party's postings for a round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PostingId {
    pub reference: u64,
    pub version: u64,
    /// A poster that has lost its disk might use a version again, for another load.
    parameters: Digest,
}

impl PostingId {
    pub fn new(reference: u64, version: u64, parameters: &[u64]) -> Self {
        Self {
            reference,
            version,
            parameters: Digest::of("posted parameters", &parameters),
        }
    }
}

/// A round's auctions, and which postings they were. Cheap to clone.
#[derive(Debug, Clone, Default)]
pub struct ListedPostings {
    pub(crate) posted: Arc<PostedRound>,
    pub(crate) auctions: Arc<Vec<Vec<u64>>>,
}

/// One row of a sheet that may have a value.
pub struct SheetRow {
    /// `None` for terms whose posting is not listed. Those never become shares.
    pub bid: Option<Bid>,
    pub plaintext_bytes: usize,
    pub ciphertext_bytes: usize,
}

impl ListedPostings {
    /// The bid that these terms of this party's are, if the very posting that they name is listed.
    pub fn bid_of(&self, party: Party, terms: &Terms) -> Option<Bid> {
        let own = self.posted.of_party(party);
        let index = own
            .binary_search_by_key(&terms.posting.reference, |(_, posted)| posted.reference)
            .ok()?;
        let (_, posted) = own[index];
        let PostingFate::Listed(auction) = posted.fate else {
            return None;
        };
        let parameters = self.auctions.get(auction as usize)?;
        if terms.posting != PostingId::new(posted.reference, posted.version, parameters) {
            return None;
        }
        Some(Bid {
            auction,
            input: terms.input,
            slot: 0,
            version: TERMS_VERSION,
            withdrawn: false,
        })
    }

    /// The rows of a checked sheet, in the order of their values: its bids, and then its terms.
    pub fn rows<'a>(
        &'a self,
        header: &'a Header,
        schema: &'a InputSchema,
    ) -> impl Iterator<Item = SheetRow> + 'a {
        let bids = header.bids.iter().map(|bid| {
            let (plaintext_bytes, ciphertext_bytes) = schema.sizes_of(bid);
            SheetRow {
                bid: Some(*bid),
                plaintext_bytes,
                ciphertext_bytes,
            }
        });
        let terms = header.terms.iter().map(|terms| {
            let input = &schema.inputs[usize::from(terms.input)];
            SheetRow {
                bid: self.bid_of(header.party, terms),
                plaintext_bytes: input.plaintext_bytes,
                ciphertext_bytes: input.ciphertext_bytes,
            }
        });
        bids.chain(terms)
    }
}
