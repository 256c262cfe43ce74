//! What must stay true although late sheets are kept, and everyone assembles everyone's seals.

use super::*;

const AUTHOR: OperatorId = OperatorId(0);
const HOLDER: usize = 1;

/// Operator 0 shows the holder a book of these sheets and seals it, but hands no sheet over.
fn show_book(bench: &mut Bench, sheets: &[Sheet]) {
    let ids: Vec<_> = sheets.iter().map(|sheet| bench.stamp(sheet)).collect();
    let seal = Seal {
        shard: SHARD,
        incarnation: 0,
        moves: 0,
        book: BookPrefix::of(&ids),
        clock: None,
    };
    let book = BookName {
        author: AUTHOR,
        incarnation: 0,
    };
    let page = IntakeMessage::Page {
        book,
        start: 0,
        ids,
        sheets: seal.book.sheets,
    };
    tell(bench, AUTHOR, page);
    tell(
        bench,
        AUTHOR,
        IntakeMessage::Sealed(fixtures::sign(&bench.ledger, AUTHOR, seal)),
    );
}

fn tell(bench: &mut Bench, from: OperatorId, message: IntakeMessage) {
    bench.nodes[HOLDER]
        .intake
        .receive(from, message, &bench.ledger, &mut bench.random);
    bench.drive(HOLDER);
}

fn closed_holder() -> Bench {
    let mut bench = Bench::new(0);
    bench.nodes[HOLDER].intake.close(&bench.ledger);
    bench
}

fn has_held(bench: &Bench) -> bool {
    bench
        .in_flight
        .iter()
        .any(|(_, _, message)| matches!(message, IntakeMessage::Ack(_)))
}

fn has_fetched(bench: &Bench) -> bool {
    bench
        .in_flight
        .iter()
        .any(|(_, _, message)| matches!(message, IntakeMessage::WantSheets(_)))
}

fn empty_seal() -> Seal {
    Seal {
        shard: SHARD,
        incarnation: 0,
        moves: 0,
        book: BookPrefix::of(&[]),
        clock: Some(Default::default()),
    }
}

fn ack(bench: &Bench, author: u8, holder: u8) -> IntakeMessage {
    let holder = OperatorId(holder);
    let incarnation = bench.ledger.incarnation(Scope::of(SHARD), holder);
    let ack = AvailabilityAck {
        author: OperatorId(author),
        seal: empty_seal(),
        incarnation,
    };
    IntakeMessage::Ack(fixtures::sign(&bench.ledger, holder, ack))
}

/// Operators 2 to 6 seal empty books, and each is held by the first `holders` of the other four.
fn hear_five_seals(bench: &mut Bench, holders: usize) {
    for author in 2..7 {
        // The acks overtake the seal.
        for holder in (2..7).filter(|holder| *holder != author).take(holders) {
            tell(bench, OperatorId(holder), ack(bench, author, holder));
        }
        let seal = fixtures::sign(&bench.ledger, OperatorId(author), empty_seal());
        tell(bench, OperatorId(author), IntakeMessage::Sealed(seal));
    }
}

/// Takes the holder's requests for sheets out of flight.
fn take_requests(bench: &mut Bench) -> Vec<SheetId> {
    let mut ids = Vec::new();
    for (_, _, message) in std::mem::take(&mut bench.in_flight) {
        if let IntakeMessage::WantSheets(wanted) = message {
            ids.extend(wanted);
        }
    }
    ids
}

#[test]
fn before_the_close_one_author_is_asked_for_a_sheet_and_the_others_only_if_it_is_silent() {
    let mut bench = Bench::new(0);
    let sheets: Vec<_> = (1..=40).map(|version| bench.sheet(0, version)).collect();
    let mut ids: Vec<_> = sheets.iter().map(|sheet| bench.stamp(sheet)).collect();
    for author in [0, 2, 3, 4, 5, 6].map(OperatorId) {
        ids.rotate_left(3);
        let page = IntakeMessage::Page {
            book: BookName {
                author,
                incarnation: 0,
            },
            start: 0,
            ids: ids.clone(),
            sheets: 40,
        };
        tell(&mut bench, author, page);
    }
    let mut asked_by_tick = Vec::new();
    for _ in 0..2 + RETRY_TICKS {
        bench.nodes[HOLDER].intake.tick(&bench.ledger);
        bench.drive(HOLDER);
        asked_by_tick.push(take_requests(&mut bench).len());
    }
    // The silent one is reminded of 16.
    assert_eq!(asked_by_tick, [0, 40, 0, 0, 16 + 5 * 40]);
}

#[test]
fn a_peer_that_is_slow_to_hand_over_sheets_is_not_asked_for_them_all_again() {
    let mut bench = closed_holder();
    let sheets: Vec<_> = (0..400)
        .map(|number| bench.sheet(number % 4, 1 + u64::from(number)))
        .collect();
    show_book(&mut bench, &sheets);
    assert_eq!(take_requests(&mut bench).len(), sheets.len());

    for _ in 0..10 * RETRY_TICKS {
        bench.nodes[HOLDER].intake.tick(&bench.ledger);
        bench.drive(HOLDER);
    }
    let repeated = take_requests(&mut bench);
    assert!(
        !repeated.is_empty() && repeated.len() < sheets.len(),
        "{} asked again",
        repeated.len()
    );

    // The first request was lost after all. Answering the repeats leads to the rest, with no
    // further tick.
    let mut wanted = repeated;
    while !has_held(&bench) {
        assert!(!wanted.is_empty());
        let answer = sheets
            .iter()
            .filter(|sheet| wanted.contains(&bench.stamp(sheet)))
            .cloned()
            .collect();
        tell(&mut bench, AUTHOR, hand_over(answer));
        if !has_held(&bench) {
            wanted = take_requests(&mut bench);
        }
    }
}

#[test]
fn a_late_sheet_is_held_without_a_fetch_once_it_is_on_the_disk() {
    let mut bench = closed_holder();
    let sheet = bench.sheet(0, 1);
    bench.submit(&sheet, [HOLDER]);
    bench.nodes[HOLDER].is_disk_stalled = true;
    show_book(&mut bench, std::slice::from_ref(&sheet));
    assert!(!has_held(&bench));

    bench.nodes[HOLDER].is_disk_stalled = false;
    bench.drive(HOLDER);
    assert!(has_held(&bench) && !has_fetched(&bench));
    bench.restart(HOLDER, usize::MAX, RESTARTED);
    assert!(bench.nodes[HOLDER].intake.has(&bench.id(&sheet)));
}

#[test]
fn a_hold_follows_at_once_if_the_late_sheet_comes_after_the_seal() {
    let mut bench = closed_holder();
    let sheet = bench.sheet(0, 1);
    show_book(&mut bench, std::slice::from_ref(&sheet));
    assert!(!has_held(&bench));
    bench.submit(&sheet, [HOLDER]);
    assert!(has_held(&bench));
}

#[test]
fn a_late_sheet_is_not_booked_and_gets_a_receipt_only_if_the_log_counts_it() {
    let mut bench = Bench::new(0);
    let straddling = bench.sheet(0, 1);
    let late = bench.sheet(1, 1);
    bench.nodes[5].is_up = false;
    bench.nodes[6].is_up = false;
    bench.submit(&straddling, [0]);
    for node in &mut bench.nodes {
        // No seal is signed before the book is synced, so the late sheets could still slip into
        // one.
        node.is_disk_stalled = true;
    }
    bench.submit(&bench.sheet(2, 1), 0..5);
    bench.close(0..5);
    bench.submit(&straddling, 1..5);
    bench.submit(&late, 0..5);
    assert!(!bench.is_saved(&straddling));

    for node in &mut bench.nodes {
        node.is_disk_stalled = false;
    }
    assert!(!bench.agreed().contains(&bench.id(&late)));
    assert!(bench.is_saved(&straddling));
    assert!(!bench.tallies.contains_key(&bench.id(&late)));
    assert_eq!(bench.refusals, [(bench.id(&late), Refusal::Late)].into());
    assert!(
        bench
            .nodes
            .iter()
            .all(|node| !node.intake.has(&bench.id(&late)))
    );
}

#[test]
fn a_late_sheet_with_another_signature_is_not_the_one_in_the_book() {
    let mut bench = closed_holder();
    let sheet = bench.sheet(0, 1);
    let mut forged = sheet.clone();
    forged.signature.0[0] ^= 1;
    bench.submit(&forged, [HOLDER]);
    show_book(&mut bench, &[sheet]);
    assert!(!has_held(&bench));
}

#[test]
fn late_sheets_have_a_quota_of_their_own() {
    const QUOTA_SHEETS: u64 = 20;
    let mut bench = Bench::new(0);
    for version in 0..QUOTA_SHEETS {
        bench.submit(&bench.sheet(0, version), [HOLDER]);
    }
    bench.nodes[HOLDER].intake.close(&bench.ledger);
    let mut late: Vec<_> = (0..2 * QUOTA_SHEETS)
        .map(|version| bench.sheet(0, 100 + version))
        .collect();
    late.push(bench.sheet(1, 1));
    for sheet in &late {
        bench.submit(sheet, [HOLDER]);
    }
    show_book(&mut bench, &late);
    let kept = late
        .iter()
        .filter(|sheet| bench.nodes[HOLDER].intake.has(&bench.id(sheet)));
    assert_eq!(kept.count() as u64, QUOTA_SHEETS + 1);
}

#[test]
fn nobody_holds_a_book_before_its_own_close() {
    let mut bench = Bench::new(0);
    show_book(&mut bench, &[]);
    assert!(!has_held(&bench));
    bench.nodes[HOLDER].intake.close(&bench.ledger);
    bench.drive(HOLDER);
    assert!(has_held(&bench));
}

#[test]
fn the_ledger_takes_what_any_operator_assembles() {
    let mut bench = closed_holder();
    hear_five_seals(&mut bench, 4);
    let [(_, seals)] = &bench.offers[..] else {
        panic!("there is not exactly one offer")
    };
    for held in seals {
        bench.ledger.apply(&Entry::Seal(held.clone())).unwrap();
    }
    assert_eq!(bench.ledger.seals(SHARD).len(), 5);
}

#[test]
fn a_leader_uses_its_own_hold_only_after_its_sync() {
    let mut bench = closed_holder();
    bench.nodes[HOLDER].is_disk_stalled = true;
    hear_five_seals(&mut bench, 3);
    assert!(bench.offers.is_empty());
    bench.nodes[HOLDER].is_disk_stalled = false;
    bench.drive(HOLDER);
    assert_eq!(bench.offers.len(), 1);
}

/// Either would cost the leader its turn, since the ledger refuses them.
#[test]
fn a_leader_passes_on_no_forged_seal_and_no_forged_hold() {
    let mut bench = closed_holder();
    let mut forged_seal = fixtures::sign(&bench.ledger, OperatorId(2), empty_seal());
    forged_seal.signer = AUTHOR;
    tell(&mut bench, AUTHOR, IntakeMessage::Sealed(forged_seal));
    for peer in 2..7 {
        let true_ack = ack(&bench, AUTHOR.0, peer);
        tell(&mut bench, OperatorId(peer), true_ack);
        let IntakeMessage::Ack(mut forged_ack) = ack(&bench, peer, HOLDER as u8) else {
            unreachable!()
        };
        forged_ack.signer = AUTHOR;
        tell(&mut bench, AUTHOR, IntakeMessage::Ack(forged_ack));
    }
    hear_five_seals(&mut bench, 4);
    assert!(
        bench.offers[0]
            .1
            .iter()
            .all(|held| bench.ledger.is_signed(&Entry::Seal(held.clone())))
    );
}

/// The author does not wait for its timer, either.
#[test]
fn an_author_submits_again_when_a_cheater_voids_the_hold_that_was_picked() {
    let mut bench = closed_holder();
    let mut submitted = Vec::new();
    let acks =
        [0, 2, 3, 4, 5].map(|holder| (OperatorId(holder), ack(&bench, HOLDER as u8, holder)));
    let author = &mut bench.nodes[HOLDER].intake;
    for (holder, ack) in acks {
        author.receive(holder, ack, &bench.ledger, &mut bench.random);
    }
    bench
        .ledger
        .apply(&fixtures::restart(&bench.ledger, SHARD, OperatorId(0)))
        .unwrap();
    author.ledger_changed(&bench.ledger);
    for effect in author.effects() {
        if let Effect::ToLog(held) = effect {
            submitted.push(bench.ledger.apply(&Entry::Seal(held)));
        }
    }
    assert_eq!(
        submitted,
        [
            Err(bulkhead_protocol::ledger::Rejection::Superseded),
            Ok(())
        ]
    );
}
