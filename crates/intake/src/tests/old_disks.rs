//! Several operators restart at once on copies of their disks, which look whole, and report to each
//! other.
//!
//! Operators 0 to 4 sign for a sheet. The first few of them cheat, the next few go back to copies
//! from before the sheet, and the rest stay sound.

use super::*;
use bulkhead_protocol::admin::Word;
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
        assert!(
            bench.nodes[cheaters..3]
                .iter()
                .all(|node| node.intake.is_recovering())
        );
        connect(&mut bench, 3..4, true);
        bench.wait(200);
        // One copy has five peers that claim to have caught up. More must wait for the seventh.
        for node in &bench.nodes[cheaters..3] {
            assert_eq!(node.intake.is_recovering(), cheaters < 2);
        }
        if cheaters < 2 {
            connect(&mut bench, 4..SIGNERS, true);
            bench.wait(200);
        }
        assert!(
            agreed_without(&mut bench, 3..SIGNERS).contains(&sheet),
            "{cheaters} cheaters"
        );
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

#[test]
fn four_signers_that_cheat_or_are_on_copies_lose_no_saved_sheet_however_long_the_fifth_is_away() {
    for cheaters in 0..3 {
        let (mut bench, sheet) = restore_copies(cheaters, 4 - cheaters);
        bench.wait(200);
        connect(&mut bench, 4..SIGNERS, true);
        bench.wait(200);
        assert!(
            agreed_without(&mut bench, 4..SIGNERS).contains(&sheet),
            "the saved sheet is lost beside {cheaters} cheaters"
        );
    }
}

/// To each operator this looks like the test above, so the six wait. It is enough that five vouch.
#[test]
fn six_operators_go_on_after_a_power_cut_at_their_administrators_word() {
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    bench.submit(&sheet, 0..SIGNERS);
    for operator in 0..7 {
        bench.restart(operator, usize::MAX, RESTARTED);
    }
    connect(&mut bench, 4..SIGNERS, false);
    bench.wait(200);
    assert!(bench.nodes.iter().all(|node| node.intake.is_recovering()));
    for operator in [0, 1, 2, 3, 5] {
        let intake = &mut bench.nodes[operator].intake;
        intake.vouch(Word::Current, &bench.ledger);
        bench.drive(operator);
    }
    bench.wait(200);
    assert!(!bench.nodes[6].intake.is_recovering());
    assert!(agreed_without(&mut bench, 4..SIGNERS).contains(&bench.id(&sheet)));
}

#[test]
fn after_a_power_cut_the_second_collect_waits_for_no_tick() {
    let mut bench = Bench::new(0);
    for operator in 0..7 {
        bench.restart(operator, usize::MAX, RESTARTED);
    }
    bench.deliver();
    assert!(bench.nodes.iter().all(|it| !it.intake.is_recovering()));
}

/// All seven are back with their disks, and the cheater keeps its book to itself. To the others that
/// is a slow signer, whose disk may be the only one that has a saved sheet.
#[test]
fn after_a_power_cut_one_cheater_makes_the_others_ask_for_their_administrators_word() {
    const CHEATER: usize = 4;
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    bench.submit(&sheet, 0..SIGNERS);
    for operator in 0..7 {
        bench.restart(operator, usize::MAX, RESTARTED);
    }
    for _ in 0..200 {
        for operator in 0..7 {
            bench.nodes[operator].intake.tick(&bench.ledger);
            bench.drive(operator);
        }
        while let Some((from, to, message)) = bench.in_flight.pop() {
            if from.index() != CHEATER || !matches!(message, IntakeMessage::Report(_)) {
                let intake = &mut bench.nodes[to.index()].intake;
                intake.receive(from, message, &bench.ledger, &mut bench.random);
                bench.drive(to.index());
            }
        }
    }
    connect(&mut bench, CHEATER..SIGNERS, false);
    for operator in [0, 1, 2, 3, 5, 6] {
        let intake = &mut bench.nodes[operator].intake;
        assert_eq!(intake.awaited_word(&bench.ledger), Some(Word::Current));
        intake.vouch(Word::Current, &bench.ledger);
        bench.drive(operator);
    }
    assert!(agreed_without(&mut bench, CHEATER..SIGNERS).contains(&bench.id(&sheet)));
}

/// Lets a few ticks pass on a network that delivers only the messages that `passes`.
fn wait_losing(bench: &mut Bench, passes: impl Fn(usize, usize, &IntakeMessage) -> bool) {
    for _ in 0..20 {
        for operator in 0..7 {
            bench.nodes[operator].intake.tick(&bench.ledger);
            bench.drive(operator);
        }
        while let Some((from, to, message)) = bench.in_flight.pop() {
            if passes(from.index(), to.index(), &message) {
                bench.nodes[to.index()].intake.receive(
                    from,
                    message,
                    &bench.ledger,
                    &mut bench.random,
                );
                bench.drive(to.index());
            }
        }
        assert!(
            bench
                .nodes
                .iter()
                .filter(|node| node.intake.is_recovering())
                .count()
                <= 2
        );
    }
}

/// Nobody cheats, there is no grace period, and at most two operators are ever recovering at once.
/// While one signer recovers, the others lose the sheet in turn. Each tells it so and catches up,
/// and is not heard from again.
fn lose_disks_in_turn(start: Start) {
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    bench.submit(&sheet, 0..SIGNERS);
    assert!(bench.is_saved(&sheet));
    for victim in 0..3 {
        let holders = victim + 1..SIGNERS;
        let passes = |from: usize, to: usize, message: &IntakeMessage| {
            let is_empty_report =
                matches!(message, IntakeMessage::Report(report) if report.recovering);
            to != victim || !holders.contains(&from) || is_empty_report
        };
        bench.restart(victim, 0, start);
        wait_losing(&mut bench, passes);
        for holder in holders.clone() {
            bench.restart(holder, 0, start);
            // The holder answers the victim, and only then hears from the others.
            wait_losing(&mut bench, |from, to, message| {
                passes(from, to, message) && (to != holder || from == victim)
            });
            wait_losing(&mut bench, passes);
            assert!(!bench.nodes[holder].intake.is_recovering());
        }
        bench.wait(20);
        assert!(!bench.nodes[victim].intake.is_recovering());
    }
    assert!(
        agreed_without(&mut bench, 3..SIGNERS).contains(&bench.id(&sheet)),
        "the saved sheet is lost"
    );
}

#[test]
fn reports_from_peers_that_were_on_empty_disks_in_turn_lose_no_saved_sheet() {
    lose_disks_in_turn(Start::Rebuilding);
}

#[test]
fn reports_from_peers_that_were_on_old_copies_in_turn_lose_no_saved_sheet() {
    lose_disks_in_turn(RESTARTED);
}

/// Operators 0 and 1 cheat. They show their seal's book to 2, 3 and 4 alone, and fall silent once
/// it is in the log.
#[test]
fn a_sealed_book_outlives_a_move_of_all_its_honest_holders() {
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    connect(&mut bench, 5..7, false);
    bench.log_takes_from = vec![0];
    bench.submit(&sheet, [0]);
    bench.close(0..5);
    bench.wait(10);
    assert!(
        bench
            .ledger
            .seals(SHARD)
            .iter()
            .any(|seal| seal.signer == OperatorId(0))
    );

    connect(&mut bench, 0..2, false);
    for holder in 2..5 {
        let journal = bench.nodes[holder].disk.clone();
        bench.restart(holder, 0, Start::Rebuilding);
        bench.nodes[holder]
            .intake
            .inherit(&[journal], Start::Current, &bench.ledger);
    }
    connect(&mut bench, 5..7, true);
    bench.log_takes_from = (2..7).collect();
    bench.close(2..7);
    assert!(bench.agreed().contains(&bench.id(&sheet)));
}
