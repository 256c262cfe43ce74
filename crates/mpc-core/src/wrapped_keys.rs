//! A party's pad keys, encrypted to its identity key, so that they can be published and outlive the
//! seeds.
//!
//! A set of wrapped keys has one slot for each seed, with that seed's pad key in it. No operator
//! has every seed, so none can make the whole. But the coins of each encryption come from the seed
//! too, so all holders of a seed make the same slot. The slot times the seed's polynomial is then a
//! sharing of it, in which those who lack the seed have the share zero. The set of wrapped keys is
//! opened like any other shared value, whatever t operators do.

use crate::{Holders, PadKeys, Seeds, Shares, prf::Key, prf_domain::PrfDomain};
use bulkhead_primitives::{
    Committee, DeploymentId, Digest, Party, PublicKey, SecretKey, encryption,
};
use zeroize::Zeroizing;

const SLOT_BYTES: usize = size_of::<Key>() + encryption::OVERHEAD_BYTES;
const SLOT_WORDS: usize = SLOT_BYTES / 8;

/// How many words of shares a set of wrapped keys takes.
pub fn words(committee: Committee) -> usize {
    Holders::all(committee).count() * SLOT_WORDS
}

fn context(holders: Holders) -> Digest {
    Digest::of("pad key envelope", &holders)
}

/// Appends this operator's shares of a party's set of wrapped keys. A party has one identity key
/// for good, so each set of coins only ever encrypts one plaintext to one key.
pub fn share(
    seeds: &Seeds,
    deployment: DeploymentId,
    party: Party,
    identity: &PublicKey,
    to: &mut Shares,
) {
    let committee = seeds.committee();
    let pad_keys = seeds.derive(&PrfDomain::PadKey { deployment, party });
    let coin_keys = seeds.derive(&PrfDomain::WrappedKeysCoins { deployment, party });
    let mut held = pad_keys.iter().zip(&coin_keys);
    for holders in Holders::all(committee) {
        let mut slot = [0; SLOT_WORDS];
        if holders.contains(seeds.operator())
            && let Some((pad_key, coin_key)) = held.next()
        {
            // The coins are as secret as the seed. Whoever knew them could decrypt the slot.
            let coins = Zeroizing::new(blake3::derive_key(
                "bulkhead: an envelope's coins",
                &coin_key.0,
            ));
            // Nothing can be kept secret under a key of small order, so its slots stay empty.
            if let Some(ciphertext) =
                encryption::encrypt(identity, &context(holders), &pad_key.0, &coins)
            {
                bytemuck::cast_slice_mut(&mut slot).copy_from_slice(&ciphertext);
            }
        }
        let weight = holders.weight(committee, seeds.operator());
        for (index, plane) in to.planes.iter_mut().enumerate() {
            if weight.bit(index) {
                plane.extend(slot);
            } else {
                plane.extend([0; SLOT_WORDS]);
            }
        }
    }
}

/// `None` if it is not this key's set of wrapped keys.
pub fn open(committee: Committee, identity: &SecretKey, wrapped: &[u8]) -> Option<PadKeys> {
    let mut slots = wrapped.chunks(SLOT_BYTES);
    let mut keys = Vec::new();
    for holders in Holders::all(committee) {
        let plaintext = encryption::decrypt(identity, &context(holders), slots.next()?)?;
        keys.push(Key(plaintext.as_slice().try_into().ok()?));
    }
    PadKeys::try_from(keys).ok()
}
