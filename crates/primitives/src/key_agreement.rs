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

use crate::{Digest, PublicKey, SecretKey};
use curve25519_dalek::edwards::CompressedEdwardsY;
use hpke::{
    Deserializable, Kem, OpModeR, OpModeS, Serializable, aead::ExportOnlyAead, kdf::HkdfSha256,
    kem::X25519HkdfSha256 as X25519,
};
use rand_chacha::ChaCha20Rng;
use rand_core::SeedableRng;
use sha2::{Digest as _, Sha512};
use zeroize::Zeroizing;

pub type Secret = Zeroizing<[u8; 16]>;

/// What every recipient needs of a sender with these coins. It is public.
pub fn encapsulated_key(coins: &[u8; 32]) -> [u8; 32] {
    let (_, key) = X25519::gen_keypair_with_rng(&mut ChaCha20Rng::from_seed(*coins));
    key.to_bytes().into()
}

/// All who know the `coins` get the same secret. `None` for a key of small order.
pub fn as_sender(coins: &[u8; 32], recipient: &PublicKey, context: &Digest) -> Option<Secret> {
    let point = CompressedEdwardsY(recipient.to_bytes())
        .decompress()?
        .to_montgomery();
    let key = <X25519 as Kem>::PublicKey::from_bytes(point.as_bytes()).ok()?;
    let mut random = ChaCha20Rng::from_seed(*coins);
    let setup = hpke::setup_sender_with_rng::<ExportOnlyAead, HkdfSha256, X25519>;
    let (_, exporter) = setup(&OpModeS::Base, &key, &context.0, &mut random).ok()?;
    let mut secret = Secret::default();
    exporter.export(&[], &mut *secret).ok()?;
    Some(secret)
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
