//! Requests that must wait for the operators before they can be signed.

use super::{exchange::Setup, *};
use bulkhead_protocol::limits::Quota;

#[test]
fn a_request_that_needs_more_of_a_strict_quota_in_an_outage_is_refused_in_time() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let setup = Setup {
                source: "
                    committee 7 tolerating 2;
                    family Carrier;
                    family Shipper;
                    program lane(shipper: Shipper, miles: u16) {
                        group per round;
                        input offers: [u8] once from Carrier {read: all, trust: sender};
                        let offers = endorse offers to {trust: all};
                        output bids to all = offers.count();
                    }",
                auctions: vec![vec![SHIPPER.to_word(), 100]; 8],
                quota: Quota {
                    bids: 10,
                    ..Quota::UNLIMITED
                },
                ..Setup::default()
            };
            let mut exchange = Exchange::set_up(world, setup).await;
            let agent = start(&exchange).await;
            exchange.world.sleep(TIMEOUT).await;
            take_out_of_reach(&mut exchange);

            let body = json!(Vec::from_iter(
                (0..8).map(|it| json!({"auction": it, "value": 1}))
            ));
            let rows = || orders::from_json(body.to_string().as_bytes()).ok().unwrap();
            let arrival = Arrivals::default().add(Position::next());
            let sending = agent.send(arrival, request_of(0, rows()), Duration::ZERO);
            let answer = agent.host.timeout(2 * TIMEOUT, sending).await;
            assert_eq!(answer.map(status_of), Some(503));
            bring_back(&exchange);
            exchange.world.sleep(3 * TIMEOUT).await;
            assert!(agent.bids_in_folder(0).await.unwrap().is_empty());

            // A dry run knows that quota too.
            let arrival = Arrivals::default().add(Position::next());
            let sent = agent.send(arrival, request_of(0, rows()), TIMEOUT).await;
            assert_eq!(status_of(sent), 200);
            assert_eq!(status_of(agent.read_back(request_of(0, rows())).await), 422);
        });
}

#[test]
fn a_click_that_waits_for_the_network_does_not_outrank_what_another_device_saves_meanwhile() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let exchange = Exchange::open(world).await;
            let world = &exchange.world;
            let phone = start(&exchange).await;
            world.sleep(TIMEOUT).await;
            let other = on_another_folder(&exchange).await;
            other.take_stock(WINDOW).await;
            world.sleep(TIMEOUT).await;
            for worker in workers(&exchange) {
                world.cut(&exchange.machine(CARRIER), &worker);
            }

            let click = async || {
                let body =
                    br#"[{"auction": 0, "value": {"linehaul": 400, "fuel": 0, "transit": 1}}]"#;
                let rows = orders::from_json(body).ok().unwrap();
                let click = serde_json::from_value(json!({"page": 1, "heard": 0})).ok();
                let arrival = Arrivals::default().add(Position::next_for(click));
                status_of(phone.send(arrival, request_of(1, rows), TIMEOUT).await)
            };
            let meanwhile = async {
                world.sleep(Duration::from_secs(1)).await;
                assert_eq!(send(&other, exchange::withdrawal(0)).await, Fate::Saved);
                for worker in workers(&exchange) {
                    world.mend(&exchange.machine(CARRIER), &worker);
                }
            };
            assert_eq!(futures::join!(click(), meanwhile).0, 409);
            assert_eq!(
                json!(phone.bids_in_folder(0).await.unwrap())[0]["withdrawn"],
                true
            );
            assert_eq!(click().await, 200);
        });
}
