//! Carries what earlier releases stored over to today's format. No other crate knows those formats.
//!
//! | what | from format 12 | from format 11 |
//! | --- | --- | --- |
//! | an operator's folders and cold store | [`twelve::Site`] | [`eleven::Site`] |
//! | a bidder's folder, or a phone's storage | [`bidder::convert`] | [`eleven::bidder::convert`] |
//! | its agent's files | [`agent::import`] | the same |
//! | the file of a proof | [`proof::convert`] | it had none |
//! | the vouchers in an auditor's record | [`twelve::RecordLog`] | it had none |
//!
//! Old bytes are read only through frozen copies of the old types, which must never change. Each kind of
//! data becomes today's in one function of `convert`, and is written by today's crates. Whoever changes a
//! stored type mends that function. Every step can be killed and repeated.

pub mod agent;
pub mod bidder;
mod convert;
pub mod proof;
pub mod twelve;

#[cfg(not(target_family = "wasm"))]
pub mod eleven;
#[cfg(not(target_family = "wasm"))]
pub mod nodes;
