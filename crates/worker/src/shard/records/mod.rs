//! Keeping published windows, and answering for them: results, records and vouchers.

pub mod archive;
pub mod cold;
pub mod cold_holdings;
pub(super) mod cold_layout;
pub mod losses;
pub mod page_index;
pub mod piece_reader;
pub mod query_queue;
pub mod record;
pub mod record_reader;
pub mod results;
pub(super) mod scrub;
pub mod state_sync;
pub mod voucher_store;
pub mod voucher_transfer;
pub mod vouching;
pub mod watchers;
pub mod withholding;
