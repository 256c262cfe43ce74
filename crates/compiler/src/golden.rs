//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use crate::Compiled;
use bulkhead_primitives::golden::{Vectors, sample};

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.encodings::<Compiled>("compiled program");
    vectors.digest("hash of a program", sample::<Compiled>().hash());
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
