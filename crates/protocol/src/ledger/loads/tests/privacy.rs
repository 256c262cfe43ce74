//! What a private load's id, and the sheet that it came in, show to others.

use super::*;
use crate::sheet::LoadExcerpt;

fn with_networks() -> Ledger {
    postable_with(1, None, QUOTA, |program| {
        program.form.inputs[0].barred_by.poster = true;
    })
}

/// Each of three posters has an open load, and so many private ones. Gives the posters of the round's auctions,
/// and whether each is open.
fn listing(mut ledger: Ledger, private: [u64; 3]) -> Vec<(u32, bool)> {
    let mut asks = Vec::new();
    for (poster, count) in (0..).zip(private) {
        asks.extend((0..=count).map(|reference| Ask {
            network: (reference > 0).then_some("core"),
            ..posting(poster, reference, 1, Some(3))
        }));
    }
    agree(&mut ledger, 0);
    submit(&mut ledger, shard(0, 0), &asks);
    let listed = deployment(&ledger).loads_of(1).unwrap();
    assert!(listed.runs.iter().map(|it| it.id).eq(1..=asks.len() as u64));
    let runs = (0..).zip(&listed.runs);
    runs.map(|(auction, run)| (run.poster.number, !listed.networks.contains_key(&auction)))
        .collect()
}

#[test]
fn the_gaps_between_loads_count_no_posters_private_ones() {
    let mut ledger = with_networks();
    assert_eq!(
        listing(ledger.clone(), [1, 0, 0]),
        [(0, true), (0, false), (1, true), (2, true)]
    );
    raise_protocol(&mut ledger);
    let mut are_grouped = Vec::new();
    for split in [[2, 2, 1], [1, 2, 2], [2, 1, 2]] {
        let listed = listing(ledger.clone(), split);
        assert_eq!(listed[5..], [(0, true), (1, true), (2, true)]);
        // Otherwise a carrier in the networks of the first and the last would count those of the second.
        are_grouped.push(listed[..5].is_sorted());
    }
    assert!(are_grouped.contains(&false));
}

fn sheet_with_a_row_tree(ledger: &Ledger, loads: u64) -> Sheet {
    let asks = Vec::from_iter((1..=loads).map(|it| posting(0, it, 1, Some(3))));
    let Sheet {
        mut header, sealed, ..
    } = sheet_of(ledger, shard(0, 0), party(0), &asks);
    header.has_row_tree = true;
    let genesis = ledger.roster().genesis();
    Sheet::sign(header, sealed, genesis, &bidder_key(party(0)))
}

#[test]
fn a_sheet_with_a_row_tree_waits_for_protocol_15() {
    let mut ledger = with_networks();
    let sheet = sheet_with_a_row_tree(&ledger, 2);
    assert_eq!(codec::decode(&codec::encode(&sheet)), Ok(sheet.clone()));
    assert_eq!(
        sheet.clone().inspect(&ledger).err(),
        Some(Refusal::NotReady)
    );
    raise_protocol(&mut ledger);
    assert!(sheet.inspect(&ledger).is_ok());
}

#[test]
fn an_excerpt_leads_to_its_sheets_id_and_does_not_count_the_other_rows() {
    let ledger = with_networks();
    let roster = ledger.roster();
    let sizes = [1, 9].map(|loads| {
        let sheet = sheet_with_a_row_tree(&ledger, loads);
        assert_eq!(LoadExcerpt::of(&sheet, &77.into()), None);
        let mut excerpt = LoadExcerpt::of(&sheet, &loads.into()).unwrap();
        assert_eq!(excerpt.sheet_id(roster), Some(sheet.id_in(roster)));
        excerpt.rows[0].version += 1;
        assert_ne!(excerpt.sheet_id(roster), Some(sheet.id_in(roster)));
        codec::encoded_bytes(&excerpt)
    });
    // The leaf's random place takes one to three bytes.
    assert!(sizes[0].abs_diff(sizes[1]) <= 2);
}

#[test]
fn a_row_tree_leaves_no_part_of_a_sheet_unsigned() {
    let ledger = with_networks();
    let sheet = sheet_with_a_row_tree(&ledger, 3);
    let changes: [fn(&mut Sheet); 9] = [
        |sheet| sheet.header.has_row_tree = false,
        |sheet| sheet.header.loads.swap(0, 1),
        |sheet| sheet.header.loads.truncate(2),
        |sheet| sheet.header.loads[2].offer = None,
        |sheet| sheet.header.epoch += 1,
        |sheet| sheet.header.party.number += 1,
        |sheet| sheet.header.series = Some(Box::default()),
        |sheet| sheet.header.clear = vec![1].into(),
        |sheet| sheet.sealed = vec![1].into(),
    ];
    for change in changes {
        let mut changed = sheet.clone();
        change(&mut changed);
        assert_ne!(changed.id_in(ledger.roster()), sheet.id_in(ledger.roster()));
    }
}
