//! Format 12, as releases 8ac24a05 and 4760f03e wrote it, and a cluster's migration from it: rules G12 to G14.
//!
//! The cluster keeps its id. So its keys, seeds, sheets, receipts, heads and vouchers all still count, and to its
//! nodes the migration is a restart of them all. Only the log begins anew, from the old ledger in today's form.
//!
//! | step | each operator |
//! | --- | --- |
//! | [`Site::report`] | shows the end of its log |
//! | [`Site::plan`] | replays the longest by the old rules, and converts the ledger |
//! | [`Site::sign`] | checks that the plan has all that it has voted for, fences its folders, and signs |
//! | [`Site::finish`] | converts its folders and its cold store, given a quorum's signatures |
//!
//! `protocol`, `journals` and `proof` are frozen copies of the old types and of the old ledger's rules. They
//! must never change.

// A phone reads only a bidder's types.
#[cfg(test)]
mod golden;
#[cfg_attr(target_family = "wasm", allow(dead_code, unused_imports))]
pub(crate) mod journals;
pub(crate) mod proof;
#[cfg_attr(target_family = "wasm", allow(dead_code, unused_imports))]
pub(crate) mod protocol;

#[cfg(not(target_family = "wasm"))]
mod operator;
#[cfg(not(target_family = "wasm"))]
pub use operator::{Plan, RecordLog, Report, Site};

pub const FORMAT: u32 = 12;
/// The subfolder that keeps a node's old journals.
pub const ORIGINALS: &str = "format-12";
