//! What postings may take of the capacity, and of the log.

use super::*;
use crate::{
    account::{Appointment, Mandate, RoleBudget},
    ledger::{Snapshot, loads::Collection},
    limits::{Capacity, QUOTAS_MAX},
};
use std::{ops::Range, sync::Arc};

const ALL_POSTINGS: u64 = BIDDERS as u64 * QUOTA.postings;

fn lanes(number: u32, lanes: Range<u64>) -> Vec<Ask> {
    Vec::from_iter(lanes.map(|lane| posting(number, lane, 1, Some(lane))))
}

/// Agrees on a round with these postings, and gives what became of them.
fn post(ledger: &mut Ledger, round: u64, postings: &[Ask]) -> Vec<Fate> {
    agree(ledger, round);
    submit(ledger, shard(round, 0), postings);
    Vec::from_iter(fates(ledger, round + 1).into_iter().map(|(.., fate)| fate))
}

fn limit(
    ledger: &mut Ledger,
    capacity: Option<Capacity>,
    quotas: &[(Party, Quota)],
) -> Result<(), Rejection> {
    let quotas = quotas.to_vec();
    enact(
        ledger,
        Change::Limit {
            deployment: 1,
            capacity,
            roles: Vec::new(),
            quotas,
        },
    )
}

fn revoke(ledger: &mut Ledger, number: u32) {
    let party = party(number);
    enact(
        ledger,
        Change::Revoke {
            deployment: 1,
            party,
        },
    )
    .unwrap();
}

#[track_caller]
fn assert_not_now(outcome: Result<(), Rejection>, reason: &str) {
    let is_for_now = matches!(outcome, Err(Rejection::NotNow(said)) if said.contains(reason));
    assert!(is_for_now, "{outcome:?}");
}

#[test]
fn postings_beyond_two_quotas_are_not_listed_in_a_rule_without_groups_either() {
    let mut ledger = postable(1, None);
    let most = QUOTAS_MAX * QUOTA.postings;
    let fates = post(
        &mut ledger,
        0,
        &[lanes(0, 0..most), lanes(1, 0..most + 1)].concat(),
    );
    let (within, beyond) = fates.split_at(most as usize);
    assert!(within.iter().all(|fate| matches!(fate, Listed(_))));
    assert_eq!(beyond, []);
    assert_eq!(deployment(&ledger).auctions(1).len() as u64, most);

    // Its client must know that, and its bids are not held to it.
    let strict = deployment(&ledger).strict_quota(party(0), 0).unwrap();
    assert_eq!((strict.postings, strict.bids), (QUOTA.postings, u64::MAX));
    assert_eq!(deployment(&ledger).strict_quota(OUTSIDER, 0), None);
}

#[test]
fn no_agreed_set_makes_an_honest_vote_longer_than_its_bound() {
    const WORDS: usize = 1_000;
    let mut ledger = postable_with(1, None, QUOTA, |it| it.form.parameters = WORDS);
    agree(&mut ledger, 0);
    let longest = |number, references: u64| {
        (0..references).map(move |index| {
            let mut parameters = vec![u64::MAX; WORDS];
            parameters[0] = party(number).to_word();
            Ask {
                reference: Reference::new(&format!("{index:x<64}")).unwrap(),
                parameters: Some(parameters),
                inputs: vec![0, 1],
                ..posting(number, 0, u64::MAX - index, None)
            }
        })
    };
    let most = deployment(&ledger).report_pages_max(shard(0, 0));
    let pages_of = |references| {
        let asks = Vec::from_iter((0..BIDDERS).flat_map(|number| longest(number, references)));
        pages(&ledger, shard(0, 0), &asks).len() as u64
    };
    let full = pages_of(QUOTAS_MAX * QUOTA.postings);
    assert!((most * 3 / 4..=most).contains(&full), "{full} of {most}");
    assert_eq!(pages_of(QUOTAS_MAX * QUOTA.postings + 1), 0);

    // Cancellations take no quota, so those of loads that do not exist must not reach the log.
    let idle = Vec::from_iter((0..1_000).map(|reference| posting(0, reference, 1, None)));
    assert_eq!(pages(&ledger, shard(0, 0), &idle), []);
}

#[test]
fn auctions_that_may_be_posted_count_towards_the_outputs_to_senders() {
    let few = Quota {
        postings: 2,
        ..QUOTA
    };
    // Each of the four carriers can bid in all eight auctions.
    let mut ledger = postable_with(1, None, few, |it| it.capacity.sender_entries = 32);
    assert_eq!(deployment(&ledger).bounds(1, &[]).sender_entries, 32);
    let more = Quota {
        postings: 3,
        ..QUOTA
    };
    assert_not_now(
        limit(&mut ledger, None, &[(party(0), more)]),
        "outputs to every sender",
    );
    assert_not_now(
        list(&mut ledger, 1, vec![load(0, 0)]),
        "outputs to every sender",
    );
}

#[test]
fn with_groups_one_of_four_shards_clears_all_that_may_be_posted() {
    let quota = Quota { bids: 1, ..QUOTA };
    let with_groups = |it: &mut Program| {
        it.form.group_key = Some(Vec::new());
        it.max_auction_bids = Some(QUOTAS_MAX * ALL_POSTINGS);
        it.form.inputs[0].senders = vec![SenderRole::Role(1)];
        it.form.inputs[1].senders = vec![SenderRole::Parameter(0)];
        it.form.inputs[1].slots = 1;
    };
    let mut ledger = postable_with(4, None, quota, with_groups);
    let together = deployment(&ledger).bounds(1, &[]);
    assert_eq!(together.auctions, ALL_POSTINGS);
    assert_eq!(together.largest_auction, QUOTAS_MAX * ALL_POSTINGS);
    assert_not_now(enact(&mut ledger, admit(party(9), quota)), "cleared as one");
    assert_not_now(list(&mut ledger, 1, vec![load(0, 0)]), "cleared as one");

    let apart = postable_with(4, None, quota, |_| {});
    assert_eq!(deployment(&apart).bounds(1, &[]).auctions, ALL_POSTINGS / 4);
}

#[test]
fn with_groups_terms_add_to_the_bids_of_an_input_that_others_give_too() {
    let ledger = postable_with(1, None, QUOTA, |it| it.form.group_key = Some(Vec::new()));
    let most = deployment(&ledger).bounds(1, &[]);
    assert_eq!(
        most.largest_auction,
        QUOTAS_MAX * (most.bids + ALL_POSTINGS)
    );
}

#[test]
fn a_capacity_is_not_lowered_beneath_what_an_open_round_may_post() {
    let mut ledger = postable(1, None);
    let none = Quota {
        postings: 0,
        ..QUOTA
    };
    let quotas = Vec::from_iter((0..BIDDERS).map(|number| (party(number), none)));
    let small = Some(Capacity {
        auctions: 1,
        ..CAPACITY
    });
    assert_not_now(limit(&mut ledger, small, &quotas), "may be posted");
    limit(&mut ledger, None, &quotas).unwrap();
    assert_not_now(limit(&mut ledger, small, &[]), "may be posted");
    post(&mut ledger, 0, &[]);
    assert_eq!(limit(&mut ledger, small, &[]), Ok(()));
}

#[test]
fn one_intake_shard_takes_no_more_than_four_capacities() {
    let mut ledger = postable_with(16, None, Quota { bids: 1, ..QUOTA }, |_| {});
    let with = |bids, postings| {
        [(
            party(2),
            Quota {
                bids,
                postings,
                ..QUOTA
            },
        )]
    };
    // Either would fit each clearing shard.
    let refusal = limit(&mut ledger, None, &with(CAPACITY.bids / 4 + 1, 0));
    assert_not_now(refusal, "one intake shard");
    let refusal = limit(&mut ledger, None, &with(1, 4 * CAPACITY.auctions + 1));
    assert_not_now(refusal, "one intake shard");
    limit(
        &mut ledger,
        None,
        &with(CAPACITY.bids / 4, 4 * CAPACITY.auctions),
    )
    .unwrap();
}

/// With room for so many keys more than are kept for the posters.
fn with_keys(spare: u64) -> Ledger {
    let keys = ALL_POSTINGS * STATE_KEYS_A_POSTING + spare;
    postable_with(1, Some(&[0, 1]), QUOTA, |it| it.capacity.auctions = keys)
}

#[test]
fn posted_and_listed_keys_of_state_share_one_capacity() {
    let mut ledger = with_keys(1);
    let one_posting = Quota {
        postings: 1,
        ..QUOTA
    };
    assert_not_now(
        enact(&mut ledger, admit(party(9), one_posting)),
        "keys of persistent state",
    );
    assert_not_now(
        list(&mut ledger, 0, vec![load(9, 0), load(9, 1)]),
        "keys of persistent state",
    );
    list(&mut ledger, 0, vec![load(9, 0)]).unwrap();

    // Every party brings new keys in every round, and gets all that were kept for it.
    let mut listed = 1;
    for round in 0..=STATE_KEYS_A_POSTING {
        let new = round * QUOTA.postings..(round + 1) * QUOTA.postings;
        let postings = (0..BIDDERS).flat_map(|number| lanes(number, new.clone()));
        let fates = post(&mut ledger, round, &Vec::from_iter(postings));
        listed += fates.iter().filter(|fate| **fate != TOO_MANY_KEYS).count() as u64;
    }
    let capacity = deployment(&ledger).capacity().auctions;
    assert_eq!(listed, capacity);
    assert_eq!(deployment(&ledger).bounds(99, &[]).state_keys, capacity);
    // A key that a party has posted is known to the administrators' listings.
    list(&mut ledger, 99, vec![load(0, 0)]).unwrap();
}

#[test]
fn a_registrars_budget_is_promised_what_its_parties_will_take() {
    let mut ledger = postable(3, Some(&[0, 1]));
    let budget = vec![RoleBudget {
        name: "shipper".into(),
        role: 0,
        parties: 5,
        quota: QUOTA,
    }];
    let key = bidder_key(party(99)).public().clone();
    let mandate = Some(Mandate {
        suspensions_max: 0,
        key,
        first_number: 100,
        budget,
    });
    let appointment = Appointment {
        serial: 0,
        mandate,
        revoke_from: None,
        lifts_suspensions: false,
    };
    enact(
        &mut ledger,
        Change::Registrar {
            deployment: 1,
            appointment,
        },
    )
    .unwrap();

    let deployment = deployment(&ledger);
    let parties = Vec::from_iter((100..105).map(|number| (party(number), QUOTA)));
    assert_eq!(
        deployment.promised_bounds(0, deployment.pool(2), 2, &[]),
        deployment.bounds(2, &parties)
    );
}

fn without_postings(numbers: Range<u32>) -> Vec<(Party, Quota)> {
    let quota = Quota {
        postings: 0,
        ..QUOTA
    };
    Vec::from_iter(numbers.map(|number| (party(number), quota)))
}

#[test]
fn saved_postings_are_listed_although_their_posters_room_for_keys_has_gone_to_another() {
    let take_room: [fn(&mut Ledger); 2] = [
        |ledger| revoke(ledger, 0),
        |ledger| limit(ledger, None, &without_postings(0..1)).unwrap(),
    ];
    for take_room in take_room {
        let mut ledger = with_keys(0);
        take_room(&mut ledger);
        enact(&mut ledger, admit(party(9), QUOTA)).unwrap();
        assert_eq!(
            post(&mut ledger, 0, &lanes(0, 0..2)),
            [Listed(0), Listed(1)]
        );
        assert_eq!(
            post(&mut ledger, 1, &lanes(0, 2..4)),
            [Listed(0), Listed(1)]
        );

        // Nobody gets more room until those keys are paid for, and all else goes on.
        let more_postings = Quota {
            postings: QUOTA.postings + 1,
            ..QUOTA
        };
        assert_not_now(
            limit(&mut ledger, None, &[(party(9), more_postings)]),
            "keys of persistent state",
        );
        assert_not_now(
            list(&mut ledger, 9, vec![load(9, 0)]),
            "keys of persistent state",
        );
        limit(&mut ledger, None, &[(party(9), Quota { bids: 1, ..QUOTA })]).unwrap();
    }
}

#[test]
fn the_capacity_pays_for_the_keys_of_saved_postings_until_they_are_listed() {
    let mut ledger = with_keys(0);
    limit(&mut ledger, None, &without_postings(0..BIDDERS)).unwrap();
    let small = Some(Capacity {
        auctions: ALL_POSTINGS,
        ..deployment(&ledger).capacity()
    });
    for round in 0..2 {
        assert_not_now(limit(&mut ledger, small, &[]), "the open rounds' postings");
        post(&mut ledger, round, &lanes(0, 0..1));
    }
    limit(&mut ledger, small, &[]).unwrap();
}

/// As its bids count in the rounds that were open, if their sheets are in the agreed set.
#[test]
fn what_a_party_posted_before_its_revocation_is_listed_after_it() {
    for key_words in [None, Some(&[0, 1][..])] {
        let mut ledger = postable(1, key_words);
        agree(&mut ledger, 0);
        revoke(&mut ledger, 0);
        submit(&mut ledger, shard(0, 0), &lanes(0, 0..1));
        assert_eq!(fates(&ledger, 1), [(0, 0, Listed(0))]);
        assert_eq!(post(&mut ledger, 1, &lanes(0, 1..2)), [Listed(0)]);
        // The party has no quota in the round that lists this one.
        assert_eq!(post(&mut ledger, 2, &lanes(0, 2..3)), [Listed(0)]);
        assert_eq!(deployment(&ledger).strict_quota(party(0), 3), None);
    }
}

#[test]
fn a_poster_cannot_hold_up_a_retirement() {
    let mut ledger = postable(1, None);
    agree(&mut ledger, 0);
    enact(&mut ledger, Change::Retire { deployment: 1 }).unwrap();
    submit(&mut ledger, shard(0, 0), &lanes(0, 0..1));
    for round in 1..3 {
        assert_eq!(post(&mut ledger, round, &lanes(0, 0..1)), [Listed(0)]);
        assert!(!deployment(&ledger).has_ended());
    }
    let retired = Ended(Ending::Retired);
    assert_eq!(post(&mut ledger, 3, &lanes(0, 0..1)), [retired]);
    assert!(deployment(&ledger).has_ended());
    assert_eq!(deployment(&ledger).window_to_report(), None);
    // By this the poster is told.
    let calendar = crate::bidder::Calendar::of(deployment(&ledger));
    assert_eq!(calendar.retired_before(4), Some(3));
}

#[test]
fn a_snapshot_with_postings_that_no_log_leads_to_is_refused() {
    let mut ledger = postable(1, Some(&[0, 1]));
    for round in 0..3 {
        post(&mut ledger, round, &lanes(0, 0..1));
    }
    let with_collection = |snapshot: &mut Snapshot, index, page| {
        let collection = Collection::Confirmed {
            digests: vec![bulkhead_primitives::Digest::ZERO; 2],
            pages: BTreeMap::from([(page, Bytes::new())]),
        };
        Arc::make_mut(&mut snapshot.state.deployments[1].loads.reports).insert(index, collection);
    };
    let is_taken = |forge: &dyn Fn(&mut Snapshot)| {
        let mut snapshot = ledger.snapshot();
        forge(&mut snapshot);
        Ledger::restore(snapshot).is_some()
    };
    assert!(is_taken(&|it| with_collection(it, 0, 1)));
    assert!(!is_taken(&|it| with_collection(it, 0, 2)));
    assert!(!is_taken(&|it| with_collection(it, 1, 1)));
    for round in [0, 5, u64::MAX] {
        assert!(!is_taken(&|it| it.state.deployments[1]
            .loads
            .last_listed_round = round));
    }
    assert!(!is_taken(&|it| it.state.deployments[0]
        .loads
        .last_listed_round = 1));
}

/// The key is only the poster, so five parties can bring five keys in all.
#[test]
fn a_poster_reserves_no_more_keys_than_it_can_bring() {
    let keys = ALL_POSTINGS * STATE_KEYS_A_POSTING;
    let mut ledger = postable_with(1, Some(&[0]), QUOTA, |it| it.capacity.auctions = keys);
    enact(&mut ledger, admit(party(9), QUOTA)).expect("room is kept for keys that cannot exist");
}
