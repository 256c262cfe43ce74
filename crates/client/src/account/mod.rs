//! Opening and changing [accounts](bulkhead_protocol::account), accepting applications, and reading profiles.

pub mod application;
mod backup;
mod counterparties;
mod directory;
mod keys;
mod registry;

pub use backup::OpenedBackup;
pub(crate) use counterparties::DirectoryCopy;
pub use counterparties::{Profiles, is_something, parties_named};
pub use keys::{AccountError, AccountKeys, Amendment, REMOVAL_LOST, RecoveryCode, UNKNOWN_CODE};
pub use registry::Registry;
