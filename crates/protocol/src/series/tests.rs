use super::*;
use crate::fixtures::{self, header, party};
use bulkhead_primitives::Window;

/// A bid with this version, and the place of its key.
fn bid(key: usize, version: u64, series: Series) -> (usize, Header) {
    let mut header = header(Window::first(0).shard(0), party(0), 0);
    header.bids[0].version = version;
    header.set_series(series);
    (key, header)
}

fn plain(key: usize, version: u64) -> (usize, Header) {
    bid(key, version, Series::default())
}

fn withdrawal(key: usize, version: u64, series: Series) -> (usize, Header) {
    let (key, mut header) = bid(key, version, series);
    header.bids[0].withdrawn = true;
    (key, header)
}

fn empty(key: usize, series: Series) -> (usize, Header) {
    let (key, mut header) = bid(key, 0, series);
    header.bids.clear();
    (key, header)
}

fn floor(floor: u64) -> Series {
    Series {
        floor,
        ..Series::default()
    }
}

fn plan(serial: u64, kept: &[u64]) -> Series {
    Series {
        plan: Some(Plan::new(serial, kept.iter().copied())),
        ..Series::default()
    }
}

fn disowning() -> Series {
    Series {
        disowns: true,
        ..Series::default()
    }
}

/// The indexes of those that are replaced, which must be the same in any order.
fn replaced(sheets: &[(usize, Header)]) -> Vec<usize> {
    let ranked = |(key, header): &(usize, Header)| Ranked::new(Outline::of(header), *key);
    let in_order = |turn| {
        let mut turned = sheets.to_vec();
        turned.rotate_left(turn);
        let read_plan = |index: usize| Ok::<_, ()>(turned[index].1.series().plan.clone());
        let replacement = Replacement::read(&Vec::from_iter(turned.iter().map(ranked)), read_plan);
        let replacement = replacement.unwrap();
        Vec::from_iter((0..sheets.len()).filter(|it| replacement.covers(&ranked(&sheets[*it]))))
    };
    assert!((1..sheets.len()).all(|turn| in_order(turn) == in_order(0)));
    in_order(0)
}

#[test]
fn a_floor_withdraws_the_bids_below_it_and_nothing_else() {
    let mut with_load = plain(0, 1);
    with_load.1.postings.push(crate::posting::Posting {
        reference: 1,
        version: 1,
        parameters: Some(Vec::new()),
    });
    let sheets = [
        plain(0, 8),
        bid(0, 7, plan(7, &[])),
        plain(0, 9),
        withdrawal(0, 2, Series::default()),
        with_load,
        empty(0, floor(3)),
        empty(0, floor(9)),
    ];
    assert_eq!(replaced(&sheets), [0, 1]);
}

#[test]
fn the_highest_plan_replaces_the_standing_bids_that_it_does_not_name() {
    let sheets = [
        bid(0, 1, plan(1, &[])),
        bid(0, 2, plan(2, &[1])),
        bid(0, 3, plan(10, &[2])),
        withdrawal(0, 4, plan(11, &[10])),
        bid(0, 5, plan(20, &[1])),
        plain(0, 1),
    ];
    assert_eq!(replaced(&sheets), [1, 2]);
}

#[test]
fn two_plans_with_one_serial_keep_nothing_else() {
    let sheets = [
        bid(0, 1, plan(1, &[])),
        bid(0, 2, plan(2, &[1])),
        bid(0, 3, plan(2, &[])),
    ];
    assert_eq!(replaced(&sheets), [0]);
}

#[test]
fn a_plan_with_too_many_runs_drops_the_oldest() {
    let kept = (0..40).flat_map(|run| [10 * run, 10 * run + 1]);
    let plan = Plan::new(1_000, kept);
    assert_eq!(plan.keeps.len(), KEPT_RUNS_MAX);
    let is_included = [231, 240, 241, 242, 391].map(|it| plan.includes(it));
    assert_eq!(is_included, [false, true, true, false, true]);
}

#[test]
fn disowning_replaces_all_rows_of_earlier_keys_and_lifts_their_floors() {
    let signed_again = Series {
        earlier_signers: 1,
        ..Series::default()
    };
    let tombstone = Series {
        tombstones: vec![[1; 16]],
        ..floor(100)
    };
    let sheets = [
        plain(0, 1),
        withdrawal(0, 2, Series::default()),
        bid(1, 3, signed_again),
        empty(0, tombstone),
        plain(1, 4),
        empty(1, disowning()),
        plain(2, 5),
    ];
    assert_eq!(replaced(&sheets), [0, 1, 2]);
}

#[test]
fn an_unsound_series_is_refused() {
    let ledger = fixtures::ledger(1);
    let is_taken = |(_, header): (usize, Header)| {
        let values = header.bids.iter().filter(|it| !it.withdrawn).count();
        let key = fixtures::bidder_key(header.party);
        let sealed = b"bits".repeat(values).into();
        let sheet = crate::sheet::Sheet::sign(header, sealed, ledger.roster().genesis(), &key);
        sheet.inspect(&ledger).is_ok()
    };
    let tombstones = |count| Series {
        tombstones: vec![[1; 16]; count],
        ..Series::default()
    };
    let last_resort = || Series {
        is_last_resort: true,
        ..Series::default()
    };
    let mut long = plan(99, &[]);
    long.plan.as_mut().unwrap().keeps = vec![1..=1; KEPT_RUNS_MAX + 1];
    let mut idle = plain(0, 1);
    idle.1.series = Some(Box::default());
    let sound = [
        empty(0, floor(1)),
        empty(0, tombstones(TOMBSTONES_MAX)),
        withdrawal(0, 1, last_resort()),
    ];
    assert_eq!(sound.map(is_taken), [true; 3]);
    let unsound = [
        empty(0, Series::default()),
        empty(0, disowning()),
        empty(0, tombstones(TOMBSTONES_MAX + 1)),
        bid(0, 1, tombstones(1)),
        bid(0, 1, last_resort()),
        bid(0, 1, long),
        idle,
    ];
    assert_eq!(unsound.map(is_taken), [false; 7]);
}
