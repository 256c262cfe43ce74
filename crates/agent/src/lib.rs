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
//! It has four parts, and each uses only those before it:
//!
//! 1. [`model`] says what follows from the owner's orders and the exchange's facts. It does no I/O.
//! 2. [`store`] keeps those on a `Host`'s disk.
//! 3. `driver` is the only reader of rounds, and the only signer.
//! 4. `api` has the routes, and alone knows HTTP.
//!
//! Built for WebAssembly, the same agent runs inside its own page, for a bidder that has only a browser.

#![cfg_attr(
    target_family = "wasm",
    expect(dead_code, reason = "a page has no colleagues, and sends no webhooks")
)]

mod api;
mod driver;
pub mod model;
pub mod store;
#[cfg(test)]
mod tests;

pub use api::{EXACT_INTEGERS, NAMES_FILE, Site};

// A process serves the API to others, or calls it itself.
#[cfg(not(target_family = "wasm"))]
pub use api::{
    local::Local,
    serve::{Agent, HttpPort, PagePort, PageSource, Remote, SOCKET_FILE},
};

// A web page calls it directly.
#[cfg(target_family = "wasm")]
pub use api::in_page::{Answer, PageAgent};
