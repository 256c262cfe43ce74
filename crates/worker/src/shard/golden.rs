//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use super::{attempts::Attempt, handover::HandoverReply, incarnation};
use crate::wire::{Greeting, MpcHeader, Note, SiblingMessage};
use bulkhead_primitives::golden::Vectors;

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.encodings::<Greeting>("greeting");
    vectors.encodings::<Note>("message between counterparts");
    vectors.encodings::<MpcHeader>("header of an MPC frame");
    vectors.encodings::<SiblingMessage>("message between siblings");
    vectors.encodings::<HandoverReply>("handover");
    vectors.encodings::<incarnation::Note>("record of a disk's history");
    vectors.encodings::<Attempt>("record of an attempt");
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
