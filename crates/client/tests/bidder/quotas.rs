//! A party at its quota can withdraw, and an honest one never overdraws.

use crate::{
    A_WHILE,
    exchange::*,
    groups::{BY_DAY, trucks},
    set_reserves, test_with,
    withheld::withholding,
};
use bulkhead_client::{Client, Error, Fate, Order, Post, RequestName};
use bulkhead_protocol::{bidder::Reply, limits::Quota, load::Ending, sheet::Refusal};
use bulkhead_simulator::LinkConditions;
use serde_json::json;
use std::{ops::Range, sync::Arc, time::Duration};

const QUOTA: Quota = Quota {
    bids: 12,
    sheets: 100,
    slots: 256,
    postings: 12,
    borrows: false,
    is_default: false,
};

fn lane(quota: Quota) -> Setup {
    Setup {
        quota,
        ..Setup::default()
    }
}

/// Bids are under a strict quota only where there are groups.
fn with_groups() -> Setup {
    Setup {
        source: BY_DAY,
        ..lane(QUOTA)
    }
}

/// Each amends the one before.
fn bids(count: usize) -> Vec<Order> {
    vec![trucks(0); count]
}

fn loads(references: Range<u64>) -> Vec<Post> {
    references.map(|it| load(it, 100, None)).collect()
}

/// No operator shows a sheet, as if the cheaters alone had it.
async fn after_a_lost_disk(exchange: &Exchange, party: bulkhead_primitives::Party) -> Client {
    exchange.machine(party).wipe();
    let lie: Lie = Arc::new(|_, mut reply| {
        if let Reply::MySheets { sheets, .. } = &mut reply {
            sheets.clear();
        }
        Some(reply)
    });
    exchange.client_hearing(party, lie).await
}

/// Panics on any other error.
fn is_over_quota<T>(outcome: Result<T, Error>) -> bool {
    let Err(error) = outcome else {
        return false;
    };
    assert!(error.to_string().contains("its quota"), "{error}");
    true
}

#[test]
fn a_party_that_has_used_all_its_bids_and_sheets_withdraws_each_bid_alone() {
    let quota = Quota {
        bids: 3,
        sheets: 3,
        ..QUOTA
    };
    test_with(lane(quota), async |exchange| {
        set_reserves(&exchange, 500).await;
        let carrier = exchange.client(CARRIER).await;
        let offers = (0..3).map(|auction| offer(auction, 400));
        for order in offers.chain((0..3).map(withdrawal)) {
            assert_eq!(send(&carrier, order).await, Fate::Saved);
        }
        let unsold = |auction| (auction, json!([{"winner": null}, null]));
        assert_eq!(exchange.results(&carrier).await, [0, 1, 2].map(unsold));
    });
}

/// Finding 2128. A new folder knows of the sheets from the operators.
#[test]
fn what_cannot_fit_is_refused_at_once_and_takes_no_room() {
    let quota = Quota {
        bids: 4,
        sheets: 3,
        ..QUOTA
    };
    test_with(lane(quota), async |exchange| {
        let refusal = async |client: &Client, count| {
            let sent = client.submit(WINDOW, vec![offer(0, 400); count]).await;
            sent.err().expect("it has been sent").to_string()
        };
        let carrier = exchange.client(CARRIER).await;
        assert!(refusal(&carrier, 5).await.contains("quota of 4 bids"));
        for _ in 0..3 {
            assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
        }
        assert!(refusal(&carrier, 1).await.contains("quota of 3 sheets"));
        exchange.machine(CARRIER).wipe();
        let carrier = exchange.client(CARRIER).await;
        assert!(refusal(&carrier, 1).await.contains("quota of 3 sheets"));
    });
}

#[test]
fn an_objection_is_told_at_once_and_its_sheet_takes_no_room() {
    let quota = Quota { bids: 2, ..QUOTA };
    test_with(lane(quota), async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        let mut orders = vec![offer(0, 400); 3];
        orders.push(withdrawal(1));
        let mut tickets = carrier.submit(WINDOW, orders).await.unwrap();
        tickets.retain(|it| it.orders.contains(&0));
        let host = exchange.world.host();
        let objection = host.timeout(Duration::from_secs(1), tickets[0].objection());
        assert_eq!(objection.await, Some(Refusal::OverBidQuota(2)));
        for _ in 0..2 {
            assert_eq!(send(&carrier, offer(0, 400)).await, Fate::Saved);
        }
    });
}

#[test]
fn under_a_strict_quota_too() {
    test_with(with_groups(), async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        carrier.submit(WINDOW, bids(12)).await.unwrap();
        assert!(is_over_quota(carrier.submit(WINDOW, bids(1)).await));
        for order in bids(12) {
            let value = None;
            assert_eq!(send(&carrier, Order { value, ..order }).await, Fate::Saved);
        }
        let results = exchange.results(&carrier).await;
        assert_eq!(results[0].1[0], json!({"has_trucks": false}));
    });
}

#[test]
fn a_poster_at_its_quota_withdraws_after_a_lost_disk() {
    test_with(lane(QUOTA), async |exchange| {
        let shipper = exchange.client(SHIPPER).await;
        for post_ in loads(0..12) {
            assert_eq!(post(&shipper, post_).await, Fate::Saved);
        }
        exchange.machine(SHIPPER).wipe();
        let shipper = exchange.client(SHIPPER).await;
        for reference in 0..12 {
            let fate = post(&shipper, Post::cancel(reference)).await;
            assert_eq!(fate, Fate::Saved);
        }
        // A cancellation takes no quota, even if it finds no load.
        assert_eq!(post(&shipper, Post::cancel(12)).await, Fate::Saved);
        exchange.admin.close(WINDOW).await;
        let cancelled = (0..12).map(|reference| (reference.to_string(), Ending::Cancelled));
        assert_eq!(ends(&shipper, NEXT.round).await, Vec::from_iter(cancelled));
    });
}

#[test]
fn however_many_disks_a_party_loses_it_signs_two_quotas_at_most() {
    test_with(with_groups(), async |exchange| {
        for loss in 0..5 {
            let carrier = after_a_lost_disk(&exchange, CARRIER).await;
            let outcome = carrier.submit(WINDOW, bids(12)).await;
            assert_eq!(is_over_quota(outcome), loss >= 2, "after {loss} losses");
            exchange.world.sleep(Duration::from_secs(1)).await;
        }
        let carrier = exchange.client(CARRIER).await;
        let results = exchange.results(&carrier).await;
        assert_eq!(results[0].1[0], json!({"has_trucks": true}));
    });
}

/// Workers forget nothing of it when they restart, and postings count apart from bids.
#[test]
fn nor_more_than_two_quotas_of_postings() {
    test_with(lane(QUOTA), async |mut exchange| {
        for loss in 0..4 {
            let shipper = after_a_lost_disk(&exchange, SHIPPER).await;
            let outcome = sign_posts(&shipper, loads(0..10)).await;
            assert_eq!(is_over_quota(outcome), loss >= 2, "after {loss} losses");
            exchange.world.sleep(Duration::from_secs(1)).await;
            exchange.restart();
        }
        let shipper = after_a_lost_disk(&exchange, SHIPPER).await;
        assert!(is_over_quota(sign_posts(&shipper, loads(0..5)).await));
        sign_posts(&shipper, loads(0..4)).await.unwrap();
        assert_eq!(send(&shipper, terms(0, 500)).await, Fate::Saved);
    });
}

/// Each process draws by an appeal, and signs without its earlier sheets.
#[test]
fn nor_while_two_operators_withhold_and_one_is_away() {
    test_with(with_groups(), async |exchange| {
        for loss in 0..4 {
            exchange.machine(CARRIER).wipe();
            let carrier = exchange.client_hearing(CARRIER, withholding(Some)).await;
            let submitting = carrier.submit(WINDOW, bids(12));
            let outcome = exchange.world.host().timeout(A_WHILE, submitting).await;
            assert_eq!(
                is_over_quota(outcome.unwrap()),
                loss >= 2,
                "after {loss} losses"
            );
        }
        assert!(exchange.world.paths().contains_key("range-appealed"));
    });
}

#[test]
fn no_number_of_restarts_costs_any_of_the_quota() {
    for takes_stock in [false, true] {
        test_with(with_groups(), async |exchange| {
            for start in 0..40 {
                exchange.machine(CARRIER).crash();
                let carrier = exchange.client(CARRIER).await;
                if takes_stock {
                    carrier.take_stock(WINDOW).await;
                }
                for _ in 0..if start % 10 == 9 { 3 } else { 0 } {
                    assert_eq!(send(&carrier, trucks(0)).await, Fate::Saved);
                }
            }
        });
    }
}

#[test]
fn a_process_that_has_taken_stock_signs_half_its_quota_with_no_operator_in_reach() {
    test_with(with_groups(), async |exchange| {
        let carrier = exchange.client(CARRIER).await;
        carrier.get_ready(0, &[0]).await;
        carrier.take_stock(WINDOW).await;
        for operator in 0..7 {
            (0..3).for_each(|number| exchange.node(operator, number).pause());
        }
        let host = exchange.world.host();
        for (count, is_signed) in [(6, true), (1, false)] {
            let submitting = carrier.submit(WINDOW, bids(count));
            let outcome = host.timeout(A_WHILE, submitting).await;
            assert_eq!(outcome.map(|it| it.is_ok()), is_signed.then_some(true));
        }
    });
}

/// An account's agents all take stock as a round opens.
#[test]
fn processes_that_take_stock_at_once_leave_the_whole_quota() {
    for count in [2, 3, 8] {
        let quota = Quota { bids: 480, ..QUOTA };
        let setup = Setup {
            quota,
            ..with_groups()
        };
        test_with(setup, async |exchange| {
            let mut devices = Vec::new();
            for number in 0..count {
                let machine = exchange.world.machine(&format!("device-{number}"));
                let truth = Arc::new(|_, reply| vec![reply]);
                let device = exchange.client_on(&machine, CARRIER, truth).await;
                device.get_ready(0, &[0]).await;
                devices.push(device);
            }
            futures::future::join_all(devices.iter().map(|it| it.take_stock(WINDOW))).await;
            let outcome = devices[0].submit(WINDOW, bids(480)).await;
            assert!(!is_over_quota(outcome), "with {count} devices");
        });
    }
}

/// Each process signs bids that reach no operator, and then loses its disk.
#[test]
#[should_panic(expected = "a party with no bid in any book is over its quota")]
fn bids_that_were_lost_with_a_disk_take_nothing_from_a_strict_quota() {
    test_with(with_groups(), async |exchange| {
        let machine = exchange.machine(CARRIER);
        for _ in 0..2 {
            let carrier = exchange.client(CARRIER).await;
            carrier.submit(WINDOW, bids(12)).await.unwrap();
            machine.set_weather(Some(LinkConditions {
                loss: 1.0,
                ..LinkConditions::CALM
            }));
            exchange.world.sleep(Duration::from_secs(1)).await;
            machine.wipe();
            machine.set_weather(None);
        }
        let carrier = exchange.client(CARRIER).await;
        carrier.catch_up(0).await.unwrap();
        assert!(carrier.sheets(0).await.unwrap().is_empty());
        assert!(
            !is_over_quota(carrier.submit(WINDOW, bids(1)).await),
            "a party with no bid in any book is over its quota"
        );
    });
}

/// A named request is answered alike by the next process, which signs nothing.
#[test]
fn under_a_strict_quota_withdrawals_go_although_the_bids_beside_them_do_not() {
    test_with(with_groups(), async |exchange| {
        let mut carrier = exchange.client(CARRIER).await;
        assert_eq!(send(&carrier, trucks(0)).await, Fate::Saved);
        for _ in 0..2 {
            let mut orders = bids(13);
            orders[12].value = None;
            let name = Some(RequestName::new("both"));
            let tickets = carrier.submit_named(WINDOW, name, orders).await;
            let tickets = tickets.expect("a withdrawal is refused with the bids beside it");
            for ticket in tickets {
                let expected = match ticket.orders[..] {
                    [12] => Fate::Saved,
                    _ => Fate::Refused(Refusal::OverBidQuota(12)),
                };
                assert_eq!(ticket.verdict().await.unwrap().fate, expected);
            }
            assert_eq!(carrier.sheets(0).await.unwrap().len(), 2);
            carrier.flush().await.unwrap();
            exchange.machine(CARRIER).crash();
            carrier = exchange.client(CARRIER).await;
        }
        assert!(!is_over_quota(carrier.submit(WINDOW, bids(11)).await));
    });
}

#[test]
fn a_cancellation_goes_although_earlier_processes_have_drawn_all_postings() {
    test_with(lane(QUOTA), async |exchange| {
        for lost in 0..2 {
            let shipper = after_a_lost_disk(&exchange, SHIPPER).await;
            sign_posts(&shipper, loads(12 * lost..12 * lost + 12))
                .await
                .unwrap();
            exchange.world.sleep(A_WHILE).await;
        }
        let shipper = after_a_lost_disk(&exchange, SHIPPER).await;
        assert!(is_over_quota(sign_posts(&shipper, loads(30..31)).await));
        let posts = [loads(30..31), vec![Post::cancel(0)]].concat();
        for ticket in sign_posts(&shipper, posts).await.unwrap() {
            let expected = match ticket.orders[..] {
                [1] => Fate::Saved,
                _ => Fate::Refused(Refusal::OverPostingQuota(12)),
            };
            assert_eq!(ticket.verdict().await.unwrap().fate, expected);
        }
    });
}
