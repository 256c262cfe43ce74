//! A sheet counts if five honest operators have read it in time, however late they get to it.

use super::{
    slow_clock::{CLOSE, LEAD, close_has_moved, scheduled_bench},
    *,
};
use crate::messages::Lane;

const SECOND: Duration = Duration::from_secs(1);
const HONEST: std::ops::Range<usize> = 2..7;

fn moment(elapsed: Duration) -> Instant {
    Instant::default() + elapsed
}

fn set_time(bench: &mut Bench, elapsed: Duration) {
    for Node { intake, .. } in &mut bench.nodes {
        intake.set_time(moment(elapsed), CLOSE - LEAD + elapsed, &bench.ledger);
        intake.set_ready(&bench.ledger);
    }
}

/// The last tick before the close has passed. Every driver has sheets waiting.
fn just_before_the_close(seed: u64) -> Bench {
    let mut bench = scheduled_bench();
    bench.random = StdRng::seed_from_u64(seed);
    for Node { intake, .. } in &mut bench.nodes {
        intake.set_offered_until(Instant::LONG_AGO, &bench.ledger);
    }
    for ticks in 1..LEAD.div_duration_f64(timing::INTAKE_TICK).round() as u32 {
        set_time(&mut bench, ticks * timing::INTAKE_TICK);
        bench.wait(1);
    }
    bench
}

fn just_after_the_close(seed: u64) -> Bench {
    let mut bench = just_before_the_close(seed);
    set_time(&mut bench, LEAD + timing::INTAKE_TICK);
    bench.deliver();
    assert!(bench.nodes.iter().all(|it| it.intake.awaits_offers()));
    bench
}

fn offer(bench: &mut Bench, operator: usize, sheet: &Sheet, read_after: Duration) {
    let arrival = Arrival {
        sheet: sheet.clone().inspect(&bench.ledger).unwrap(),
        read_at: moment(read_after),
    };
    let intake = &mut bench.nodes[operator].intake;
    intake.offer(vec![arrival], &bench.ledger, &mut bench.random);
    bench.drive(operator);
}

fn finish_offers(bench: &mut Bench, operator: usize) {
    let intake = &mut bench.nodes[operator].intake;
    intake.set_offered_until(Instant::NEVER, &bench.ledger);
    bench.drive(operator);
}

/// Operators 0 and 1 deny every sheet, and are quick with their seals and acks.
fn let_cheaters_seal(bench: &mut Bench) {
    finish_offers(bench, 0);
    finish_offers(bench, 1);
    bench.deliver();
}

#[test]
fn what_was_read_before_the_close_counts_and_what_was_read_after_it_does_not() {
    let mut bench = just_after_the_close(0);
    let (timely, late) = (bench.sheet(0, 1), bench.sheet(1, 1));
    let_cheaters_seal(&mut bench);
    for operator in HONEST {
        offer(
            &mut bench,
            operator,
            &timely,
            LEAD - Duration::from_micros(1),
        );
        offer(&mut bench, operator, &late, LEAD);
        finish_offers(&mut bench, operator);
        bench.deliver();
    }
    assert_eq!(bench.agreed(), [bench.id(&timely)].into());
    assert!(bench.is_saved(&timely) && !close_has_moved(&bench));
    assert_eq!(bench.refusals, [(bench.id(&late), Refusal::Late)].into());
}

#[test]
fn nothing_is_sighted_after_the_last_word() {
    let mut bench = just_after_the_close(0);
    finish_offers(&mut bench, 2);
    bench.in_flight.clear();
    let sheet = bench.sheet(0, 1);
    offer(&mut bench, 2, &sheet, LEAD - SECOND);
    assert_eq!(bench.in_flight, []);
}

/// The first three readers are first with their seals too, and the other two are slow.
#[test]
fn a_timely_sheet_counts_although_every_sighting_of_it_is_lost() {
    let mut bench = just_after_the_close(0);
    let sheet = bench.sheet(0, 1);
    let_cheaters_seal(&mut bench);
    for operator in HONEST {
        offer(&mut bench, operator, &sheet, LEAD - SECOND);
        bench.in_flight.clear();
        finish_offers(&mut bench, operator);
        bench.deliver();
    }
    assert_eq!(bench.agreed(), [bench.id(&sheet)].into());
}

#[test]
fn sheets_that_few_have_read_hold_no_seal_up_and_cost_no_question() {
    let mut bench = just_after_the_close(0);
    (bench.nodes[0].is_up, bench.nodes[1].is_up) = (false, false);
    let sheets = [bench.sheet(0, 1), bench.sheet(1, 1)];
    for (operator, sheet) in [(2, 0), (3, 1), (4, 1)] {
        offer(&mut bench, operator, &sheets[sheet], LEAD - SECOND);
    }
    HONEST.for_each(|operator| finish_offers(&mut bench, operator));
    // One hop, in the order of sending.
    for (from, to, message) in mem::take(&mut bench.in_flight) {
        let intake = &mut bench.nodes[to.index()].intake;
        intake.receive(from, message, &bench.ledger, &mut bench.random);
    }
    for node in &mut bench.nodes[HONEST] {
        assert!(node.intake.sealing.has_sealed());
    }
    assert!(bench.agreed().is_empty());
}

/// Readers, losses and the order of all steps are random.
#[test]
fn whatever_is_lost_each_sheet_with_five_readers_counts() {
    let mut promised_in_all = 0;
    for seed in 0..30 {
        let mut bench = just_before_the_close(seed);
        bench.loss = 0.4;
        let mut steps = Vec::new();
        let mut promised = BTreeSet::new();
        for version in 0..12 {
            let sheet = bench.sheet(0, version);
            let readers = Vec::from_iter((0..7).filter(|_| bench.random.random_bool(0.65)));
            promised.extend((readers.len() >= 5).then(|| bench.id(&sheet)));
            steps.extend(readers.into_iter().map(|reader| (reader, sheet.clone())));
        }
        set_time(&mut bench, LEAD);
        while !steps.is_empty() {
            let (reader, sheet) = steps.swap_remove(bench.random.random_range(0..steps.len()));
            offer(&mut bench, reader, &sheet, LEAD - SECOND);
            if steps.iter().all(|(other, _)| *other != reader) {
                finish_offers(&mut bench, reader);
                bench.wait(5);
            }
        }
        (0..7).for_each(|operator| finish_offers(&mut bench, operator));
        assert!(promised.is_subset(&bench.agreed()), "seed {seed}");
        promised_in_all += promised.len();
    }
    assert!(promised_in_all > 100);
}

#[test]
fn words_and_denials_from_before_a_move_deny_nothing() {
    let mut bench = just_after_the_close(0);
    let sheet = bench.sheet(0, 1);
    offer(&mut bench, 6, &sheet, LEAD - SECOND);
    let stamps = vec![bench.stamp(&sheet)];
    let intake = &mut bench.nodes[6].intake;
    intake.sealing.moves = 1;
    intake.set_offered_until(Instant::NEVER, &bench.ledger);
    let mut hear = |moves, is_by_name| {
        for peer in (0..3).map(OperatorId) {
            let message = match is_by_name {
                true => IntakeMessage::Denial {
                    moves,
                    stamps: stamps.clone(),
                },
                false => IntakeMessage::LastWord(LastWord {
                    incarnation: 0,
                    moves,
                    sightings: Checksum::default(),
                }),
            };
            assert_eq!(message.lane(), Lane::Sheets);
            intake.receive(peer, message, &bench.ledger, &mut bench.random);
        }
        intake.sealing.has_sealed()
    };
    assert_eq!(
        [hear(0, false), hear(0, true), hear(1, true)],
        [false, false, true]
    );
}

/// None of the three can seal until a fourth has closed.
#[test]
fn three_last_words_close_the_others() {
    let mut bench = scheduled_bench();
    for operator in 0..3 {
        let sheet = bench.sheet(0, operator as u64);
        bench.send(&sheet, [operator]);
    }
    bench.close(0..3);
    assert!(bench.agreed().is_empty());
}
