//! The hash of the maps that every sheet passes through.
//!
//! Peers and bidders choose their keys, so each map has a secret seed. The order of such a map is
//! therefore random, and nothing that a node sends may depend on it.

use std::hash::{BuildHasher, RandomState};

pub(crate) type KeyedMap<K, V> = std::collections::HashMap<K, V, KeyedHash>;
pub(crate) type KeyedSet<K> = std::collections::HashSet<K, KeyedHash>;

/// The aHash function, which takes a fraction of the time of the standard library's SipHash.
#[derive(Clone)]
pub(crate) struct KeyedHash(ahash::RandomState);

impl Default for KeyedHash {
    fn default() -> Self {
        let random = RandomState::new();
        let [a, b, c, d] = [0, 1, 2, 3].map(|word| random.hash_one(word));
        Self(ahash::RandomState::with_seeds(a, b, c, d))
    }
}

impl BuildHasher for KeyedHash {
    type Hasher = ahash::AHasher;

    fn build_hasher(&self) -> Self::Hasher {
        self.0.build_hasher()
    }
}
