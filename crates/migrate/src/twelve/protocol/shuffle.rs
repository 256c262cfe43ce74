//! The shuffle, which takes bids from the shard of their party to the shard of their auction.

use bulkhead_primitives::{AuctionId, Party};
use serde::{Deserialize, Serialize};

/// For each party, those of one shard's auctions in which the agreed sets have a bid of its, rising.
///
/// It says who is sent which results. The sheets that show it are in other shards' records, so it is
/// certified with the results.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Participation(pub Vec<(Party, Vec<AuctionId>)>);
