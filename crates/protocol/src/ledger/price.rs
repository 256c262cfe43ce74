//! The most that judging an entry can cost, told from its first bytes and without a ledger.
//!
//! The log adds this price to an entry's length, and bounds the sum over a block. So voters bound a
//! block's work, although they judge none of its entries. Prices are in bytes, at 1 KiB for one
//! signature.

use crate::account::ENTRY_SIGNATURES_MAX;
use bulkhead_primitives::codec;
use serde::Deserialize;

const SIGNATURE_BYTES: usize = 1 << 10;

/// The variants of [`Entry`](super::Entry), in its order, so that both are told by the same first
/// bytes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Deserialize)]
pub(super) enum Kind {
    Motion,
    Epoch,
    Incarnation,
    Seal,
    Evidence,
    MoveClose,
    Seat,
    Continuation,
    PartySeal,
    LoadsVote,
    LoadsPage,
    Voucher,
    Checkpoint,
    MirrorDrop,
    Release,
    Account,
    Rotation,
    KeyChange,
    LaterKeySeal,
    Inbox,
    Resumption,
    Network,
    Decision,
}

impl Kind {
    pub fn of(entry: &[u8]) -> Option<Self> {
        codec::decode_start(entry).ok().map(|(kind, _)| kind)
    }
}

pub fn price_bytes(entry: &[u8]) -> usize {
    let signatures = match Kind::of(entry) {
        // Its five signatures. Every shard needs five of these at each close, so they must stay
        // cheap.
        Some(Kind::Seal) => 5,
        // One signature, and a map of positions to decode and hash.
        Some(Kind::Continuation) => 4,
        // One signature, and a list of ids that its length pays for.
        Some(Kind::PartySeal | Kind::LaterKeySeal) => 4,
        // One signature, and a list of digests to decode and hash.
        Some(Kind::LoadsVote) => 4,
        // One hash. Only an honest page is decoded, and a round's are listed once.
        Some(Kind::LoadsPage) => 1,
        // Its five signatures.
        Some(Kind::Voucher) => 5,
        // One signature, but an operator may restart at will, and each restart goes to every
        // worker.
        Some(Kind::Incarnation | Kind::Seat | Kind::Release | Kind::MirrorDrop | Kind::Inbox) => 16,
        // Up to ten signatures, and for evidence some algebra. They are rare, so a high price
        // costs nothing.
        Some(Kind::Epoch | Kind::MoveClose | Kind::Evidence | Kind::Checkpoint) => 32,
        // Two signatures or five, and as rare.
        Some(Kind::Rotation | Kind::KeyChange) => 32,
        // One that five operators signed and the ledger refused can be sent again, and is then
        // judged again.
        Some(Kind::Motion) => 64,
        // Each signature comes with its key. The rest pays for adding up the quotas.
        Some(Kind::Account) => 16 + ENTRY_SIGNATURES_MAX.min(entry.len() / (64 + 32)),
        // One signature, and a network to sort or the suspensions to count. Each goes to every worker.
        Some(Kind::Network | Kind::Decision) => 16,
        // No node judges one, or votes for a block that has one.
        Some(Kind::Resumption) | None => 1,
    };
    signatures * SIGNATURE_BYTES
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Entry;

    /// Lists the variants that a type's derived decoder knows, in their order.
    fn variants<T: serde::de::DeserializeOwned + std::fmt::Debug>() -> String {
        let unknown = serde::de::value::StrDeserializer::<serde::de::value::Error>::new("");
        T::deserialize(unknown).unwrap_err().to_string()
    }

    #[test]
    fn every_kind_of_entry_has_a_price() {
        assert!(variants::<Kind>().contains("`Motion`, `Epoch`"));
        assert_eq!(variants::<Kind>(), variants::<Entry>());
    }

    /// Postcard reads a number that is padded with zeros as that number.
    #[test]
    fn another_spelling_of_a_kind_has_the_same_price() {
        assert_eq!(price_bytes(&[0x80, 0x00]), price_bytes(&[0x00]));
        assert!(price_bytes(&[0x00]) > price_bytes(b"no entry"));
    }
}
