//! A bidder that is over a second from the operators does not take that for silence.

use crate::{A_WHILE, exchange::*, set_reserves, test, won};
use bulkhead_client::{Client, Fate, Focus};
use bulkhead_primitives::OperatorId;
use bulkhead_protocol::bidder::Reply;
use bulkhead_simulator::LinkConditions;
use parking_lot::Mutex;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

/// What the bidder has heard.
#[derive(Default, Debug)]
struct Tally {
    /// It asks for this on each connection that it opens beside one that it suspects.
    link_counts: usize,
    calendars: usize,
}

fn counting(tally: &Arc<Mutex<Tally>>) -> Lie {
    let tally = tally.clone();
    Arc::new(move |_, reply| {
        match reply {
            Reply::Links(_) => tally.lock().link_counts += 1,
            Reply::Calendar(_) => tally.lock().calendars += 1,
            _ => {}
        }
        Some(reply)
    })
}

fn set_round_trip(exchange: &Exchange, round_trip: Duration) {
    let delay = round_trip..round_trip + Duration::from_millis(10);
    exchange.machine(CARRIER).set_weather(Some(LinkConditions {
        delay,
        ..LinkConditions::CALM
    }));
}

async fn wait_for_results(exchange: &Exchange, client: &Client, seconds: u64) {
    let waiting = client.results(WINDOW, &Focus::OWN);
    assert!(
        exchange
            .world
            .host()
            .timeout(Duration::from_secs(seconds), waiting)
            .await
            .is_none()
    );
}

#[test]
fn a_distant_bidder_opens_no_needless_connection() {
    for millis in [1_500, 3_000] {
        test(|exchange| async move {
            set_round_trip(&exchange, Duration::from_millis(millis));
            let tally = Arc::default();
            let carrier = exchange.client_hearing(CARRIER, counting(&tally)).await;
            wait_for_results(&exchange, &carrier, 100).await;
            assert_eq!(tally.lock().link_counts, 0, "at {millis} ms");
            assert!(carrier.is_in_touch());
        });
    }
}

#[test]
fn a_bidder_whose_network_slows_down_soon_stops_dialling() {
    test(|exchange| async move {
        let tally = Arc::default();
        let carrier = exchange.client_hearing(CARRIER, counting(&tally)).await;
        wait_for_results(&exchange, &carrier, 30).await;
        set_round_trip(&exchange, Duration::from_millis(1_500));
        wait_for_results(&exchange, &carrier, 30).await;
        *tally.lock() = Tally::default();
        wait_for_results(&exchange, &carrier, 100).await;
        let tally = tally.lock();
        assert!(
            tally.link_counts == 0 && tally.calendars <= 100,
            "{tally:?}"
        );
    });
}

/// The carrier bids, and is told that it has won.
async fn trade(exchange: &Exchange, carrier: &Client) {
    assert_eq!(send(carrier, offer(0, 100)).await, Fate::Saved);
    let results = exchange.results(carrier).await;
    assert_eq!(results, [(0, won(900))]);
}

#[test]
fn a_bidder_trades_although_a_handshake_takes_longer_than_any_quick_attempt() {
    for seconds in [6, 9] {
        test(|exchange| async move {
            set_reserves(&exchange, 900).await;
            set_round_trip(&exchange, Duration::from_secs(seconds));
            trade(&exchange, &exchange.client(CARRIER).await).await;
        });
    }
}

#[test]
fn a_bidder_links_again_over_a_network_that_has_become_very_slow() {
    test(|exchange| async move {
        set_reserves(&exchange, 900).await;
        let carrier = exchange.client(CARRIER).await;
        set_round_trip(&exchange, Duration::from_secs(8));
        for operator in 0..7 {
            exchange.restart_operator(OperatorId(operator));
        }
        trade(&exchange, &carrier).await;
    });
}

/// A handshake in the simulator takes only the way out, so here it understates the round trip.
#[test]
fn a_bidder_trades_although_a_welcome_takes_longer_than_its_usual_patience() {
    test(|exchange| async move {
        set_reserves(&exchange, 900).await;
        set_round_trip(&exchange, Duration::from_secs(9));
        let carrier = exchange.machine(CARRIER).name().to_owned();
        let way_back =
            move |_: &str, to: &str| Duration::from_secs(if to == carrier { 11 } else { 0 });
        exchange.world.set_distances(way_back);
        trade(&exchange, &exchange.client(CARRIER).await).await;
    });
}

#[test]
fn a_round_ends_although_workers_are_far_from_their_control_nodes() {
    for round_trip in [1, 12].map(Duration::from_secs) {
        test(async |exchange| {
            let carrier = exchange.client(CARRIER).await;
            assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
            let mut far = BTreeSet::new();
            for operator in 0..7 {
                let name = |number| exchange.node(operator, number).name().to_owned();
                far.extend(
                    [(0, 1), (1, 0), (0, 2), (2, 0)].map(|(from, to)| (name(from), name(to))),
                );
            }
            exchange.world.set_distances(move |from: &str, to: &str| {
                round_trip / 2 * u32::from(far.contains(&(from.to_owned(), to.to_owned())))
            });
            exchange.world.sleep(A_WHILE).await;
            let host = exchange.world.host();
            let results = host.timeout(20 * A_WHILE, exchange.results(&carrier)).await;
            assert!(
                results.is_some(),
                "no result with a round trip of {round_trip:?} to the control nodes"
            );
        });
    }
}
