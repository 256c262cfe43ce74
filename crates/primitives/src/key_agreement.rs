//! Agreeing on a secret with the holder of an identity key, who need not be present: HPKE (RFC
//! 9180) in its export-only mode, with X25519 and HKDF-SHA256.
//!
//! The sender's coins fix its encapsulated key, whoever the recipient is. So one encapsulated key
//! serves any number of recipients, and each derives a secret of its own from it. Bellare, Boldyreva
//! and Staddon show that such reuse is safe for this kind of scheme ("Randomness Re-use in
//! Multi-recipient Encryption Schemes", PKC 2003).
//!
//! The X25519 key is the Ed25519 key in Montgomery form. Thormarker shows that one key can safely
//! serve both ("On using the same key pair for Ed25519 and an X25519 based KEM", ePrint 2021/509).
//!
//! The recipient's side is the `hpke` crate's. The sender's is written out, since that crate would
//! make the sender's key pair anew for each recipient. A test holds the two to the same bytes.

use crate::{Digest, PublicKey, SecretKey};
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, edwards::CompressedEdwardsY};
use hkdf::{Hkdf, HkdfExtract};
use hpke::{
    Deserializable, Kem, OpModeR, Serializable, aead::ExportOnlyAead, kdf::HkdfSha256,
    kem::X25519HkdfSha256 as X25519,
};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use sha2::{Digest as _, Sha256, Sha512};
use zeroize::Zeroizing;

pub type Secret = Zeroizing<[u8; 16]>;

/// RFC 9180's names for X25519 with HKDF-SHA256 (section 4.1), and for the whole suite (5.1).
const KEM_ID: &[u8] = b"KEM\x00\x20";
const SUITE_ID: &[u8] = b"HPKE\x00\x20\x00\x01\xff\xff";
const MODE_BASE: u8 = 0;

/// A sender's key pair. It is as secret as its coins.
pub struct Sender {
    scalar: Zeroizing<[u8; 32]>,
    encapsulated_key: [u8; 32],
}

impl Sender {
    /// All who know the `coins` get the same secrets.
    pub fn new(coins: &[u8; 32]) -> Self {
        let (secret, public) = X25519::gen_keypair_with_rng(&mut ChaCha20Rng::from_seed(*coins));
        let mut scalar = Zeroizing::new([0; 32]);
        secret.write_exact(&mut *scalar);
        Self {
            scalar,
            encapsulated_key: public.to_bytes().into(),
        }
    }
}

/// What every recipient needs of a sender with these coins. It is public.
pub fn encapsulated_key(coins: &[u8; 32]) -> [u8; 32] {
    Sender::new(coins).encapsulated_key
}

/// Each sender's secret with one recipient. `None` for a key of small order.
pub fn as_senders(
    senders: &[Sender],
    recipient: &PublicKey,
    context: &Digest,
) -> Option<Vec<Secret>> {
    let point = CompressedEdwardsY(recipient.to_bytes()).decompress()?;
    // Every scalar is a multiple of the cofactor, so everybody would know these products.
    if point.is_small_order() {
        return None;
    }
    // The Edwards form has vector code, and lets the products share one inversion.
    let products = senders
        .iter()
        .map(|sender| point.mul_clamped(*sender.scalar));
    let products = Zeroizing::new(products.collect::<Vec<_>>());
    let products = Zeroizing::new(EdwardsPoint::to_montgomery_batch(&products));

    let recipient = point.to_montgomery();
    let (psk_id_hash, _) = labeled_extract(SUITE_ID, &[], b"psk_id_hash", &[]);
    let (info_hash, _) = labeled_extract(SUITE_ID, &[], b"info_hash", &context.0);
    let schedule = [&[MODE_BASE][..], &*psk_id_hash, &*info_hash].concat();
    let secrets = senders
        .iter()
        .zip(products.iter())
        .map(|(sender, product)| export(sender, &recipient, product, &schedule));
    Some(secrets.collect())
}

/// The rest of `Encap` (section 4.1), then `KeySchedule` (5.1) and `Export` (5.3).
fn export(
    sender: &Sender,
    recipient: &MontgomeryPoint,
    product: &MontgomeryPoint,
    schedule: &[u8],
) -> Secret {
    let keys = [sender.encapsulated_key, recipient.0];
    let (_, key) = labeled_extract(KEM_ID, &[], b"eae_prk", &product.0);
    let shared = labeled_expand::<32>(KEM_ID, &key, b"shared_secret", keys.as_flattened());
    let (_, key) = labeled_extract(SUITE_ID, &*shared, b"secret", &[]);
    let exporter = labeled_expand::<32>(SUITE_ID, &key, b"exp", schedule);
    let key = Hkdf::from_prk(&*exporter).expect("it is as long as a hash");
    labeled_expand(SUITE_ID, &key, b"sec", &[])
}

/// Gives the key as bytes, and ready to be expanded.
fn labeled_extract(
    suite: &[u8],
    salt: &[u8],
    label: &[u8],
    input: &[u8],
) -> (Zeroizing<[u8; 32]>, Hkdf<Sha256>) {
    let mut extract = HkdfExtract::<Sha256>::new(Some(salt));
    for part in [b"HPKE-v1", suite, label, input] {
        extract.input_ikm(part);
    }
    let (bytes, key) = extract.finalize();
    (Zeroizing::new(bytes.into()), key)
}

fn labeled_expand<const BYTES: usize>(
    suite: &[u8],
    key: &Hkdf<Sha256>,
    label: &[u8],
    info: &[u8],
) -> Zeroizing<[u8; BYTES]> {
    let length = (BYTES as u16).to_be_bytes();
    let mut output = Zeroizing::new([0; BYTES]);
    key.expand_multi_info(&[&length, b"HPKE-v1", suite, label, info], &mut *output)
        .expect("it is no longer than a hash");
    output
}

/// `None` for an encapsulated key of small order, which no coins give.
pub fn as_recipient(key: &SecretKey, encapsulated: &[u8; 32], context: &Digest) -> Option<Secret> {
    // Ed25519's secret scalar is the first half of this hash (RFC 8032, section 5.1.5).
    let expanded = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(key.expose_seed())));
    let key = <X25519 as Kem>::PrivateKey::from_bytes(&expanded[..32]).ok()?;
    let encapsulated = <X25519 as Kem>::EncappedKey::from_bytes(encapsulated).ok()?;
    let setup = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, X25519>;
    let exporter = setup(&OpModeR::Base, &key, &encapsulated, &context.0).ok()?;
    let mut secret = Secret::default();
    exporter.export(&[], &mut *secret).ok()?;
    Some(secret)
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::constants::EIGHT_TORSION;

    fn as_sender(coins: &[u8; 32], recipient: &PublicKey, context: &Digest) -> Option<Secret> {
        as_senders(&[Sender::new(coins)], recipient, context)?.pop()
    }

    fn by_the_library(coins: [u8; 32], point: EdwardsPoint, context: &Digest) -> Option<Secret> {
        let key = <X25519 as Kem>::PublicKey::from_bytes(&point.to_montgomery().0).unwrap();
        let mut random = ChaCha20Rng::from_seed(coins);
        let setup = hpke::setup_sender_with_rng::<ExportOnlyAead, HkdfSha256, X25519>;
        let (_, exporter) = setup(&hpke::OpModeS::Base, &key, &context.0, &mut random).ok()?;
        let mut secret = Secret::default();
        exporter.export(&[], &mut *secret).unwrap();
        Some(secret)
    }

    #[test]
    fn senders_get_the_librarys_secrets_for_keys_of_prime_mixed_and_small_order() {
        let coins = [[0; 32], [1; 32], [255; 32]];
        let senders = coins.each_ref().map(Sender::new);
        let mut refused = 0;
        for number in 0..8u8 {
            for torsion in EIGHT_TORSION {
                let point = EdwardsPoint::mul_base(&number.into()) + torsion;
                let key = PublicKey::of_any_order(&point.compress().0).unwrap();
                let context = Digest::of("a context", &number);
                let expected: Option<Vec<_>> = coins
                    .iter()
                    .map(|&coins| by_the_library(coins, point, &context))
                    .collect();
                assert!(as_senders(&senders, &key, &context) == expected);
                refused += usize::from(expected.is_none());
            }
        }
        assert_eq!(refused, EIGHT_TORSION.len());
    }

    #[test]
    fn only_the_recipient_gets_the_secret_and_only_in_the_same_context() {
        let owner = SecretKey::from_seed(&[1; 32]);
        let stranger = SecretKey::from_seed(&[2; 32]);
        let coins = [3; 32];
        let public = encapsulated_key(&coins);
        let secret = as_sender(&coins, owner.public(), &Digest::ZERO);
        assert!(secret.is_some());
        assert!(as_recipient(&owner, &public, &Digest::ZERO) == secret);
        assert!(as_recipient(&stranger, &public, &Digest::ZERO) != secret);
        assert!(as_recipient(&owner, &public, &Digest::of("another", &())) != secret);
    }
}
