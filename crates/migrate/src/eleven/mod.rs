//! Format 11, as release 5a4d5fe7 wrote it, and the founding of its successor: rules G1 to G4.
//!
//! The new cluster has a new genesis, so nothing that was signed for the old one counts in its log.
//! It keeps the seeds, and its epochs and rounds count on. So every ciphertext stays as it is, and
//! nothing is decrypted or encrypted again. No seed leaves its operator's folder.
//!
//! | step | each operator | in |
//! | --- | --- | --- |
//! | [`Site::report`] | shows its log, its books and a digest of each record | `report` |
//! | [`Plan::of`] | works out what is carried, from the reports of a quorum or more | `plan` |
//! | [`Site::sign`] | checks that the plan has all that its own disks have, fences those, and signs | `site`, `consent` |
//! | [`Site::finish`] | writes its new folders, given a quorum's signatures | `site` |
//!
//! The types in `compiled`, `deployment`, `entries`, `journals`, `ledger` and `moves` must never change.
//! Those that format 12 kept are taken from its frozen copy.

pub mod bidder;
mod compiled;
mod consent;
mod deployment;
mod entries;
mod history;
mod journals;
mod ledger;
mod moves;
mod plan;
mod report;
mod site;
#[cfg(test)]
mod tests;

use deployment::Deployment;
use ledger::Ledger;
pub use plan::Plan;
pub use report::{Rule, SiteReport};
pub use site::Site;

pub const FORMAT: u32 = 11;
/// The subfolder that keeps a folder's old journals.
pub const ORIGINALS: &str = "format-11";
