use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What a core variable holds, in plaintext.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Value {
    /// A scalar, as [`crate::scalar`] represents it.
    Word(u64),
    List(Arc<[Value]>),
}

impl Value {
    /// Zero at depth 0, and the empty list at any other.
    pub fn zero(depth: u8) -> Self {
        if depth == 0 {
            Self::Word(0)
        } else {
            Self::List(Arc::default())
        }
    }

    /// Zero for a list.
    pub fn word(&self) -> u64 {
        match self {
            Self::Word(word) => *word,
            Self::List(_) => 0,
        }
    }

    /// How many rows it and all lists inside it have.
    pub(crate) fn cells(&self) -> usize {
        match self.rows() {
            rows @ [Self::List(_), ..] => rows.len() + rows.iter().map(Self::cells).sum::<usize>(),
            rows => rows.len(),
        }
    }

    /// None for a scalar.
    pub fn rows(&self) -> &[Value] {
        match self {
            Self::Word(_) => &[],
            Self::List(rows) => rows,
        }
    }
}

impl FromIterator<Value> for Value {
    fn from_iter<I: IntoIterator<Item = Value>>(rows: I) -> Self {
        Self::List(rows.into_iter().collect())
    }
}
