//! Ed25519, verified by the rules of ZIP-215 so that a batch and a single check always agree.
//!
//! Only digests are signed. A digest's domain says what was meant.

use crate::{
    Digest, codec,
    work::{self, Work},
};
use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier, ed25519};
use commonware_cryptography_curve25519::signing::{self, SigningKey, VerifyingKey};
use commonware_parallel::Sequential;
use rand_core::CryptoRng;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};
use zeroize::Zeroizing;

const NAMESPACE: &[u8] = b"bulkhead";
/// Fewer signatures than this are quicker to check singly.
const SMALLEST_WIDE_BATCH: usize = 6;
/// A batch that fails is checked again in runs of so many, and only a run that fails is checked singly.
/// Halving would find one forgery as fast, but many would then cost several times all the single checks.
const SEARCH_RUN: usize = 32;
/// With so many signatures and keys together, the library takes Pippenger's bucket method.
const BUCKET_TERMS_MIN: usize = 384;
/// With fewer it takes Straus's, whose tables for more signatures than this outgrow the cache.
const CACHED_RUN_MAX: usize = 40;

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("not an Ed25519 public key, or one of small order, for which anybody can sign")]
pub struct BadKey;

/// An identity. It cannot be printed or serialised by accident, and is zeroed when its last clone
/// drops.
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
        Self(Arc::new(KeyPair {
            seed: Zeroizing::new(*seed),
            signer,
            public,
        }))
    }

    /// The key itself, for a key file or for another library that must sign as us.
    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.0.seed
    }

    pub fn public(&self) -> &PublicKey {
        &self.0.public
    }

    pub fn sign(&self, digest: &Digest) -> Signature {
        work::charge(Work::Sign, 1);
        let mut bytes = [0; 64];
        bytes.copy_from_slice(&self.0.signer.sign(NAMESPACE, &digest.0));
        Signature(bytes)
    }
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PublicKey(Arc<VerifyingKey>);

impl PublicKey {
    /// Every key comes in through here: from a file, a motion or a handshake.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BadKey> {
        let key = Self::of_any_order(bytes)?;
        // ZIP-215 accepts a signature of zeros on any message under such a key, so anybody could
        // bid as its party.
        if has_small_order(key.to_bytes()) {
            return Err(BadKey);
        }
        Ok(key)
    }

    pub(crate) fn of_any_order(bytes: &[u8]) -> Result<Self, BadKey> {
        VerifyingKey::decode(Copying(bytes))
            .map(|key| Self(Arc::new(key)))
            .map_err(|_| BadKey)
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        let mut bytes = [0; 32];
        bytes.copy_from_slice(&self.0);
        bytes
    }

    #[must_use]
    pub fn verify(&self, digest: &Digest, signature: &Signature) -> bool {
        work::charge(Work::Verify, 1);
        self.0.verify(NAMESPACE, &digest.0, &signature.parse())
    }
}

/// Compares bytes, since decompressing each key of a large motion would be work that a cheater
/// could order.
fn has_small_order(mut point: [u8; 32]) -> bool {
    // The y of the points of order 4, 1, 2, 8 and 8, and the first two again with p added.
    const SMALL_ORDER_YS: [&str; 7] = [
        "0000000000000000000000000000000000000000000000000000000000000000",
        "0100000000000000000000000000000000000000000000000000000000000000",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05",
        "c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a",
        "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
        "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    ];
    // The top bit is the sign of x.
    point[31] &= 0x7f;
    SMALL_ORDER_YS.contains(&hex::encode(point).as_str())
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
        signing::Signature::decode(Copying(&self.0))
            .expect("any 64 bytes have the shape of a signature")
    }
}

impl fmt::Debug for Signature {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "signature:{}", hex::encode(&self.0[..4]))
    }
}

type SignatureToCheck<'a> = (&'a PublicKey, Digest, Signature);

/// Says of each signature whether it holds. Far cheaper than checking them singly when all do.
pub fn verify_together(claims: &[SignatureToCheck], random: &mut impl CryptoRng) -> Vec<bool> {
    let mut verdicts = vec![true; claims.len()];
    work::uncharged(|| {
        if batch_shows_all_hold(claims, random) {
            return;
        }
        let runs = claims
            .chunks(SEARCH_RUN)
            .zip(verdicts.chunks_mut(SEARCH_RUN));
        for (run, verdicts) in runs {
            if run.len() < claims.len() && batch_shows_all_hold(run, random) {
                continue;
            }
            for ((key, digest, signature), verdict) in run.iter().zip(verdicts) {
                *verdict = key.verify(digest, signature);
            }
        }
    });
    // The price follows from the verdicts alone, so that a simulation is the same on every
    // processor.
    work::charge(Work::VerifyInBatch, claims.len());
    if claims.len() > SEARCH_RUN && verdicts.contains(&false) {
        work::charge(Work::VerifyInBatch, claims.len());
    }
    for run in verdicts.chunks(SEARCH_RUN).filter(|it| it.contains(&false)) {
        work::charge(Work::Verify, run.len());
    }
    verdicts
}

/// `false` also if they are too few for a batch.
fn batch_shows_all_hold(claims: &[SignatureToCheck], random: &mut impl CryptoRng) -> bool {
    if !has_wide_multiplier() {
        return claims.len() > 1 && narrow_batch_holds(claims, random);
    }
    if claims.len() < SMALLEST_WIDE_BATCH {
        return false;
    }
    let keys: BTreeSet<_> = claims.iter().map(|(key, ..)| Arc::as_ptr(&key.0)).collect();
    if claims.len() + keys.len() >= BUCKET_TERMS_MIN {
        return wide_batch_holds(claims, random);
    }
    let run_length = claims.len().div_ceil(claims.len().div_ceil(CACHED_RUN_MAX));
    claims
        .chunks(run_length)
        .all(|run| wide_batch_holds(run, random))
}

/// Without one, the library that we use for all else checks a batch at half the speed of the older
/// one.
fn has_wide_multiplier() -> bool {
    cfg_select! {
        target_arch = "x86_64" => is_x86_feature_detected!("avx512ifma"),
        _ => true,
    }
}

fn wide_batch_holds(claims: &[SignatureToCheck], random: &mut impl CryptoRng) -> bool {
    let parse =
        |(key, digest, signature): &SignatureToCheck| ((*key).clone(), *digest, signature.parse());
    batch_holds(
        &claims.iter().map(parse).collect::<Vec<_>>(),
        |key| &*key.0,
        random,
    )
}

fn narrow_batch_holds(claims: &[SignatureToCheck], random: &mut impl CryptoRng) -> bool {
    let mut points = BTreeMap::new();
    let parse = |(key, digest, signature): &SignatureToCheck| {
        let decompress = || ed25519::PublicKey::decode(Copying(&key.to_bytes())).ok();
        let key = points
            .entry(key.to_bytes())
            .or_insert_with(decompress)
            .clone()?;
        Some((
            key,
            *digest,
            ed25519::Signature::decode(Copying(&signature.0)).ok()?,
        ))
    };
    let parsed: Option<Vec<_>> = claims.iter().map(parse).collect();
    parsed.is_some_and(|parsed| batch_holds(&parsed, |key| key, random))
}

fn batch_holds<K: Sync, V: BatchVerifier>(
    claims: &[(K, Digest, V::Signature)],
    verifier: fn(&K) -> &V,
    random: &mut impl CryptoRng,
) -> bool {
    V::verify_batch(
        random,
        claims,
        |_, (key, digest, signature)| BatchEntry {
            namespace: NAMESPACE,
            message: &digest.0,
            public_key: verifier(key),
            signature,
        },
        &Sequential,
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use commonware_cryptography::Signer;

    #[test]
    fn another_implementation_makes_the_same_keys_and_signatures() {
        for count in 0..200u32 {
            let (seed, digest) = (Digest::of("seed", &count).0, Digest::of("message", &count));
            let (ours, theirs) = (
                SecretKey::from_seed(&seed),
                ed25519::PrivateKey::decode(Copying(&seed)).unwrap(),
            );
            assert_eq!(ours.public().to_bytes()[..], theirs.public_key()[..]);
            assert_eq!(
                ours.sign(&digest).0[..],
                theirs.sign(NAMESPACE, &digest.0)[..]
            );
        }
    }

    /// A key of order 2 and a commitment of order 4. Without the cofactor this never verifies
    /// alone, and verifies in some batches, so operators would disagree on whether a sheet is
    /// signed.
    #[test]
    fn a_signature_of_small_order_gets_one_verdict_alone_and_in_every_batch() {
        let key =
            PublicKey::of_any_order(&hex::decode(format!("ec{}7f", "ff".repeat(30))).unwrap())
                .unwrap();
        let (honest, signature) = (SecretKey::from_seed(&[1; 32]), Signature([0; 64]));
        let alone = key.verify(&Digest::ZERO, &signature);
        let mut claims =
            vec![(honest.public(), Digest::ZERO, honest.sign(&Digest::ZERO)); SMALLEST_WIDE_BATCH];
        claims.push((&key, Digest::ZERO, signature));
        assert!(
            (0..64)
                .all(|_| verify_together(&claims, &mut rand::rng())[SMALLEST_WIDE_BATCH] == alone)
        );
    }

    /// Operators with different processors must agree on which sheets are signed.
    #[test]
    fn both_kinds_of_batch_agree_with_a_single_check_on_odd_points_and_scalars() {
        let number = |low: &str, fill: &str, high: &str| {
            hex::decode(format!("{low}{}{high}", fill.repeat(30))).unwrap()
        };
        // The y of each point of small order, those again with p added where that fits, and one
        // that is no point.
        let ys = [
            number("00", "00", "00"),
            number("01", "00", "00"),
            number("ec", "ff", "7f"),
            hex::decode("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
                .unwrap(),
            hex::decode("c7176a703d4dd84fba3c0b760d10670f2a2053fa2c39ccc64ec7fd7792ac037a")
                .unwrap(),
            number("ed", "ff", "7f"),
            number("ee", "ff", "7f"),
            number("02", "00", "00"),
        ];
        let signed = |y: &Vec<u8>| [0, 0x80].map(|sign| [&y[..31], &[y[31] | sign]].concat());
        let points: Vec<_> = ys.iter().flat_map(signed).collect();
        let order = hex::decode("edd3f55c1a631258d69cf7a2def9de1400000000000000000000000000000010")
            .unwrap();
        let (honest, mut held) = (SecretKey::from_seed(&[1; 32]), 0);
        for (key, commitment) in points
            .iter()
            .flat_map(|key| points.iter().map(move |other| (key, other)))
        {
            for scalar in [&ys[0], &ys[1], &order] {
                let key = PublicKey::of_any_order(key).unwrap();
                let signature = Signature([&commitment[..], scalar].concat().try_into().unwrap());
                let claims = [
                    (honest.public(), Digest::ZERO, honest.sign(&Digest::ZERO)),
                    (&key, Digest::ZERO, signature),
                ];
                let (alone, random) = (key.verify(&Digest::ZERO, &signature), &mut rand::rng());
                assert_eq!(
                    [
                        wide_batch_holds(&claims, random),
                        narrow_batch_holds(&claims, random)
                    ],
                    [alone; 2]
                );
                held += usize::from(alone);
            }
        }
        assert_eq!(held, 14 * 14, "ZIP-215 accepts just these");

        for bytes in &points {
            let key = PublicKey::of_any_order(bytes).unwrap();
            let anybody_can_sign = key.verify(&Digest::ZERO, &Signature([0; 64]));
            assert_eq!(PublicKey::from_bytes(bytes).is_err(), anybody_can_sign);
        }
    }

    #[test]
    fn a_key_of_small_order_is_refused_as_text_and_on_the_wire() {
        let key = PublicKey::of_any_order(&[0; 32]).unwrap();
        assert_eq!(key.to_string().parse::<PublicKey>(), Err(BadKey));
        assert_eq!(
            codec::decode::<PublicKey>(&codec::encode(&key)),
            Err(codec::Malformed)
        );
    }

    #[test]
    fn a_batch_picks_out_the_one_bad_signature() {
        let key = SecretKey::from_seed(&[1; 32]);
        for (size, bad) in [
            (1, 0),
            (5, 4),
            (20, 7),
            (20, usize::MAX),
            (100, 40),
            (97, 96),
            (400, 399),
        ] {
            let claim = |index| {
                let digest = Digest::of("message", &index);
                (
                    key.public(),
                    if index == bad { Digest::ZERO } else { digest },
                    key.sign(&digest),
                )
            };
            let verdicts =
                verify_together(&(0..size).map(claim).collect::<Vec<_>>(), &mut rand::rng());
            assert_eq!(
                verdicts,
                (0..size).map(|index| index != bad).collect::<Vec<_>>()
            );
        }
    }
}
