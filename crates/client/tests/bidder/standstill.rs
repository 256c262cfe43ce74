//! Workers read nothing for seconds, as those do that are short of cores, while their machines answer.

use crate::{A_WHILE, exchange::*, set_reserves, test, versions::owner_and_sibling};
use bulkhead_client::{Client, Fate, Focus};
use bulkhead_host::backend::Connection;
use bulkhead_primitives::codec;
use bulkhead_protocol::{
    admin::Phase,
    bidder::Request,
    motion::{Change, Schedule},
    timing,
};
use bulkhead_simulator::{
    Machine,
    tap::{self, Dial, Tap},
};
use parking_lot::Mutex;
use std::{io, mem, sync::Arc, time::Duration};

/// What a bidder has cost all operators together.
#[derive(Debug, Default)]
struct Cost {
    calls: usize,
    sheets: usize,
    appeals: usize,
    watches: usize,
}

#[derive(Clone, Default)]
struct Meter(Arc<Mutex<Cost>>);

impl Tap for Meter {
    async fn dial(&self, dial: Dial<'_>) -> io::Result<Connection> {
        self.0.lock().calls += 1;
        let cost = self.0.clone();
        Ok(tap::rewrite_sent(dial.connect().await?, move |frame| {
            match codec::decode(&frame).unwrap() {
                Request::Submit(sheets) => cost.lock().sheets += sheets.len(),
                Request::Appeal(_) | Request::FactsAppeal(_) => cost.lock().appeals += 1,
                Request::Watch { .. } => cost.lock().watches += 1,
                _ => {}
            }
            Some(frame)
        }))
    }
}

impl Meter {
    fn take(&self) -> Cost {
        mem::take(&mut self.0.lock())
    }
}

async fn settled_carrier(exchange: &Exchange) -> (Client, Meter) {
    let meter = Meter::default();
    let host = tap::install(&exchange.machine(CARRIER).boot(), meter.clone());
    let carrier = Client::start(host, exchange.config(CARRIER)).await.unwrap();
    exchange.world.sleep(A_WHILE).await;
    meter.take();
    (carrier, meter)
}

async fn start_clock(exchange: &Exchange) {
    let period = Duration::from_secs(600);
    let close = exchange.world.now() + period;
    let schedule = Schedule {
        round: 0,
        close,
        period,
    };
    let change = Change::Reschedule {
        deployment: 0,
        schedule,
    };
    exchange.admin.change(change).await.unwrap();
}

fn workers(exchange: &Exchange) -> Vec<Machine> {
    let of = |operator| [1, 2].map(|number| exchange.node(operator, number));
    (0..7).flat_map(of).collect()
}

async fn stand_still(exchange: &Exchange, seconds: u64) {
    workers(exchange).iter().for_each(Machine::pause);
    exchange.world.sleep(Duration::from_secs(seconds)).await;
    workers(exchange).iter().for_each(Machine::resume);
}

#[test]
fn a_bidder_whose_sheet_waits_sends_it_once_more_and_calls_each_sibling_once_at_most() {
    while_a_sheet_waits(|cost| assert!(cost.calls <= 7 && cost.sheets <= 2 * 7, "{cost:?}"));
}

#[test]
fn a_bidder_whose_sheet_waits_dials_beside_no_link() {
    while_a_sheet_waits(|cost| assert!(cost.calls == 0, "it dials workers that may be overloaded"));
}

fn while_a_sheet_waits(check: fn(Cost)) {
    test(async |exchange| {
        start_clock(&exchange).await;
        let (carrier, meter) = settled_carrier(&exchange).await;
        assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
        meter.take();
        let waiting = async {
            stand_still(&exchange, 9).await;
            meter.take()
        };
        let (cost, fate) = futures::join!(waiting, send(&carrier, offer(0, 300)));
        assert_eq!(fate, Fate::Saved);
        check(cost);
    });
}

#[test]
fn a_bidder_whose_question_waits_does_not_appeal_far_from_the_close() {
    test(async |exchange| {
        start_clock(&exchange).await;
        let (carrier, meter) = settled_carrier(&exchange).await;
        futures::join!(stand_still(&exchange, 4), carrier.calendar());
        assert_eq!(meter.take().appeals, 0);
    });
}

#[test]
fn a_bidder_stops_asking_for_results_once_it_hears_that_the_close_is_far() {
    test(async |exchange| {
        let (carrier, meter) = settled_carrier(&exchange).await;
        let counting = async {
            exchange.world.sleep(timing::RETRY).await;
            start_clock(&exchange).await;
            exchange.world.sleep(timing::HEARTBEAT).await;
            assert!(meter.take().watches > 0);
            exchange.world.sleep(3 * A_WHILE).await;
        };
        tokio::select! {
            biased;
            _ = carrier.results(WINDOW, &Focus::OWN) => panic!("the window has not closed"),
            () = counting => assert_eq!(meter.take().watches, 0),
        }
    });
}

#[test]
fn a_gateway_that_hangs_is_left_within_a_rush() {
    for seed in 1..=10 {
        bulkhead_simulator::Simulation::new(seed)
            .time_limit(Duration::from_secs(600))
            .run(|world| async { bid_while_a_gateway_hangs(Exchange::open(world).await).await });
    }
}

/// Two operators are out of its reach, so the bidder needs the sibling that takes the shard over.
async fn bid_while_a_gateway_hangs(exchange: Exchange) {
    start_clock(&exchange).await;
    let (carrier, _) = settled_carrier(&exchange).await;
    let (owner, _) = owner_and_sibling(&exchange).await;
    for operator in [5, 6] {
        for worker in [1, 2].map(|number| exchange.node(operator, number)) {
            exchange.world.cut(&exchange.machine(CARRIER), &worker);
        }
    }
    exchange.world.sleep(A_WHILE).await;
    assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
    owner.pause();
    let hung = exchange.world.now();
    assert_eq!(send(&carrier, offer(0, 300)).await, Fate::Saved);
    let waited = exchange.world.now().since(hung);
    println!("saved after {waited:?}");
    assert!(waited < timing::LEAST_TIME_MAX);
}

#[test]
fn after_a_power_cut_in_a_standstill_a_bidder_has_its_result_within_three_seconds_of_the_cluster() {
    for (standstill, outage) in [(2, 0), (4, 0), (5, 1), (7, 0), (9, 4)] {
        test(async move |mut exchange| {
            let world = exchange.world.clone();
            set_reserves(&exchange, 500).await;
            start_clock(&exchange).await;
            let (carrier, _) = settled_carrier(&exchange).await;
            futures::join!(stand_still(&exchange, 4), send(&carrier, offer(0, 400)));
            workers(&exchange).iter().for_each(Machine::pause);
            let waiting = async {
                let results = carrier.results(WINDOW, &Focus::OWN);
                futures::join!(results, carrier.calendar()).0.unwrap();
                world.now()
            };
            let failing = async {
                world.sleep(Duration::from_secs(standstill)).await;
                for operator in 0..7 {
                    (0..3).for_each(|number| exchange.node(operator, number).crash_silently());
                }
                world.sleep(Duration::from_secs(outage)).await;
                exchange.restart();
                let admin = &exchange.admin;
                admin
                    .until(5, |status| (status.phase == Phase::Ready).then_some(()))
                    .await;
                admin.close(WINDOW).await;
                admin
                    .until(1, |status| status.deployments[0].published)
                    .await;
                world.now()
            };
            let (read_at, published_at) = futures::join!(waiting, failing);
            let lag = read_at.since(published_at);
            assert!(
                lag <= Duration::from_secs(3),
                "{lag:?} after {standstill} s"
            );
        });
    }
}
