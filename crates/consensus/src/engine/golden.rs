//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use super::{
    rules::{Payload, Rules},
    store::Change,
};
use crate::{
    block::{Block, BlockRef, Final},
    mempool::entry_digest,
    message::LogMessage,
};
use bulkhead_primitives::{
    Committee, OperatorId, Roster,
    golden::{GENESIS, Vectors, sample},
};
use bulkhead_protocol::fixtures::operator_key;
use commonware_codec::Encode;
use commonware_consensus::{
    simplex::types::{Finalize, Notarize, Nullify, Proposal, Vote},
    types::{Epoch, Round, View},
};

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.encodings::<LogMessage>("message");
    vectors.encodings::<Block>("pending block");
    vectors.encodings::<Final>("final blocks");
    vectors.encodings::<crate::Position>("start of a volume");
    vectors.encodings::<bulkhead_cold_store::Contents<crate::archive::Label>>("cold stretch");
    vectors.encodings::<Change>("record in the store of votes");

    let keys = Committee::Seven
        .operators()
        .map(|operator| operator_key(operator).public().clone());
    let roster = Roster::new(GENESIS, keys.collect()).unwrap();
    vectors.value("first parent", &BlockRef::genesis(&roster));
    vectors.value("reference to a block", &sample::<Block>().block_ref());
    vectors.digest("digest of an entry", entry_digest(b"entry"));

    // These bytes are Commonware's, so an upgrade may change them.
    let scheme = Rules::new(&roster).signer(&operator_key(OperatorId(2)));
    let round = Round::new(Epoch::new(3), View::new(5));
    let proposal = Proposal::new(round, View::new(4), Payload::from([6; 32]));
    let votes = [
        (
            "notarize",
            Vote::Notarize(Notarize::sign(&scheme, proposal.clone()).unwrap()),
        ),
        (
            "nullify",
            Vote::Nullify(Nullify::sign::<Payload>(&scheme, round).unwrap()),
        ),
        (
            "finalize",
            Vote::Finalize(Finalize::sign(&scheme, proposal).unwrap()),
        ),
    ];
    for (name, vote) in votes {
        vectors.bytes(&format!("Simplex's vote to {name}"), &vote.encode());
    }
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
