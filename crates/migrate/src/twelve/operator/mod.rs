//! An operator's side of the migration.

mod cold;
mod folders;
mod log;
mod plan;
mod site;
#[cfg(test)]
mod tests;

pub use plan::{Plan, Report};
pub use site::Site;
