//! The public record of one shard of one window: what went in, what came out, and who vouches for
//! it.

use crate::twelve::protocol::{
    results::{AuctionResult, Publication},
    seal::{BookPrefix, Seal},
    sheet::Sheet,
    shuffle::Participation,
};
use bulkhead_primitives::Signed;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub publication: Publication,
    /// In the order of the log.
    pub seals: Vec<Signed<Seal>>,
    /// Names the ids of `struck_sheets`.
    pub struck: BookPrefix,
    /// The book under each seal, as indexes into `sheets` followed by `struck_sheets`.
    pub books: Vec<Vec<u32>>,
    /// The agreed set.
    pub sheets: Vec<Sheet>,
    /// Those in the books that a revocation keeps out of it, by rising id.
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
    /// Of the encodings of the results, the carry and the participation.
    pub results_bytes: u64,
}

/// What each of a shard's auctions hands on to the next window, in order, and after them the state
/// of the keys that were last listed in this shard and are not in this round. Its secrets are under
/// a pad.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Carry(pub Vec<Bytes>);
