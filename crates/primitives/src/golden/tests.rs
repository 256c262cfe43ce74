use super::*;
use crate::{
    Certificate, Committee, Outcome, SecretKey, Shard, Signed, key_agreement, link::LinkStatus,
    merkle,
};
use serde::Deserialize;

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.encodings::<Committee>("committee");
    vectors.encodings::<Outcome>("outcome");
    vectors.encodings::<LinkStatus>("link status");
    vectors.encodings::<Signed<Shard>>("signed");
    vectors.encodings::<Certificate<Shard>>("certificate");

    let digest = Digest::of("domain", &sample::<Shard>());
    vectors.digest("digest", digest);
    let key = SecretKey::from_seed(&[1; 32]);
    vectors.value("public key", key.public());
    vectors.value("signature", &key.sign(&digest));
    vectors.bytes(
        "HPKE encapsulated key",
        &key_agreement::encapsulated_key(&[2; 32]),
    );
    let senders = [key_agreement::Sender::new(&[2; 32])];
    let secret = key_agreement::as_senders(&senders, key.public(), &digest)
        .unwrap()
        .pop();
    vectors.bytes("HPKE exported secret", &*secret.unwrap());

    let tree = merkle::Tree::new((0..5).map(|leaf| Digest([leaf; 32])).collect());
    vectors.digest("Merkle root", tree.root());
    vectors.value("Merkle proof", &tree.prove([1, 4]));
    vectors.digest(
        "Merkle root of nothing",
        merkle::Tree::new(Vec::new()).root(),
    );
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}

#[test]
fn every_variant_of_a_nested_enum_gets_a_sample() {
    #[derive(Serialize, Deserialize)]
    enum Outer {
        Empty,
        Pair(u8, Vec<Committee>),
    }
    let mut vectors = Vectors::default();
    vectors.encodings::<Outer>("it");
    assert_eq!(
        vectors.vectors,
        [
            "it = 00",
            "it, Outer::Pair = 01010100",
            "it, Committee::Seven = 01010101"
        ]
    );
}

#[test]
fn a_rename_passes_but_a_swap_an_addition_or_other_bytes_do_not() {
    assert!(is_same_but_for_names("Old: a b", "New: a c"));
    assert!(is_same_but_for_names("old = 01", "new = 01"));
    assert!(!is_same_but_for_names("Old: a b", "Old: b a"));
    assert!(!is_same_but_for_names("Old: a b", "Old: a b c"));
    assert!(!is_same_but_for_names("old = 01", "old = 02"));
    assert!(!is_same_but_for_names("old = 01", "Old: a"));
}
