//! Two operators are away, so a bidder needs the right one of operator 0's gateways, and soon.

use crate::{A_WHILE, exchange::*, set_reserves, test, versions::owner_and_sibling};
use bulkhead_client::{Client, Fate};
use bulkhead_primitives::{OperatorId, Party};
use bulkhead_protocol::{
    limits::Quota,
    motion::{Bidder, Change},
};
use bulkhead_simulator::Machine;
use std::time::Duration;

/// Less than a connection waits for a silent gateway.
const SOON: Duration = Duration::from_secs(8);

/// Gives the worker that has lost its shard without hearing of it, and the one that has it now.
pub async fn stale_and_good(exchange: &Exchange) -> (Machine, Machine) {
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

/// Admits a party while five operators' workers are cut off from their control nodes: all of them, or
/// only those without a shard.
async fn admit_during_a_cut(exchange: &Exchange, are_all_cut: bool) -> Party {
    exchange.world.sleep(A_WHILE).await;
    let statuses = exchange.admin.statuses(Duration::from_secs(1)).await;
    for operator in 0..5 {
        let control = exchange.node(operator, 0);
        for (number, status) in (1..).zip(&statuses[&OperatorId(operator)].workers) {
            if are_all_cut || status.shards.is_empty() {
                let worker = exchange.node(operator, number);
                exchange.world.cut(&control, &worker);
                exchange.world.cut(&worker, &control);
            }
        }
    }
    exchange.world.sleep(A_WHILE).await;
    let party = Party {
        number: 1,
        ..CARRIER
    };
    let bidder = Bidder {
        party,
        key: party_key(party).public().clone(),
        quota: Quota::UNLIMITED,
    };
    let admission = Change::Admit {
        deployment: 0,
        bidders: vec![bidder],
    };
    exchange.admin.change(admission).await.unwrap();
    party
}

/// Finding 282.
#[test]
fn workers_that_are_cut_off_deny_no_admission() {
    test(|exchange| async move {
        let party = admit_during_a_cut(&exchange, true).await;
        let host = exchange.machine(party).boot();
        let starting = Client::start(host.clone(), exchange.config(party));
        let outcome = host.timeout(A_WHILE, starting).await;
        assert!(outcome.is_none(), "an admitted party is told otherwise");
    });
}

/// Finding 282. Every operator has a worker that knows the party.
#[test]
fn and_their_siblings_take_the_new_partys_bid() {
    test(|exchange| async move {
        let party = admit_during_a_cut(&exchange, false).await;
        for price in 0..40 {
            let bidding = async {
                let host = exchange.machine(party).boot();
                let carrier = Client::start(host, exchange.config(party)).await;
                send(&carrier.unwrap(), offer(0, price)).await
            };
            let fate = exchange.world.host().timeout(SOON, bidding).await;
            assert_eq!(fate, Some(Fate::Saved));
        }
    });
}

async fn is_bid_saved_in_two_minutes(exchange: &Exchange, party: Party) -> bool {
    let bidding = async {
        let host = exchange.machine(party).boot();
        let client = Client::start(host, exchange.config(party)).await.unwrap();
        send(&client, offer(0, 400)).await
    };
    exchange.world.host().timeout(6 * A_WHILE, bidding).await == Some(Fate::Saved)
}

#[test]
#[should_panic(expected = "an admitted party cannot bid where others can")]
fn a_party_that_is_admitted_while_workers_are_cut_off_can_bid() {
    test(async |exchange| {
        let newcomer = admit_during_a_cut(&exchange, true).await;
        assert!(is_bid_saved_in_two_minutes(&exchange, CARRIER).await);
        assert!(
            is_bid_saved_in_two_minutes(&exchange, newcomer).await,
            "an admitted party cannot bid where others can"
        );
    });
}

/// Finding 1459. The four operators that it still reaches know where the others are.
#[test]
fn a_bidder_learns_the_addresses_that_have_changed_since_its_file() {
    test(async |exchange| {
        for moved in [2, 3] {
            let mut config = exchange.config(CARRIER);
            for contact in &mut config.cluster.operators[..moved] {
                contact.gateways = vec!["given-up".into()];
            }
            let bidding = async {
                let host = exchange.machine(CARRIER).boot();
                let client = Client::start(host, config).await.ok()?;
                Some(send(&client, offer(0, 400)).await)
            };
            let fate = exchange.world.host().timeout(6 * A_WHILE, bidding).await;
            assert!(
                fate.flatten() == Some(Fate::Saved),
                "a bidder whose file has old addresses of {moved} operators is stranded"
            );
        }
    });
}
