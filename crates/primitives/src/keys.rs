//! Ed25519, verified by the rules of ZIP-215 so that a batch and a single check always agree.
//!
//! Only digests are signed. A digest's domain says what was meant.

use crate::{Digest, codec};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing::{self, SigningKey, VerifyingKey};
use commonware_parallel::Sequential;
use rand_core::CryptoRng;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::{fmt, sync::Arc};
use zeroize::Zeroizing;

const NAMESPACE: &[u8] = b"bulkhead";
/// Fewer signatures than this are quicker to check singly.
const SMALLEST_BATCH: usize = 6;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("not an Ed25519 public key")]
pub struct BadKey;

/// An identity. It cannot be printed or serialised by accident, and is zeroed when its last clone drops.
#[derive(Clone)]
pub struct SecretKey(Arc<KeyPair>);

struct KeyPair {
    seed: Zeroizing<[u8; 32]>,
    signer: SigningKey,
    public: PublicKey,
}

impl SecretKey {
    pub fn generate(random: &mut impl CryptoRng) -> Self {
        let mut seed = Zeroizing::new([0; 32]);
        random.fill_bytes(&mut *seed);
        Self::from_seed(&seed)
    }

    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let signer = SigningKey::decode(Copying(seed)).expect("any 32 bytes are a key");
        let public = PublicKey(Arc::new(signer.verifying_key()));
        Self(Arc::new(KeyPair { seed: Zeroizing::new(*seed), signer, public }))
    }

    /// The key itself, for a key file or for another library that must sign as us.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.0.seed
    }

    pub fn public(&self) -> &PublicKey {
        &self.0.public
    }

    pub fn sign(&self, digest: &Digest) -> Signature {
        let mut bytes = [0; 64];
        bytes.copy_from_slice(&self.0.signer.sign(NAMESPACE, &digest.0));
        Signature(bytes)
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey(Arc<VerifyingKey>);

impl PublicKey {
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BadKey> {
        VerifyingKey::decode(Copying(bytes)).map(|key| Self(Arc::new(key))).map_err(|_| BadKey)
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        let mut bytes = [0; 32];
        bytes.copy_from_slice(&self.0);
        bytes
    }

    #[must_use]
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> bool {
        self.0.verify(NAMESPACE, &digest.0, &signature.parse())
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(self.to_bytes()))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "key:{}", hex::encode(&self.to_bytes()[..4]))
    }
}

impl std::str::FromStr for PublicKey {
    type Err = BadKey;

    fn from_str(text: &str) -> Result<Self, BadKey> {
        Self::from_bytes(&hex::decode(text.trim()).map_err(|_| BadKey)?)
    }
}

impl Serialize for PublicKey {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        codec::array::serialize(&self.to_bytes(), to)
    }
}

impl<'de> Deserialize<'de> for PublicKey {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Self::from_bytes(&codec::array::deserialize::<D, 32>(from)?).map_err(D::Error::custom)
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "codec::array")] pub [u8; 64]);

impl Signature {
    fn parse(&self) -> signing::Signature {
        signing::Signature::decode(Copying(&self.0)).expect("any 64 bytes have the shape of a signature")
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "signature:{}", hex::encode(&self.0[..4]))
    }
}

/// Says of each signature whether it holds. Far cheaper than checking them singly when all do.
pub fn verify_together(claims: &[(&PublicKey, Digest, Signature)], random: &mut impl CryptoRng) -> Vec<bool> {
    if claims.len() >= SMALLEST_BATCH {
        let parsed: Vec<_> = claims.iter().map(|(key, digest, sig)| (&*key.0, digest, sig.parse())).collect();
        let all_hold = VerifyingKey::verify_batch(
            random,
            &parsed,
            |_, (public_key, digest, signature)| BatchEntry {
                namespace: NAMESPACE,
                message: &digest.0,
                public_key,
                signature,
            },
            &Sequential,
        );
        if all_hold {
            return vec![true; claims.len()];
        }
    }
    claims.iter().map(|(key, digest, signature)| key.verify(digest, signature)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_cryptography::{Signer, ed25519};

    #[test]
    fn another_implementation_makes_the_same_keys_and_signatures() {
        for count in 0..200u32 {
            let (seed, digest) = (Digest::of("seed", &count).0, Digest::of("message", &count));
            let (ours, theirs) =
                (SecretKey::from_seed(&seed), ed25519::PrivateKey::decode(Copying(&seed)).unwrap());
            assert_eq!(ours.public().to_bytes()[..], theirs.public_key()[..]);
            assert_eq!(ours.sign(&digest).0[..], theirs.sign(NAMESPACE, &digest.0)[..]);
        }
    }

    /// A key of order 2 and a commitment of order 4. Without the cofactor this never verifies alone, and verifies in
    /// some batches, so operators would disagree on whether a sheet is signed.
    #[test]
    fn a_signature_of_small_order_gets_one_verdict_alone_and_in_every_batch() {
        let key: PublicKey = format!("ec{}7f", "ff".repeat(30)).parse().unwrap();
        let (honest, signature) = (SecretKey::from_seed(&[1; 32]), Signature([0; 64]));
        let alone = key.verify(&Digest::ZERO, &signature);
        let mut claims = vec![(honest.public(), Digest::ZERO, honest.sign(&Digest::ZERO)); SMALLEST_BATCH];
        claims.push((&key, Digest::ZERO, signature));
        assert!((0..64).all(|_| verify_together(&claims, &mut rand::rng())[SMALLEST_BATCH] == alone));
    }

    #[test]
    fn a_batch_picks_out_the_one_bad_signature() {
        let key = SecretKey::from_seed(&[1; 32]);
        for (size, bad) in [(1, 0), (5, 4), (20, 7), (20, usize::MAX)] {
            let claim = |place| {
                let digest = Digest::of("message", &place);
                (key.public(), if place == bad { Digest::ZERO } else { digest }, key.sign(&digest))
            };
            let verdicts = verify_together(&(0..size).map(claim).collect::<Vec<_>>(), &mut rand::rng());
            assert_eq!(verdicts, (0..size).map(|place| place != bad).collect::<Vec<_>>());
        }
    }
}
