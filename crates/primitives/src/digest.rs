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

    /// As [`Self::of_bytes`] of all their bytes, without a copy of the whole list.
    pub fn of_digests(digests: &[Self]) -> Self {
        /// As many as BLAKE3 hashes side by side.
        const RUN: usize = 512;
        work::charge(Work::Byte, size_of_val(digests));
        let mut hasher = blake3::Hasher::new();
        for run in digests.chunks(RUN) {
            let bytes: Vec<_> = run.iter().map(|digest| digest.0).collect();
            hasher.update(bytes.as_flattened());
        }
        Self(hasher.finalize().into())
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_list_of_digests_is_hashed_as_its_bytes() {
        for count in [0, 1, 512, 1300] {
            let digests: Vec<_> = (0..count).map(|it| Digest::of("item", &it)).collect();
            let bytes: Vec<_> = digests.iter().flat_map(|digest| digest.0).collect();
            assert_eq!(Digest::of_digests(&digests), Digest::of_bytes(&bytes));
        }
    }
}
