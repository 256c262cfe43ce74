//! The frozen types are built of a few of today's. If these vectors change, copy the old form of the type that
//! has changed into this crate. Never pin them anew: they are those of commit 4760f03e.

use super::{
    journals::Published,
    protocol::{
        ledger::{Entry, Snapshot},
        record::Record,
    },
};
use bulkhead_consensus::{Block, Final};
use bulkhead_primitives::golden::Vectors;

#[test]
fn old_types_keep_their_bytes() {
    let mut vectors = Vectors::default();
    vectors.encodings::<Entry>("log entry");
    vectors.encodings::<Snapshot>("snapshot of the ledger");
    vectors.encodings::<Record>("record of a shard");
    vectors.encodings::<Published>("record of results");
    vectors.encodings::<Block>("pending block");
    vectors.encodings::<Final>("final blocks");
    vectors.encodings::<bulkhead_folder::Record>("record of a folder");
    vectors.encodings::<bulkhead_mpc_core::Seed>("seed");
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
