//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use crate::{
    message::{ControlMessage, Greeting, Published},
    vault::Contents,
};
use bulkhead_primitives::golden::Vectors;

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.encodings::<Greeting>("greeting");
    vectors.encodings::<ControlMessage>("message");
    vectors.encodings::<Published>("record of results");
    vectors.encodings::<Contents>("vault");
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
