//! The agent behind its routes, against real operators in the simulator.

#[expect(dead_code, reason = "the client's tests use the rest")]
#[path = "../../client/tests/bidder/exchange.rs"]
mod exchange;

use crate::{
    bidder::{AgentContext, Bidder, TIMEOUT},
    bids::BidStatus,
    orders,
};
use bulkhead_client::{Client, Fate, Focus};
use bulkhead_simulator::Simulation;
use exchange::{CARRIER, Exchange, SHIPPER, WINDOW, send, terms};
use serde_json::json;
use std::{path::Path, sync::Arc, time::Duration};

/// Starts the carrier's agent, in place of any earlier one.
async fn start(exchange: &Exchange, home: &Path) -> Arc<Bidder> {
    let host = exchange.machine(CARRIER).boot();
    let config = exchange.config(CARRIER);
    let home = home.to_owned();
    let context = Arc::new(AgentContext::new(host.clone(), &config));
    let attending = context.clone();
    host.spawn(async move { attending.attend(config, &home, Focus::OWN).await })
        .detach();
    context.bidder().await.ok().unwrap()
}

async fn offer(agent: &Bidder, wait: Duration) -> BidStatus {
    let body = br#"[{"auction": 0, "value": {"linehaul": 400, "fuel": 0, "transit": 1}}]"#;
    let rows = orders::from_json(body).ok().unwrap();
    agent.send(0, 1, rows, wait).await.ok().unwrap().status
}

#[test]
fn the_same_request_again_leaves_one_bid_in_force() {
    let home = tempfile::tempdir().unwrap();
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            assert_eq!(
                send(&exchange.client(SHIPPER).await, terms(0, 500)).await,
                Fate::Saved
            );

            // It is repeated while it is on its way, and again after a crash.
            let agent = start(&exchange, home.path()).await;
            assert!(offer(&agent, Duration::ZERO).await == BidStatus::Pending);
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);
            let agent = start(&exchange, home.path()).await;
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);
            let bids = json!(agent.latest_bids(&agent.client.sheets(0).await.unwrap()));
            assert_eq!(
                (bids.as_array().unwrap().len(), &bids[0]["status"]),
                (1, &json!("saved"))
            );

            // The agent would archive the result on a real disk, so a plain client takes its place.
            // Nobody is named, and a lone offer is paid the reserve.
            let won = json!([{"winner": "carrier-0"}, {"price": 500, "transit": 1}]);
            assert_eq!(
                exchange.results(&exchange.client(CARRIER).await).await,
                [(0, won)]
            );
        });
}

#[test]
fn a_bid_that_another_process_outranks_is_not_shown_as_saved() {
    let home = tempfile::tempdir().unwrap();
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            let world = &exchange.world;
            let agent = start(&exchange, home.path()).await;
            agent.client.take_stock(WINDOW).await;
            world.sleep(Duration::from_secs(1)).await;

            let carrier = exchange.machine(CARRIER);
            let workers = (0..7).flat_map(|operator| [(operator, 1), (operator, 2)]);
            let workers: Vec<_> = workers
                .map(|(it, number)| exchange.node(it, number))
                .collect();
            for worker in &workers {
                world.cut(worker, &carrier);
            }
            let spare = world.machine("spare").boot();
            let other = Client::start(spare, exchange.config(CARRIER))
                .await
                .unwrap();
            assert_eq!(send(&other, exchange::offer(0, 900)).await, Fate::Saved);
            assert!(offer(&agent, Duration::ZERO).await == BidStatus::Pending);
            for worker in &workers {
                world.mend(worker, &carrier);
            }

            world.sleep(TIMEOUT).await;
            let bids = json!(agent.latest_bids(&agent.client.sheets(0).await.unwrap()));
            assert_eq!(bids[0]["status"], "contested");
            assert!(offer(&agent, TIMEOUT).await == BidStatus::Saved);
        });
}
