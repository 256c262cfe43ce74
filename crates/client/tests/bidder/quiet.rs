//! A bidder that speaks seldom, and still misses nothing.

use crate::{exchange::*, power_cut::as_in_a_browser, test, test_with};
use bulkhead_client::{Client, Fate, Focus};
use bulkhead_host::Host;
use bulkhead_primitives::{Time, Window, codec};
use bulkhead_protocol::{
    admin::Phase,
    bidder::{Interest, Listed, Reply, selection_digest},
    motion::{Change, Schedule},
};
use bulkhead_simulator::Simulation;
use parking_lot::Mutex;
use std::{sync::Arc, time::Duration};

const PERIOD: Duration = Duration::from_secs(200);
const MANY: u32 = 1_000;

type Heard = Arc<Mutex<Vec<Reply>>>;

fn recording() -> (Heard, Lie) {
    let heard = Heard::default();
    let kept = heard.clone();
    let lie: Lie = Arc::new(move |_, reply| {
        kept.lock().push(reply.clone());
        Some(reply)
    });
    (heard, lie)
}

/// Gives the first close.
async fn start_clock(exchange: &Exchange) -> Time {
    let schedule = Schedule {
        round: 0,
        close: exchange.world.now() + PERIOD,
        period: PERIOD,
    };
    exchange
        .admin
        .change(Change::Reschedule {
            deployment: 0,
            schedule,
        })
        .await
        .unwrap();
    schedule.close
}

async fn cut_power_silently(exchange: &mut Exchange) {
    for operator in 0..7 {
        for number in 0..3 {
            exchange.node(operator, number).crash_silently();
        }
    }
    exchange.world.sleep(Duration::from_secs(3)).await;
    exchange.restart();
    exchange
        .admin
        .until(5, |status| (status.phase == Phase::Ready).then_some(()))
        .await;
}

async fn hear_of_round(client: &Client, round: u64) {
    let mut calendar = client.calendar().await;
    while calendar.open.round < round {
        calendar = client.calendar_after(&calendar).await;
    }
}

fn many_auctions() -> Setup {
    let auctions = (0..MANY)
        .map(|number| vec![SHIPPER.to_word(), number.into()])
        .collect();
    Setup {
        auctions,
        ..Setup::default()
    }
}

#[test]
fn a_new_schedule_and_a_retirement_come_unasked() {
    test(|exchange| async move {
        let carrier = exchange.client(CARRIER).await;
        let close = start_clock(&exchange).await;
        exchange
            .admin
            .change(Change::Retire { deployment: 0 })
            .await
            .unwrap();
        exchange.world.sleep(Duration::from_millis(500)).await;
        let calendar = carrier.known_calendar().unwrap();
        assert_eq!(
            (calendar.schedule().close, calendar.last_round),
            (close, Some(2))
        );
    });
}

#[test]
fn far_from_the_close_an_idle_bidder_gets_one_answer_in_a_minute_from_all_operators_together() {
    test(|exchange| async move {
        start_clock(&exchange).await;
        let (heard, lie) = recording();
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        let counting = async {
            exchange.world.sleep(Duration::from_secs(10)).await;
            heard.lock().clear();
            exchange.world.sleep(Duration::from_secs(150)).await;
            heard.lock().len()
        };
        tokio::select! {
            biased;
            _ = carrier.results(WINDOW, &Focus::OWN) => panic!("the window has not closed"),
            () = hear_of_round(&carrier, 1) => panic!("the window has not closed"),
            answers = counting => assert!(answers <= 3, "{answers} answers"),
        }
    });
}

#[test]
fn far_from_the_close_a_bidder_with_a_bid_sends_one_request_in_a_minute() {
    test(|exchange| async move {
        start_clock(&exchange).await;
        let host = exchange.machine(CARRIER).boot();
        let carrier = Client::start(host.clone(), exchange.config(CARRIER))
            .await
            .unwrap();
        assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
        let counting = async {
            exchange.world.sleep(Duration::from_secs(10)).await;
            let before = host.sent_bytes();
            exchange.world.sleep(Duration::from_secs(150)).await;
            host.sent_bytes() - before
        };
        tokio::select! {
            biased;
            _ = carrier.results(WINDOW, &Focus::OWN) => panic!("the window has not closed"),
            // No request is shorter than a byte.
            bytes = counting => assert!(bytes <= 3, "{bytes} bytes"),
        }
    });
}

#[test]
fn a_bidder_without_a_bid_does_not_probe_near_the_close() {
    test(|exchange| async move {
        let close = start_clock(&exchange).await;
        let (heard, lie) = recording();
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        let counting = async {
            let world = &exchange.world;
            let span = Duration::from_secs(29);
            world.sleep(close.since(world.now() + span)).await;
            heard.lock().clear();
            world.sleep(span).await;
            heard.lock().len()
        };
        let (answers, ()) = futures::join!(counting, hear_of_round(&carrier, 1));
        assert!(answers <= 1, "{answers} answers");
    });
}

#[test]
fn a_bidder_that_waits_for_a_later_round_does_not_keep_asking_and_hears_of_it_at_once() {
    test(|exchange| async move {
        let close = start_clock(&exchange).await;
        let host = exchange.machine(CARRIER).boot();
        let carrier = Client::start(host.clone(), exchange.config(CARRIER))
            .await
            .unwrap();
        let counting = async {
            exchange.world.sleep(Duration::from_secs(10)).await;
            let before = host.sent_bytes();
            exchange.world.sleep(Duration::from_secs(150)).await;
            host.sent_bytes() - before
        };
        let (_, sent_bytes) = futures::join!(carrier.auctions(2, Interest::All), counting);
        // To ask every second would take over 3,000.
        assert!(sent_bytes < 150, "{sent_bytes}");
        assert!(exchange.world.now() < close + Duration::from_secs(1));
    });
}

#[test]
fn a_subscription_that_died_in_silence_is_back_before_the_next_round() {
    for (seed, before_close) in [(1, 150), (2, 40), (3, 21)] {
        Simulation::new(seed)
            .time_limit(2 * PERIOD)
            .run(|world| async move {
                let mut exchange = Exchange::open(world.clone()).await;
                let close = start_clock(&exchange).await;
                let carrier = exchange.client(CARRIER).await;
                let waiting = async {
                    hear_of_round(&carrier, 1).await;
                    world.now()
                };
                let failing = async {
                    world
                        .sleep(close.since(world.now()) - Duration::from_secs(before_close))
                        .await;
                    cut_power_silently(&mut exchange).await;
                    exchange
                        .admin
                        .until(1, |status| status.deployments[0].published)
                        .await;
                    world.now()
                };
                let (heard_at, published_at) = futures::join!(waiting, failing);
                assert!(
                    heard_at <= published_at + Duration::from_secs(1),
                    "{:?} late",
                    heard_at.since(published_at)
                );
            });
    }
}

#[test]
fn a_bidder_with_a_bid_hears_at_once_of_an_early_close_after_a_silent_power_cut() {
    assert_an_early_close_is_heard_of(Host::clone);
}

#[test]
fn so_does_one_in_a_browser() {
    assert_an_early_close_is_heard_of(as_in_a_browser);
}

fn assert_an_early_close_is_heard_of(wrap: fn(&Host) -> Host) {
    for waited in [20, 25, 30] {
        test(|mut exchange| async move {
            let world = exchange.world.clone();
            start_clock(&exchange).await;
            let host = wrap(&exchange.machine(CARRIER).boot());
            let carrier = Client::start(host, exchange.config(CARRIER)).await.unwrap();
            assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
            let waiting = async {
                carrier.results(WINDOW, &Focus::OWN).await.unwrap();
                world.now()
            };
            let failing = async {
                world.sleep(Duration::from_secs(waited)).await;
                cut_power_silently(&mut exchange).await;
                exchange.admin.close(WINDOW).await;
                exchange
                    .admin
                    .until(1, |status| status.deployments[0].published)
                    .await;
                world.now()
            };
            let (read_at, published_at) = futures::join!(waiting, failing);
            assert!(read_at.since(published_at) <= Duration::from_secs(3));
        });
    }
}

#[test]
fn a_listing_comes_from_one_operator_and_only_once() {
    test_with(many_auctions(), |exchange| async move {
        let (heard, lie) = recording();
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        heard.lock().clear();
        for _ in 0..3 {
            assert_eq!(
                carrier.auctions(0, Interest::All).await.len(),
                MANY as usize
            );
        }
        let is_bulky = |reply: &&Reply| {
            codec::encode(*reply).len() > MANY as usize && !matches!(reply, Reply::Welcome(_))
        };
        assert_eq!(heard.lock().iter().filter(is_bulky).count(), 1);
    });
}

#[test]
fn two_cheaters_can_neither_hide_nor_forge_nor_hold_up_an_auction() {
    let honest: Vec<_> = (0..).zip(many_auctions().auctions).collect();
    let listed = |(auction, parameters)| Listed {
        reach: bulkhead_protocol::bidder::Reach::Open,
        auction,
        parameters,
        load: None,
    };
    let page = Vec::from_iter(honest.iter().cloned().map(listed));
    let mut hidden = page.clone();
    hidden.remove(500);
    let mut forged = page;
    forged[500].parameters[1] = 7;
    for false_page in [Some(hidden), Some(forged), None] {
        let honest = honest.clone();
        test_with(many_auctions(), |exchange| async move {
            exchange
                .admin
                .until(7, |status| {
                    (status.deployments[0].auctions == u64::from(MANY)).then_some(())
                })
                .await;
            // The cheaters are whoever is asked for the page first. Once they are, they vouch for
            // their own.
            let cheaters = Arc::new(Mutex::new(Vec::new()));
            let turned = cheaters.clone();
            let lie: Lie = Arc::new(move |operator, reply| {
                let mut cheaters = turned.lock();
                if matches!(reply, Reply::Selection { .. })
                    && cheaters.len() < 2
                    && !cheaters.contains(&operator)
                {
                    cheaters.push(operator);
                }
                if !cheaters.contains(&operator) {
                    return Some(reply);
                }
                match reply {
                    Reply::Selection { name, .. } => Some(Reply::Selection {
                        name,
                        auctions: false_page.clone()?,
                    }),
                    Reply::SelectionDigest { name, .. } => Some(Reply::SelectionDigest {
                        name,
                        digest: selection_digest(false_page.as_ref()?),
                    }),
                    reply => Some(reply),
                }
            });
            let carrier = exchange.client_hearing(CARRIER, lie).await;
            let start = exchange.world.now();
            let listing = carrier.auctions(0, Interest::All).await;
            assert!(
                listing
                    .into_iter()
                    .map(|(auction, words)| (auction, words.to_vec()))
                    .eq(honest)
            );
            assert!(exchange.world.now().since(start) < Duration::from_secs(2));
            assert_eq!(cheaters.lock().len(), 2);
        });
    }
}

#[test]
fn two_cheaters_that_answer_first_cannot_cut_a_listing_short() {
    test_with(many_auctions(), |exchange| async move {
        exchange
            .admin
            .until(7, |status| {
                (status.deployments[0].auctions == u64::from(MANY)).then_some(())
            })
            .await;
        let world = exchange.world.clone();
        let slow_until = world.now() + Duration::from_secs(5);
        let lie: Lie = Arc::new(move |operator, mut reply| {
            if let Reply::Auctions { listed, .. } = &mut reply {
                if operator.0 < 2 {
                    *listed = 10;
                } else if operator.0 > 2 && world.now() < slow_until {
                    return None;
                }
            }
            Some(reply)
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        assert_eq!(
            carrier.auctions(0, Interest::All).await.len(),
            MANY as usize
        );
    });
}

#[test]
fn own_sheets_are_asked_for_only_in_the_rounds_that_were_open_at_the_start() {
    test(|exchange| async move {
        let (heard, lie) = recording();
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        for round in 0..4 {
            let window = Window { round, ..WINDOW };
            heard.lock().clear();
            carrier.take_stock(window).await;
            let has_asked = heard
                .lock()
                .iter()
                .any(|reply| matches!(reply, Reply::MySheets { .. }));
            assert_eq!(has_asked, round < 2, "in round {round}");
            exchange.admin.close(window).await;
            hear_of_round(&carrier, round + 1).await;
        }
    });
}
