//! The five ways of holding a value.

use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mechanism {
    Local,
    Replicated,
    Commitment,
    Shared,
    Signed,
}

impl Mechanism {
    /// Whether whoever computes on such a value sees it. For a commitment, that is once it has been opened.
    pub fn is_clear(self) -> bool {
        self != Self::Shared
    }
}
