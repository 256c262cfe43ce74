//! Postings and their terms take their versions from a reserved range, as bids do.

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
    carrier.await_postings(NEXT.round).await;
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
        assert_eq!(post(&older, load(7, 100, None)).await, Fate::Contested);
        assert_eq!(post(&older, load(7, 100, Some(500))).await, Fate::Saved);
        assert_eq!(miles_and_price(&exchange).await, (100, json!(500)));
    });
}

#[test]
fn contested_terms_post_nothing() {
    test(async |exchange| {
        let (older, is_deaf) = outranked(&exchange).await;
        is_deaf.store(false, Relaxed);
        let outcome = older.post(WINDOW, vec![load(7, 100, Some(500))]).await;
        let Err(Error::Orders(complaints)) = outcome else {
            panic!("it was posted with contested terms");
        };
        assert!(complaints[0].1.contains("another process"));
        assert_eq!(older.sheets(WINDOW.round).await.unwrap().len(), 1);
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
            let posting = older.post(WINDOW, vec![load(reference, 100, None)]);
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
        let outcome = shipper.post(WINDOW, vec![with_version(RANGE + 1)]).await;
        assert!(matches!(outcome, Err(Error::Orders(_))));
        assert_eq!(post(&shipper, with_version(RANGE)).await, Fate::Saved);

        exchange.machine(SHIPPER).wipe();
        let shipper = exchange.client_hearing(SHIPPER, hiding()).await;
        assert_eq!(post(&shipper, load(7, 100, Some(500))).await, Fate::Saved);
        assert_eq!(miles_and_price(&exchange).await, (100, json!(500)));
    });
}

/// The range is won by an appeal in the posting's round, and the terms are signed unread in the next.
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
            let terms = shipper.sheets(NEXT.round).await.unwrap();
            assert_eq!(terms.len(), 1, "the terms have waited for the sheets");
            is_signed.store(true, Relaxed);
        };
        let (fate, ()) = futures::join!(post(&shipper, load(7, 100, Some(500))), showing_sheets);
        assert_eq!(fate, Fate::Saved);
        assert!(exchange.world.paths().contains_key("range-appealed"));
        assert_eq!(miles_and_price(&exchange).await, (100, json!(500)));
    });
}

/// No appeal brings a receipt. The price is a load that is not posted, and never one without its terms.
#[test]
fn terms_with_four_receipts_post_nothing() {
    test(async |exchange| {
        let lie: Lie = Arc::new(|operator, reply| {
            (operator.0 < 4 || !matches!(reply, Reply::Receipt(_))).then_some(reply)
        });
        let shipper = exchange.client_hearing(SHIPPER, lie).await;
        let posting = shipper.post(WINDOW, vec![load(7, 100, Some(500))]);
        let host = exchange.world.host();
        assert!(host.timeout(A_WHILE, posting).await.is_none());
        exchange.admin.close(WINDOW).await;
        assert_eq!(shipper.postings(NEXT.round).await, Some(Vec::new()));
    });
}
