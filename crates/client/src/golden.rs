//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use crate::{Admin, journal::JournalRecord, proof::Proof};
use bulkhead_primitives::golden::{Vectors, sample};

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.encodings::<JournalRecord>("journal record");
    vectors.encodings::<Proof>("exported proof");
    vectors.value("serial of a motion", &Admin::serial_of(&sample()));
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
