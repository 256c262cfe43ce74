//! A group's input goes to the group's first auction, or nowhere.

use crate::{exchange::*, test_with};
use bulkhead_client::{Error, Fate, Order};
use bulkhead_protocol::limits::Quota;
use serde_json::json;

pub const BY_DAY: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program lane(shipper: Shipper, day: u16) {
    group per day;
    input trucks: [{ trucks: u8 }] once per group from Carrier {read: sender, trust: sender};
    let trucks = endorse trucks to {trust: all};
    let has_trucks = declassify trucks.any(|it| it.trucks > 0) to {read: all};
    output has_trucks to all;
}
";

pub fn trucks(auction: u32) -> Order {
    Order {
        auction,
        input: 0,
        slot: 0,
        version: None,
        value: Some(json!({"trucks": 5})),
    }
}

#[test]
fn a_process_that_has_seen_no_listing_still_knows_which_auction_is_the_first() {
    let setup = Setup {
        source: BY_DAY,
        quota: Quota {
            bids: 10,
            postings: 0,
            ..Quota::UNLIMITED
        },
        auctions: [1, 2, 1, 2].map(|day| vec![SHIPPER.to_word(), day]).into(),
        ..Setup::default()
    };
    test_with(setup, async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        let Err(Error::Orders(complaints)) = carrier.submit(WINDOW, vec![trucks(3)]).await else {
            panic!("it was signed for an auction that ignores it");
        };
        assert!(complaints[0].1.ends_with("first auction, 1"));
        assert_eq!(send(&carrier, trucks(1)).await, Fate::Saved);
    });
}
