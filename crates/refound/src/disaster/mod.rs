//! Going on after more disks are lost than the protocol bears: rules G5 to G11.
//!
//! The old log is never resumed, since a forgotten vote could agree on a window twice. The survivors
//! show what they have, and a quorum of administrators founds a successor on it. That has the old
//! ledger, whole. Each deployment's rounds are *kept* up to some round and *void* from it on. The
//! last kept windows are *cut* if they cannot be finished.
//!
//! Nothing of a kept round is written or signed again, so the work does not grow with the cluster's
//! age. A void round opens again under new seeds. So no mask is used twice, even if the "lost" machines
//! run on, and whatever the survivors hide.

mod inventory;
mod kept_rounds;
mod plan;
mod report;
mod salvage;
mod site;
#[cfg(test)]
mod tests;

pub use plan::Plan;
pub use report::DisasterReport;
pub use site::{Accusations, Site};
