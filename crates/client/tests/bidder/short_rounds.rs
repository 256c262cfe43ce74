//! A broker that follows every load, in rounds of ten seconds.

use crate::*;
use bulkhead_client::{NewLoad, Post, PostOptions};
use bulkhead_primitives::codec;
use bulkhead_protocol::{bidder::Listed, motion::Schedule, outline::Outline};
use parking_lot::Mutex;
use std::ops::Range;

const POSTED: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program lane(shipper: Shipper, miles: u16) posted by shipper {
    input prices: [u32] once from Carrier {read: sender, trust: sender};
    let prices = endorse prices to {trust: all};
    output winner to all = declassify prices.min_by(|it| it.value).map(|it| it.sender) to {read: all};
}";
const LASTING: u64 = 1_000;
const NEW: u64 = 10;

/// Each load's miles are its reference.
fn loads(references: Range<u64>) -> impl Iterator<Item = Post> {
    references.map(|reference| {
        let load = NewLoad {
            parameters: vec![SHIPPER.to_word(), reference],
            every: Some(1),
            last_round: Some(100),
            ..NewLoad::default()
        };
        Post::of(reference, load)
    })
}

#[test]
fn only_the_changes_of_a_listing_are_sent_and_two_cheaters_hide_no_load() {
    let setup = Setup {
        source: POSTED,
        auctions: Vec::new(),
        ..Setup::default()
    };
    test_with(setup, async |exchange| {
        let bytes = Arc::new(Mutex::new(0));
        let counted = bytes.clone();
        let lie: Lie = Arc::new(move |operator, reply| match reply {
            Reply::SelectionOutline { name, outline } if operator.0 < 2 => {
                let listed = |(auction, load)| Listed {
                    auction,
                    load,
                    parameters: Vec::new(),
                    reach: bulkhead_protocol::bidder::Reach::Open,
                };
                let rest = outline.entries(usize::MAX)?.into_iter().skip(1);
                let outline = Outline::of(&Vec::from_iter(rest.map(listed)));
                Some(Reply::SelectionOutline { name, outline })
            }
            Reply::Selection { .. } | Reply::SelectionOutline { .. } => {
                *counted.lock() += codec::encode(&reply).len();
                Some(reply)
            }
            _ => Some(reply),
        });
        let broker = exchange.client_hearing(CARRIER, lie).await;
        let shipper = exchange.client(SHIPPER).await;
        let period = Duration::from_secs(10);
        let schedule = Schedule {
            round: 0,
            close: exchange.world.now() + period,
            period,
        };
        let change = Change::Reschedule {
            deployment: 0,
            schedule,
        };
        exchange.admin.change(change).await.unwrap();

        let mut live = 0..0;
        let mut bytes_by_round = Vec::new();
        for round in 1..8 {
            let next = (round - 1) * NEW..LASTING + (round - 1) * NEW;
            let cancellations = (live.start..next.start).map(Post::cancel);
            let posts = cancellations.chain(loads(live.end..next.end)).collect();
            let options = PostOptions {
                seen: round - 1,
                name: None,
            };
            let saved = shipper.post_and_save(posts, options).await.unwrap();
            assert!(saved.iter().all(Result::is_ok));
            live = next;
            shipper.await_listing(round).await;
            broker.await_listing(round).await;
            let listing = broker.followed_auctions(round).await;
            let mut miles = Vec::from_iter(listing.values().map(|it| it[1]));
            miles.sort_unstable();
            assert!(miles.into_iter().eq(live.clone()), "round {round}");
            bytes_by_round.push(std::mem::take(&mut *bytes.lock()));
        }
        let whole = bytes_by_round[0];
        assert!(
            bytes_by_round[1..].iter().all(|it| *it < whole / 10),
            "{bytes_by_round:?}"
        );
    });
}
