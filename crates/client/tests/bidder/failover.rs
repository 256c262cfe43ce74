//! Machines fail in the rush while bids keep coming. Everyone is 60 ms apart.
//!
//! Time passes only on wires, in timers and in flushes here, so each bound is a count and the same everywhere.

use crate::{A_WHILE, exchange::*, redialling::owners, set_reserves, test_with};
use bulkhead_client::{Client, Fate, Focus};
use bulkhead_primitives::{OperatorId, Party, Time};
use bulkhead_protocol::{
    bidder::Interest,
    limits::Quota,
    motion::{Bidder, Change, Schedule},
};
use bulkhead_simulator::{Machine, World};
use futures::future::join_all;
use rand::RngExt;
use std::time::Duration;

const HOP: Duration = Duration::from_millis(30);
const SECOND: Duration = Duration::from_secs(1);
/// Each carrier bids in one auction after another, so far apart, and last so long before the close.
const BID_GAP: Duration = Duration::from_millis(250);
const BIDS: u32 = 32;

struct Rush {
    exchange: Exchange,
    carriers: Vec<Client>,
    close: Time,
}

fn set_distances(exchange: &Exchange) {
    exchange.world.set_distances(|from, to| {
        let is_one_site = from.split(':').next() == to.split(':').next();
        if is_one_site { Duration::ZERO } else { HOP }
    });
}

/// Gives the first close, which is a minute away.
async fn schedule(exchange: &Exchange, period: Duration) -> Time {
    let schedule = Schedule {
        round: 0,
        close: exchange.world.now() + 3 * A_WHILE,
        period,
    };
    let change = Change::Reschedule {
        deployment: 0,
        schedule,
    };
    exchange.admin.change(change).await.unwrap();
    schedule.close
}

fn in_a_rush(spares: usize, play: impl AsyncFnOnce(Rush)) {
    let mut setup = Setup::default();
    setup.policy.spares = spares;
    setup.auctions = vec![setup.auctions[0].clone(); BIDS as usize + 1];
    test_with(setup, async |exchange| {
        set_distances(&exchange);
        set_reserves(&exchange, 500).await;
        let parties = || (1..=3).map(|number| Party { number, ..CARRIER });
        let bidder = |party| Bidder {
            party,
            key: party_key(party).public().clone(),
            quota: Quota::UNLIMITED,
        };
        let admission = Change::Admit {
            deployment: 0,
            bidders: parties().map(bidder).collect(),
        };
        exchange.admin.change(admission).await.unwrap();
        let close = schedule(&exchange, 30 * A_WHILE).await;
        let carriers = join_all(parties().map(|party| exchange.client(party))).await;
        join_all(carriers.iter().map(|it| send(it, offer(0, 200)))).await;
        let rush = Rush {
            exchange,
            carriers,
            close,
        };
        play(rush).await;
    });
}

impl Rush {
    async fn until(&self, moment: Time) {
        let host = self.exchange.world.host();
        host.sleep_until_wall_clock(moment).await;
    }

    /// So many milliseconds after the scheduled close.
    async fn at(&self, millis: i64) {
        let distance = Duration::from_millis(millis.unsigned_abs());
        let is_before = millis < 0;
        self.until(if is_before {
            self.close - distance
        } else {
            self.close + distance
        })
        .await;
    }

    fn nodes(&self, operators: std::ops::Range<u8>) -> Vec<Machine> {
        let of = |operator| (0..3).map(move |number| self.exchange.node(operator, number));
        operators.flat_map(of).collect()
    }

    async fn take_two_down(&self) {
        self.until(self.close - 2 * A_WHILE).await;
        self.nodes(5..7).iter().for_each(Machine::crash);
    }

    /// Every bid must be saved. Gives how long after the scheduled close the last carrier has its results.
    async fn bid_during(&self, faults: impl Future<Output = ()>) -> Duration {
        let trade = async |carrier: &Client| {
            let bid = async |auction| {
                self.until(self.close - BID_GAP * auction).await;
                let fate = send(carrier, offer(auction, 100)).await;
                assert_eq!(fate, Fate::Saved, "due {:?} early", BID_GAP * auction);
            };
            let reading = async {
                carrier.results(WINDOW, &Focus::OWN).await.unwrap();
                self.exchange.world.now().since(self.close)
            };
            futures::join!(join_all((1..=BIDS).map(bid)), reading).1
        };
        let (waits, ()) = futures::join!(join_all(self.carriers.iter().map(trade)), faults);
        waits.into_iter().max().unwrap()
    }
}

fn lose_a_worker_with_two_down(lose: fn(&Machine)) {
    for millis in [-7_000, -3_000, -1_500, -700, -300, -50, 100, 300, 600] {
        in_a_rush(1, async |rush| {
            let owner = owners(&rush.exchange).await.remove(0);
            rush.take_two_down().await;
            let fault = async {
                rush.at(millis).await;
                lose(&owner);
            };
            let wait = rush.bid_during(fault).await;
            println!("lost at {millis} ms: results after {wait:?}");
            assert!(wait < 15 * SECOND, "lost at {millis} ms: {wait:?}");
        });
    }
}

#[test]
fn with_two_down_a_thirds_worker_hangs() {
    lose_a_worker_with_two_down(Machine::pause);
}

#[test]
fn with_two_down_a_thirds_worker_loses_power() {
    lose_a_worker_with_two_down(Machine::crash_silently);
}

#[test]
fn with_two_down_a_thirds_worker_is_killed() {
    lose_a_worker_with_two_down(|it| _ = it.kill());
}

const STARVED_TIME: Duration = Duration::from_secs(145);

/// Each worker runs and stands still by turns, for up to so many seconds. So does a VM on a crowded host.
async fn starve(world: &World, workers: &[Machine], run_s: u32, stall_s: u32) {
    let end = world.now() + STARVED_TIME;
    let up_to = |seconds| world.sleep(world.rng().random_range(Duration::ZERO..seconds * SECOND));
    let starve = async |worker: &Machine| {
        while world.now() < end {
            up_to(run_s).await;
            worker.pause();
            up_to(stall_s).await;
            worker.resume();
        }
    };
    join_all(workers.iter().map(starve)).await;
}

fn took(exchange: &Exchange, path: &str) -> u64 {
    exchange.world.paths().get(path).map_or(0, |it| *it)
}

#[test]
fn starved_workers_do_not_keep_handing_their_shards_to_each_other() {
    for (run_s, stall_s) in [(12, 3), (6, 3), (16, 6)] {
        in_a_rush(1, async |rush| {
            rush.take_two_down().await;
            let of = |operator| [1, 2].map(|number| rush.exchange.node(operator, number));
            let workers = Vec::from_iter((0..5).flat_map(of));
            let fault = async {
                rush.at(-25_000).await;
                starve(&rush.exchange.world, &workers, run_s, stall_s).await;
            };
            let wait = rush.bid_during(fault).await;
            let moves = took(&rush.exchange, "shard-moved");
            println!("stalls of up to {stall_s} s: {moves} moves, results after {wait:?}");
            // An operator may be mistaken once before it has seen any lag, and once as that grows.
            assert!(moves <= 2 * 5, "shards moved {moves} times");
        });
    }
}

fn starve_the_other_five(is_listing_read: bool) {
    for slower_by in [3_000, 12_000] {
        in_a_rush(0, async |rush| {
            let workers = owners(&rush.exchange).await;
            if is_listing_read {
                join_all(rush.carriers.iter().map(|it| it.auctions(0, Interest::All))).await;
            }
            rush.take_two_down().await;
            let fault = async {
                rush.at(-25_000).await;
                workers.iter().for_each(|it| it.slow_down(slower_by));
                rush.at(10_000).await;
                workers.iter().for_each(|it| it.slow_down(1));
            };
            rush.bid_during(fault).await;
        });
    }
}

#[test]
fn with_two_down_the_other_workers_are_starved() {
    starve_the_other_five(true);
}

/// Each bid then waits for the workers' answer before it is signed.
#[test]
#[should_panic(expected = "left: Refused(Late)")]
fn and_their_carriers_have_yet_to_look_the_auctions_up() {
    starve_the_other_five(false);
}

#[test]
fn a_worker_that_is_lost_after_lagging_is_still_replaced() {
    in_a_rush(1, async |rush| {
        let owner = owners(&rush.exchange).await.remove(0);
        rush.take_two_down().await;
        let fault = async {
            for millis in [-20_000, -15_000] {
                rush.at(millis).await;
                owner.pause();
                rush.at(millis + 1_200).await;
                owner.resume();
            }
            rush.at(-1_000).await;
            owner.crash_silently();
        };
        let wait = rush.bid_during(fault).await;
        assert_eq!(took(&rush.exchange, "shard-moved"), 1);
        assert!(wait < 30 * SECOND, "{wait:?}");
    });
}

/// Each mirror begins with a copy of all journals, and each that is dropped has held up the receipts for a second.
#[test]
fn a_spare_that_keeps_falling_behind_is_sent_ever_fewer_mirrors() {
    let mut setup = Setup::default();
    setup.policy.spares = 1;
    test_with(setup, async |exchange| {
        let world = &exchange.world;
        let carrier = exchange.client(CARRIER).await;
        world.sleep(A_WHILE).await;
        let owner = owners(&exchange).await.remove(0);
        let mut spares = [1, 2].map(|it| exchange.node(0, it)).to_vec();
        spares.retain(|it| it.name() != owner.name());
        let bidding = async {
            let end = world.now() + STARVED_TIME;
            while world.now() < end {
                assert_eq!(send(&carrier, offer(0, 100)).await, Fate::Saved);
                world.sleep(2 * BID_GAP).await;
            }
        };
        futures::join!(starve(world, &spares, 2, 3), bidding);
        let drops = took(&exchange, "mirror-dropped");
        println!("{drops} mirrors were dropped");
        assert!((1..=12).contains(&drops), "{drops} mirrors were dropped");
    });
}

/// Finding 1941. The two have lost only their control nodes, so their gateways still answer.
#[test]
fn no_timely_posting_is_refused_in_a_short_round() {
    for millis in [-4_000, -2_500, -1_000, -300] {
        let mut setup = Setup::default();
        setup.policy.spares = 1;
        test_with(setup, async |exchange| {
            set_distances(&exchange);
            let shipper = exchange.client(SHIPPER).await;
            let close = schedule(&exchange, 10 * SECOND).await;
            let owner = owners(&exchange).await.remove(0);
            let rush = Rush {
                exchange,
                carriers: Vec::new(),
                close,
            };
            rush.at(-30_000).await;
            (5..7).for_each(|it| rush.exchange.node(it, 0).crash());
            let posting = async |number: u32| {
                rush.until(close - 2 * BID_GAP * number).await;
                let fate = post(&shipper, load(number.into(), 100, None)).await;
                assert_eq!(fate, Fate::Saved, "number {number}, lost at {millis} ms");
            };
            let fault = async {
                rush.at(millis).await;
                owner.crash_silently();
            };
            futures::join!(join_all((1..=12).map(posting)), fault);
        });
    }
}

#[test]
fn a_bidder_finds_a_spare_that_its_file_lacks() {
    let mut setup = Setup::default();
    setup.policy.spares = 1;
    test_with(setup, async |exchange| {
        exchange.world.sleep(A_WHILE).await;
        let owner = owners(&exchange).await.remove(0);
        let mut config = exchange.config(CARRIER);
        config.cluster.operators[0].gateways = vec![owner.name().into()];
        let carrier = Client::start(exchange.machine(CARRIER).boot(), config).await;
        for (operator, number) in (5..7).flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
            exchange.node(operator, number).crash();
        }
        exchange.world.sleep(A_WHILE).await;
        owner.pause();
        let lost = exchange.world.now();
        assert_eq!(send(&carrier.unwrap(), offer(0, 100)).await, Fate::Saved);
        let took = exchange.world.now().since(lost);
        println!("saved after {took:?}");
        assert!(took < 5 * SECOND, "{took:?}");
    });
}

/// The last round's sheets would take the spare's line just when the bidders need it.
#[test]
fn a_spare_fetches_a_published_rounds_record_and_not_its_books() {
    let mut setup = Setup::default();
    setup.policy.spares = 1;
    test_with(setup, async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(send(&carrier, offer(0, 100)).await, Fate::Saved);
        exchange.results(&carrier).await;
        exchange.world.sleep(A_WHILE).await;
        owners(&exchange).await[0].crash();
        exchange.world.sleep(A_WHILE).await;
        let paths = exchange.world.paths();
        assert_eq!(paths.get("record-adopted"), Some(&1));
        assert_eq!(paths.get("search-book"), None);
    });
}

#[test]
fn all_seven_restart() {
    for millis in [-7_000, -3_000, -1_000, -300, 100, 500] {
        in_a_rush(0, async |rush| {
            let fault = async {
                rush.at(millis).await;
                rush.nodes(0..7).iter().for_each(|it| _ = it.kill());
                rush.at(millis + 1_000).await;
                (0..7).for_each(|it| rush.exchange.restart_operator(OperatorId(it)));
            };
            let wait = rush.bid_during(fault).await;
            println!("killed at {millis} ms: results after {wait:?}");
            assert!(wait < 12 * SECOND, "killed at {millis} ms: {wait:?}");
        });
    }
}

#[test]
fn with_two_down_a_thirds_flushes_take_four_seconds() {
    for operator in [0, 2, 4] {
        in_a_rush(0, async |rush| {
            rush.take_two_down().await;
            let fault = async {
                rush.at(-10_000).await;
                for machine in rush.nodes(operator..operator + 1) {
                    machine.set_sync_delay(4 * SECOND);
                }
            };
            let wait = rush.bid_during(fault).await;
            println!("operator {operator}: results after {wait:?}");
            assert!(wait < 60 * SECOND, "operator {operator}: {wait:?}");
        });
    }
}

/// Closes so many rounds by hand, and waits until all seven have stored them.
async fn age(exchange: &Exchange, rounds: u64) {
    for round in 0..rounds {
        let window = bulkhead_primitives::Window { round, ..WINDOW };
        exchange.admin.close(window).await;
    }
    exchange.world.sleep(A_WHILE).await;
}

#[test]
fn an_empty_worker_fetches_old_rounds_in_batches() {
    const ROUNDS: u64 = 200;
    let mut setup = Setup::default();
    setup.policy.worker_lost_ms = 600_000;
    test_with(setup, async |exchange| {
        age(&exchange, ROUNDS).await;
        let owner = owners(&exchange).await.remove(0);
        exchange.world.set_distances(|_, _| HOP);
        (0..3).for_each(|number| exchange.node(6, number).crash());
        let stored = |kind: &str| {
            let folders = owner.image().folders.into_keys();
            folders.filter(|it| it.starts_with(kind)).count() as u64
        };
        assert_eq!(stored("journal-voucher-"), ROUNDS);
        owner.wipe();
        exchange.restart_worker(OperatorId(0), &owner);
        let started = exchange.world.now();
        while stored("journal-record-") < ROUNDS || stored("journal-voucher-") < ROUNDS {
            exchange.world.sleep(HOP).await;
        }
        let took = exchange.world.now().since(started);
        println!("fetched after {took:?}");
        assert!(took < 3 * SECOND, "{took:?}");
    });
}
