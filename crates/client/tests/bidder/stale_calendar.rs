//! The administrators bring a close forward, while one honest operator's workers get no news from
//! their control node.

use crate::{exchange::*, test};
use bulkhead_protocol::{
    bidder::{Calendar, Reply},
    motion::{Change, Schedule},
};
use std::{sync::Arc, time::Duration};

fn change(schedule: Schedule) -> Change {
    Change::Reschedule {
        deployment: 0,
        schedule,
    }
}

/// Sets a close in an hour, and gives its calendar and a schedule that closes in five minutes.
async fn two_schedules(exchange: &Exchange) -> (Calendar, Schedule) {
    let closing_in = |seconds| Schedule {
        round: 0,
        close: exchange.world.now() + Duration::from_secs(seconds),
        period: Duration::from_secs(600),
    };
    let (old, new) = (closing_in(3600), closing_in(300));
    exchange.admin.change(change(old)).await.unwrap();
    exchange.world.sleep(Duration::from_secs(1)).await;
    (exchange.client(SHIPPER).await.calendar().await, new)
}

fn assert_the_new_close_stays_known(cheaters: &'static [u8]) {
    test(|exchange| async move {
        let (stale, new) = two_schedules(&exchange).await;
        exchange.node(0, 0).pause();
        exchange.admin.change(change(new)).await.unwrap();

        let lie: Lie = Arc::new(move |operator, reply| match reply {
            Reply::Calendar(_) if cheaters.contains(&operator.0) => {
                Some(Reply::Calendar(stale.clone()))
            }
            reply => Some(reply),
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        let mut has_heard = false;
        for second in 0..120 {
            // The agent's page does this, and so has the operators probed in turn.
            carrier.is_in_touch();
            exchange.world.sleep(Duration::from_secs(1)).await;
            let is_new = carrier.known_calendar().unwrap().schedule() == new;
            assert!(
                is_new || !has_heard,
                "the old close is back after {second} s"
            );
            has_heard |= is_new;
        }
        assert!(has_heard);
    });
}

#[test]
fn an_operator_that_is_behind_does_not_undo_a_new_schedule() {
    assert_the_new_close_stays_known(&[]);
}

#[test]
fn nor_do_two_cheaters_that_side_with_it() {
    assert_the_new_close_stays_known(&[5, 6]);
}

/// The operator that is behind and the two cheaters are among the first five to answer.
#[test]
fn nor_does_a_new_process_believe_those_three() {
    test(|exchange| async move {
        let (stale, new) = two_schedules(&exchange).await;
        exchange.admin.change(change(new)).await.unwrap();
        exchange.world.sleep(Duration::from_secs(1)).await;

        let world = exchange.world.clone();
        let slow_until = world.now() + Duration::from_secs(2);
        let lie: Lie = Arc::new(move |operator, reply| match (operator.0, reply) {
            (0 | 5 | 6, Reply::Calendar(_)) => Some(Reply::Calendar(stale.clone())),
            (3 | 4, Reply::Calendar(_)) if world.now() < slow_until => None,
            (_, reply) => Some(reply),
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        let told = carrier.calendar().await.schedule();
        assert!(told == new, "a new process is told the old close");
    });
}
