//! What each operator shows the others. It has no seed, and nothing that they could not have seen.

use bulkhead_consensus::Final;
use bulkhead_primitives::{Digest, Statement};
use bulkhead_protocol::{erasure::ErasedEpochs, results::ShardResult, sighting::SightedSheet};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub struct SiteReport {
    pub(crate) log: Vec<Final>,
    /// The books of the open windows, as they were addressed and sighted in the old cluster.
    pub(crate) sheets: Vec<SightedSheet>,
    /// For each window whose records the operator has, what those become.
    pub(crate) windows: Vec<Vec<ShardResult>>,
    pub(crate) erased: ErasedEpochs,
}

impl Statement for SiteReport {
    const DOMAIN: &'static str = "refounding report";
}

/// A deployed rule, which the old release's compiler has to compile once more.
pub struct Rule {
    /// Of the compiled program, as the old log has it.
    pub hash: Digest,
    /// The source and the compiler's options, encoded.
    pub input: Bytes,
}
