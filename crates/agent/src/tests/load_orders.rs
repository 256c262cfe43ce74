//! A party's last order is the one that counts, and every answer about it is true.

use super::{exchange::Setup, folder::*, *};
use crate::api::{self, Caller, NamesFile, Site};
use axum::{
    body::{Body, to_bytes},
    extract::ConnectInfo,
    http::Request,
};
use bulkhead_client::{Post, PostOptions};
use bulkhead_protocol::limits::Quota;
use futures::join;
use serde_json::Value;
use tower_service::Service;

const HEAD: &str = "reference,miles,terms.reserve,terms.max_transit\n";
const NOTHING: Value = Value::Null;

fn terms_of(reserve: u32) -> Value {
    json!({"terms": {"reserve": reserve, "max_transit": 24}})
}

fn body(miles: u32, reserve: u32) -> Value {
    json!({"parameters": {"miles": miles}, "inputs": terms_of(reserve)})
}

fn file(rows: &[&str]) -> Value {
    let rows = rows.iter().map(|it| format!("{it},24\n"));
    format!("{HEAD}{}", String::from_iter(rows)).into()
}

fn offer_of(price: u32) -> Value {
    json!({"linehaul": price, "fuel": 0, "transit": 1})
}

/// As [`Folder::ask`], on a connection that was made earlier, and perhaps under a name.
async fn ask_as(
    folder: &Folder,
    position: Position,
    name: Option<&str>,
    line: &str,
    body: Value,
) -> (u16, Value) {
    let (method, path) = line.split_once(' ').unwrap();
    let (kind, body) = match body {
        Value::String(file) => ("text/csv", file),
        body => ("application/json", body.to_string()),
    };
    let mut request = Request::builder()
        .method(method)
        .uri(format!("/v1/{path}"))
        .header("content-type", kind)
        .extension(Caller::Owner)
        .extension(None::<Site>)
        .extension(ConnectInfo(position));
    if let Some(name) = name {
        request = request.header(api::IDEMPOTENCY_KEY, name);
    }
    let mut api = api::api(folder.context.clone(), NamesFile(None));
    let response = api.call(request.body(Body::from(body)).unwrap()).await;
    let (head, body) = response.unwrap().into_parts();
    let body = to_bytes(body, usize::MAX).await.unwrap();
    (head.status.as_u16(), serde_json::from_slice(&body).unwrap())
}

/// Gives the status, and whether it was taken for a repeat.
async fn named(folder: &Folder, name: &str, line: &str, body: Value) -> (u16, bool) {
    let (status, answer) = ask_as(folder, Position::next(), Some(name), line, body).await;
    (status, answer["repeat"] == true)
}

async fn sheets(folder: &Folder, round: u64) -> usize {
    let path = format!("rounds/{round}/sheets?unchecked=true");
    folder.list(&path).await.len()
}

fn reconnect(market: &Market, folder: &Folder) {
    for worker in workers(&market.exchange) {
        market.exchange.world.mend(&worker, &folder.machine);
        market.exchange.world.mend(&folder.machine, &worker);
    }
}

/// Has a carrier offer next to nothing for every open load, so that each with terms is awarded at its reserve. Gives the
/// reference, miles and price of all the shipper's awards so far.
async fn sell(market: &mut Market, shipper: &Folder) -> Value {
    let carrier = market.folder(CARRIER, "cab").await;
    let auctions = format!("rounds/{}/auctions", market.window.round);
    if !carrier.list(&auctions).await.is_empty() {
        market.bid(&carrier, offer_of(1)).await;
    }
    market.close(1).await;
    let deal = |it: &Value| {
        json!([
            it["reference"],
            it["parameters"]["miles"],
            it["outputs"]["price"]
        ])
    };
    let mut deals = Vec::from_iter(shipper.list("awards").await.iter().map(deal));
    deals.sort_by_key(Value::to_string);
    deals.into()
}

/// The office has load A of 100 miles in the open auction of round 1, with a reserve of 900.
fn with_a_load(setup: Setup, test: impl AsyncFnOnce(Market, Folder)) {
    in_market(1, setup, async |mut market| {
        let office = market.folder(SHIPPER, "office").await;
        office
            .must("PUT", "loads/A?last_round=9", body(100, 900))
            .await;
        market.close(1).await;
        test(market, office).await;
    });
}

fn one_posting() -> Setup {
    let quota = Quota {
        postings: 1,
        ..Quota::UNLIMITED
    };
    Setup {
        quota,
        ..Setup::default()
    }
}

#[test]
fn taking_back_a_cancellation_never_tenders_an_awarded_load() {
    with_a_load(Setup::default(), async |mut market, office| {
        assert_eq!(office.ask("DELETE", "loads/A", NOTHING).await.0, 202);
        let rows = file(&["A,100,900"]);
        let advice = office.must("POST", "loads", rows.clone()).await;
        assert!(
            advice["notes"].to_string().contains("being cancelled"),
            "{advice}"
        );
        let again = format!("loads?again={}", office.get("loads/A").await["id"]);
        assert_eq!(office.ask("POST", &again, rows.clone()).await.0, 409);
        office.must("PUT", "loads/A", body(100, 900)).await;
        assert_eq!(office.get("loads/A").await["cancel_requested"], false);
        sell(&mut market, &office).await;
        assert_eq!(office.ask("PUT", "loads/A", body(100, 900)).await.0, 409);
        office.must("POST", "loads?replace=true", rows).await;
        market.close(1).await;
        assert_eq!(sell(&mut market, &office).await, json!([["A", 100, 900]]));
    });
}

#[test]
fn a_file_that_is_sent_again_signs_nothing_and_a_change_keeps_its_rounds() {
    in_market(1, Setup::default(), async |mut market| {
        let office = market.folder(SHIPPER, "office").await;
        let rows = file(&["A,100,900", "once,200,900"]);
        office.must("POST", "loads", rows.clone()).await;
        let put_off = "loads/A?first_round=3&last_round=9";
        office.must("PUT", put_off, body(100, 900)).await;
        market.close(1).await;
        let again = office.must("POST", "loads", rows.clone()).await;
        assert_eq!((&again["saved"], sheets(&office, 1).await), (&json!(2), 0));
        let (status, refusal) = office.ask("POST", "loads?last_round=5", rows).await;
        assert_eq!((status, &refusal["confirm"]), (409, &json!(["replace"])));
        office.must("PUT", "loads/A", body(101, 900)).await;
        market.close(1).await;
        assert_eq!(sell(&mut market, &office).await, json!([]));
        market.close(1).await;
        assert_eq!(sell(&mut market, &office).await, json!([["A", 101, 900]]));
    });
}

#[test]
fn a_file_that_is_pending_is_not_called_saved_when_it_is_sent_again() {
    with_a_load(Setup::default(), async |market, office| {
        market.exchange.world.sleep(TIMEOUT).await;
        market.cut_off(&office);
        market.exchange.world.sleep(3 * TIMEOUT).await;
        for _ in 0..2 {
            let answer = office.ask("POST", "loads", file(&["B,5,5"])).await;
            assert_eq!(answer.0, 202, "{}", answer.1);
        }
    });
}

#[test]
fn a_device_that_was_cut_off_undoes_nothing_that_another_has_saved() {
    in_market(1, Setup::default(), async |mut market| {
        let world = market.exchange.world.clone();
        let office = market.folder(SHIPPER, "office").await;
        let rows = file(&["A,100,900", "B,200,900"]);
        let path = "loads?first_round=2&last_round=9";
        office.must("POST", path, rows.clone()).await;
        office
            .must("PUT", "loads/C?first_round=2", body(300, 900))
            .await;
        market.close(1).await;
        let laptop = market.folder(SHIPPER, "laptop").await;
        world.sleep(TIMEOUT).await;
        market.cut_off(&office);
        laptop.ask("DELETE", "loads/A", NOTHING).await;
        laptop.must("PUT", "loads/B", body(222, 400)).await;
        laptop.must("PUT", "loads/C", body(333, 400)).await;
        world.sleep(TIMEOUT).await;
        let (resent, terms, ()) = join!(
            office.ask("POST", path, rows),
            office.ask("PUT", "loads/C/terms", terms_of(950)),
            async {
                world.sleep(Duration::from_secs(1)).await;
                reconnect(&market, &office);
            }
        );
        assert_eq!((resent.0, terms.0), (409, 200), "{resent:?} {terms:?}");
        market.close(1).await;
        let awards = sell(&mut market, &office).await;
        assert_eq!(awards, json!([["B", 222, 400], ["C", 333, 950]]));
    });
}

#[test]
fn the_signer_refuses_a_plan_that_another_device_has_overtaken() {
    with_a_load(Setup::default(), async |market, office| {
        let client = office.context.bidder().await.ok().unwrap().client.clone();
        let basis = client.basis(market.window).await.unwrap();
        let laptop = market.folder(SHIPPER, "laptop").await;
        laptop.must("PUT", "loads/A", body(222, 400)).await;
        let client = client.on(Some(basis));
        let sign = async |reference: &str| {
            let change = Post::cancel(
                reference
                    .parse::<bulkhead_protocol::load::Reference>()
                    .unwrap(),
            );
            client
                .change_loads(market.window, vec![change.into()], 1, None)
                .await
        };
        assert!(matches!(
            sign("A").await,
            Err(bulkhead_client::Error::Stale)
        ));
        assert!(sign("B").await.is_ok());
    });
}

#[test]
fn a_late_change_is_signed_again_unless_another_device_has_come_between() {
    for (is_cancelled, expected) in [
        (false, (200, json!([["A", 222, 400]]))),
        (true, (409, json!([]))),
    ] {
        in_market(1, Setup::default(), async |mut market| {
            let world = market.exchange.world.clone();
            let office = market.folder(SHIPPER, "office").await;
            office
                .must("PUT", "loads/A?first_round=3", body(100, 900))
                .await;
            world.sleep(TIMEOUT).await;
            market.cut_off(&office);
            world.sleep(3 * TIMEOUT).await;
            let line = "PUT loads/A?wait_ms=600000";
            let (answer, ()) = join!(named(&office, "a", line, body(222, 400)), async {
                world.sleep(Duration::from_secs(1)).await;
                let laptop = market.folder(SHIPPER, "laptop").await;
                if is_cancelled {
                    laptop.must("PUT", "loads/A", body(111, 1)).await;
                }
                market.close(1).await;
                if is_cancelled {
                    laptop.ask("DELETE", "loads/A", NOTHING).await;
                }
                reconnect(&market, &office);
            });
            assert_eq!(
                named(&office, "a", line, body(222, 400)).await,
                (answer.0, !is_cancelled)
            );
            market.close(2).await;
            assert_eq!((answer.0, sell(&mut market, &office).await), expected);
        });
    }
}

#[test]
fn terms_that_follow_a_change_without_waiting_keep_it() {
    in_market(1, Setup::default(), async |mut market| {
        let office = market.folder(SHIPPER, "office").await;
        office.must("PUT", "loads/A", body(100, 900)).await;
        join!(
            office.must("PUT", "loads/A", body(555, 900)),
            office.must("PUT", "loads/A/terms", terms_of(400)),
        );
        market.close(1).await;
        assert_eq!(sell(&mut market, &office).await, json!([["A", 555, 400]]));
    });
}

#[test]
fn terms_count_in_the_open_auction_and_in_a_waiting_change_with_one_fate() {
    let by_number = (
        "rounds/1/bids/terms/0/0?wait_ms=0",
        terms_of(400)["terms"].clone(),
    );
    for (path, terms) in [("loads/A/terms?wait_ms=0", terms_of(400)), by_number] {
        for (closes, miles) in [(0, 100), (1, 101)] {
            with_a_load(Setup::default(), async |mut market, office| {
                office.must("PUT", "loads/A", body(101, 900)).await;
                assert_eq!(office.ask("PUT", path, terms.clone()).await.0, 202);
                assert_eq!(sheets(&office, 1).await, 2);
                market.exchange.world.sleep(TIMEOUT).await;
                market.close(closes).await;
                assert_eq!(sell(&mut market, &office).await, json!([["A", miles, 400]]));
            });
        }
    }
}

#[test]
fn terms_that_the_quota_refuses_count_nowhere() {
    with_a_load(one_posting(), async |mut market, office| {
        office.must("PUT", "loads/A", body(101, 900)).await;
        assert_eq!(
            office.ask("PUT", "loads/A/terms", terms_of(950)).await.0,
            422
        );
        assert_eq!(sell(&mut market, &office).await, json!([["A", 100, 900]]));
    });
}

#[test]
fn withdrawn_terms_do_not_come_back_with_a_waiting_change_unsaid() {
    let cases = [
        (Setup::default(), 200, json!([])),
        (one_posting(), 409, json!([["A", 101, 900]])),
    ];
    for (setup, status, later) in cases {
        with_a_load(setup, async |mut market, office| {
            office.must("PUT", "loads/A", body(101, 900)).await;
            let answer = office
                .ask("DELETE", "rounds/1/bids/terms/0/0", NOTHING)
                .await;
            assert_eq!(answer.0, status, "{}", answer.1);
            assert_eq!(sell(&mut market, &office).await, json!([]));
            assert_eq!(sell(&mut market, &office).await, later);
        });
    }
}

#[test]
fn terms_for_a_change_of_other_freight_do_not_price_the_old_auction_unasked() {
    with_a_load(Setup::default(), async |mut market, office| {
        office.must("PUT", "loads/A", body(900, 3000)).await;
        let (status, refusal) = office.ask("PUT", "loads/A/terms", terms_of(3100)).await;
        assert_eq!((status, &refusal["confirm"]), (409, &json!(["unusual"])));
        office
            .must("PUT", "loads/A/terms?unusual=true", terms_of(50))
            .await;
        assert_eq!(sell(&mut market, &office).await, json!([["A", 100, 50]]));
    });
}

#[test]
fn a_cancelled_load_takes_terms_in_its_last_auction_and_stays_cancelled() {
    with_a_load(Setup::default(), async |mut market, office| {
        office.must("PUT", "loads/A", body(100, 800)).await;
        office.ask("DELETE", "loads/A", NOTHING).await;
        office.must("PUT", "loads/A/terms", terms_of(400)).await;
        assert_eq!(office.get("loads/A").await["cancel_requested"], true);
        assert_eq!(sell(&mut market, &office).await, json!([["A", 100, 400]]));
    });
}

#[test]
fn terms_that_leave_out_an_input_are_refused_and_those_after_the_bidding_say_so() {
    let own_inputs = "
        input reserve: u8? from shipper {read: shipper, trust: shipper};
        input hours: u8? from shipper {read: shipper, trust: shipper};
        input offers";
    let source = CONFIRMED.replace("input offers", own_inputs).leak();
    let setup = Setup {
        source,
        ..Setup::default()
    };
    in_market(1, setup, async |mut market| {
        let office = market.folder(SHIPPER, "office").await;
        let terms = json!({"reserve": 9, "hours": 9});
        let load = json!({"parameters": {"miles": 5}, "inputs": terms});
        office.must("PUT", "loads/A?last_round=9", load).await;
        for closes in [2, 1] {
            let one = json!({"hours": 1});
            assert_eq!(office.ask("PUT", "loads/A/terms", one).await.0, 422);
            market.close(closes).await;
        }
        let notes = office.must("PUT", "loads/A/terms", terms).await["notes"].to_string();
        assert!(notes.contains("keeps the old terms"), "{notes}");
    });
}

#[test]
fn terms_that_wait_for_a_listing_hold_up_no_other_load() {
    with_a_load(Setup::default(), async |market, office| {
        let world = market.exchange.world.clone();
        office.must("PUT", "loads/B", body(200, 900)).await;
        let close = world.now() + Duration::from_secs(30);
        let schedule = Schedule {
            round: 1,
            close,
            period: Duration::from_secs(600),
        };
        let deployment = 0;
        let change = Change::Reschedule {
            deployment,
            schedule,
        };
        market.exchange.admin.change(change).await.unwrap();
        world.sleep(Duration::from_secs(5)).await;
        market.cut_off(&office);
        world.sleep(close.since(world.now()) + TIMEOUT).await;
        let began = world.now();
        let (terms, cancelled_after) =
            join!(office.ask("PUT", "loads/B/terms", terms_of(1)), async {
                assert_eq!(
                    office.ask("DELETE", "loads/A?wait_ms=0", NOTHING).await.0,
                    504
                );
                world.now().since(began)
            });
        assert_eq!(terms.0, 503);
        assert!(cancelled_after < TIMEOUT / 2, "{cancelled_after:?}");
    });
}

#[test]
fn terms_wait_for_no_receipts_of_the_terms_before() {
    with_a_load(Setup::default(), async |market, office| {
        let world = &market.exchange.world;
        world.sleep(TIMEOUT).await;
        market.cut_off(&office);
        world.sleep(3 * TIMEOUT).await;
        let began = world.now();
        let (_, corrected_after) =
            join!(office.ask("PUT", "loads/A/terms", terms_of(900)), async {
                let correction = office.ask("PUT", "loads/A/terms?wait_ms=0", terms_of(500));
                assert_eq!(correction.await.0, 202);
                world.now().since(began)
            });
        assert!(corrected_after < TIMEOUT / 2, "{corrected_after:?}");
    });
}

#[test]
fn a_change_does_not_bring_a_loads_next_run_forward() {
    in_market(1, Setup::default(), async |mut market| {
        let office = market.folder(SHIPPER, "office").await;
        let rows = file(&["A,100,900", "B,200,900"]);
        office
            .must("POST", "loads?every=3&last_round=9", rows)
            .await;
        market.close(2).await;
        office.must("PUT", "loads/A/terms", terms_of(400)).await;
        office.must("PUT", "loads/B", body(222, 400)).await;
        market.close(1).await;
        assert_eq!(sell(&mut market, &office).await, json!([]));
        let awards = sell(&mut market, &office).await;
        assert_eq!(awards, json!([["A", 100, 400], ["B", 222, 400]]));
    });
}

#[test]
fn a_withdrawal_of_all_that_is_pending_says_so_although_a_closed_stage_has_bids() {
    let setup = Setup {
        source: CONFIRMED,
        ..Setup::default()
    };
    in_market(1, setup, async |mut market| {
        let office = market.folder(SHIPPER, "office").await;
        let carrier = market.folder(CARRIER, "cab").await;
        office
            .must("PUT", "loads/A", json!({"parameters": {"miles": 5}}))
            .await;
        market.close(2).await;
        market.bid(&carrier, json!(9)).await;
        market.close(1).await;
        carrier.must("POST", "rounds/1/confirm", json!([0])).await;
        market.cut_off(&carrier);
        assert_eq!(carrier.ask("DELETE", "rounds/1/bids", NOTHING).await.0, 202);
    });
}

#[test]
fn withdrawing_all_bids_leaves_this_folders_terms_and_names_anothers() {
    with_a_load(Setup::default(), async |mut market, office| {
        office
            .must("PUT", "loads/B?last_round=9", body(200, 900))
            .await;
        market.close(1).await;
        let laptop = market.folder(SHIPPER, "laptop").await;
        market.exchange.world.sleep(TIMEOUT).await;
        laptop.must("PUT", "loads/B/terms", terms_of(500)).await;
        office.must("PUT", "loads/A/terms", terms_of(400)).await;
        let notes = office.must("DELETE", "rounds/2/bids", NOTHING).await["notes"].to_string();
        assert!(
            notes.contains("for A is saved again") && notes.contains("terms of B;"),
            "{notes}"
        );
        market.close(1).await;
        assert_eq!(sell(&mut market, &office).await, json!([["A", 100, 400]]));
    });
}

#[test]
fn bids_and_withdrawing_them_all_count_in_the_order_of_their_connections() {
    with_a_load(Setup::default(), async |market, _office| {
        let carrier = market.folder(CARRIER, "cab").await;
        let bid = ("PUT rounds/1/bids/offers/0/0", offer_of(5));
        let withdrawal = ("DELETE rounds/1/bids", NOTHING);
        for (slow, quick) in [(&bid, &withdrawal), (&withdrawal, &bid)] {
            let earlier = Position::next();
            let ask = |position, (line, body): &(&'static str, Value)| {
                ask_as(&carrier, position, None, line, body.clone())
            };
            assert_eq!(ask(Position::next(), quick).await.0, 200);
            assert_eq!(ask(earlier, slow).await.0, 409, "{}", slow.0);
        }
    });
}

#[test]
fn a_file_of_bids_that_waits_for_the_line_revives_nothing() {
    with_a_load(Setup::default(), async |market, _office| {
        let world = &market.exchange.world;
        let cab = market.folder(CARRIER, "cab").await;
        let offers = Value::from("round,auction,linehaul,fuel,transit\n1,0,500,0,1\n");
        let send = || cab.ask("POST", "rounds/1/bids/offers", offers.clone());
        assert_eq!(send().await.0, 200);
        let laptop = market.folder(CARRIER, "laptop").await;
        world.sleep(TIMEOUT).await;
        market.cut_off(&cab);
        laptop
            .must("DELETE", "rounds/1/bids/offers/0/0", NOTHING)
            .await;
        let ((status, refusal), ()) = join!(send(), async {
            world.sleep(Duration::from_secs(8)).await;
            reconnect(&market, &cab);
        });
        assert_eq!((status, &refusal["confirm"]), (409, &json!(["revive"])));
    });
}

#[test]
fn after_its_round_a_name_covers_only_an_equal_request() {
    in_market(1, Setup::default(), async |mut market| {
        let office = market.folder(SHIPPER, "office").await;
        let put = |line, miles| named(&office, "1", line, body(miles, 900));
        assert_eq!(put("PUT loads/A?first_round=3", 100).await, (200, false));
        assert_eq!(put("PUT loads/A?first_round=3", 101).await, (200, true));
        assert_eq!(put("PUT loads/B", 100).await, (422, false));
        let terms = named(&office, "1", "PUT loads/A/terms", terms_of(1));
        assert_eq!(terms.await, (422, false));
        market.close(1).await;
        assert_eq!(put("PUT loads/A?first_round=3", 555).await, (200, false));
        market.close(1).await;
        assert_eq!(put("PUT loads/B", 200).await, (200, false));
        assert_eq!(put("PUT loads/A?first_round=3", 100).await, (200, true));
        market.close(1).await;
        let awards = sell(&mut market, &office).await;
        assert_eq!(awards, json!([["A", 555, 900], ["B", 200, 900]]));
    });
}

#[test]
fn a_named_repeat_signs_nothing_whatever_has_become_of_its_loads() {
    with_a_load(Setup::default(), async |mut market, office| {
        let requests = [
            ("PUT loads/A/terms", terms_of(400)),
            ("POST loads?last_round=9", file(&["A,100,400", "B,200,900"])),
            ("POST loads", file(&["B,200,900"])),
            ("DELETE rounds/2/bids", NOTHING),
        ];
        for (line, body) in &requests {
            assert_eq!(
                named(&office, line, line, body.clone()).await,
                (200, false),
                "{line}"
            );
        }
        let laptop = market.folder(SHIPPER, "laptop").await;
        for (line, body) in &requests[..2] {
            assert_eq!(
                named(&laptop, line, line, body.clone()).await,
                (200, true),
                "{line}"
            );
        }
        assert_eq!(sell(&mut market, &office).await, json!([["A", 100, 400]]));
        assert_eq!(
            named(&office, "c", "DELETE loads/B", NOTHING).await,
            (202, false)
        );
        office.must("PUT", "loads/B", body(222, 900)).await;
        let signed = sheets(&office, 2).await;
        assert_eq!(
            named(&office, "c", "DELETE loads/B", NOTHING).await,
            (202, true)
        );
        for (line, body) in requests {
            assert_eq!(
                named(&office, line, line, body).await,
                (200, true),
                "{line}"
            );
        }
        assert_eq!(sheets(&office, 2).await, signed);
        assert_eq!(named(&office, "d", "PUT following", json!({})).await.0, 400);
    });
}

#[test]
fn one_reference_is_one_load_also_if_it_was_stored_in_another_form() {
    in_market(1, Setup::default(), async |mut market| {
        let office = market.folder(SHIPPER, "office").await;
        office
            .must("POST", "loads", file(&["PO\u{a0}1,100,900"]))
            .await;
        assert_eq!(
            office.must("PUT", "loads/PO%C2%A01", body(101, 900)).await["new"],
            0
        );
        // An earlier release took the text of a path as it came.
        let client = &office.context.bidder().await.ok().unwrap().client;
        for text in ["Zoe\u{308}", "A\u{a0}B", "A B"] {
            let reference: bulkhead_protocol::load::Reference = text.parse().unwrap();
            let posts = vec![Post::new(reference, vec![SHIPPER.to_word(), 7])];
            client
                .post_and_save(posts, PostOptions::default())
                .await
                .unwrap();
        }
        assert_eq!(
            office.must("PUT", "loads/Zo%C3%AB", body(202, 900)).await["new"],
            0
        );
        office.must("POST", "loads/cancel", json!(["A B"])).await;
        market.close(1).await;
        assert_eq!(
            office.get("loads").await["counts"],
            json!({"open": 2, "cancelled": 2})
        );
        let awards = sell(&mut market, &office).await;
        assert_eq!(
            awards,
            json!([["PO 1", 101, 900], ["Zoe\u{308}", 202, 900]])
        );
        let again = office.must("POST", "loads", file(&["Zoë,202,900"])).await;
        assert_eq!((&again["new"], &again["saved"]), (&json!(0), &json!(0)));
    });
}

#[test]
fn a_reference_that_has_lost_its_zeros_is_doubted() {
    with_a_load(Setup::default(), async |_, office| {
        office.must("POST", "loads", file(&["0071,5,5"])).await;
        let (status, refusal) = office.ask("POST", "loads", file(&["71,5,5"])).await;
        assert_eq!((status, &refusal["confirm"]), (409, &json!(["unusual"])));
        office.must("POST", "loads", file(&["71,6,5"])).await;
    });
}

#[test]
fn loads_may_be_called_cancel_and_resume() {
    with_a_load(Setup::default(), async |_, office| {
        for reference in ["cancel", "resume"] {
            let path = format!("loads/{reference}");
            office
                .must("PUT", &format!("{path}?last_round=5"), body(5, 5))
                .await;
            assert_eq!(office.get(&path).await["span"]["last_round"], 5);
            let (status, load) = office.ask("DELETE", &path, NOTHING).await;
            assert_eq!((status, &load["reference"]), (202, &json!(reference)));
        }
        office.must("POST", "loads/cancel", json!(["A"])).await;
    });
}

#[test]
fn replacing_one_row_of_a_file_takes_back_no_cancellation() {
    in_market(1, Setup::default(), async |mut market| {
        let office = market.folder(SHIPPER, "office").await;
        let rows = |second| file(&["A,100,900", second]);
        office.must("POST", "loads", rows("B,200,900")).await;
        assert_eq!(office.ask("DELETE", "loads/A", NOTHING).await.0, 202);
        let answer = office.must("POST", "loads?replace=true", rows("B,250,900"));
        assert_eq!(answer.await["ended"], json!(["A"]));
        market.close(1).await;
        assert_eq!(sell(&mut market, &office).await, json!([["B", 250, 900]]));
    });
}

#[test]
fn withdrawing_all_brings_back_no_terms_that_another_device_has_withdrawn() {
    with_a_load(Setup::default(), async |mut market, office| {
        office.must("PUT", "loads/A/terms", terms_of(950)).await;
        let laptop = market.folder(SHIPPER, "laptop").await;
        for folder in [&laptop, &office] {
            market.exchange.world.sleep(TIMEOUT).await;
            folder.must("DELETE", "rounds/1/bids", NOTHING).await;
        }
        assert_eq!(sell(&mut market, &office).await, json!([]));
    });
}

#[test]
fn terms_by_an_auctions_number_leave_a_change_of_other_freight_alone() {
    for (method, terms) in [
        ("DELETE", NOTHING),
        ("PUT", terms_of(9500)["terms"].clone()),
    ] {
        with_a_load(Setup::default(), async |mut market, office| {
            office.must("PUT", "loads/A", body(50, 600)).await;
            let answer = office.must(method, "rounds/1/bids/terms/0/0", terms).await;
            assert!(answer["notes"].to_string().contains("keeps its own terms"));
            market.close(1).await;
            assert_eq!(sell(&mut market, &office).await, json!([["A", 50, 600]]));
        });
    }
}

#[test]
fn a_file_is_not_called_saved_by_a_device_that_is_cut_off() {
    with_a_load(Setup::default(), async |market, office| {
        let world = &market.exchange.world;
        let send = || office.ask("POST", "loads", file(&["A,100,900"]));
        assert_eq!(send().await.0, 200);
        let laptop = market.folder(SHIPPER, "laptop").await;
        world.sleep(TIMEOUT).await;
        market.cut_off(&office);
        laptop.must("PUT", "loads/A", body(100, 3000)).await;
        world.sleep(3 * TIMEOUT).await;
        assert_eq!(send().await.0, 503);
    });
}

#[test]
fn an_earlier_rounds_name_does_not_call_a_running_load_cancelled() {
    with_a_load(Setup::default(), async |mut market, office| {
        let cancel = |name| named(&office, name, "DELETE loads/A", NOTHING);
        assert_eq!(cancel("a").await, (202, false));
        office
            .must("PUT", "loads/A?last_round=9", body(100, 900))
            .await;
        market.close(1).await;
        assert_eq!(cancel("a").await, (409, false));
        assert_eq!(cancel("b").await, (202, false));
        market.close(1).await;
        assert_eq!(cancel("b").await, (200, true));
        assert_eq!(cancel("c").await, (200, false));
        let again = format!("loads/A?again={}", office.get("loads/A").await["id"]);
        office.must("PUT", &again, body(100, 900)).await;
        market.close(1).await;
        assert_eq!(cancel("c").await, (409, false));
    });
}

/// Nothing tells this request from a late repeat of the first, which must not undo the second.
#[test]
#[should_panic(expected = "a name from an earlier round has swallowed new terms")]
fn an_earlier_rounds_name_can_give_the_same_terms_anew() {
    with_a_load(Setup::default(), async |mut market, office| {
        let give = |name, reserve| named(&office, name, "PUT loads/A/terms", terms_of(reserve));
        assert_eq!(give("low", 400).await, (200, false));
        assert_eq!(give("high", 950).await, (200, false));
        market.close(1).await;
        assert_eq!(give("low", 400).await.0, 200);
        let awards = sell(&mut market, &office).await;
        let bug = "a name from an earlier round has swallowed new terms";
        assert_eq!(awards, json!([["A", 100, 400]]), "{bug}");
    });
}

#[test]
fn a_named_cancellation_that_was_late_can_be_sent_again() {
    with_a_load(Setup::default(), async |mut market, office| {
        let world = market.exchange.world.clone();
        let cancel = |line| named(&office, "a", line, NOTHING);
        world.sleep(TIMEOUT).await;
        market.cut_off(&office);
        assert_eq!(cancel("DELETE loads/A?wait_ms=500").await.0, 504);
        market.close(1).await;
        reconnect(&market, &office);
        world.sleep(3 * TIMEOUT).await;
        assert_eq!(cancel("DELETE loads/A").await, (202, false));
        assert_eq!(cancel("DELETE loads/A").await, (202, true));
        market.close(1).await;
        assert_eq!(office.get("loads/A").await["state"], "cancelled");
    });
}

/// The path of a load that expires after so many seconds.
async fn expiring(folder: &Folder, reference: &str, seconds: u64) -> String {
    let client = &folder.context.bidder().await.ok().unwrap().client;
    let time = client.exchange_time() + Duration::from_secs(seconds);
    let time = jiff::Timestamp::from_microsecond(time.unix_micros as i64).unwrap();
    format!("loads/{reference}?expires={time}")
}

/// Has the open round close after so many seconds, and each later one after as many more.
async fn close_every(market: &Market, seconds: u64) {
    let world = &market.exchange.world;
    let period = Duration::from_secs(seconds);
    let schedule = Schedule {
        round: market.window.round,
        close: world.now() + period,
        period,
    };
    let change = Change::Reschedule {
        deployment: 0,
        schedule,
    };
    market.exchange.admin.change(change).await.unwrap();
    world.sleep(Duration::from_secs(5)).await;
}

#[test]
fn a_waiting_change_that_has_expired_blocks_no_terms() {
    with_a_load(Setup::default(), async |mut market, office| {
        let path = expiring(&office, "A", 10).await;
        office.must("PUT", &path, body(100, 900)).await;
        market.exchange.world.sleep(TIMEOUT).await;
        office.must("PUT", "loads/A/terms", terms_of(100)).await;
        office
            .must("DELETE", "rounds/1/bids/terms/0/0", NOTHING)
            .await;
        for _ in 0..2 {
            assert_eq!(sell(&mut market, &office).await, json!([]));
        }
    });
}

#[test]
fn a_waiting_change_that_cannot_be_posted_again_blocks_no_withdrawal() {
    with_a_load(Setup::default(), async |market, office| {
        let path = expiring(&office, "A", 900).await;
        office.must("PUT", &path, body(100, 900)).await;
        close_every(&market, 600).await;
        let (status, answer) = office
            .ask("DELETE", "rounds/1/bids/terms/0/0", NOTHING)
            .await;
        assert_eq!((status, sheets(&office, 1).await), (409, 2), "{answer}");
        assert!(answer.to_string().contains("for the open auction alone"));
    });
}

#[test]
fn a_change_is_not_refused_for_the_span_that_it_keeps() {
    in_market(1, Setup::default(), async |mut market| {
        let office = market.folder(SHIPPER, "office").await;
        let path = expiring(&office, "A", 900).await;
        office.must("PUT", &path, body(100, 900)).await;
        office
            .must("PUT", "loads/B?every=5&last_round=9", body(200, 900))
            .await;
        market.close(1).await;
        close_every(&market, 600).await;
        office.must("PUT", "loads/A", body(120, 900)).await;
        let path = expiring(&office, "B", 1500).await;
        office.must("PUT", &path, body(220, 900)).await;
        assert_eq!(office.get("loads/A").await["span"]["last_round"], 2);
        assert_eq!(office.get("loads/B").await["span"]["first_round"], 2);
    });
}
