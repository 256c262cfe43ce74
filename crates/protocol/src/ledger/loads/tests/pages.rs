//! What the pages of a report carry, and what they cost.

use super::*;
use crate::{limits::Capacity, load::TermsRow};

fn with_terms(inputs: &[u8], ask: Ask) -> Ask {
    Ask {
        inputs: inputs.to_vec(),
        ..ask
    }
}

#[test]
fn the_listing_has_the_terms_of_each_new_load_with_their_place_in_their_pad() {
    let mut ledger = postable(1, None);
    agree(&mut ledger, 0);
    let first = [
        with_terms(&[0], posting(1, 5, 1, Some(1))),
        with_terms(&[1], posting(1, 6, 1, Some(1))),
        with_terms(&[0, 1], posting(1, 7, 1, Some(1))),
        with_terms(&[1], posting(1, 8, 1, Some(1))),
    ];
    let changes = [posting(1, 6, 2, Some(2)), posting(1, 8, 2, None)];
    let sheets = [&first[..], &changes].map(|it| sheet_of(&ledger, shard(0, 0), party(1), it));
    let header = sheets[0].header.digest(ledger.roster().genesis());
    let report = report_on(&ledger, sheets.into());
    submit_report(&mut ledger, shard(0, 0), &report);

    let row = |load, input, offset: u8| TermsRow {
        load,
        input,
        offset: offset.into(),
        plaintext: Bytes::new(),
        ciphertext: (offset..offset + 4).collect(),
    };
    let [sealed] = &deployment(&ledger).loads_of(1).unwrap().terms[..] else {
        panic!("one sheet has terms");
    };
    assert_eq!((sealed.party, sealed.header), (party(1), header));
    // A change has only the terms that come with it.
    assert_eq!(sealed.rows, [row(1, 0, 0), row(3, 0, 8), row(3, 1, 12)]);
}

/// A round of 50,000 loads, of which each shipper posts so many in one sheet. Seven in eight were awarded
/// in the round before.
fn full_round(each: u64, inputs: &[u8]) -> (Ledger, RoundReport) {
    let unlimited = |it: &mut Program| {
        it.capacity = Capacity::UNLIMITED;
        it.form.party_words = vec![0];
    };
    let ledger = postable_with(1, None, Quota::UNLIMITED, unlimited);
    let mut report = RoundReport::default();
    for shipper in 0..50_000 / each {
        let references = shipper * each..(shipper + 1) * each;
        let asks = references.map(|it| with_terms(inputs, posting(0, it, VERSION, Some(miles(it)))));
        let sheet = sheet_of(&ledger, shard(0, 0), party(0), &Vec::from_iter(asks));
        for mut row in report_on(&ledger, vec![sheet]).rows {
            row.party = party(shipper as u32);
            row.post.as_mut().unwrap().offer.parameters[0] = row.party.to_word();
            report.rows.push(row);
        }
    }
    for auction in (0..50_000).filter(|auction| auction % 8 > 0) {
        let winner = Some(party(auction * 10));
        report.run_ends.push((auction, RunEnd::Awarded(winner)));
    }
    (ledger, report)
}

/// The first of a range that was reserved at a height of 100,000.
const VERSION: u64 = (100_000 << 32) + (1 << 16) + 1;

fn miles(reference: u64) -> u64 {
    50 + reference * 7 % 2_500
}

/// What format 12 put into the log for such a round. It had neither the terms nor the awards.
fn bytes_of_postings(report: &RoundReport) -> usize {
    let mut bytes = 0;
    for (reference, row) in (0_u64..).zip(&report.rows) {
        let parameters = &row.post.as_ref().unwrap().offer.parameters;
        bytes += codec::encoded_bytes(&(row.party, reference, VERSION, 0_u8, parameters));
    }
    bytes
}

#[test]
fn fifty_thousand_loads_come_back_whole_and_cost_the_log_no_more_than_postings_did() {
    for (each, inputs) in [(10, &[][..]), (10, &[1]), (50, &[1]), (1, &[]), (1, &[1])] {
        let (ledger, report) = full_round(each, inputs);
        let form = &deployment(&ledger).program.form;
        let pages = report.pages(shard(0, 0), form);
        let mut unpacked = RoundReport::default();
        pages.iter().for_each(|it| unpacked.add_page(&it.bytes, form));
        assert!(unpacked == report);

        let bytes: usize = pages.iter().map(|page| page.bytes.len()).sum();
        let before = bytes_of_postings(&report);
        println!("{each} a sheet, terms {inputs:?}: {bytes} bytes, and {before} before");
        // A sheet of one load states for itself all that others share.
        assert!(bytes <= before || each == 1);
    }
}

#[test]
fn no_page_makes_the_ledger_panic() {
    let (ledger, mut report) = full_round(50_000, &[1]);
    report.rows.truncate(5);
    report.run_ends.truncate(5);
    let form = &deployment(&ledger).program.form;
    let page = &report.pages(shard(0, 0), form)[0].bytes;
    for (index, byte) in (0..page.len()).flat_map(|it| [0, 1, 0x7f, 0xff].map(|byte| (it, byte))) {
        let mut damaged = page.to_vec();
        damaged[index] = byte;
        let mut unpacked = RoundReport::default();
        unpacked.add_page(&damaged, form);
        assert!(unpacked.rows.len() <= report.rows.len());
        deployment(&ledger).clone().list_loads(unpacked);
    }
}
