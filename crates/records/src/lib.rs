//! Keeping one shard's published windows, and answering for them: results, records and vouchers.
//!
//! [`Records`] owns all of that state, and the tasks that read, scrub, fetch and vouch. It knows nothing of
//! taking bids or of clearing. A worker gives it a host, a view of the ledger, and a [`Server`] through which it
//! reaches its counterparts. Everything that it fetches proves itself, so any one peer will do.
//!
//! | job | modules |
//! | --- | --- |
//! | what is stored, and where | [`archive`], [`record`], [`voucher_store`], `cold`, `scrub` |
//! | who may read what | `audience`, `counterparties`, `winners` |
//! | answering parties | [`results`], `watchers`, [`record_reader`], [`piece_reader`], [`news`], `news_index`, `page_index`, `long_page` |
//! | making vouchers | `vouching` |
//! | fetching what is missing | [`state_sync`], `batches`, `voucher_transfer`, [`handover`], `losses` |

pub mod archive;
pub mod askers;
mod audience;
mod batches;
mod cold;
pub mod cold_holdings;
pub mod cold_layout;
mod counterparties;
pub mod handover;
pub mod holdings;
mod long_page;
mod losses;
mod message;
pub mod news;
mod news_index;
mod page_index;
pub mod piece_reader;
mod query_queue;
pub mod record;
pub mod record_reader;
pub mod results;
pub mod rules;
mod scrub;
mod shard;
pub mod state_sync;
mod turns;
pub mod voucher_store;
mod voucher_transfer;
mod vouching;
pub mod watch;
mod watchers;
mod winners;

pub use batches::{BATCH_WINDOWS_MAX, ShortRecord};
pub use message::RecordMessage;
pub use shard::{Records, Server, Setting};
pub use vouching::VouchingMessage;
