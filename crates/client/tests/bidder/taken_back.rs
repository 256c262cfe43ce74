//! A process takes back the sheets that another process of its party has signed meanwhile.

use crate::{A_WHILE, exchange::*, set_reserves, test, won};
use bulkhead_client::{Client, Fate, Order};
use bulkhead_primitives::Window;
use bulkhead_protocol::bidder::Reply;
use futures::future::join;
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

async fn on_another_folder(exchange: &Exchange) -> Client {
    let host = exchange.world.machine("spare").boot();
    Client::start(host, exchange.config(CARRIER)).await.unwrap()
}

/// Finding 173. It took the other's version for one that a caller gave, and jumped out of every range.
#[test]
fn a_process_that_finds_a_later_ones_sheet_stays_below_the_next_range() {
    test(|exchange| async move {
        set_reserves(&exchange, 500).await;
        let is_slow = Arc::new(AtomicBool::new(true));
        let slowness = is_slow.clone();
        let lie: Lie = Arc::new(move |_, reply| match reply {
            Reply::MySheets { .. } if slowness.load(Relaxed) => None,
            reply => Some(reply),
        });
        let command = exchange.client_hearing(CARRIER, lie).await;
        let agent = on_another_folder(&exchange).await;
        let meanwhile = async {
            exchange.world.sleep(A_WHILE).await;
            assert_eq!(send(&agent, offer(0, 800)).await, Fate::Saved);
            is_slow.store(false, Relaxed);
        };
        let (fate, ()) = join(send(&command, offer(0, 900)), meanwhile).await;
        if fate == Fate::Contested {
            assert_eq!(send(&command, offer(0, 900)).await, Fate::Saved);
        }

        // The ranges alone must do, since cheaters can hide a sheet that is not saved.
        let hiding: Lie = Arc::new(|_, mut reply| {
            if let Reply::MySheets { sheets, .. } = &mut reply {
                sheets.clear();
            }
            Some(reply)
        });
        exchange.machine(CARRIER).wipe();
        let last = exchange.client_hearing(CARRIER, hiding).await;
        assert_eq!(send(&last, offer(0, 400)).await, Fate::Saved);
        assert_eq!(
            exchange.results(&last).await,
            [(0, won(500))],
            "the saved amendment does not stand"
        );
    });
}

/// In round 2 the older process has never had to ask for its sheets.
#[test]
fn a_process_that_has_prepared_goes_above_a_version_that_anothers_caller_gave_since() {
    for round in [0, 2] {
        test(move |exchange| async move {
            let older = exchange.client(CARRIER).await;
            let window = Window { round, ..WINDOW };
            for round in 0..round {
                older.take_stock(Window { round, ..WINDOW }).await;
                let auctions = vec![vec![SHIPPER.to_word(), 100]];
                let admin = &exchange.admin;
                admin.list(0, round + 1, 0, auctions).await.unwrap();
                admin.close(Window { round, ..WINDOW }).await;
            }
            exchange.world.sleep(A_WHILE).await;
            older.take_stock(window).await;

            let given = Order {
                version: Some(1 << 60),
                ..offer(0, 900)
            };
            let newer = on_another_folder(&exchange).await;
            let mut versions = Vec::new();
            for (client, order) in [(&newer, given), (&older, offer(0, 400))] {
                let ticket = client.submit(window, vec![order]).await.unwrap().remove(0);
                let id = ticket.sheet;
                assert_eq!(ticket.verdict().await.unwrap().fate, Fate::Saved);
                let sheets = client.sheets(round).await.unwrap();
                let progress = sheets.iter().find(|it| it.sheet.id == id).unwrap();
                versions.push(progress.sheet.sheet.header.bids[0].version);
                exchange.world.sleep(A_WHILE).await;
            }
            assert!(
                versions[1] > versions[0],
                "the saved amendment does not stand"
            );
        });
    }
}
