//! What the pages of a report carry, and what they cost.

use super::*;
use crate::{
    limits::Capacity,
    load::{CarriedPosting, CarriedRows, PostingId, Terms, TermsRow},
};
use bulkhead_mpc_core::PadStart;
use rand::{RngExt, SeedableRng, distr::weighted::WeightedIndex, rngs::StdRng};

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
    assert_eq!(
        (sealed.party, sealed.pad),
        (party(1), PadStart::of(&header))
    );
    // A change has only the terms that come with it.
    assert_eq!(sealed.rows, [row(1, 0, 0), row(3, 0, 8), row(3, 1, 12)]);
}

/// A round of the nation's market. Each of so many shippers posts its share of 50,000 loads in one sheet,
/// and a few have most of them. Seven in eight of the round before were awarded, among 88,000 carriers.
fn full_round(shippers: u32, inputs: &[u8]) -> (Ledger, RoundReport, Vec<Sheet>) {
    let ledger = postable_with(1, None, Quota::UNLIMITED, |it| {
        it.capacity = Capacity::UNLIMITED;
        it.form.party_words = vec![0];
        // As in `lane`.
        it.form.inputs[1].ciphertext_bytes = 5;
    });
    let mut random = StdRng::seed_from_u64(1);
    let weights = (1..=shippers).map(|rank| f64::from(rank).powf(-0.7));
    let weights = WeightedIndex::new(weights).unwrap();
    let mut references = BTreeMap::<u32, Vec<u64>>::new();
    for reference in 0..50_000 {
        let shipper = random.sample(&weights) as u32;
        references.entry(shipper).or_default().push(reference);
    }
    let mut report = RoundReport::default();
    let mut sheets = Vec::new();
    for (shipper, own) in references {
        // The first of a range that was reserved at some height of the log in this round.
        let version = (random.random_range(100_000..100_200) << 32) + (1 << 16) + 1;
        let ask = |reference| posting(0, reference, version, Some(random.random_range(80..2_800)));
        let asks = own.into_iter().map(ask).map(|it| with_terms(inputs, it));
        let sheet = sheet_of(&ledger, shard(0, 0), party(0), &Vec::from_iter(asks));
        sheets.push(sheet.clone());
        for mut row in report_on(&ledger, vec![sheet]).rows {
            row.party = party(shipper);
            row.post.as_mut().unwrap().offer.parameters[0] = row.party.to_word();
            report.rows.push(row);
        }
    }
    for auction in (0..50_000).filter(|auction| auction % 8 > 0) {
        let winner = Some(party(random.random_range(0..88_000)));
        report.run_ends.push((auction, RunEnd::Awarded(winner)));
    }
    (ledger, report, sheets)
}

/// What format 12 put into the log for such a round. It had neither the terms nor the awards.
fn bytes_of_postings(report: &RoundReport) -> usize {
    let mut bytes = 0;
    for row in &report.rows {
        let post = row.post.as_ref().unwrap();
        let reference: u64 = row.reference.as_str().parse().unwrap();
        let stands = (0_u8, &post.offer.parameters);
        bytes += codec::encoded_bytes(&(row.party, reference, post.version, stands));
    }
    bytes
}

/// What format 12 sent for the same loads: a sheet of their terms, and then one of the postings.
fn bytes_of_former_sheets(sheet: &Sheet) -> usize {
    let [mut postings, mut terms] = [(); 2].map(|()| CarriedRows::default());
    for row in &sheet.header.loads {
        let reference = row.reference.as_str().parse().unwrap();
        let parameters = row.offer.as_ref().unwrap().parameters.clone();
        let posting = PostingId::new(reference, row.version, &parameters);
        terms
            .terms
            .extend(row.inputs().iter().map(|&input| Terms { posting, input }));
        postings.postings.push(CarriedPosting {
            reference,
            version: row.version,
            parameters: Some(parameters),
        });
    }
    let mut empty = sheet.clone();
    empty.header.loads.clear();
    empty.sealed.clear();
    let bytes_with = |rows: &CarriedRows| codec::encoded_bytes(&(&empty, rows)) - 2;
    let of_terms = (!terms.terms.is_empty()).then(|| bytes_with(&terms) + sheet.sealed.len());
    bytes_with(&postings) + of_terms.unwrap_or(0)
}

#[test]
fn fifty_thousand_loads_come_back_whole_and_cost_no_more_than_postings_did() {
    for inputs in [&[][..], &[1]] {
        let (ledger, report, sheets) = full_round(12_000, inputs);
        let form = &deployment(&ledger).program.form;
        let pages = report.pages(shard(0, 0), form);
        let mut unpacked = RoundReport::default();
        pages
            .iter()
            .for_each(|it| unpacked.add_page(&it.bytes, form));
        assert!(unpacked == report);

        let log: usize = pages.iter().map(|page| page.bytes.len()).sum();
        let former_log = bytes_of_postings(&report);
        let sent: usize = sheets.iter().map(codec::encoded_bytes).sum();
        let formerly_sent: usize = sheets.iter().map(bytes_of_former_sheets).sum();
        println!("terms {inputs:?}: log {former_log} -> {log}, sheets {formerly_sent} -> {sent}");
        assert!(log <= former_log);
        assert!(log + sent <= former_log + formerly_sent);
    }
}

#[test]
fn any_reference_comes_back_whole_after_any_other() {
    let references = [
        "0",
        "00",
        "7",
        "007",
        "70",
        "PO-",
        "PO-0",
        "PO-0099",
        "PO-0100",
        "PO-4711",
        "PO-91234",
        "PO-4711-b",
        "é9",
        "è10",
        "-5",
        "+5",
        "9223372036854775807",
        "9223372036854775808",
    ];
    let (ledger, mut report, _) = full_round(1, &[1]);
    report.rows.truncate(2);
    report.run_ends.clear();
    let form = &deployment(&ledger).program.form;
    for pair in references
        .iter()
        .flat_map(|one| references.map(|other| [*one, other]))
    {
        for (row, text) in report.rows.iter_mut().zip(pair) {
            row.reference = text.parse().unwrap();
        }
        let mut unpacked = RoundReport::default();
        unpacked.add_page(&report.pages(shard(0, 0), form)[0].bytes, form);
        assert_eq!(unpacked, report);
    }
}

#[test]
fn no_page_makes_the_ledger_panic() {
    let (ledger, mut report, _) = full_round(1, &[1]);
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
        deployment(&ledger)
            .clone()
            .list_loads(unpacked, ledger.protocol());
    }
}
