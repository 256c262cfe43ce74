//! Finding 1921. Every agent reserves versions soon after a close, even while another device of its party is bidding.

use crate::{exchange::*, set_reserves, test, won};
use bulkhead_client::{Client, Fate};
use bulkhead_primitives::Party;
use bulkhead_protocol::bidder::Reply;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

#[derive(Clone, Copy)]
enum Phase {
    Reserving,
    Interrupted,
    Signing,
    Checking,
}

/// The fate of a new process's request, if another device acts unheard between its reservation and its signing.
async fn interrupted(
    exchange: &Exchange,
    party: Party,
    request: impl AsyncFnOnce(&Client) -> Fate,
    interruption: impl AsyncFnOnce(&Client),
) -> Fate {
    let phase = Arc::new(Mutex::new(Phase::Reserving));
    let seen = phase.clone();
    let slow_line: Lie = Arc::new(move |_, mut reply| {
        let mut phase = seen.lock();
        match (*phase, &mut reply) {
            (Phase::Reserving, Reply::PadKeys { .. }) => return None,
            (Phase::Interrupted, Reply::PadKeys { .. } | Reply::Reserved(_)) => return None,
            (Phase::Signing, Reply::MySheets { sheets, .. }) => sheets.clear(),
            (Phase::Signing, Reply::LastGrant { .. }) => *phase = Phase::Checking,
            _ => {}
        }
        Some(reply)
    });
    let phone = exchange.client_hearing(party, slow_line).await;
    let office = exchange.world.machine("office").boot();
    let office = Client::start(office, exchange.config(party)).await.unwrap();
    let interrupting = async {
        while !phone.has_reserved(WINDOW) {
            exchange.world.sleep(Duration::from_millis(1)).await;
        }
        *phase.lock() = Phase::Interrupted;
        interruption(&office).await;
        exchange.world.sleep(Duration::from_secs(1)).await;
        *phase.lock() = Phase::Signing;
    };
    let (fate, ()) = futures::join!(request(&phone), interrupting);
    exchange.machine(party).crash();
    fate
}

async fn prepare(office: &Client) {
    office.take_stock(WINDOW).await;
}

async fn bid(phone: &Client) -> Fate {
    send(phone, offer(0, 400)).await
}

#[test]
fn a_device_that_only_prepares_contests_no_bid_that_is_under_way() {
    test(|exchange| async move {
        set_reserves(&exchange, 500).await;
        let fate = interrupted(&exchange, CARRIER, bid, prepare).await;
        assert_eq!(fate, Fate::Saved);
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(exchange.results(&carrier).await, [(0, won(500))]);
    });
}

#[test]
fn nor_a_posting_with_terms() {
    test(|exchange| async move {
        let posting = async |phone: &Client| post(phone, load(1, 100, Some(500))).await;
        let fate = interrupted(&exchange, SHIPPER, posting, prepare).await;
        assert_eq!(fate, Fate::Saved);
    });
}

#[test]
fn one_that_bids_meanwhile_contests_only_the_same_slot() {
    for (auction, expected) in [(0, Fate::Contested), (1, Fate::Saved)] {
        test(move |exchange| async move {
            let other_bid = async |office: &Client| {
                assert_eq!(send(office, offer(auction, 900)).await, Fate::Saved);
            };
            let fate = interrupted(&exchange, CARRIER, bid, other_bid).await;
            assert_eq!(fate, expected);
        });
    }
}
