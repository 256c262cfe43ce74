//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use super::carry::MaskedCarry;
use crate::Opening;
use bulkhead_primitives::golden::{Vectors, sample};

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.encodings::<MaskedCarry<Vec<u8>>>("carry of an auction");

    let opening = Opening {
        input: 11,
        sender: sample(),
        slot: 12,
        honest: true,
        bytes: b"columns and nonce",
    };
    vectors.bytes("commitment to a bid", &opening.hash(sample(), 13));
    let mut published = Vec::new();
    opening.write(&mut published);
    vectors.bytes("published opening", &published);
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
