//! Going on after three or four operators have lost their disks: rules G5 to G8.
//!
//! The same cluster goes on, with its genesis, its log, its seeds and its books. The survivors leave the
//! log's consensus epoch for good, and five administrators finalize one block by hand, which begins the next.
//! [`bulkhead_protocol::resumption`] says what that block does, and why nothing that was saved is lost.
//!
//! | step | each operator | in |
//! | --- | --- | --- |
//! | [`Site::report`] | fences its control node, and shows the end of its log | `report` |
//! | [`Plan::of`] | works out that block, from the reports of three operators or more | `plan`, `stocktaking` |
//! | [`Site::sign`] | checks that the plan has its report, and signs | `consent` |
//! | [`Site::finish`] | puts the block into its log, given five signatures | `site` |
//!
//! Each step can be killed and repeated, and reaches the disks only through a `Host`. The work does not grow with
//! the cluster's age, but for listing the records. Nodes fetch what they lack as after any lost disk.

mod consent;
mod plan;
mod report;
mod site;
mod stocktaking;
mod summary;

pub use consent::Consent;
pub use plan::Plan;
pub use report::Report;
pub use site::{Folders, Site};
