//! Gathering the journals of one operator's workers after a disaster.

use super::*;
use crate::refounding::{HeldBooks, items_to_inherit};

#[test]
fn one_journal_gets_the_sealed_books_that_were_spread_over_several() {
    let mut bench = Bench::new(0);
    for operator in 0..7 {
        bench.submit(&bench.sheet(0, operator as u64), [operator]);
    }
    let own_book = bench.nodes[0].disk.clone();
    bench.log_takes_from = (0..5).collect();
    bench.close(0..7);
    let agreed = bench.agreed();
    let all_books = bench.nodes[0].disk.clone();
    let ledger = bench.ledger.clone();
    let sealed_books_in = |journal: &[Bytes]| {
        let held = HeldBooks::of(journal, ledger.roster());
        let seals = ledger.seals(SHARD).iter();
        seals.filter(|it| held.has(it.statement.book)).count()
    };

    let mut journal = Vec::new();
    for (theirs, expected) in [(&own_book, 1), (&all_books, 5), (&all_books, 5)] {
        let seat = open(0, Start::Fresh, &[], &ledger).seat;
        let items = items_to_inherit(seat, &journal, std::slice::from_ref(theirs), &ledger);
        journal.extend(items.unwrap());
        assert_eq!(sealed_books_in(&journal), expected);
    }

    // Nobody else has a sheet, so they get each with its sightings from that journal.
    bench.nodes[0].disk = journal;
    bench.restart(0, usize::MAX, RESTARTED);
    for operator in 1..7 {
        bench.restart(operator, 0, RESTARTED);
    }
    assert_eq!(bench.agreed(), agreed);
}
