//! One listed auction's public parameters.

use serde::{Deserialize, Serialize};
use std::{ops::Deref, sync::Arc};

/// Its words, which all copies of a ledger share. A node's readers hold the ledger from before each
/// motion, so a motion that adds to a listing would otherwise copy every word that is listed already.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Parameters(Arc<[u64]>);

impl Deref for Parameters {
    type Target = [u64];

    fn deref(&self) -> &[u64] {
        &self.0
    }
}

impl AsRef<[u64]> for Parameters {
    fn as_ref(&self) -> &[u64] {
        self
    }
}

impl From<&[u64]> for Parameters {
    fn from(words: &[u64]) -> Self {
        Self(words.into())
    }
}

impl PartialEq<Vec<u64>> for Parameters {
    fn eq(&self, words: &Vec<u64>) -> bool {
        **self == **words
    }
}
