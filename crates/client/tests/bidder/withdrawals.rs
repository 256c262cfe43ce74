//! Withdrawals of bids are saved, whatever came before them. The shard has no spare sheet, unless a test says so.

use crate::{
    A_WHILE,
    exchange::*,
    series::{LOADS, after_a_flood, assert_saved, leave_no_spare_sheet, schedule, wins_of},
    set_reserves, test_with,
};
use bulkhead_client::{Client, Error, Fate, Order, Post, Ticket};
use bulkhead_protocol::{
    bidder::{Interest, Reply},
    limits::{LAST_RESORT_SHEETS, Quota},
    sheet::Refusal,
};
use bulkhead_simulator::LinkConditions;
use futures::future::{join, join_all};
use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

const MANY: u64 = 2 * LAST_RESORT_SHEETS;

fn withdrawals(auctions: Range<u32>) -> Vec<Order> {
    auctions.map(withdrawal).collect()
}

/// The carrier has no bid in these.
fn of_empty_slots(slot: u8) -> Vec<Order> {
    let empty = |auction| Order {
        slot,
        ..withdrawal(auction)
    };
    (0..LOADS).map(empty).collect()
}

async fn assert_saved_soon(exchange: &Exchange, submitted: Result<Vec<Ticket>, Error>) {
    let host = exchange.world.host();
    let saved = host.timeout(Duration::from_secs(3), assert_saved(submitted));
    assert!(saved.await.is_some(), "a withdrawal is kept waiting");
}

async fn device(exchange: &Exchange, number: u32) -> Client {
    let machine = exchange.world.machine(&format!("device-{number}"));
    let truth = Arc::new(|_, reply| vec![reply]);
    exchange.client_on(&machine, CARRIER, truth).await
}

/// Finding 2400.
#[test]
fn any_number_of_repeats_is_saved_and_delays_nothing() {
    after_a_flood(async |exchange, carrier| {
        for _ in 0..MANY {
            assert_saved_soon(exchange, carrier.submit(WINDOW, withdrawals(0..20)).await).await;
        }
        let rest = carrier.submit(WINDOW, withdrawals(20..LOADS - 1)).await;
        assert_saved_soon(exchange, rest).await;
        assert_eq!(wins_of(exchange, &carrier).await, [LOADS - 1].into());
    });
}

#[test]
fn repeats_from_new_processes_delay_nothing() {
    after_a_flood(async |exchange, mut carrier| {
        for _ in 0..MANY {
            exchange.machine(CARRIER).crash();
            carrier = exchange.client(CARRIER).await;
            carrier.submit(WINDOW, withdrawals(0..20)).await.unwrap();
            exchange.world.sleep(Duration::from_secs(1)).await;
        }
        let rest = carrier.submit(WINDOW, withdrawals(20..LOADS - 1)).await;
        assert_saved_soon(exchange, rest).await;
        assert_eq!(wins_of(exchange, &carrier).await, [LOADS - 1].into());
    });
}

/// Finding 2400.
#[test]
fn empty_slots_beside_a_bid_take_no_room_from_the_next() {
    after_a_flood(async |exchange, carrier| {
        for auction in 0..3 {
            let mut orders = of_empty_slots(1 + auction as u8);
            orders.push(withdrawal(auction));
            carrier.submit(WINDOW, orders).await.unwrap();
            exchange.world.sleep(A_WHILE).await;
        }
        let rest = carrier.submit(WINDOW, withdrawals(3..LOADS - 1)).await;
        assert_saved_soon(exchange, rest).await;
        assert_eq!(wins_of(exchange, &carrier).await, [LOADS - 1].into());
    });
}

/// The shard has its spare sheets here.
#[test]
fn many_quotas_of_empty_slots_are_saved_at_once() {
    let setup = Setup {
        quota: Quota {
            bids: 4,
            ..Quota::UNLIMITED
        },
        auctions: vec![vec![SHIPPER.to_word(), 100]; LOADS as usize],
        ..Setup::default()
    };
    test_with(setup, async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        for slot in 0..4 {
            let sent = carrier.submit(WINDOW, of_empty_slots(slot)).await;
            assert_saved_soon(&exchange, sent).await;
        }
    });
}

#[test]
fn repeats_of_withdrawing_everything_take_no_room_from_the_next() {
    after_a_flood(async |exchange, carrier| {
        for _ in 0..MANY {
            assert_saved_soon(exchange, carrier.withdraw_all(0).await).await;
        }
        assert_eq!(exchange.world.paths().get("withdrawals-merged"), None);
    });
}

/// Each device knows only of the sheets that the others had sent when it last read them.
#[test]
fn eight_devices_withdraw_side_by_side_until_the_close() {
    after_a_flood(async |exchange, carrier| {
        let devices = join_all((0..8).map(|it| device(exchange, it))).await;
        schedule(exchange, Duration::from_secs(125)).await;
        let give = async |(number, device): (u32, &Client)| {
            let mut tickets = Vec::new();
            for step in 0..30 {
                let pause = exchange.world.sleep(Duration::from_secs(4));
                // All withdraw the first, and each the second by itself.
                let orders = [step * 8, step * 8 + number].map(withdrawal).into();
                tickets.extend(device.submit(WINDOW, orders).await.unwrap());
                pause.await;
            }
            let verdicts = join_all(tickets.into_iter().map(Ticket::verdict));
            let verdicts = exchange.world.host().timeout(A_WHILE, verdicts).await;
            verdicts.expect("a withdrawal has no verdict")
        };
        let verdicts = join_all((0..).zip(&devices).map(give)).await;
        for verdict in verdicts.into_iter().flatten() {
            let fate = verdict.unwrap().fate;
            assert!(matches!(fate, Fate::Saved | Fate::Contested), "{fate:?}");
        }
        assert_eq!(wins_of(exchange, &carrier).await, (240..LOADS).collect());
    });
}

#[test]
fn a_withdrawal_is_not_refused_with_the_bid_beside_it() {
    after_a_flood(async |exchange, carrier| {
        let mut orders = withdrawals(1..LOADS);
        orders.push(offer(0, 900));
        let mut tickets = carrier.submit(WINDOW, orders).await.unwrap();
        tickets.retain(|it| it.orders.contains(&0));
        assert_saved_soon(exchange, Ok(tickets)).await;
        assert_eq!(wins_of(exchange, &carrier).await, [0].into());
    });
}

/// The folder cannot tell which references have loads, so its first merged sheet has too many rows.
#[test]
fn cancellations_that_find_no_load_hold_up_no_other() {
    after_a_flood(async |exchange, _| {
        crate::away::close(exchange, 0).await;
        let shipper = exchange.client(SHIPPER).await;
        assert_eq!(post(&shipper, load(7, 100, None)).await, Fate::Saved);
        let cancellations = (0..400).map(Post::cancel).collect();
        assert_saved_soon(exchange, sign_posts(&shipper, cancellations).await).await;
    });
}

/// The carrier misses that another device has reserved, and withdraws under its old range.
#[test]
fn a_withdrawal_without_room_is_contested_by_a_higher_bid_that_was_there_before() {
    let quota = Quota {
        sheets: 3,
        ..Quota::UNLIMITED
    };
    let setup = Setup {
        quota,
        ..Setup::default()
    };
    test_with(setup, async |exchange| {
        leave_no_spare_sheet(&exchange, quota).await;
        set_reserves(&exchange, 500).await;
        let is_deaf = Arc::new(AtomicBool::new(false));
        let switch = is_deaf.clone();
        let deaf: Lie = Arc::new(move |_, reply| match &reply {
            Reply::Reserved(_) if switch.load(Relaxed) => None,
            _ => Some(reply),
        });
        let carrier = exchange.client_hearing(CARRIER, deaf).await;
        for _ in 0..3 {
            assert_eq!(send(&carrier, withdrawal(1)).await, Fate::Saved);
        }
        is_deaf.store(true, Relaxed);
        let phone = device(&exchange, 0).await;
        assert_eq!(send(&phone, offer(0, 400)).await, Fate::Saved);
        exchange.world.sleep(A_WHILE).await;
        is_deaf.store(false, Relaxed);
        assert_eq!(send(&carrier, withdrawal(0)).await, Fate::Contested);
        assert_eq!(wins_of(&exchange, &carrier).await, [0].into());
    });
}

/// Finding 2400.
#[test]
fn any_number_of_withdrawals_is_saved_before_a_close_by_hand() {
    after_a_flood(async |exchange, carrier| {
        let mut tickets = Vec::new();
        for auction in 0..40 {
            let submitted = carrier.submit(WINDOW, vec![withdrawal(auction)]).await;
            tickets.extend(submitted.unwrap());
            exchange.world.sleep(Duration::from_secs(1)).await;
        }
        let wins = wins_of(exchange, &carrier).await;
        assert!(
            wins.first() == Some(&40),
            "a withdrawal has missed a close by hand: {:?}",
            wins.first()
        );
        assert_saved(Ok(tickets)).await;
    });
}

/// Each has far more parting sheets than operators hold of it, and the last are signed as the window closes.
#[test]
fn eight_devices_withdraw_until_a_close_by_hand_and_each_is_told_the_truth() {
    after_a_flood(async |exchange, carrier| {
        let devices = join_all((0..8).map(|it| device(exchange, it))).await;
        let give = async |(number, device): (u32, &Client)| {
            let mut tickets = Vec::new();
            for step in 0..30 {
                let pause = exchange.world.sleep(Duration::from_secs(1));
                let auction = step * 8 + number;
                let submitted = device.submit(WINDOW, vec![withdrawal(auction)]).await;
                tickets.extend(submitted.unwrap().into_iter().map(|it| (auction, it)));
                if step < 29 {
                    pause.await;
                }
            }
            tickets
        };
        let tickets = join_all((0..).zip(&devices).map(give)).await;
        let wins = wins_of(exchange, &carrier).await;
        assert!(wins.first() >= Some(&(27 * 8)), "{wins:?}");
        for (auction, ticket) in tickets.into_iter().flatten() {
            let fate = ticket.verdict().await.unwrap().fate;
            let is_refused = matches!(fate, Fate::Refused(_));
            assert_eq!(is_refused, wins.contains(&auction), "{auction}: {fate:?}");
        }
    });
}

/// Bug 3120. The carrier has had no time to hear that there is no room, as in the last round trip before the close.
#[test]
fn a_withdrawal_without_room_needs_no_more_time_than_a_bid() {
    after_a_flood(async |exchange, _| {
        let unaware: Lie = Arc::new(|_, reply| match reply {
            Reply::Refused { .. } => None,
            reply => Some(reply),
        });
        let carrier = exchange.client_hearing(CARRIER, unaware).await;
        let mut tickets = Vec::new();
        for auctions in [0..1, 1..2, 2..200] {
            tickets.extend(carrier.submit(WINDOW, withdrawals(auctions)).await.unwrap());
        }
        exchange.world.sleep(Duration::from_millis(100)).await;
        let wins = wins_of(exchange, &carrier).await;
        assert_eq!(wins.first(), Some(&200), "a timely withdrawal is lost");
        assert_saved(Ok(tickets)).await;
    });
}

/// Each operator may be at another of the carrier's parting sheets when it closes.
#[test]
fn withdrawals_that_go_on_through_a_close_by_hand_on_a_slow_line_cost_no_earlier_one() {
    withdraw_through_the_close_on_a_slow_line(Arc::new(|_, reply| Some(reply)));
}

#[test]
fn nor_if_two_cheaters_call_each_parting_sheet_sighted_at_once() {
    withdraw_through_the_close_on_a_slow_line(Arc::new(|operator, mut reply| {
        if let Reply::Refused {
            reason: Refusal::Held { is_sighted },
            ..
        } = &mut reply
        {
            *is_sighted |= operator.0 < 2;
        }
        Some(reply)
    }));
}

fn withdraw_through_the_close_on_a_slow_line(lie: Lie) {
    after_a_flood(async |exchange, _| {
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        // Otherwise each withdrawal would wait to hear of its auction.
        carrier.auctions(0, Interest::All).await;
        let withdraw = async |auctions: Range<u32>, pause| {
            for auction in auctions {
                let pause = exchange.world.sleep(pause);
                carrier.submit(WINDOW, vec![withdrawal(auction)]).await.ok();
                pause.await;
            }
        };
        // The next sheet of last resort is then due after the close.
        withdraw(0..50, Duration::from_secs(1)).await;
        exchange.machine(CARRIER).set_weather(Some(LinkConditions {
            delay: Duration::ZERO..Duration::from_millis(1_500),
            ..LinkConditions::CALM
        }));
        let closing = async {
            exchange.world.sleep(Duration::from_secs(28)).await;
            exchange.admin.close(WINDOW).await;
        };
        join(withdraw(50..180, Duration::from_millis(250)), closing).await;
        let wins = wins_of(exchange, &carrier).await;
        assert!(
            wins.first() >= Some(&122),
            "a withdrawal from 10 s before the close is lost: {:?}",
            wins.first()
        );
    });
}

/// Bug 3120.
#[test]
fn a_withdrawal_of_a_thousand_empty_slots_reaches_a_hidden_bid() {
    withdraw_beside_a_hidden_bid(4, |fate| fate == Fate::Saved);
}

/// Bug 3120. No operator holds that many.
#[test]
#[should_panic(expected = "Refused(OverWithdrawalQuota")]
fn so_does_one_of_five_thousand() {
    withdraw_beside_a_hidden_bid(20, |fate| fate == Fate::Saved);
}

#[test]
fn a_withdrawal_that_has_missed_a_hidden_bid_is_not_called_saved() {
    withdraw_beside_a_hidden_bid(20, |fate| matches!(fate, Fate::Refused(_)));
}

/// The carrier withdraws so many slots of every auction. The operators show it none of the phone's sheets before the close.
fn withdraw_beside_a_hidden_bid(slots: u8, is_expected: fn(Fate) -> bool) {
    let quota = Quota {
        bids: 4,
        sheets: 1,
        ..Quota::UNLIMITED
    };
    let setup = Setup {
        quota,
        auctions: vec![vec![SHIPPER.to_word(), 100]; LOADS as usize],
        ..Setup::default()
    };
    test_with(setup, async move |exchange| {
        leave_no_spare_sheet(&exchange, quota).await;
        let hidden = Order {
            slot: slots - 1,
            ..offer(LOADS - 1, 400)
        };
        assert_eq!(send(&device(&exchange, 0).await, hidden).await, Fate::Saved);
        let is_open = Arc::new(AtomicBool::new(true));
        let switch = is_open.clone();
        let hide: Lie = Arc::new(move |_, mut reply| {
            if let Reply::MySheets { sheets, .. } = &mut reply
                && switch.load(Relaxed)
            {
                sheets.clear();
            }
            Some(reply)
        });
        let carrier = exchange.client_hearing(CARRIER, hide).await;
        let orders = (0..slots).flat_map(of_empty_slots).collect();
        let mut tickets = carrier.submit(WINDOW, orders).await.unwrap();
        exchange.world.sleep(A_WHILE).await;
        is_open.store(false, Relaxed);
        exchange.admin.close(WINDOW).await;
        let fate = tickets.remove(0).verdict().await.unwrap().fate;
        assert!(is_expected(fate), "{fate:?}");
    });
}

/// Finding 2400.
#[test]
fn any_number_of_empty_slots_is_withdrawn_with_no_room_left() {
    after_a_flood(async |exchange, carrier| {
        let orders = (1..=20).flat_map(of_empty_slots).collect();
        let mut tickets = carrier.submit(WINDOW, orders).await.unwrap();
        exchange.world.sleep(A_WHILE).await;
        exchange.admin.close(WINDOW).await;
        let fate = tickets.remove(0).verdict().await.unwrap().fate;
        assert!(
            fate == Fate::Saved,
            "a withdrawal of empty slots is refused"
        );
    });
}
