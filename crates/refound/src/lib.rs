//! Founds a successor to a stopped cluster. The module [`disaster`] does so after lost disks. The rest of
//! this page is about carrying format 11 over to today's format: rules G1 to G4 of the protocol. Both
//! share `data_folder`, `node_folders` and the counting of signatures.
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
pub mod disaster;
mod eleven;
mod history;
mod node_folders;
mod plan;
mod report;
mod site;
#[cfg(test)]
mod tests;

pub use consent::Consent;
pub use data_folder::{ORIGINALS, check_is_not_halfway};
pub use node_folders::is_in_format_11;
pub use plan::Plan;
pub use report::{Rule, SiteReport};
pub use site::Site;
