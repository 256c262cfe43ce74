//! Parties go beyond their quotas, and some try to take all of the pool.

use super::*;
use crate::{Loans, Summary};
use bulkhead_protocol::{
    fixtures::{bidder_key, header, motion},
    limits::{Capacity, Pool, Quota},
    motion::{Bidder, Change},
    sheet::Bid,
};
use std::ops::Range;

const BASIC: Quota = Quota {
    bids: 4,
    sheets: 1,
    slots: 1,
    postings: 0,
    borrows: true,
    is_default: false,
};
/// One party may borrow eight sheets, and each operator lends three slots of an auction.
const POOL: Pool = Pool {
    bids: 1_000,
    sheets: 32,
    slots: 18,
    postings: 0,
};
const TRADER: u32 = 10;
const FLOODERS: Range<u32> = 11..17;

fn bench_with_pool() -> Bench {
    let mut bench = Bench::new(0);
    let capacity = Some(Capacity {
        pool: POOL,
        ..Capacity::UNLIMITED
    });
    let bidder = |party| Bidder {
        party,
        key: bidder_key(party).public().clone(),
        quota: BASIC,
    };
    let bidders = (TRADER..FLOODERS.end).map(party).map(bidder).collect();
    for change in [
        Change::Limit {
            deployment: 0,
            capacity,
            roles: Vec::new(),
            quotas: Vec::new(),
        },
        Change::Admit {
            deployment: 0,
            bidders,
        },
    ] {
        bench.ledger.apply(&motion(&bench.ledger, change)).unwrap();
    }
    bench
}

/// Sends a sheet with each version, and gives those that are saved.
fn send_all(bench: &mut Bench, parties: Range<u32>, versions: Range<u64>) -> BTreeSet<SheetId> {
    let mut saved = BTreeSet::new();
    for party in parties {
        for version in versions.clone() {
            let sheet = bench.sheet(party, version);
            bench.submit(&sheet, 0..7);
            if bench.is_saved(&sheet) {
                saved.insert(bench.id(&sheet));
            } else {
                assert_eq!(bench.refusals[&bench.id(&sheet)], Refusal::NothingToLend);
            }
        }
    }
    saved
}

fn trade(bench: &mut Bench, versions: Range<u64>) -> usize {
    send_all(bench, TRADER..TRADER + 1, versions).len()
}

#[test]
fn an_empty_pool_costs_no_party_its_own_quota() {
    let mut bench = bench_with_pool();
    let saved = send_all(&mut bench, FLOODERS, 0..20);
    assert_eq!(saved.len(), FLOODERS.len() + POOL.sheets as usize);
    assert_eq!(trade(&mut bench, 0..3), 1);
    bench.close(0..7);
    assert!(bench.agreed().is_superset(&saved));
}

#[test]
fn borrowed_sheets_outlive_every_disk_and_are_not_lent_again() {
    let mut bench = bench_with_pool();
    let saved = send_all(&mut bench, FLOODERS, 0..20);
    for operator in 0..7 {
        bench.restart(operator, 0, Start::Rebuilding);
        bench.wait(20);
        assert!(!bench.nodes[operator].intake.is_recovering());
    }
    assert_eq!(send_all(&mut bench, FLOODERS, 20..22).len(), 0);
    bench.close(0..7);
    assert_eq!(bench.agreed(), saved);
}

#[test]
fn what_a_party_has_borrowed_is_kept_for_it_once_and_then_lapses() {
    let after = |earlier: &mut Bench| {
        earlier.close(0..7);
        let mut bench = bench_with_pool();
        for (node, before) in bench.nodes.iter_mut().zip(&mut earlier.nodes) {
            node.intake.renew(before.intake.take_leases().unwrap());
        }
        send_all(&mut bench, FLOODERS, 0..20);
        bench
    };
    let mut first = bench_with_pool();
    assert_eq!(trade(&mut first, 0..6), 6);
    let mut second = after(&mut first);
    assert_eq!(trade(&mut second, 0..9), 6);
    let mut idle = after(&mut second);
    assert_eq!(trade(&mut after(&mut idle), 0..9), 1);
}

#[test]
fn a_party_can_withdraw_all_that_it_has_borrowed_from_a_pool_that_is_empty() {
    let mut bench = bench_with_pool();
    assert_eq!(trade(&mut bench, 0..9), 9);
    send_all(&mut bench, FLOODERS, 0..20);
    let mut header = header(SHARD, party(TRADER), 100);
    let withdrawal = |slot| Bid {
        slot,
        withdrawn: true,
        ..header.bids[0]
    };
    header.bids = (0..9).map(withdrawal).collect();
    let key = bidder_key(party(TRADER));
    let sheet = Sheet::sign(header, Bytes::new(), bench.ledger.roster().genesis(), &key);
    bench.submit(&sheet, 0..7);
    assert!(bench.is_saved(&sheet));
}

#[test]
fn an_auction_lends_only_its_slots_and_an_amendment_takes_none() {
    let mut bench = bench_with_pool();
    let mut is_saved = |number, slot, version| {
        let mut header = header(SHARD, party(number), version);
        header.bids[0].slot = slot;
        let sheet = bulkhead_protocol::fixtures::sheet(&bench.ledger, header);
        bench.submit(&sheet, 0..7);
        bench.is_saved(&sheet)
    };
    assert!(is_saved(11, 2, 1) && is_saved(12, 1, 1) && is_saved(11, 2, 2));
    assert!(!is_saved(13, 1, 1) && is_saved(13, 0, 1));
}

#[test]
fn it_takes_hundreds_of_flooders_to_deny_a_modest_loan_and_thousands_for_a_small_one() {
    let mut loans = Loans::new(Pool {
        bids: 1 << 30,
        sheets: 400_000,
        ..POOL
    });
    let mut summary = Summary::of(&Bench::new(0).sheet(0, 1), 1);
    let mut borrow = |number, wanted| {
        summary.party = party(number);
        (0..wanted)
            .take_while(|_| loans.lend(&summary, &[], BASIC))
            .count()
    };
    for flooder in 2..500 {
        borrow(flooder, 16_000);
    }
    assert_eq!(borrow(0, 256), 256);
    for flooder in 500..6_000 {
        borrow(flooder, 16_000);
    }
    assert_eq!(borrow(1, 256), 9);
}
