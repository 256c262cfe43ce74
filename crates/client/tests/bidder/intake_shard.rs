//! A party reserves, appeals and reads its sheets in its intake shard, whichever clears its auctions.

use crate::{exchange::*, set_reserves, test_with, withheld::withholding, won};
use bulkhead_client::Fate;
use bulkhead_primitives::Window;
use bulkhead_protocol::{bidder::Reply, incarnation::Scope, limits::Capacity, motion::Change};
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc};

fn four_shards() -> Setup {
    Setup {
        shards: 4,
        ..Setup::default()
    }
}

#[test]
fn bids_for_three_shards_take_one_reservation_and_one_sheet() {
    test_with(four_shards(), async |exchange| {
        let granted = Arc::new(Mutex::new(BTreeSet::new()));
        let noted = granted.clone();
        let lie: Lie = Arc::new(move |_, reply| {
            if let Reply::Reserved(answer) = &reply
                && let Some(grant) = &answer.granted
            {
                noted.lock().insert((answer.scope, grant.floor()));
            }
            Some(reply)
        });
        let shipper = exchange.client_hearing(SHIPPER, lie).await;
        let orders = (0..3).map(|auction| terms(auction, 500)).collect();
        let mut tickets = shipper.submit(WINDOW, orders).await.unwrap();
        assert_eq!(tickets.len(), 1);
        assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
        assert_eq!(send(&shipper, terms(2, 600)).await, Fate::Saved);
        let scopes = Vec::from_iter(granted.lock().iter().map(|(scope, _)| *scope));
        assert_eq!(scopes, [Scope::of(WINDOW.shard(1))]);
    });
}

/// The carrier's intake shard is 0, and shard 1 clears its auction.
#[test]
fn an_amendment_by_appeal_after_a_lost_disk_outranks_a_hidden_bid() {
    test_with(four_shards(), async |exchange| {
        set_reserves(&exchange, 500).await;
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(send(&carrier, offer(1, 900)).await, Fate::Saved);
        exchange.machine(CARRIER).wipe();

        let withheld = withholding(Some);
        let lie: Lie = Arc::new(move |operator, mut reply| {
            if let Reply::MySheets { sheets, .. } = &mut reply {
                sheets.clear();
                return Some(reply);
            }
            withheld(operator, reply)
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        assert_eq!(send(&carrier, offer(1, 400)).await, Fate::Saved);
        for path in ["range-appealed", "facts-appealed"] {
            assert!(exchange.world.paths().contains_key(path), "{path}");
        }
        let results = exchange.results(&exchange.client(CARRIER).await).await;
        assert_eq!(results, [(1, won(500))]);
    });
}

/// The shipper's intake shard is 0 in round 1, and 1 in round 2. That one has started later, so its ranges are higher.
#[test]
fn a_range_of_the_next_rounds_shard_does_not_serve_in_this_rounds() {
    test_with(Setup::default(), async |exchange| {
        let admin = &exchange.admin;
        let capacity = Capacity::UNLIMITED;
        admin
            .change(Change::Reshard {
                deployment: 0,
                shards: 2,
                capacity,
            })
            .await
            .unwrap();
        admin
            .list(0, NEXT.round, 0, Setup::default().auctions)
            .await
            .unwrap();
        admin.close(WINDOW).await;

        let mut versions = Vec::new();
        for is_first_process in [true, false] {
            let hiding: Lie = Arc::new(|_, mut reply| {
                if let Reply::MySheets { sheets, .. } = &mut reply {
                    sheets.clear();
                }
                Some(reply)
            });
            let shipper = exchange.client_hearing(SHIPPER, hiding).await;
            shipper.take_stock(NEXT).await;
            if is_first_process {
                let later = Window { round: 2, ..NEXT };
                shipper.take_stock(later).await;
                assert_eq!(
                    [NEXT, later].map(|it| shipper.intake_shard(it).index),
                    [0, 1]
                );
            }
            let mut tickets = shipper.submit(NEXT, vec![terms(0, 500)]).await.unwrap();
            assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
            let sheets = shipper.sheets(NEXT.round).await.unwrap();
            versions.push(sheets[0].sheet.sheet.header.bids[0].version);
            exchange.machine(SHIPPER).wipe();
        }
        assert!(versions[0] < versions[1], "{versions:?}");
    });
}
