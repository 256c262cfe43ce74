//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use crate::messages::{IntakeMessage, Record};
use bulkhead_primitives::golden::Vectors;

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.encodings::<IntakeMessage>("message");
    vectors.encodings::<Record>("journal record");
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
