//! Encrypting to a party's identity key: HPKE (RFC 9180) with X25519, HKDF-SHA256 and
//! ChaCha20-Poly1305.
//!
//! The X25519 key is the Ed25519 key in Montgomery form. Thormarker shows that one key can safely
//! serve both ("On using the same key pair for Ed25519 and an X25519 based KEM", ePrint 2021/509).

use crate::{Digest, PublicKey, SecretKey};
use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::{
    Deserializable, Kem, OpModeR, OpModeS, Serializable, aead::ChaCha20Poly1305, kdf::HkdfSha256,
    kem::X25519HkdfSha256 as X25519,
};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

const EPHEMERAL_KEY_BYTES: usize = 32;
const TAG_BYTES: usize = 16;
/// How much longer a ciphertext is than its plaintext.
pub const OVERHEAD_BYTES: usize = EPHEMERAL_KEY_BYTES + TAG_BYTES;

/// The ciphertext is a function of the arguments, so all who know the `coins` make the same one.
/// Whoever knows them can also decrypt it, and they must never serve for another plaintext. `None`
/// for a key of small order.
pub fn encrypt(
    to: &PublicKey,
    context: &Digest,
    plaintext: &[u8],
    coins: &[u8; 32],
) -> Option<Vec<u8>> {
    let point = CompressedEdwardsY(to.to_bytes())
        .decompress()?
        .to_montgomery();
    let key = <X25519 as Kem>::PublicKey::from_bytes(point.as_bytes()).ok()?;
    let mut random = ChaCha20Rng::from_seed(*coins);
    let encrypt = hpke::single_shot_seal_with_rng::<ChaCha20Poly1305, HkdfSha256, X25519>;
    let (ephemeral, body) = encrypt(
        &OpModeS::Base,
        &key,
        &context.0,
        plaintext,
        &[],
        &mut random,
    )
    .ok()?;
    Some([&ephemeral.to_bytes()[..], &body].concat())
}

pub fn decrypt(key: &SecretKey, context: &Digest, ciphertext: &[u8]) -> Option<Zeroizing<Vec<u8>>> {
    // Ed25519's secret scalar is the first half of this hash (RFC 8032, section 5.1.5).
    let expanded = Zeroizing::new(<[u8; 64]>::from(Sha512::digest(key.expose_seed())));
    let key = <X25519 as Kem>::PrivateKey::from_bytes(&expanded[..32]).ok()?;
    let (ephemeral, body) = ciphertext.split_at_checked(EPHEMERAL_KEY_BYTES)?;
    let ephemeral = <X25519 as Kem>::EncappedKey::from_bytes(ephemeral).ok()?;
    let decrypt = hpke::single_shot_open::<ChaCha20Poly1305, HkdfSha256, X25519>;
    decrypt(&OpModeR::Base, &key, &ephemeral, &context.0, body, &[])
        .ok()
        .map(Zeroizing::new)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_owner_decrypts_and_only_in_the_same_context() {
        let owner = SecretKey::from_seed(&[1; 32]);
        let stranger = SecretKey::from_seed(&[2; 32]);
        let ciphertext = encrypt(owner.public(), &Digest::ZERO, b"key", &[3; 32]).unwrap();
        assert_eq!(ciphertext.len(), 3 + OVERHEAD_BYTES);
        assert_eq!(
            **decrypt(&owner, &Digest::ZERO, &ciphertext).unwrap(),
            *b"key"
        );
        assert!(decrypt(&stranger, &Digest::ZERO, &ciphertext).is_none());
        assert!(decrypt(&owner, &Digest::of("another", &()), &ciphertext).is_none());
    }

    /// Operators on different releases would otherwise sign different shares, and be named for it.
    #[test]
    fn the_ciphertext_is_pinned() {
        let ciphertext = encrypt(
            SecretKey::from_seed(&[1; 32]).public(),
            &Digest::ZERO,
            b"key",
            &[3; 32],
        );
        assert_eq!(
            hex::encode(ciphertext.unwrap()),
            "846ff7d57ebe6eb21e43d07e37f23ad7773f226542e29b44a5d2c4bc67b6234d65d4812e7d7f15ab26eb0beb23f35dcc65112d"
        );
    }
}
