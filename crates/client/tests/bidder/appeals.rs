//! A range that was won by an appeal is in order with those that were reserved as usual.

use crate::{exchange::*, set_reserves, test, won};
use bulkhead_client::Fate;
use bulkhead_primitives::{Digest, OperatorId};
use bulkhead_protocol::{
    appeal::Ruling,
    bidder::Reply,
    motion::{Change, Schedule},
};
use std::{sync::Arc, time::Duration};

/// Workers heed appeals only in the rush.
async fn begin_the_rush(exchange: &Exchange) {
    let schedule = Schedule {
        round: 0,
        close: exchange.world.host().wall_clock() + Duration::from_secs(16),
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
