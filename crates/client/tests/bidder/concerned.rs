//! A party is told how an auction ends, even if it has no bid in that window, and is not
//! told of auctions that do not concern it.

use crate::{A_WHILE, exchange::*, extracts::wait_for_close, test_with, test_with_four_shards_too};
use bulkhead_client::{Client, Ending, Fate, Focus, Order};
use bulkhead_primitives::Window;
use bulkhead_protocol::bidder::{Answer, Reply};
use futures::future::join_all;
use serde_json::{Value as Json, json};
use std::{sync::Arc, time::Duration};

const STAGES: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program stages() {
    stage opening;
    input openings: [u32] once from Carrier {read: sender, trust: sender};
    let openings = endorse openings to {trust: all};
    output first to all = declassify openings.min() to {read: all};

    stage middle;
    input seconds: [u32] once from Carrier {read: sender, trust: sender};
    let seconds = endorse seconds to {trust: all};
    output second to all = declassify seconds.min() to {read: all};

    stage closing;
    input finals: [u32] once from Carrier {read: sender, trust: sender};
    let finals = endorse finals to {trust: all};
    output price to all = declassify openings.concat(finals).map(|bid| bid.value).min() to {read: all};
}";

fn first_input(auction: u32, value: Json) -> Order {
    Order {
        input: 0,
        value: Some(value),
        ..offer(auction, 0)
    }
}

async fn told(client: &Client, window: Window) -> Vec<(u32, Json)> {
    let published = client.results(window, &Focus::OWN).await.unwrap();
    let mut told = Vec::new();
    for result in published.results {
        let Ending::Result { public, .. } = &result.ending else {
            panic!("it was aborted")
        };
        told.push((
            result.auction,
            json!(client.engine().public(public).unwrap()),
        ));
    }
    told
}

#[test]
fn a_bidder_of_the_first_stage_is_told_of_every_later_one() {
    let setup = Setup {
        source: STAGES,
        auctions: vec![Vec::new(); AUCTIONS],
        shards: 2,
        ..Setup::default()
    };
    test_with_four_shards_too(setup, async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(send(&carrier, first_input(2, json!(5))).await, Fate::Saved);
        let windows = [0, 1, 2].map(|stage| Window { stage, ..WINDOW });
        for window in windows {
            exchange.admin.close(window).await;
            assert_eq!(told(&carrier, window).await.len(), 1, "in {window}");
        }

        exchange.machine(CARRIER).wipe();
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(told(&carrier, windows[2]).await, [(2, json!({"price": 5}))]);
    });
}

#[test]
fn so_is_one_that_waits_for_each_close() {
    let setup = Setup {
        source: STAGES,
        auctions: vec![Vec::new(); AUCTIONS],
        ..Setup::default()
    };
    test_with_four_shards_too(setup, async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(send(&carrier, first_input(2, json!(5))).await, Fate::Saved);
        for stage in 0..3 {
            let published = wait_for_close(&exchange, &carrier, Window { stage, ..WINDOW }).await;
            assert_eq!(published.results.len(), 1, "in stage {stage}");
        }
    });
}

const STANDING: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program standing(lane: u32) {
    state per lane;
    state holder: party? {read: all, trust: all} = None;

    input offers: [u32] once from Carrier {read: sender, trust: sender};
    let offers = endorse offers to {trust: all};
    let best = declassify offers.min_by(|offer| offer.value).map(|best| best.sender) to {read: all};
    if let Some(best) = best {
        holder = Some(best);
    }
    output winner to all = holder;
}";

#[test]
fn a_winner_from_an_earlier_round_is_told_that_it_has_won_again() {
    let lanes = vec![vec![7], vec![8]];
    let setup = Setup {
        source: STANDING,
        auctions: lanes.clone(),
        ..Setup::default()
    };
    test_with_four_shards_too(setup, async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(send(&carrier, first_input(1, json!(5))).await, Fate::Saved);
        exchange.admin.list(0, 1, 0, lanes.clone()).await.unwrap();
        for round in 0..2 {
            let window = Window { round, ..WINDOW };
            exchange.admin.close(window).await;
            let won = (1, json!({"winner": "carrier-0"}));
            assert_eq!(told(&carrier, window).await, [won], "in round {round}");
        }
    });
}

const NAMING: &str = "
committee 7 tolerating 2;
family Carrier;
family Shipper;

program naming(shipper: Shipper, lane: u32) {
    input choice: party? from shipper {read: sender, trust: sender};
    let choice = endorse choice to {trust: all};
    let open = declassify (if lane < 2 { choice } else { None }) to {read: all};
    if let Some(party) = open {
        if lane == 1 {
            abort party;
        }
    }
    output winner to all = open;
    output own to shipper = declassify choice to {read: shipper};
}";

/// The shipper names the carrier in each auction. It wins the first, and is guilty in the second. In
/// the third only the shipper may know that it was named.
#[test]
fn a_party_without_a_bid_is_told_where_a_public_outcome_names_it_and_nowhere_else() {
    let setup = Setup {
        source: NAMING,
        auctions: (0..3).map(|lane| vec![SHIPPER.to_word(), lane]).collect(),
        ..Setup::default()
    };
    test_with_four_shards_too(setup, async |exchange| {
        let shipper = exchange.client(SHIPPER).await;
        for auction in 0..3 {
            let choice = first_input(auction, json!("carrier-0"));
            assert_eq!(send(&shipper, choice).await, Fate::Saved);
        }
        let won = json!([{"winner": "carrier-0"}, null]);
        assert_eq!(
            exchange.results(&exchange.client(CARRIER).await).await,
            [(0, won), (1, json!("abort"))]
        );
    });
}

/// The list of the first stage's auctions is longer than a worker keeps for a round that it has
/// forgotten.
#[test]
fn results_that_are_read_late_have_the_same_auctions() {
    const FIRST_BIDS: u32 = 1_030;
    const JOINED_LATER: u32 = 1_035;
    let setup = Setup {
        source: STAGES,
        auctions: vec![Vec::new(); 1_040],
        ..Setup::default()
    };
    test_with_four_shards_too(setup, async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        let middle = Window { stage: 1, ..WINDOW };
        let openings = (0..FIRST_BIDS).map(|auction| first_input(auction, json!(5)));
        let second = Order {
            input: 1,
            ..first_input(JOINED_LATER, json!(5))
        };
        for (window, orders) in [(WINDOW, openings.collect()), (middle, vec![second])] {
            for ticket in carrier.submit(window, orders).await.unwrap() {
                assert_eq!(ticket.verdict().await.unwrap().fate, Fate::Saved);
            }
            exchange.admin.close(window).await;
        }
        let last = middle.next(3);
        exchange.admin.close(last).await;
        let at_once = told(&carrier, last).await;
        let auctions = at_once.iter().map(|(auction, _)| *auction);
        assert!(auctions.eq((0..FIRST_BIDS).chain([JOINED_LATER])));

        let mut window = last;
        while window.round < 8 {
            window = window.next(3);
            exchange.admin.close(window).await;
            told(&carrier, window).await;
        }
        exchange.world.sleep(A_WHILE).await;
        let late = told(&exchange.client(CARRIER).await, last).await;
        assert_eq!(late.len(), at_once.len());
        assert_eq!(late, at_once);
    });
}

/// One reader's answer to a long list must not pass for another's to the question of which auctions
/// are its own.
#[test]
fn readers_of_one_old_window_at_once_have_the_same_auctions() {
    const BIDS: u32 = 1_030;
    let setup = Setup {
        source: STAGES,
        auctions: vec![Vec::new(); 1_040],
        ..Setup::default()
    };
    test_with_four_shards_too(setup, async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        let openings = (0..BIDS).map(|auction| first_input(auction, json!(5)));
        for ticket in carrier.submit(WINDOW, openings.collect()).await.unwrap() {
            assert_eq!(ticket.verdict().await.unwrap().fate, Fate::Saved);
        }
        let mut window = WINDOW;
        while window.round < 8 {
            exchange.admin.close(window).await;
            told(&carrier, window).await;
            window = window.next(3);
        }
        exchange.world.sleep(A_WHILE).await;

        let late = exchange.client(CARRIER).await;
        let read_after = async |millis| {
            exchange.world.sleep(Duration::from_millis(millis)).await;
            told(&late, Window { stage: 2, ..WINDOW }).await
        };
        for answer in join_all((0..30).step_by(2).map(read_after)).await {
            assert_eq!(
                answer.len(),
                BIDS as usize,
                "a reader was told of auctions that do not concern it"
            );
        }
    });
}

#[test]
fn an_answer_says_nothing_of_the_shards_that_it_names_as_absent() {
    read_with_absent_shards(by_proofs);
    read_with_absent_shards(|lie| lie);
}

fn keep_first_shard<T>(answer: &mut Answer<T>) {
    answer.absent = vec![1, 2];
    answer.parts.retain(|(index, _)| *index == 0);
}

/// For a while every operator's workers for all shards but the first are silent.
fn read_with_absent_shards(path: fn(Lie) -> Lie) {
    let setup = Setup {
        shards: 3,
        ..Setup::default()
    };
    test_with(setup, |exchange| async move {
        let clock = exchange.world.clone();
        let until = clock.now() + A_WHILE;
        let first_shard_only: Lie = Arc::new(move |_, mut reply| {
            match &mut reply {
                Reply::Results(answer) if clock.now() < until => keep_first_shard(answer),
                Reply::Extracts(answer) if clock.now() < until => keep_first_shard(answer),
                _ => {}
            }
            Some(reply)
        });
        let shipper = exchange
            .client_hearing(SHIPPER, path(first_shard_only))
            .await;
        assert_eq!(exchange.results(&shipper).await.len(), AUCTIONS);
        assert!(exchange.world.now() >= until);
    });
}
