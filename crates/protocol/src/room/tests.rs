use super::*;
use crate::{
    fixtures::{CAPACITY, QUOTA, bidder_key, header, ledger, party},
    load::LOADS_A_POSTING,
    series::Series,
    sheet::Sheet,
};
use bulkhead_primitives::Window;

const SPARE_SHEETS: u64 = CAPACITY.sheets / 4;
const NO_ROOM: Result<(), Refusal> = Err(Refusal::OverWithdrawalQuota(QUOTA.withdrawal_sheets()));

/// It has so many rows for each clearing shard.
fn sheet(withdraws: bool, series: Series, rows: &[u64]) -> Summary {
    let mut header = header(Window::first(0).shard(0), party(0), 1);
    header.bids[0].withdrawn = withdraws;
    header.set_series(series);
    let ledger = ledger(1);
    let genesis = ledger.roster().genesis();
    let sheet = Sheet::sign(header, Default::default(), genesis, &bidder_key(party(0)));
    Summary {
        bids: (0..).zip(rows.iter().map(|it| *it as u16)).collect(),
        ..Summary::of(&sheet, 1)
    }
}

fn bids(rows: &[u64]) -> Summary {
    sheet(false, Series::default(), rows)
}

fn withdrawals(rows: &[u64]) -> Summary {
    sheet(true, Series::default(), rows)
}

fn last_resort(floor: u64, rows: &[u64]) -> Summary {
    let series = Series {
        is_last_resort: true,
        floor,
        ..Series::default()
    };
    sheet(true, series, rows)
}

fn room() -> Room {
    Room::of(&bids(&[1]), &ledger(1)).unwrap()
}

/// How many more such sheets fit.
fn fill(room: Room, used: &mut Used, sheet: &Summary) -> u64 {
    let mut taken = 0;
    while room.fits(used, sheet).is_ok() {
        used.add(sheet);
        taken += 1;
    }
    taken
}

#[test]
fn bids_withdrawals_and_the_last_resort_take_nothing_from_each_other() {
    let sheets = [bids(&[1]), withdrawals(&[1]), last_resort(1, &[1])];
    let to_withdraw = QUOTA.withdrawal_sheets() + SPARE_SHEETS / 2;
    let expected = [QUOTA.sheets, to_withdraw, LAST_RESORT_SHEETS];
    for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
        let mut used = Used::default();
        for kind in order {
            assert_eq!(fill(room(), &mut used, &sheets[kind]), expected[kind]);
        }
    }
}

#[test]
fn rows_beyond_a_partys_bids_take_its_sheets_for_withdrawals() {
    let room = room().beside(SPARE_SHEETS);
    let free_rows = QUOTA.withdrawal_sheets() * FREE_WITHDRAWALS;
    let mut used = Used::default();
    let all = withdrawals(&[QUOTA.bids + free_rows, QUOTA.bids - 1]);
    assert_eq!(room.fits(&used, &all), Ok(()));
    used.add(&all);
    assert_eq!(room.fits(&used, &withdrawals(&[1])), NO_ROOM);
    assert_eq!(room.fits(&used, &withdrawals(&[0, 2])), NO_ROOM);
    assert_eq!(room.fits(&used, &withdrawals(&[0, 1])), Ok(()));
    assert!(used.withdrawal_sheets() > QUOTA.withdrawal_sheets());
}

#[test]
fn cancellations_are_bounded_beside_a_bid_too() {
    let room = room().beside(SPARE_SHEETS);
    let most = LOADS_A_POSTING * QUOTA.postings + QUOTA.withdrawal_sheets() * FREE_WITHDRAWALS;
    for kind in [bids(&[1]), withdrawals(&[])] {
        let with = |cancellations: u64| Summary {
            cancellations: cancellations as u32,
            ..kind.clone()
        };
        let mut used = Used::default();
        assert_eq!(fill(room, &mut used, &with(most)), 1);
        assert_eq!(room.fits(&used, &with(1)), NO_ROOM);
    }
}

/// Finding 2400.
#[test]
fn each_sheet_of_last_resort_can_withdraw_all_that_was_placed() {
    let mut used = Used::default();
    used.add(&bids(&[500]));
    let most = 500 + FREE_WITHDRAWALS;
    assert_eq!(room().fits(&used, &last_resort(0, &[most + 1])), NO_ROOM);
    let merged = fill(room(), &mut used, &last_resort(0, &[most]));
    assert_eq!(merged, LAST_RESORT_SHEETS - 1);
    assert_eq!(fill(room(), &mut used, &last_resort(1, &[most])), 1);
}

#[test]
fn a_book_has_room_for_all_that_its_operators_take_in_any_order() {
    let mut taken = Vec::new();
    let mut used = Used::default();
    let posting = Summary {
        postings: 1,
        ..bids(&[QUOTA.bids / 10])
    };
    let cancelling = Summary {
        cancellations: 70,
        ..withdrawals(&[3])
    };
    for sheet in [
        posting,
        cancelling,
        last_resort(0, &[70]),
        last_resort(1, &[]),
    ] {
        let count = fill(room(), &mut used, &sheet);
        taken.extend(std::iter::repeat_n(sheet, 7 * count as usize));
    }
    let mut book = Used::default();
    for sheet in taken.iter().rev() {
        assert_eq!(room().in_a_book(7).fits(&book, sheet), Ok(()));
        book.add(sheet);
    }
}
