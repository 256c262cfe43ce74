//! A party signs far more than its quota, and cheating operators spread those sheets while honest
//! ones recover.

use super::*;
use crate::{Summary, quota::Usage};
use bulkhead_protocol::{
    fixtures::{QUOTA, bidder_key, header, motion},
    limits::Quota,
    load::{CarriedRows, LoadRow, Offer, PostingId, Span, Terms},
    motion::Change,
    series::Series,
    sheet::Bid,
};

/// As many sheets of one party as a book may hold at first.
const FULL_BOOK: u64 = 7 * 20;

/// Has a cheater report a book that is full of party 0's sheets, which no other operator has seen.
fn report_full_book(bench: &mut Bench, cheater: u8, to: usize) {
    let your_incarnation = bench
        .ledger
        .incarnation(Scope::of(SHARD), OperatorId(to as u8));
    let first_version = 1000 * (1 + u64::from(cheater) + 10 * to as u64);
    let sheets: Vec<_> = (0..FULL_BOOK)
        .map(|number| bench.sheet(0, first_version + number))
        .collect();
    let ids: Vec<_> = sheets.iter().map(|sheet| bench.stamp(sheet)).collect();
    let book = BookName {
        author: OperatorId(cheater),
        incarnation: 0,
    };
    let my_sheets = ids.len() as u32;
    let report = BookReport {
        your_incarnation,
        asked_tick: 0,
        my_incarnation: 0,
        my_sheets,
        rebuilding: false,
        recovering: false,
        your_sheets: 0,
        closed: false,
    };
    let page = IntakeMessage::Page {
        book,
        start: 0,
        ids,
        sheets: my_sheets,
    };
    for message in [page, hand_over(sheets), IntakeMessage::Report(report)] {
        bench.nodes[to]
            .intake
            .receive(book.author, message, &bench.ledger, &mut bench.random);
    }
}

/// Each of these operators in turn loses its disk, and recovers with a full book from each cheater.
fn lose_disks(bench: &mut Bench, operators: std::ops::Range<usize>, cheaters: &[u8]) {
    for operator in operators {
        bench.restart(operator, 0, Start::Rebuilding);
        for &cheater in cheaters {
            report_full_book(bench, cheater, operator);
        }
        bench.wait(200);
        assert!(!bench.nodes[operator].intake.is_recovering());
    }
}

#[test]
fn a_saved_sheet_is_not_crowded_out_by_its_partys_flood() {
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    bench.submit(&sheet, 0..5);
    assert!(bench.is_saved(&sheet));
    bench.nodes[0].is_up = false;
    bench.nodes[1].is_up = false;

    lose_disks(&mut bench, 2..5, &[0, 1]);
    bench.close(2..7);
    bench.wait(400);
    assert!(bench.agreed().contains(&bench.id(&sheet)));
}

#[test]
fn one_cheater_cannot_swell_the_books_of_those_who_recover() {
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    bench.submit(&sheet, 0..5);
    bench.nodes[0].is_up = false;

    lose_disks(&mut bench, 1..7, &[0]);
    bench.close(1..7);
    let agreed = bench.agreed();
    assert!(agreed.contains(&bench.id(&sheet)));
    assert!(agreed.len() as u64 <= FULL_BOOK);
}

/// No operator cheats. Every operator follows the others' books, so it holds seven quotas of each
/// flooding party.
#[test]
fn parties_that_send_each_operator_other_sheets_cost_another_party_none_of_its_quota() {
    let mut bench = Bench::new(0);
    for turn in 0..=QUOTA.sheets {
        for party in 0..3 {
            for operator in 0..7 {
                bench.submit(&bench.sheet(party, 7 * turn + operator as u64), [operator]);
            }
        }
        bench.wait(4);
    }
    bench.wait(10);
    assert_eq!(bench.nodes[0].intake.sheets().len() as u64, 3 * FULL_BOOK);

    let honest: Vec<_> = (0..QUOTA.sheets)
        .map(|version| bench.sheet(3, version))
        .collect();
    for sheet in &honest {
        bench.submit(sheet, 0..7);
        assert!(bench.is_saved(sheet));
    }
    bench.close(0..7);
    let agreed = bench.agreed();
    assert!(honest.iter().all(|sheet| agreed.contains(&bench.id(sheet))));
}

/// Sends one sheet with so many bids in each of these auctions.
fn refusal_of_bids(
    bench: &mut Bench,
    first_version: u64,
    bids_by_auction: &[(u32, u64)],
) -> Option<Refusal> {
    let mut header = header(SHARD, party(0), 0);
    let bid = header.bids.remove(0);
    for &(auction, bids) in bids_by_auction {
        let versions = first_version..first_version + bids;
        header.bids.extend(versions.map(|version| Bid {
            auction,
            version,
            ..bid
        }));
    }
    let sealed = b"bits".repeat(header.bids.len()).into();
    let genesis = bench.ledger.roster().genesis();
    let sheet = Sheet::sign(header, sealed, genesis, &bidder_key(party(0)));
    bench.submit(&sheet, 0..7);
    bench.refusals.get(&bench.id(&sheet)).copied()
}

#[test]
fn bids_are_counted_apart_from_sheets() {
    let bench = &mut Bench::new(0);
    let over = Some(Refusal::OverBidQuota(QUOTA.bids));
    assert_eq!(refusal_of_bids(bench, 0, &[(0, QUOTA.bids - 1)]), None);
    assert_eq!(refusal_of_bids(bench, 100, &[(0, 2)]), over);
    assert_eq!(refusal_of_bids(bench, 200, &[(0, 1)]), None);
}

#[test]
fn a_party_has_its_quota_of_bids_in_each_clearing_shard_and_no_more_in_any() {
    let bench = &mut Bench::on(fixtures::ledger(2), 0);
    let over = Some(Refusal::OverBidQuota(QUOTA.bids));
    // Shard 0 clears auctions 0 and 2, and shard 1 auctions 1 and 3.
    assert_eq!(refusal_of_bids(bench, 0, &[(1, 1), (3, QUOTA.bids)]), over);
    assert_eq!(
        refusal_of_bids(bench, 100, &[(0, QUOTA.bids - 1), (1, QUOTA.bids)]),
        None
    );
    assert_eq!(refusal_of_bids(bench, 200, &[(2, 1), (3, 1)]), over);
    assert_eq!(refusal_of_bids(bench, 300, &[(2, 1)]), None);
}

#[test]
fn one_value_in_a_sheet_keeps_it_out_of_the_quota_for_withdrawals() {
    let mut header = header(SHARD, party(0), 0);
    let bid = header.bids[0];
    header.bids[0].withdrawn = true;
    let row = |offer| LoadRow {
        reference: 1.into(),
        version: 1,
        offer,
    };
    header.loads.push(row(None));
    assert!(header.only_withdraws());

    let offer = Offer {
        network: None,
        parameters: Vec::new(),
        span: Span::once(1),
        seen: 0,
        inputs: Vec::new(),
    };
    let mut mixed = [header.clone(), header.clone(), header];
    mixed[0].bids.push(bid);
    mixed[1].loads.push(row(Some(Box::new(offer))));
    mixed[2].carried_rows = carried_terms(1);
    assert!(!mixed.iter().any(|header| header.only_withdraws()));
}

fn carried_terms(count: usize) -> Option<Box<CarriedRows>> {
    let terms = Terms {
        posting: PostingId::new(1, 1, &[]),
        input: 1,
    };
    Some(Box::new(CarriedRows {
        postings: Vec::new(),
        terms: vec![terms; count],
    }))
}

#[test]
fn carried_terms_take_room_in_every_clearing_shard() {
    let mut sheet = Bench::new(0).sheet(0, 0);
    sheet.header.carried_rows = carried_terms(3);
    assert_eq!(*Summary::of(&sheet, 2).bids, [(0, 4), (1, 3)]);
}

#[test]
fn postings_count_against_a_quota_of_their_own() {
    let bench = Bench::new(0);
    let mut usage = Usage::default();
    let mut summary = Summary::of(&bench.sheet(0, 0), 1);
    summary.postings = QUOTA.postings as u32;
    let check = |usage: &Usage, summary: &Summary| usage.check_receipt(summary, &bench.ledger);
    assert_eq!(check(&usage, &summary), Ok(()));
    usage.add(&summary);
    summary.postings = 1;
    assert_eq!(
        check(&usage, &summary),
        Err(Refusal::OverPostingQuota(QUOTA.postings))
    );
    summary.postings = 0;
    assert_eq!(check(&usage, &summary), Ok(()));
}

/// The books are twenty times the new quota. Judged by that, no peer would follow them, and the
/// window would stall.
#[test]
fn a_quota_that_is_lowered_while_a_round_is_open_leaves_its_books_whole() {
    let mut bench = Bench::new(0);
    let sheets: Vec<_> = (0..QUOTA.sheets)
        .map(|version| bench.sheet(0, version))
        .collect();
    for sheet in &sheets[..10] {
        bench.submit(sheet, 0..7);
    }
    let quotas = vec![(
        party(0),
        Quota {
            bids: 1,
            sheets: 1,
            slots: 1,
            postings: 0,
            borrows: false,
            is_default: false,
        },
    )];
    let lowering = motion(
        &bench.ledger,
        Change::Limit {
            deployment: 0,
            capacity: None,
            roles: Vec::new(),
            quotas,
        },
    );
    bench.ledger.apply(&lowering).unwrap();
    for sheet in &sheets[10..] {
        bench.submit(sheet, 0..7);
    }
    assert!(sheets.iter().all(|sheet| bench.is_saved(sheet)));
    bench.close(0..7);
    assert_eq!(bench.agreed().len(), sheets.len());
}

#[test]
fn each_saved_bid_can_be_withdrawn_in_a_sheet_of_its_own() {
    let mut bench = Bench::new(0);
    bench.submit(&bench.sheet(0, 0), 0..7);
    // The first few are idle.
    let withdrawals = Vec::from_iter((1..=QUOTA.bids + 5).map(|it| withdrawal(&bench, 0, it)));
    for sheet in &withdrawals {
        bench.submit(sheet, 0..5);
        assert!(bench.is_saved(sheet), "a saved bid cannot be withdrawn");
    }
    lose_disks(&mut bench, 0..5, &[]);
    bench.close(0..7);
    let agreed = bench.agreed();
    assert!(withdrawals.iter().all(|it| agreed.contains(&bench.id(it))));
}

#[test]
fn spare_sheets_are_bounded_and_take_nothing_from_a_quota() {
    let mut bench = Bench::new(0);
    let mut flood = |party| {
        let is_saved = |version: &u64| {
            let sheet = withdrawal(&bench, party, *version);
            bench.submit(&sheet, 0..7);
            bench.is_saved(&sheet)
        };
        (0..).take_while(is_saved).count() as u64
    };
    let own = QUOTA.withdrawal_sheets();
    assert_eq!(
        [0, 1].map(&mut flood),
        [own + fixtures::CAPACITY.sheets / 8, own]
    );
    for version in 0..QUOTA.sheets {
        let sheet = bench.sheet(0, version);
        bench.submit(&sheet, 0..7);
        assert!(bench.is_saved(&sheet));
    }
}

#[test]
fn each_saved_bid_can_be_withdrawn_alone_after_a_flood_of_withdrawals() {
    let mut bench = Bench::new(0);
    for version in 0..fixtures::CAPACITY.sheets / 4 {
        for flooder in [1, 2] {
            bench.submit(&withdrawal(&bench, flooder, version), 0..7);
        }
    }
    bench.submit(&bench.sheet(0, 0), 0..7);
    for version in 1..=QUOTA.bids {
        let mut sheet = withdrawal(&bench, 0, version);
        bench.submit(&sheet, 0..7);
        // As a client does.
        if bench.refusals.contains_key(&bench.id(&sheet)) {
            sheet.header.set_series(Series {
                is_last_resort: true,
                ..Series::default()
            });
            let genesis = bench.ledger.roster().genesis();
            sheet = Sheet::sign(sheet.header, sheet.sealed, genesis, &bidder_key(party(0)));
            bench.submit(&sheet, 0..7);
        }
        assert!(bench.is_saved(&sheet), "a saved bid cannot be withdrawn");
    }
}

fn withdrawal(bench: &Bench, number: u32, version: u64) -> Sheet {
    let mut header = header(SHARD, party(number), 0);
    header.bids[0].version = version;
    header.bids[0].withdrawn = true;
    let genesis = bench.ledger.roster().genesis();
    Sheet::sign(header, Bytes::new(), genesis, &bidder_key(party(number)))
}

/// Finding 1452.
#[test]
#[should_panic(expected = "a worker holds more than the six quotas that it has room for")]
fn cheaters_books_make_no_worker_hold_more_than_six_quotas() {
    let mut bench = Bench::new(0);
    lose_disks(&mut bench, 0..1, &[5, 6]);
    let held = bench.nodes[0].intake.sheets().len() as u64;
    assert!(
        held <= 6 * QUOTA.sheets,
        "a worker holds more than the six quotas that it has room for: {held} sheets"
    );
}
