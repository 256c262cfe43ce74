//! The golden vectors of this crate. A change to one needs a new `FORMAT`: see CONTRIBUTING.md.

use crate::{
    account::{Declaration, acceptance_digest},
    admin,
    appeal::{Grant, appeal_digest},
    bidder::{self, Selection, selection_digest},
    close::OutageReport,
    extract::ExtractedResult,
    facts_appeal::{Facts, FactsAppeal},
    feed::{Feed, Report},
    folder::{Folder, Identity, NewGeneration, worker_seat},
    genesis::{FORMAT, Genesis, NewEpoch},
    incarnation::NewIncarnation,
    ledger::{Entry, Snapshot},
    load::{LoadsPage, LoadsVote},
    log,
    motion::{Approval, Motion},
    party_seal::PartySeal,
    receipt::Promise,
    record::{Carry, Record, RecordSize},
    registry,
    resting::{HandOver, LoadRecord, RestingLoad},
    results::{AuctionResult, Head, ShardResult},
    roster::{KeyChange, RosterReply, RosterRequest, Rotation},
    salt::ShardSalt,
    seal::{AvailabilityAck, BookPrefix, Seal, agreed_set_digest},
    sheet::{Header, Sheet},
    sighting::Sighting,
    snapshot::{Checkpoint, Image, Summary},
    stock::Continuation,
    versions::reservation_digest,
    voucher::{self, Voucher, VoucherPage},
};
use bulkhead_mpc_core::PadPart;
use bulkhead_primitives::{
    Digest, OperatorId, Outcome, Party, Roster, Term,
    golden::{GENESIS, Vectors, sample},
};

#[test]
fn golden_vectors_are_unchanged() {
    let mut vectors = Vectors::default();
    vectors.value("FORMAT", &FORMAT);

    vectors.encodings::<bidder::Request>("bidder's request");
    vectors.encodings::<bidder::Reply>("reply to a bidder");
    vectors.encodings::<admin::Request>("administrator's request");
    vectors.encodings::<admin::Reply>("reply to an administrator");
    vectors.encodings::<registry::Request>("request to the registry");
    vectors.encodings::<registry::Reply>("reply of the registry");
    vectors.encodings::<log::Question>("question about the log");
    vectors.encodings::<log::Answer>("answer about the log");
    vectors.encodings::<(u64, Feed)>("feed");
    vectors.encodings::<Report>("worker's report");
    vectors.encodings::<Entry>("log entry");
    vectors.encodings::<Snapshot>("snapshot of the ledger");
    vectors.encodings::<ExtractedResult>("result in an extract");
    vectors.encodings::<Record>("record of a shard");
    vectors.encodings::<VoucherPage>("page of a voucher");
    vectors.encodings::<RosterRequest>("request about the roster");
    vectors.encodings::<RosterReply>("reply about the roster");
    vectors.encodings::<Folder>("data folder");
    vectors.encodings::<Identity>("identity of a folder");

    vectors.statement::<Genesis>();
    vectors.statement::<NewEpoch>();
    vectors.statement::<crate::inbox::NewInbox>();
    vectors.digest(
        "id of a resumption",
        sample::<crate::resumption::Resumption>().id(),
    );
    vectors.statement::<Approval>();
    vectors.statement::<NewIncarnation>();
    vectors.statement::<NewGeneration>();
    vectors.statement::<crate::ledger::MirrorDrop>();
    vectors.statement::<OutageReport>();
    vectors.statement::<Promise>();
    vectors.statement::<Sighting>();
    vectors.statement::<Seal>();
    vectors.statement::<AvailabilityAck>();
    vectors.statement::<PartySeal>();
    vectors.statement::<crate::party_seal::LaterKeySeal>();
    vectors.statement::<Continuation>();
    vectors.statement::<LoadsVote>();
    vectors.statement::<ShardResult>();
    vectors.statement::<Head>();
    vectors.statement::<Checkpoint>();
    vectors.statement::<KeyChange>();
    vectors.digest("rotation", sample::<Rotation>().digest(&[sample()]));
    let founders = Roster::new(GENESIS, crate::fixtures::ledger(1).genesis().keys.clone()).unwrap();
    let new_key = crate::fixtures::operator_key(OperatorId(9));
    let roster = founders.with_key(OperatorId(1), new_key.public(), Term::Before(vec![2]));
    vectors.digest("id of a roster", roster.unwrap().id());
    vectors.statement::<Summary>();
    vectors.value("id of an image", &Image::new("an image".into()).id());
    vectors.statement::<Grant>();
    vectors.statement::<Facts>();
    vectors.statement::<Voucher>();

    vectors.digest("id of a genesis", sample::<Genesis>().id());
    vectors.digest("id of a motion", sample::<Motion>().id());
    vectors.digest("declaration", sample::<Declaration>().digest());
    vectors.digest("acceptance", acceptance_digest(&GENESIS, 1, &[sample()]));
    vectors.digest(
        "new recovery code",
        crate::account::new_code_digest(&sample()),
    );
    let appointer = crate::ledger::appointer_digest(sample(), sample());
    vectors.digest("approver of an appointment", appointer);
    let change = sample::<crate::network::NetworkChange>();
    vectors.digest("change of a network", change.digest(&GENESIS));
    let decision = sample::<crate::suspension::Decision>();
    vectors.digest("decision of a registrar", decision.digest(&GENESIS));
    vectors.digest("name of a request", sample::<registry::Request>().name());
    vectors.digest("name of a lookup", sample::<registry::Lookup>().name());
    vectors.digest("profiles", sample::<registry::DirectoryPage>().digest());
    vectors.digest("worker's seat", worker_seat("10.0.0.1:7000"));
    vectors.digest("name of a selection", sample::<Selection>().name());
    vectors.digest("selected auctions", selection_digest(&[sample()]));
    vectors.digest("header of a sheet", sample::<Header>().digest(&GENESIS));
    vectors.digest("id of a sheet", sample::<Sheet>().id(&GENESIS));
    vectors.value(
        "prefix of a book",
        &BookPrefix::of(&sample::<[Digest; 2]>()),
    );
    vectors.digest("agreed set", agreed_set_digest(&[sample()], sample()));
    vectors.digest(
        "reservation of versions",
        reservation_digest(&GENESIS, sample(), 1, [2; 16], Some(sample())),
    );
    vectors.digest("appeal", appeal_digest(&GENESIS, sample(), &sample()));
    vectors.digest("appeal for facts", sample::<FactsAppeal>().digest(&GENESIS));
    vectors.digest("calendar", sample::<bidder::Calendar>().digest());
    let held = sample::<bulkhead_mpc_core::HeldPadKeys>();
    vectors.value("hashes of pad keys", &held.hashes(&GENESIS));
    vectors.digest("page of loads", sample::<LoadsPage>().digest());
    let handed_over =
        |loads| HandOver::of(&sample::<Carry>(), &loads, ShardSalt::default()).digest();
    vectors.digest("carry", handed_over(LoadRecord::default()));
    vectors.digest("carry and loads", handed_over(sample()));
    vectors.encodings::<RestingLoad>("resting terms");
    vectors.digest("leaf of a shard result", sample::<ShardResult>().leaf());
    vectors.digest("link to a head", sample::<Head>().link());
    vectors.digest("vouched program", voucher::program_digest(&sample()));
    vectors.digest("part of a pad", sample::<PadPart>().commitment(sample(), 9));
    vectors.digest("recipient's pads", voucher::leaf(sample(), &[sample()]));

    let salt = ShardSalt::of(&[sample()]);
    vectors.value("salt of a result", &salt.of_result(1));
    vectors.value("padded size", &sample::<RecordSize>().padded(salt));
    vectors.digest("salted digest", salt.cover(Digest::ZERO));
    let mut result = sample::<AuctionResult>();
    vectors.digest("salted result", result.digest());
    result.withheld = None;
    vectors.digest("run of a load", result.digest());
    result.load = None;
    result.openings_bytes = 1;
    // Up to four private outputs are hashed as they are, and more as a tree.
    for recipients in [4, 5] {
        let private = (0..recipients)
            .map(|number| (Party { number, role: 7 }, vec![8]))
            .collect();
        result.outcome = Outcome::Result {
            public: vec![1, 2, 3],
            private,
        };
        vectors.digest(&format!("auction result for {recipients}"), result.digest());
    }
    result.outcome = Outcome::Abort { guilty: sample() };
    result.openings_bytes = 0;
    vectors.digest("aborted auction", result.digest());

    // This begins with protocol 15.
    let mut leaves = voucher::Leaves::salted(salt);
    leaves.add_page(sample::<[Digest; 3]>().into());
    vectors.digest("salted leaves of a voucher", leaves.root());
    vectors.check(env!("CARGO_MANIFEST_DIR"));
}
