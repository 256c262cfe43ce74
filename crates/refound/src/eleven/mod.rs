//! Format 11, as release 5a4d5fe7 wrote it.
//!
//! A type that has changed since is copied here, and must never change again. The others are still
//! today's. If one of those changes, the tests on `verify/formats/11` fail until it is copied too.

pub mod compiled;
mod deployment;
pub mod entries;
pub mod journals;
mod ledger;
mod moves;

pub use deployment::Deployment;
pub use ledger::Ledger;

pub const FORMAT: u32 = 11;
