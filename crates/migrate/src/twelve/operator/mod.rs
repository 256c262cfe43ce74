//! An operator's side of the migration.

mod cold;
mod folders;
mod log;
mod plan;
mod site;

pub use plan::{Plan, Report};
pub use site::Site;
