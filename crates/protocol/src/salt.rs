//! The secret that keeps a party from testing guesses against a shard's certified hashes: rule H9 of
//! `docs/protocol/computing.md`.
//!
//! Who has won, or who has bid, has few possible values. So each hash that a party is shown and may not
//! open covers a salt. The salt follows from the shard's signed seals. Operators and auditors have those,
//! and no party can work out their signatures.

use crate::seal::Seal;
use bulkhead_primitives::{AuctionId, Digest, Signed};
use serde::{Deserialize, Serialize};

/// The salt of one result, or of one private output.
pub type Salt = [u8; 16];

/// That of one shard of one window. A window that was sealed before format 13 has none, which is the default.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSalt(Option<Digest>);

impl ShardSalt {
    pub fn of(seals: &[Signed<Seal>]) -> Self {
        // Cheaters may leave their clocks out, but they are never all of the signers.
        let is_salted = seals.iter().any(|seal| seal.statement.clock.is_some());
        Self(is_salted.then(|| Digest::of("salt of a shard", seals)))
    }

    pub fn is_salted(self) -> bool {
        self.0.is_some()
    }

    pub fn of_result(self, auction: AuctionId) -> Option<Salt> {
        Some(derive("salt of a result", &(self.0?, auction)))
    }

    /// Stands for a digest, and tells nothing of it.
    pub fn cover(self, digest: Digest) -> Digest {
        self.0
            .map_or(digest, |salt| Digest::of("salted", &(salt, digest)))
    }

    /// A one-time pad for three numbers. Each word has its top bit set, so that a number's encoding does not
    /// show its size.
    pub(crate) fn pad(self) -> [u64; 3] {
        let Some(salt) = self.0 else {
            return [0; 3];
        };
        let Digest(bytes) = Digest::of("pad of a size", &salt);
        let (words, _) = bytes.as_chunks();
        std::array::from_fn(|index| u64::from_le_bytes(words[index]) | 1 << 63)
    }
}

pub(crate) fn derive(domain: &str, from: &impl Serialize) -> Salt {
    let Digest(bytes) = Digest::of(domain, from);
    std::array::from_fn(|index| bytes[index])
}
