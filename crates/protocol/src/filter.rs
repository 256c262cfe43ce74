//! Which auctions a party follows, such as those of some regions or lanes.

use crate::input_schema::InputSchema;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, ops::Range};

/// Over all of a filter's conditions.
pub const VALUES_MAX: usize = 256;

/// Admits the auctions that meet all its conditions. The default has none.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Filter {
    pub conditions: Vec<Condition>,
}

/// One parameter must have one of these values.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// Where the parameter is among an auction's words.
    pub words: Range<usize>,
    pub values: BTreeSet<Vec<u64>>,
}

impl Filter {
    pub fn admits_all(&self) -> bool {
        self.conditions.is_empty()
    }

    pub fn admits(&self, parameters: &[u64]) -> bool {
        self.conditions.iter().all(|Condition { words, values }| {
            let value = parameters.get(words.clone());
            value.is_some_and(|value| values.contains(value))
        })
    }

    /// Operators answer for no other. Its conditions are on distinct words, in rising order, so to
    /// judge an auction reads each word at most once.
    pub fn fits(&self, form: &InputSchema) -> bool {
        let mut unread = 0;
        let mut count = 0;
        for Condition { words, values } in &self.conditions {
            let is_placed = unread <= words.start && !words.is_empty();
            if !is_placed || values.iter().any(|value| value.len() != words.len()) {
                return false;
            }
            unread = words.end;
            count += values.len();
        }
        unread <= form.parameters && count <= VALUES_MAX
    }
}
