//! What a stopped worker's journal shows of the books.

use super::*;
use crate::refounding::HeldBooks;

#[test]
fn a_journal_shows_which_sealed_books_it_has() {
    let mut bench = Bench::new(0);
    for operator in 0..7 {
        bench.submit(&bench.sheet(0, operator as u64), [operator]);
    }
    let own_book = bench.nodes[0].disk.clone();
    bench.log_takes_from = (0..5).collect();
    bench.close(0..7);
    bench.agreed();
    let all_books = bench.nodes[0].disk.clone();
    let ledger = bench.ledger.clone();
    let sealed_books_in = |journal: &[Bytes]| {
        let held = HeldBooks::of(journal, ledger.roster());
        let seals = ledger.seals(SHARD).iter();
        seals.filter(|it| held.has(it.statement.book)).count()
    };
    assert_eq!(
        [&own_book, &all_books].map(|it| sealed_books_in(it)),
        [1, 5]
    );
}
