//! Which epochs' seeds an operator has erased, or a disaster has destroyed.

use bulkhead_primitives::SeedEpoch;
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// A set of epochs. It has gaps where a slow rule still needs seeds that are older than others'.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasedEpochs {
    pub before: SeedEpoch,
    pub except: BTreeSet<SeedEpoch>,
}
