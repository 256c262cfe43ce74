//! A peer that asks for the same sheets again and again must not take the intake's time.

use super::*;
use bulkhead_primitives::codec;

const CHEATER: OperatorId = OperatorId(2);
/// About what a peer's allowance for notes lets through.
const REQUESTS_A_TICK: usize = 100;
const TICKS_A_SECOND: usize = 10;
/// What a peer may have of everything else.
const SHARE_BYTES_A_SECOND: usize = 32 << 20;

fn book(bench: &mut Bench, bidder: u32) -> Vec<SheetId> {
    let mut ids = Vec::new();
    for version in 0..fixtures::QUOTA.sheets {
        let sheet = bench.sheet(bidder, version);
        bench.submit(&sheet, [0]);
        ids.push(bench.stamp(&sheet));
    }
    ids
}

/// Gives the number of sheets in the answer, and its length.
fn ask(bench: &mut Bench, peer: OperatorId, ids: &[SheetId]) -> (usize, usize) {
    let intake = &mut bench.nodes[0].intake;
    let request = IntakeMessage::WantSheets(ids.to_vec());
    intake.receive(peer, request, &bench.ledger, &mut bench.random);
    let mut answer = (0, 0);
    for effect in intake.effects() {
        if let Effect::ToPeer(_, IntakeMessage::Sheets(sheets)) = effect {
            answer = (sheets.len(), codec::encode(&sheets).len());
        }
    }
    answer
}

/// Gives the bytes that were read and sent.
fn flood_for_a_tick(bench: &mut Bench, ids: &[SheetId]) -> usize {
    let ids: Vec<_> = ids.iter().copied().cycle().take(1024).collect();
    let answers = (0..REQUESTS_A_TICK).map(|_| ask(bench, CHEATER, &ids).1);
    answers.sum()
}

#[test]
fn a_peer_that_asks_for_the_same_sheets_again_and_again_gets_only_its_share() {
    let mut bench = Bench::new(0);
    let ids = book(&mut bench, 0);
    let mut bytes = 0;
    for _ in 0..TICKS_A_SECOND {
        bytes += flood_for_a_tick(&mut bench, &ids);
        bench.nodes[0].intake.tick(&bench.ledger);
    }
    println!("{} KiB in a second", bytes >> 10);
    assert!(bytes <= SHARE_BYTES_A_SECOND, "it got {} MiB", bytes >> 20);
}

/// An honest peer asks for a sheet once for each book that has it, and an answer may be lost.
#[test]
fn repeats_hold_up_no_other_sheet_no_other_peer_and_no_later_tick() {
    let mut bench = Bench::new(0);
    let old = book(&mut bench, 0);
    let new = book(&mut bench, 1);
    flood_for_a_tick(&mut bench, &old);
    let both = [old.as_slice(), &new].concat();
    assert_eq!(ask(&mut bench, CHEATER, &both).0, new.len());
    assert_eq!(ask(&mut bench, OperatorId(1), &both).0, both.len());
    bench.nodes[0].intake.tick(&bench.ledger);
    assert_eq!(ask(&mut bench, CHEATER, &both).0, both.len());
}
