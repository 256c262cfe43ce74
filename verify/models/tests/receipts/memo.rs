//! The real code is far slower than the search, which asks it the same few thousand questions again
//! and again.

use parking_lot::RwLock;
use std::{collections::HashMap, hash::Hash};

pub struct Memo<Key, Value>(RwLock<HashMap<Key, Value>>);

impl<Key, Value> Default for Memo<Key, Value> {
    fn default() -> Self {
        Self(RwLock::default())
    }
}

impl<Key: Eq + Hash, Value: Clone> Memo<Key, Value> {
    pub fn get(&self, key: Key, compute: impl FnOnce() -> Value) -> Value {
        if let Some(value) = self.0.read().get(&key) {
            return value.clone();
        }
        let value = compute();
        self.0.write().entry(key).or_insert(value).clone()
    }
}
