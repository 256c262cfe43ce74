//! A bidder does not deny an auction that is only on its way.

use crate::{exchange::*, test};
use bulkhead_client::{Client, Fate};
use bulkhead_protocol::{admin::Status, bidder::Reply, timing::SUSPECT_AFTER};
use std::sync::Arc;

fn with_nothing_listed(mut reply: Reply) -> Reply {
    if let Reply::Auctions {
        listed, auctions, ..
    } = &mut reply
    {
        *listed = 0;
        auctions.clear();
    }
    reply
}

/// One load is posted, and its round has closed. To this carrier the operators answer as they do
/// while they still vote a long listing into the log.
async fn carrier_during_the_listing(exchange: &Exchange) -> Client {
    let shipper = exchange.client(SHIPPER).await;
    assert_eq!(post(&shipper, load(7, 800, None)).await, Fate::Saved);
    exchange.admin.close(WINDOW).await;
    let is_next_open = |status: &Status| (status.deployments[0].open == NEXT).then_some(());
    exchange.admin.until(7, is_next_open).await;
    let world = exchange.world.clone();
    let listed_at = world.now() + 5 * SUSPECT_AFTER;
    let lie: Lie = Arc::new(move |_, reply| match reply {
        _ if world.now() >= listed_at => Some(reply),
        Reply::Listed { .. } => None,
        _ => Some(with_nothing_listed(reply)),
    });
    exchange.client_hearing(CARRIER, lie).await
}

#[test]
fn a_bid_waits_for_the_postings_of_its_round_however_long_they_take() {
    test(async |exchange| {
        let carrier = carrier_during_the_listing(&exchange).await;
        let mut tickets = carrier.submit(NEXT, vec![offer(0, 400)]).await.unwrap();
        assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
        assert!(carrier.submit(NEXT, vec![offer(1, 400)]).await.is_err());
    });
}

#[test]
fn so_does_the_check_that_an_agent_makes_before_it_bids() {
    test(async |exchange| {
        let carrier = carrier_during_the_listing(&exchange).await;
        let listing = carrier.listed_among(NEXT.round, &[0, 1]).await;
        assert_eq!(Vec::from_iter(listing.into_keys()), [0]);
    });
}

/// Two of the three could be cheaters, and the third a block behind.
#[test]
fn three_of_the_first_five_answers_do_not_hide_an_auction() {
    test(async |exchange| {
        let world = exchange.world.clone();
        let caught_up_at = world.now() + SUSPECT_AFTER / 2;
        let lie: Lie = Arc::new(move |operator, reply| {
            if world.now() >= caught_up_at || !matches!(reply, Reply::Auctions { .. }) {
                return Some(reply);
            }
            match operator.0 {
                0..3 => Some(with_nothing_listed(reply)),
                3..5 => Some(reply),
                _ => None,
            }
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        let listing = carrier.listed_among(WINDOW.round, &[0]).await;
        assert_eq!(Vec::from_iter(listing.into_keys()), [0]);
    });
}

#[test]
fn a_number_that_no_operator_knows_is_denied_at_once_in_either_open_round() {
    test(async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        let start = exchange.world.now();
        for round in [WINDOW.round, NEXT.round] {
            assert!(carrier.listed_among(round, &[99]).await.is_empty());
        }
        assert!(exchange.world.now().since(start) < SUSPECT_AFTER);
    });
}
