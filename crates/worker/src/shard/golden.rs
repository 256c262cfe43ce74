//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use super::{attempts, incarnation, seat::handover};
use crate::wire::{Greeting, MpcHeader, Note, SiblingMessage};
use bulkhead_primitives::golden::Vectors;

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.encodings::<Greeting>("greeting");
    vectors.encodings::<Note>("message between counterparts");
    vectors.encodings::<MpcHeader>("header of an MPC frame");
    vectors.encodings::<SiblingMessage>("message between siblings");
    vectors.encodings::<handover::Need>("request for a sibling's journals");
    vectors.encodings::<handover::Answer>("answer with a sibling's journals");
    vectors.encodings::<incarnation::Note>("record of a disk's history");
    vectors.encodings::<attempts::Note>("record of an attempt");
    vectors.encodings::<bulkhead_records::handover::Want>("request for a sibling's record");
    vectors.encodings::<bulkhead_records::handover::Answer>("answer with a sibling's record");
    vectors.encodings::<bulkhead_records::cold_layout::Contents>("contents of a cold window");
    vectors.encodings::<super::mirror::Batch>("updates of a mirror");
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
