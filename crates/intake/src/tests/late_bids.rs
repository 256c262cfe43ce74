//! Operators 0 and 1 cheat, and book a sheet that no honest operator took in time.

use super::{
    slow_clock::{CLOSE, scheduled_bench},
    *,
};
use bulkhead_protocol::sighting::SheetSighting;

const CHEATERS: [usize; 2] = [0, 1];
const FIVE_MINUTES: usize = 3_000;

/// What the cheaters put beside their own two sightings.
#[derive(Debug, Clone, Copy)]
enum ThirdSighting {
    None,
    TheirOwnAgain,
    /// Their own, under an honest operator's name.
    Renamed,
    /// An honest operator's, of another sheet.
    OfAnotherSheet,
}

const TRICKS: [ThirdSighting; 4] = [
    ThirdSighting::None,
    ThirdSighting::TheirOwnAgain,
    ThirdSighting::Renamed,
    ThirdSighting::OfAnotherSheet,
];

fn false_sightings(bench: &Bench, sheet: &Sheet, third: ThirdSighting) -> Vec<SheetSighting> {
    let mut sightings = fixtures::sighted_by(&bench.ledger, sheet.clone(), [0, 1]).sightings;
    match third {
        ThirdSighting::None => {}
        ThirdSighting::TheirOwnAgain => sightings.push(sightings[1].clone()),
        ThirdSighting::Renamed => sightings.push(SheetSighting {
            signer: OperatorId(2),
            ..sightings[1].clone()
        }),
        ThirdSighting::OfAnotherSheet => {
            let other = fixtures::sighted_by(&bench.ledger, bench.sheet(1, 1), [2]);
            sightings.extend(other.sightings);
        }
    }
    sightings
}

/// These cheaters book the sheet, tell everyone that they have sighted it, and ask everyone to.
fn smuggle(bench: &mut Bench, sheet: &Sheet, cheaters: &[usize], third: ThirdSighting) {
    let id = bench.stamp(sheet);
    let sightings = false_sightings(bench, sheet, third);
    for &cheater in cheaters {
        let me = OperatorId(cheater as u8);
        let intake = &mut bench.nodes[cheater].intake;
        let index = intake.plant(sheet, &bench.ledger);
        intake.keep_sightings(index, sightings.clone());
        intake.book.push(index, &intake.store);
        let group = fixtures::sighting(&bench.ledger, SHARD, me, &[id]).to_group();
        for peer in intake.peers(&bench.ledger) {
            intake.send(peer, IntakeMessage::Sighting(group.clone()));
            intake.send(peer, IntakeMessage::WantSightings(vec![id]));
        }
    }
}

fn set_up(bench: &mut Bench, operators: impl IntoIterator<Item = usize>, is_up: bool) {
    for operator in operators {
        bench.nodes[operator].is_up = is_up;
    }
}

/// Operator 6 is down, and the other honest ones close on time. After five minutes a friend of the
/// cheaters sends everyone a sheet, and the cheaters seal. Then operator 6 comes back, and the
/// cheaters are among those that it recovers from.
#[test]
fn two_cheaters_cannot_take_a_bid_five_minutes_late_while_a_third_operator_is_down() {
    for third in TRICKS {
        let mut bench = Bench::new(0);
        let saved = bench.sheet(1, 1);
        bench.send(&saved, 0..7);
        bench.deliver();
        assert!(bench.is_saved(&saved));
        set_up(&mut bench, [0, 1, 6], false);
        bench.close(2..6);
        bench.wait(FIVE_MINUTES);

        let late = bench.sheet(0, 1);
        bench.send(&late, 2..6);
        set_up(&mut bench, CHEATERS, true);
        smuggle(&mut bench, &late, &CHEATERS, third);
        bench.close(CHEATERS);
        bench.wait(50);

        bench.restart(6, usize::MAX, RESTARTED);
        bench.wait(40);
        bench.nodes[6].intake.vouch(Word::Current, &bench.ledger);
        bench.wait(10);
        set_up(&mut bench, CHEATERS, false);
        let agreed = bench.agreed();
        let counts = agreed.contains(&bench.id(&late));
        assert!(!counts, "the late sheet counts, with {third:?}");
        assert!(agreed.contains(&bench.id(&saved)));
        assert_eq!(bench.refusals[&bench.id(&late)], Refusal::Late);
    }
}

/// The window has no clock, and these honest operators are away when the administrators close it.
/// The cheaters ack no seal, so the log shows none. Five minutes later `come_back` is called, and a
/// friend's sheet gets to everyone before the seals are repeated.
fn assert_no_late_sheet_counts(away: &[usize], come_back: impl Fn(&mut Bench, usize)) {
    let mut bench = Bench::new(0);
    set_up(&mut bench, CHEATERS, false);
    set_up(&mut bench, away.iter().copied(), false);
    bench.close((2..7).filter(|it| !away.contains(it)));
    bench.wait(FIVE_MINUTES);

    set_up(&mut bench, CHEATERS, true);
    for &operator in away {
        come_back(&mut bench, operator);
    }
    for &operator in away {
        bench.nodes[operator].intake.tick(&bench.ledger);
    }
    bench.deliver();
    let late = bench.sheet(0, 1);
    bench.send(&late, 0..7);
    bench.deliver();
    bench.log_takes_from = CHEATERS.into();
    bench.close(CHEATERS);
    bench.wait(5);
    bench.log_takes_from = (0..7).collect();
    let counts = bench.agreed().contains(&bench.id(&late));
    assert!(!counts, "the late sheet counts");
}

#[test]
fn nor_can_they_through_operators_that_were_down_when_a_window_was_closed_by_hand() {
    for (away, start) in [
        (&[6][..], Start::Current),
        (&[6], Start::Rebuilding),
        (&[5, 6], Start::Current),
    ] {
        assert_no_late_sheet_counts(away, |bench, operator| bench.restart(operator, 0, start));
    }
}

#[test]
fn nor_through_one_that_was_cut_off_then() {
    assert_no_late_sheet_counts(&[6], |bench, operator| set_up(bench, [operator], true));
}

/// Three honest operators close by hand, and the other two stay cut off from them. Those two take a
/// sheet in time, so that they have answers to earlier roll calls. Later the cheaters answer every
/// roll call, past and future, and ask for sightings for a minute.
#[test]
fn nor_through_two_that_stay_cut_off_whatever_the_cheaters_answer() {
    let mut bench = Bench::new(0);
    let saved = bench.sheet(1, 1);
    bench.send(&saved, 0..7);
    bench.deliver();
    assert!(bench.is_saved(&saved));
    set_up(&mut bench, [0, 1, 5, 6], false);
    bench.close(2..5);
    set_up(&mut bench, 2..5, false);
    set_up(&mut bench, [0, 1, 5, 6], true);

    let late = bench.sheet(0, 1);
    bench.send(&late, [0, 1, 5, 6]);
    for number in (0..600).chain([u64::MAX]) {
        for (cheater, honest) in [(0, 5), (0, 6), (1, 5), (1, 6)] {
            let call = RollCall {
                incarnation: 0,
                number,
            };
            let group = fixtures::sighting(
                &bench.ledger,
                SHARD,
                OperatorId(cheater),
                &[bench.stamp(&late)],
            );
            for message in [
                IntakeMessage::Open(call),
                IntakeMessage::Sighting(group.to_group()),
                IntakeMessage::WantSightings(vec![bench.stamp(&late)]),
            ] {
                let addressed = (OperatorId(cheater), OperatorId(honest), message);
                bench.in_flight.push(addressed);
            }
        }
        bench.wait(1);
    }
    set_up(&mut bench, 2..5, true);
    bench.log_takes_from = [0, 1, 5, 6].into();
    bench.close(CHEATERS);
    bench.wait(5);
    bench.log_takes_from = (0..7).collect();
    let agreed = bench.agreed();
    assert!(!agreed.contains(&bench.id(&late)), "the late sheet counts");
    assert!(agreed.contains(&bench.id(&saved)));
}

/// The network has kept answers that were meant for operator 6 before it restarted.
#[test]
fn an_answer_to_an_earlier_incarnations_roll_call_does_not_count() {
    for (incarnation, counts) in [(0, false), (1, true)] {
        let mut bench = Bench::new(0);
        bench.restart(6, 0, Start::Current);
        bench.deliver();
        bench.send(&bench.sheet(0, 1), [6]);
        bench.in_flight.clear();
        let call = RollCall {
            incarnation,
            number: 1,
        };
        for peer in (0..6).map(OperatorId) {
            let intake = &mut bench.nodes[6].intake;
            intake.receive(
                peer,
                IntakeMessage::Open(call),
                &bench.ledger,
                &mut bench.random,
            );
        }
        bench.drive(6);
        let is_sighting =
            |(_, _, it): &(_, _, IntakeMessage)| matches!(it, IntakeMessage::Sighting(_));
        assert_eq!(bench.in_flight.iter().any(is_sighting), counts);
    }
}

/// Only four operators are up, so no roll call passes.
#[test]
fn a_sheet_that_waits_for_a_roll_call_is_booked_when_a_fifth_is_back_or_the_window_gets_a_clock() {
    for gets_clock in [false, true] {
        let mut bench = Bench::new(0);
        set_up(&mut bench, 0..3, false);
        let sheet = bench.sheet(0, 1);
        bench.send(&sheet, 3..7);
        bench.wait(20);
        assert!(bench.tallies.is_empty());
        if gets_clock {
            let schedule = Schedule {
                round: 0,
                close: CLOSE,
                period: Duration::from_secs(20),
            };
            let change = Change::Reschedule {
                deployment: 0,
                schedule,
            };
            bench.log(&fixtures::motion(&bench.ledger, change));
        } else {
            set_up(&mut bench, [2], true);
        }
        bench.wait(RETRY_TICKS as usize);
        assert_eq!(bench.tallies[&bench.id(&sheet)].count(), 4);
    }
}

/// Operator 6 restarts. The cheaters tell it that they have closed, and never seal.
#[test]
fn two_cheaters_cannot_keep_a_restarted_operator_from_taking_bids() {
    let mut bench = Bench::new(0);
    set_up(&mut bench, CHEATERS, false);
    bench.restart(6, 0, Start::Current);
    let report = BookReport {
        your_incarnation: 1,
        asked_tick: 0,
        my_incarnation: 0,
        my_sheets: 0,
        rebuilding: false,
        recovering: false,
        your_sheets: 0,
        closed: true,
    };
    for cheater in CHEATERS.map(|it| OperatorId(it as u8)) {
        let intake = &mut bench.nodes[6].intake;
        let message = IntakeMessage::Report(report);
        intake.receive(cheater, message, &bench.ledger, &mut bench.random);
    }
    bench.deliver();
    let sheet = bench.sheet(0, 1);
    bench.send(&sheet, 2..7);
    bench.deliver();
    assert!(bench.is_saved(&sheet));
}

/// Operator 6 stood still over the close, and the sheet is the first thing that it reads.
#[test]
fn an_operator_that_has_stood_still_does_not_become_the_third_to_sight_a_late_sheet() {
    let mut bench = scheduled_bench();
    let late = bench.sheet(0, 1);
    let intake = &mut bench.nodes[6].intake;
    let lag = Duration::from_secs(300);
    intake.set_time(Instant::default() + lag, CLOSE + lag, &bench.ledger);
    bench.send(&late, [6]);
    let is_sighting =
        |(_, _, message): &(_, _, IntakeMessage)| matches!(message, IntakeMessage::Sighting(_));
    assert!(!bench.in_flight.iter().any(is_sighting));
}

/// A party's key is stolen, and the administrators revoke it while a round is open.
#[test]
fn cheaters_cannot_put_in_a_sheet_that_a_revoked_key_signs_afterwards() {
    for cheaters in [&CHEATERS[..1], &CHEATERS] {
        let mut bench = Bench::new(0);
        let genuine = bench.sheet(0, 1);
        bench.send(&genuine, 0..7);
        bench.deliver();
        let change = Change::Revoke {
            deployment: 0,
            party: party(0),
        };
        bench.log(&fixtures::motion(&bench.ledger, change));
        bench.wait(100);

        let thiefs = bench.sheet(0, 2);
        bench.send(&thiefs, cheaters.len()..7);
        assert_eq!(bench.refusals[&bench.id(&thiefs)], Refusal::NoMoreReceipts);
        smuggle(&mut bench, &thiefs, cheaters, ThirdSighting::None);

        // The log takes the cheaters' seals first, if anybody acks them.
        bench.log_takes_from = (0..5).collect();
        bench.close(0..7);
        bench.wait(5);
        bench.log_takes_from = (0..7).collect();
        let agreed = bench.agreed();
        assert!(agreed.contains(&bench.id(&genuine)));
        let counts = agreed.contains(&bench.id(&thiefs));
        assert!(!counts, "the thief's amendment counts");
    }
}

/// The party's next device has none of the receipts, and asks again.
#[test]
fn a_revoked_party_gets_receipts_again_for_a_sheet_that_the_party_seals_have() {
    let mut bench = Bench::new(0);
    let sheet = bench.sheet(0, 1);
    bench.send(&sheet, 0..7);
    bench.deliver();
    let change = Change::Revoke {
        deployment: 0,
        party: party(0),
    };
    bench.log(&fixtures::motion(&bench.ledger, change));
    bench.wait(100);
    bench.tallies.clear();
    bench.send(&sheet, 0..7);
    bench.deliver();
    assert!(bench.is_saved(&sheet));
    bench.close(0..7);
    assert!(bench.agreed().contains(&bench.id(&sheet)));
}

/// Operators 3 to 6 never saw the sheet, and cannot tell whether the books that have it are honest.
#[test]
fn a_sheet_that_one_honest_operator_took_in_time_can_count_through_any_book() {
    let mut bench = scheduled_bench();
    let option = bench.sheet(0, 1);
    set_up(&mut bench, 3..7, false);
    bench.send(&option, 0..3);
    bench.deliver();
    set_up(&mut bench, 2..3, false);
    set_up(&mut bench, 3..7, true);
    bench.close([0, 1, 3, 4, 5, 6]);
    assert!(bench.agreed().contains(&bench.id(&option)));
}

/// Five operators have the revocation, so the administrators have been told that it is in force.
/// Operator 6 is cut off from its control node, and its ledger is the one from before.
#[test]
fn two_cheaters_and_one_lagging_worker_cannot_put_in_a_revoked_partys_sheet() {
    let mut bench = scheduled_bench();
    let old_ledger = bench.ledger.clone();
    let change = Change::Revoke {
        deployment: 0,
        party: party(0),
    };
    bench.log(&fixtures::motion(&bench.ledger, change));
    bench.wait(10);

    let thiefs = bench.sheet(0, 1);
    let new_ledger = mem::replace(&mut bench.ledger, old_ledger);
    // The cheaters need do no more than go by the old ledger too.
    bench.send(&thiefs, [0, 1, 6]);
    bench.ledger = new_ledger;
    bench.deliver();

    bench.close(0..7);
    let counts = bench.agreed().contains(&bench.id(&thiefs));
    assert!(!counts, "the revoked party's later bid counts");
}
