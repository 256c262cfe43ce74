//! A cluster of seven with known keys and one deployed program, for tests.

use crate::{
    circuits::{Circuits, CircuitsSerial, Network},
    close::{Cause, MoveClose, OutageReport},
    genesis::{FORMAT, Genesis},
    incarnation::{NewIncarnation, Scope},
    input_schema::{InputSchema, InputSpec, SenderRole},
    ledger::{Entry, Ledger},
    limits::{Capacity, Quota},
    motion::{ApprovedMotion, Bidder, Change, Program, Schedule},
    release::{PROTOCOLS, Release},
    seal::{AvailabilityAck, BookPrefix, CertifiedSeal, Seal},
    sheet::{Bid, Header, Sheet, SheetId},
    sighting::{CheckedSighting, SightedSheet},
    snapshot::Checkpoint,
    versions::{Reservation, Reserving},
};
use bulkhead_primitives::{
    Certificate, Committee, Digest, OperatorId, Party, SecretKey, Shard, Signed, Statement, Time,
};
use bytes::Bytes;

pub const BIDDERS: u32 = 4;
pub const AUCTIONS: u32 = 4;
pub const QUOTA: Quota = Quota {
    bids: 40,
    sheets: 20,
    slots: 256,
    postings: 10,
    borrows: false,
    is_default: false,
};
/// Room for two parties more than are admitted.
pub const CAPACITY: Capacity = Capacity {
    bids: 6 * QUOTA.bids,
    sheets: 6 * QUOTA.all_sheets(),
    auctions: 10_000,
    ..Capacity::UNLIMITED
};

pub fn operator_key(operator: OperatorId) -> SecretKey {
    SecretKey::from_seed(&[operator.0; 32])
}

pub fn bidder_key(party: Party) -> SecretKey {
    SecretKey::from_seed(&Digest::of("bidder", &party).0)
}

pub fn party(number: u32) -> Party {
    Party { number, role: 0 }
}

/// A ledger with deployment 0, its bidders, and the auctions of round 0.
pub fn ledger(shards: u16) -> Ledger {
    ledger_of(Committee::Seven, shards)
}

pub fn ledger_of(committee: Committee, shards: u16) -> Ledger {
    let keys = committee
        .operators()
        .map(|operator| operator_key(operator).public().clone())
        .collect();
    let mut ledger = Ledger::new(Genesis {
        format: FORMAT,
        roots: Vec::new(),
        predecessor: None,
        migration: None,
        keys,
        nonces: Vec::new(),
        seeds: Vec::new(),
    })
    .expect("a committee's keys");
    let offers = InputSpec {
        barred_by: Default::default(),
        of_group: false,
        stage: 0,
        senders: vec![SenderRole::Role(0)],
        slots: 256,
        plaintext_bytes: 0,
        ciphertext_bytes: 4,
    };
    let terms = InputSpec {
        of_group: false,
        senders: vec![SenderRole::Parameter(0)],
        slots: 1,
        ..offers.clone()
    };
    let program = Box::new(Program {
        name: "fixture".into(),
        source: String::new(),
        options: Bytes::new(),
        compiled: None,
        hash: Digest::ZERO,
        form: InputSchema {
            group_key: None,
            stages: 1,
            parameters: 1,
            party_words: vec![0],
            state_key: None,
            inputs: vec![offers, terms],
            poster: None,
        },
        first_circuits: Circuits {
            serial: CircuitsSerial(0),
            hash: Digest::ZERO,
            network: Network {
                round_trip_micros: 1_000,
                megabits_per_second: 10_000,
            },
        },
        shards,
        shape: bulkhead_mpc_core::TripleLayout::SMALL,
        capacity: CAPACITY,
        max_auction_bids: Some(5 * 256),
        batch_bytes: 256 << 20,
        stream_bids_min: 0,
        auction_bytes: 0,
        auction_time: std::time::Duration::MAX,
        batch_bids_max: u64::MAX,
    });
    let bidder = |party| Bidder {
        party,
        key: bidder_key(party).public().clone(),
        quota: QUOTA,
    };
    let parameters = vec![vec![party(0).to_word()]; AUCTIONS as usize];
    for change in [
        Change::Deploy {
            program,
            schedule: Schedule::BY_HAND,
        },
        Change::Admit {
            deployment: 0,
            bidders: (0..BIDDERS).map(party).map(bidder).collect(),
        },
        Change::List {
            deployment: 0,
            round: 0,
            first: 0,
            parameters,
        },
    ] {
        ledger
            .apply(&motion(&ledger, change))
            .expect("a valid motion");
    }
    ledger
}

/// Has every operator log this release's protocols, which moves the ledger to the newest.
pub fn raise_protocol(ledger: &mut Ledger) {
    for operator in ledger.roster().committee().operators() {
        let release = Release {
            name: "fixture".into(),
            protocols: PROTOCOLS,
            circuits: Digest::ZERO,
            previous_circuits: None,
        };
        let word = sign(ledger, operator, ledger.next_release(operator, release));
        ledger.apply(&Entry::Release(word)).expect("a valid word");
    }
}

pub fn sign<T: Statement>(ledger: &Ledger, signer: OperatorId, statement: T) -> Signed<T> {
    Signed::new(statement, ledger.roster(), signer, &operator_key(signer))
}

/// The next checkpoint, under a quorum's signatures.
pub fn checkpoint(ledger: &Ledger) -> Entry {
    let next = Checkpoint {
        serial: ledger.checkpoints() + 1,
    };
    let committee = ledger.roster().committee();
    let votes: Vec<_> = committee
        .operators()
        .map(|it| sign(ledger, it, next))
        .collect();
    Entry::Checkpoint(Certificate::gather(&next, &votes, committee).expect("all have signed"))
}

pub fn motion(ledger: &Ledger, change: Change) -> Entry {
    let motion = ledger.next_motion(change);
    let id = motion.id();
    let committee = ledger.roster().committee();
    let approvals = committee
        .operators()
        .take(committee.quorum())
        .map(|signer| sign(ledger, signer, ledger.approval(signer, id, &motion.change)))
        .collect();
    Entry::Motion(ApprovedMotion { motion, approvals })
}

/// The announcement of an operator's next incarnation in a shard.
pub fn restart(ledger: &Ledger, shard: Shard, operator: OperatorId) -> Entry {
    let scope = Scope::of(shard);
    let incarnation = ledger.incarnation(scope, operator) + 1;
    Entry::Incarnation(sign(
        ledger,
        operator,
        NewIncarnation {
            scope,
            incarnation,
            nonce: [0; 16],
            folder: None,
        },
    ))
}

/// A seal on an empty book, held by the first others that make a quorum.
pub fn held_seal(ledger: &Ledger, shard: Shard, signer: OperatorId) -> CertifiedSeal {
    held_book(ledger, shard, signer, BookPrefix::of(&[]))
}

pub fn held_book(
    ledger: &Ledger,
    shard: Shard,
    signer: OperatorId,
    book: BookPrefix,
) -> CertifiedSeal {
    let incarnation = |operator| ledger.incarnation(Scope::of(shard), operator);
    let moves = ledger
        .deployment(shard.window.deployment)
        .map_or(0, |it| it.moves().count(shard.window));
    let seal = Seal {
        shard,
        incarnation: incarnation(signer),
        moves,
        book,
        clock: None,
    };
    held_as(ledger, signer, seal)
}

pub fn held_as(ledger: &Ledger, signer: OperatorId, seal: Seal) -> CertifiedSeal {
    let incarnation = |operator| ledger.incarnation(Scope::of(seal.shard), operator);
    let ack = |holder| {
        sign(
            ledger,
            holder,
            AvailabilityAck {
                author: signer,
                seal,
                incarnation: incarnation(holder),
            },
        )
    };
    let committee = ledger.roster().committee();
    let acks = committee
        .peers(signer)
        .take(committee.quorum() - 1)
        .map(ack)
        .collect();
    CertifiedSeal {
        seal: sign(ledger, signer, seal),
        acks,
    }
}

/// One offer, in the shard's first auction.
/// By the party's process whose nonce is all `mark`.
pub fn reservation(
    ledger: &Ledger,
    shard: Shard,
    party: Party,
    mark: u8,
    number: u64,
) -> Reservation {
    let key = bidder_key(party);
    Reserving::new(ledger.roster(), &key, Scope::of(shard), [mark; 16]).sign(number)
}

pub fn header(shard: Shard, party: Party, version: u64) -> Header {
    let bids = vec![Bid {
        auction: shard.index.into(),
        input: 0,
        slot: 0,
        version,
        withdrawn: false,
    }];
    Header {
        program: Digest::ZERO,
        epoch: 0,
        shard,
        party,
        salt: [0; 16],
        bids,
        clear: Bytes::new(),
        loads: Vec::new(),
        carried_rows: None,
        carried: None,
        series: None,
    }
}

pub fn sheet(ledger: &Ledger, header: Header) -> Sheet {
    let key = bidder_key(header.party);
    Sheet::sign(
        header,
        Bytes::from_static(b"bits"),
        ledger.roster().genesis(),
        &key,
    )
}

pub fn sighting(
    ledger: &Ledger,
    shard: Shard,
    signer: OperatorId,
    ids: &[SheetId],
) -> CheckedSighting {
    CheckedSighting::sign(ids, shard, (ledger.roster(), signer, &operator_key(signer)))
}

/// The sheet with these operators' sightings, whether or not they have seen it.
pub fn sighted_by(
    ledger: &Ledger,
    sheet: Sheet,
    signers: impl IntoIterator<Item = u8>,
) -> SightedSheet {
    let stamp = sheet.stamp_in(ledger.roster());
    let sign =
        |signer| sighting(ledger, sheet.header.shard, OperatorId(signer), &[stamp]).of_sheet(0);
    let sightings = signers.into_iter().map(sign).collect();
    SightedSheet { sheet, sightings }
}

/// The first t + 1 operators report an outage in the shard.
pub fn move_close(ledger: &Ledger, shard: Shard, proposed: Time) -> Entry {
    let deployment = &ledger.deployments()[shard.window.deployment as usize];
    let report = OutageReport {
        shard,
        close: deployment.close_of(shard.window),
        moves: deployment.moves().count(shard.window),
        proposed,
        cause: Cause::Outage,
    };
    let committee = ledger.roster().committee();
    let signers = committee.operators().take(committee.one_honest());
    let reports = signers.map(|signer| sign(ledger, signer, report)).collect();
    Entry::MoveClose(MoveClose { shard, reports })
}

/// The entry with which operators 0 to 2 go on after the others have lost their disks.
pub fn resumption(ledger: &Ledger) -> Entry {
    Entry::Resumption(crate::resumption::Resumption {
        reports: Digest::of("reports", &ledger.height()),
        survivors: (0..3).map(OperatorId).collect(),
        first_windows: Vec::from_iter(ledger.deployments().iter().map(|it| it.first_open())),
        lost_rounds: Default::default(),
        stopped: Default::default(),
    })
}

/// A new version of a deployment's rule, with a name and a hash of its own.
pub fn succession(
    ledger: &Ledger,
    id: u32,
    adjust: impl FnOnce(&mut Program),
) -> crate::motion::Succession {
    let deployment = &ledger.deployments()[id as usize];
    let mut program = deployment.program.clone();
    program.name = format!(
        "{}-{}",
        deployment.name(),
        deployment.programs().count() + 1
    );
    program.hash = Digest::of("fixture", &program.name);
    adjust(&mut program);
    crate::motion::Succession {
        deployment: id,
        follows: deployment.rules().latest().program,
        kept_state: Vec::new(),
        keeps_parameters: false,
        program,
        defaults: Default::default(),
    }
}
