use crate::{
    codec,
    work::{self, Work},
};
use serde::{Deserialize, Serialize};
use std::fmt;

/// A BLAKE3 hash.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Digest(#[serde(with = "codec::array")] pub [u8; 32]);

impl Digest {
    pub const ZERO: Self = Self([0; 32]);

    /// Hashes a value under a domain, which says what kind of thing it is. Domains never collide.
    pub fn of<T: Serialize + ?Sized>(domain: &str, value: &T) -> Self {
        codec::with_encoding(&(domain, value), Self::of_bytes)
    }

    pub fn of_bytes(bytes: &[u8]) -> Self {
        work::charge(Work::Byte, bytes.len());
        Self(blake3::hash(bytes).into())
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.0))
    }
}

impl fmt::Debug for Digest {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "#{}", hex::encode(&self.0[..4]))
    }
}
