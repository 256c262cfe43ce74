//! Parties with the least of quotas, who borrow the rest from the pool.

use crate::{A_WHILE, exchange::*, set_reserves, test_with, test_with_four_shards_too, won};
use bulkhead_client::{Client, Fate, Order};
use bulkhead_primitives::Window;
use bulkhead_protocol::{
    limits::{Capacity, Pool, Quota},
    motion::{Bidder, Change},
    sheet::Refusal,
};

const BASIC: Quota = Quota {
    bids: 1,
    sheets: 1,
    slots: 1,
    postings: 1,
    borrows: true,
    is_default: false,
};

fn borrowers() -> Setup {
    Setup {
        quota: BASIC,
        ..Setup::default()
    }
}

async fn open_pool(exchange: &Exchange, sheets: u64) {
    let pool = Pool {
        bids: 1_000,
        sheets,
        slots: 1_000,
        postings: 1_000,
    };
    let change = Change::Limit {
        roles: Vec::new(),
        deployment: 0,
        capacity: Some(Capacity {
            pool,
            ..Capacity::UNLIMITED
        }),
        quotas: Vec::new(),
    };
    exchange.admin.change(change).await.unwrap();
    exchange.world.sleep(A_WHILE).await;
}

#[test]
fn borrowed_bids_slots_and_postings_count() {
    test_with_four_shards_too(borrowers(), async |exchange| {
        open_pool(&exchange, 1_000).await;
        set_reserves(&exchange, 500).await;
        let shipper = exchange.client(SHIPPER).await;
        for reference in 0..5 {
            assert_eq!(
                post(&shipper, load(reference, 100, Some(500))).await,
                Fate::Saved
            );
        }
        let carrier = exchange.client(CARRIER).await;
        for auction in 0..3 {
            let order = Order {
                slot: 7,
                ..offer(auction, 400)
            };
            assert_eq!(send(&carrier, order).await, Fate::Saved);
        }
        assert_eq!(
            exchange.results(&carrier).await,
            [0, 1, 2].map(|it| (it, won(500)))
        );
        carrier.await_listing(NEXT.round).await;
        let mut tickets = carrier.submit(NEXT, vec![offer(4, 400)]).await.unwrap();
        assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
    });
}

/// Gives how many of five sheets have been saved, once the others have been turned away.
async fn send_five(exchange: &Exchange, carrier: &Client, window: Window) -> usize {
    for price in 400..405 {
        carrier.submit(window, vec![offer(0, price)]).await.unwrap();
    }
    exchange.world.sleep(A_WHILE / 10).await;
    let mut sheets = carrier.sheets(window.round).await.unwrap();
    sheets.retain(|it| it.objection != Some(Refusal::NothingToLend));
    assert!(sheets.iter().all(|it| it.fate == Some(Fate::Saved)));
    sheets.len()
}

#[test]
fn newcomers_that_empty_the_pool_leave_a_trader_its_lease() {
    test_with(borrowers(), async |exchange| {
        let later = Window { round: 2, ..WINDOW };
        open_pool(&exchange, 16).await;
        exchange
            .admin
            .list(0, later.round, 0, borrowers().auctions)
            .await
            .unwrap();
        let trader = exchange.client(CARRIER).await;
        assert_eq!(send_five(&exchange, &trader, WINDOW).await, 5);
        exchange.admin.close(WINDOW).await;

        let mut saved = Vec::new();
        for number in 1..5 {
            let party = bulkhead_primitives::Party { number, ..CARRIER };
            let key = party_key(party).public().clone();
            let bidders = vec![Bidder {
                party,
                key,
                quota: BASIC,
            }];
            exchange
                .admin
                .change(Change::Admit {
                    deployment: 0,
                    bidders,
                })
                .await
                .unwrap();
            exchange.world.sleep(A_WHILE / 10).await;
            saved.push(send_five(&exchange, &exchange.client(party).await, later).await);
        }
        assert_eq!(saved, [5, 5, 5, 1]);
        assert_eq!(send_five(&exchange, &trader, later).await, 5);
    });
}
