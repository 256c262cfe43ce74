//! The postings and terms of the rounds that were open at the migration from format 12.

use super::*;
use crate::{
    load::{CarriedPosting, CarriedRows, PostingId, Terms},
    sheet::Bid,
    shuffle::{Fragment, Row},
};

fn migrated(mut ledger: Ledger) -> Ledger {
    ledger.state.deployments[1].loads.carried = 0..2;
    ledger
}

fn terms(number: u32, reference: u64, version: u64, lane: u64) -> Terms {
    Terms {
        posting: PostingId::new(reference, version, &load(number, lane)),
        input: 1,
    }
}

/// Its ciphertext counts the bytes, so that each row's part can be told.
fn sheet_of_terms(ledger: &Ledger, party: Party, terms: &[Terms]) -> Sheet {
    let index = ledger.deployments()[1]
        .program
        .first_sharding()
        .intake_shard(party)
        .index();
    let header = Header {
        bids: Vec::new(),
        carried_rows: Some(Box::new(CarriedRows {
            postings: Vec::new(),
            terms: terms.to_vec(),
        })),
        ..header(shard(1, index), party, 0)
    };
    let ciphertext = (0..4 * terms.len() as u8).collect();
    let genesis = ledger.roster().genesis();
    Sheet::sign(header, ciphertext, genesis, &bidder_key(party))
}

#[test]
fn terms_are_taken_before_the_listing_but_only_from_a_poster_that_may_give_them() {
    let ledger = migrated(postable(1, None));
    let refusal = |party, terms: &[Terms]| {
        let sheet = sheet_of_terms(&ledger, party, terms);
        sheet.inspect(&ledger).err()
    };
    let good = terms(1, 7, 1, 3);
    assert_eq!(refusal(party(1), &[good]), None);
    assert_eq!(refusal(party(1), &[good, good]), Some(Refusal::Malformed));
    assert_eq!(refusal(OUTSIDER, &[good]), Some(Refusal::MayNotPost));
    let unknown_input = Terms { input: 2, ..good };
    assert_eq!(
        refusal(party(1), &[unknown_input]),
        Some(Refusal::MayNotPost)
    );
    let mut short = sheet_of_terms(&ledger, party(1), &[good]);
    short.sealed.truncate(3);
    assert_eq!(short.inspect(&ledger).err(), Some(Refusal::Malformed));

    let later = postable(1, None);
    let sheet = sheet_of_terms(&later, party(1), &[good]);
    assert_eq!(sheet.inspect(&later).err(), Some(Refusal::Malformed));
}

#[test]
fn terms_count_only_for_the_very_posting_that_they_name() {
    let mut ledger = migrated(postable(2, Some(&[1])));
    let window = shard(1, 0).window;
    agree(&mut ledger, 0);
    submit(&mut ledger, shard(0, 0), &[posting(0, 1, 1, Some(10))]);
    assert!(ledger.deployments()[1].carried_terms(window).is_none());
    let postings = [
        posting(1, 2, 1, Some(20)),
        posting(1, 2, 2, Some(20)),
        posting(1, 3, 1, Some(10)),
        posting(1, 4, 1, Some(40)),
        posting(1, 4, 2, None),
        posting(1, 5, 1, Some(50)),
    ];
    submit(&mut ledger, shard(0, 1), &postings);

    let all = [
        // Another party's posting.
        terms(0, 1, 1, 10),
        // A version that was replaced, the one that is listed, and one that was never saved.
        terms(1, 2, 1, 20),
        terms(1, 2, 2, 20),
        terms(1, 2, 3, 20),
        // Its key of state is taken.
        terms(1, 3, 1, 10),
        // It was withdrawn.
        terms(1, 4, 1, 40),
        // Its version was used again, for another load.
        terms(1, 5, 1, 51),
    ];
    let deployment = &ledger.deployments()[1];
    let listed = deployment.carried_terms(window).unwrap();
    let sheet = sheet_of_terms(&ledger, party(1), &all);
    let sheet = CheckedSheet::from_own_disk(sheet, ledger.roster().genesis());
    let fragments = Fragment::split(
        0,
        &sheet,
        &deployment.routing(window.round).unwrap(),
        &listed,
    )
    .unwrap();
    assert_eq!(Vec::from_iter(fragments.keys()), [&1]);
    let bid = Bid {
        auction: 1,
        input: 1,
        slot: 0,
        version: 0,
        withdrawn: false,
    };
    assert_eq!(fragments[&1].rows, [Row { bid, offset: 8 }]);
    assert_eq!(fragments[&1].ciphertext, [8, 9, 10, 11]);

    // A worker that is far behind must not clear the round as if it had no terms.
    agree(&mut ledger, 1);
    let mut deployment = ledger.deployments()[1].clone();
    deployment.forget_before(shard(2, 0).window);
    assert!(deployment.carried_terms(window).is_none());
}

#[test]
fn a_posting_runs_although_its_reference_was_awarded_in_the_round_before() {
    let mut ledger = migrated(postable(1, None));
    for round in 0..2 {
        let posting = CarriedPosting {
            reference: 7,
            version: 1,
            parameters: Some(load(1, 3)),
        };
        let header = Header {
            bids: Vec::new(),
            carried_rows: Some(Box::new(CarriedRows {
                postings: vec![posting],
                terms: Vec::new(),
            })),
            ..header(shard(round, 0), party(1), 0)
        };
        let genesis = ledger.roster().genesis();
        let sheet = Sheet::sign(header, Bytes::new(), genesis, &bidder_key(party(1)));
        sheet.clone().inspect(&ledger).unwrap();
        agree(&mut ledger, round);
        let mut report = report_on(&ledger, vec![sheet]);
        report.run_ends.push((0, RunEnd::Awarded(Some(party(2)))));
        submit_report(&mut ledger, shard(round, 0), &report);
        assert_eq!(fates(&ledger, round + 1), [(1, 7, Listed(0))]);
    }
}

#[test]
fn a_round_that_will_have_no_report_takes_no_row() {
    let mut ledger = postable(1, None);
    ledger.state.deployments[1].loads.carried = 1..2;
    let refusal = refusal(&ledger, party(1), 0, &[posting(1, 7, 1, Some(3))]);
    assert_eq!(refusal, Some(Refusal::Late));
}
