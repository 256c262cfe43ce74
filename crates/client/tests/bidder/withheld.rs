//! Finding 230. The bidder does not hear operator 0, and operators 5 and 6 withhold what it needs to sign.

use crate::{A_WHILE, exchange::*, set_reserves, test, won};
use bulkhead_client::{Client, Fate, Order};
use bulkhead_mpc_core::Seeds;
use bulkhead_primitives::{Committee, Digest, OperatorId, codec};
use bulkhead_protocol::{
    bidder::Reply,
    facts_appeal::FactsRuling,
    motion::{Change, Schedule},
};
use futures::future::join_all;
use std::{
    collections::BTreeSet,
    sync::{
        Arc, Mutex, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

const PATIENCE: Duration = Duration::from_secs(5);

fn is_needed(reply: &Reply) -> bool {
    matches!(
        reply,
        Reply::Calendar(_) | Reply::PadKeys { .. } | Reply::MySheets { .. } | Reply::Reserved(_)
    )
}

/// The lie is told of whatever is not withheld.
pub fn withholding(lie: impl Fn(Reply) -> Option<Reply> + Send + Sync + 'static) -> Lie {
    Arc::new(move |operator, reply| match operator.0 {
        0 => None,
        5 | 6 if is_needed(&reply) => None,
        _ => lie(reply),
    })
}

async fn reschedule(exchange: &Exchange, seconds: u64) -> Schedule {
    let schedule = Schedule {
        round: 0,
        close: exchange.world.now() + Duration::from_secs(seconds),
        period: Duration::from_secs(600),
    };
    let change = Change::Reschedule {
        deployment: 0,
        schedule,
    };
    exchange.admin.change(change).await.unwrap();
    schedule
}

async fn told_schedule(exchange: &Exchange, client: &Client) -> Option<Schedule> {
    let host = exchange.world.host();
    let calendar = host.timeout(PATIENCE, client.calendar()).await;
    calendar.map(|it| it.schedule())
}

#[test]
fn a_new_process_learns_the_calendar_and_follows_it() {
    test(|exchange| async move {
        let carrier = exchange.client_hearing(CARRIER, withholding(Some)).await;
        let told = told_schedule(&exchange, &carrier).await;
        assert_eq!(told, Some(Schedule::BY_HAND));

        let new = reschedule(&exchange, 300).await;
        exchange.world.sleep(A_WHILE).await;
        assert_eq!(carrier.known_calendar().unwrap().schedule(), new);
        assert_eq!(told_schedule(&exchange, &carrier).await, Some(new));
    });
}

#[test]
fn only_five_true_answers_are_a_calendar() {
    let edits: [fn(&mut FactsRuling); 6] = [
        |_| {},
        |ruling| drop(ruling.answers.pop()),
        |ruling| ruling.answers[4] = ruling.answers[3].clone(),
        |ruling| ruling.answers[0].signature = operator_key(OperatorId(6)).sign(&Digest::ZERO),
        |ruling| ruling.calendar.last_round = Some(0),
        |ruling| {
            ruling.calendar.last_round = Some(0);
            for answer in &mut ruling.answers {
                answer.statement.calendar = ruling.calendar.digest();
            }
        },
    ];
    for (number, edit) in edits.into_iter().enumerate() {
        test(|exchange| async move {
            let lie = withholding(move |mut reply| {
                if let Reply::FactsRuling(ruling) = &mut reply {
                    edit(ruling);
                }
                Some(reply)
            });
            let carrier = exchange.client_hearing(CARRIER, lie).await;
            let told = told_schedule(&exchange, &carrier).await;
            assert_eq!(told.is_some(), number == 0, "edit {number}");
        });
    }
}

#[test]
fn a_ruling_for_an_earlier_process_is_no_calendar() {
    test(|exchange| async move {
        let first = OnceLock::new();
        let lie = withholding(move |mut reply| {
            if let Reply::FactsRuling(ruling) = &mut reply {
                let appeal = ruling.appeal;
                *ruling = first.get_or_init(|| ruling.clone()).clone();
                ruling.appeal = appeal;
            }
            Some(reply)
        });
        let earlier = exchange.client_hearing(CARRIER, lie.clone()).await;
        assert!(told_schedule(&exchange, &earlier).await.is_some());
        drop(earlier);
        reschedule(&exchange, 300).await;
        let later = exchange.client_hearing(CARRIER, lie).await;
        assert_eq!(told_schedule(&exchange, &later).await, None);
    });
}

/// For the seed of operators 0, 1, 2, 5 and 6, it is then two words against two.
#[test]
fn a_bid_is_encrypted_under_the_true_keys_although_the_cheaters_agree_on_false_ones() {
    for (away, cheaters) in [(0, [5, 6]), (6, [0, 1])] {
        test(move |exchange| async move {
            set_reserves(&exchange, 500).await;
            let lie: Lie = Arc::new(move |operator, reply| match reply {
                Reply::PadKeys { .. } if operator.0 == away => None,
                Reply::PadKeys { epoch, .. } if cheaters.contains(&operator.0) => {
                    let made_up = Seeds::dealt(Digest::ZERO, Committee::Seven, epoch, 1);
                    let keys = codec::encode(&made_up[operator.index()].pad_keys(0, CARRIER));
                    Some(Reply::PadKeys { epoch, keys })
                }
                reply => Some(reply),
            });
            let carrier = exchange.client_hearing(CARRIER, lie).await;
            let host = exchange.world.host();
            let fate = host.timeout(PATIENCE, send(&carrier, offer(0, 400))).await;
            assert_eq!(fate, Some(Fate::Saved));
            assert_eq!(exchange.results(&carrier).await, [(0, won(500))]);
        });
    }
}

/// It prepares as an agent does. One ruling must serve all of its calls.
#[test]
fn many_bids_at_once_are_signed_although_everything_is_withheld() {
    test(|exchange| async move {
        let first = OnceLock::new();
        let lie = withholding(move |reply| match &reply {
            Reply::FactsRuling(ruling) if *first.get_or_init(|| ruling.appeal) != ruling.appeal => {
                None
            }
            _ => Some(reply),
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        let bid = async |price| {
            carrier.take_stock(WINDOW).await;
            carrier.submit(WINDOW, vec![offer(0, price)]).await.unwrap();
        };
        let host = exchange.world.host();
        let signed = host.timeout(2 * PATIENCE, join_all((400..404).map(bid)));
        assert!(signed.await.is_some());
    });
}

#[test]
fn a_sheet_that_was_signed_unread_is_not_saved_below_a_version_that_a_caller_gave() {
    for does_it_restart in [false, true] {
        test(move |exchange| async move {
            let given = Order {
                version: Some(1 << 60),
                ..offer(0, 900)
            };
            let earlier = exchange.client(CARRIER).await;
            assert_eq!(replay(&earlier, given).await, Fate::Saved);
            drop(earlier);
            exchange.machine(CARRIER).wipe();

            let is_withheld = Arc::new(AtomicBool::new(true));
            let withheld = is_withheld.clone();
            let lie: Lie = Arc::new(move |operator, reply| match (operator.0, &reply) {
                (0 | 5 | 6, Reply::MySheets { .. }) if withheld.load(Relaxed) => None,
                _ => Some(reply),
            });
            let mut carrier = exchange.client_hearing(CARRIER, lie.clone()).await;
            let host = exchange.world.host();
            let signing = host.timeout(PATIENCE, carrier.submit(WINDOW, vec![offer(0, 400)]));
            let unread = signing.await.expect("it waits for its sheets").unwrap()[0].sheet;
            exchange.world.sleep(A_WHILE).await;
            if does_it_restart {
                drop(carrier);
                carrier = exchange.client_hearing(CARRIER, lie).await;
                exchange.world.sleep(A_WHILE).await;
            }
            assert_eq!(carrier.sheets(0).await.unwrap()[0].fate, None);

            is_withheld.store(false, Relaxed);
            exchange.world.sleep(2 * PATIENCE).await;
            let sheets = carrier.sheets(0).await.unwrap();
            let ours = sheets.iter().find(|it| it.sheet.id == unread).unwrap();
            assert_eq!(ours.fate, Some(Fate::Contested));
            set_reserves(&exchange, 500).await;
            assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
            assert_eq!(exchange.results(&carrier).await, [(0, won(500))]);
        });
    }
}

/// Finding 298. A reading is told from others by the cursor with which it starts at operator 1.
#[test]
fn bids_share_a_slow_reading_and_wait_for_it_once() {
    test(|exchange| async move {
        let earlier = exchange.client(CARRIER).await;
        assert_eq!(send(&earlier, offer(0, 900)).await, Fate::Saved);
        drop(earlier);

        let is_withheld = Arc::new(AtomicBool::new(true));
        let readings = Arc::new(Mutex::new(BTreeSet::new()));
        let (withheld, seen) = (is_withheld.clone(), readings.clone());
        let lie: Lie = Arc::new(move |operator, reply| match (operator.0, &reply) {
            (0 | 5 | 6, Reply::MySheets { .. }) if withheld.load(Relaxed) => None,
            (1, Reply::MySheets { after, .. }) => {
                seen.lock().unwrap().insert(*after);
                Some(reply)
            }
            _ => Some(reply),
        });
        let count = || readings.lock().unwrap().len();
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        carrier.take_stock(WINDOW).await;
        exchange.world.sleep(A_WHILE).await;
        let of_stock = count();

        let host = exchange.world.host();
        let bid = async |price| {
            carrier.take_stock(WINDOW).await;
            carrier.submit(WINDOW, vec![offer(0, price)]).await.unwrap()
        };
        let mut tickets = Vec::new();
        for price in 400..420 {
            let signed = host.timeout(Duration::from_millis(250), bid(price)).await;
            tickets.extend(signed.expect("it waits for its sheets again"));
        }
        exchange.world.sleep(A_WHILE).await;
        assert_eq!(count(), of_stock + 1, "one reading for all verdicts");

        is_withheld.store(false, Relaxed);
        for ticket in tickets {
            assert_eq!(ticket.verdict().await.unwrap().fate, Fate::Saved);
        }
        exchange.world.sleep(2 * PATIENCE).await;
        let so_far = count();
        assert!(so_far <= of_stock + 2);
        assert_eq!(send(&carrier, offer(0, 300)).await, Fate::Saved);
        assert_eq!(count(), so_far, "the reading is recorded");
    });
}
