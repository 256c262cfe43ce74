//! Sightings must cost no saved sheet and no seal. Here they come only from the operators' own code.

use super::{
    slow_clock::{CLOSE, LEAD, close_has_moved, scheduled_bench},
    *,
};
use crate::sightings::ASKED_SHEETS_MAX;
use bulkhead_primitives::Digest;

fn receipts(bench: &Bench, sheet: &Sheet) -> usize {
    let tally = bench.tallies.get(&bench.id(sheet));
    tally.map_or(0, ReceiptTally::count)
}

/// With a clock, and without one, where each sighting waits for a roll call.
fn both_benches() -> [Bench; 2] {
    [scheduled_bench(), Bench::new(0)]
}

/// Delivers roll calls and their answers, and nothing else.
fn take_roll_calls(bench: &mut Bench) {
    let is_of_roll_call = |(_, _, message): &(_, _, IntakeMessage)| {
        matches!(message, IntakeMessage::WantOpen(_) | IntakeMessage::Open(_))
    };
    while let Some(index) = bench.in_flight.iter().position(is_of_roll_call) {
        let (from, to, message) = bench.in_flight.remove(index);
        let intake = &mut bench.nodes[to.index()].intake;
        intake.receive(from, message, &bench.ledger, &mut bench.random);
        bench.drive(to.index());
    }
}

#[test]
fn a_sheet_gets_receipts_once_three_operators_have_it_and_waits_for_no_timer() {
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    bench.send(&sheet, 0..2);
    bench.wait(20);
    assert_eq!(receipts(&bench, &sheet), 0);
    bench.send(&sheet, 2..5);
    bench.deliver();
    assert!(bench.is_saved(&sheet));
}

#[test]
fn sightings_that_were_lost_are_asked_for() {
    for mut bench in both_benches() {
        let sheet = bench.sheet(0, 1);
        bench.send(&sheet, 0..5);
        bench.loss = 1.0;
        bench.wait(20);
        bench.loss = 0.0;
        assert_eq!(receipts(&bench, &sheet), 0);
        bench.send(&sheet, 0..5);
        bench.wait(RETRY_TICKS as usize);
        assert!(bench.is_saved(&sheet));
    }
}

#[test]
fn a_sheet_that_is_pending_at_the_close_gets_its_verdict_unasked() {
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    bench.send(&sheet, 0..7);
    bench.close(0..7);
    assert!(bench.agreed().is_empty());
    assert_eq!(receipts(&bench, &sheet), 0);
    assert_eq!(bench.refusals[&bench.id(&sheet)], Refusal::Late);
}

#[test]
fn pending_sheets_count_against_the_quota() {
    let mut bench = Bench::new(0);
    let quota = fixtures::QUOTA.sheets;
    for version in 0..=quota {
        for _repeat in 0..2 {
            bench.send(&bench.sheet(0, version), [0]);
        }
    }
    let last = bench.id(&bench.sheet(0, quota));
    assert_eq!(
        bench.refusals,
        [(last, Refusal::OverSheetQuota(quota))].into()
    );
}

/// Operators 0 and 1 give their sightings to operator 2 alone, and fall silent. The five honest
/// seals are all needed, and only operator 2's own disk has the evidence for its book.
#[test]
fn an_honest_book_is_acked_although_nobody_else_ever_heard_of_its_sheet() {
    let cases = [false, true].map(|is_moved| both_benches().map(|bench| (bench, is_moved)));
    for (mut bench, is_moved) in cases.into_iter().flatten() {
        let sheet = bench.sheet(0, 1);
        bench.send(&sheet, 0..3);
        take_roll_calls(&mut bench);
        bench.in_flight.retain(|(_, to, _)| to.index() == 2);
        bench.deliver();
        assert_eq!(receipts(&bench, &sheet), 1);
        for cheater in 0..2 {
            bench.nodes[cheater].is_up = false;
        }

        if is_moved {
            let journal = bench.nodes[2].disk.clone();
            bench.restart(2, 0, Start::Rebuilding);
            bench.nodes[2]
                .intake
                .inherit(&[journal], Start::Current, &bench.ledger);
            bench.drive(2);
        }
        bench.restart(2, usize::MAX, Start::Current);
        bench.close(2..7);
        assert_eq!(bench.agreed(), [bench.id(&sheet)].into());
    }
}

#[test]
fn a_cheaters_sightings_of_phantoms_push_out_only_its_own() {
    for mut bench in both_benches() {
        let sheet = bench.sheet(0, 1);
        bench.send(&sheet, 1..3);
        bench.deliver();
        let cheater = OperatorId(6);
        for group in 0..1000 {
            let phantom = |number| Digest::of("phantom", &(group, number));
            let ids: Vec<_> = (0..SIGHTING_SHEETS_MAX).map(phantom).collect();
            let group = fixtures::sighting(&bench.ledger, SHARD, cheater, &ids).to_group();
            let intake = &mut bench.nodes[0].intake;
            intake.receive(
                cheater,
                IntakeMessage::Sighting(group),
                &bench.ledger,
                &mut bench.random,
            );
        }
        bench.send(&sheet, [0]);
        take_roll_calls(&mut bench);
        assert_eq!(receipts(&bench, &sheet), 1);
    }
}

/// Were operator 0 to keep it, no peer would take the sheet from it, or ack its book.
#[test]
fn a_sighting_under_a_false_signature_does_not_count() {
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    bench.send(&sheet, 0..2);
    let forged = fixtures::sighting(&bench.ledger, SHARD, OperatorId(5), &[bench.stamp(&sheet)]);
    let message = IntakeMessage::Sighting(forged.to_group());
    bench
        .in_flight
        .push((OperatorId(6), OperatorId(0), message));
    bench.wait(10);
    assert_eq!(receipts(&bench, &sheet), 0);
}

/// Random bids, repeats, moves of the close, power cuts and lost disks on a lossy network, with one
/// operator that signs anything and keeps nothing.
#[test]
fn every_saved_sheet_is_agreed_whichever_sightings_are_lost() {
    let mut saved_in_all = 0;
    for seed in 0..40 {
        let mut bench = Bench::new(seed);
        bench.loss = 0.3;
        let sheets: Vec<_> = (0..16).map(|it| bench.sheet(it % 4, it.into())).collect();
        let mut saved = BTreeSet::new();
        let mut lost_disk = None::<(usize, Start)>;
        for step in 0..120 {
            lost_disk = lost_disk.filter(|(it, _)| bench.nodes[*it].intake.is_recovering());
            let operator = bench.random.random_range(1..7);
            match bench.random.random_range(0..20) {
                0 if lost_disk.is_none() => {
                    let records = bench.nodes[operator].disk.len();
                    let records = bench.random.random_range(0..=records);
                    let start = if records == 0 {
                        Start::Rebuilding
                    } else {
                        RESTARTED
                    };
                    bench.restart(operator, records, start);
                    lost_disk = Some((operator, start));
                }
                1 => {
                    let lost = lost_disk.filter(|(lost, _)| *lost == operator);
                    bench.restart(operator, usize::MAX, lost.map_or(RESTARTED, |it| it.1));
                }
                // As by the clock, so that a move opens the shard again.
                2 | 3 if step > 40 => bench.nodes[operator].intake.sealing.closed = true,
                4 => {
                    let schedule = Schedule {
                        round: 0,
                        close: Time {
                            unix_micros: (1 << 40) + step,
                        },
                        period: Duration::from_secs(20),
                    };
                    let change = Change::Reschedule {
                        deployment: 0,
                        schedule,
                    };
                    bench.log(&fixtures::motion(&bench.ledger, change));
                }
                5..9 => bench.wait(2),
                9..12 => bench.deliver(),
                _ => {
                    let sheet = &sheets[bench.random.random_range(0..sheets.len())];
                    let operators: Vec<_> =
                        (0..7).filter(|_| bench.random.random_bool(0.7)).collect();
                    bench.send(sheet, operators.iter().copied().filter(|it| *it != 0));
                    bench.submit(sheet, [0]);
                    bench.nodes[0].intake = open(0, Start::Fresh, &[], &bench.ledger);
                }
            }
            saved.extend(
                sheets
                    .iter()
                    .filter(|it| bench.is_saved(it))
                    .map(|it| bench.id(it)),
            );
        }
        bench.close(0..7);
        let agreed = bench.agreed();
        assert!(saved.is_subset(&agreed), "seed {seed}");
        for (id, reason) in &bench.refusals {
            assert!(*reason != Refusal::Late || !agreed.contains(id));
        }
        saved_in_all += saved.len();
    }
    assert!(saved_in_all > 100, "{saved_in_all} saved");
}

/// The links between the operators lose what is sent for a second, which passes for lag. The bidder
/// would send the sheet again only after the close.
#[test]
fn a_timely_sheet_is_saved_although_its_sightings_and_the_first_requests_for_them_are_lost() {
    let bench = save_despite_a_blip(true, Duration::from_secs(1));
    assert!(!close_has_moved(&bench));
}

#[test]
fn so_it_is_if_no_lag_excuses_that_loss() {
    let bench = save_despite_a_blip(false, Duration::from_secs(10));
    assert!(close_has_moved(&bench));
}

/// Runs for so long past the scheduled close, and requires that the sheet counts.
fn save_despite_a_blip(is_lagging: bool, past_close: Duration) -> Bench {
    let mut bench = scheduled_bench();
    let sheet = bench.sheet(0, 1);
    let sent = LEAD - timing::RESEND_MIN;
    let blip = sent..sent + Duration::from_secs(1);
    let mut elapsed = Duration::ZERO;
    while elapsed < LEAD + past_close {
        elapsed += timing::INTAKE_TICK;
        if is_lagging {
            super::broken_rush::lag(&mut bench);
        }
        for Node { intake, .. } in &mut bench.nodes {
            let clock = CLOSE - LEAD + elapsed;
            intake.set_time(Instant::default() + elapsed, clock, &bench.ledger);
            intake.set_ready(&bench.ledger);
        }
        bench.loss = if blip.contains(&elapsed) { 1.0 } else { 0.0 };
        if elapsed == sent {
            bench.send(&sheet, 0..7);
        }
        bench.wait(1);
    }
    assert_eq!(bench.refusals, [].into(), "a timely sheet is refused");
    assert!(bench.is_saved(&sheet));
    assert_eq!(bench.agreed(), [bench.id(&sheet)].into());
    bench
}

/// Operator 0 alone is given a flood, which therefore stays pending.
#[test]
fn one_partys_pending_sheets_do_not_put_off_the_request_for_anothers_sightings() {
    for mut bench in both_benches() {
        // A real quota can be this large, but the fixture's is not.
        for version in 0..2 * ASKED_SHEETS_MAX as u64 {
            let sheet = bench.sheet(1, version);
            let intake = &mut bench.nodes[0].intake;
            let index = intake.plant(&sheet, &bench.ledger);
            intake.add_pending(index, intake.roll_calls.next());
        }

        let sheet = bench.sheet(0, 1);
        bench.send(&sheet, 0..3);
        bench.in_flight.clear();
        bench.wait(RETRY_TICKS as usize);
        assert_eq!(receipts(&bench, &sheet), 3);
    }
}

/// Two cheaters sign for every sheet, give receipts, keep nothing, and are dead at the close. The
/// honest are killed and moved at random, and go on from disks that are known to be current.
#[test]
fn every_saved_sheet_is_agreed_by_five_who_go_on_from_current_disks() {
    let mut saved_in_all = 0;
    for seed in 0..20 {
        let mut bench = Bench::new(seed);
        bench.loss = 0.3;
        let sheets: Vec<_> = (0..16).map(|it| bench.sheet(it % 4, it.into())).collect();
        let mut saved = BTreeSet::new();
        for _ in 0..120 {
            let operator = bench.random.random_range(2..7);
            match bench.random.random_range(0..20) {
                0 => bench.restart(operator, usize::MAX, Start::Current),
                1 => {
                    let journal = bench.nodes[operator].disk.clone();
                    bench.restart(operator, 0, Start::Rebuilding);
                    let intake = &mut bench.nodes[operator].intake;
                    intake.inherit(&[journal], Start::Current, &bench.ledger);
                    bench.drive(operator);
                }
                2..8 => bench.wait(2),
                8..10 => bench.deliver(),
                _ => {
                    let sheet = &sheets[bench.random.random_range(0..sheets.len())];
                    let honest: Vec<_> = (2..7).filter(|_| bench.random.random_bool(0.5)).collect();
                    bench.send(sheet, honest);
                    bench.submit(sheet, 0..2);
                    for cheater in 0..2 {
                        bench.nodes[cheater].intake =
                            open(cheater, Start::Fresh, &[], &bench.ledger);
                    }
                }
            }
            let saved_now = sheets.iter().filter(|it| bench.is_saved(it));
            saved.extend(saved_now.map(|it| bench.id(it)));
        }
        (bench.nodes[0].is_up, bench.nodes[1].is_up) = (false, false);
        bench.close(2..7);
        assert!(saved.is_subset(&bench.agreed()), "seed {seed}");
        saved_in_all += saved.len();
    }
    assert!(saved_in_all > 50, "{saved_in_all} saved");
}

/// Operators 0 and 1 have the sheet, and lack a third sighting for a minute.
#[test]
fn requests_for_sightings_back_off_and_spare_the_peer_that_has_answered() {
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    bench.send(&sheet, 0..2);
    bench.deliver();
    let mut asked = [0; 7];
    for _ in 0..600 {
        bench.nodes[0].intake.tick(&bench.ledger);
        for effect in bench.nodes[0].intake.effects() {
            if let Effect::ToPeer(peer, IntakeMessage::WantSightings(_)) = effect {
                asked[peer.index()] += 1;
            }
        }
    }
    // Without backoff it would be 200.
    assert_eq!(asked, [0, 0, 29, 29, 29, 29, 29]);
}
