//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use crate::{Owner, Record};
use bulkhead_primitives::{SecretKey, golden::Vectors};
use bulkhead_protocol::feed::Homes;

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.encodings::<Record>("record of a folder");
    vectors.encodings::<Homes>("record of homes");
    let key = SecretKey::from_seed(&[1; 32]);
    vectors.value("owner of a folder", &Owner::worker(key.public()));
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
