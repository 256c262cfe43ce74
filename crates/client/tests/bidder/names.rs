//! A request that is repeated under its name costs nothing, and gets the first one's fate.

use crate::{A_WHILE, deaf_to_receipts, exchange::*, set_reserves, test, test_with, won};
use bulkhead_client::{Client, Ending, Error, Fate, Focus, Order, Post, PostOptions, RequestName};
use bulkhead_protocol::{bidder::Reply, limits::Quota, sheet::Refusal};
use bulkhead_simulator::LinkConditions;
use futures::future::join_all;
use serde_json::json;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

/// Each sheet's fate, and whether it is an earlier request's.
async fn send_named(client: &Client, name: &str, orders: Vec<Order>) -> Vec<(Fate, bool)> {
    let name = Some(RequestName::new(name));
    let mut fates = Vec::new();
    for ticket in client.submit_named(WINDOW, name, orders).await.unwrap() {
        let is_repeat = ticket.is_repeat;
        fates.push((ticket.verdict().await.unwrap().fate, is_repeat));
    }
    fates
}

/// How many sheets of round 0 the operators have of the party's. This wipes its folder.
async fn sheets_at_operators(exchange: &Exchange, party: bulkhead_primitives::Party) -> usize {
    exchange.machine(party).wipe();
    let client = exchange.client(party).await;
    client.catch_up(0).await.unwrap();
    client.sheets(0).await.unwrap().len()
}

#[test]
fn a_repeat_after_a_crash_leaves_room_for_an_amendment() {
    let quota = Quota {
        bids: 3,
        ..Quota::UNLIMITED
    };
    let setup = Setup {
        quota,
        ..Setup::default()
    };
    test_with(setup, async |exchange| {
        set_reserves(&exchange, 500).await;
        let orders = vec![offer(0, 900), offer(1, 400)];
        let name = Some(RequestName::new("upload"));
        let first = exchange.client_hearing(CARRIER, deaf_to_receipts()).await;
        first
            .submit_named(WINDOW, name, orders.clone())
            .await
            .unwrap();
        exchange.world.sleep(Duration::from_secs(1)).await;
        for _ in 0..3 {
            exchange.machine(CARRIER).crash();
            let carrier = exchange.client(CARRIER).await;
            let fates = send_named(&carrier, "upload", orders.clone()).await;
            assert_eq!(fates, [(Fate::Saved, true)]);
        }

        let carrier = exchange.client(CARRIER).await;
        let fates = send_named(&carrier, "amendment", vec![offer(0, 400)]).await;
        assert_eq!(fates, [(Fate::Saved, false)]);
        // Nor does a repeat that comes later undo the amendment.
        send_named(&carrier, "upload", orders).await;
        let results = exchange.results(&carrier).await;
        assert_eq!(results, [(0, won(500)), (1, won(500))]);
    });
}

/// Whether a sheet is signed follows from the names alone, so the record shows nothing of the values.
#[test]
fn no_value_is_compared() {
    test(async |exchange| {
        set_reserves(&exchange, 500).await;
        let carrier = exchange.client(CARRIER).await;
        for (name, price, is_repeat) in [("a", 400, false), ("b", 400, false), ("b", 900, true)] {
            let fates = send_named(&carrier, name, vec![offer(0, price)]).await;
            assert_eq!(fates, [(Fate::Saved, is_repeat)]);
        }
        assert_eq!(exchange.results(&carrier).await, [(0, won(500))]);
        assert_eq!(sheets_at_operators(&exchange, CARRIER).await, 2);
    });
}

#[test]
fn a_name_is_refused_for_other_slots_and_for_a_withdrawal() {
    test(async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        send_named(&carrier, "a", vec![offer(0, 400)]).await;
        for orders in [
            vec![offer(1, 400)],
            vec![offer(0, 400), offer(1, 400)],
            vec![withdrawal(0)],
        ] {
            let name = Some(RequestName::new("a"));
            let outcome = carrier.submit_named(WINDOW, name, orders).await;
            assert!(matches!(outcome, Err(Error::NameTaken)));
        }
        assert_eq!(sheets_at_operators(&exchange, CARRIER).await, 1);
    });
}

#[test]
fn repeats_that_overtake_each_other_share_one_sheet() {
    test(async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        let sending = (0..5).map(|_| send_named(&carrier, "a", vec![offer(0, 400)]));
        let mut fates = join_all(sending).await.concat();
        fates.retain(|fate| *fate != (Fate::Saved, true));
        assert_eq!(fates, [(Fate::Saved, false)]);
        assert_eq!(sheets_at_operators(&exchange, CARRIER).await, 1);
    });
}

/// The power fails between the two records, and so before the sheet could be sent.
#[test]
fn a_name_whose_sheet_has_not_reached_the_disk_is_free_again() {
    test(async |exchange| {
        let machine = exchange.machine(CARRIER);
        let carrier = exchange.client(CARRIER).await;
        carrier.get_ready(0, &[0]).await;
        carrier.take_stock(WINDOW).await;
        machine.set_weather(Some(LinkConditions {
            loss: 1.0,
            ..LinkConditions::CALM
        }));
        let name = Some(RequestName::new("a"));
        let submitting = carrier.submit_named(WINDOW, name, vec![offer(0, 400)]);
        submitting.await.unwrap();
        carrier.flush().await.unwrap();
        machine.crash();
        machine.set_weather(None);

        let host = machine.boot();
        let mut journals = host.journals().await.unwrap().into_iter();
        let of_round = journals.find(|it| it.starts_with("round-")).unwrap();
        let (_, records) = host.open_journal(&of_round).await.unwrap();
        assert_eq!(records.len(), 2);
        host.destroy_journal(&of_round).await.unwrap();
        let (mut journal, _) = host.open_journal(&of_round).await.unwrap();
        journal.append(records[0].clone());
        journal.sync().await.unwrap();

        for is_repeat in [false, true] {
            machine.crash();
            let carrier = exchange.client(CARRIER).await;
            let fates = send_named(&carrier, "a", vec![offer(0, 400)]).await;
            assert_eq!(fates, [(Fate::Saved, is_repeat)]);
        }
    });
}

#[test]
fn a_repeat_gets_the_first_fate_when_the_round_is_over_and_no_operator_answers() {
    let quota = Quota {
        bids: 1,
        ..Quota::UNLIMITED
    };
    let setup = Setup {
        quota,
        ..Setup::default()
    };
    test_with(setup, async |exchange| {
        let carrier = exchange.client_without_ceiling(CARRIER).await;
        send_named(&carrier, "in time", vec![offer(0, 400)]).await;
        let closing = async {
            exchange.world.sleep(A_WHILE).await;
            exchange.admin.close(WINDOW).await;
        };
        futures::join!(
            send_named(&carrier, "too many", vec![offer(1, 400)]),
            closing
        );
        let published = carrier.results(WINDOW, &Focus::OWN).await.unwrap();
        carrier.mark_read(&published.head.statement).await.unwrap();

        exchange.machine(CARRIER).crash();
        let carrier = exchange.client(CARRIER).await;
        for operator in 0..7 {
            (0..3).for_each(|number| exchange.node(operator, number).crash());
        }
        let fates = send_named(&carrier, "in time", vec![offer(0, 400)]).await;
        assert_eq!(fates, [(Fate::Saved, true)]);
        let fates = send_named(&carrier, "too many", vec![offer(1, 400)]).await;
        assert_eq!(fates, [(Fate::Refused(Refusal::OverBidQuota(1)), true)]);
        let unknown = carrier.tickets_named(WINDOW, RequestName::new("never"));
        assert!(unknown.await.unwrap().is_none());
    });
}

/// Posts load 7 under one name. `None` if it is not saved in a while.
async fn post_load(exchange: &Exchange, shipper: &Client, reserve: u32) -> Option<(Fate, bool)> {
    let options = PostOptions {
        name: Some(RequestName::new("load")),
        seen: 0,
    };
    let saving = async {
        let posted = shipper
            .post(vec![load(7, 100, Some(reserve))], options)
            .await;
        let ticket = posted.unwrap().tickets.remove(0);
        let is_repeat = ticket.is_repeat;
        (ticket.verdict().await.unwrap().fate, is_repeat)
    };
    exchange.world.host().timeout(A_WHILE, saving).await
}

#[test]
fn a_repeated_post_signs_nothing_after_a_crash_or_in_a_later_round() {
    test(async |exchange| {
        for is_repeat in [false, true] {
            exchange.machine(SHIPPER).crash();
            let shipper = exchange.client(SHIPPER).await;
            let outcome = post_load(&exchange, &shipper, 500).await;
            assert_eq!(outcome, Some((Fate::Saved, is_repeat)));
        }

        exchange.machine(SHIPPER).crash();
        exchange.admin.close(WINDOW).await;
        let shipper = exchange.client(SHIPPER).await;
        shipper.await_listing(NEXT.round).await;
        let outcome = post_load(&exchange, &shipper, 500).await;
        assert_eq!(outcome, Some((Fate::Saved, true)));
        assert!(shipper.sheets(NEXT.round).await.unwrap().is_empty());
        assert_eq!(sheets_at_operators(&exchange, SHIPPER).await, 1);
    });
}

/// A shipper that has given up so often on posting load 7, while it could reach nobody. The row has been
/// saved since.
async fn after_an_outage(exchange: &Exchange, attempts: usize) -> Client {
    let shipper = exchange.client(SHIPPER).await;
    shipper.take_stock(WINDOW).await;
    let machine = exchange.machine(SHIPPER);
    machine.set_weather(Some(LinkConditions {
        loss: 1.0,
        ..LinkConditions::CALM
    }));
    for _ in 0..attempts {
        assert_eq!(post_load(exchange, &shipper, 500).await, None);
    }
    machine.set_weather(None);
    for _ in 0..100 {
        let sheets = shipper.sheets(WINDOW.round).await.unwrap();
        if sheets.iter().any(|it| it.fate == Some(Fate::Saved)) {
            return shipper;
        }
        exchange.world.sleep(A_WHILE).await;
    }
    panic!("the row was not saved");
}

#[test]
fn repeats_of_a_post_in_an_outage_use_no_more_quota() {
    let quota = Quota {
        postings: 2,
        ..Quota::UNLIMITED
    };
    let setup = Setup {
        quota,
        ..Setup::default()
    };
    test_with(setup, async |exchange| {
        let shipper = after_an_outage(&exchange, 3).await;
        assert_eq!(shipper.sheets(WINDOW.round).await.unwrap().len(), 1);
        // No value is compared here either.
        let outcome = post_load(&exchange, &shipper, 450).await;
        assert_eq!(outcome, Some((Fate::Saved, true)));

        exchange.admin.close(WINDOW).await;
        let carrier = exchange.client(CARRIER).await;
        carrier.await_listing(NEXT.round).await;
        let mut tickets = carrier.submit(NEXT, vec![offer(0, 400)]).await.unwrap();
        assert_eq!(tickets.remove(0).verdict().await.unwrap().fate, Fate::Saved);
        exchange.admin.close(NEXT).await;
        let published = carrier.results(NEXT, &Focus::OWN).await.unwrap();
        let Ending::Result { private, .. } = &published.results[0].ending else {
            panic!("the auction was aborted");
        };
        assert_eq!(json!(private), json!({"price": 500, "transit": 1}));
    });
}

#[test]
fn such_a_repeat_undoes_no_later_cancellation() {
    test(async |exchange| {
        let shipper = after_an_outage(&exchange, 1).await;
        assert_eq!(post(&shipper, Post::cancel(7)).await, Fate::Saved);
        let outcome = post_load(&exchange, &shipper, 500).await;
        assert_eq!(outcome, Some((Fate::Saved, true)));
        exchange.admin.close(WINDOW).await;
        let cancelled = ("7".into(), bulkhead_protocol::load::Ending::Cancelled);
        assert_eq!(ends(&shipper, NEXT.round).await, [cancelled]);
    });
}

#[test]
fn a_repeat_after_a_lost_disk_undoes_no_later_amendment() {
    test(async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        send_named(&carrier, "first", vec![offer(0, 400)]).await;
        assert_eq!(send(&carrier, withdrawal(0)).await, Fate::Saved);
        exchange.machine(CARRIER).wipe();
        let carrier = exchange.client(CARRIER).await;
        let repeat = send_named(&carrier, "first", vec![offer(0, 400)]).await;
        assert_eq!(repeat, [(Fate::Saved, true)]);
        let other = send_named(&carrier, "second", vec![offer(0, 400)]).await;
        assert_eq!(other, [(Fate::Saved, false)]);
        assert_eq!(sheets_at_operators(&exchange, CARRIER).await, 3);
    });
}

async fn on_a_new_folder(exchange: &Exchange, machine: &str) -> Client {
    let host = exchange.world.machine(machine).boot();
    Client::start(host, exchange.config(CARRIER)).await.unwrap()
}

#[test]
fn a_request_that_was_contested_is_so_on_every_folder() {
    // In auction 0 the rival knows of an earlier bid under the same range.
    for auction in [0, 1] {
        test(async move |exchange| {
            let is_deaf = Arc::new(AtomicBool::new(false));
            let deafness = is_deaf.clone();
            let lie: Lie = Arc::new(move |_, reply| {
                Some(reply)
                    .filter(|it| !matches!(it, Reply::Reserved(_)) || !deafness.load(Relaxed))
            });
            let first = exchange.client_hearing(CARRIER, lie).await;
            assert_eq!(send(&first, offer(0, 500)).await, Fate::Saved);
            is_deaf.store(true, Relaxed);
            let rival = on_a_new_folder(&exchange, "rival").await;
            assert_eq!(send(&rival, offer(auction, 400)).await, Fate::Saved);
            let third = on_a_new_folder(&exchange, "third").await;
            for (client, is_repeat) in [(&first, false), (&third, true), (&third, true)] {
                let fates = send_named(client, "back", vec![withdrawal(auction)]).await;
                assert_eq!(fates, [(Fate::Contested, is_repeat)]);
            }
        });
    }
}

#[test]
fn one_that_later_processes_have_amended_was_saved() {
    test(async |exchange| {
        let first = exchange.client(CARRIER).await;
        send_named(&first, "first", vec![offer(0, 400)]).await;
        for machine in ["second", "third"] {
            let later = on_a_new_folder(&exchange, machine).await;
            assert_eq!(send(&later, offer(0, 300)).await, Fate::Saved);
        }
        let last = on_a_new_folder(&exchange, "last").await;
        let repeat = send_named(&last, "first", vec![offer(0, 400)]).await;
        assert_eq!(repeat, [(Fate::Saved, true)]);
    });
}

#[test]
fn nor_does_it_post_again() {
    test(async |exchange| {
        for is_repeat in [false, true] {
            exchange.machine(SHIPPER).wipe();
            let shipper = exchange.client(SHIPPER).await;
            let outcome = post_load(&exchange, &shipper, 500).await;
            assert_eq!(outcome, Some((Fate::Saved, is_repeat)));
        }
        assert_eq!(sheets_at_operators(&exchange, SHIPPER).await, 1);
    });
}

#[test]
fn a_named_request_is_never_signed_while_the_partys_sheets_are_unknown() {
    test(async |exchange| {
        let never: Lie =
            Arc::new(|_, reply| Some(reply).filter(|it| !matches!(it, Reply::MySheets { .. })));
        let carrier = exchange.client_hearing(CARRIER, never).await;
        let name = Some(RequestName::new("first"));
        tokio::select! {
            biased;
            _ = carrier.submit_named(WINDOW, name, vec![offer(0, 400)]) => panic!("it did not wait"),
            () = exchange.world.sleep(Duration::from_secs(120)) => {}
        }
        assert!(carrier.sheets(0).await.unwrap().is_empty());
    });
}

#[test]
fn a_repeat_after_a_lost_disk_is_known_although_the_sheets_come_late() {
    test(async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        send_named(&carrier, "first", vec![offer(0, 400)]).await;
        exchange.machine(CARRIER).wipe();
        let world = exchange.world.clone();
        let due = world.now() + Duration::from_secs(10);
        let late: Lie = Arc::new(move |_, reply| {
            Some(reply).filter(|it| !matches!(it, Reply::MySheets { .. }) || world.now() > due)
        });
        let carrier = exchange.client_hearing(CARRIER, late).await;
        let name = Some(RequestName::new("first"));
        let tickets = carrier.submit_named(WINDOW, name, vec![offer(0, 400)]);
        assert!(
            tickets.await.unwrap()[0].is_repeat,
            "the repeat was signed again"
        );
    });
}
