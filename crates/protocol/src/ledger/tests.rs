use super::*;
use crate::{
    circuits::{Circuits, CircuitsSerial, Network},
    close::MoveClose,
    close::{Cause, OutageReport},
    fixtures::*,
    genesis::NewEpoch,
    genesis::SignedEpoch,
    motion::Schedule,
    motion::{ApprovedMotion, Change},
    receipt::{Basis, Promise, Receipt, ReceiptTally},
    seal::CertifiedSeal,
    sheet::{Header, Refusal},
};
use bulkhead_primitives::Time;
use std::time::Duration;

const FIRST: Window = Window {
    deployment: 0,
    round: 0,
    stage: 0,
};

fn seal(ledger: &mut Ledger, shard: Shard, signers: std::ops::Range<u8>) {
    for signer in signers {
        ledger
            .apply(&Entry::Seal(held_seal(ledger, shard, OperatorId(signer))))
            .unwrap();
    }
}

fn stand(ledger: &Ledger, round: u64) -> WindowState {
    ledger.deployments()[0].stand(Window { round, ..FIRST })
}

#[test]
fn a_window_is_agreed_only_with_five_seals_in_every_shard() {
    let mut ledger = ledger(2);
    seal(&mut ledger, FIRST.shard(0), 0..5);
    seal(&mut ledger, FIRST.shard(1), 2..6);
    assert_eq!(
        (stand(&ledger, 0), stand(&ledger, 2)),
        (WindowState::Open, WindowState::Future)
    );
    for (index, signer) in [(0, 6), (1, 2)] {
        let extra = Entry::Seal(held_seal(&ledger, FIRST.shard(index), OperatorId(signer)));
        assert_eq!(ledger.apply(&extra), Err(Rejection::Repeated));
    }
    seal(&mut ledger, FIRST.shard(1), 6..7);
    assert_eq!(
        (stand(&ledger, 0), stand(&ledger, 2)),
        (WindowState::Agreed, WindowState::Open)
    );
}

#[test]
fn a_seal_needs_four_other_holders_of_the_same_book() {
    let mut ledger = ledger(1);
    let spoilers: [fn(&mut CertifiedSeal); 5] = [
        |certified| certified.acks.truncate(3),
        |certified| certified.acks[1] = certified.acks[0].clone(),
        |certified| certified.acks[0].signer = certified.seal.signer,
        |certified| certified.acks[2].signature.0[0] ^= 1,
        |certified| certified.seal.statement.book.sheets += 1,
    ];
    for spoil in spoilers {
        let mut certified = held_seal(&ledger, FIRST.shard(0), OperatorId(0));
        spoil(&mut certified);
        assert_eq!(
            ledger.apply(&Entry::Seal(certified)),
            Err(Rejection::Unsigned)
        );
    }
}

#[test]
fn a_restart_voids_seals_and_holds_that_are_not_yet_in_the_log() {
    for restarted in [0, 3] {
        let mut ledger = ledger(1);
        let certified = Entry::Seal(held_seal(&ledger, FIRST.shard(0), OperatorId(0)));
        ledger
            .apply(&restart(&ledger, FIRST.shard(0), OperatorId(restarted)))
            .unwrap();
        assert_eq!(ledger.apply(&certified), Err(Rejection::Superseded));
    }
}

#[test]
fn the_first_seal_ends_the_listing_whether_or_not_the_round_is_remembered() {
    let mut ledger = ledger(1);
    let list = |first| Change::List {
        deployment: 0,
        round: 0,
        first,
        parameters: vec![vec![0]],
    };
    seal(&mut ledger, FIRST.shard(0), 0..1);
    assert!(ledger.apply(&motion(&ledger, list(AUCTIONS))).is_err());
    seal(&mut ledger, FIRST.shard(0), 1..5);
    ledger.forget_before(Window { round: 9, ..FIRST });
    assert_eq!(
        (stand(&ledger, 0), stand(&ledger, 1)),
        (WindowState::Forgotten, WindowState::Open)
    );
    assert!(ledger.apply(&motion(&ledger, list(0))).is_err());
}

#[test]
fn new_seeds_take_five_different_participants_who_have_all_signed() {
    let ledger = ledger(1);
    let is_taken = |participants: &[u8], signers: &[u8]| {
        let statement = NewEpoch {
            epoch: 1,
            participants: ledger.participants(participants.iter().copied().map(OperatorId)),
            seeds: Vec::new(),
        };
        let signature = |&signer| sign(&ledger, OperatorId(signer), statement.clone()).signature;
        let signatures = signers.iter().map(signature).collect();
        let entry = Entry::Epoch(
            SignedEpoch {
                statement,
                signatures,
            },
            Default::default(),
        );
        ledger.clone().apply(&entry).is_ok()
    };
    assert!(is_taken(&[0, 2, 3, 4, 6], &[0, 2, 3, 4, 6]));
    assert!(!is_taken(&[0, 2, 3, 4], &[0, 2, 3, 4]));
    assert!(!is_taken(&[0, 2, 3, 4, 4], &[0, 2, 3, 4, 4]));
    assert!(!is_taken(&[0, 2, 3, 4, 6], &[0, 2, 3, 4, 5]));
    assert!(!is_taken(&[0, 2, 3, 4, 6], &[0, 2, 3, 4]));
    assert!(!is_taken(&[0, 2, 3, 4, 9], &[0, 2, 3, 4, 6]));
}

#[test]
fn a_new_epoch_starts_with_the_next_round_to_open() {
    let mut ledger = ledger(1);
    let statement = NewEpoch {
        epoch: 1,
        participants: ledger.participants(ledger.roster().committee().operators()),
        seeds: Vec::new(),
    };
    let signatures =
        (0..7).map(|signer| sign(&ledger, OperatorId(signer), statement.clone()).signature);
    let signatures = signatures.collect();
    ledger
        .apply(&Entry::Epoch(
            SignedEpoch {
                statement,
                signatures,
            },
            Default::default(),
        ))
        .unwrap();
    seal(&mut ledger, FIRST.shard(0), 0..5);
    assert_eq!(
        [0, 1, 2].map(|round| ledger.deployments()[0].epoch_of(round)),
        [0, 0, 1]
    );
}

#[test]
fn each_flaw_in_a_sheet_has_its_reason() {
    let ledger = ledger(2);
    let refusal = |spoil: fn(&mut Header)| {
        let mut header = header(FIRST.shard(1), party(1), 1);
        spoil(&mut header);
        sheet(&ledger, header).inspect(&ledger).err()
    };
    assert_eq!(refusal(|_| ()), None);
    assert_eq!(
        refusal(|header| header.shard.window.round = 2),
        Some(Refusal::NotReady)
    );
    assert_eq!(
        refusal(|header| header.party.number = BIDDERS),
        Some(Refusal::NotAdmitted)
    );
    assert_eq!(
        refusal(|header| header.program.0[0] = 1),
        Some(Refusal::WrongProgram)
    );
    assert_eq!(
        refusal(|header| header.epoch = 1),
        Some(Refusal::WrongEpoch)
    );
    assert_eq!(
        refusal(|header| header.bids[0].auction = AUCTIONS),
        Some(Refusal::UnknownAuction(AUCTIONS))
    );
    // Another shard clears this auction, but the party's own takes the bid.
    assert_eq!(refusal(|header| header.bids[0].auction = 2), None);
    assert_eq!(
        refusal(|header| header.shard.index = 0),
        Some(Refusal::WrongShard)
    );
    assert_eq!(
        refusal(|header| header.bids[0].withdrawn = true),
        Some(Refusal::Malformed)
    );
    assert_eq!(
        refusal(|header| header.bids.push(header.bids[0])),
        Some(Refusal::Malformed)
    );
    let terms = Refusal::MayNotGive {
        auction: 1,
        input: 1,
        slot: 0,
    };
    assert_eq!(refusal(|header| header.bids[0].input = 1), Some(terms));
}

#[test]
fn a_receipt_from_an_incarnation_that_has_ended_does_not_count() {
    let (mut ledger, shard, mut tally) = (ledger(1), FIRST.shard(0), ReceiptTally::default());
    let promise = |ledger: &Ledger, signer, incarnation| -> Signed<Promise> {
        let seen = ledger
            .announcement(Scope::of(shard), OperatorId(0))
            .into_iter()
            .cloned()
            .collect();
        let signer = (
            ledger.roster(),
            OperatorId(signer),
            &operator_key(OperatorId(signer)),
        );
        let (_, receipt) = Receipt::issue(
            vec![((), Digest::ZERO)],
            shard,
            Basis::Book { incarnation, seen },
            signer,
        )
        .remove(0);
        assert!(receipt.verify(ledger.roster()));
        receipt.promise
    };
    (0..4).for_each(|signer| tally.add(&promise(&ledger, signer, 0), ledger.roster()));
    ledger
        .apply(&restart(&ledger, shard, OperatorId(0)))
        .unwrap();
    tally.add(&promise(&ledger, 4, 0), ledger.roster());
    assert!(!tally.is_saved(ledger.roster()) && !tally.counts(OperatorId(0)));
    tally.add(&promise(&ledger, 0, 1), ledger.roster());
    assert!(tally.is_saved(ledger.roster()));
}

#[test]
fn a_round_lists_each_key_of_persistent_state_once() {
    let mut ledger = ledger(1);
    let mut program = Box::new(ledger.deployments()[0].program.clone());
    let schedule = ledger.deployments()[0].schedule();
    program.name = "keyed".into();
    program.form.parameters = 2;
    program.form.state_key = Some(vec![crate::input_schema::KeyWord { index: 1, max: 255 }]);
    ledger
        .apply(&motion(&ledger, Change::Deploy { program, schedule }))
        .unwrap();
    let mut list = |round, first, auctions: &[[u64; 2]]| {
        let parameters = auctions.iter().map(|words| words.to_vec()).collect();
        ledger.apply(&motion(
            &ledger,
            Change::List {
                deployment: 1,
                round,
                first,
                parameters,
            },
        ))
    };
    let repeated = Err(Rejection::Invalid(
        "two auctions of one round have the same key of persistent state",
    ));
    assert_eq!(list(0, 0, &[[0, 7], [1, 7]]), repeated);
    assert_eq!(list(0, 0, &[[0, 7], [0, 8]]), Ok(()));
    assert_eq!(list(0, 2, &[[2, 7]]), repeated);
    assert_eq!(
        list(0, 2, &[[2, 256 + 7]]),
        Err(Rejection::Invalid("an auction's key does not fit its type"))
    );
    assert_eq!(list(1, 0, &[[2, 7]]), Ok(()));
}

const SECOND: Duration = Duration::from_secs(1);
const CLOSE: Time = Time {
    unix_micros: 1 << 40,
};

/// Rounds of 20 s, whose least time is 10 s.
fn ledger_by_the_clock() -> Ledger {
    let mut ledger = ledger(1);
    let schedule = Schedule {
        round: 0,
        close: CLOSE,
        period: 20 * SECOND,
    };
    ledger
        .apply(&motion(
            &ledger,
            Change::Reschedule {
                deployment: 0,
                schedule,
            },
        ))
        .unwrap();
    ledger
}

/// Operator `i` proposes a close `delays_s[i]` later.
fn move_close(ledger: &Ledger, shard: Shard, delays_s: &[u32]) -> Entry {
    let close = ledger.deployments()[0].close_of(shard.window);
    let moves = ledger.deployments()[0].moves().count(shard.window);
    let mut reports = Vec::new();
    for (signer, delay_s) in (0..).zip(delays_s) {
        let report = OutageReport {
            shard,
            close,
            moves,
            proposed: close + *delay_s * SECOND,
            cause: Cause::Outage,
        };
        reports.push(sign(ledger, OperatorId(signer), report));
    }
    Entry::MoveClose(MoveClose { shard, reports })
}

#[test]
fn a_move_takes_three_reports_that_agree_and_no_seal_in_the_log() {
    let mut ledger = ledger_by_the_clock();
    let shard = FIRST.shard(0);
    for delays_s in [&[9, 9][..], &[0, 0, 0], &[9, 15, 15], &[1, 1, 9]] {
        assert!(
            ledger
                .allows(&move_close(&ledger, shard, delays_s))
                .is_err(),
            "{delays_s:?}"
        );
    }
    let sufficient = move_close(&ledger, shard, &[9; 3]);
    assert_eq!(ledger.allows(&sufficient), Ok(()));
    seal(&mut ledger, shard, 6..7);
    assert!(ledger.allows(&sufficient).is_err());
}

#[test]
fn reports_serve_once_and_move_the_close_to_the_latest_proposal() {
    let mut ledger = ledger_by_the_clock();
    for _ in 0..5 {
        let entry = move_close(&ledger, FIRST.shard(0), &[4, 9, 4]);
        assert_eq!(ledger.apply(&entry), Ok(()));
        assert!(ledger.apply(&entry).is_err());
    }
    assert_eq!(ledger.deployments()[0].close_of(FIRST), CLOSE + 45 * SECOND);
}

/// Anybody can copy an entry from the log, and any operator can submit it.
#[test]
fn a_move_that_the_administrators_have_cancelled_cannot_be_played_again() {
    let mut ledger = ledger_by_the_clock();
    let by_a_day = move_close(&ledger, FIRST.shard(0), &[86_400; 3]);
    ledger.apply(&by_a_day).unwrap();
    let schedule = ledger.deployments()[0].schedule();
    ledger
        .apply(&motion(
            &ledger,
            Change::Reschedule {
                deployment: 0,
                schedule,
            },
        ))
        .unwrap();
    assert!(ledger.apply(&by_a_day).is_err());
    assert_eq!(ledger.deployments()[0].close_of(FIRST), CLOSE);
    assert_eq!(
        ledger.apply(&move_close(&ledger, FIRST.shard(0), &[9; 3])),
        Ok(())
    );
}

#[test]
fn a_move_voids_earlier_seals_for_good_in_its_window_and_the_next() {
    let mut ledger = ledger_by_the_clock();
    let shards = [FIRST.shard(0), FIRST.next(1).shard(0)];
    let early =
        shards.map(|shard| Entry::Seal(crate::fixtures::held_seal(&ledger, shard, OperatorId(6))));
    assert_eq!(ledger.allows(&early[1]), Err(Rejection::OutOfTurn));
    ledger
        .apply(&move_close(&ledger, shards[0], &[35; 3]))
        .unwrap();

    // The move is cancelled, but the signer has given receipts in between.
    let schedule = ledger.deployments()[0].schedule();
    ledger
        .apply(&motion(
            &ledger,
            Change::Reschedule {
                deployment: 0,
                schedule,
            },
        ))
        .unwrap();
    assert_eq!(ledger.allows(&early[0]), Err(Rejection::Superseded));
    seal(&mut ledger, shards[0], 0..5);
    assert_eq!(ledger.allows(&early[1]), Err(Rejection::Superseded));
}

/// Round `round` is to close at `close`, and the period stays as it is.
fn reschedule(ledger: &Ledger, round: u64, close: Time) -> Entry {
    let schedule = Schedule {
        round,
        close,
        ..ledger.deployments()[0].schedule()
    };
    motion(
        ledger,
        Change::Reschedule {
            deployment: 0,
            schedule,
        },
    )
}

/// Otherwise the window would be agreed at once, while the calendar says that it has an hour left.
#[test]
fn a_new_schedule_voids_the_seals_that_are_not_in_the_log() {
    let mut ledger = ledger_by_the_clock();
    let shards = [FIRST.shard(0), FIRST.next(1).shard(0)];
    let early =
        shards.map(|shard| Entry::Seal(crate::fixtures::held_seal(&ledger, shard, OperatorId(6))));
    ledger
        .apply(&reschedule(&ledger, 0, CLOSE + 3_600 * SECOND))
        .unwrap();
    assert_eq!(ledger.allows(&early[0]), Err(Rejection::Superseded));
    seal(&mut ledger, shards[0], 0..5);
    assert_eq!(ledger.allows(&early[1]), Err(Rejection::Superseded));
}

#[test]
fn a_new_schedule_cannot_put_off_the_close_of_a_shard_that_has_a_seal_in_the_log() {
    let mut ledger = ledger_by_the_clock();
    let shards = [FIRST.shard(0), FIRST.next(1).shard(0)];
    let made =
        shards.map(|shard| Entry::Seal(crate::fixtures::held_seal(&ledger, shard, OperatorId(6))));
    seal(&mut ledger, shards[0], 0..1);
    let an_hour_later = reschedule(&ledger, 0, CLOSE + 3_600 * SECOND);
    assert!(ledger.allows(&an_hour_later).is_err());

    // One that leaves that close alone voids the seals of the next window only.
    ledger
        .apply(&reschedule(&ledger, 1, CLOSE + 20 * SECOND))
        .unwrap();
    assert_eq!(ledger.apply(&made[0]), Ok(()));
    assert_eq!(ledger.allows(&made[1]), Err(Rejection::Superseded));
    seal(&mut ledger, shards[0], 1..4);
    // Its first place has been taken meanwhile.
    assert!(ledger.allows(&an_hour_later).is_err());
    let an_hour_later = reschedule(&ledger, 0, CLOSE + 3_600 * SECOND);
    assert_eq!(ledger.apply(&an_hour_later), Ok(()));
}

#[test]
fn later_windows_close_their_least_time_apart_until_the_schedule_has_caught_up() {
    let mut ledger = ledger_by_the_clock();
    ledger
        .apply(&move_close(&ledger, FIRST.shard(0), &[35; 3]))
        .unwrap();
    for (round, expected_s) in (0..).zip([35, 45, 55, 65, 80, 100]) {
        let window = Window { round, ..FIRST };
        assert_eq!(
            ledger.deployments()[0].close_of(window),
            CLOSE + expected_s * SECOND
        );
        seal(&mut ledger, window.shard(0), 0..5);
    }
}

#[test]
fn no_party_is_admitted_whose_slots_could_take_an_auction_beyond_the_budget() {
    use crate::{fixtures, limits::Quota, motion::Bidder, sheet::Refusal};

    // Four parties have 256 slots each, and the budget pays for one more of those.
    let mut ledger = fixtures::ledger(1);
    let mut admit = |number, slots| {
        let party = fixtures::party(number);
        let bidder = Bidder {
            party,
            key: fixtures::bidder_key(party).public().clone(),
            quota: Quota {
                bids: 1,
                sheets: 1,
                slots,
                postings: 0,
                borrows: false,
                is_default: false,
            },
        };
        ledger
            .apply(&fixtures::motion(
                &ledger,
                Change::Admit {
                    deployment: 0,
                    bidders: vec![bidder],
                },
            ))
            .is_ok()
    };
    assert_eq!(
        [admit(4, 250), admit(5, 7), admit(5, 6), admit(6, 1)],
        [true, false, true, false]
    );

    let refusal = |slot| {
        let mut header = fixtures::header(Window::first(0).shard(0), fixtures::party(5), 1);
        header.bids[0].slot = slot;
        fixtures::sheet(&ledger, header).inspect(&ledger).err()
    };
    assert_eq!([5, 6].map(refusal), [None, Some(Refusal::BeyondSlots(6))]);
}

#[test]
fn the_serial_of_the_circuits_only_ever_rises_by_one() {
    let mut ledger = ledger(1);
    let first = ledger.deployments()[0].circuits();
    let mut move_to = |circuits| {
        let entry = motion(
            &ledger,
            Change::MoveCircuits {
                deployment: 0,
                circuits,
                auction_bids_max: None,
            },
        );
        ledger.apply(&entry)
    };
    let second = first.next(Digest([1; 32]), first.network);
    let back = second.next(first.hash, first.network);
    assert_eq!(move_to(back), Err(Rejection::OutOfTurn));
    assert_eq!(move_to(second), Ok(()));
    for stale in [
        first,
        Circuits {
            hash: Digest([2; 32]),
            ..second
        },
    ] {
        assert!(matches!(move_to(stale), Err(Rejection::Invalid(_))));
    }
    let no_bandwidth = Network {
        megabits_per_second: 0,
        ..first.network
    };
    assert!(matches!(
        move_to(Circuits {
            network: no_bandwidth,
            ..back
        }),
        Err(Rejection::Invalid(_))
    ));
    assert_eq!(move_to(back), Ok(()));
    assert_eq!(
        ledger.deployments()[0].circuits(),
        Circuits {
            serial: CircuitsSerial(2),
            ..first
        }
    );
}

#[test]
fn a_motion_without_signatures_is_not_judged() {
    let mut ledger = ledger(1);
    let change = Change::Admit {
        deployment: 0,
        bidders: Vec::new(),
    };
    let unsigned = ApprovedMotion {
        motion: ledger.next_motion(change),
        approvals: Vec::new(),
    };
    let Entry::Motion(invalid) = motion(&ledger, Change::Retire { deployment: 9 }) else {
        unreachable!()
    };
    assert_eq!(
        ledger.apply(&Entry::Motion(invalid.clone())),
        Err(Rejection::UnknownDeployment)
    );
    for certificate in [
        unsigned,
        ApprovedMotion {
            approvals: Vec::new(),
            ..invalid
        },
    ] {
        assert_eq!(
            ledger.apply(&Entry::Motion(certificate)),
            Err(Rejection::Unsigned)
        );
    }
}

#[test]
fn a_snapshot_that_no_log_leads_to_is_refused() {
    let ledger = ledger(1);
    let spoilers: [fn(&mut State); 6] = [
        |state| state.epochs.clear(),
        |state| state.height = u64::MAX,
        |state| state.deployments[0].id = 1,
        |state| state.deployments[0].program.shards = 0,
        |state| state.deployments[0].program.form.stages = 0,
        |state| state.deployments[0].serials.limits = u64::MAX,
    ];
    assert!(Ledger::restore(ledger.snapshot()).is_some());
    for spoil in spoilers {
        let mut snapshot = ledger.snapshot();
        spoil(&mut snapshot.state);
        assert!(Ledger::restore(snapshot).is_none());
    }
}

#[test]
fn the_capacity_bounds_what_is_listed_ahead_and_an_open_round_can_always_be_listed() {
    let mut ledger = ledger(1);
    let full = |round| Change::List {
        deployment: 0,
        round,
        first: 0,
        parameters: vec![vec![0]; CAPACITY.auctions as usize],
    };
    let is_refused = |ledger: &Ledger, change| {
        matches!(ledger.allows_change(&change), Err(Rejection::NotNow(_)))
    };
    for round in OPEN_ROUNDS..OPEN_ROUNDS + 32 {
        ledger.replay(&motion(&ledger, full(round))).unwrap();
    }
    assert!(is_refused(&ledger, full(1_000)), "there is no horizon");
    let smaller = Change::Limit {
        roles: Vec::new(),
        deployment: 0,
        capacity: Some(crate::limits::Capacity {
            auctions: CAPACITY.auctions - 1,
            ..CAPACITY
        }),
        quotas: Vec::new(),
    };
    assert!(is_refused(&ledger, smaller));
    assert_eq!(ledger.allows_change(&full(1)), Ok(()));
    seal(&mut ledger, FIRST.shard(0), 0..5);
    assert_eq!(ledger.allows_change(&full(1_000)), Ok(()));
}
