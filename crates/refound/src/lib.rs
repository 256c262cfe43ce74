//! Carries a stopped cluster of format 11 over to today's format: rules G1 to G4 of the protocol.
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
//! Only `eleven` knows the old format. All that is written goes through today's types, by the crates
//! that read it.

pub mod bidder;
mod consent;
mod data_folder;
mod eleven;
mod history;
mod plan;
mod report;
mod site;
#[cfg(test)]
mod tests;

pub use consent::Consent;
pub use data_folder::{ORIGINALS, check_is_not_halfway};
pub use plan::Plan;
pub use report::{Report, Rule};
pub use site::Site;
