//! A load's life, as its shipper meets it.

use super::{exchange::Setup, folder::*, *};
use bulkhead_protocol::limits::Quota;
use serde_json::Value;

const FILE: &str =
    "reference,miles,terms.reserve,terms.max_transit\nPO-4711,320,900,24\n0071,90,100,24\n";

fn body(miles: u32, reserve: u32) -> Value {
    json!({"parameters": {"miles": miles}, "inputs": {"terms": {"reserve": reserve, "max_transit": 24}}})
}

fn offer_of(price: u32) -> Value {
    json!({"linehaul": price, "fuel": 0, "transit": 1})
}

async fn state(folder: &Folder, reference: &str) -> Value {
    folder.get(&format!("loads/{reference}")).await["state"].clone()
}

#[test]
fn a_saved_load_runs_with_its_shipper_away_until_it_is_awarded_or_expires() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        let posted = shipper
            .must("POST", "loads?last_round=4", FILE.into())
            .await;
        assert_eq!(
            (&posted["status"], &posted["new"]),
            (&json!("saved"), &json!(2))
        );
        let load = shipper.get("loads/PO-4711").await;
        assert_eq!(
            (&load["state"], &load["id"]),
            (&json!("waiting"), &Value::Null)
        );
        shipper.machine.wipe();

        let mut ids = Vec::new();
        for round in 1..=3 {
            market.close(1).await;
            let auctions = carrier.list(&format!("rounds/{round}/auctions")).await;
            assert_eq!(column(&auctions, "/reference"), json!([null, null]));
            ids.push(column(&auctions, "/load"));
        }
        assert!(
            ids[0][0].is_u64() && ids.iter().all(|it| *it == ids[0]),
            "{ids:?}"
        );
        market.bid(&carrier, offer_of(500)).await;
        market.close(3).await;

        let shipper = market.folder(SHIPPER, "new office").await;
        let loads = shipper.get("loads").await;
        assert_eq!(loads["counts"], json!({"awarded": 1, "expired": 1}));
        assert_eq!(loads["loads"][0]["run"]["round"], 3);
        let events = shipper.events_after(0).await;
        assert_eq!(
            column(&events, "/type"),
            json!(["award.made", "load.awarded", "load.expired"])
        );
        assert_eq!(
            column(&events, "/data/reference"),
            json!(["PO-4711", "PO-4711", "0071"])
        );
        let won = carrier.list("awards").await;
        assert_eq!(column(&won, "/reference"), json!([null]));
        assert_eq!(won[0]["load"], loads["loads"][0]["id"]);
    });
}

#[test]
fn a_load_keeps_to_its_first_round_and_interval_and_by_default_runs_once() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        shipper.must("PUT", "loads/once", body(1, 1)).await;
        let path = "loads/spaced?first_round=2&every=2&last_round=5";
        shipper.must("PUT", path, body(2, 1)).await;
        let mut listed = Vec::new();
        for round in 1..=6 {
            market.close(1).await;
            let auctions = shipper.list(&format!("rounds/{round}/auctions")).await;
            let is_open = state(&shipper, "spaced").await == "open";
            assert_eq!(is_open, round == 2 || round == 4);
            listed.push(column(&auctions, "/reference"));
        }
        assert_eq!(
            json!(listed),
            json!([["once"], ["spaced"], [], ["spaced"], [], []])
        );
        assert_eq!(shipper.get("loads").await["counts"], json!({"expired": 2}));
        for late in [
            "last_round=6",
            "expires=1970-01-01T00:00:00Z",
            "every=0&last_round=9",
        ] {
            let path = format!("loads/late?{late}");
            assert_eq!(shipper.ask("PUT", &path, body(1, 1)).await.0, 422, "{late}");
        }
    });
}

/// Finding 2105.
#[test]
fn a_file_that_is_sent_again_while_its_loads_are_in_auction_or_afterwards_gets_no_second_carrier() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        let path = "loads?last_round=9";
        shipper.must("POST", path, FILE.into()).await;
        market.close(1).await;
        assert_eq!(shipper.must("POST", path, FILE.into()).await["new"], 0);
        let replacing = format!("{path}&replace=true");
        shipper.must("POST", &replacing, FILE.into()).await;
        for _ in 0..3 {
            market.bid(&carrier, offer_of(500)).await;
            market.close(1).await;
            let other = market.folder(SHIPPER, "laptop").await;
            let again = other.must("POST", path, FILE.into()).await;
            assert_eq!(
                (&again["ended"], &again["saved"]),
                (&json!(["PO-4711"]), &json!(0))
            );
        }
        assert_eq!(carrier.list("awards").await.len(), 1);
        assert_eq!(state(&shipper, "PO-4711").await, "awarded");
        let events = shipper.events_after(0).await;
        // Finding 4331. A receiver may take the last `load.*` event of a reference for its state.
        assert_eq!(
            column(&events, "/type"),
            json!(["award.made", "load.awarded", "posting.refused"])
        );
        let other_freight = FILE.replace("320", "321");
        let (status, refusal) = shipper.ask("POST", path, other_freight.into()).await;
        assert_eq!((status, &refusal["rows"][0]["row"]), (422, &json!(2)));
    });
}

#[test]
fn an_old_file_neither_undoes_a_change_nor_tenders_a_load_that_has_expired() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        let send = async |options: &str| {
            shipper
                .ask("POST", &format!("loads?{options}"), FILE.into())
                .await
        };
        assert_eq!(send("last_round=3").await.0, 200);
        market.close(1).await;
        shipper
            .must("PUT", "loads/PO-4711/terms", body(0, 400)["inputs"].clone())
            .await;
        shipper
            .must("PUT", "loads/0071?last_round=3", body(91, 100))
            .await;
        for _ in 0..2 {
            let (status, refusal) = send("last_round=3").await;
            assert_eq!((status, &refusal["confirm"]), (409, &json!(["replace"])));
            assert_eq!(refusal["rows"].as_array().unwrap().len(), 2);
            // It cannot read the office's terms, and must leave them.
            let laptop = market.folder(SHIPPER, "laptop").await;
            let first = FILE.replace("0071,90,100,24\n", "");
            assert_eq!(
                laptop
                    .must("POST", "loads?last_round=3", first.into())
                    .await["saved"],
                0
            );
            market.bid(&carrier, offer_of(500)).await;
            market.close(1).await;
        }
        assert_eq!(send("last_round=4&replace=true").await.1["saved"], 2);
        market.close(2).await;
        assert_eq!(shipper.get("loads").await["counts"], json!({"expired": 2}));
        assert_eq!(send("").await.1["ended"], json!(["PO-4711", "0071"]));
        let again = format!("again={}", shipper.get("loads/0071").await["id"]);
        assert_eq!(send(&again).await.1["saved"], 1);
    });
}

/// Finding 2104.
#[test]
fn a_load_is_tendered_again_only_on_the_word_of_one_who_has_seen_its_last_end() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        let put = async |options: &str| {
            let path = format!("loads/PO-1?last_round=20{options}");
            shipper.ask("PUT", &path, body(100, 900)).await.0
        };
        let again = async || format!("&again={}", shipper.get("loads/PO-1").await["id"]);
        assert_eq!(put("").await, 200);
        market.close(1).await;
        assert_eq!(
            shipper.ask("DELETE", "loads/PO-1", Value::Null).await.0,
            202
        );
        market.close(1).await;
        assert_eq!(
            shipper.must("DELETE", "loads/PO-1", Value::Null).await["state"],
            "cancelled"
        );
        assert_eq!(put("").await, 409);
        let after_the_cancellation = again().await;
        assert_eq!(put(&after_the_cancellation).await, 200);
        market.close(1).await;
        market.bid(&carrier, offer_of(500)).await;
        market.close(1).await;
        assert_eq!(put(&after_the_cancellation).await, 409);
        assert_eq!(
            shipper.ask("DELETE", "loads/PO-1", Value::Null).await.0,
            409
        );
        // The truck has fallen off.
        assert_eq!(put(&again().await).await, 200);
        market.close(1).await;
        assert_eq!(state(&shipper, "PO-1").await, "open");
    });
}

#[test]
fn a_restored_folder_neither_revives_a_load_nor_shows_it_as_live() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        shipper
            .must("POST", "loads?last_round=99", FILE.into())
            .await;
        market.close(1).await;
        let backup = shipper.machine.image();
        market.bid(&carrier, offer_of(500)).await;
        shipper.must("POST", "loads/cancel", json!(["0071"])).await;
        market.close(9).await;
        shipper.machine.restore(&backup);
        let shipper = market.folder(SHIPPER, "office").await;
        let again = shipper
            .must("POST", "loads?last_round=99", FILE.into())
            .await;
        assert_eq!(again["ended"], json!(["PO-4711", "0071"]));
        market.close(1).await;
        assert_eq!(
            shipper.get("loads").await["counts"],
            json!({"awarded": 1, "cancelled": 1})
        );
        assert_eq!(carrier.get("rounds/11/auctions").await, json!([]));
    });
}

/// Findings 1934 and 1403.
#[test]
fn two_devices_have_one_load_under_a_reference_with_the_last_terms_and_the_same_end() {
    in_market(1, Setup::default(), async |mut market| {
        let office = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        office
            .must("PUT", "loads/PO-1?last_round=9", body(100, 900))
            .await;
        let never = "loads/PO-2?first_round=3&last_round=9";
        office.must("PUT", never, body(200, 900)).await;
        let phone = market.folder(SHIPPER, "phone").await;
        phone
            .must("PUT", "loads/PO-1?last_round=9", body(100, 400))
            .await;
        phone.ask("DELETE", "loads/PO-2", Value::Null).await;
        for round in 1..=3 {
            market.close(1).await;
            let auctions = carrier.list(&format!("rounds/{round}/auctions")).await;
            assert_eq!(column(&auctions, "/parameters/miles"), json!([100]));
            // Only the office's terms would take the first two.
            market
                .bid(&carrier, offer_of(if round < 3 { 500 } else { 300 }))
                .await;
        }
        market.close(1).await;
        for folder in [&office, &phone] {
            assert_eq!(
                column(&folder.list("awards").await, "/outputs/price"),
                json!([400])
            );
            assert_eq!(state(folder, "PO-2").await, "cancelled");
            for path in ["loads/PO-1", "loads/PO-2"] {
                assert_eq!(folder.ask("PUT", path, body(100, 900)).await.0, 409);
            }
        }
    });
}

#[test]
fn a_device_that_was_off_while_another_changed_the_terms_does_not_show_the_earlier_ones() {
    in_market(1, Setup::default(), async |mut market| {
        let office = market.folder(SHIPPER, "office").await;
        for path in ["loads/PO-1?last_round=9", "loads/PO-2?last_round=9"] {
            office.must("PUT", path, body(100, 900)).await;
        }
        office.machine.crash();
        market.close(2).await;
        let phone = market.folder(SHIPPER, "phone").await;
        let terms = body(0, 400)["inputs"].clone();
        phone.must("PUT", "loads/PO-1/terms", terms).await;
        market.close(3).await;

        let office = market.folder(SHIPPER, "office").await;
        let terms = async |reference: &str| {
            let load = office.get(&format!("loads/{reference}?inputs=true")).await;
            load["inputs"]["terms"].clone()
        };
        assert_eq!(terms("PO-1").await, Value::Null);
        assert_eq!(terms("PO-2").await["reserve"], 900);
    });
}

/// Lowers a load's reserve so long after the close that opens its round, whose listing the shipper hears so much
/// later. Gives the answer's status, and whether a bid above the new reserve has won.
fn lower_reserve(after_micros: i64, deaf_for: Duration) -> (u16, bool) {
    let mut outcome = (0, false);
    in_market(1, Setup::default(), async |mut market| {
        let world = market.exchange.world.clone();
        let close = world.now() + Duration::from_secs(60);
        let schedule = Schedule {
            round: 0,
            close,
            period: Duration::from_secs(600),
        };
        let deployment = 0;
        let change = Change::Reschedule {
            deployment,
            schedule,
        };
        market.exchange.admin.change(change).await.unwrap();
        let clock = world.clone();
        let deaf: exchange::Flood = Arc::new(move |_, reply| match reply {
            Reply::Loads { .. } if (close..close + deaf_for).contains(&clock.now()) => Vec::new(),
            reply => vec![reply],
        });
        let machine = world.machine("office");
        let host = exchange::boot_lied_to(&machine, vec![deaf]);
        let shipper = market.folder_on(SHIPPER, host, machine).await;
        let carrier = market.folder(CARRIER, "cab").await;
        shipper
            .must("PUT", "loads/PO-1?last_round=9", body(100, 900))
            .await;

        let unix_micros = close.unix_micros.strict_add_signed(after_micros);
        world
            .sleep(bulkhead_primitives::Time { unix_micros }.since(world.now()))
            .await;
        let terms = body(0, 100)["inputs"].clone();
        let (status, _) = shipper.ask("PUT", "loads/PO-1/terms", terms).await;
        world.sleep(Duration::from_secs(5)).await;
        market.window.round = 1;
        market.bid(&carrier, offer_of(500)).await;
        world.sleep(Duration::from_secs(600)).await;
        outcome = (status, !carrier.list("awards").await.is_empty());
    });
    outcome
}

/// Finding 2603.
#[test]
fn terms_that_are_saved_as_a_round_opens_count_in_it() {
    for after_micros in [-20_000, -4_000, -2_000, -1_000, -500, 0, 1_000, 20_000] {
        let outcome = lower_reserve(after_micros, Duration::ZERO);
        assert_eq!(outcome, (200, false), "{after_micros} µs after the close");
    }
    assert_eq!(lower_reserve(500_000, TIMEOUT * 3 / 4), (200, false));
    assert_eq!(lower_reserve(500_000, TIMEOUT * 3), (503, true));
}

#[test]
fn new_terms_count_at_once_and_a_change_counts_from_the_next_round() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        let terms = |reserve| body(0, reserve)["inputs"].clone();
        for reference in ["open", "changed"] {
            let path = format!("loads/{reference}?last_round=9");
            shipper.must("PUT", &path, body(100, 1)).await;
        }
        shipper
            .must("PUT", "loads/waiting?first_round=2", body(100, 1))
            .await;
        market.close(1).await;
        shipper.must("PUT", "loads/open/terms", terms(600)).await;
        shipper.must("PUT", "loads/waiting/terms", terms(700)).await;
        shipper
            .must("PUT", "loads/changed?last_round=9", body(200, 1))
            .await;
        for _ in 0..2 {
            market.bid(&carrier, offer_of(500)).await;
            market.close(1).await;
        }
        let awards = shipper.list("awards").await;
        assert_eq!(column(&awards, "/reference"), json!(["waiting", "open"]));
        assert_eq!(column(&awards, "/outputs/price"), json!([700, 600]));
        let auctions = carrier.list("rounds/3/auctions").await;
        assert_eq!(column(&auctions, "/parameters/miles"), json!([200]));
        assert_eq!(
            shipper.ask("PUT", "loads/open/terms", terms(1)).await.0,
            409
        );
    });
}

/// Finding 4329. A party may hold four loads for each posting of its quota.
#[test]
fn drafts_are_resumed_as_far_as_the_quota_goes_and_the_rest_stay_drafts() {
    let quota = Quota {
        postings: 2,
        ..Quota::UNLIMITED
    };
    let setup = Setup {
        quota,
        ..Setup::default()
    };
    in_market(1, setup, async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        shipper.get("loads").await;
        let mut migrated = shipper.context.store.state().clone();
        for reference in 1..=11 {
            let load = json!({
                "reference": reference.to_string(), "deployment": "lane", "state": "draft", "span": {"last_round": 99},
                "parameters": {"miles": 5}, "cancel_requested": false, "pending": false,
            });
            let draft = json!({"load": load, "inputs": body(5, 900)["inputs"], "unread_round": 0});
            let draft = serde_json::from_value(draft).unwrap();
            migrated.market.loads.drafts.insert(reference.into(), draft);
        }
        shipper.context.store.replace(migrated).await.unwrap();
        let all = Value::from_iter(1..=11);
        for left in [9, 7, 5, 3] {
            let answer = shipper.must("POST", "loads/resume", all.clone()).await;
            assert_eq!(answer["saved"], 2);
            let note = answer["notes"][0].as_str().unwrap();
            assert!(
                note.starts_with(&format!("{left} are still drafts")),
                "{note}"
            );
            market.close(1).await;
        }
        assert_eq!(shipper.ask("POST", "loads/resume", all).await.0, 409);
        assert_eq!(shipper.get("loads").await["counts"]["draft"], 3);
    });
}

/// Finding 4203.
#[test]
fn withdrawing_everything_is_not_called_saved_while_a_closed_stages_bids_stand() {
    let setup = Setup {
        source: CONFIRMED,
        ..Setup::default()
    };
    in_market(1, setup, async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        let load = json!({"parameters": {"miles": 5}});
        shipper.must("PUT", "loads/A", load).await;
        market.close(1).await;
        carrier.must("DELETE", "rounds/0/bids", Value::Null).await;
        market.close(1).await;
        market.bid(&carrier, json!(9)).await;
        market.close(1).await;
        carrier.must("POST", "rounds/1/confirm", json!([0])).await;
        let (status, answer) = carrier.ask("DELETE", "rounds/1/bids", Value::Null).await;
        assert_eq!(status, 409, "{answer}");
        market.close(1).await;
        assert_eq!(carrier.get("awards").await, json!([]));
    });
}

#[test]
fn a_full_quota_refuses_a_load_at_once_and_no_cancellation() {
    let quota = Quota {
        postings: 2,
        ..Quota::UNLIMITED
    };
    in_market(
        1,
        Setup {
            quota,
            ..Setup::default()
        },
        async |mut market| {
            let shipper = market.folder(SHIPPER, "office").await;
            shipper
                .must("POST", "loads?last_round=9", FILE.into())
                .await;
            market.close(1).await;
            let more = FILE.replace("PO-", "A").replace("007", "B");
            shipper
                .must("POST", "loads?last_round=9", more.into())
                .await;
            for path in ["loads/third?dry_run=true", "loads/third"] {
                let (status, refusal) = shipper.ask("PUT", path, body(1, 1)).await;
                assert!(
                    status == 422 && refusal.to_string().contains("quota"),
                    "{path}: {refusal}"
                );
            }
            let all = json!(["PO-4711", "0071", "A4711", "B1"]);
            let cancelled = shipper.must("POST", "loads/cancel", all).await;
            assert_eq!(
                column(cancelled.as_array().unwrap(), "/cancel_requested"),
                json!(vec![true; 4])
            );
            market.close(1).await;
            assert_eq!(
                shipper.get("loads").await["counts"],
                json!({"cancelled": 4})
            );
            assert_eq!(
                shipper.ask("DELETE", "loads/third", Value::Null).await.0,
                404
            );
        },
    );
}

#[test]
fn a_cancellation_that_is_not_saved_is_not_called_so() {
    in_market(1, Setup::default(), async |mut market| {
        let shipper = market.folder(SHIPPER, "office").await;
        shipper
            .must("PUT", "loads/PO-1?last_round=9", body(1, 1))
            .await;
        market.close(1).await;
        market.cut_off(&shipper);
        market.exchange.world.sleep(3 * TIMEOUT).await;
        assert_eq!(
            shipper.ask("DELETE", "loads/PO-1", Value::Null).await.0,
            504
        );
        assert_eq!(state(&shipper, "PO-1").await, "open");
    });
}

#[test]
fn a_load_is_posted_while_a_round_confirms_and_runs_again_if_it_is_dropped() {
    in_market(
        1,
        Setup {
            source: CONFIRMED,
            ..Setup::default()
        },
        async |mut market| {
            let shipper = market.folder(SHIPPER, "office").await;
            let carrier = market.folder(CARRIER, "cab").await;
            market.close(1).await;
            let load = json!({"parameters": {"miles": 5}});
            shipper.must("PUT", "loads/PO-1?last_round=9", load).await;
            market.close(1).await;
            for answer in ["rounds/1/drop", "rounds/2/confirm"] {
                market.bid(&carrier, json!(9)).await;
                market.close(1).await;
                carrier.must("POST", answer, json!([0])).await;
                market.close(1).await;
            }
            let events = shipper.events_after(0).await;
            let types = [
                "award.offered",
                "award.dropped",
                "award.offered",
                "award.made",
                "load.awarded",
            ];
            assert_eq!(column(&events, "/type"), json!(types));
            assert_eq!(column(&events, "/data/reference"), json!(vec!["PO-1"; 5]));
        },
    );
}

/// The winner of this rule is in no public output. `AWARDED` stands for what it tells the operators.
const SECRET: &str = "
    committee 7 tolerating 2; family Carrier; family Shipper;
    program lane(shipper: Shipper, miles: u16) posted by shipper {
        input offers: [u16] once from Carrier {read: sender, trust: sender};
        let offers = endorse offers to {trust: all};
        let miles = endorse miles to {trust: all};
        let best = offers.filter(|offer| offer.value < miles).min_by(|offer| offer.value);
        let deal = best.map(|best| best.sender);
        output awarded to operators = declassify AWARDED to {read: operators};
        output deal to shipper = declassify deal to {read: shipper};
        let won = offers.by_sender(|carrier, _| deal.filter(|it| it == carrier).is_some());
        output won to each = declassify won to {read: each};
    }";

/// Finding 2109. Gives the standing bid's report, once it has lost one auction and had the chance to win another.
fn trade_in_secret(awarded: &str, wins_max: u32) -> Value {
    let source = SECRET.replace("AWARDED", awarded).leak();
    let mut report = Value::Null;
    in_market(
        1,
        Setup {
            source,
            ..Setup::default()
        },
        async |mut market| {
            let shipper = market.folder(SHIPPER, "office").await;
            let carrier = market.folder(CARRIER, "cab").await;
            let terms = json!({"input": "offers", "value": 50, "limits": {}, "wins_max": wins_max, "expires": "2999-01-01T00:00:00Z"});
            carrier
                .must("PUT", "standing-bids/all?unmatched=true", terms)
                .await;
            for (path, miles) in [("loads/short", 10), ("loads/long?last_round=5", 100)] {
                shipper
                    .must("PUT", path, json!({"parameters": {"miles": miles}}))
                    .await;
                market.close(1).await;
                market.exchange.world.sleep(TIMEOUT).await;
            }
            market.close(1).await;
            assert_eq!(
                shipper.get("loads").await["counts"],
                json!({"awarded": 1, "expired": 1})
            );
            assert_eq!(
                column(&shipper.list("awards").await, "/reference"),
                json!(["long"])
            );
            report = carrier.get("standing-bids").await[0].clone();
            let carrier = market.folder(CARRIER, "new cab").await;
            assert_eq!(
                column(&carrier.list("awards").await, "/parameters/miles"),
                json!([100])
            );
        },
    );
    json!([report["won"], report["secretly_lost"], report["state"]])
}

#[test]
fn loads_and_standing_bids_work_under_a_rule_whose_winner_only_the_two_sides_learn() {
    assert_eq!(trade_in_secret("deal", 1), json!([1, 0, "full"]));
}

#[test]
fn where_not_even_operators_learn_the_winner_a_loss_uses_the_cap_and_is_not_called_a_win() {
    assert_eq!(trade_in_secret("deal.is_some()", 2), json!([1, 1, "full"]));
}
