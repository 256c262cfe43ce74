//! Markets with too many parties to divide the capacity among them.

use super::*;
use bulkhead_intake::{Loans, Summary};
use bulkhead_primitives::{AuctionId, Window};
use bulkhead_protocol::sheet::Bid;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

fn members(role: u8, numbers: std::ops::Range<u32>) -> Vec<Party> {
    numbers.map(|number| Party { role, number }).collect()
}

#[test]
fn newcomers_take_half_of_a_traders_quota_at_most_however_many_they_are() {
    let (mut ledger, _) = deployed_far(&source_of("lane"), 600);
    admit(&mut ledger, &tidewaters_parties(), QuotaOptions::default());
    let standing = |ledger: &Ledger| {
        let deployment = &ledger.deployments()[1];
        let trader = deployment.admission(first_carriers(1)[0]).unwrap();
        (trader.quota(2).unwrap(), deployment.pool(2))
    };
    let (before, _) = standing(&ledger);
    admit(&mut ledger, &members(0, 40..5_040), QuotaOptions::default());
    let (after, pool) = standing(&ledger);
    assert!(2 * after.sheets >= before.sheets && 2 * after.bids >= before.bids);
    assert!(
        after.borrows && pool.sheets > 10 * before.sheets && pool.bids > 10 * before.bids,
        "{pool:?}"
    );
    admit(
        &mut ledger,
        &members(0, 5_040..20_000),
        QuotaOptions::default(),
    );
    assert_eq!(standing(&ledger), (after, pool));
}

#[test]
fn the_line_carries_all_of_the_pool_within_a_window() {
    let (mut ledger, rule) = deployed_for(&source_of("lane"), 60, "60", "100");
    admit(&mut ledger, &first_carriers(2_000), QuotaOptions::default());
    let deployment = &ledger.deployments()[1];
    assert!(deployment.pool(0).bids > 100_000);
    let auctions = deployment.bounds(0, &[]).bids as usize / 200;
    let seconds = of_round(&rule.engine, auctions, &[1, 200]).sent_bytes / (100 * 125_000);
    assert!(seconds <= 60, "{seconds} s");
}

/// Draws members of which the one of rank r is as busy as r to the power of `-skew`.
fn uneven(parties: Vec<Party>, skew: f64) -> impl Fn(&mut StdRng) -> Party {
    let mut total = 0.0;
    let sums = Vec::from_iter((1..=parties.len()).map(|rank| {
        total += (rank as f64).powf(-skew);
        total
    }));
    move |random| {
        let point = random.random_range(0.0..total);
        parties[sums.partition_point(|sum| *sum < point)]
    }
}

/// A national spot market's sheets, in no order: 400 brokers with 200 sheets each, and 87,600 truckers and
/// 12,000 shippers with a sheet for each bid. 60,000 truckers bid in auction 0. One bid in 16 is amended.
fn national_round(auctions: AuctionId) -> Vec<(Party, Vec<Bid>)> {
    let mut random = StdRng::seed_from_u64(0);
    let mut carriers = members(0, 0..440_000);
    carriers.shuffle(&mut random);
    let broker = uneven(carriers[..400].to_vec(), 0.6);
    let trucker = uneven(carriers[400..88_000].to_vec(), 0.3);
    let shipper = uneven(members(1, 0..12_000), 0.7);
    let mut sheets = Vec::new();
    let mut of_brokers = BTreeMap::<(Party, u8), Vec<Bid>>::new();
    for auction in 0..auctions {
        let mut slots = BTreeMap::<Party, u8>::new();
        let mut bid = |party| Bid {
            auction,
            input: 0,
            slot: *slots
                .entry(party)
                .and_modify(|it| *it = it.saturating_add(1))
                .or_default(),
            version: 1,
            withdrawn: false,
        };
        let heat = if auction % 1_000 == 0 { 30 } else { 1 };
        let mut small = vec![shipper(&mut random)];
        small.extend((0..18 * heat).map(|_| trucker(&mut random)));
        if auction == 0 {
            small.extend(&carriers[400..60_400]);
        }
        sheets.extend(small.into_iter().map(|party| (party, vec![bid(party)])));
        for _ in 0..180 * heat {
            let party = broker(&mut random);
            let sheet = of_brokers.entry((party, random.random_range(0..200)));
            sheet.or_default().push(bid(party));
        }
    }
    sheets.extend(
        of_brokers
            .into_iter()
            .map(|((party, _), bids)| (party, bids)),
    );
    sheets.shuffle(&mut random);
    sheets
}

#[test]
fn half_a_million_parties_fit_the_defaults_and_borrow_all_that_five_national_rounds_at_once_need() {
    const SHARDS: u16 = 12;
    const AUCTIONS: u32 = 250_000;
    let arguments = ["deploy", "--for-rtt-ms", "60"];
    let (mut ledger, _) = deployed_with(&source_of("lane"), 600, &arguments, SHARDS.into());
    let parties = [members(0, 0..440_000), members(1, 0..60_000)].concat();
    admit(&mut ledger, &parties, QuotaOptions::default());
    let deployment = &ledger.deployments()[1];
    assert!(deployment.postings_quota(0) + u64::from(AUCTIONS) <= deployment.auctions_max(0));
    assert_eq!(overrun(&ledger), None);

    let pool = deployment.lendable(0);
    println!(
        "{:?}, of which each operator lends {pool:?}",
        deployment.capacity()
    );
    let mut loans = Vec::from_iter((0..SHARDS).map(|_| Loans::new(pool)));
    let header = fixtures::header(Window::first(1).shard(0), parties[0], 1);
    let mut sheet = fixtures::sheet(&ledger, header);
    let mut sent = BTreeMap::<Party, (u64, u64)>::new();
    for (party, bids) in national_round(AUCTIONS) {
        sheet.header.party = party;
        sheet.header.bids = bids;
        let bids = &sheet.header.bids;
        let quota = deployment.admission(party).unwrap().quota(0).unwrap();
        let summary = Summary {
            // A shipper also posts as many loads for the next round.
            postings: party.role.into(),
            ..Summary::of(&sheet, SHARDS)
        };
        let home = &mut loans[usize::from(
            deployment
                .program
                .first_sharding()
                .intake_shard(party)
                .index(),
        )];
        assert!(home.lend(&summary, bids, quota), "{party:?}");
        let (sheets, all_bids) = sent.entry(party).or_default();
        *sheets += 1;
        *all_bids += bids.len() as u64;
        let ceiling = deployment.ceiling_of(quota, 0);
        assert!(*sheets <= ceiling.sheets && *sheets * u64::from(party.role) <= ceiling.postings);
    }
    assert!(sent.values().any(|(_, bids)| *bids >= 5 * 300_000));
}
