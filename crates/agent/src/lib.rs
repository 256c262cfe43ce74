//! A bidder's own program. It holds the key, and offers a JSON API and a web page to its owner
//! alone, unless the owner lets colleagues in.
//!
//! Bids are sealed here, and results are verified and decrypted here. The page is part of this
//! executable, so no operator ever serves code that sees a bid. No bid is written to a log.
//!
//! The agent answers from its first moment, whether or not the cluster does, and says which it is.
//! It can be killed at any moment: sheets are on disk before they are sent, and results before they
//! are shown.
//!
//! Built for WebAssembly, the same agent runs inside its own page, for a bidder that has only a browser.

#![cfg_attr(
    target_family = "wasm",
    expect(dead_code, reason = "a page has no colleagues, and sends no webhooks")
)]

mod account;
mod archive;
mod arrivals;
mod awards;
mod batches;
pub mod bid_files;
mod bidder;
mod bids;
mod caller;
mod changes;
pub mod confirming;
mod consent;
mod digits;
mod events;
mod files;
mod following;
mod losses;
mod orders;
mod page_request;
mod platform;
pub mod postings;
mod preferences;
mod problem;
mod profiles;
mod program;
mod proofs;
mod request_checks;
mod result_ids;
mod results;
mod routes;
mod schemas;
mod sending;
mod spreadsheet;
mod standing;
mod status;
mod successor;
mod taking_back;
#[cfg(test)]
mod tests;
mod tokens;
mod tombstones;

pub use preferences::NAMES_FILE;
pub use tokens::Site;

// A process serves the API to others.
#[cfg(not(target_family = "wasm"))]
mod channel;
#[cfg(not(target_family = "wasm"))]
mod colleagues;
#[cfg(not(target_family = "wasm"))]
mod connections;
#[cfg(not(target_family = "wasm"))]
mod guard;
#[cfg(not(target_family = "wasm"))]
mod page;
#[cfg(not(target_family = "wasm"))]
mod port;
#[cfg(not(target_family = "wasm"))]
mod server;
#[cfg(not(target_family = "wasm"))]
mod socket;
#[cfg(not(target_family = "wasm"))]
mod tls;
#[cfg(not(target_family = "wasm"))]
pub use {
    port::HttpPort,
    server::{Agent, SOCKET_FILE},
    tls::Remote,
};

// A web page calls it directly.
#[cfg(target_family = "wasm")]
mod in_page;
#[cfg(target_family = "wasm")]
pub use in_page::{Answer, PageAgent};
