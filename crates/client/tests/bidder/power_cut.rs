//! Every operator loses power, and no connection is closed.

use crate::{A_WHILE, exchange::*, set_reserves, test, won};
use bulkhead_client::{Client, Fate, Focus};
use bulkhead_host::{
    Host,
    backend::{Connection, Reader},
};
use bulkhead_protocol::{
    admin::Phase,
    bidder::Reply,
    motion::{Change, Schedule},
};
use bulkhead_simulator::{
    Simulation,
    tap::{self, Dial, Tap},
};
use bytes::Bytes;
use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

/// Its links show no acknowledgements, and send no keep-alives of TCP's.
pub fn as_in_a_browser(host: &Host) -> Host {
    struct Browser;
    struct FramesOnly(Box<dyn Reader>);

    impl Tap for Browser {
        async fn dial(&self, dial: Dial<'_>) -> io::Result<Connection> {
            let mut connection = dial.connect().await?;
            connection.reader = Box::new(FramesOnly(connection.reader));
            Ok(connection)
        }
    }

    impl Reader for FramesOnly {
        fn poll_read(&mut self, context: &mut Context, max: usize) -> Poll<io::Result<Bytes>> {
            self.0.poll_read(context, max)
        }
    }

    tap::install(host, Browser)
}

/// How long after the first operator had the result a bidder has it, which waited through the
/// outage.
async fn lag_behind_the_cluster(
    mut exchange: Exchange,
    waited: Duration,
    outage: Duration,
) -> Duration {
    let world = exchange.world.clone();
    set_reserves(&exchange, 500).await;
    let carrier = exchange.client(CARRIER).await;
    assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
    let waiting = async {
        carrier.results(WINDOW, &Focus::OWN).await.unwrap();
        world.now()
    };
    let clearing = async {
        world.sleep(waited).await;
        for operator in 0..7 {
            for number in 0..3 {
                exchange.node(operator, number).crash_silently();
            }
        }
        world.sleep(outage).await;
        exchange.restart();
        exchange
            .admin
            .until(5, |status| (status.phase == Phase::Ready).then_some(()))
            .await;
        exchange.admin.close(WINDOW).await;
        exchange
            .admin
            .until(1, |status| status.deployments[0].published)
            .await;
        world.now()
    };
    let (read_at, published_at) = futures::join!(waiting, clearing);
    assert_eq!(exchange.results(&carrier).await, [(0, won(500))]);
    read_at.since(published_at)
}

#[test]
fn after_a_silent_power_cut_a_waiting_bidder_has_its_result_within_three_seconds_of_the_cluster() {
    let seconds = [
        (1, 0),
        (100, 0),
        (40, 1),
        (70, 2),
        (130, 4),
        (20, 9),
        (200, 25),
        (5, 60),
    ];
    for (seed, (waited, outage)) in (0..).zip(seconds) {
        let lag = Simulation::new(seed).run(|world| async {
            let exchange = Exchange::open(world).await;
            lag_behind_the_cluster(
                exchange,
                Duration::from_secs(waited),
                Duration::from_secs(outage),
            )
            .await
        });
        println!("after waiting {waited} s and an outage of {outage} s: {lag:?}");
        assert!(
            lag <= Duration::from_secs(3),
            "{lag:?} behind, after {waited} s and an outage of {outage} s"
        );
    }
}

/// The bidder's links stay up, but the workers behind its gateways forget that it is waiting.
#[test]
fn a_bidder_whose_question_was_forgotten_asks_again_once_the_window_has_closed() {
    test(|exchange| async move {
        let world = exchange.world.clone();
        let deaf_until = exchange.world.now() + Duration::from_secs(141);
        let lose_results: Lie = Arc::new(move |_, reply| {
            let is_lost =
                matches!(reply, Reply::Results(_) | Reply::Extracts(_)) && world.now() < deaf_until;
            (!is_lost).then_some(reply)
        });
        let shipper = exchange.client_hearing(SHIPPER, lose_results).await;
        let closing = async {
            exchange.world.sleep(Duration::from_secs(140)).await;
            exchange.admin.close(WINDOW).await;
        };
        futures::join!(shipper.results(WINDOW, &Focus::OWN), closing)
            .0
            .unwrap();
        assert!(exchange.world.now() <= deaf_until + Duration::from_secs(3));
    });
}

#[test]
fn a_bidder_that_only_waits_costs_each_operator_one_small_answer_in_ten_seconds() {
    test(|exchange| async move {
        let answers = Arc::new(AtomicU64::new(0));
        let counted = answers.clone();
        let count: Lie = Arc::new(move |_, reply| {
            counted.fetch_add(1, Relaxed);
            Some(reply)
        });
        let carrier = exchange.client_hearing(CARRIER, count).await;
        let watching = async {
            exchange.world.sleep(Duration::from_secs(60)).await;
            let before = answers.load(Relaxed);
            exchange.world.sleep(Duration::from_secs(300)).await;
            answers.load(Relaxed) - before
        };
        tokio::select! {
            biased;
            _ = carrier.results(WINDOW, &Focus::OWN) => panic!("nobody has closed the window"),
            answers = watching => assert!(answers <= 7 * 30, "{answers} answers"),
        }
    });
}

#[test]
fn an_idle_bidder_notices_a_silent_power_cut_within_twenty_seconds() {
    assert_an_idle_bidder_notices(Host::clone);
}

#[test]
fn so_does_one_in_a_browser() {
    assert_an_idle_bidder_notices(as_in_a_browser);
}

fn assert_an_idle_bidder_notices(wrap: fn(&Host) -> Host) {
    for idle in [60, 75, 90, 105].map(Duration::from_secs) {
        test(async |exchange| {
            let period = Duration::from_secs(600);
            let close = exchange.world.host().wall_clock() + period;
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
            let host = wrap(&exchange.machine(CARRIER).boot());
            let carrier = Client::start(host, exchange.config(CARRIER)).await.unwrap();
            exchange.world.sleep(idle).await;
            assert_eq!(carrier.reachable().len(), 7);
            for operator in 0..7 {
                (0..3).for_each(|number| exchange.node(operator, number).crash_silently());
            }
            exchange.world.sleep(A_WHILE).await;
            assert!(
                carrier.reachable().len() < 5,
                "the bidder has not noticed the power cut"
            );
        });
    }
}
