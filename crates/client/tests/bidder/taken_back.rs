//! A process takes back the sheets that another process of its party has signed meanwhile.

use crate::{A_WHILE, exchange::*, set_reserves, test, won};
use bulkhead_client::{Client, Config, Fate, Focus, Order};
use bulkhead_primitives::{Party, SecretKey, Window};
use bulkhead_protocol::{
    bidder::Reply,
    limits::Quota,
    motion::{Bidder, Change},
    versions::RANGE,
};
use futures::future::join;
use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

async fn on_another_folder(exchange: &Exchange) -> Client {
    let host = exchange.world.machine("spare").boot();
    Client::start(host, exchange.config(CARRIER)).await.unwrap()
}

/// Finding 173. It took the other's version for one that a caller gave, and jumped out of every range.
#[test]
fn a_process_that_finds_a_later_ones_sheet_stays_below_the_next_range() {
    test(|exchange| async move {
        set_reserves(&exchange, 500).await;
        let is_slow = Arc::new(AtomicBool::new(true));
        let slowness = is_slow.clone();
        let lie: Lie = Arc::new(move |_, reply| match reply {
            Reply::MySheets { .. } if slowness.load(Relaxed) => None,
            reply => Some(reply),
        });
        let command = exchange.client_hearing(CARRIER, lie).await;
        let agent = on_another_folder(&exchange).await;
        let meanwhile = async {
            exchange.world.sleep(A_WHILE).await;
            assert_eq!(send(&agent, offer(0, 800)).await, Fate::Saved);
            is_slow.store(false, Relaxed);
        };
        let (fate, ()) = join(send(&command, offer(0, 900)), meanwhile).await;
        if fate == Fate::Contested {
            assert_eq!(send(&command, offer(0, 900)).await, Fate::Saved);
        }

        // The ranges alone must do, since cheaters can hide a sheet that is not saved.
        let hiding: Lie = Arc::new(|_, mut reply| {
            if let Reply::MySheets { sheets, .. } = &mut reply {
                sheets.clear();
            }
            Some(reply)
        });
        exchange.machine(CARRIER).wipe();
        let last = exchange.client_hearing(CARRIER, hiding).await;
        assert_eq!(send(&last, offer(0, 400)).await, Fate::Saved);
        assert_eq!(
            exchange.results(&last).await,
            [(0, won(500))],
            "the saved amendment does not stand"
        );
    });
}

/// In round 2 the older process has never had to ask for its sheets.
#[test]
fn a_process_that_has_prepared_goes_above_a_version_that_anothers_caller_gave_since() {
    for round in [0, 2] {
        test(move |exchange| async move {
            let older = exchange.client(CARRIER).await;
            let window = Window { round, ..WINDOW };
            for round in 0..round {
                older.take_stock(Window { round, ..WINDOW }).await;
                let auctions = vec![vec![SHIPPER.to_word(), 100]];
                let admin = &exchange.admin;
                admin.list(0, round + 1, 0, auctions).await.unwrap();
                admin.close(Window { round, ..WINDOW }).await;
            }
            exchange.world.sleep(A_WHILE).await;
            older.take_stock(window).await;

            let given = Order {
                version: Some(1 << 60),
                ..offer(0, 900)
            };
            let newer = on_another_folder(&exchange).await;
            let mut versions = Vec::new();
            for (client, order) in [(&newer, given), (&older, offer(0, 400))] {
                let ticket = client.replay(window, vec![order]).await.unwrap().remove(0);
                let id = ticket.sheet;
                assert_eq!(ticket.verdict().await.unwrap().fate, Fate::Saved);
                let sheets = client.sheets(round).await.unwrap();
                let progress = sheets.iter().find(|it| it.sheet.id == id).unwrap();
                versions.push(progress.sheet.sheet.header.bids[0].version);
                exchange.world.sleep(A_WHILE).await;
            }
            assert!(
                versions[1] > versions[0],
                "the saved amendment does not stand"
            );
        });
    }
}

/// Finding 214. The listing begins before the process has a range, and ends after it has prepared.
#[test]
fn a_slow_listing_does_not_keep_a_prepared_process_from_signing_in_an_outage() {
    test(|exchange| async move {
        on_another_folder(&exchange).await.take_stock(WINDOW).await;
        let is_slow = Arc::new(AtomicBool::new(true));
        let is_deaf = Arc::new(AtomicBool::new(false));
        let (slowness, deafness) = (is_slow.clone(), is_deaf.clone());
        let first_cursors: [OnceLock<_>; 7] = Default::default();
        let lie: Lie = Arc::new(move |operator, reply| {
            let first_cursor = &first_cursors[usize::from(operator.0)];
            let is_for_listing = matches!(&reply, Reply::MySheets { after, .. }
                if first_cursor.get_or_init(|| *after) == after);
            let is_lost = deafness.load(Relaxed) || is_for_listing && slowness.load(Relaxed);
            (!is_lost).then_some(reply)
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        let preparing = async {
            exchange.world.sleep(A_WHILE).await;
            carrier.take_stock(WINDOW).await;
            is_slow.store(false, Relaxed);
        };
        join(carrier.catch_up(0), preparing).await.0.unwrap();

        is_deaf.store(true, Relaxed);
        let host = exchange.world.host();
        let outcome = host.timeout(A_WHILE, carrier.take_stock(WINDOW)).await;
        assert!(outcome.is_some(), "it waits for the operators");
    });
}

/// Finding 215.
#[test]
fn marking_a_round_as_read_makes_no_rivals_of_a_folders_own_sheets() {
    test(|exchange| async move {
        let is_slow = Arc::new(AtomicBool::new(true));
        let slowness = is_slow.clone();
        // The workers cannot confirm the range, so the sheets decide.
        let lie: Lie = Arc::new(move |_, mut reply| {
            if let Reply::LastGrant { answer, .. } = &mut reply {
                answer.since = u64::MAX;
                return (!slowness.load(Relaxed)).then_some(reply);
            }
            Some(reply)
        });
        let carrier = exchange.client_hearing(CARRIER, lie).await;
        let mut tickets = carrier.submit(WINDOW, vec![offer(0, 900)]).await.unwrap();
        let amendment = Order {
            version: Some(1 << 60),
            ..offer(0, 400)
        };
        assert_eq!(replay(&carrier, amendment).await, Fate::Saved);
        exchange.admin.close(WINDOW).await;
        let published = carrier.results(WINDOW, &Focus::OWN).await.unwrap();
        carrier.mark_read(&published.head.statement).await.unwrap();

        is_slow.store(false, Relaxed);
        assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
    });
}

/// Finding 249. The sheet is held up until the other process has taken over and amended it.
#[test]
fn no_version_that_a_caller_gives_outranks_a_later_process() {
    for version in [RANGE, RANGE + 1, 1 << 60] {
        test(move |exchange| async move {
            set_reserves(&exchange, 500).await;
            let older = exchange.client(CARRIER).await;
            older.get_ready(0, &[0]).await;
            older.take_stock(WINDOW).await;
            let carrier = exchange.machine(CARRIER);
            let workers = (0..7).flat_map(|it| [exchange.node(it, 1), exchange.node(it, 2)]);
            let workers: Vec<_> = workers.collect();
            for worker in &workers {
                exchange.world.cut(&carrier, worker);
            }
            let given = Order {
                version: Some(version),
                ..offer(0, 900)
            };
            let outcome = older.submit(WINDOW, vec![given]).await;

            let newer = on_another_folder(&exchange).await;
            assert_eq!(send(&newer, offer(0, 400)).await, Fate::Saved);
            for worker in &workers {
                exchange.world.mend(&carrier, worker);
            }
            match outcome {
                Ok(mut tickets) => drop(tickets.remove(0).verdict().await.unwrap()),
                Err(error) => assert!(version > RANGE, "{error}"),
            }
            assert_eq!(
                exchange.results(&newer).await,
                [(0, won(500))],
                "the saved amendment does not stand"
            );
        });
    }
}

#[test]
fn nor_does_a_version_of_a_workload_that_is_replayed_for_a_real_party() {
    test(move |exchange| async move {
        let party = Party {
            number: 9,
            ..CARRIER
        };
        let host = exchange.world.machine("real").boot();
        let key = SecretKey::generate(&mut host.rng());
        let bidders = vec![Bidder {
            party,
            key: key.public().clone(),
            quota: Quota::UNLIMITED,
        }];
        let admission = Change::Admit {
            deployment: 0,
            bidders,
        };
        exchange.admin.change(admission).await.unwrap();
        exchange.world.sleep(A_WHILE).await;
        let config = Config {
            key,
            ..exchange.config(party)
        };
        let real = Client::start(host, config).await.unwrap();
        let given = |version| Order {
            version: Some(version),
            ..offer(0, 900)
        };
        let above_all_ranges = real.replay(WINDOW, vec![given(1 << 60)]).await;
        assert!(above_all_ranges.is_err(), "it could outrank a later bid");
        assert!(real.sheets(0).await.unwrap().is_empty());
        assert!(real.replay(WINDOW, vec![given(RANGE)]).await.is_ok());
    });
}
