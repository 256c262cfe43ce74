//! A party that follows some of a market's auctions.

use crate::{exchange::*, groups::BY_DAY, test_with};
use bulkhead_client::{Client, Fate};
use bulkhead_primitives::Party;
use bulkhead_protocol::{
    bidder::{Interest, Reply},
    limits::Quota,
};
use parking_lot::Mutex;
use serde_json::{Value as Json, json};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

fn follow(client: &Client, followed: Json) -> Result<(), String> {
    client.follow(client.filter(&serde_json::from_value(followed).unwrap())?);
    Ok(())
}

async fn followed(client: &Client) -> Vec<u32> {
    client.followed_auctions(0).await.into_keys().collect()
}

fn market(auctions: u64, miles: impl Fn(u64) -> u64) -> Setup {
    let load = |number| vec![SHIPPER.to_word(), miles(number)];
    Setup {
        auctions: (0..auctions).map(load).collect(),
        ..Setup::default()
    }
}

#[test]
fn it_is_sent_all_that_it_follows_and_no_other_and_may_still_bid_anywhere() {
    test_with(market(1_000, |number| number % 250), async |exchange| {
        let sent = Arc::new(Mutex::new(BTreeSet::new()));
        let noted = sent.clone();
        let listening: Lie = Arc::new(move |_, reply| {
            if let Reply::Selection { auctions, .. } = &reply {
                noted.lock().extend(auctions.iter().map(|it| it.auction));
            }
            Some(reply)
        });
        let carrier = exchange.client_hearing(CARRIER, listening).await;
        follow(&carrier, json!({"miles": [7, 9], "shipper": ["shipper-0"]})).unwrap();
        tokio::select! {
            biased;
            never = carrier.stay_ready() => match never {},
            () = exchange.world.sleep(Duration::from_secs(10)) => {}
        }
        let wanted = [7, 9, 257, 259, 507, 509, 757, 759];
        assert!(carrier.known_auctions(0).into_keys().eq(wanted));

        let more = [8, 9].map(|miles| vec![SHIPPER.to_word(), miles]);
        exchange.admin.list(0, 0, 1_000, more).await.unwrap();
        exchange.world.sleep(Duration::from_secs(1)).await;
        assert_eq!(followed(&carrier).await, [&wanted[..], &[1_001]].concat());
        assert_eq!(sent.lock().len(), wanted.len() + 1);

        assert_eq!(send(&carrier, offer(8, 400)).await, Fate::Saved);
        follow(&carrier, json!({"miles": [8]})).unwrap();
        assert_eq!(followed(&carrier).await, [8, 258, 508, 758, 1_000]);
        follow(&carrier, json!({})).unwrap();
        assert_eq!(followed(&carrier).await.len(), 1_002);
    });
}

#[test]
fn a_followed_lane_may_fill_several_pages() {
    test_with(market(30_000, |number| number % 2), async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        follow(&carrier, json!({"miles": [1]})).unwrap();
        assert!(
            followed(&carrier)
                .await
                .into_iter()
                .eq((1..30_000).step_by(2))
        );
    });
}

#[test]
fn a_page_that_names_one_party_is_not_served_to_another() {
    test_with(market(1_000, |number| number), async |exchange| {
        for (party, count) in [(SHIPPER, 1_000), (CARRIER, 0)] {
            let client = exchange.client(party).await;
            assert_eq!(client.auctions(0, Interest::NamingMe).await.len(), count);
        }
    });
}

#[test]
fn the_first_auction_of_each_followed_group_comes_too() {
    let other = Party {
        number: 1,
        ..SHIPPER
    };
    let loads = [
        (SHIPPER, 1),
        (SHIPPER, 2),
        (SHIPPER, 2),
        (other, 2),
        (other, 3),
    ];
    let setup = Setup {
        source: BY_DAY,
        quota: Quota {
            bids: 10,
            postings: 0,
            ..Quota::UNLIMITED
        },
        auctions: loads.map(|(party, day)| vec![party.to_word(), day]).into(),
        ..Setup::default()
    };
    test_with(setup, async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        follow(&carrier, json!({"shipper": ["shipper-1"]})).unwrap();
        assert_eq!(followed(&carrier).await, [1, 3, 4]);
    });
}

#[test]
fn what_cannot_be_followed_is_refused_with_its_cause() {
    test_with(market(1, |_| 1), async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        for (followed, cause) in [
            (
                json!({"mile": [1]}),
                "no parameter `mile`; it has shipper, miles",
            ),
            (json!({"miles": []}), "`miles` has no value"),
            (json!({"miles": ["far"]}), "in `miles`"),
            (json!({"miles": Vec::from_iter(0..257)}), "at most 256"),
        ] {
            let said = follow(&carrier, followed).unwrap_err();
            assert!(said.contains(cause), "{said}");
        }
    });
}
