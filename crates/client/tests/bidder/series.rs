//! Floors, plans and merged withdrawals, against operators that have no spare sheet.

use crate::{A_WHILE, accounts::private_outputs, exchange::*, set_reserves, test, test_with};
use bulkhead_client::{Client, Error, Fate, Order, Post, RequestName, Ticket};
use bulkhead_protocol::{
    bidder::{Interest, Reply},
    limits::{Capacity, LAST_RESORT_SHEETS, Quota},
    load::Ending,
    motion::{Change, Schedule},
};
use futures::future::join_all;
use serde_json::json;
use std::{collections::BTreeSet, sync::Arc, time::Duration};

pub const LOADS: u32 = 250;

async fn fates_of(tickets: Vec<Ticket>) -> Vec<Fate> {
    let verdicts = join_all(tickets.into_iter().map(Ticket::verdict)).await;
    verdicts.into_iter().map(|it| it.unwrap().fate).collect()
}

pub async fn assert_saved(submitted: Result<Vec<Ticket>, Error>) {
    let fates = fates_of(submitted.unwrap()).await;
    assert!(
        !fates.is_empty() && fates.iter().all(|it| *it == Fate::Saved),
        "{fates:?}"
    );
}

/// Closes the window.
pub async fn wins_of(exchange: &Exchange, client: &Client) -> BTreeSet<u32> {
    let results = exchange.results(client).await.into_iter();
    let won = results.filter(|(_, it)| it[0]["winner"] == "carrier-0");
    won.map(|(auction, _)| auction).collect()
}

/// A device of the carrier that is shown none of the party's sheets.
async fn blind_device(exchange: &Exchange, name: &str) -> Client {
    let hide = |_, mut reply| {
        if let Reply::MySheets { sheets, .. } = &mut reply {
            sheets.clear();
        }
        vec![reply]
    };
    let machine = exchange.world.machine(name);
    exchange.client_on(&machine, CARRIER, Arc::new(hide)).await
}

async fn plan(client: &Client, orders: Vec<Order>) {
    client.take_stock(WINDOW).await;
    client.catch_up(0).await.unwrap();
    let counted = client.counted(WINDOW).await.unwrap();
    assert_saved(client.submit_standing(&counted, orders).await).await;
}

#[test]
fn a_floor_withdraws_bids_that_its_signer_has_never_seen_and_no_later_one() {
    test(async |exchange| {
        set_reserves(&exchange, 500).await;
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
        plan(&carrier, vec![offer(1, 400)]).await;
        let phone = blind_device(&exchange, "phone").await;
        assert_eq!(send(&phone, offer(2, 400)).await, Fate::Saved);
        assert_saved(phone.withdraw_all(0).await).await;
        assert_eq!(send(&phone, offer(1, 400)).await, Fate::Saved);

        let given = Order {
            version: Some(1),
            ..offer(0, 400)
        };
        let refusal = phone.submit(WINDOW, vec![given]).await.err().unwrap();
        assert!(refusal.to_string().contains("withdrawn"), "{refusal}");
        assert_eq!(wins_of(&exchange, &carrier).await, [1].into());

        carrier.catch_up(0).await.unwrap();
        exchange.world.sleep(A_WHILE).await;
        let sheets = carrier.sheets(0).await.unwrap();
        assert!(sheets.iter().all(|it| it.fate == Some(Fate::Saved)));
        assert_eq!(sheets.iter().filter(|it| it.is_replaced).count(), 3);
    });
}

#[test]
fn a_floor_spares_a_load_and_revives_none_of_its_terms() {
    test(async |exchange| {
        let shipper = exchange.client(SHIPPER).await;
        assert_eq!(post(&shipper, load(7, 100, Some(900))).await, Fate::Saved);
        assert_saved(shipper.withdraw_all(0).await).await;
        exchange.admin.close(WINDOW).await;
        shipper.await_listing(1).await;
        let listed = shipper.auctions(1, Interest::All).await;
        let mut auctions = listed.iter().map(|it| *it.0);
        let auction = auctions.find(|it| shipper.load_of(1, *it).is_some());
        let auction = auction.expect("the floor has withdrawn a load");
        assert_saved(shipper.submit(NEXT, vec![terms(auction, 300)]).await).await;
        assert_saved(shipper.withdraw_all(1).await).await;
        let carrier = exchange.client(CARRIER).await;
        assert_saved(carrier.submit(NEXT, vec![offer(auction, 400)]).await).await;
        exchange.admin.close(NEXT).await;
        let outputs = private_outputs(&carrier, NEXT).await;
        assert_eq!(
            outputs,
            [(auction, json!(null))],
            "the load's first terms are back"
        );
    });
}

/// Finding 1323.
#[test]
fn a_plan_replaces_the_standing_bids_that_its_signer_has_not_seen() {
    test(async |exchange| {
        set_reserves(&exchange, 500).await;
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(send(&carrier, offer(2, 400)).await, Fate::Saved);
        plan(&carrier, vec![offer(0, 400)]).await;
        plan(
            &blind_device(&exchange, "backup").await,
            vec![offer(1, 400)],
        )
        .await;
        assert_eq!(wins_of(&exchange, &carrier).await, [1, 2].into());
    });
}

#[test]
fn a_plan_keeps_those_that_it_has_seen_and_sends_none_twice() {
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
        for auction in 0..3 {
            exchange.machine(CARRIER).wipe();
            plan(&exchange.client(CARRIER).await, vec![offer(auction, 400)]).await;
        }
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(wins_of(&exchange, &carrier).await, [0, 1, 2].into());
    });
}

/// The shipper takes all that the smallest capacity has.
pub async fn leave_no_spare_sheet(exchange: &Exchange, quota: Quota) {
    let capacity = Some(Capacity {
        sheets: 2 * quota.all_sheets(),
        ..Capacity::UNLIMITED
    });
    let limit = Change::Limit {
        deployment: 0,
        capacity,
        roles: Vec::new(),
        quotas: Vec::new(),
    };
    exchange.admin.change(limit).await.unwrap();
    let shipper = exchange.client(SHIPPER).await;
    for _ in 1..quota.sheets {
        assert_saved(shipper.withdraw_all(0).await).await;
    }
}

/// The carrier has bid for every load in its only sheet, and the shard has no spare sheet.
pub fn after_a_flood(run: impl AsyncFnOnce(&Exchange, Client) + 'static) {
    let quota = Quota {
        bids: LOADS.into(),
        sheets: 1,
        postings: 10,
        ..Quota::UNLIMITED
    };
    let setup = Setup {
        quota,
        auctions: vec![vec![SHIPPER.to_word(), 100]; LOADS as usize],
        ..Setup::default()
    };
    test_with(setup, async |exchange| {
        leave_no_spare_sheet(&exchange, quota).await;
        let shipper = exchange.client(SHIPPER).await;
        let reserves = (0..LOADS).map(|it| terms(it, 500)).collect();
        assert_saved(shipper.submit(WINDOW, reserves).await).await;
        let carrier = exchange.client(CARRIER).await;
        let offers = (0..LOADS).map(|it| offer(it, 400)).collect();
        assert_saved(carrier.submit(WINDOW, offers).await).await;
        run(&exchange, carrier).await;
    });
}

pub async fn schedule(exchange: &Exchange, period: Duration) {
    let schedule = Schedule {
        round: 0,
        close: exchange.world.now() + period,
        period,
    };
    let change = Change::Reschedule {
        deployment: 0,
        schedule,
    };
    exchange.admin.change(change).await.unwrap();
}

/// Findings 1472 and 2002. The requests come one by one until two seconds before the close.
#[test]
fn any_number_of_withdrawals_is_saved_with_no_room_left() {
    after_a_flood(async |exchange, carrier| {
        schedule(exchange, Duration::from_secs(122)).await;
        let mut tickets = Vec::new();
        for auction in 10..LOADS {
            let submitted = carrier.submit(WINDOW, vec![withdrawal(auction)]).await;
            tickets.extend(submitted.unwrap());
            exchange.world.sleep(Duration::from_millis(490)).await;
        }
        let fates = fates_of(tickets).await;
        assert_eq!(fates, [Fate::Saved; 240], "a saved bid cannot be withdrawn");
        let merged = exchange.world.paths()["withdrawals-merged"];
        assert!((LAST_RESORT_SHEETS / 4..LAST_RESORT_SHEETS).contains(&merged));
        assert_eq!(wins_of(exchange, &carrier).await, (0..10).collect());
    });
}

#[test]
fn a_merged_withdrawal_outlasts_a_crash_and_answers_its_repeat() {
    after_a_flood(async |exchange, carrier| {
        assert_eq!(send(&carrier, withdrawal(0)).await, Fate::Saved);
        let named = async |client: &Client| {
            let name = Some(RequestName::new("the rest"));
            let orders = (2..LOADS).map(withdrawal).collect();
            client.submit_named(WINDOW, name, orders).await
        };
        named(&carrier).await.unwrap();
        carrier.flush().await.unwrap();
        for _ in 0..2 {
            exchange.machine(CARRIER).crash();
            assert_saved(named(&exchange.client(CARRIER).await).await).await;
        }
        assert_eq!(exchange.world.paths()["withdrawals-merged"], 1);
        let carrier = exchange.client(CARRIER).await;
        assert_eq!(wins_of(exchange, &carrier).await, [1].into());
    });
}

#[test]
fn everything_can_be_withdrawn_after_the_last_merged_sheet() {
    after_a_flood(async |exchange, _| {
        // A new process does not know when the last one has merged, so it does not pause.
        for auction in 0..LAST_RESORT_SHEETS as u32 {
            exchange.machine(CARRIER).crash();
            let carrier = exchange.client(CARRIER).await;
            assert_eq!(send(&carrier, withdrawal(auction)).await, Fate::Saved);
        }
        let carrier = exchange.client(CARRIER).await;
        assert_saved(carrier.withdraw_all(0).await).await;
        assert_eq!(wins_of(exchange, &carrier).await, [].into());
    });
}

/// No sheet for withdrawals is left here, and sheets for bids are.
#[test]
fn a_merged_withdrawal_undoes_no_later_bid() {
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
        let carrier = exchange.client(CARRIER).await;
        let both = || vec![withdrawal(0), withdrawal(1)];
        for _ in 0..3 {
            assert_saved(carrier.submit(WINDOW, both()).await).await;
        }
        assert_saved(
            carrier
                .submit(WINDOW, vec![offer(0, 400), offer(1, 400)])
                .await,
        )
        .await;
        let withdrawn = carrier.submit(WINDOW, both()).await;
        let again = carrier.submit(WINDOW, vec![offer(1, 300)]).await;
        assert_saved(withdrawn).await;
        assert_saved(again).await;
        assert_eq!(exchange.world.paths()["withdrawals-merged"], 1);
        assert_eq!(wins_of(&exchange, &carrier).await, [1].into());
    });
}

#[test]
fn loads_are_cancelled_with_no_room_left() {
    after_a_flood(async |exchange, _| {
        crate::away::close(exchange, 0).await;
        let shipper = exchange.client(SHIPPER).await;
        let lasting = |reference| {
            let mut post = load(reference, 100, None);
            post.load.as_mut().unwrap().first_round = Some(9);
            post
        };
        assert_saved(sign_posts(&shipper, (0..10).map(lasting).collect()).await).await;
        exchange.admin.close(NEXT).await;
        shipper.await_listing(2).await;
        for reference in 0..10 {
            assert_saved(sign_posts(&shipper, vec![Post::cancel(reference)]).await).await;
        }
        crate::away::close(exchange, 2).await;
        let endings = Vec::from_iter(ends(&shipper, 3).await.into_iter().map(|it| it.1));
        assert_eq!(endings, [Ending::Cancelled; 10]);
    });
}

#[test]
fn a_tombstone_outlasts_a_floor_and_its_round() {
    after_a_flood(async |exchange, carrier| {
        let tombstones = Vec::from_iter((0..40).map(|it| carrier.tombstone_of(&it.to_string())));
        assert_saved(carrier.send_tombstones(WINDOW, &tombstones).await).await;
        assert_saved(carrier.withdraw_all(0).await).await;
        assert_eq!(wins_of(exchange, &carrier).await, [].into());
        exchange.world.sleep(A_WHILE).await;
        exchange.machine(CARRIER).wipe();
        let found = exchange.client(CARRIER).await.tombstones(0).await;
        assert_eq!(found, BTreeSet::from_iter(tombstones));
    });
}

/// Finding 2400. The repeats come from one process, or each from a new one.
#[test]
fn repeats_of_a_withdrawal_leave_room_for_the_next() {
    for restarts in [false, true] {
        after_a_flood(async move |exchange, mut carrier| {
            let withdrawals = |auctions: std::ops::Range<u32>| {
                let withdrawal = |it| Order {
                    value: None,
                    ..offer(it, 0)
                };
                Vec::from_iter(auctions.map(withdrawal))
            };
            for _ in 0..5 {
                if restarts {
                    exchange.machine(CARRIER).crash();
                    carrier = exchange.client(CARRIER).await;
                }
                let sent = carrier.submit(WINDOW, withdrawals(0..LOADS / 2)).await;
                if restarts {
                    exchange.world.sleep(A_WHILE).await;
                } else {
                    assert_saved(sent).await;
                }
            }
            assert_saved(carrier.submit(WINDOW, withdrawals(LOADS / 2..LOADS)).await).await;
            assert_eq!(wins_of(exchange, &carrier).await, [].into());
        });
    }
}
