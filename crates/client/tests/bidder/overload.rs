//! Operators that are slow to answer, or say that they are busy.

use crate::{A_WHILE, exchange::*, test};
use bulkhead_client::{Client, Event, Fate, Ticket};
use bulkhead_protocol::{bidder::Reply, sheet::Refusal, timing};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

const SHEETS: usize = 50;

/// A carrier that gets no receipts while its operators are swamped.
struct Swamped {
    carrier: Client,
    is_swamped: Arc<AtomicBool>,
    /// How many sheets operator 0 has answered meanwhile, and after that.
    answered: Arc<[AtomicUsize; 2]>,
    tickets: Vec<Ticket>,
}

impl Swamped {
    /// So many operators allow one sheet on its way. The carrier has then signed [`SHEETS`].
    async fn with_busy(exchange: &Exchange, operators: u8) -> Self {
        let is_swamped = Arc::new(AtomicBool::new(true));
        let answered = Arc::new([0, 0].map(AtomicUsize::new));
        let flag = is_swamped.clone();
        let counts = answered.clone();
        let lie: Flood = Arc::new(move |operator, reply| {
            let is_swamped = flag.load(Relaxed);
            let sheets = match &reply {
                Reply::Receipt(receipt) => receipt.sheets.len(),
                Reply::Refused { sheets, .. } => sheets.len(),
                _ => return vec![reply],
            };
            if operator.0 == 0 {
                counts[usize::from(!is_swamped)].fetch_add(sheets, Relaxed);
            }
            if !is_swamped {
                return vec![reply];
            }
            Vec::from_iter((operator.0 < operators).then_some(Reply::Busy { sheets: 1 }))
        });
        let carrier = exchange.client_flooded(CARRIER, lie).await;
        let mut tickets = carrier.submit(WINDOW, vec![offer(0, 400)]).await.unwrap();
        exchange.world.sleep(Duration::from_millis(700)).await;
        for _ in 1..SHEETS {
            tickets.append(&mut carrier.submit(WINDOW, vec![offer(0, 400)]).await.unwrap());
        }
        Self {
            carrier,
            is_swamped,
            answered,
            tickets,
        }
    }

    async fn fates_once_relieved(&mut self) -> Vec<Fate> {
        self.is_swamped.store(false, Relaxed);
        let mut fates = Vec::new();
        for ticket in self.tickets.drain(..) {
            fates.push(ticket.verdict().await.unwrap().fate);
        }
        fates
    }
}

#[test]
fn an_operator_that_answers_nothing_for_a_whole_rush_gets_a_sheet_again_less_than_once() {
    test(async |exchange| {
        let mut swamped = Swamped::with_busy(&exchange, 0).await;
        exchange.world.sleep(timing::LEAST_TIME_MAX).await;
        let sendings = swamped.answered[0].load(Relaxed);
        assert!((SHEETS + 1..2 * SHEETS).contains(&sendings), "{sendings}");
        assert_eq!(swamped.fates_once_relieved().await, [Fate::Saved; SHEETS]);
    });
}

/// They must not trickle, a few in each pause.
#[test]
fn the_answer_to_one_probe_brings_back_all_that_was_lost() {
    test(async |exchange| {
        let mut swamped = Swamped::with_busy(&exchange, 0).await;
        exchange.world.sleep(Duration::from_secs(1)).await;
        let start = exchange.world.now();
        assert_eq!(swamped.fates_once_relieved().await, [Fate::Saved; SHEETS]);
        assert!(exchange.world.now().since(start) < Duration::from_secs(3));
    });
}

#[test]
fn three_busy_operators_hold_sheets_back_and_two_do_not() {
    for operators in [2, 3] {
        test(async move |exchange| {
            let mut swamped = Swamped::with_busy(&exchange, operators).await;
            exchange.world.sleep(Duration::from_millis(700)).await;
            let sent = swamped.answered[0].load(Relaxed);
            assert!(
                if operators == 2 {
                    sent == SHEETS
                } else {
                    sent <= 2
                },
                "{sent} with {operators}"
            );
            assert_eq!(swamped.fates_once_relieved().await, [Fate::Saved; SHEETS]);
        });
    }
}

#[test]
fn sheets_that_are_held_at_the_close_are_late_and_cost_the_operators_nothing() {
    test(async |exchange| {
        let mut swamped = Swamped::with_busy(&exchange, 7).await;
        exchange.admin.close(WINDOW).await;
        exchange.world.sleep(Duration::from_millis(500)).await;
        let fates = swamped.fates_once_relieved().await;
        assert_eq!(
            (fates[0], fates[SHEETS - 1]),
            (Fate::Saved, Fate::Refused(Refusal::Late))
        );
        assert!(
            swamped
                .answered
                .iter()
                .all(|count| count.load(Relaxed) < SHEETS / 2)
        );

        exchange.machine(CARRIER).wipe();
        let carrier = exchange.client(CARRIER).await;
        carrier.catch_up(0).await.unwrap();
        let saved = fates.iter().filter(|fate| **fate == Fate::Saved).count();
        assert_eq!(carrier.sheets(0).await.unwrap().len(), saved);
    });
}

#[test]
fn a_held_sheet_that_a_copy_of_the_folder_has_sent_is_not_called_late() {
    test(async |exchange| {
        let mut swamped = Swamped::with_busy(&exchange, 7).await;
        swamped.carrier.flush().await.unwrap();
        let spare = exchange.world.machine("spare");
        spare.restore(&exchange.machine(CARRIER).image());
        let copy = Client::start(spare.boot(), exchange.config(CARRIER))
            .await
            .unwrap();
        exchange.world.sleep(Duration::from_millis(700)).await;
        exchange.admin.close(WINDOW).await;
        exchange.world.sleep(A_WHILE).await;
        assert_eq!(copy.sheets(0).await.unwrap().len(), SHEETS);
        assert_eq!(swamped.fates_once_relieved().await, [Fate::Saved; SHEETS]);
    });
}

#[test]
fn a_new_link_brings_busy_operators_no_more_sheets_than_they_allow() {
    test(async |exchange| {
        let is_busy = Arc::new(AtomicBool::new(false));
        let is_swamped = Arc::new(AtomicBool::new(true));
        let answered = Arc::new(AtomicUsize::new(0));
        let (busy, swamped, count) = (is_busy.clone(), is_swamped.clone(), answered.clone());
        let lie: Flood = Arc::new(move |operator, reply| {
            let warning = busy.load(Relaxed).then_some(Reply::Busy { sheets: 1 });
            let sheets = match &reply {
                Reply::Receipt(receipt) => receipt.sheets.len(),
                Reply::Refused { sheets, .. } => sheets.len(),
                _ => 0,
            };
            if operator.0 == 0 {
                count.fetch_max(sheets, Relaxed);
            }
            let is_heard = sheets == 0 || !swamped.load(Relaxed);
            Vec::from_iter(warning.into_iter().chain(is_heard.then_some(reply)))
        });
        let carrier = exchange.client_flooded(CARRIER, lie).await;
        let mut tickets = Vec::new();
        for _ in 0..SHEETS {
            tickets.append(&mut carrier.submit(WINDOW, vec![offer(0, 400)]).await.unwrap());
        }
        exchange.world.sleep(Duration::from_secs(1)).await;
        is_busy.store(true, Relaxed);
        exchange.world.sleep(Duration::from_millis(1500)).await;
        answered.store(0, Relaxed);
        for worker in [1, 2] {
            let worker = exchange.node(0, worker);
            worker.kill();
            exchange.restart_worker(bulkhead_primitives::OperatorId(0), &worker);
        }
        exchange.world.sleep(Duration::from_secs(2)).await;
        let at_once = answered.load(Relaxed);
        assert!((1..=8).contains(&at_once), "{at_once} sheets at once");

        is_busy.store(false, Relaxed);
        is_swamped.store(false, Relaxed);
        for ticket in tickets {
            assert_eq!(ticket.verdict().await.unwrap().fate, Fate::Saved);
        }
    });
}

/// Questions are answered at once, so only the receipts show that the operators are slow.
#[test]
fn a_bidder_whose_receipts_take_seconds_soon_sends_each_sheet_once() {
    test(async |exchange| {
        let repeats = Arc::new(AtomicUsize::new(0));
        let count = repeats.clone();
        let mut config = exchange.config(CARRIER);
        config.observer = Some(Arc::new(move |_, event| {
            if let Event::Resent { sheets, .. } = event {
                count.fetch_add(sheets.len(), Relaxed);
            }
        }));
        let host = exchange.machine(CARRIER).boot();
        let carrier = Client::start(host, config).await.unwrap();
        let repeats_in = async |sheets: usize| {
            for _ in 0..sheets {
                assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
                exchange.world.sleep(Duration::from_secs(3)).await;
            }
            repeats.swap(0, Relaxed)
        };
        assert_eq!(repeats_in(1).await, 0);

        for operator in 0..7 {
            for worker in [1, 2] {
                let worker = exchange.node(operator, worker);
                worker.set_sync_delay(Duration::from_millis(2500));
            }
        }
        assert!(repeats_in(2).await > 0);
        assert_eq!(
            repeats_in(10).await,
            0,
            "sheets are still sent again to operators that are only slow"
        );
    });
}
