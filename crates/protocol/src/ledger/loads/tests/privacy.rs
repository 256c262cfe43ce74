//! What a private load's id shows to others.

use super::*;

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
