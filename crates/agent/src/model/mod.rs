//! What the agent knows, and what follows from it. Nothing here does I/O, or knows HTTP.
//!
//! [`state`] is all that a folder keeps, and its changes are the owner's orders and the exchange's facts. The exchange
//! owns every fact about a trade. So two folders that have read a round agree on its [`events`], down to their
//! [ids](page).

pub mod awards;
pub mod bids;
pub mod confirming;
pub mod digits;
pub mod earlier_postings;
pub mod events;
pub mod export;
pub mod history;
pub mod load_orders;
pub mod load_plan;
pub mod load_rows;
pub mod loads;
pub mod networks;
pub mod orders;
pub mod page;
pub mod party_list;
pub mod problem;
pub mod program;
pub mod recognition;
pub mod references;
pub mod results;
pub mod schemas;
pub mod sheets;
mod spans;
pub mod spreadsheet;
pub mod standing;
pub mod state;
pub mod successor;
#[cfg(test)]
mod tests;
pub mod tokens;
pub mod tombstones;
pub mod webhook;
