//! The same quotas take longer in many small auctions, which only a listing or postings can bring about.

use super::*;

fn listing(auctions: usize) -> Change {
    Change::List {
        deployment: 1,
        round: 0,
        first: 0,
        parameters: vec![Vec::new(); auctions],
    }
}

#[test]
fn the_line_carries_the_default_quotas_in_small_auctions_too() {
    let (mut ledger, rule) = deployed_far(&source_of("market"), 600);
    admit(&mut ledger, &tidewaters_parties(), QuotaOptions::default());
    let deployment = &ledger.deployments()[1];
    let windows = Windows::of(deployment).unwrap();
    windows.check_listing(0, 2_000).unwrap();
    let bids = deployment.bounds(0, &[]).bids as usize;
    let is_accepted = |auctions: &usize| windows.check_listing(0, *auctions as u64).is_ok();
    let sizes = [32, 128, 512, 2_048, 4_096, 8_192, 16_384].map(|each| (bids / (2 * each), each));
    let longest = 2_000 + Vec::from_iter(2_001..4_000).partition_point(is_accepted);
    for (auctions, each) in sizes.into_iter().chain([(longest, bids / (2 * longest))]) {
        let seconds = of_round(&rule.engine, auctions, &[each; 2]).sent_bytes / (1000 * 125_000);
        assert!(
            seconds <= 600 || !is_accepted(&auctions),
            "the line cannot carry the default quotas in {auctions} auctions: {seconds} s"
        );
    }
}

#[test]
fn quotas_are_refused_that_an_open_rounds_listing_leaves_no_time_for() {
    let (mut ledger, _) = deployed_far(&source_of("market"), 600);
    enact(&mut ledger, listing(300_000));
    let parties = tidewaters_parties();
    let refusal = plan(&ledger.deployments()[1], &parties, QuotaOptions::default())
        .err()
        .unwrap();
    assert!(refusal.to_string().contains("300000 auctions"), "{refusal}");
    admit(&mut ledger, &parties, with_bids(70_000));
}

#[test]
fn the_default_quotas_of_a_short_window_leave_time_for_tidewaters_listing() {
    for example in ["lane", "capacity", "market", "tender"] {
        let (mut ledger, _) = deployed_far(&source_of(example), 60);
        admit(&mut ledger, &tidewaters_parties(), QuotaOptions::default());
        assert_eq!(overrun(&ledger), None);
        let windows = Windows::of(&ledger.deployments()[1]).unwrap();
        for listed in [1, 100, 1_000, 2_000] {
            windows.check_listing(0, listed).unwrap();
        }
    }
}
