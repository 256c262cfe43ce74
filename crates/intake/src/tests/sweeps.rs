//! A party has used up its sheets, and wants to take its bids back.

use super::*;
use crate::{Summary, quota::Usage, sweeps::KEPT_SEAL_PLACES};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    fixtures::{self, bidder_key, header, motion},
    limits::{Capacity, Pool, Quota},
    motion::{Bidder, Change},
    party_seal::PARTY_SEAL_SHEETS_MAX,
    sheet::Bid,
};
use std::ops::Range;

const TRADER: u32 = 10;
const SPARE_SHEETS: u64 = 100;

struct Trading {
    bench: Bench,
    version: u64,
    input: u8,
    saved: BTreeSet<SheetId>,
}

impl Trading {
    /// Each party has a quota of one sheet. One that borrows can get eight more.
    fn new(borrows: bool, spare_sheets: u64) -> Self {
        let mut ledger = fixtures::ledger(1);
        let capacity = Some(Capacity {
            sheets: 4 * spare_sheets,
            pool: Pool {
                sheets: 32,
                ..Pool::NONE
            },
            ..Capacity::UNLIMITED
        });
        let bidder = |party: Party| Bidder {
            party,
            key: bidder_key(party).public().clone(),
            quota: Quota {
                bids: 600,
                sheets: 1,
                slots: if party.number == TRADER { 150 } else { 1 },
                postings: 0,
                borrows,
                is_default: false,
            },
        };
        let bidders = (TRADER..TRADER + 3).map(party).map(bidder).collect();
        for change in [
            Change::Limit {
                deployment: 0,
                capacity,
                quotas: Vec::new(),
            },
            Change::Admit {
                deployment: 0,
                bidders,
            },
        ] {
            ledger.apply(&motion(&ledger, change)).unwrap();
        }
        Self {
            bench: Bench::on(ledger, 0),
            version: 0,
            input: 0,
            saved: BTreeSet::new(),
        }
    }

    /// Whether the sheet is saved.
    fn send(&mut self, number: u32, places: Range<u32>, withdrawn: bool) -> bool {
        self.version += 1;
        let mut header = header(SHARD, party(number), self.version);
        let bid = |place: u32| Bid {
            auction: place / 150,
            input: self.input,
            slot: (place % 150) as u8,
            withdrawn,
            ..header.bids[0]
        };
        header.bids = places.map(bid).collect();
        let bids = if withdrawn { 0 } else { header.bids.len() };
        let genesis = self.bench.ledger.roster().genesis();
        let key = bidder_key(party(number));
        let sheet = Sheet::sign(header, b"bits".repeat(bids).into(), genesis, &key);
        self.bench.submit(&sheet, 0..7);
        self.bench.is_saved(&sheet) && self.saved.insert(self.bench.id(&sheet))
    }

    fn bid(&mut self, places: Range<u32>) -> bool {
        self.send(TRADER, places, false)
    }

    fn withdraw(&mut self, places: Range<u32>) -> bool {
        self.send(TRADER, places, true)
    }

    /// How many places a party withdraws one by one before it is refused.
    fn withdraw_singly(&mut self, number: u32) -> u32 {
        (0..600)
            .take_while(|it| self.send(number, *it..it + 1, true))
            .count() as u32
    }

    fn lose_every_disk(&mut self) {
        for operator in 0..7 {
            self.bench.restart(operator, 0, Start::Rebuilding);
            self.bench.wait(20);
            assert!(!self.bench.nodes[operator].intake.is_recovering());
        }
    }

    fn assert_just_the_saved_count(mut self) {
        self.bench.close(0..7);
        assert_eq!(self.bench.agreed(), self.saved);
    }
}

#[test]
fn a_party_that_has_used_up_its_loan_gets_its_spare_sheets() {
    for loses_disks in [false, true] {
        let mut trading = Trading::new(true, SPARE_SHEETS);
        assert_eq!((0..20).take_while(|_| trading.bid(0..60)).count(), 9);
        for place in 50..60 {
            assert!(
                trading.withdraw(place..place + 1),
                "a borrower gets no spare sheet"
            );
        }
        if loses_disks {
            trading.lose_every_disk();
        }
        assert_eq!(
            10 + u64::from(trading.withdraw_singly(TRADER)),
            1 + SPARE_SHEETS / 2
        );
        trading.assert_just_the_saved_count();
    }
}

#[test]
fn spare_sheets_take_nothing_from_a_loan() {
    let mut trading = Trading::new(true, SPARE_SHEETS);
    assert!((0..20).all(|_| trading.withdraw(0..1)));
    trading.lose_every_disk();
    assert_eq!((0..20).take_while(|_| trading.bid(0..1)).count(), 9);
}

#[test]
fn after_a_flood_a_party_without_sheets_can_withdraw_all_that_stands() {
    for borrows in [false, true] {
        let mut trading = Trading::new(borrows, SPARE_SHEETS);
        for flooder in [TRADER + 1, TRADER + 2] {
            while trading.send(flooder, 0..1, true) {}
        }
        assert!(trading.bid(0..600));
        let first = trading.withdraw_singly(TRADER);
        assert!(first < 20 && !trading.withdraw(first..first + 255));
        assert!(trading.withdraw(0..500), "the bids cannot be taken back");
        trading.lose_every_disk();
        assert!(!trading.withdraw(500..599));
        assert!(!trading.withdraw(0..600), "it has too many idle rows");
        assert!(trading.withdraw(490..600));
        assert!(!trading.withdraw(490..600) && !trading.bid(0..1));
        trading.lose_every_disk();
        trading.assert_just_the_saved_count();
    }
}

/// Finding 1985. A request carries one input.
#[test]
fn each_input_is_swept_by_itself() {
    let mut trading = Trading::new(false, SPARE_SHEETS);
    assert!(trading.send(0, 0..3, false));
    trading.input = 1;
    assert!(trading.send(0, 0..1, false));
    trading.input = 0;
    while trading.send(0, 0..1, true) {}

    assert!(!trading.send(0, 1..2, true), "that leaves an offer");
    assert!(
        trading.send(0, 1..3, true),
        "no sweep beside a second input"
    );
    assert!(!trading.send(0, 1..3, true), "that takes nothing back");
    trading.input = 1;
    assert!(trading.send(0, 0..1, true));
    trading.lose_every_disk();
    trading.assert_just_the_saved_count();
}

#[test]
fn sweeps_have_one_more_quota_of_rows_and_no_more() {
    let mut trading = Trading::new(false, SPARE_SHEETS);
    let rows = fixtures::QUOTA.bids as u32;
    let mut bid_and_withdraw = || trading.send(0, 0..1, false) && trading.send(0, 0..rows, true);
    assert_eq!([(); 3].map(|()| bid_and_withdraw()), [true, true, false]);
    trading.lose_every_disk();
    trading.assert_just_the_saved_count();
}

#[test]
fn a_withdrawal_under_an_older_version_is_no_sweep() {
    let mut trading = Trading::new(false, SPARE_SHEETS);
    trading.version = 1_000;
    assert!(trading.bid(599..600));
    trading.version = 0;
    trading.withdraw_singly(TRADER);
    assert!(!trading.withdraw(599..600));
    trading.version = 2_000;
    assert!(trading.withdraw(599..600));
}

#[test]
fn a_party_seal_can_list_all_sheets_of_any_key_and_its_sweeps() {
    let bench = Trading::new(true, 4 * PARTY_SEAL_SHEETS_MAX).bench;
    let intake = &bench.nodes[0].intake;
    let key = bidder_key(party(TRADER)).public().to_bytes();
    for later_key in [Some(Box::new(key)), None] {
        let mut usage = Usage::default();
        let mut taken = 0;
        for only_withdraws in [false, true] {
            let sheet = Summary {
                later_key: later_key.clone(),
                only_withdraws,
                ..Summary::of(&bench.sheet(TRADER, 0), 1)
            };
            while intake.objection(&sheet, &usage, &bench.ledger).is_none() {
                usage.add(&sheet);
                taken += 1;
            }
        }
        assert_eq!(taken + KEPT_SEAL_PLACES, PARTY_SEAL_SHEETS_MAX);
    }
}
