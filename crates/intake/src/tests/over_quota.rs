//! A party signs far more than its quota, and cheating operators spread those sheets while honest ones recover.

use super::*;

/// As many sheets of one party as a book may hold at first.
const FULL_BOOK: u64 = 7 * 20;

/// Has a cheater report a book that is full of party 0's sheets, which no other operator has seen.
fn report_full_book(bench: &mut Bench, cheater: u8, to: usize) {
    let your_life = bench.ledger.life(Scope::of(SHARD), OperatorId(to as u8));
    let first_version = 1000 * (1 + u64::from(cheater) + 10 * to as u64);
    let sheets: Vec<_> = (0..FULL_BOOK).map(|number| bench.sheet(0, first_version + number)).collect();
    let ids: Vec<_> = sheets.iter().map(|sheet| bench.id(sheet)).collect();
    let book = BookName { author: OperatorId(cheater), life: 0 };
    let my_sheets = ids.len() as u32;
    let report =
        Report { your_life, my_life: 0, my_sheets, rebuilding: false, recovering: false, your_sheets: 0 };
    let page = Message::Page { book, start: 0, ids, sheets: my_sheets };
    for message in [page, Message::Sheets(sheets), Message::Report(report)] {
        bench.nodes[to].intake.receive(book.author, message, &bench.ledger, &mut bench.random);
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

#[test]
fn quotas_that_add_up_to_more_than_the_memory_leave_room_for_a_small_party() {
    let mut bench = Bench::new(0);
    let memory_bytes = 32 * bench.sheet(0, 0).memory_bytes();
    bench.nodes[0].intake.limit_memory(memory_bytes);
    for party in 0..3 {
        for version in 0..20 {
            bench.submit(&bench.sheet(party, version), [0]);
        }
    }
    let small = bench.sheet(3, 0);
    bench.submit(&small, [0]);

    let held = bench.nodes[0].intake.sheets();
    assert!(held.iter().any(|sheet| sheet.id() == bench.id(&small)));
    assert!(held.iter().map(|sheet| sheet.memory_bytes()).sum::<u64>() <= memory_bytes);
}

/// No operator cheats. Every operator follows the others' books, so it holds the sheets that any of them took.
#[test]
fn a_party_that_sends_each_operator_other_sheets_does_not_get_seven_shares_of_the_memory() {
    let mut bench = Bench::new(0);
    let memory_bytes = 32 * bench.sheet(0, 0).memory_bytes();
    for node in &mut bench.nodes {
        node.intake.limit_memory(memory_bytes);
    }
    for turn in 0..20 {
        for operator in 0..7 {
            bench.submit(&bench.sheet(0, 7 * turn + operator as u64), [operator]);
        }
        bench.wait(4);
    }
    let held_bytes: u64 = bench.nodes[0].intake.sheets().iter().map(|sheet| sheet.memory_bytes()).sum();
    assert!(held_bytes <= memory_bytes, "{held_bytes} of {memory_bytes}");

    let small = bench.sheet(3, 0);
    bench.submit(&small, 0..7);
    assert!(bench.is_saved(&small));
}
