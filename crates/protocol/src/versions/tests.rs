use super::*;
use crate::{
    appeal::{Answer, Appeal, standing_quorum},
    fixtures::{bidder_key, ledger, operator_key, party, reservation, restart},
};
use bulkhead_primitives::{OperatorId, Party, Window};
use std::collections::BTreeMap;

#[test]
fn two_grants_show_every_process_its_highest_rival_in_any_order() {
    let signature = bidder_key(party(0)).sign(&Digest::ZERO);
    let grant = |choice: u32| Reservation {
        number: (choice % 3).into(),
        nonce: [(choice / 3 % 3) as u8; 16],
        draw: None,
        signature,
    };
    let highest_rival = |grants: &[Reservation], mark: u8| {
        let others = grants.iter().filter(|grant| grant.mark() != [mark; 8]);
        others.map(|grant| grant.number).max()
    };
    for choices in 0..9_u32.pow(4) {
        let all = [0, 1, 2, 3].map(|place| grant(choices / 9_u32.pow(place)));
        let mut kept = HighestGrants::default();
        for grant in &all {
            kept.add(party(0), grant);
        }
        let kept = kept.of(party(0));
        assert!(kept.len() <= 2 && kept.is_sorted_by(|a, b| a.number >= b.number));
        for mark in 0..4 {
            assert_eq!(highest_rival(kept, mark), highest_rival(&all, mark));
        }
    }
}

#[test]
fn pages_are_bounded_and_leave_out_no_grant() {
    let signature = bidder_key(party(0)).sign(&Digest::ZERO);
    let mut all = HighestGrants::default();
    for number in 0..3_000 {
        // The first party has one, so that a page would end between two of another's.
        for mark in 0..if number == 0 { 1 } else { 2 } {
            let grant = Reservation {
                number: 1,
                nonce: [mark; 16],
                draw: None,
                signature,
            };
            all.add(Party { role: 0, number }, &grant);
        }
    }
    let mut copy = HighestGrants::default();
    let mut after = None;
    loop {
        let page = all.page(after);
        assert!(page.grants.len() <= GrantPage::GRANTS_MAX);
        for (party, grant) in &page.grants {
            assert!(copy.add(*party, grant));
        }
        after = page.next_after;
        if after.is_none() {
            break;
        }
    }
    assert_eq!(copy, all);
}

#[test]
fn only_what_the_party_has_signed_for_this_shard_is_taken_from_a_page() {
    let ledger = ledger(1);
    let [here, elsewhere] = [0, 1].map(|index| Scope::of(Window::first(0).shard(index)));
    let grant = |signer, scope| {
        let digest = reservation_digest(ledger.roster().genesis(), scope, 1, [0; 16], None);
        Reservation {
            number: 1,
            nonce: [0; 16],
            draw: None,
            signature: bidder_key(party(signer)).sign(&digest),
        }
    };
    let grants = vec![
        (party(0), grant(9, here)),
        (party(0), grant(0, elsewhere)),
        (party(9), grant(9, here)),
        (party(0), grant(0, here)),
    ];
    let page = GrantPage {
        grants,
        next_after: None,
    };
    assert_eq!(page.verified(here, &ledger), [(party(0), grant(0, here))]);
}

#[test]
fn an_appeal_heeds_no_start_that_only_cheaters_and_one_other_have_reached() {
    let ledger = ledger(1);
    let scope = Scope::of(Window::first(0).shard(0));
    let key = bidder_key(party(0));
    let mut reserving = Reserving::new(ledger.roster(), &key, scope, [0; 16]);
    let heights = [(1, 9), (2, 8), (3, 8), (1, 8), (1, 8), (9, 9), (9, 9)];
    for (operator, (since, height)) in (0..).zip(heights) {
        let answer = Reserved {
            scope,
            granted: None,
            drawn: Vec::new(),
            since,
            height,
            incarnation: 0,
            seen: Vec::new(),
        };
        reserving.hear(OperatorId(operator), &answer);
    }
    assert_eq!(reserving.ask_anew().unwrap().height(), 3);
    assert_eq!(reserving.appeal_anew().unwrap().height(), 3);
    assert_eq!(reserving.appeal_anew(), None);
}

#[test]
fn a_replaced_worker_wins_no_appeal_either() {
    let shard = Window::first(0).shard(0);
    let behind = ledger(1);
    let mut ahead = behind.clone();
    ahead
        .apply(&restart(&behind, shard, OperatorId(0)))
        .unwrap();
    let roster = behind.roster();
    let wanted = reservation(&behind, shard, party(0), 0, 1);
    let appeal = Appeal::new(shard, party(0), wanted, roster, &bidder_key(party(0)));
    let mut grants = BTreeMap::new();
    for operator in (0..6).map(OperatorId) {
        assert_eq!(standing_quorum(&grants, roster), None);
        let known = if operator.0 == 1 { &ahead } else { &behind };
        let mut worker = Grants::new(Scope::of(shard), operator, 0, &behind);
        let key = operator_key(operator);
        let answer = worker.answer_appeal(&appeal, &HighestGrants::default(), known, &key);
        let Some(Answer::Granted(grant)) = answer else {
            panic!("no grant");
        };
        grants.insert(operator, grant);
    }
    assert!(appeal.is_won_by(&standing_quorum(&grants, roster).unwrap(), roster));
    let first_five: Vec<_> = grants.into_values().take(5).collect();
    assert!(!appeal.is_won_by(&first_five, roster));
}

#[test]
fn a_grant_from_a_worker_that_has_been_replaced_does_not_count() {
    let shard = Window::first(0).shard(0);
    let scope = Scope::of(shard);
    let replaced = OperatorId(0);
    let behind = ledger(1);
    let mut ahead = behind.clone();
    ahead.apply(&restart(&behind, shard, replaced)).unwrap();

    let mut workers: Vec<Grants> = (0..6)
        .map(|number| Grants::new(scope, OperatorId(number), 0, &behind))
        .collect();
    let key = bidder_key(party(0));
    let mut reserving = Reserving::new(behind.roster(), &key, scope, [0; 16]);
    let mut ask = |reserving: &mut Reserving, number: u8, wanted: &Option<Reservation>| {
        let operator = OperatorId(number);
        let known = if operator == replaced {
            &behind
        } else {
            &ahead
        };
        let answer = workers[operator.index()].answer(
            party(0),
            wanted.clone(),
            &HighestGrants::default(),
            known,
        );
        reserving.hear(operator, &answer.unwrap());
    };
    for number in 0..5 {
        ask(&mut reserving, number, &None);
    }
    let wanted = reserving.ask_anew();
    for number in 0..5 {
        ask(&mut reserving, number, &wanted);
    }
    assert_eq!(reserving.floor(), None);
    ask(&mut reserving, 5, &wanted);
    assert!(reserving.floor().is_some());
}
