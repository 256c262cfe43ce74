//! Two operators are away, so a bidder needs the right one of operator 0's gateways, and soon.

use crate::{A_WHILE, exchange::*, set_reserves, test, versions::owner_and_sibling};
use bulkhead_client::{Client, Fate};
use bulkhead_simulator::Machine;
use std::time::Duration;

/// Less than a connection waits for a silent gateway.
const SOON: Duration = Duration::from_secs(8);

/// Gives the worker that has lost its shard without hearing of it, and the one that has it now.
async fn stale_and_good(exchange: &Exchange) -> (Machine, Machine) {
    let world = &exchange.world;
    set_reserves(exchange, 500).await;
    let (stale, good) = owner_and_sibling(exchange).await;
    let control = exchange.node(0, 0);
    world.cut(&control, &stale);
    world.cut(&stale, &control);
    world.sleep(A_WHILE).await;
    assert!(world.paths().contains_key("shard-moved"));
    for operator in [5, 6] {
        for number in 0..3 {
            exchange.node(operator, number).pause();
        }
    }
    (stale, good)
}

/// Each process begins at a gateway of its own choice, so there are many.
async fn assert_bids_are_saved_soon(exchange: &Exchange, gateways: &[Machine]) {
    let mut config = exchange.config(CARRIER);
    config.cluster.operators[0].gateways = gateways.iter().map(|it| it.name().into()).collect();
    for price in 0..40 {
        let bidding = async {
            let host = exchange.machine(CARRIER).boot();
            let carrier = Client::start(host, config.clone()).await.unwrap();
            send(&carrier, offer(0, price)).await
        };
        let fate = exchange.world.host().timeout(SOON, bidding).await;
        assert_eq!(fate, Some(Fate::Saved));
    }
}

/// Finding 257. Both gateways then say that they are cut off.
#[test]
fn a_stale_gateway_is_left_while_its_control_node_is_down() {
    test(|exchange| async move {
        let (stale, good) = stale_and_good(&exchange).await;
        exchange.node(0, 0).kill();
        exchange.world.sleep(A_WHILE).await;
        assert_bids_are_saved_soon(&exchange, &[stale, good]).await;
    });
}

/// Finding 258.
#[test]
fn a_silent_gateway_does_not_hold_up_the_search_for_a_better_one() {
    test(|exchange| async move {
        let (stale, good) = stale_and_good(&exchange).await;
        let silent = exchange.node(5, 1);
        silent.crash_silently();
        assert_bids_are_saved_soon(&exchange, &[stale, silent, good]).await;
    });
}
