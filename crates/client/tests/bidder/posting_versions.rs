//! The rows of loads take their versions from a reserved range, as bids do.

use crate::{A_WHILE, exchange::*, test, withheld::withholding};
use bulkhead_client::{Client, Ending, Error, Fate, Focus, Post};
use bulkhead_protocol::{
    bidder::{Interest, Reply},
    versions::RANGE,
};
use serde_json::{Value as Json, json};
use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

/// No operator shows a sheet, as if the cheaters alone had it.
fn hiding() -> Lie {
    Arc::new(|_, mut reply| {
        if let Reply::MySheets { sheets, .. } = &mut reply {
            sheets.clear();
        }
        Some(reply)
    })
}

/// Closes both rounds, with an offer of 400 in the one auction that must be listed. Gives that auction's
/// miles, and what the carrier is paid, which is the reserve.
async fn miles_and_price(exchange: &Exchange) -> (u64, Json) {
    exchange.admin.close(WINDOW).await;
    let carrier = exchange.client(CARRIER).await;
    carrier.await_listing(NEXT.round).await;
    let listing = carrier.auctions(NEXT.round, Interest::All).await;
    assert_eq!(listing.len(), 1, "the load is not listed");
    let mut tickets = carrier.submit(NEXT, vec![offer(0, 400)]).await.unwrap();
    assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
    exchange.admin.close(NEXT).await;
    let published = carrier.results(NEXT, &Focus::OWN).await.unwrap();
    assert_eq!(published.results[0].blamed, []);
    let Ending::Result { private, .. } = &published.results[0].ending else {
        panic!("the auction was aborted");
    };
    (listing[&0][1], json!(private)["price"].clone())
}

#[test]
fn a_restored_disk_posts_again_above_what_is_hidden_from_it_and_nobody_is_blamed() {
    // With the same miles, the terms are for the same parameters too.
    for hidden_miles in [100, 900] {
        test(async |exchange| {
            let machine = exchange.machine(SHIPPER);
            let shipper = exchange.client(SHIPPER).await;
            assert_eq!(post(&shipper, load(7, 800, Some(800))).await, Fate::Saved);
            shipper.flush().await.unwrap();
            let backup = machine.image();
            for _ in 0..2 {
                let fate = post(&shipper, load(7, hidden_miles, Some(900))).await;
                assert_eq!(fate, Fate::Saved);
            }
            machine.crash();
            machine.restore(&backup);

            let shipper = exchange.client_hearing(SHIPPER, hiding()).await;
            assert_eq!(post(&shipper, load(7, 100, Some(500))).await, Fate::Saved);
            assert_eq!(miles_and_price(&exchange).await, (100, json!(500)));
        });
    }
}

/// Gives a process that has a range, and has missed that another has since posted load 7 under a higher
/// one. While the flag is set, its questions about that get no answer either.
async fn outranked(exchange: &Exchange) -> (Client, Arc<AtomicBool>) {
    let is_deaf = Arc::new(AtomicBool::new(false));
    let flag = is_deaf.clone();
    let lie: Lie = Arc::new(move |_, reply| {
        let is_news = matches!(reply, Reply::Reserved(_) | Reply::LastGrant { .. });
        (!is_news || !flag.load(Relaxed)).then_some(reply)
    });
    let older = exchange.client_hearing(SHIPPER, lie).await;
    assert_eq!(post(&older, load(7, 800, Some(800))).await, Fate::Saved);
    is_deaf.store(true, Relaxed);
    let machine = exchange.world.machine("another");
    let honest: Flood = Arc::new(|_, reply| vec![reply]);
    let newer = exchange.client_on(&machine, SHIPPER, honest).await;
    assert_eq!(post(&newer, load(7, 900, Some(900))).await, Fate::Saved);
    exchange.world.sleep(A_WHILE).await;
    (older, is_deaf)
}

#[test]
fn a_change_that_another_process_outranks_is_contested_until_it_is_posted_again() {
    test(async |exchange| {
        let (older, is_deaf) = outranked(&exchange).await;
        is_deaf.store(false, Relaxed);
        assert_eq!(post(&older, load(7, 100, Some(600))).await, Fate::Contested);
        assert_eq!(post(&older, load(7, 100, Some(500))).await, Fate::Saved);
        assert_eq!(miles_and_price(&exchange).await, (100, json!(500)));
    });
}

/// Once the set is agreed, the party's sheets show which references the other process has used.
#[test]
fn after_the_close_only_the_references_of_the_other_process_are_contested() {
    test(async |exchange| {
        let (older, is_deaf) = outranked(&exchange).await;
        let mut tickets = Vec::new();
        for reference in [7, 8] {
            let posting = sign_posts(&older, vec![load(reference, 100, None)]);
            tickets.append(&mut posting.await.unwrap());
        }
        exchange.world.sleep(A_WHILE).await;
        exchange.admin.close(WINDOW).await;
        exchange.world.sleep(A_WHILE).await;
        is_deaf.store(false, Relaxed);
        for (ticket, fate) in tickets.into_iter().zip([Fate::Contested, Fate::Saved]) {
            assert_eq!(ticket.verdict().await.unwrap().fate, fate);
        }
    });
}

#[test]
fn a_given_version_may_not_reach_into_the_ranges() {
    test(async |exchange| {
        let shipper = exchange.client(SHIPPER).await;
        let with_version = |version| Post {
            version: Some(version),
            ..load(7, 900, Some(900))
        };
        let outcome = sign_posts(&shipper, vec![with_version(RANGE + 1)]).await;
        assert!(matches!(outcome, Err(Error::Orders(_))));
        assert_eq!(post(&shipper, with_version(RANGE)).await, Fate::Saved);

        exchange.machine(SHIPPER).wipe();
        let shipper = exchange.client_hearing(SHIPPER, hiding()).await;
        assert_eq!(post(&shipper, load(7, 100, Some(500))).await, Fate::Saved);
        assert_eq!(miles_and_price(&exchange).await, (100, json!(500)));
    });
}

/// The range is won by an appeal, and the row is signed unread.
#[test]
fn a_load_is_posted_with_its_terms_while_two_operators_withhold_and_one_is_away() {
    test(async |exchange| {
        let is_signed = Arc::new(AtomicBool::new(false));
        let withheld = withholding(Some);
        let flag = is_signed.clone();
        let lie: Lie = Arc::new(move |operator, reply| match reply {
            Reply::MySheets { .. } if flag.load(Relaxed) => Some(reply),
            reply => withheld(operator, reply),
        });
        let shipper = exchange.client_hearing(SHIPPER, lie).await;
        let showing_sheets = async {
            exchange.world.sleep(A_WHILE).await;
            let signed = shipper.sheets(WINDOW.round).await.unwrap();
            assert_eq!(signed.len(), 1, "the row has waited for the sheets");
            is_signed.store(true, Relaxed);
        };
        let (fate, ()) = futures::join!(post(&shipper, load(7, 100, Some(500))), showing_sheets);
        assert_eq!(fate, Fate::Saved);
        assert!(exchange.world.paths().contains_key("range-appealed"));
        assert_eq!(miles_and_price(&exchange).await, (100, json!(500)));
    });
}

/// A load and its terms are one sheet, so neither counts without the other.
#[test]
fn a_load_whose_poster_heard_no_receipt_and_lost_its_disk_runs_with_its_terms() {
    test(async |exchange| {
        let with_version = |version, reserve| Post {
            version: Some(version),
            ..load(7, 100, Some(reserve))
        };
        let deaf: Lie = Arc::new(|_, reply| (!matches!(reply, Reply::Receipt(_))).then_some(reply));
        let before = exchange.client_hearing(SHIPPER, deaf).await;
        let saving = post(&before, with_version(1, 500));
        assert!(
            exchange
                .world
                .host()
                .timeout(A_WHILE, saving)
                .await
                .is_none()
        );
        exchange.machine(SHIPPER).wipe();
        drop(before);

        // A second sheet under that version would void the first.
        let after = exchange.client(SHIPPER).await;
        let outcome = sign_posts(&after, vec![with_version(1, 450)]).await;
        assert!(matches!(outcome, Err(Error::Orders(_))));
        assert_eq!(miles_and_price(&exchange).await, (100, json!(500)));
    });
}
