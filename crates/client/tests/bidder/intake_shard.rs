//! A party reserves, appeals and reads its sheets in its intake shard, whichever clears its auctions.

use crate::{exchange::*, set_reserves, test_with, withheld::withholding, won};
use bulkhead_client::Fate;
use bulkhead_protocol::{bidder::Reply, incarnation::Scope};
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
