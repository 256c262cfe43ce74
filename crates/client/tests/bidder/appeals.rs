//! A range that was won by an appeal is in order with those that were reserved as usual.

use crate::{exchange::*, set_reserves, test, won};
use bulkhead_client::{Client, Fate};
use bulkhead_primitives::{Digest, OperatorId, Party, Time};
use bulkhead_protocol::{
    appeal::Ruling,
    bidder::Reply,
    limits::Quota,
    motion::{Bidder, Change, Schedule},
};
use std::{sync::Arc, time::Duration};

async fn begin_the_rush(exchange: &Exchange) {
    let now = exchange.world.host().wall_clock();
    close_at(exchange, now + Duration::from_secs(16)).await;
}

async fn close_at(exchange: &Exchange, close: Time) {
    let schedule = Schedule {
        round: 0,
        close,
        period: Duration::from_secs(600),
    };
    let change = Change::Reschedule {
        deployment: 0,
        schedule,
    };
    exchange.admin.change(change).await.unwrap();
}

/// Bids from a process on an empty folder, which is shown none of the party's sheets. If it `must_appeal`,
/// it is shown no grant and no start either.
async fn bid(exchange: &Exchange, price: u32, must_appeal: bool) {
    let lie: Lie = Arc::new(move |_, mut reply| {
        match &mut reply {
            Reply::MySheets { sheets, .. } => sheets.clear(),
            Reply::Reserved(answer) if must_appeal => {
                answer.granted = None;
                answer.since = 0;
            }
            _ => {}
        }
        Some(reply)
    });
    let carrier = exchange.client_hearing(CARRIER, lie).await;
    assert_eq!(send(&carrier, offer(0, price)).await, Fate::Saved);
    exchange.machine(CARRIER).wipe();
}

#[test]
fn an_amendment_stands_whichever_process_appealed_and_after_every_worker_has_restarted() {
    for (earlier, later) in [(false, true), (true, true), (true, false)] {
        for do_workers_restart in [false, true] {
            test(|mut exchange| async move {
                set_reserves(&exchange, 500).await;
                begin_the_rush(&exchange).await;
                for _ in 0..2 {
                    bid(&exchange, 900, earlier).await;
                }
                if do_workers_restart {
                    exchange.restart();
                }
                bid(&exchange, 400, later).await;
                assert!(exchange.world.paths().contains_key("range-appealed"));
                let results = exchange.results(&exchange.client(CARRIER).await).await;
                assert_eq!(results, [(0, won(500))]);
            });
        }
    }
}

/// Whether a bid that must appeal is signed within 5 s, if the grants of each ruling are edited so.
async fn is_signed(exchange: &Exchange, edit: fn(&mut Ruling)) -> bool {
    let lie: Lie = Arc::new(move |_, mut reply| {
        match &mut reply {
            Reply::Reserved(answer) => answer.granted = None,
            Reply::Ruling(_, ruling) => edit(ruling),
            _ => {}
        }
        Some(reply)
    });
    let carrier = exchange.client_hearing(CARRIER, lie).await;
    let submitting = carrier.submit(WINDOW, vec![offer(0, 400)]);
    let host = exchange.world.host();
    host.timeout(Duration::from_secs(5), submitting)
        .await
        .is_some()
}

#[test]
fn only_five_true_grants_are_a_range() {
    let edits: [fn(&mut Ruling); 4] = [
        |_| {},
        |ruling| {
            if let Ruling::Granted(grants) = ruling {
                grants.pop();
            }
        },
        |ruling| {
            if let Ruling::Granted(grants) = ruling {
                grants[4] = grants[3].clone();
            }
        },
        |ruling| {
            if let Ruling::Granted(grants) = ruling {
                let forger = operator_key(OperatorId(6));
                grants[0].signature = forger.sign(&Digest::ZERO);
            }
        },
    ];
    for (number, edit) in edits.into_iter().enumerate() {
        test(|exchange| async move {
            begin_the_rush(&exchange).await;
            assert_eq!(is_signed(&exchange, edit).await, number == 0);
        });
    }
}

#[test]
fn no_appeal_is_granted_before_the_disks_have_it() {
    test(|exchange| async move {
        begin_the_rush(&exchange).await;
        for operator in 0..3 {
            for worker in [1, 2] {
                exchange.node(operator, worker).set_disk_hanging(true);
            }
        }
        assert!(!is_signed(&exchange, |_| {}).await);
    });
}

/// The carrier is shown no grant, and a ruling only for the first window.
async fn carrier_that_must_appeal(exchange: &Exchange) -> Client {
    let lie: Lie = Arc::new(|_, mut reply| {
        match &mut reply {
            Reply::Reserved(answer) => answer.granted = None,
            Reply::Ruling(shard, _) if shard.window != WINDOW => return None,
            _ => {}
        }
        Some(reply)
    });
    exchange.client_hearing(CARRIER, lie).await
}

#[test]
fn a_reservation_that_never_ends_holds_up_no_other_windows_appeal() {
    test(|exchange| async move {
        begin_the_rush(&exchange).await;
        let carrier = carrier_that_must_appeal(&exchange).await;
        let host = exchange.world.host();
        let bidding = async {
            host.sleep(Duration::from_secs(3)).await;
            let sending = send(&carrier, offer(0, 400));
            host.timeout(Duration::from_secs(5), sending).await
        };
        tokio::select! {
            biased;
            () = carrier.take_stock(WINDOW.next(1)) => panic!("the next round has a range"),
            fate = bidding => assert_eq!(fate, Some(Fate::Saved)),
        }
    });
}

#[test]
fn an_appeal_is_ruled_on_in_a_round_that_is_closed_by_hand() {
    test(|exchange| async move { assert!(is_signed(&exchange, |_| {}).await) });
}

/// All are up and honest. Twelve carriers reserve early in the rush, one after another.
fn assert_no_close_moves_if_three_operators_syncs_take(delay: Duration) {
    test(|exchange| async move {
        let carriers = || (1..=12).map(|number| Party { number, ..CARRIER });
        let bidder = |party| Bidder {
            party,
            key: party_key(party).public().clone(),
            quota: Quota::UNLIMITED,
        };
        let admission = Change::Admit {
            deployment: 0,
            bidders: carriers().map(bidder).collect(),
        };
        exchange.admin.change(admission).await.unwrap();
        set_reserves(&exchange, 500).await;
        let host = exchange.world.host();
        let close = host.wall_clock() + Duration::from_secs(25);
        close_at(&exchange, close).await;
        let set_delay = |delay| {
            for operator in 0..3 {
                for worker in [1, 2] {
                    exchange.node(operator, worker).set_sync_delay(delay);
                }
            }
        };
        let before_close =
            |millis| host.sleep_until_wall_clock(close - Duration::from_millis(millis));
        before_close(16_000).await;
        set_delay(delay);
        let reserve = async |party: Party| {
            before_close(15_000 - 350 * u64::from(party.number)).await;
            exchange.client(party).await.take_stock(WINDOW).await;
        };
        futures::future::join_all(carriers().map(reserve)).await;
        before_close(4_000).await;
        set_delay(Duration::ZERO);
        host.sleep(Duration::from_secs(10)).await;
        let paths = exchange.world.paths();
        assert!(paths.contains_key("range-appealed"));
        assert!(
            !paths.contains_key("close-moved"),
            "appeals have moved the close"
        );
    });
}

#[test]
fn an_appeal_waits_for_two_syncs_at_most() {
    assert_no_close_moves_if_three_operators_syncs_take(Duration::from_millis(800));
}

#[test]
fn appeals_move_no_close_if_a_sync_takes_less_than_an_outage() {
    assert_no_close_moves_if_three_operators_syncs_take(Duration::from_millis(1_500));
}

/// Finding 301. No answer can come in under 2 s.
#[test]
fn nor_if_the_operators_are_a_second_apart() {
    test(|exchange| async move {
        set_reserves(&exchange, 500).await;
        let host = exchange.world.host();
        let close = host.wall_clock() + Duration::from_secs(60);
        close_at(&exchange, close).await;
        exchange.world.set_distances(|from, to| {
            let site = |name: &str| name.strip_prefix("operator-")?.chars().next();
            let is_far = site(from)
                .zip(site(to))
                .is_some_and(|(from, to)| from != to);
            Duration::from_secs(is_far.into())
        });
        host.sleep_until_wall_clock(close - Duration::from_secs(14))
            .await;
        bid(&exchange, 400, true).await;
        host.sleep_until_wall_clock(close + Duration::from_secs(10))
            .await;
        let paths = exchange.world.paths();
        assert!(paths.contains_key("range-appealed"));
        assert!(
            !paths.contains_key("close-moved"),
            "an appeal has moved the close"
        );
    });
}
