//! Opening and changing [accounts](bulkhead_protocol::account), accepting applications, and reading profiles.

mod directory;
mod keys;
mod registry;

pub use keys::{AccountError, AccountKeys, Amendment, RecoveryCode};
pub use registry::Registry;
