//! Operators that are slow to answer.

use crate::{exchange::*, test};
use bulkhead_client::{Client, Event, Fate, Ticket};
use bulkhead_protocol::{bidder::Reply, timing};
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
    _carrier: Client,
    is_swamped: Arc<AtomicBool>,
    /// How many sheets operator 0 has answered meanwhile, and after that.
    answered: Arc<[AtomicUsize; 2]>,
    tickets: Vec<Ticket>,
}

impl Swamped {
    /// The carrier has then signed [`SHEETS`].
    async fn new(exchange: &Exchange) -> Self {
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
            Vec::from_iter((!is_swamped).then_some(reply))
        });
        let carrier = exchange.client_flooded(CARRIER, lie).await;
        let mut tickets = carrier.submit(WINDOW, vec![offer(0, 400)]).await.unwrap();
        exchange.world.sleep(Duration::from_millis(700)).await;
        for _ in 1..SHEETS {
            tickets.append(&mut carrier.submit(WINDOW, vec![offer(0, 400)]).await.unwrap());
        }
        Self {
            _carrier: carrier,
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
        let mut swamped = Swamped::new(&exchange).await;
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
        let mut swamped = Swamped::new(&exchange).await;
        exchange.world.sleep(Duration::from_secs(1)).await;
        let start = exchange.world.now();
        assert_eq!(swamped.fates_once_relieved().await, [Fate::Saved; SHEETS]);
        assert!(exchange.world.now().since(start) < Duration::from_secs(3));
    });
}

#[test]
fn no_sheet_waits_for_the_answers_to_earlier_ones() {
    test(async |exchange| {
        let mut swamped = Swamped::new(&exchange).await;
        exchange.world.sleep(Duration::from_millis(700)).await;
        assert_eq!(swamped.answered[0].load(Relaxed), SHEETS);
        exchange.admin.close(WINDOW).await;
        exchange.world.sleep(Duration::from_millis(500)).await;
        assert_eq!(swamped.fates_once_relieved().await, [Fate::Saved; SHEETS]);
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
