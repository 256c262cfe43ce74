//! Runs projected programs: a bidder's on one bid, the committee's on a whole batch of auctions.

mod batch;

pub use batch::{Auction, Batch, Bids, Cleared, Prepared, Seat};
