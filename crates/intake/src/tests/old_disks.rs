//! Several operators restart at once on copies of their disks, which look whole, and report to each other.
//!
//! Operators 0 to 4 sign for a sheet. The first few of them cheat, the next few go back to copies from before the
//! sheet, and the rest stay sound.

use super::*;
use std::ops::Range;

const SIGNERS: usize = 5;

/// Cuts the sound signers off, so that those who recover hear from everybody else first.
fn restore_copies(cheaters: usize, copies: usize) -> (Bench, SheetId) {
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    bench.submit(&sheet, 0..SIGNERS);
    assert!(bench.is_saved(&sheet));
    connect(&mut bench, cheaters + copies..SIGNERS, false);
    for cheater in 0..cheaters {
        bench.nodes[cheater].intake = open(cheater, Start::Fresh, &[], &bench.ledger);
    }
    for operator in cheaters..cheaters + copies {
        bench.restart(operator, 0, RESTARTED);
    }
    let id = bench.id(&sheet);
    (bench, id)
}

fn connect(bench: &mut Bench, operators: Range<usize>, is_up: bool) {
    for node in &mut bench.nodes[operators] {
        node.is_up = is_up;
    }
}

/// The seals of the restored operators are then the only ones that can have the sheet.
fn agreed_without(bench: &mut Bench, sound: Range<usize>) -> BTreeSet<SheetId> {
    connect(bench, sound, false);
    bench.close(0..7);
    bench.agreed()
}

/// One more than the two that we promise to withstand.
#[test]
fn three_operators_that_cheat_or_are_on_copies_lose_no_saved_sheet() {
    for cheaters in 0..3 {
        let (mut bench, sheet) = restore_copies(cheaters, 3 - cheaters);
        bench.wait(200);
        assert!(bench.nodes[cheaters..3].iter().all(|node| node.intake.is_recovering()));
        connect(&mut bench, 3..4, true);
        bench.wait(200);
        assert!(agreed_without(&mut bench, 3..SIGNERS).contains(&sheet), "{cheaters} cheaters");
    }
}

#[test]
fn two_copies_do_not_vouch_for_each_other_while_a_sound_peer_is_about_to_answer() {
    let (mut bench, sheet) = restore_copies(2, 2);
    bench.wait(5);
    connect(&mut bench, 4..SIGNERS, true);
    bench.wait(200);
    assert!(agreed_without(&mut bench, 4..SIGNERS).contains(&sheet));
}

/// To each operator this looks like the test above, with a sound peer that never answers.
#[test]
fn six_operators_go_on_after_a_power_cut_even_without_a_grace_period() {
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    bench.submit(&sheet, 0..SIGNERS);
    for operator in 0..7 {
        bench.restart(operator, usize::MAX, RESTARTED);
    }
    connect(&mut bench, 4..SIGNERS, false);
    bench.wait(200);
    assert!(agreed_without(&mut bench, 4..SIGNERS).contains(&bench.id(&sheet)));
}
