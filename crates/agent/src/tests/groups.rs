//! What a party gives for a group may limit what its other bids win.

use super::{exchange::Setup, *};
use bulkhead_protocol::limits::Quota;

#[test]
fn a_bid_is_not_sent_without_the_limit_that_was_stated_before_it() {
    Simulation::new(1)
        .time_limit(Duration::from_secs(600))
        .run(|world| async {
            let setup = Setup {
                source: "
                    committee 7 tolerating 2;
                    family Carrier;
                    family Shipper;
                    program lane(shipper: Shipper, miles: u16) {
                        group per miles;
                        input offers: [u8] once from Carrier {read: all, trust: sender};
                        input trucks: [u8] once per group from Carrier {read: all, trust: sender};
                        let (offers, trucks) = endorse (offers, trucks) to {trust: all};
                        output bids to all = offers.count();
                        output fleets to all = trucks.count();
                    }",
                auctions: Vec::from([100, 200].map(|miles| vec![SHIPPER.to_word(), miles])),
                quota: Quota {
                    bids: 10,
                    ..Quota::UNLIMITED
                },
                ..Setup::default()
            };
            let mut exchange = Exchange::set_up(world, setup).await;
            let agent = start(&exchange).await;
            let arrivals = Arrivals::default();
            let send = async |input: u8, auction: u32| {
                let body = json!([{"auction": auction, "value": 1}]).to_string();
                let rows = orders::from_json(body.as_bytes()).ok().unwrap();
                let arrival = arrivals.add(Position::next());
                let sending = agent.send(arrival, request_of(input, rows), Duration::ZERO);
                status_of(sending.await)
            };
            exchange.world.sleep(TIMEOUT).await;
            take_out_of_reach(&mut exchange);

            // The agent must ask about an auction that it does not know.
            assert_eq!(futures::join!(send(1, 2), send(0, 0)), (503, 503));
            assert!(agent.bids_in_folder(0).await.unwrap().is_empty());
            // By now its sender knows that the limit has failed.
            assert_eq!(send(0, 0).await, 200);
        });
}
