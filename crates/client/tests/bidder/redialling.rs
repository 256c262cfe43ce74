//! What a bidder's attempts to connect cost an operator that has tens of thousands like it.

use crate::{A_WHILE, exchange::*, test, test_with};
use bulkhead_client::{Client, Fate};
use bulkhead_host::backend::Connection;
use bulkhead_mpc_core::TripleLayout;
use bulkhead_primitives::{OperatorId, Party};
use bulkhead_protocol::{
    bidder::Reply,
    limits::Quota,
    motion::{Bidder, Change, Schedule},
};
use bulkhead_simulator::{
    Machine,
    tap::{self, Dial, Tap},
};
use futures::future::join_all;
use parking_lot::Mutex;
use std::{
    io::{self, ErrorKind},
    mem,
    sync::Arc,
    time::Duration,
};

/// Watches the calls to operator 0.
#[derive(Clone, Default)]
struct Calls {
    /// How they all end, if they fail.
    failure: Arc<Mutex<Option<ErrorKind>>>,
    addresses: Arc<Mutex<Vec<String>>>,
}

impl Tap for Calls {
    async fn dial(&self, dial: Dial<'_>) -> io::Result<Connection> {
        if dial.peer == operator_key(OperatorId(0)).public() {
            self.addresses.lock().push(dial.address.into());
            if let Some(failure) = *self.failure.lock() {
                return Err(failure.into());
            }
        }
        dial.connect().await
    }
}

impl Calls {
    fn take(&self) -> Vec<String> {
        mem::take(&mut self.addresses.lock())
    }
}

/// The carrier has settled at its home, whose address is given too. Then operator 0's workers restart, and
/// calls to them fail in this way.
async fn after_a_restart(exchange: &Exchange, failure: ErrorKind) -> (Client, Calls, String) {
    let calls = Calls::default();
    let host = tap::install(&exchange.machine(CARRIER).boot(), calls.clone());
    let carrier = Client::start(host, exchange.config(CARRIER)).await;
    exchange.world.sleep(A_WHILE).await;
    let home = calls.take().pop().unwrap();
    *calls.failure.lock() = Some(failure);
    for worker in [1, 2].map(|number| exchange.node(0, number)) {
        worker.kill();
        exchange.restart_worker(OperatorId(0), &worker);
    }
    (carrier.unwrap(), calls, home)
}

#[test]
fn a_bidder_comes_back_to_its_home_with_one_handshake() {
    for seconds in 5..9 {
        test(async move |exchange| {
            let (carrier, calls, home) =
                after_a_restart(&exchange, ErrorKind::ConnectionRefused).await;
            exchange.world.sleep(Duration::from_secs(seconds)).await;
            calls.take();
            *calls.failure.lock() = None;
            exchange.world.sleep(A_WHILE).await;
            assert_eq!(calls.take(), [home]);
            assert_eq!(carrier.reachable().len(), 7);
        });
    }
}

#[test]
fn a_bidder_that_is_turned_away_backs_off_and_only_then_tries_a_sibling() {
    test(async |exchange| {
        let (carrier, calls, home) = after_a_restart(&exchange, ErrorKind::UnexpectedEof).await;
        exchange.world.sleep(A_WHILE).await;
        let made = calls.take();
        assert!(made.len() <= 15, "{made:?}");
        assert!(made[..3].iter().all(|address| *address == home), "{made:?}");
        assert!(made.iter().any(|address| *address != home), "{made:?}");
        *calls.failure.lock() = None;
        exchange.world.sleep(Duration::from_secs(10)).await;
        assert_eq!(carrier.reachable().len(), 7);
    });
}

#[test]
fn an_operator_that_has_long_been_away_is_dialled_rarely_until_it_is_needed() {
    test(async |exchange| {
        let (carrier, calls, _) = after_a_restart(&exchange, ErrorKind::ConnectionRefused).await;
        exchange.world.sleep(6 * A_WHILE).await;
        calls.take();
        exchange.world.sleep(6 * A_WHILE).await;
        let made = calls.take().len();
        assert!((3..=12).contains(&made), "{made} calls");

        *calls.failure.lock() = None;
        for (operator, worker) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
            exchange.node(operator, worker).crash_silently();
        }
        let sent = exchange.world.now();
        assert_eq!(send(&carrier, offer(0, 100)).await, Fate::Saved);
        assert!(exchange.world.now().since(sent) < Duration::from_secs(3));
    });
}

/// Journal 4111. A worker whose queue of calls is full looks the same, and has thousands of such bidders.
#[test]
#[should_panic(expected = "a bidder does not back off from a worker that takes no calls")]
fn a_bidder_that_needs_an_operator_calls_it_ever_more_rarely_while_no_call_is_taken() {
    test(async |exchange| {
        let (carrier, calls, _) = after_a_restart(&exchange, ErrorKind::TimedOut).await;
        for (operator, worker) in [(1, 1), (1, 2), (2, 1), (2, 2)] {
            exchange.node(operator, worker).crash();
        }
        let counting = async {
            exchange.world.sleep(3 * A_WHILE).await;
            calls.take();
            exchange.world.sleep(3 * A_WHILE).await;
            calls.take().len()
        };
        let made = tokio::select! {
            biased;
            fate = send(&carrier, offer(0, 100)) => panic!("four operators have said {fate:?}"),
            made = counting => made,
        };
        assert!(
            made <= 6,
            "a bidder does not back off from a worker that takes no calls: {made} in a minute"
        );
    });
}

#[test]
fn eight_devices_under_two_rules_do_not_evict_each_other() {
    test(|exchange| async move {
        let program = bulkhead_deployment::describe(
            "second",
            Setup::default().source,
            &exchange.engine,
            1,
            TripleLayout::SMALL,
        );
        let bidder = Bidder {
            party: CARRIER,
            key: party_key(CARRIER).public().clone(),
            quota: Quota::UNLIMITED,
        };
        let deploy = Change::Deploy {
            program: program.into(),
            schedule: Schedule::BY_HAND,
        };
        let admit = Change::Admit {
            deployment: 1,
            bidders: vec![bidder],
        };
        for change in [deploy, admit] {
            exchange.admin.change(change).await.unwrap();
        }
        let calls = Calls::default();
        let mut clients = Vec::new();
        for number in 0..16 {
            let host = exchange.world.machine(&format!("device-{number}")).boot();
            let mut config = exchange.config(CARRIER);
            config.deployment = ["lane", "second"][number % 2].into();
            config.cluster.operators[0].gateways.truncate(1);
            clients.push(
                Client::start(tap::install(&host, calls.clone()), config)
                    .await
                    .unwrap(),
            );
        }
        exchange.world.sleep(A_WHILE).await;
        calls.take();
        exchange.world.sleep(A_WHILE).await;
        assert_eq!(calls.take().len(), 0, "they keep dialling");
    });
}

/// Their machines still acknowledge, so they look like overloaded workers.
#[test]
fn a_bidder_leaves_paused_workers_whose_shard_has_moved() {
    test(async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        exchange.world.sleep(A_WHILE).await;
        let statuses = exchange.admin.statuses(Duration::from_secs(1)).await;
        for operator in 0..3 {
            if operator == 2 {
                exchange.world.sleep(A_WHILE).await;
            }
            for (number, status) in (1..).zip(&statuses[&OperatorId(operator)].workers) {
                if !status.shards.is_empty() {
                    exchange.node(operator, number).pause();
                }
            }
        }
        let paused = exchange.world.now();
        assert_eq!(send(&carrier, offer(0, 100)).await, Fate::Saved);
        let took = exchange.world.now().since(paused);
        println!("saved after {took:?}");
        assert!(
            took < Duration::from_secs(5),
            "the bidder has stayed with the paused workers"
        );
    });
}

/// Each operator's worker that has the shard.
pub async fn owners(exchange: &Exchange) -> Vec<Machine> {
    let mut owners = Vec::new();
    for (operator, status) in exchange.admin.statuses(Duration::from_secs(1)).await {
        let index = status.workers.iter().position(|it| !it.shards.is_empty());
        owners.push(exchange.node(operator.0, 1 + index.unwrap()));
    }
    owners
}

/// Those three and two cheaters could have saved a sheet, so no sibling may go on without their disks.
#[test]
fn with_three_workers_paused_and_no_spares_a_bid_waits_until_one_is_back() {
    test(async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        exchange.world.sleep(A_WHILE).await;
        let owners = owners(&exchange).await;
        owners[..3].iter().for_each(Machine::pause);
        let bidding = async {
            assert_eq!(send(&carrier, offer(0, 100)).await, Fate::Saved);
            exchange.world.now()
        };
        let resuming = async {
            exchange.world.sleep(3 * A_WHILE).await;
            assert!(!exchange.world.paths().contains_key("shard-moved"));
            owners[0].resume();
            exchange.world.now()
        };
        let (saved, resumed) = futures::join!(bidding, resuming);
        println!("saved after {:?}", saved.since(resumed));
        assert!((resumed..resumed + Duration::from_secs(5)).contains(&saved));
    });
}

/// Every worker that has the shard is paused 4 s before the close, while bidders come and bid.
#[test]
fn bidders_find_the_spares_at_once_even_if_those_had_said_that_they_were_cut_off() {
    let mut setup = Setup::default();
    setup.policy.spares = 1;
    test_with(setup, async |exchange| {
        let parties = || (1..=14).map(|number| Party { number, ..CARRIER });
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
        let carriers = join_all(parties().map(|party| exchange.client(party))).await;
        join_all(carriers.iter().map(|it| send(it, offer(0, 200)))).await;
        let schedule = Schedule {
            round: 0,
            close: exchange.world.now() + A_WHILE,
            period: Duration::from_secs(10),
        };
        let change = Change::Reschedule {
            deployment: 0,
            schedule,
        };
        exchange.admin.change(change).await.unwrap();
        let owners = owners(&exchange).await;
        let paused = schedule.close - Duration::from_secs(4);
        exchange.world.host().sleep_until_wall_clock(paused).await;
        owners.iter().for_each(Machine::pause);

        let bid = async |carrier: &Client| {
            assert_eq!(send(carrier, offer(0, 100)).await, Fate::Saved);
            exchange.world.now().since(paused)
        };
        // The spares pass its requests on, and so find out that the workers are silent.
        let newcomer = async { bid(&exchange.client(CARRIER).await).await };
        let (waits, last) = futures::join!(join_all(carriers.iter().map(bid)), newcomer);
        println!("saved after {waits:?} {last:?}");
        assert!(
            waits
                .iter()
                .chain([&last])
                .all(|wait| *wait < Duration::from_secs(5)),
            "some bidder was slow to find the spares"
        );
    });
}

/// Two gateways have lost their control nodes. They answer a roll call, and give no receipts.
#[test]
fn a_bidder_leaves_one_lost_worker_whose_receipt_it_needs_though_a_quorum_answers() {
    for lose in [Machine::pause, Machine::crash_silently] {
        let mut setup = Setup::default();
        setup.policy.spares = 1;
        test_with(setup, async move |exchange| {
            let lie: Lie = Arc::new(|operator, reply| {
                (operator.0 < 5 || !matches!(reply, Reply::Receipt(_))).then_some(reply)
            });
            let carrier = exchange.client_hearing(CARRIER, lie).await;
            assert_eq!(send(&carrier, offer(0, 200)).await, Fate::Saved);
            exchange.world.sleep(A_WHILE).await;
            let owners = owners(&exchange).await;
            for operator in [5, 6] {
                exchange.node(operator, 0).crash();
            }
            exchange.world.sleep(A_WHILE).await;
            lose(&owners[0]);
            let lost = exchange.world.now();
            assert_eq!(send(&carrier, offer(0, 100)).await, Fate::Saved);
            let took = exchange.world.now().since(lost);
            println!("saved after {took:?}");
            assert!(
                took < Duration::from_secs(5),
                "the bidder has stayed with the lost worker"
            );
        });
    }
}

/// Each newcomer picks a gateway of each operator at random, so some find five or more that hang.
#[test]
fn a_client_starts_although_most_of_its_first_gateways_hang() {
    let mut setup = Setup::default();
    setup.policy.spares = 1;
    test_with(setup, async |exchange| {
        let parties = || (1..=15).map(|number| Party { number, ..CARRIER });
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
        exchange.world.sleep(A_WHILE).await;
        owners(&exchange).await.iter().for_each(Machine::pause);
        let paused = exchange.world.now();
        join_all(parties().map(|party| exchange.client(party))).await;
        let wait = exchange.world.now().since(paused);
        assert!(
            wait < Duration::from_secs(5),
            "a client took {wait:?} to start"
        );
    });
}
