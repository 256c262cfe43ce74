//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use crate::wire::MpcMessage;
use bulkhead_primitives::golden::{Vectors, sample};
use bytes::Bytes;

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.encodings::<MpcMessage>("message");

    let vector = MpcMessage::Vector {
        name: sample(),
        signature: sample(),
        shares: Bytes::from_static(b"bulk"),
    };
    vectors.bytes("frame with a prefix and bulk", &vector.encode(b"prefix"));
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
