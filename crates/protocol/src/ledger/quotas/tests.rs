use crate::{
    fixtures::*,
    input_schema::KeyWord,
    ledger::{Entry, Ledger, Rejection},
    limits::{Capacity, Quota},
    motion::{Bidder, Change, Schedule},
    sheet::Refusal,
};
use bulkhead_primitives::{OperatorId, Window};

const SMALL: Quota = Quota {
    bids: 1,
    sheets: 1,
    slots: 1,
    postings: 0,
    borrows: false,
    is_default: false,
};

fn enact(ledger: &mut Ledger, change: Change) -> Result<(), Rejection> {
    ledger.apply(&motion(ledger, change))
}

fn admit(number: u32, quota: Quota) -> Change {
    let bidder = Bidder {
        party: party(number),
        key: bidder_key(party(number)).public().clone(),
        quota,
    };
    Change::Admit {
        deployment: 0,
        bidders: vec![bidder],
    }
}

fn limit(number: u32, quota: Quota, capacity: Option<Capacity>) -> Change {
    Change::Limit {
        deployment: 0,
        capacity,
        roles: Vec::new(),
        quotas: vec![(party(number), quota)],
    }
}

fn refusal(ledger: &Ledger, number: u32, round: u64, slot: u8) -> Option<Refusal> {
    let mut header = header(
        Window {
            round,
            ..Window::first(0)
        }
        .shard(0),
        party(number),
        1,
    );
    header.bids[0].slot = slot;
    sheet(ledger, header).inspect(ledger).err()
}

/// Agrees round 0, which opens round 2, and lists an auction there.
fn open_round_2(ledger: &mut Ledger) {
    for signer in (0..5).map(OperatorId) {
        ledger
            .apply(&Entry::Seal(held_seal(
                ledger,
                Window::first(0).shard(0),
                signer,
            )))
            .unwrap();
    }
    let parameters = vec![vec![party(0).to_word()]];
    enact(
        ledger,
        Change::List {
            deployment: 0,
            round: 2,
            first: 0,
            parameters,
        },
    )
    .unwrap();
}

#[test]
fn quotas_never_add_up_to_more_than_the_capacity() {
    let mut ledger = ledger(1);
    let rest = Quota {
        bids: 2 * QUOTA.bids,
        sheets: Quota::sheets_within(2 * QUOTA.all_sheets()),
        slots: 1,
        postings: 0,
        borrows: false,
        is_default: false,
    };
    assert!(
        enact(
            &mut ledger,
            admit(
                4,
                Quota {
                    bids: rest.bids + 1,
                    ..rest
                }
            )
        )
        .is_err()
    );
    assert!(
        enact(
            &mut ledger,
            admit(
                4,
                Quota {
                    sheets: rest.sheets + 1,
                    ..rest
                }
            )
        )
        .is_err()
    );
    assert!(
        enact(
            &mut ledger,
            admit(
                4,
                Quota {
                    bids: u64::MAX,
                    ..rest
                }
            )
        )
        .is_err()
    );
    enact(&mut ledger, admit(4, rest)).unwrap();

    let more = Quota {
        bids: QUOTA.bids + 1,
        ..QUOTA
    };
    let capacity = |bids| Some(Capacity { bids, ..CAPACITY });
    assert!(enact(&mut ledger, limit(0, more, None)).is_err());
    assert!(enact(&mut ledger, limit(0, QUOTA, capacity(CAPACITY.bids - 1))).is_err());
    enact(&mut ledger, limit(0, more, capacity(CAPACITY.bids + 1))).unwrap();
}

#[test]
fn sheets_take_room_only_in_their_intake_shard_and_bids_in_every_shard() {
    // Each shard takes the sheets of two of the fixture's four parties.
    let mut ledger = ledger(2);
    let sheets = |sheets| Quota { sheets, ..SMALL };
    let room = Quota::sheets_within(CAPACITY.sheets - 2 * QUOTA.all_sheets());
    enact(&mut ledger, admit(4, sheets(room))).unwrap();
    assert!(enact(&mut ledger, admit(6, SMALL)).is_err());
    assert!(enact(&mut ledger, admit(5, sheets(room + 1))).is_err());

    let bids = |bids| Quota { bids, ..SMALL };
    let room = CAPACITY.bids - 4 * QUOTA.bids - SMALL.bids;
    assert!(enact(&mut ledger, admit(5, bids(room + 1))).is_err());
    enact(&mut ledger, admit(5, bids(room))).unwrap();
}

#[test]
fn sheets_for_withdrawals_fit_the_room_that_a_quota_is_cut_for() {
    for room in 0..1000 {
        let all_sheets = |sheets| Quota { sheets, ..SMALL }.all_sheets();
        let sheets = Quota::sheets_within(room);
        assert!(all_sheets(sheets) <= room && all_sheets(sheets + 1) > room);
    }
}

#[test]
fn a_round_lists_no_more_auctions_than_the_capacity_pays_for() {
    let mut ledger = ledger(2);
    let list = |first, count| {
        let parameters = vec![vec![party(0).to_word()]; count];
        Change::List {
            deployment: 0,
            round: 5,
            first,
            parameters,
        }
    };
    // The fixture has room for 10,000 in each shard.
    enact(&mut ledger, list(0, 19_999)).unwrap();
    assert!(enact(&mut ledger, list(19_999, 2)).is_err());
    enact(&mut ledger, list(19_999, 1)).unwrap();
}

#[test]
fn a_sheet_is_judged_by_the_slots_of_its_own_round() {
    let mut ledger = ledger(1);
    enact(&mut ledger, limit(0, SMALL, None)).unwrap();
    open_round_2(&mut ledger);
    assert_eq!(refusal(&ledger, 0, 0, 9), None);
    assert_eq!(refusal(&ledger, 0, 2, 9), Some(Refusal::BeyondSlots(1)));
    assert_eq!(ledger.deployments()[0].quotas(1)[&party(0)], QUOTA);
}

#[test]
fn room_that_is_freed_goes_to_a_newcomer_only_after_the_open_rounds() {
    for freeing in [
        limit(0, SMALL, None),
        Change::Revoke {
            deployment: 0,
            party: party(0),
        },
    ] {
        let mut ledger = ledger(1);
        let large = Quota {
            bids: 2 * QUOTA.bids + 1,
            ..SMALL
        };
        enact(&mut ledger, freeing).unwrap();
        enact(&mut ledger, admit(4, large)).unwrap();
        open_round_2(&mut ledger);
        assert_eq!(refusal(&ledger, 4, 1, 0), Some(Refusal::AdmittedFrom(2)));
        assert_eq!(refusal(&ledger, 4, 2, 0), None);
        assert!(
            (0..4).all(|round| ledger.deployments()[0].bounds(round, &[]).bids <= CAPACITY.bids)
        );
    }
}

fn is_not_now(outcome: Result<(), Rejection>) -> bool {
    matches!(outcome, Err(Rejection::NotNow(_)))
}

fn list(deployment: u32, round: u64, first: u32, words: std::ops::Range<u64>) -> Change {
    Change::List {
        deployment,
        round,
        first,
        parameters: words.map(|word| vec![word]).collect(),
    }
}

fn resize(deployment: u32, capacity: Capacity) -> Change {
    Change::Limit {
        deployment,
        capacity: Some(capacity),
        roles: Vec::new(),
        quotas: Vec::new(),
    }
}

#[test]
fn the_outputs_to_senders_are_held_against_the_capacity_at_each_listing_admission_and_limit() {
    let mut ledger = ledger(1);
    let with_entries = |sender_entries| Capacity {
        sender_entries,
        ..CAPACITY
    };
    // The four parties in ten auctions, and one entry more.
    assert_eq!(enact(&mut ledger, resize(0, with_entries(41))), Ok(()));
    for round in [1, 7] {
        assert!(is_not_now(enact(&mut ledger, list(0, round, 0, 0..11))));
        assert_eq!(enact(&mut ledger, list(0, round, 0, 0..10)), Ok(()));
        assert!(is_not_now(enact(&mut ledger, list(0, round, 10, 0..1))));
    }
    assert!(is_not_now(enact(&mut ledger, admit(4, QUOTA))));
    // A party is in no more auctions than it has bids.
    assert_eq!(enact(&mut ledger, admit(4, SMALL)), Ok(()));
    assert!(is_not_now(enact(&mut ledger, limit(4, QUOTA, None))));
    assert!(is_not_now(enact(&mut ledger, resize(0, with_entries(40)))));
}

#[test]
fn keys_that_are_no_longer_listed_count_against_the_capacity() {
    let mut ledger = ledger(1);
    let with_auctions = |auctions| Capacity {
        auctions,
        ..CAPACITY
    };
    let mut program = Box::new(ledger.deployments()[0].program.clone());
    program.name = "keyed".into();
    program.form.state_key = Some(vec![KeyWord { index: 0, max: 255 }]);
    program.capacity = with_auctions(10);
    let schedule = Schedule::BY_HAND;
    enact(&mut ledger, Change::Deploy { program, schedule }).unwrap();

    assert_eq!(enact(&mut ledger, list(1, 0, 0, 0..6)), Ok(()));
    assert!(is_not_now(enact(&mut ledger, list(1, 1, 0, 6..11))));
    assert_eq!(enact(&mut ledger, list(1, 1, 0, 5..10)), Ok(()));
    // The keys that have state can be listed for ever.
    assert_eq!(enact(&mut ledger, list(1, 2, 0, 1..9)), Ok(()));
    assert!(is_not_now(enact(&mut ledger, resize(1, with_auctions(9)))));
    assert_eq!(enact(&mut ledger, resize(1, with_auctions(11))), Ok(()));
    assert_eq!(enact(&mut ledger, list(1, 3, 0, 6..11)), Ok(()));
}

/// Adds deployment 1: the fixture's program, with a group for each value of its parameter, to which
/// its first input belongs.
fn with_groups(max_auction_bids: u64) -> Ledger {
    let mut ledger = ledger(1);
    let mut program = Box::new(ledger.deployments()[0].program.clone());
    program.name = "groups".into();
    program.form.group_key = Some(vec![0]);
    program.form.inputs[0].of_group = true;
    program.capacity.auctions = 4;
    program.max_auction_bids = Some(max_auction_bids);
    let schedule = Schedule::BY_HAND;
    enact(&mut ledger, Change::Deploy { program, schedule }).unwrap();
    ledger
}

fn admit_to_groups(ledger: &mut Ledger, number: u32, bids: u64) -> Result<(), Rejection> {
    let bidders = vec![Bidder {
        party: party(number),
        key: bidder_key(party(number)).public().clone(),
        quota: Quota { bids, ..SMALL },
    }];
    enact(
        ledger,
        Change::Admit {
            deployment: 1,
            bidders,
        },
    )
}

#[test]
fn with_groups_the_budget_must_pay_for_all_bids_and_auctions_of_a_round() {
    // It pays for two quotas of each party.
    let mut ledger = with_groups(11);
    admit_to_groups(&mut ledger, 0, 3).unwrap();
    assert!(admit_to_groups(&mut ledger, 1, 3).is_err());
    admit_to_groups(&mut ledger, 1, 2).unwrap();

    assert!(is_not_now(enact(&mut with_groups(7), list(1, 0, 0, 0..4))));
    enact(&mut with_groups(8), list(1, 0, 0, 0..4)).unwrap();
}

#[test]
fn an_input_of_a_group_is_taken_only_in_its_first_auction() {
    let mut ledger = with_groups(10);
    admit_to_groups(&mut ledger, 0, 1).unwrap();
    let parameters = vec![
        vec![party(0).to_word()],
        vec![party(1).to_word()],
        vec![party(0).to_word()],
    ];
    let listing = Change::List {
        deployment: 1,
        round: 0,
        first: 0,
        parameters,
    };
    enact(&mut ledger, listing).unwrap();
    let refusal_in = |auction| {
        let mut header = header(Window::first(1).shard(0), party(0), 1);
        header.bids[0].auction = auction;
        sheet(&ledger, header).inspect(&ledger).err()
    };
    assert!(!ledger.deployments()[1].program.form.inputs[0].may_come_from_poster(party(0)));
    assert_eq!(refusal_in(0), None);
    assert_eq!(refusal_in(1), None);
    assert_eq!(
        refusal_in(2),
        Some(Refusal::MayNotGive {
            auction: 2,
            input: 0,
            slot: 0
        })
    );
}

#[test]
fn a_group_keeps_its_first_auction_while_the_listing_grows() {
    let mut ledger = with_groups(10);
    for (first, keys) in [(0, [0, 1]), (2, [1, 2])] {
        let listing = Change::List {
            deployment: 1,
            round: 0,
            first,
            parameters: keys.map(|key| vec![party(key).to_word()]).into(),
        };
        enact(&mut ledger, listing).unwrap();
    }
    let is_first = |auction| ledger.deployments()[1].is_first_of_group(0, auction);
    assert_eq!(
        [0, 1, 2, 3, 4].map(is_first),
        [true, true, false, true, false]
    );
}

mod growth;
