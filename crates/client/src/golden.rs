//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use crate::{bidding::JournalRecord, known_rule::Note, proof::Proof};
use bulkhead_primitives::golden::Vectors;

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.encodings::<JournalRecord>("journal record");
    vectors.encodings::<Proof>("exported proof");
    vectors.encodings::<Note>("note of a rule");
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
