//! Why a window cannot be computed here.
//!
//! A failure stops this window's clearing and nothing else. The intake driver goes on taking
//! sheets, other deployments go on, and the window's record is adopted if the peers can compute it.

use bulkhead_host::{DiskError, Panic};
use bulkhead_primitives::Digest;
use std::time::Duration;

/// `status` shows these to the operator.
#[derive(Debug, thiserror::Error)]
pub enum CannotCompute {
    #[error(
        "this release has the circuits {:.16}, and the deployment is on {:.16}; change the release, or move the \
         deployment with `admin circuits`",
        ours.to_string(),
        wanted.to_string()
    )]
    OtherCircuits { ours: Digest, wanted: Digest },
    #[error("{0}")]
    OtherProgram(String),
    #[error("its circuits panicked: {0}")]
    Panicked(#[from] Panic),
    #[error(transparent)]
    Engine(#[from] bulkhead_engine::Error),
    #[error(transparent)]
    Persistent(#[from] StateError),
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error("one auction may need {needed_mib} MiB; raise `memory_mib`")]
    LacksMemory { needed_mib: u64 },
    #[error(
        "the worker keeps stopping while it clears this window, so it waits {} s before it tries again. If it is \
         killed for its memory, give the machine `memory_mib`: the window's bids were taken on that promise",
        pause.as_secs()
    )]
    KeepsStopping { pause: Duration },
    #[error("the ledger has forgotten the round's auctions, so its record must come from a peer")]
    ListingForgotten,
    #[error("the certified terms of the window before are malformed")]
    BadTerms,
    #[error("its masks have been used already")]
    MasksUsed,
}

/// Why the state that the window before has left cannot be taken over.
#[derive(Debug, thiserror::Error)]
pub enum StateError {
    #[error("the ledger has forgotten the round's auctions")]
    ListingForgotten,
    #[error("this release cannot run the version that has left the state: {0}")]
    FormerVersion(String),
    #[error(transparent)]
    Carry(#[from] bulkhead_engine::Error),
}

impl CannotCompute {
    /// Its name in the log.
    pub(in crate::shard) fn path(&self) -> &'static str {
        match self {
            Self::OtherCircuits { .. } => "other-circuits",
            Self::OtherProgram(_) => "other-program",
            Self::Panicked(_) => "clearing-panicked",
            Self::LacksMemory { .. } => "lacks-memory",
            Self::KeepsStopping { .. } => "clearing-paused",
            Self::Engine(_)
            | Self::Disk(_)
            | Self::Persistent(_)
            | Self::ListingForgotten
            | Self::BadTerms
            | Self::MasksUsed => "cannot-clear",
        }
    }
}
