//! How anything that can be large is cut up for a bidder.
//!
//! Other bidders decide how large a bidder's results are. If those came as one frame, they could
//! make it larger than the bidder accepts. So a *page* holds either some small results, or a single
//! result of any size, which then travels in several *pieces*. A bidder's own sheets and a round's
//! listing come in pages too.

use crate::{input_schema::InputSchema, sheet::SheetId};
use bulkhead_primitives::{AuctionId, Committee, OperatorId, Party, Shard};
use serde::{Deserialize, Serialize};

/// What a page may hold, without the proof that comes with it.
pub const PAGE_BYTES: u64 = 1 << 20;
/// A Merkle path has at most 32 digests, so the proof for this many results is no larger than a
/// page.
const PAGE_RESULTS_MAX: usize = 1024;
/// No honest piece is larger: a page, and its proofs.
pub const PIECE_BYTES_MAX: usize = 2 * PAGE_BYTES as usize + (64 << 10);

/// Every operator sends excerpts of this size, over all shards of a window.
pub const SMALL_EXCERPT_BYTES: u64 = 4 << 10;
/// What one operator sends a bidder unasked, over all shards of a window. A gateway's queue holds
/// two such.
const UNASKED_BYTES: u64 = 3 << 20;
/// However many shards there are, sending so much costs less than the round trip of being asked for
/// it.
const UNASKED_SHARD_BYTES_MIN: u64 = 256 << 10;

/// How an excerpt gets to its bidder. The operators that do not send it send its table of contents.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Delivery {
    FromAll,
    /// From the bidder's t + 1 [senders](is_sender). One of them is honest, so the others can delay
    /// nothing.
    FromAssigned,
    /// The bidder asks for it in pages.
    InPages,
}

impl Delivery {
    /// For results of this total [size](crate::result_view::ResultView::size_bytes), in a
    /// deployment of so many shards.
    pub fn of(size_bytes: u64, shards: u16) -> Self {
        if size_bytes <= SMALL_EXCERPT_BYTES / u64::from(shards) {
            Self::FromAll
        } else if size_bytes <= unasked_bytes_max(shards) {
            Self::FromAssigned
        } else {
            Self::InPages
        }
    }
}

/// The most of one shard's results that an operator sends unasked, without their proof.
pub fn unasked_bytes_max(shards: u16) -> u64 {
    UNASKED_SHARD_BYTES_MIN.max(UNASKED_BYTES / u64::from(shards))
}

/// Each party has t + 1 senders for each shard, and every operator is a sender about equally often.
pub fn is_sender(operator: OperatorId, party: Party, shard: Shard, committee: Committee) -> bool {
    let turn = operator.index() + party.number as usize + usize::from(shard.index);
    turn % committee.size() < committee.one_honest()
}

/// One piece of the encoded [`ProvedResults`](crate::results::ProvedResults) that has exactly these
/// auctions.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PieceName {
    pub shard: Shard,
    /// Rising. Their results must fit one page.
    pub auctions: Vec<AuctionId>,
    /// Below [`piece_count`].
    pub number: u64,
}

/// Whether so many results, with this total [size](crate::result_view::ResultView::size_bytes),
/// make one page.
pub fn is_one_page(results: usize, size_bytes: u64) -> bool {
    results <= 1 || (results <= PAGE_RESULTS_MAX && size_bytes <= PAGE_BYTES)
}

/// Into how many equal pieces a page is cut. The bidder knows the size beforehand, so it can ask
/// for all at once.
pub fn piece_count(size_bytes: u64) -> u64 {
    size_bytes.div_ceil(PAGE_BYTES).max(1)
}

/// How many auctions a page of a listing has, unless it is the last.
pub fn listing_page_length(form: &InputSchema) -> usize {
    // An auction's number, the count of its words, and each word take at most ten bytes.
    let entry_bytes = 10 * (2 + form.parameters);
    (PAGE_BYTES as usize / entry_bytes).max(2)
}

/// The page that follows the sheet `after`, and whether it is the last. Sheets go in the order of
/// their names, which stays the same if the operator restarts or archives them between two pages.
/// Each sheet comes with its name and its [weight](crate::sheet::Sheet::weight_bytes).
pub fn sheet_page<T>(mut sheets: Vec<(SheetId, u64, T)>, after: Option<SheetId>) -> (Vec<T>, bool) {
    sheets.retain(|(id, _, _)| Some(*id) > after);
    sheets.sort_unstable_by_key(|(id, _, _)| *id);
    let mut page = Vec::new();
    let mut size_bytes = 0;
    for (_, weight_bytes, sheet) in sheets {
        size_bytes += weight_bytes;
        if size_bytes > PAGE_BYTES && !page.is_empty() {
            return (page, false);
        }
        page.push(sheet);
    }
    (page, true)
}
