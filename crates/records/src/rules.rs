//! The versions of a deployment's rule, each loaded once.

use bulkhead_engine::Engine;
use bulkhead_host::Latest;
use bulkhead_protocol::motion::Program;
use std::sync::Arc;

pub struct Rule {
    pub first_round: u64,
    pub program: Program,
    /// Or why this release cannot run the program. A shard then only takes bids and keeps records.
    pub engine: Result<Engine, String>,
}

/// Oldest first, as far as they are loaded.
pub type Rules = Latest<Vec<Arc<Rule>>>;
