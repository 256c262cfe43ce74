//! However much a bidder is owed, it comes in frames of a bounded size.

use crate::{exchange::*, test_with, test_with_four_shards_too};
use bulkhead_client::{Client, Fate, Focus, Order};
use bulkhead_primitives::{Committee, OperatorId, codec};
use bulkhead_protocol::{
    bidder::{Interest, Reply},
    page,
};
use bulkhead_simulator::LinkConditions;
use serde_json::{Value as Json, json};
use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

/// A stand-in for the client's own limit, which it would take minutes to exceed here.
const FRAME_BYTES_MAX: usize = 3 << 20;
const WORDS: usize = 1024;
/// Whoever pins up notices decides how large the result is. A notice takes 8 KiB.
const NOTICE_BOARD: &str = "
    committee 7 tolerating 2;
    family Carrier;
    family Shipper;

    program board(shipper: Shipper, miles: u16) {
        input notices: [[u64; 1024]] from Carrier | Shipper {read: all, trust: sender};
        output board to all {trust: nobody} = notices;
    }
";

fn notice_board() -> Setup {
    let auctions = vec![vec![SHIPPER.to_word(), 100]; 8];
    Setup {
        source: NOTICE_BOARD,
        auctions,
        ..Setup::default()
    }
}

fn small_frames_only() -> Lie {
    Arc::new(|_, reply| (codec::encode(&reply).len() <= FRAME_BYTES_MAX).then_some(reply))
}

async fn pin_up(client: &Client, auction: u32, notices: usize) {
    let value = Some(json!(vec![u64::MAX; WORDS]));
    let order = |slot| Order {
        auction,
        input: 0,
        slot,
        version: None,
        value: value.clone(),
    };
    let orders = (0..=u8::MAX).take(notices).map(order).collect();
    for ticket in client.submit(WINDOW, orders).await.unwrap() {
        assert_eq!(ticket.verdict().await.unwrap().fate, Fate::Saved);
    }
}

/// How many notices the client finds in each of its auctions.
async fn notices(exchange: &Exchange, client: &Client) -> Vec<usize> {
    let results = exchange.results(client).await;
    let notice = json!(vec![u64::MAX; WORDS]);
    let count = |board: &Json| {
        board
            .as_array()
            .unwrap()
            .iter()
            .filter(|it| **it == notice || it["value"] == notice)
            .count()
    };
    results
        .iter()
        .map(|(_, outputs)| count(&outputs[0]["board"]))
        .collect()
}

#[test]
fn a_rival_that_fills_many_auctions_does_not_cut_a_bidder_off() {
    test_with_four_shards_too(notice_board(), async |exchange| {
        let rival = exchange.client(CARRIER).await;
        for auction in 0..8 {
            pin_up(&rival, auction, 56).await;
        }
        let shipper = exchange.client_hearing(SHIPPER, small_frames_only()).await;
        assert_eq!(notices(&exchange, &shipper).await, [56; 8]);
    });
}

#[test]
fn one_huge_auction_comes_in_pieces_though_two_operators_spoil_theirs() {
    test_with_four_shards_too(notice_board(), async |exchange| {
        pin_up(&exchange.client(CARRIER).await, 1, 256).await;
        let spoilt = Arc::new(AtomicUsize::new(0));
        let counted = spoilt.clone();
        let spoil: Lie = Arc::new(move |operator, mut reply| {
            match &mut reply {
                Reply::Page { bytes, .. } if operator.0 < 2 => {
                    let mut altered = bytes.to_vec();
                    altered[bytes.len() / 2] ^= 1;
                    *bytes = altered.into();
                    counted.fetch_add(1, Relaxed);
                }
                // The honest ones' pages are lost until the cheaters have had their chance.
                Reply::Page { .. } if counted.load(Relaxed) < 8 => return None,
                _ => {}
            }
            small_frames_only()(operator, reply)
        });
        let shipper = exchange.client_hearing(SHIPPER, spoil).await;
        pin_up(&shipper, 1, 200).await;
        assert_eq!(
            notices(&exchange, &shipper).await,
            [0, 456, 0, 0, 0, 0, 0, 0]
        );
        assert!(spoilt.load(Relaxed) >= 8);
    });
}

/// The time from the first answer to the last result, and how many pages came. Two of the shipper's
/// three senders sign and answer first, but send no results. The third answers last.
async fn delivery_despite_two_liars(
    exchange: &Exchange,
    path: fn(Lie) -> Lie,
) -> (Duration, usize) {
    let is_sender = |operator: &OperatorId| {
        page::is_sender(*operator, SHIPPER, WINDOW.shard(0), Committee::Seven)
    };
    let liars: Vec<_> = Committee::Seven
        .operators()
        .filter(is_sender)
        .take(2)
        .collect();
    for operator in Committee::Seven
        .operators()
        .filter(|operator| !liars.contains(operator))
    {
        let delay = Duration::from_millis(if is_sender(&operator) { 30 } else { 5 });
        let weather = LinkConditions {
            delay: delay..delay + Duration::from_millis(1),
            ..LinkConditions::CALM
        };
        for number in 1..3 {
            exchange
                .node(operator.0, number)
                .set_weather(Some(weather.clone()));
        }
    }
    let world = exchange.world.clone();
    let seen = Arc::new((OnceLock::new(), AtomicUsize::new(0)));
    let noted = seen.clone();
    let lie: Lie = Arc::new(move |operator, reply| {
        let (first_answer, pages) = &*noted;
        // Under `by_proofs` no extracts get here, so the time is that of the proofs alone.
        if matches!(reply, Reply::Results(_) | Reply::Extracts(_)) {
            first_answer.get_or_init(|| world.now());
        }
        match reply {
            Reply::Results(mut answer) if liars.contains(&operator) => {
                for (_, part) in &mut answer.parts {
                    part.excerpt = None;
                }
                Some(Reply::Results(answer))
            }
            Reply::Extracts(_) if liars.contains(&operator) => Some(without_extracts(reply)),
            Reply::Page { .. } if liars.contains(&operator) => None,
            Reply::Page { .. } => {
                pages.fetch_add(1, Relaxed);
                Some(reply)
            }
            reply => Some(reply),
        }
    });
    let shipper = exchange.client_hearing(SHIPPER, path(lie)).await;
    let reading = async {
        shipper.results(WINDOW, &Focus::OWN).await.unwrap();
        exchange.world.now()
    };
    let closing = async {
        exchange.world.sleep(Duration::from_secs(20)).await;
        exchange.admin.close(WINDOW).await;
    };
    let (read_at, ()) = futures::join!(reading, closing);
    (read_at.since(*seen.0.get().unwrap()), seen.1.load(Relaxed))
}

#[test]
fn two_liars_cost_an_excerpt_of_two_megabytes_no_round_trip() {
    two_liars_cost_no_round_trip(by_proofs);
}

#[test]
fn nor_an_extract_of_that_size() {
    two_liars_cost_no_round_trip(|lie| lie);
}

fn two_liars_cost_no_round_trip(path: fn(Lie) -> Lie) {
    test_with(notice_board(), |exchange| async move {
        pin_up(&exchange.client(CARRIER).await, 1, 256).await;
        let (waited, pages) = delivery_despite_two_liars(&exchange, path).await;
        assert!(
            waited < Duration::from_millis(100) && pages == 0,
            "{waited:?}, {pages} pages"
        );
    });
}

/// A long excerpt is sent only once, so the answer to a repeated question has none.
#[test]
fn an_answer_that_is_close_behind_does_not_push_out_the_one_with_the_excerpt() {
    test_with(notice_board(), |exchange| async move {
        pin_up(&exchange.client(CARRIER).await, 1, 1).await;
        let excerpts = Arc::new(AtomicUsize::new(0));
        let counted = excerpts.clone();
        let with_repetitions: Flood = Arc::new(move |_, reply| match &reply {
            Reply::Results(answer) if answer.parts[0].1.excerpt.is_some() => {
                counted.fetch_add(1, Relaxed);
                let mut repeated = answer.clone();
                repeated.parts[0].1.excerpt = None;
                vec![reply, Reply::Results(repeated)]
            }
            Reply::Page { .. } => panic!("an excerpt was lost, and had to be asked for"),
            _ => vec![without_extracts(reply)],
        });
        let shipper = exchange.client_flooded(SHIPPER, with_repetitions).await;
        assert_eq!(notices(&exchange, &shipper).await, [0, 1, 0, 0, 0, 0, 0, 0]);
        assert!((1..=3).contains(&excerpts.load(Relaxed)));
    });
}

#[test]
fn two_liars_make_nobody_wait_for_a_timer_for_its_pages() {
    two_liars_cost_no_timer(by_proofs);
}

#[test]
fn nor_if_it_has_asked_for_extracts_first() {
    two_liars_cost_no_timer(|lie| lie);
}

fn two_liars_cost_no_timer(path: fn(Lie) -> Lie) {
    test_with(notice_board(), |exchange| async move {
        let rival = exchange.client(CARRIER).await;
        for auction in 0..7 {
            pin_up(&rival, auction, 65).await;
        }
        let (waited, pages) = delivery_despite_two_liars(&exchange, path).await;
        assert!(
            waited < Duration::from_millis(100) && pages >= 7,
            "{waited:?}, {pages} pages"
        );
    });
}

#[test]
fn a_bidder_that_lost_its_disk_takes_back_more_sheets_than_fit_a_frame() {
    test_with(notice_board(), |exchange| async move {
        let before = exchange.client(CARRIER).await;
        pin_up(&before, 0, 256).await;
        pin_up(&before, 1, 200).await;
        let sheets = before.sheets(0).await.unwrap().len();
        exchange.machine(CARRIER).wipe();
        drop(before);

        let after = exchange.client_hearing(CARRIER, small_frames_only()).await;
        after.take_stock(WINDOW).await;
        after.flush().await.unwrap();
        assert_eq!(after.sheets(0).await.unwrap().len(), sheets);
    });
}

#[test]
fn a_listing_that_is_larger_than_a_frame_comes_whole() {
    const WIDE: &str = "
        committee 7 tolerating 2;
        family Carrier;
        family Shipper;

        program wide(shipper: Shipper, route: [u64; 100]) {
            input offers: [u8] from Carrier {read: all, trust: sender};
            output owner to all = shipper;
        }
    ";
    let parameters = [vec![SHIPPER.to_word()], vec![u64::MAX; 100]].concat();
    let setup = Setup {
        source: WIDE,
        auctions: vec![parameters; 3_300],
        ..Setup::default()
    };
    test_with(setup, |exchange| async move {
        exchange
            .admin
            .until(7, |status| {
                (status.deployments[0].auctions == 3_300).then_some(())
            })
            .await;
        let shipper = exchange.client_hearing(SHIPPER, small_frames_only()).await;
        for which in [
            Interest::These((0..3_300).collect()),
            Interest::NamingMe,
            Interest::All,
        ] {
            assert_eq!(shipper.auctions(0, which).await.len(), 3_300);
        }
    });
}
