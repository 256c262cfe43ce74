//! Sheets that come together, and sightings that many of them share.

use super::{slow_clock::scheduled_bench, *};
use bulkhead_primitives::Digest;
use bulkhead_protocol::sighting::are_all_sighted;
use rand::seq::SliceRandom;

/// Every bidder's whole quota.
fn many_sheets(bench: &Bench) -> Vec<Sheet> {
    let of = |bidder| (0..fixtures::QUOTA.sheets).map(move |version| bench.sheet(bidder, version));
    (0..fixtures::BIDDERS).flat_map(of).collect()
}

fn ids(bench: &Bench, sheets: &[Sheet]) -> Vec<Stamp> {
    sheets.iter().map(|sheet| bench.stamp(sheet)).collect()
}

fn sighting(bench: &Bench, signer: u8, ids: &[SheetId]) -> (OperatorId, IntakeMessage) {
    let signer = OperatorId(signer);
    let group = fixtures::sighting(&bench.ledger, SHARD, signer, ids).to_group();
    (signer, IntakeMessage::Sighting(group))
}

/// At operator 0.
fn beat(bench: &mut Bench, sheets: &[Sheet], messages: Vec<(OperatorId, IntakeMessage)>) {
    let intake = &mut bench.nodes[0].intake;
    let arrival = |sheet: &Sheet| Arrival {
        sheet: sheet.clone().inspect(&bench.ledger).unwrap(),
        read_at: intake.outages.now(),
    };
    let arrivals = sheets.iter().map(arrival).collect();
    intake.offer(arrivals, &bench.ledger, &mut bench.random);
    for (from, message) in messages {
        intake.receive(from, message, &bench.ledger, &mut bench.random);
    }
    bench.drive(0);
}

/// The sheets that operator 0 hands over, whose sightings must hold.
fn fetch(bench: &mut Bench, ids: &[SheetId]) -> usize {
    bench.in_flight.clear();
    let request = (OperatorId(1), IntakeMessage::WantSheets(ids.to_vec()));
    beat(bench, &[], vec![request]);
    let mut count = 0;
    for (_, _, message) in &bench.in_flight {
        if let IntakeMessage::Sheets(sheets) = message {
            let claims = sheets
                .iter()
                .map(|it| (bench.stamp(&it.sheet), &it.sightings[..]));
            assert!(are_all_sighted(
                claims,
                SHARD,
                bench.ledger.roster(),
                &mut rand::rng()
            ));
            count += sheets.len();
        }
    }
    count
}

fn disk_bytes(bench: &Bench) -> usize {
    bench.nodes[0].disk.iter().map(Bytes::len).sum()
}

#[test]
fn a_forgery_in_a_beat_costs_no_other_sheet_its_receipt() {
    let mut bench = scheduled_bench();
    let mut sheets = many_sheets(&bench);
    sheets[45].signature = sheets[44].signature;
    let ids = ids(&bench, &sheets);
    let messages = [1, 2].map(|signer| sighting(&bench, signer, &ids));
    beat(&mut bench, &sheets, messages.into());
    let forged = bench.id(&sheets[45]);
    assert_eq!(bench.refusals, [(forged, Refusal::BadSignature)].into());
    assert!(bench.tallies.len() == 79 && !bench.tallies.contains_key(&forged));
    let intake = &mut bench.nodes[0].intake;
    let shown = intake.signed_sheets_of(party(2), 0, &bench.ledger, &mut bench.random);
    assert_eq!(shown.unwrap().len(), 19);
}

/// Each signer groups the sheets in its own way, among sheets that never come, and says it all twice.
#[test]
fn every_sheet_can_be_proved_however_its_sightings_were_grouped_and_after_a_restart_or_a_move() {
    for seed in 0..20 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut bench = scheduled_bench();
        let sheets = many_sheets(&bench);
        let ids = ids(&bench, &sheets);
        let mut beats: Vec<_> = sheets.chunks(9).map(|it| (it, Vec::new())).collect();
        for signer in [3, 3, 5, 5, 6, 6] {
            let mut named = ids.clone();
            named.extend((0..30).map(|it| Digest::of("phantom", &it)));
            named.shuffle(random);
            for group in named.chunks(random.random_range(1..50)) {
                let number = random.random_range(0..beats.len());
                beats[number].1.push(sighting(&bench, signer, group));
            }
        }
        for (sheets, messages) in beats {
            beat(&mut bench, sheets, messages);
        }
        assert_eq!((bench.tallies.len(), fetch(&mut bench, &ids)), (80, 80));

        let journal = bench.nodes[0].disk.clone();
        bench.restart(0, journal.len(), RESTARTED);
        assert_eq!(fetch(&mut bench, &ids), 80);

        // The heir has one of the sheets already, so it numbers them all differently.
        bench.restart(0, 0, Start::Rebuilding);
        let heir = &mut bench.nodes[0].intake;
        heir.plant(&sheets[70], &bench.ledger);
        heir.inherit(&[journal], Start::Restarted, &bench.ledger);
        bench.drive(0);
        bench.restart(0, usize::MAX, RESTARTED);
        assert_eq!(fetch(&mut bench, &ids), 80);
    }
}

#[test]
fn one_signer_counts_once_and_takes_no_room_by_repeating_a_sheet() {
    let mut bench = scheduled_bench();
    let sheet = bench.sheet(0, 1);
    let id = bench.stamp(&sheet);
    let messages = [SIGHTING_SHEETS_MAX, 2, 1].map(|times| sighting(&bench, 6, &vec![id; times]));
    beat(&mut bench, &[sheet], messages.into());
    bench.wait(1);
    assert!(bench.tallies.is_empty());
    assert!((1..700).contains(&disk_bytes(&bench)));
}

#[test]
fn a_forged_sighting_that_came_ahead_of_its_sheet_neither_counts_nor_hides_a_true_one() {
    for (honest_peers, receipts) in [(1, 0), (2, 1)] {
        let mut bench = scheduled_bench();
        let sheet = bench.sheet(0, 1);
        let ids = [bench.stamp(&sheet)];
        let (_, forged) = sighting(&bench, 4, &ids);
        let mut messages = vec![(OperatorId(5), forged.clone()), (OperatorId(6), forged)];
        messages.extend((1..=honest_peers).map(|signer| sighting(&bench, signer, &ids)));
        beat(&mut bench, &[], messages);
        beat(&mut bench, &[sheet], Vec::new());
        assert_eq!(
            (bench.tallies.len(), fetch(&mut bench, &ids)),
            (receipts, receipts)
        );
    }
}

#[test]
fn a_peer_that_asks_for_one_sheet_of_a_large_group_pays_for_its_trees() {
    let mut bench = scheduled_bench();
    let sheets = many_sheets(&bench);
    let ids = ids(&bench, &sheets);
    let messages = [1, 2].map(|signer| sighting(&bench, signer, &ids));
    beat(&mut bench, &sheets, messages.into());
    let served: usize = (0..1000).map(|_| fetch(&mut bench, &ids[..1])).sum();
    // Three trees of 80 leaves are 15 KiB of hashing, and a tick allows 2 MiB of repeats.
    assert!((100..140).contains(&served), "it got {served}");
}

#[test]
fn a_backlog_puts_off_the_request_for_sightings_for_a_second_at_most() {
    for (has_backlog, first_tick) in [(true, 10), (false, RETRY_TICKS)] {
        let mut bench = scheduled_bench();
        let sheet = bench.sheet(0, 1);
        beat(&mut bench, &[sheet], Vec::new());
        let intake = &mut bench.nodes[0].intake;
        let is_request =
            |it: &Effect| matches!(it, Effect::ToPeer(_, IntakeMessage::WantSightings(_)));
        let asked_at = (1..50).find(|_| {
            if has_backlog {
                intake.note_backlog();
            }
            intake.tick(&bench.ledger);
            intake.effects().iter().any(is_request)
        });
        assert_eq!(asked_at, Some(first_tick));
    }
}
