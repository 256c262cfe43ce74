//! An operator's side of the migration.

mod cold;
mod folders;
mod log;
mod plan;
mod record;
mod site;
#[cfg(test)]
mod tests;

pub use plan::{Plan, Report};
pub use record::RecordLog;
pub use site::Site;
