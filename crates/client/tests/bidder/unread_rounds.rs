//! Finding 290. A bidder may go on for any number of rounds without marking one as read.

use crate::{exchange::*, test};
use bulkhead_client::{Client, Config, Error, Fate, Order};
use bulkhead_host::{
    Host,
    backend::{Attempt, Disk, File},
};
use bulkhead_primitives::Window;
use bulkhead_simulator::Machine;
use parking_lot::Mutex;
use std::{
    sync::{Arc, Weak},
    time::Duration,
};

const ROUNDS: u64 = 20;
const FILES_MAX: usize = 12;
const PATIENCE: Duration = Duration::from_secs(5);

/// The disk of a process that may have [`FILES_MAX`] files open.
struct Limited {
    disk: Arc<dyn Disk>,
    open: Mutex<Vec<Weak<dyn File>>>,
}

impl Disk for Limited {
    fn open<'a>(&'a self, folder: &'a str, name: &'a str) -> Attempt<'a, (Arc<dyn File>, u64)> {
        Box::pin(async move {
            let (file, length) = self.disk.open(folder, name).await?;
            let mut open = self.open.lock();
            open.retain(|file| file.strong_count() > 0);
            open.push(Arc::downgrade(&file));
            assert!(open.len() <= FILES_MAX, "too many files are open");
            Ok((file, length))
        })
    }

    fn remove<'a>(&'a self, folder: &'a str, name: Option<&'a str>) -> Attempt<'a, ()> {
        self.disk.remove(folder, name)
    }

    fn list<'a>(&'a self, folder: &'a str) -> Attempt<'a, Vec<String>> {
        self.disk.list(folder)
    }

    fn folders(&self) -> Attempt<'_, Vec<String>> {
        self.disk.folders()
    }
}

async fn with_few_files(exchange: &Exchange, machine: &Machine) -> Client {
    let mut backends = machine.boot().backends().clone();
    backends.disk = Arc::new(Limited {
        disk: backends.disk,
        open: Mutex::default(),
    });
    let started = Client::start(Host::new(backends), exchange.config(CARRIER));
    started.await.unwrap()
}

async fn list_and_send(exchange: &Exchange, client: &Client, round: u64, order: Order) {
    if round > 0 {
        let auctions = Setup::default().auctions;
        exchange.admin.list(0, round, 0, auctions).await.unwrap();
    }
    let window = Window { round, ..WINDOW };
    let mut tickets = client.submit(window, vec![order]).await.unwrap();
    assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
}

async fn bid_in_each_round(exchange: &Exchange, client: &Client) {
    for round in 0..ROUNDS {
        list_and_send(exchange, client, round, offer(0, 400)).await;
        exchange.admin.close(Window { round, ..WINDOW }).await;
    }
    client.flush().await.unwrap();
}

async fn assert_all_saved(client: &Client) {
    for round in 0..ROUNDS {
        let sheets = client.sheets(round).await.unwrap();
        let fates: Vec<_> = sheets.iter().map(|it| it.fate).collect();
        assert_eq!(fates, [Some(Fate::Saved)], "round {round}");
    }
}

#[test]
fn a_process_keeps_few_files_open_however_many_rounds_it_bids_in() {
    test(|exchange| async move {
        let carrier = with_few_files(&exchange, &exchange.machine(CARRIER)).await;
        bid_in_each_round(&exchange, &carrier).await;
    });
}

#[test]
fn so_does_one_that_starts_on_a_folder_with_many_unread_rounds() {
    test(|exchange| async move {
        bid_in_each_round(&exchange, &exchange.client(CARRIER).await).await;
        let carrier = with_few_files(&exchange, &exchange.machine(CARRIER)).await;
        assert_eq!(carrier.first_unread(), Some(WINDOW));
        assert_all_saved(&carrier).await;
        list_and_send(&exchange, &carrier, ROUNDS, offer(0, 400)).await;
    });
}

#[test]
fn and_one_that_takes_back_the_sheets_of_many_rounds() {
    test(|exchange| async move {
        bid_in_each_round(&exchange, &exchange.client(CARRIER).await).await;
        let spare = exchange.world.machine("spare");
        let carrier = with_few_files(&exchange, &spare).await;
        // All at once, so that journals are closed while they have records that are not synced.
        let rounds = (0..ROUNDS).map(|round| carrier.catch_up(round));
        futures::future::try_join_all(rounds).await.unwrap();
        list_and_send(&exchange, &carrier, ROUNDS, offer(0, 400)).await;

        let restarted = with_few_files(&exchange, &spare).await;
        for round in 0..ROUNDS {
            assert_eq!(restarted.sheets(round).await.unwrap().len(), 1);
        }
    });
}

#[test]
fn a_start_runs_out_of_patience_with_the_operators_and_never_with_its_own_folder() {
    test(|exchange| async move {
        bid_in_each_round(&exchange, &exchange.client(CARRIER).await).await;
        let machine = exchange.machine(CARRIER);
        let config = Config {
            start_patience: Some(PATIENCE),
            ..exchange.config(CARRIER)
        };
        let host = machine.boot();
        machine.set_disk_hanging(true);
        let recover = async {
            exchange.world.sleep(2 * PATIENCE).await;
            machine.set_disk_hanging(false);
        };
        let (started, ()) = futures::join!(Client::start(host, config.clone()), recover);
        assert_all_saved(&started.unwrap()).await;

        for operator in 0..7 {
            for worker in [1, 2] {
                exchange.node(operator, worker).crash();
            }
        }
        let started = Client::start(machine.boot(), config).await;
        assert!(matches!(started, Err(Error::Unanswered)));
    });
}
