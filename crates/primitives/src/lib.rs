//! The vocabulary that every other crate shares: who is who, hashes, signatures and the one
//! encoding.
//!
//! Nothing here does I/O, and nothing here knows what a bid is.

pub mod codec;
mod digest;
#[cfg(any(test, feature = "golden"))]
pub mod golden;
pub mod key_agreement;
mod keys;
mod lineage;
pub mod link;
pub mod merkle;
mod names;
mod outcome;
mod signed;
mod term;
mod time;
pub mod work;

pub use digest::Digest;
pub use keys::{BadKey, PublicKey, SecretKey, Signature, verify_together};
pub use lineage::{Ancestor, Lineage};
pub use names::{
    AuctionId, Committee, DeploymentId, OperatorId, Party, SeedEpoch, Shard, Stages, Window,
};
pub use outcome::Outcome;
pub use signed::{Certificate, LogStart, Roster, Signed, Statement};
pub use term::{LiveRoster, Term};
pub use time::{Instant, Time};

/// As `bulkhead_circuit::added!`, for the crates below that one.
#[macro_export]
macro_rules! added {
    ($($item:item)*) => { $($item)* };
}
