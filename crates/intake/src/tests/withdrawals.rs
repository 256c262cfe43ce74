//! A party has used up its sheets, and wants to take its bids back.

use super::*;
use crate::{Summary, quota::Usage};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    fixtures::{self, bidder_key, header, motion},
    limits::{Capacity, LAST_RESORT_SHEETS, OVERFLOW_SHEETS, Pool, Quota},
    motion::{Bidder, Change},
    party_seal::PARTY_SEAL_SHEETS_MAX,
    series::{PartingNumber, Series},
    sheet::Bid,
    versions::Mark,
};
use std::ops::Range;

const TRADER: u32 = 10;
const SPARE_SHEETS: u64 = 100;

struct Trading {
    bench: Bench,
    version: u64,
    series: Series,
    saved: BTreeSet<SheetId>,
    /// The withdrawals that have found no room since the operators last started.
    overflow: Vec<SheetId>,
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
                roles: Vec::new(),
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
            series: Series::default(),
            saved: BTreeSet::new(),
            overflow: Vec::new(),
        }
    }

    fn without_room() -> Self {
        let mut trading = Self::new(false, SPARE_SHEETS);
        assert!(trading.bid(0..600));
        assert!((0..=SPARE_SHEETS / 2).all(|_| trading.withdraw(0..1)));
        trading
    }

    /// Whether the sheet is saved.
    fn send(&mut self, number: u32, places: Range<u32>, withdrawn: bool) -> bool {
        let sheet = self.sign(number, places, withdrawn);
        self.bench.submit(&sheet, 0..7);
        let id = self.bench.id(&sheet);
        if !self.bench.is_saved(&sheet) && withdrawn && !self.series.is_last_resort {
            self.overflow.push(id);
        }
        self.bench.is_saved(&sheet) && self.saved.insert(id)
    }

    fn sign(&mut self, number: u32, places: Range<u32>, withdrawn: bool) -> Sheet {
        self.version += 1;
        let mut header = header(SHARD, party(number), self.version);
        let bid = |place: u32| Bid {
            auction: place / 150,
            slot: (place % 150) as u8,
            withdrawn,
            ..header.bids[0]
        };
        header.bids = places.map(bid).collect();
        header.set_series(self.series.clone());
        let bids = if withdrawn { 0 } else { header.bids.len() };
        let genesis = self.bench.ledger.roster().genesis();
        let key = bidder_key(party(number));
        Sheet::sign(header, b"bits".repeat(bids).into(), genesis, &key)
    }

    /// Each withdraws one place more than the one before.
    fn send_parting(&mut self, serial: u32, operators: Range<usize>) -> SheetId {
        self.series.is_last_resort = true;
        self.series.parting = Some(PartingNumber {
            process: Mark::default(),
            serial: serial.into(),
        });
        let sheet = self.sign(TRADER, 0..serial + 1, true);
        self.bench.send(&sheet, operators);
        self.bench.deliver();
        self.bench.id(&sheet)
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
        self.overflow.clear();
        for operator in 0..7 {
            self.bench.restart(operator, 0, Start::Rebuilding);
            self.bench.wait(20);
            assert!(!self.bench.nodes[operator].intake.is_recovering());
        }
    }

    fn assert_just_the_saved_and_the_overflow_count(mut self) {
        self.bench.deliver();
        self.bench.close(0..7);
        self.saved.extend(self.overflow);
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
        trading.assert_just_the_saved_and_the_overflow_count();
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
fn after_a_flood_a_party_without_sheets_has_its_last_resort() {
    for borrows in [false, true] {
        let mut trading = Trading::new(borrows, SPARE_SHEETS);
        for flooder in [TRADER + 1, TRADER + 2] {
            while trading.send(flooder, 0..1, true) {}
        }
        assert!(trading.bid(0..600));
        assert_eq!(trading.withdraw_singly(TRADER), 1);
        trading.series.is_last_resort = true;
        assert!(trading.withdraw(0..500), "the bids cannot be taken back");
        trading.lose_every_disk();
        assert!(trading.withdraw(500..600));
        let merged = 2 + u64::from(trading.withdraw_singly(TRADER));
        assert_eq!(merged, LAST_RESORT_SHEETS - 1);
        trading.series.floor = 1_000;
        assert!(trading.withdraw(0..0), "no sheet is kept for a floor");
        trading.series.floor += 1;
        assert!(!trading.withdraw(0..0));
        trading.lose_every_disk();
        trading.assert_just_the_saved_and_the_overflow_count();
    }
}

fn summary(
    bench: &Bench,
    number: u32,
    later_key: Option<u8>,
    withdraws: bool,
    series: Series,
) -> Summary {
    let mut sheet = bench.sheet(number, 0);
    sheet.header.bids[0].withdrawn = withdraws;
    sheet.header.set_series(series);
    Summary {
        later_key: later_key.map(|it| Box::new([it; 32])),
        ..Summary::of(&sheet, 1)
    }
}

/// How many more such sheets get receipts.
fn fill(usage: &mut Usage, sheet: &Summary, bench: &Bench) -> u64 {
    let mut taken = 0;
    while usage.check_receipt(sheet, &bench.ledger).is_ok() {
        usage.add(sheet);
        taken += 1;
    }
    taken
}

fn floor_of_last_resort() -> Series {
    Series {
        is_last_resort: true,
        floor: 1,
        ..Series::default()
    }
}

#[test]
fn a_party_seal_can_list_all_sheets_of_any_key() {
    let bench = Trading::new(true, 4 * PARTY_SEAL_SHEETS_MAX).bench;
    let mut usage = Usage::default();
    for later_key in [None, Some(1)] {
        let mut taken = 0;
        let kinds = [
            (false, Series::default()),
            (true, Series::default()),
            (true, floor_of_last_resort()),
        ];
        for (withdraws, mut series) in kinds {
            series.disowns = later_key.is_some();
            let sheet = summary(&bench, TRADER, later_key, withdraws, series);
            taken += fill(&mut usage, &sheet, &bench);
        }
        assert_eq!(taken, PARTY_SEAL_SHEETS_MAX);
    }
}

#[test]
fn each_key_has_a_last_resort_whatever_the_others_have_sent() {
    let bench = Trading::new(false, SPARE_SHEETS).bench;
    let mut usage = Usage::default();
    for later_key in [None, Some(1), Some(2)] {
        let sheet = summary(&bench, 0, later_key, true, floor_of_last_resort());
        assert_eq!(fill(&mut usage, &sheet, &bench), LAST_RESORT_SHEETS);
    }
}

#[test]
fn however_its_keys_disown_one_quota_of_a_partys_bids_counts() {
    let bench = Bench::new(0);
    let bid = |later_key, disowns, earlier_signers| {
        let series = Series {
            disowns,
            earlier_signers,
            ..Series::default()
        };
        summary(&bench, 0, later_key, false, series)
    };
    let taken = |sheets: &[Summary]| {
        let mut usage = Usage::default();
        Vec::from_iter(sheets.iter().map(|it| fill(&mut usage, it, &bench)))
    };
    let quota = fixtures::QUOTA.sheets;
    let after_a_thief = [
        bid(None, false, 0),
        bid(Some(1), false, 0),
        bid(Some(1), true, 1),
        bid(Some(1), true, 0),
        bid(Some(2), true, 0),
    ];
    assert_eq!(taken(&after_a_thief), [quota, 0, 0, quota, 0]);
    let disowning_first = [bid(Some(1), true, 0), bid(Some(1), false, 0)];
    assert_eq!(
        taken(&disowning_first),
        [quota, 0],
        "a later key has two quotas"
    );
    let mut usage = Usage::default();
    assert_eq!(fill(&mut usage, &bid(None, false, 0), &bench), quota);
    let disowning = Series {
        disowns: true,
        ..Series::default()
    };
    usage.add(&summary(&bench, 0, Some(1), true, disowning));
    let signed_before = [
        bid(Some(1), false, 1),
        bid(Some(1), false, 0),
        bid(Some(1), true, 0),
    ];
    assert_eq!(
        signed_before.map(|it| fill(&mut usage, &it, &bench)),
        [0, quota, 0]
    );
    let without_one = [bid(Some(1), false, 0), bid(Some(1), true, 0)];
    assert_eq!(
        taken(&without_one),
        [quota, 0],
        "a later key has two quotas"
    );
}

/// Bug 3120. Two operators deny all, as cheaters would, and no three of the others have the same latest sheet.
#[test]
fn a_parting_sheet_that_five_have_held_counts_whatever_comes_after_it() {
    let mut trading = Trading::new(false, SPARE_SHEETS);
    let held = trading.send_parting(0, 0..5);
    trading.bench.wait(2);
    for serial in 1..=8 {
        let operator = (serial as usize - 1) / 2;
        trading.send_parting(serial, operator..operator + 1);
    }
    trading.bench.close(0..7);
    assert_eq!(trading.bench.agreed(), [held].into());
}

#[test]
fn a_parting_sheet_is_called_sighted_only_once_three_have_read_it() {
    for (readers, is_sighted) in [(2, false), (3, true)] {
        let mut trading = Trading::new(false, SPARE_SHEETS);
        let id = trading.send_parting(0, 0..readers);
        trading.bench.wait(10);
        assert_eq!(trading.bench.refusals[&id], Refusal::Held { is_sighted });
    }
}

#[test]
fn a_book_gets_two_parting_sheets_of_a_process_however_many_are_sighted() {
    let mut trading = Trading::new(false, SPARE_SHEETS);
    let mut ids = Vec::new();
    for serial in 0..40 {
        ids.push(trading.send_parting(serial, 0..7));
        trading.bench.wait(2);
    }
    trading.bench.close(0..7);
    assert_eq!(trading.bench.agreed(), [ids[38], ids[39]].into());
}

/// Bug 3120. Its bidder repeats every sheet that has no receipt, the oldest ones too.
#[test]
fn the_latest_withdrawals_without_room_are_taken_at_the_close() {
    let mut trading = Trading::without_room();
    let places = 1..=3 * OVERFLOW_SHEETS as u32;
    let sheets = Vec::from_iter(places.map(|it| trading.sign(TRADER, it..it + 1, true)));
    let (older, latest) = sheets.split_at(2 * OVERFLOW_SHEETS as usize);
    for sheet in sheets.iter().chain(older) {
        trading.bench.send(sheet, 0..5);
    }
    trading.overflow = latest.iter().map(|it| trading.bench.id(it)).collect();
    trading.assert_just_the_saved_and_the_overflow_count();
}

/// Those three have not heard of the close, and nobody else answers their roll call.
#[test]
fn no_withdrawal_without_room_is_taken_that_came_after_the_close() {
    let mut trading = Trading::without_room();
    for operator in 3..7 {
        trading.bench.nodes[operator]
            .intake
            .close(&trading.bench.ledger);
    }
    let late = trading.sign(TRADER, 1..2, true);
    trading.bench.send(&late, 0..3);
    trading.assert_just_the_saved_and_the_overflow_count();
}
